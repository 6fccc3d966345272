# E2. A hostile producer's block that most neighbours hold keeps a node unready

**Status:** partly fixed. **Found by:** the sixth edition of the fault mixes.

**How it showed.** Simulated. Beside a `framer`, `pecker` or `spammer` and with no fault, a node was unready for about 0.1 s at a time, as in mixes 126 and 2414. In mix 2069 a `framer`'s
blocks decoded at three honest nodes and never at a fourth, which was still "catching up" 60 s after the last fault.

**Cause.** `Fetcher::has_caught_up` counts a block that most neighbours offer, however often it has failed and whatever the polls say. The `framer`'s block failed its hash at every attempt.

**Fix.** A block no longer counts once it has failed its hash, which only its producer can cause, or has failed twice and is disputed.
That holds for neighbours' offers. The polls excuse only a block that has failed its hash, and only once [members have named that very block](../inquiries.md).

**Test.** `a_hostile_block_that_never_decodes_keeps_no_node_unready` in `crates/rhizome-lab/tests/simulator/readiness.rs`.

**Cost.** None.

**Still open.** The moments of 0.1 s. The node then does lack a block that most neighbours hold, and hiding that would let it say ready just after a heal.
`a_hostile_block_that_is_slow_to_come_leaves_a_node_ready` in the same file is expected to fail. It plays seeds until one shows a node "catching up", as 6 of 96 do.
In the two runs that were traced, the node had taken the `framer`'s other manifest for a generation. It refused the pieces of each neighbour in turn, and penalised them. An attempt ends only after 4 s of standstill, when the block is no longer live, and the next took 0.3 s at most.
We tried ending it after 1 s if pieces are refused and no generation is complete. The test still failed, on a block with one manifest of each set. Ending it whatever is complete would let one hostile neighbour waste an honest block's progress after any second of standstill, so neither was kept.
On 3 more of those seeds a node was unready with no fault because too few peers had shown that it lacks no block. Those runs have not been read.
