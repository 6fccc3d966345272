# KC6. `publish` finds no height after a cured leap or a refounding

**Status:** fixed. **Found by:** a tester of the operator's tools, on real processes.

**How it showed.** After a leap to 5,000,000 was cured, `publish` tried 5,000,001 and `roster refound` refused the true height. After `refound --above 12` at height 10, `publish` got `too_old`. The first height after a far refounding was refused as a leap.

**Cause.** `newest_height` counted disowned blocks. Neither the command nor the guard against leaps knew of `above`, and the guard ignored where the first term begins.

**Fix.** `newest_height` leaves out a disowned block that is over 2^20 above the chain. A nearer one still counts, as its height is used up. The status has `refounded_above`, and the guard begins there or at the first term.

**Test.** `a_new_signers_key_cures_a_wrong_leap` in `crates/rhizome/tests/processes/signer.rs`, `a_dead_half_is_replaced_by_a_refounding` in `epochs.rs` there, and `the_first_height_of_the_first_term_*` in `crates/rhizome-lab/tests/control_plane/signing.rs`.

**Cost.** None.
