# L12. A replayed echo costs 170 times a forged one

**Status:** fixed. **Found by:** outside review.

**How it showed.** During a wide survey each copy of an echo took 34 µs, and it can be repeated for 2 s.

**Cause.** Every echo made the overlay review all its links.

**Fix.** Only a candidate's first echo of a round does.

**Test.** `only_the_first_copy_of_an_echo_makes_a_node_review_its_links` in `crates/rhizome-overlay/tests/overlay/strangers.rs`.

**Cost.** None.
