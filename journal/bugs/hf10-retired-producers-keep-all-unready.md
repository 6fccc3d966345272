# HF10. Retired validators that stop keep all the others unready

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Under the host's finality, four of eight got a `last_height` and stopped. Blocks flowed, and no node was ready. Real processes, 3 runs of 3.

**Cause.** The sample counted producers outside their terms, which the wish for witnesses leaves out.

**Fix.** Both use one rule. The term is that of the node's next height or its position, whichever is higher. Open followers keep their seats, which 0.6.0 signs for, but need only those of the term.

**Test.** `producers_whose_terms_have_ended_keep_nobody_from_being_ready` in `crates/rhizome-lab/tests/control_plane/word.rs`.

**Cost.** None found. Of three members, a retired one still counts, as it does among witnesses.
