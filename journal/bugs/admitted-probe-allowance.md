# Anyone can use up the probes' allowance

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** 5,000 false probes a second made a node look absent to all who were searching for neighbours, its own pins too.

**Cause.** Probes were not authenticated, and one allowance covered them all.

**Fix.** Pins that show their pass have an allowance of their own, and so have hosts that the roster lists for the key that they name.

**Test.** `no_flood_of_probes_keeps_a_pin_from_its_echo` and `a_flood_of_probes_from_an_unlisted_host_keeps_no_member_from_its_echo` in `crates/rhizome-overlay/tests/overlay/strangers.rs`. Real processes: `audit/links.py pins`, 4 of 4, with the first link within 0.4 s of each of 20 restarts. Before, one of five took 5.4 s.

**Cost.** A forged source can have about 15 Mbit/s reflected, where it was 13 (calculated).

**Still open.** A member, or whoever can forge a member's address, can still make a node look absent to unpinned members. Its links stay up, and it can dial. Pin the links that must come back. Passes for the whole pool would cost a Diffie-Hellman for each member, and were not tried. `a_flood_of_probes_with_a_members_forged_address_keeps_no_member_from_its_echo` is expected to fail.
