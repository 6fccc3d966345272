# CO10. Two members with no stake keep a new network from starting

**Status:** open. **Found by:** an outside tester of the core.

**How it showed.** Four nodes had all the stake, and two mocks named a made-up epoch. After 40 s no node had signed, and the reason wrongly asked for "over two thirds of the stake". Real processes.

**Cause,** from reading. `is_new_network` counts heads on purpose, since newcomers or one lost disk may have most of the weight.

**Proposed fix.** Name the objectors in the status, so that the operator can remove them. It has not been tried.

**Test.** `members_without_stake_that_name_another_epoch_stop_no_founding` in `crates/rhizome-lab/tests/control_plane/foundings.rs` is expected to fail.
