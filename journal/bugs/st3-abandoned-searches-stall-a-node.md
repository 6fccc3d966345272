# ST3. Abandoned requests by hash stall a node, and hide its blocks

**Status:** fixed. **Found by:** the outside tester of stress and catch-up.

**How it showed.** A reader asked the producer for 1,500 unknown hashes a second, and hung up at once. Blocks were up to 22 s late, and another member said 404 for blocks that the producer held. Real processes, 3 runs of 3.

**Cause.** A search ran for 5 s without a caller, and nothing bounded the host's searches. They took the room of others' queries, which were then dropped in silence. By reading, their own queries filled the queue of control frames.

**Fix.** The transport ends a search whose callers have gone. The host may seek 1,024 blocks, which take no room from others. Unsigned queries are rationed. A query for a held block needs no room, and any other without room gets [a doubt](b20-silence-counts-as-no.md).

**Test.** `thousands_of_calls_*` in `crates/rhizome-lab/tests/control_plane/far_holders.rs`, `fetches_that_are_dropped_*` in `crates/rhizome-transport/tests/transport.rs`, and the last two in `search/tests.rs`.

**Cost.** A client must wait for its answer, or ask again within a second, or the block stops coming. A call beyond the bound gets 503 `not_ready`, since a new kind of `FetchError` would break programs that match on it.
