# A PUT is signed although its If-Match fails

**Status:** fixed. **Found by:** a comparison with the specifications.

**How it showed.** A `PUT` with an `If-Match` that cannot match got 201. HTTP/1.1 without `Host` got 200. `RHIZOME_LOG_JSON=1` stopped the start.

**Cause.** The HTTP library leaves both checks to its user. The flags library takes only `true` and `false` by default.

**Fix.** `api/protocol.rs` checks `Host` and the preconditions on every route. Boolean variables share one parser.

**Test.** `crates/rhizome/tests/processes/http.rs`, and `api_open_takes_any_usual_spelling_*` in `token.rs`.

**Cost.** A hand-written HTTP/1.1 request must name a host.
