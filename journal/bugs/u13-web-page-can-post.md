# U13. A web page can cancel blocks and reload the roster

**Status:** fixed. **Found by:** outside review.

**How it showed.** An API without a token obeyed a `POST` of `text/plain` to `127.0.0.1`, which a browser sends without asking first.

**Cause.** Only `Host` was checked, which stops DNS rebinding and nothing else.

**Fix.** Without a token, a request with `Origin`, or with a `Sec-Fetch-Site` other than `none`, gets 421 `foreign_host` too.

**Test.** `a_web_page_can_neither_cancel_a_block_nor_reload_the_roster` in `crates/rhizome/tests/processes/consensus.rs`, with a browser's headers and no
browser. Real processes, 3 runs of 3.

**Cost.** API: a page that is meant to use a node needs the token.
