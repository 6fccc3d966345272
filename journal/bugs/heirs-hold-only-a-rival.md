# After a handover, a node is ready without a confirmed block that had a rival

**Status:** fixed. **Found by:** [the audit](../../audit/README.md#results), on real processes.

**How it showed.** In `offices.py`'s `lists`, a node said "ready" with no block at a height that had been confirmed 8 s before. It got one, the loser, 60 ms later.
Simulated, a node that reaches only the new witnesses stayed ready without one for the whole minute that was played. No witness lied or lost its disk. Nobody denied the block.

**Cause.** Three of the four new witnesses had heard the loser's header first. A handover fetches the confirmed block by `Inquiries::seek`, which never lets that header give way.
So they stored the block only as a rival, and took office. A poll's answer lists no rival as held, so a majority showed the node nothing that it lacked.

A new witness counted a height as copied by the test for its own "ready", which excuses much that its answers do not list. So the same followed if its host had fetched a block there by hash,
or had cancelled the winner or only the loser, or if its judge had put a header off. A second handover then lost all trace of the block.

**Fix.** The block that most of the sources hold takes the listed header's place, if the host has been handed none. At any other height that may be confirmed and that its answers would not list,
the witness *inherits* that block's name. The name is synced in the record by which it takes office. Its polls and names then list the height as held, and askers fetch the block by hash. The height is closed, so it gives no receipt.

| Other option | Why not |
|---|---|
| Promote a stored rival that most sources hold | It does not help a witness whose host has the loser, or has cancelled. |
| List every height with a stored block | Nor does this after a cancel, and any client's fetch would become a vote. |
| Take office only with the block | Hosts cancel dead proposals all the time, so handovers would stall. |

**Test.** `nor_do_those_that_heard_a_loser_first` in `crates/rhizome-lab/tests/control_plane/worst_cases/handover.rs`, and `fetched_rivals.rs` beside it: a fetch before and during the handover, either cancel, restarts, and a second handover.

**Cost.** If no reachable node has an inherited block, a node that lacks it and has not cancelled it is unready until 64 newer blocks have come. The next handover waits 10 s for such a block.

**Since then.** A name is no copy: [a handover lost such blocks](g3-handover-leaves-blocks-behind.md). A witness now [inherits the block itself](../custody.md#the-estate).
