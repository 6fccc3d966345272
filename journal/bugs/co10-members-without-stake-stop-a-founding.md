# CO10. Two members with no stake keep a new network from starting

**Status:** open. **Found by:** an outside tester of the core.

**How it showed.** Four nodes had all the stake, and two mocks named a made-up epoch. After 40 s no node had signed, and the reason wrongly asked for "over two thirds of the stake". Real processes.

**Cause.** `is_new_network` counts heads on purpose, since newcomers or one lost disk may have most of the weight.

**Fix.** The reason now names this cause, and the way out: a refounding. To found unaided is not possible. A chain whose witnesses are being replaced by newcomers with all the stake shows those newcomers just the same roster and answers, and a founding there would confirm heights twice.

**Test.** `members_without_stake_that_name_another_epoch_stop_no_founding` in `crates/rhizome-lab/tests/control_plane/foundings.rs` is expected to fail.

**Second reading** (model-labelled, by reading). The argument holds. The newcomers' roster, disks and answers are alike in both histories, and only an input from outside can part them, as a refounding does.

**[A record beside the key](../used-keys.md) does not help.** It can show that a chain has begun, and never that none has. The newcomers' keys are new in both histories, so neither has a record.
