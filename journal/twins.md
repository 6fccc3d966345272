# Two producers' headers for the same bytes

**The problem.** A judge refuses a header, and everything else names a block by its height and hash. Under `schedule = "any"` two producers can sign the same bytes, as with empty blocks.
Relays without a judge keep whichever header came first, so a node behind them may only ever see the refused one ([RS7](bugs/rs7-refused-header-waives-the-leaders-block.md)).
The node needs the leader's header, and then pieces under that header, since manifests are signed by the producer.

| Option | Why not, or what it costs |
|---|---|
| Take the bytes under the refused header, once a twin is admitted | The delivery and its proof would name the usurper, a witness would give no receipt, and a leader behind such relays would still get no 201. |
| Relays carry every twin's block live | Any producer could double the traffic of each height, and a node that was away gains nothing. |
| Relays carry a second header's block for whoever sends feedback on it | Nodes without judges would then fetch the loser of each race, where today they give way to the winner. |
| Twins as a `Conflict` | 0.6.0 blames the sender of such a frame. |
| Headers in the witnesses' names and tallies | The only cure that survives a restart of all relays. It needs new frames for surveys, tallies and attestations, and was not built. |
| **Pass twins on as plain headers, and let a query name a header's digest** | Taken. No frame is new, and 0.6.0 passes such a query on like one for a block that it lacks. |

A header's digest is a derived key, so no bytes have it as their hash. A host that asks for one by hash gets no block.

Only the control plane and one script on real processes have played this. Nothing was timed.
