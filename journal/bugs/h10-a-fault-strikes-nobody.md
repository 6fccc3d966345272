# H10. A scenario's fault strikes nobody, and every promise holds

**Status:** fixed. **Found by:** a tester who replayed the faults that operators of other validators have reported.

**How it showed.** A fault with `nodes = ""` was accepted, and the run passed for a run with faults. A parse error was printed twice, and named no file.

**Cause.** A selection could be empty, and only `beside` checked. The parse error was both in its wrapper's message and its source.

**Fix.** A scenario is refused if a selection of any kind of fault names nobody, if a partition has fewer than two sides with nodes, if a group has nobody to draw from, or if a hostile group or a side of a bottleneck is empty.
So is a fault that changes nothing: `links` with an empty `set` or from one node to itself, `caps` with no rate, and `for_s = 0` on anything but a restart. So are `hostile_kinds` without a share of hostile nodes,
unless `--hostile 0` asks for that. Errors name the file and the fault's number. The cities file and `explain`'s traces had the doubled message too.

The check found three such faults in our own scenarios:

- Below 19 nodes, `hub-power-loss.toml` had no node left to come back with an intact disk. Its hub now has `at_least = 4`, which changes no larger run.
- A drawn disturbance could pause only nodes that it had also killed, as seed 66 does. The draw now leaves that pause out, and no longer claims it. The run is the same.
- A fault mix can draw a route from a continent that has no node. That stays, so that the kept seeds draw what they drew.

**Test.** `whatever_would_strike_nobody_is_refused` tries 16 places for a selection with 8 empty ones each. Also `whatever_would_change_nothing_is_refused`, `no_drawn_scenario_is_refused`,
and `a_mistake_in_a_file_is_told_once_and_with_the_files_name`.

**Cost.** A file that names a city or a continent can be refused at a size or seed that puts no node there.
