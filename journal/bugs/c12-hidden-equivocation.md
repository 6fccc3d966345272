# C12, M7. A producer can hide its equivocation from every client

**Status:** fixed. **Found by:** outside review.

**How it showed.** A producer first showed two headers for the same bytes, and then equivocated. No node reported `disputed`. Two manifests
of any member's unlisted block did the same.

**Cause.** One flag stood for every conflict at a height. Once it was set, other headers were dropped unread.

**Fix.** A dispute has two levels, the same block and a rival, and each is reported once. Manifests dispute only the listed block.

**Test.** `a_second_header_for_the_same_bytes_does_not_hide_an_equivocation` in `crates/rhizome-lab/tests/control_plane/headers.rs`, and
`*_hide_a_rival` in the lab's `fuzz` tests. It has no real-process case.

**Cost.** None. A height still gives one `disputed` however many rivals it has, and the evidence on disk is the first pair for that producer
and height.
