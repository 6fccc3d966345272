# After a handover, a node is ready without a confirmed block that had a rival

**Status:** partly fixed. **Found by:** [the audit](../../docs/audit.md), on real processes.

**How it showed.** In `offices.py`'s `lists`, a node said "ready" with no block at a height that had been confirmed 8 s before. It got one, the loser, 60 ms later.
Simulated, a node that reaches only the new witnesses stayed ready without one for the whole minute that was played. No witness lied or lost its disk. Nobody denied the block.

**Cause.** Three of the four new witnesses had heard the loser's header first. A handover fetches the confirmed block by `Inquiries::seek`, which never lets that header give way.
So they stored the block only as a rival, and took office. A poll's answer lists no rival as held, so a majority showed the node nothing that it lacked.

**Fix.** The block that most of the sources hold now takes the listed header's place.

**Still open.** A new witness may already have a rival alone at that height, if its host fetched one by hash. It then lists nothing there. `worst_cases/fetched_rivals.rs` shows that, and is expected to fail.

**Test.** `nor_do_those_that_heard_a_loser_first` in `crates/rhizome-lab/tests/control_plane/worst_cases/handover.rs`, which failed before.
