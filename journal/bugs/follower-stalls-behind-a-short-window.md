# A follower that has lost files stays unready behind a pin with a short window

**Status:** fixed. **Found by:** fresh seeds of the [wide mixes](../roster-mixes.md#wide-histories), in simulation.

**How it showed.** A follower with a window of 80 lost half of its files in a history with judges and a refounding. Its only pin kept 16 blocks. A minute after the heal it was still not ready, although two witnesses had the newer blocks. No answer was wrong.

**Cause.** The lost files were not to blame. The follower's judge refused a block that the pin no longer listed. The search dropped the header, so the refusal was recorded nowhere, and the search began again for ever.

**Fix.** The search hands the header to the gate. It is D1 of [the stalls](../stalls.md).

**Test.** `a_follower_is_ready_without_a_block_that_its_judge_refuses_and_its_pin_does_not_list` in `crates/rhizome-lab/tests/control_plane/stalls.rs`.
