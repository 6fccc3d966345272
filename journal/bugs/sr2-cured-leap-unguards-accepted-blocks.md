# SR2. After a cured leap, a restart unguards accepted blocks

**Status:** fixed. **Found by:** a tester of the fixes to the store and rosters.

**How it showed.** A new signer's key cured a leap to 5000000. The producer was cut off, accepted 56 blocks, restarted with a shorter window, and deleted 48. Real processes.

**Cause.** The file `confirmed` still named the leap, and a start released every height up to it. That relies on rising heights, which [the cure](op6-new-signer-key-does-not-cure-a-leap.md) breaks.

**Fix.** A start ignores a mark that rests on a block whose key the roster has struck out.

**Test.** `a_restart_after_a_cured_leap_still_guards_the_unconfirmed_blocks` in `crates/rhizome/tests/processes/signer.rs`.

**Cost.** Such a start asks anew for the receipts of its whole window, as [after the loss of that file](sd1-power-loss-keeps-a-producer-busy.md).
