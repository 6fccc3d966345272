# A long window made a handover outlast "ready"

**Status:** fixed before any release. **Found by:** a simulated change of stake among four witnesses that keep 4,096 blocks.

**How it showed.** The handover took 8.8 s, and nodes were unready for the last of those.

**Cause.** A survey asked each member for one page of 24 names in each upkeep, and only once the page before had come.

**Fix.** The first page shows how many heights fit one. The survey then has up to 36 pages under way to each member, and asks for 44 a second, which is within the ration of 48 questions.

| Witnesses | Window | Until a quorum is in office (simulated) |
|--:|--:|--:|
| 64 | 128 | 0.9 s |
| 40 | 512 | 0.9 s |
| 4 | 4,096 | 3.4 s |

**Test.** `breaches::a_handover_of_few_witnesses_with_a_long_window_makes_no_node_unready`, and `survey::tests::a_long_sheet_comes_within_the_ration_over_a_long_round_trip`.

**Cost.** The ration now sets the time: about 1 s for each 1,000 names beyond the first 900. The old witnesses' word lasts for 3 to 5 s. A node renews it when its roster changes, but with a window of 4,096, one that got the roster early may still be unready for a moment.
