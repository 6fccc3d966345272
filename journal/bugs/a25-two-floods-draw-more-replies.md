# A25. Two floods at once draw over 13 Mbit/s of replies

**Status:** open. **Found by:** a reader of the promises, by calculation.

**How it shows.** Probes and handshakes each have a ration of replies, of under 13 Mbit/s. Both floods at once draw 14.5, or 19 over IPv6, where the audit promises about 13. No reply is larger than its request.

**Cause.** The rations are apart, so that one flood cannot use up the other's.

**Fix.** None was tried.

**Test.** `floods_of_probes_and_initiations_at_once_draw_about_13_mbit_at_most` in `crates/rhizome-link/tests/link/attacks.rs` is expected to fail. Simulated, it draws 14.5 Mbit/s if half of the flood forges a listed host, and 13.0 if none does. The audit's `strangers` plays one flood at a time.
