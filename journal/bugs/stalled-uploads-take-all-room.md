# Four stalled uploads make every other `PUT` `busy`

**Status:** fixed. **Found by:** a tester.

**How it showed.** Four clients began a chunked upload and sent one byte. A `PUT` of one byte then got 503 `busy` after 4 s. Real processes, 2 puts of 2.

**Cause.** An upload keeps its part of 64 MiB for up to 30 s, and one of unknown length counts as the largest block.

**Fix.** Uploads have a spare room, [as downloads do](u32-slow-readers-take-all-room.md). One that begins there gets `busy` unless its body has come, or it has found main room, 4 s after its request.

**Test.** `uploads_that_take_all_the_room_do_not_keep_others_from_publishing` in `crates/rhizome/tests/processes/api.rs`.

**Cost.** Up to 32 MiB more memory. Stalled uploads that keep coming can still make a request wait, or get `busy`.
