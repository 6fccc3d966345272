# U31. A resumed upload is signed as the whole block

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** An upload broke, and the client resumed it with `curl -C 400000 -T block`. It got 201, every node delivered only the tail, and the right bytes got 409 for good.

**Cause.** `PUT` ignored `Content-Range`.

**Fix.** A `Content-Range` that is not the whole block gets 400 `bad_body`.

**Test.** `the_rest_of_a_broken_upload_is_not_signed_as_the_block` in `crates/rhizome/tests/processes/bad_input.rs`. The tester's case held on real processes, in one run.

**Cost.** None.
