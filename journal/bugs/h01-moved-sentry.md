# H1. A peer that moves and keeps its name is not found for five minutes

**Status:** fixed. **Found by:** outside review.

**How it showed.** A hidden validator whose sentries moved was alone for 298 s, and lost 17 blocks for good.

**Cause.** Names were looked up only by a timer, and a sentry cannot dial a hidden member.

**Fix.** A probe or a direct request that has no answer for 1 s brings the look-up forward: for pins, members, witnesses, what a sentry forwards, and the messenger's new `set_named_peers`. See [the journal](../real-hosts.md#names).

**Test.** `a_hidden_member_finds_a_sentry_that_moves_and_keeps_its_name` in `crates/rhizome-transport/src/runtime/network.rs`, `a_peer_that_moves_and_keeps_its_name_is_found_again` in
`crates/rhizome-messages/src/messenger.rs`, and two tests of silent members in `crates/rhizome-multicast/src/messages.rs`. In the case that first showed it, the validator was back after 2 s (real, one run).

**Cost.** One look-up in 8 s for each named peer that is asked and stays silent.
