# Z11. A node keeps twice the most that `config check` prints

**Status:** fixed. **Found by:** the outside tester of the operator's tools.

**How it showed.** With one producer, a node's client gave positions and then stopped. The node kept 20 MiB, where the command said 10. Real processes.

**Cause.** `most_blocks_kept` counted the blocks above the position only under `positions = "given"`.

**Fix.** It counts them always, and a witness's inherited blocks too. The command adds the store's rivals and set-aside blocks, and prints the usual figure beside the most. Inherited blocks count as one for each height, although a disputed height can have several.

**Test.** `a_node_whose_host_stops_giving_positions_keeps_no_more_than_its_settings_say` in `crates/rhizome-lab/tests/control_plane/watermark.rs`.

**Cost.** None.
