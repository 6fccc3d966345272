# H4. Behind a proxy, deliveries come late and the Python client dies

**Status:** fixed. **Found by:** a tester of faults that other systems have had.

**How it showed.** With the defaults of nginx, events came up to 42 s late. The Python client ended in a traceback at a 502.

**Cause.** Streams did not ask to be passed on at once, and clients read every error as JSON. A cache could also keep a 404 or a 410, and the commands followed redirects.

**Fix.** One layer gives every answer `Cache-Control: no-store`, and every stream `no-transform` and `X-Accel-Buffering: no`. Clients take a 5xx or a 429 of a proxy as temporary, report its other answers, and follow no redirect.

**Test.** `crates/rhizome/tests/processes/proxy.rs`, and `no_answer_may_be_cached` in `http.rs` beside it.

**Cost.** A proxy cannot cache blocks either.
