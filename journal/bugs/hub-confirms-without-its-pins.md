# A producer that lists few of its pins confirms a block that the others can deny

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** No member but the producer was public, and it listed three of its seven pins as witnesses. The other four were enough to deny a block that had its 201. Real processes.

**Cause.** Such a producer polls its pins on behalf of all. A 201 needed only its witnesses, so the two quorums did not have to meet.

**Fix.** There a block needs half of the pins too.

**Test.** `where_pins_are_the_jury_*` in `crates/rhizome-lab/tests/control_plane/witnesses.rs`.

**Cost.** Such a producer confirms nothing while over half of its pins are down, whichever it lists. Pins of members that have yet to start count as down.
