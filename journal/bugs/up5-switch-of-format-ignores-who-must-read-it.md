# UP5. A switch of format is accepted although the witnesses or the signer cannot read it

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** With listed witnesses of little stake that still ran the old release, every block after the switch stayed unconfirmed. With an old signer, every `PUT` got 503.

**Cause.** The switch asked only for 95 % of all the stake.

**Fix.** It needs a quorum of the witnesses too, when it is given and for as long as [the format is written](up3-hidden-switch-of-format-comes-back.md).
A node asks its signer every 2 s whether it reads the formats beyond the usual one, and keeps to an older one unless the signer says so. A release with no such format asks nothing.

**Tests.** `crates/rhizome-lab/tests/control_plane/formats.rs`, and `a_signer_says_which_formats_it_reads` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** Whoever serves the signer's protocol must answer the new question to get a newer format.
