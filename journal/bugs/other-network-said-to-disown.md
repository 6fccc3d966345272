# Another network's roster was said to disown blocks

**Status:** fixed. **Found by:** a new test.

**How it showed.** A node with blocks refused a roster with another `network` as `disowning`, and advised `--disown`, which could not help.

**Cause.** The node made its own checks before the transport's, and no header fits another network's roster.

**Fix.** `Transport::try_peers` comes first.

**Test.** `a_refused_roster_changes_nothing_and_a_dry_run_gives_the_same_reason`, which failed before.

**Cost.** The packet thread renumbers each new roster twice.
