# Producers whose only witness is the public member no longer start

**Status:** fixed. **Found by:** a tester of the fixes, before they were released.

**How it showed.** One producer listed the public member, and the other listed nobody, which means the same. Both were refused.

**Cause.** [The check of rival lists](two-lists-confirm-one-height-twice.md) compared the lists as they were written.

**Fix.** It concerns only producers that both list hidden members. Its message names the refounding.

**Test.** `producers_that_may_sign_one_height_need_the_same_witnesses` in `crates/rhizome/tests/processes/without_epochs.rs`.
