# RC5. With one public member, a plain restart leaves every node unready

**Status:** fixed. **Found by:** the outside tester of the record of requests.

**How it showed.** Three hidden members pinned one public one. Two were stopped for 8 s, and returned with their disks. After 75 s no node was ready, while blocks got their 201. Real processes.

**Cause.** The public member polls its pins, and counts only those that have caught up since their start. They catch up only on its word, which it withholds once it is stale.

**Fix.** Once such a member is stale, it goes by the rules of a start again. That is what restarting it did.

**Test.** `the_only_public_member_is_ready_again_after_most_of_its_pins_have_restarted` in `crates/rhizome-lab/tests/control_plane/polls.rs`.

**Cost.** After 5 s out of touch it waits for its hidden producers or their witnesses, as after a start.
