# A producer's own block is delivered after its rival

**Status:** fixed. **Found by:** a model's reading.

**How it showed.** Simulated, in two ways. A client fetched the winner by hash while its node was syncing or sending its own block, which was then delivered second.
And a producer that had lost its disk took the winner by an inquiry. A repeated `PUT` of its own bytes then gave a second delivery, with no request by hash.

**Cause.** The rule of [A4](a04-loser-follows-the-winner.md) exempted a node's own block, and a rival waited only for a block that the disk had already been told to deliver.

**Fix.** A whole rival waits until the signed block is stored (`Table::must_wait`), and also for the write of a block that was cancelled meanwhile.
Storing takes all of a block's commitments, which are paced by the uplink. So once the host has asked for a rival, they are made at once.
A block that is published again after a rival, and was never delivered, gets 409 until the host asks for it by hash.

Dropping the signed block was ruled out. Its signature may be durable, so a restart sends it, and it may be the one that is confirmed.

**Test.** The last three in `crates/rhizome-lab/tests/control_plane/rivals.rs`. None covers the wait for a cancelled block's write.

**Cost.** The rival waits for up to two syncs. While the disk refuses the signed block, a fetch of the rival ends with an error.
