# OF4. Far followers stay an island after the validators restart

**Status:** open. **Found by:** an outside tester of 0.6.0.

**How it showed.** 30 followers were near each other, and 280 ms from four validators. After a rolling restart none linked to a validator for 90 s. Real processes, 3 runs of 3.

**Cause.** A far member is wanted only after seconds without a parent, and a near follower fills the place first (`overlay/open/parents.rs`).

**Cure to try.** A follower without word takes any member at once, however many parents it has. It has not been tried in the product.

**Test.** `far_followers_find_the_members_again_after_those_restart` in `crates/rhizome-lab/tests/control_plane/open_followers.rs` is expected to fail.
