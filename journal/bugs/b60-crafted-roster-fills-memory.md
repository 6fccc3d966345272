# B60. One crafted roster takes a node past 1 GiB

**Status:** open. It has been narrowed. **Found by:** the project itself, with a script by the outside tester of the guards.

**How it showed.** A dry run with 8 MiB took the node to 1,285 MiB.

**Cause.** The limits counted characters, so the room for addresses' dots and for spaces could be spent on tables and values.

**Fix.** The parser's own lexer counts tables and values first. That roster now gets 413. Three bodies just within the limits took an idle node to 673, 791 and 806 MiB (real, one run each), so a holder of the token may still take a busy node past 1 GiB. That needs a parser which builds no tree.

**Test.** `a_refused_roster_changes_nothing_and_a_dry_run_gives_the_same_reason` in `crates/rhizome/tests/processes/roster_api.rs`.
For what is open, `a_crafted_roster_takes_at_most_a_quarter_of_a_nodes_gibibyte` in `crates/rhizome-overlay/tests/roster_memory.rs` is expected to fail. The parser takes 514 MiB for its 4.3 MiB, which are within the API's limits.

**Cost.** One more pass over the text.
