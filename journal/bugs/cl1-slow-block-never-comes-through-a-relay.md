# CL1. A far block that needs over 6.6 s never comes by hash

**Status:** fixed. **Found by:** an outside tester of the clients.

**How it showed.** A follower asked for 8 MiB through a pin that lacked the block, and whose line had 6 Mbit/s. It got 503 for all of 60 s. The pin itself got the block on the same line. 128 MiB at 200 Mbit/s and 20 % loss did the same. Real processes.

**Cause,** from reading. After `LONGEST_RELAY`, which is 6 s, a relay ignores the asker's feedback, stops pulling, and drops the partial block. Each new search begins from nothing.

**Fix.** The 6 s count from when the block last got farther than any transfer of it had. Relays that only pull from each other still stop.

**Test.** `a_far_block_comes_through_a_pin_whose_line_needs_many_seconds_for_it` in `crates/rhizome-lab/tests/control_plane/by_hash.rs`.

**Cost.** A hostile asker and holder can keep a relay's transfer open with one generation in 6 s. They could open a new one as often before, and the places for relayed blocks are as many.
