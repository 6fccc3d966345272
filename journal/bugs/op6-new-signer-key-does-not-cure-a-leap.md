# OP6. A new signer's key does not cure a wrong leap

**Status:** fixed. **Found by:** an outside tester of the operator's tools.

**How it showed.** After a new signer's key and `--disown` everywhere, the true heights got 409, until the producer's directory was emptied. Real processes.

**Cause.** `Table::newest_signed` counted headers of a key that the roster had struck out. The witnesses' word after a start already left those out.

**Fix.** Both go by the same test. A block that is disowned for its size or its turn still counts.

**Test.** `a_new_signers_key_cures_a_wrong_leap` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** None known.
