# LE1. A `Transport` among full nodes denies a confirmed block

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A transport and the newcomers had loaded the next roster when a cut parted them from the old witnesses. From 18 to 39 s after a 201 the transport was ready and said `NotFound`, and its follower said 404. Real processes, 4 runs of 4.

**Cause.** A transport followed no epoch. It counted the members that its own roster wished for, in office or not, and took their majority for a quorum.

**Fix.** A public transport watches the epochs in memory, by the rules of a node with an empty disk, and goes by the witnesses in office. It founds none, takes no office and tells of none. Until it has heard of one, only members that keep no epoch have a vote.

**Test.** `a_transport_and_its_follower_take_no_word_of_newcomers_that_are_not_in_office` and `a_transport_goes_by_the_witnesses` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** Among full nodes, `NotFound` takes a quorum, and the first "ready" waits until the transport has fetched the epoch.
