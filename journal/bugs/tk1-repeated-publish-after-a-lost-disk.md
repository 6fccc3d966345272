# TK1. A repeated `publish` takes a second height after the producer has lost its disk

**Status:** fixed. **Found by:** a tester of the fixes to the clients.

**How it showed.** A block of 4 MB and three small ones were published, the producer was wiped, and the command was run again. In 9 of 12 rounds the bytes got a second height.

**Cause.** The command waited only for the newest block, and then read a log that still lacked the large one.

**Fix.** It reads `GET /v1/published`, which the node refuses until it has caught up since its start and no block of its own is on its way. Waiting for `ready` was rejected, because a producer that is cut off must go on signing. So was waiting for `missing` to be 0, which another producer's dud would prevent. Catching up covers the newest 64 blocks, and an older block counts only once its header is known.

**Test.** `a_publish_that_is_repeated_after_the_producer_has_lost_its_disk_takes_one_height` in `crates/rhizome/tests/processes/commands.rs`.

**Cost.** A producer that has reached no majority since its start signed only with `--height`, until [TL2](tl2-publish-needs-a-majority.md).
