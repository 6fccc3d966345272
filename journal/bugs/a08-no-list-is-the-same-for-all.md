# A8. Where all members produce, no list of witnesses is the same for all

**Status:** fixed. **Found by:** outside review.

**How it showed.** The documents advised one list for all producers, and a list with the producer's own key was refused.

**Fix.** A list may have the producer's own key, and its own weight counts.

**Test.** `a_list_counts_if_all_producers_have_it_and_may_have_their_own_keys` in `crates/rhizome-overlay/tests/witnesses.rs`.
