# Anyone can use up the probes' allowance

**Status:** fixed. **Found by:** outside review. The way round the first fix was found by a tester of the link and the store.

**How it showed.** 5,000 false probes a second made a node look absent to all who were searching for neighbours, its own pins too.
After the first fix, a member whose `link_key` is of low order could still do so to all but pins. Such a key makes no pair, so each of its probes used up the shared allowance of Diffie-Hellmans again.

**Cause.** Probes were not authenticated, and one allowance covered them all.

**Fix.** Hosts that the roster lists for the key that they name have a second allowance, and each peer that shows its pass has one of its own. Pins always show theirs. Another member does once it is told *busy*, which a node with no echo left sends to its listed address. So without a flood no Diffie-Hellman is spent. A key that makes no pair is remembered too, so it costs one.

**Test.** `no_flood_of_probes_keeps_a_pin_from_its_echo`, `a_flood_of_probes_with_a_members_forged_address_keeps_no_member_from_its_echo` and their neighbours in `crates/rhizome-overlay/tests/overlay/strangers.rs`. Real processes: `audit/links.py pins`, 4 of 4, with the first link within 0.4 s of each of 20 restarts. Before, one of five took 5.4 s. With a forged member address the fault did not show on real processes, even without the fix: on a loaded machine the flood had gaps.
The key of low order: `a_key_of_low_order_does_not_use_up_the_agreements` in `crates/rhizome-link/src/endpoint/passes.rs`. Real processes, under 60,000 of its probes a second: a restarted relay had its first link after 0.1 s in 20 of 20. Before, it took over 1 s in 7 of 20, and up to 4.2 s.

**Cost.** Wire: the datagram *busy*. Under a flood a member's first echo takes one more round trip, and each pair one Diffie-Hellman, 1,000 a second at most. A forged source can have about 15 Mbit/s reflected, and 1 kbit/s more for each member that it names (calculated).
