# A compressed upload is signed as the block

**Status:** fixed. **Found by:** a tester.

**How it showed.** A `PUT` with `Content-Encoding: gzip` was signed and stored as it came. So nodes deliver the compressed bytes, and the right ones get 409 for good.

**Cause.** `PUT` ignored `Content-Encoding`. And of `Transfer-Encoding` the server undoes only the last `chunked`.

**Fix.** Any `Content-Encoding` but `identity`, and any `Transfer-Encoding` but one `chunked`, gets 415 `encoded`. The RFC suggests 501 for the second, but clients repeat a call after a 5xx.
`Content-Range` was [refused already](u31-resumed-upload-is-signed.md).

**Test.** `a_body_in_any_coding_is_not_signed_as_the_block` in `crates/rhizome/tests/processes/bad_input.rs`, on real processes.

**Cost.** A client that wants compressed bytes to be the block must not declare the coding.
