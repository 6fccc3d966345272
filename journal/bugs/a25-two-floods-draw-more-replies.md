# A25. Two floods at once draw over 13 Mbit/s of replies

**Status:** open. **Found by:** a reader of the promises, by calculation.

**How it shows.** Probes and handshakes each have a ration of replies, of under 13 Mbit/s. Both floods at once draw 14.5, or 19 over IPv6, where the audit promises about 13. No reply is larger than its request.

**Cause.** The rations are apart, so that one flood cannot use up the other's.

**Fix.** None was tried.

**Test.** None. The audit's `strangers` plays one flood at a time.
