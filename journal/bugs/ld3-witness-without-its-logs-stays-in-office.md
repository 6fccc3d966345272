# LD3. A witness without its logs stays in office

**Status:** fixed. **Found by:** the outside tester of leads.

**How it showed.** In epoch 0 a witness with 40 % started without both copies of its log, and deleted its blocks. Its side of a partition answered 404 for a confirmed block, and confirmed another.

**Cause.** The file `epoch` was tied to the log only by the log's length when it was saved, which is 0 until the first handover.

**Fix.** A new log gets a random id in its label, and the key of the epoch's checksum depends on it. An earlier log has an id of zeros, which gives the old key, so it opens in office. If it is lost, the next log has an id.

**Test.** `nor_does_it_outlive_its_log_although_that_was_empty_when_the_epoch_was_saved` in `crates/rhizome-store/src/tests/epoch.rs`.

**Cost.** A witness whose log has lost both labels learns the epoch afresh. An older copy of the same log is still not noticed, like any old disk.
