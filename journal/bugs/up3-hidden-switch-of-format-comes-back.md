# UP3. A switch of format that going back had hidden strikes at the next upgrade

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A switch was planned, and all nodes went back before its height. Later the producer was the first to upgrade again, and at once wrote a format that a fifth of the stake read. Its block stayed unconfirmed.

**Cause.** The old release ignored the plan that it could not decode, and left it on disk. The readers were counted only when the switch was given.

**Fix.** A start calls such a plan off. Apart from that, a producer counts the readers again twice a second, and writes an unforced newer format only while enough are known to read it. That also covers a plan from a backup, and members that go back after the switch.

**Tests.** `crates/rhizome-lab/tests/control_plane/formats.rs`, and `a_new_format_is_refused_until_the_stake_reads_it_and_then_shuts_the_old_release_out` in `crates/rhizome/tests/processes/rolling.rs`.

**Cost.** After a start, a producer writes the usual format until the members' reports have come. The file `formats` has one more byte, which 0.6.0 ignores.
