# An entry need not own its link key

**Status:** open. **Found by:** outside review.

**How it showed.** Whoever copies the `link_key` of a pending entry, and is listed first, keeps its owner out. The owner needs a new identity.

**Cause.** Nothing in an entry proves that its writer holds the link key's secret.

**Fix.** None for newcomers. Members are safe: see [L6](l06-copied-link-key-displaces-a-member.md).

**Test.** `a_copy_of_a_pending_entrys_link_key_does_not_keep_its_owner_out` in `crates/rhizome-overlay/tests/roster.rs`.

**Cost.** None.

**Still open.** It concerns chains that let strangers write entries, and show them before they are final. Such a chain can have writers commit to an entry before they reveal it. The cure is a signature by the link key in every entry, which changes every roster file, and was not tried. The test is expected to fail.
