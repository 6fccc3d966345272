# Retiring a producer that has its own witnesses gives two 201s at one height

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** Two producers in turns had different lists. One was retired at once, and the other and its witnesses reloaded first. Both got a 201 for the next height. No fault. Real processes, 3 runs of 3.

**Cause.** The jury shrank from all public members to the heir's list. By each roster the height had one producer, so neither needed a majority of the other's jury.

**Fix.** Where a reload gives a producer another's heights and changes their jury, it needs over half of the former jury too, itself included, until one such block is confirmed. Those then have the new roster.

**Test.** `a_producer_that_takes_over_heights_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** Such an heir confirms nothing until most of the former jury have reloaded and stored its first block, even if the hand-over was planned long before. If they are gone for good, delete their entries or restart it.
It remembers only the last change of the producers, and none across a restart, as with [T14](t14-one-edit-swaps-the-jury.md).
