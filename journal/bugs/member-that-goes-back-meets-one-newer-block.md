# A member that goes back after a switch of format can miss a block

**Status:** open. **Found by:** a tester of [UP3](up3-hidden-switch-of-format-comes-back.md)'s fix, in 2 runs of 2 on real processes with the build of `scripts/next-release.sh`, and with no control.

**How it shows.** A member goes back a release after a producer has switched. For about a second the producer still writes the newer format. The member then says "catching up on 1 blocks", as it still did 27 blocks later. Before that fix it got no further block at all.

**Cause.** The producer learns that the member has gone back only from its next report.

**Fix.** None was tried. No report can cover a block that is signed while the member restarts. Switch the producers back before any member goes back.

**Test.** None. The simulated nodes all read the same formats, and on real processes the case depends on timing.
