# B1. A window of far heights erases the chain's blocks

**Status:** what is left is [an assumption](../../docs/guarantees.md#what-is-trusted). **Found by:** the project. The outside tester of the others' leads showed it.

**How it showed.** Blocks 1 to 10 were confirmed, and the sole producer then signed 140 blocks from height 2^40. Block 10 was a 404 by hash, and a new key got 409 at 11. With 40 such blocks the new key cured it. Real processes.

**Cause.** A sole producer is trusted by default, as is each producer of a `"trusted"` roster. Its headers move the watermark of every node that is given no position, and a watermark never falls.

**Fix.** The blocks above [a leap on probation](../leaps.md) push nothing out, whatever position the hosts give. It lasts for 1,024 blocks, or for 144 of the largest size.

**Test.** `whole_windows_of_wrong_heights_erase_no_confirmed_block` and the tests after it, in `crates/rhizome-lab/tests/control_plane/leaps.rs`. `nor_does_any_number_of_them` there is expected to fail.

**Cost.** See [the design](../leaps.md#cost).

**Still open.** A leap that outlasts its probation is final. Among several trusted producers, one that restarts during a long probation signs below the leap only once that is disowned.

No rule can cure every number of far blocks. Take two runs in which a sole producer leaps and goes on, and no host gives a position. In one the leap is meant, and in the other the key is stolen.
Nodes see the same until the roster changes, so once their disks are full they must do the same in both:

- They take no more. Then a sole producer needs a position or a person.
- They remove far blocks above the watermark. Then a delivered block is not readable until the watermark passes it.
- They raise the watermark. Then the lower heights are closed, or else a 410 is not final.

**[Second reading for 0.6](../second-reading-0.6.md#the-sixteen-assumptions)** (model-labelled, by reading). No cure. A node could keep the window below a leap for good, but a key that walks away in steps of 64 makes no leap, and looks like a fast chain.
