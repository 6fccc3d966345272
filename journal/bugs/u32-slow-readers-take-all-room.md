# U32. Sixteen slow readers make every `GET` of a block `busy`

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** 16 clients read an 8 MiB block at 4 KB/s. A `GET` of a 5-byte block got 503 `busy` for the 80 s watched.

**Cause.** A download held its part of the 128 MiB until its last byte, with no deadline.

**Fix.** While that room is full, a download begins in a spare one and goes on waiting for the main one. If it has neither ended nor found room 4 s after its request, which is when it used to get `busy`, its connection is closed. No reader that has main room is cut off, so slow ones still finish.

**Test.** `readers_that_take_all_the_room_do_not_keep_others_from_a_block` in `crates/rhizome/tests/processes/api.rs`. The tester's case gave 200 at every try on real processes, in one run.

**Cost.** Up to 32 MiB more memory. A slow reader that finds the room full may get a body that is cut short in place of a 503. Slow readers that keep coming can still make a request wait, or get `busy`.
