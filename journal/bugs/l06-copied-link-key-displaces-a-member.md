# L6, U9. A copied link key puts a member out of the roster

**Status:** fixed. **Found by:** outside review.

**How it showed.** A stranger wrote an entry with a member's `link_key`. When the member later rewrote its own, `Roster::sift` dropped the member.

**Cause.** Of two entries that clash the earlier stayed, and no order of whole entries is safe.

**Fix.** `sift` takes the last roster. Its members keep their link keys and addresses, and one whose new address is taken first stays at its old one. The simplex example passes it.

**Test.** `no_copy_of_a_members_link_key_or_address_displaces_it` and `a_member_whose_new_address_is_taken_first_stays_at_its_old_one` in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** API: `sift` has a third argument. An address is free for another member one epoch after it is given up, so two members cannot swap theirs in one step.
