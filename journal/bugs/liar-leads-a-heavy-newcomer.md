# One liar leads a heavy newcomer to an epoch of its own

**Status:** fixed. **Found by:** an outside tester of 0.6.0, in the simulated history with seed 8100127.

**How it showed.** A node started with an empty disk and a roster that gave it 56 % of the stake. After 5 s it adopted an epoch that a liar with 25 % had made up. An epoch's number never falls, so the node would have stayed there.

**Cause.** A node that is lost for 5 s follows most of the *other* members' stake. The liar's 25 % were most of the other 44 %. That majority is a third of all the stake only while the node itself has a third at most.

**Fix.** Those who lead the node must also have a third of all the stake. Where the others together have less, it takes all of them, and most of the other public members by heads.

**Tests.** `a_liar_leads_no_heavy_newcomer_to_a_made_up_epoch` in `crates/rhizome-lab/tests/control_plane/foundings.rs`. CI also plays the seed, but other changes have shifted its history, and it now passes without the fix.

**Cost.** A node with over a third of the stake that has lost its disk needs more of the others up, if its own witnesses cannot lead it to the present epoch. Nothing changes for a lighter one.
