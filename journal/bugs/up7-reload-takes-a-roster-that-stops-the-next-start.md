# UP7, OF8, PU6. A reload takes a roster with which the node cannot start

**Status:** open. **Found by:** three outside testers of 0.6.0.

**How it showed.** A member with `advertise` or `open_followers` left the roster and went on following, as the manual describes. The reload or `PUT` passed with no warning, and the node was healthy. Its next start exited with 2.

**Cause.** Only a start runs `TransportConfig::check`. By reading, the same holds for a roster that hides the member, gives it another address, or leaves under two public members.

**Cure to try.** Have a start switch those settings off with a warning, as a running node in effect does. Better is one rule for a start, a reload and a `PUT`: derive a roster from its parent, text and seed alone, take the highest number, and switch off or defend what does not fit this node. That should also cover [HF9](hf9-returning-validator-refuses-the-roster.md), [HF11](hf11-lost-disk-sifts-another-roster-for-good.md), [UP8](up8-repeated-put-sifts-another-roster.md), [LE3](le3-restart-takes-an-older-roster.md) and [JN8](jn8-backup-brings-back-an-older-roster.md).

**Test.** `a_leaver_that_advertises_an_address_starts_with_the_roster_that_it_has_reloaded` and `so_does_one_that_serves_open_followers` in `crates/rhizome/tests/processes/roster_doors.rs`, both expected failures.
