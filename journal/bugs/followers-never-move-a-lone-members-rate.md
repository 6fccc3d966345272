# A member that has only followers stays at 200 Mbit/s

**Status:** fixed. **Found by:** [a benchmark of several cores](../cores.md).

**How it showed.** Simulated: one member sent six blocks of 8 MiB to two followers, without loss, and nobody was told a rate. The slowest delivery, on one seed:

| Lines | Before | After |
|---|--:|--:|
| 1,000 Mbit/s | 780 ms | 227 ms |
| 400 Mbit/s | 787 ms | 420 ms |
| 100 Mbit/s | 1,971 ms | 1,665 ms |

**Cause.** A follower's reports never moved the uplink's limit, so that [no follower can slow a member](../pins.md#never-at-a-members-expense). With no other reports, the first guess stood for good, too low or too high.

**Fix.** Followers' reports count where the roster and the pins allow the node no other neighbour. No other member then depends on its rate.

**Not built.** They could also count whenever no member happens to be linked. A lying follower would then choose the rate at which a member returns from each partition or restart.
So a member that has never had a link to the others still serves its followers at the first guess.

**Test.** `a_sole_member_finds_its_rate_by_its_followers_and_floods_no_line` in `crates/rhizome-lab/tests/simulator/pins.rs`.

**Cost.** Such a node sends trains of padding to its followers. If most of them lie or have slow lines, they lower its rate for the others, as members can.
