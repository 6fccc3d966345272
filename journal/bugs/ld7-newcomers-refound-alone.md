# LD7. Newcomers refound without the survivors' blocks

**Status:** fixed. **Found by:** the outside tester of the leads, on real processes.

**How it showed.** Five newcomers started before the two survivors had reloaded. They were ready without a confirmed block, and denied it by hash.

**Cause.** A quorum of empty disks could take office in any founding.

**Fix.** Above height 0 they wait until every witness of the refounding has answered, or sound ones that meet every quorum.

**Test.** `newcomers_refound_nothing_before_the_survivors_have_joined` in `crates/rhizome-lab/tests/control_plane/foundings.rs`.

**Cost.** A refounding whose witnesses are mostly new needs all of them to run.
