# Anyone can use up the probes' allowance

**Status:** fixed. **Found by:** outside review.

**How it showed.** 5,000 false probes a second made a node look absent to all who were searching for neighbours, its own pins too.

**Cause.** Probes were not authenticated, and one allowance covered them all.

**Fix.** Hosts that the roster lists for the key that they name have a second allowance, and each peer that shows its pass has one of its own. Pins always show theirs. Another member does once it is told *busy*, which a node with no echo left sends to its listed address. So without a flood no Diffie-Hellman is spent.

**Test.** `no_flood_of_probes_keeps_a_pin_from_its_echo`, `a_flood_of_probes_with_a_members_forged_address_keeps_no_member_from_its_echo` and their neighbours in `crates/rhizome-overlay/tests/overlay/strangers.rs`. Real processes: `audit/links.py pins`, 4 of 4, with the first link within 0.4 s of each of 20 restarts. Before, one of five took 5.4 s. With a forged member address the fault did not show on real processes, even without the fix: on a loaded machine the flood had gaps.

**Cost.** Wire: the datagram *busy*. Under a flood a member's first echo takes one more round trip, and each pair one Diffie-Hellman, 1,000 a second at most. A forged source can have about 15 Mbit/s reflected, and 1 kbit/s more for each member that it names (calculated).
