# H5. A member with two lines is cut off when the first dies

**Status:** fixed. **Found by:** outside review.

**How it showed.** On a host that routes by source address, no block came over the second line.

**Cause.** The node sent with no source address, so even its answers took the dead line.

**Fix.** A reply leaves from the address that its request came to, and requests try each listed address. See [the journal](../real-hosts.md#sources).

**Test.** `a_link_outlives_the_first_of_two_lines_whoever_dialled` and the two after it in `crates/rhizome-link/tests/link/hosts.rs`, and `a_reply_leaves_from_the_address_that_was_asked_or_from_any_if_that_is_gone` in
`crates/rhizome-net/src/socket.rs`. With the first line dead, the next block came after 0.62 s, in IPv4 and in IPv6 (real, one run each).

**Cost.** A node with two addresses of one IP version sends three times as many probes and initiations.
