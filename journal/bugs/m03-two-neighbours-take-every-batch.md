# M3, M4. A backlog of valid pieces holds up all other verification, and hides bad pieces

**Status:** fixed. **Found by:** outside review.

**How it showed.** Two members, the lab's `clogger`, had a node relay blocks of their own, and sent valid pieces that alternated between generators.
The node verified nothing else, and never delivered most blocks. One such member could put bad pieces of an honest block behind its backlog: they
counted towards the rank for 6 s, and after a reconnection were never examined.

**Cause.** Among senders that were due, the lowest height always led the next batch. Each sender's pieces waited in one queue, from which a batch took
only the front run under the same generators.

**Fix.** Fair queuing on two levels. Senders that are due lead batches in turn, with the strays as one more. Each sender has a lane for each block,
and the lanes take turns. When strays overflow, the longest lane of the sender with the most makes room. M5 bounds the blocks that a neighbour can
have opened.

**Test.** `two_neighbours_cannot_take_every_batch`, `bad_pieces_behind_a_backlog_do_not_hold_up_a_block` and
`a_polluter_that_leaves_with_a_backlog_has_done_no_harm_or_is_cut_off` in `crates/rhizome-lab/tests/fuzz/busy.rs`. Simulated, `clogger.toml` kept
every promise on 20 of 20 seeds, with a p99 of 1.08 times that without the attack on the median seed, and over 1.25 times on two. On real processes at
10 % loss, 3 of 3 runs delivered every block on time, with a p99 of 494, 600 and 1,305 ms against 809, and under a tenth of a core. The machine's
cores were full throughout, so the times on real processes say little.

**Cost.** See M2 for the figures. A neighbour can still keep one worker busy in its turn, and fill a downlink: the victim receives seven times the
blocks' size. With only four honest receivers that moves the median, and `lean` broke in all three runs on real processes, and in one of two simulated
ones at 10 % loss.
