# MN4. A reload, and a handover, make sound nodes unready

**Status:** open. No fix has been tried yet. **Found by:** an outside tester of 0.6.0, on real processes.

**How it shows.** While 2,850 nodes reloaded within 20 s, 30 to 50 were unready at any moment. At a handover 1,291 of 2,352 were unready together, for about a second. The guarantees let only confirmations and 404s pause.

**Cause.** Not traced. From reading, a node without a seat begins its count of vouchers afresh when the drawn seats change, and has no word until a quorum of the new ones has reached it.

**Cure to try.** Let the old witnesses' last word last for its full 5 s.

**Test.** `nodes_stay_ready_through_a_reload_and_a_handover_of_drawn_seats` in `crates/rhizome-lab/tests/control_plane/known_issues.rs` is expected to fail.
