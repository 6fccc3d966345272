# P9. Overloaded lines carry less than four fifths of what they could

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** On real processes, overloaded lines of 100 Mbit/s carried 75 % of what they could, and 66 to 81 % in earlier audits. Simulated, `stable`
broke in 26 of 819 draws.

**Cause.** Under a backlog all the neighbours' downlinks have short queues, which a sender took for its uplink's. Each cut it by a few percent and cured nothing, and the same
queues kept it from rising. In one run the producer went from 100 to 63 Mbit/s in 11 s.

**Fix.** A queue of under 12 ms with no drops does not cut the uplink. A queue that is the uplink's own grows beyond that, or drops packets. On 17 simulated seeds the lines carried
92 to 99 %, where they had carried 68 to 98. On eight fresh ones they carried 98 to 100 %, from 81 to 100. A bound of 8 ms gave 85 to 99 %.

**Test.** `overloaded_lines_carry_four_fifths_of_what_they_can_on_every_seed` in `crates/rhizome-lab/tests/simulator/limits.rs`, and `a_short_queue_cuts_an_uplink_only_with_drops` in
`crates/rhizome-congestion/src/limit.rs`. On real processes, the programme `lines` of `audit/`.

**Cost.** An uplink may keep a queue of 12 ms. At 100 Mbit/s with queues of 5 ms, the worst queue dropped 5 to 11 %, where it had dropped 7 to 10, on three seeds.

**Still open.** On real processes `lines` now carried 89 %, in one run. The draws have not been played again, so it is not known whether this was their only cause. Simulated, six nodes at 600 Mbit/s
with partial bursts still carry too little: 41 to 78 % in three runs of four. No queue drops anything, and in an earlier run the producer's limit was right. That was not traced.
`overloaded_lines_carry_four_fifths_of_what_they_can_through_partial_bursts`, in `limits.rs` too, is expected to fail.
