# The only public member denies a confirmed block after it has lost its disk

**Status:** fixed. **Found by:** a tester of the operator's changes.

**How it showed.** Ten hidden members pinned one public relay, and the producer listed four witnesses. Six others were away for a block, and the relay came back empty with those. It said ready and 404. Real processes, 3 runs of 3.

**Cause.** The relay polled most of its pins, which the producer cannot know.

**Fix.** It polls the listed witnesses, if the producers of all terms list the same four or more and it pins them all. The first form went by the next height's producers alone, and a tester had it deny a later term's block.

**Test.** `the_only_public_member_polls_the_listed_witnesses_*` and the test after it, in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** Its readiness then depends on those. Without such a list the relay is a jury of one, which survives no lost disk.
It also brings [T14's open case](t14-one-edit-swaps-the-jury.md) to such a relay: if the whole list has changed, and it starts empty on an island with most of the new one, it denies the old list's blocks. A tester showed that in 3 runs of 3, and not before the fix. The fix stays, since the old bug needed no change of lists.
