# Changing the roster of a running node

> **Partly superseded:** the `skipped` event (see [the watermark](watermark.md)).

**A key keeps its id for as long as the process lives, so a roster can change under load with no table to translate.**

A `PeerId` was a position in the roster. It names a peer in the links, the overlay, routes, penalties, cut-offs,
and in jobs that are running on other threads. If a new roster shifted positions, a check that came back a
moment later would cut off whoever now stood where the culprit had. We built only the last of these options.

- **Start a new mesh.** Simple and safe, but every link and route would be lost at every change, and a large
  network changes often.
- **Translate every id.** Each table needs its own code, a table added later would be forgotten, and jobs in flight
  would need to know which roster they began under.
- **Use keys everywhere.** Right by construction, but 32 bytes in the place of 4 on the path of every piece.
- **Never reuse an id.** A new roster is renumbered so that each key keeps the id that it had, and those who
  leave keep their row. No table needs to know. We chose this. The cost is a row for each key that the process has ever
  seen, which is bounded at twice the largest roster.

Three things went beyond ids.

**Generators.** A block is checked against its producer's generators in the roster. If an entry changed under
a block, honest pieces would fail, and honest peers would be cut off. So such blocks are closed, and none is
opened unless the roster has the generators that its header names.

**Old blocks.** Turns went by the list of producers, so adding one changed who should have signed every
earlier height, and a returning node would refuse the blocks that it is owed. Hence terms. An operator can still
disown blocks, and must be able to, for a stolen key. Nodes then stop listing those heights, because a newcomer
is not ready until it has a header for each height that its neighbours list.

**Rosters that differ.** A header that the roster does not allow used to count as nonsense, so a node that was
slow to reload would have replaced its honest neighbours. It now counts as surplus, and shows in the status.

## Under load

A devnet of 12 nodes took 12 blocks of 8 MiB at 30 % loss, on one machine that other work kept full. In one
run a script made 404 reloads, each at a random node, of a roster shuffled anew and with a different three of
six members that were not running. The p99 was 838 ms, against 976 ms in a run with no reloads: one run each, and
the difference is noise. Every promise that the runs exercised held. Running members that join, leave, move and
change key are covered by a test, which checks that each block arrives once, but not how fast.

## Skipped heights

Each header names the height of the block before it, so a skipped turn is not taken for a missed block. But a
producer that signs, and loses its disk before its header gets out, leaves exactly the same trace as one that
skipped, and the simulator's fault mixes do that. Silence would hide a lost block, and a `gap` for every skipped
turn would cry wolf. So the stream has a third event, `skipped`.
