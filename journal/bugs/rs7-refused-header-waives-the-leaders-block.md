# RS7. A refused header makes a node "ready" without the leader's confirmed block

**Status:** partly fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A usurper signed a height first, and two sentries without a judge stored that. The leader then put the same bytes. The member behind the sentries was ready without the block, and got a gap. A leader behind such sentries got no 201, whatever the bytes.

**Cause.** A judge refuses a header, but polls, names and searches speak of bytes. Two producers' headers for the same bytes were no conflict, so a relay passed on only its first. Nobody searched for a block that only its producer held.

**Fix.** [Three parts](../twins.md). Relays pass such *twins* on. A search can name one header, so a holder of the bytes under another relays it. A node searches for its admitted block if its neighbours hold a refused one, and no verdict on another header refuses the listed one's bytes.

**Still open.** Twins are kept in memory. If the member's sentries and all their neighbours restart, or run 0.6.0, before it has heard the leader's header, it still waives the height. The cure is to name headers in the witnesses' answers.

**Test.** `twins.rs` in `crates/rhizome-lab/tests/control_plane/`, where `so_it_does_if_all_others_have_restarted_since` is the expected failure. The tester's script passes.

**Cost.** Eight copies of each twin's header on each link. A height with no twin costs nothing.
