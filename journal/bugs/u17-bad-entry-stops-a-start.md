# U17. A pinned member's bad entry keeps a node from starting

**Status:** fixed. **Found by:** outside review.

**How it showed.** A pinned member wrote an entry with another `link_key`. A running node took that roster, and could not start again.

**Cause.** A pin had to agree with the roster, unless the running node had it already.

**Fix.** That rule is gone. The node warns, and goes by the roster.

**Test.** `a_pinned_member_that_writes_a_bad_entry_does_not_keep_a_node_from_starting` in `crates/rhizome-transport/tests/transport.rs`, on real sockets.

**Cost.** A mistyped `link_key` in the pin of a member is a warning in the log, and no longer an error.
