# The only public member is replaced with no handover, and a height gets two 201s

**Status:** fixed. **Found by:** a tester who checked a record of requests to 0.6.0.

**How it showed.** Among hidden members, one edit of the roster replaced the public one. Hosts that had yet to reload said "ready" and 404 for confirmed blocks, and a second producer got a second 201.

**Cause.** Without epochs the public member is in every quorum. The check that demands a refounding compared only the producers' lists.

**Fix.** The saved outline has a mark of the public member, after all that 0.6.0 reads. Another one needs a refounding, as other lists do.

**Test.** `another_public_member_needs_a_refounding` in `crates/rhizome/tests/processes/without_epochs.rs`. The tester's script passes on the refusal.

**Cost.** That change now takes a pause. It is checked only once the node has started under this release.
