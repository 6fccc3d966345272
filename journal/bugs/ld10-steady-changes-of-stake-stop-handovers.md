# LD10. Steady changes of stake stop the handovers

**Status:** fixed. **Found by:** the outside tester of the others' leads.

**How it showed.** Seven hosts put a new roster every 2 s, 0.2 s apart. After the first handover none followed in 60 s. Blocks were still confirmed by the old stakes. With random periods the longest stall was 24 s. Real processes.

**Cause.** Each node keeps its own wish for exactly `KEEP_WISH_FOR`, and so disagrees with the others again.

**Fix.** A node remembers the wishes of the rosters that it has loaded since. Once so many witnesses tell of later ones that its own can get no quorum, it joins them at once (`epochs/wishes.rs`). It does not if anyone has already moved on.

**Test.** `handovers_go_on_while_hosts_load_a_new_roster_in_turn_every_2_s` in `crates/rhizome-lab/tests/control_plane/breaches.rs`.

**Cost.** None.
