# B75. An eavesdropper can repeat a pin's pass

**Status:** open. **Found by:** the list of known bugs, as the rest of [L5](l05-stranger-finds-a-hidden-member.md) and [L2](l02-replies-fill-the-send-buffer.md).

**How it showed.** A hidden member echoes its sentry's probe from any address, however often it is repeated. So whoever has recorded one can find the member after a move, or use up that pin's allowance. Anyone can also find out which members are its sentries.

**Cause.** A pass proves a key, and neither a time nor an address.

**Why it stays.** None of these was built.

| Cure | Why not |
|---|---|
| Answer only the pin's listed address | A pin may have none, or may move. |
| Remember the passes that were seen | A restart forgets them, and so does a bounded table. An eavesdropper can also race the first copy. |
| Put the time under the pass | It changes the wire, and a wrong clock would cut a validator off from its sentries. |

An eavesdropper on that link sees the member's present address anyway. A firewall that admits only the sentries ends both attacks, but for forged sources.

**Test.** `a_hidden_member_echoes_no_probe_that_an_eavesdropper_repeats` in `crates/rhizome-overlay/tests/overlay/strangers.rs` is expected to fail.
