# Without epochs, two producers with different lists confirm one height twice

**Status:** fixed. **Found by:** a tester who checked a record of requests to 0.6.0.

**How it showed.** Two hidden producers each listed three witnesses of their own. The public member, on neither list, lost its disk while the sites were apart. Both got a 201 for one height.

**Cause.** Their quorums shared only the public member, which has no office to lose and vouches at once.

**Fix.** Producers that may sign one height, and list hidden members, must list the same. To hold the public member's receipts back until it has caught up would not do: it may have stored the second block meanwhile.

**Test.** `producers_that_may_sign_one_height_need_the_same_witnesses` in `crates/rhizome/tests/processes/without_epochs.rs`.

**Cost.** A producer in such a layout no longer starts. `config check` says so before the upgrade, and the changelog has the step.
