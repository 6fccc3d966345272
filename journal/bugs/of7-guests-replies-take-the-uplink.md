# OF7. Four strangers stop a producer that has a narrow uplink

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** Four guests asked for generators within their rations. A producer with 20 Mbit/s answered with 21, and confirmed no block.

**Cause.** Only pieces were charged to a guest's share. Control frames go first and unpaced, and their ration counts frames. The door had up to 8 Mbit/s of its own.

**Fix.** One module has the strangers' share. Each datagram to a guest is charged to its part, and each answer at the door to all parts. Control frames and the door's answers are dropped beyond half of the share each, and pieces get the rest.

**Test.** `strangers_share.rs` in `crates/rhizome-lab/tests/control_plane/`, and the unit test in `uplink/strangers.rs`. The tester's script passes.

**Cost.** On an uplink under 16 Mbit/s a stranger fetches the roster more slowly. Padding that the node sends of its own accord is not charged.
