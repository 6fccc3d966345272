# PU2. The last member that moves with `advertise` is cut off for good

**Status:** open. No fix has been tried yet. **Found by:** an outside tester of 0.6.0, on real processes.

**How it shows.** Three of four members move, one at a time and with no new roster, and are followed. The fourth then has no neighbours, and its `PUT` gets 503. A roster with the new addresses ends that.

**Cause.** A move is a restart, and a restart forgets all proven addresses: the file `neighbours` has only keys. The mover dials the roster's dead addresses, and only a link could tell the others its new one.

**Cure to try.** Keep the proven addresses in a file that 0.6.0 ignores, and challenge them at a start.

**Test.** `every_member_moves_in_turn_with_no_new_roster` in `crates/rhizome-lab/tests/control_plane/known_issues.rs` is expected to fail.
