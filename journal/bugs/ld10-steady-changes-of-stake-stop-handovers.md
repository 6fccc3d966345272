# LD10. Steady changes of stake stop the handovers

**Status:** open. **Found by:** the outside tester of the others' leads.

**How it showed.** Seven hosts put a new roster every 2 s, 0.2 s apart. After the first handover none followed in 60 s. Blocks were still confirmed by the old stakes. With random periods the longest stall was 24 s. Real processes.

**Cause,** from reading. Each node keeps its own wish for exactly `KEEP_WISH_FOR`, and so disagrees with the others again.

**Proposed fix.** Adopt the wish that most others have, if this node has loaded it. It has not been tried.

**Test.** `handovers_go_on_while_hosts_load_a_new_roster_in_turn_every_2_s` in `crates/rhizome-lab/tests/control_plane/breaches.rs` is expected to fail.
