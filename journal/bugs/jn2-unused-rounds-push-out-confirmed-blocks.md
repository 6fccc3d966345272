# JN2. Under a clock, rounds that never began push confirmed blocks out

**Status:** partly fixed. **Found by:** a reader of the journal, and then an outside tester of 0.6.0 on real processes.

**How it showed.** A slot had 256 heights, and the chain used one. One producer of four also signed its other turns. Ten of the chain's 12 confirmed blocks were then at no honest node.

**Cause.** A clock enters every height of a slot, so those blocks counted towards the window. It is the rest of B3.

**Fix.** The tail keeps a stored block until `retain_blocks` slots with blocks have followed it, or as many blocks that a third of the stake cannot have made. Heights that the host names count as before. See [the decision](../how-long-blocks-stay.md).

**Test.** `under_a_clock_rounds_that_never_began_push_no_block_out_of_the_window` in `crates/rhizome-lab/tests/control_plane/keeping.rs`.

**Cost.** Under a clock with several heights to a slot, an honest chain with several blocks in a slot keeps more of them: a third more among four equal producers. The tail's limits bound that.

**Still open.** The attack works once it has filled the tail, by default with 8,192 blocks or 1,264 MiB within 128 slots, and where `retain_seconds` is 0. `nor_do_they_with_more_bytes_than_young_blocks_may_take` is expected to fail.
Those blocks are signed in turn, on time, and get confirmed, so they look exactly like a chain in which one honest producer is far busier than the others. A bounded disk must then prune below them or refuse them, and a refusal would stop that honest chain. A judge knows the difference.
