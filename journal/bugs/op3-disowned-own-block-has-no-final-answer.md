# OP3. A producer's own disowned block is `unconfirmed` without end

**Status:** fixed. **Found by:** an outside tester of the operator's tools.

**How it showed.** A signer's key was replaced from a height that the producer had just signed. The same bytes got 503 for all of 240 s, and after a restart, so a client that obeyed the manual stopped the chain. Real processes.

**Cause.** Witnesses neither hold nor decline a header that their roster does not admit, so nothing ruled the block out.

**Fix.** A wait that runs out gives 409 if the producer's own roster disowns the header, with consent, and the producer is in touch with the witnesses.

**Test.** `a_block_under_a_key_that_has_been_replaced_*` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** The answer takes 10 s, and the height stays unused. An operator who brings the old key back can still have that block confirmed.
