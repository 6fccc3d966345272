# Z7. `reload --dry-run` reloads a node of 0.3.0

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** Between the installation and the restart, a dry run put a roster in force that disowned a confirmed block.

**Cause.** The command assumed that an earlier release refuses an unknown option.

**Fix.** It reads the node's version first, and refuses one before 0.4.0.

**Since 0.6.0** that check and its test are gone. Use its commands only on nodes of 0.5.0 or later.

**Cost.** One more request.
