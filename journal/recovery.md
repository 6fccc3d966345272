# All that a node remembers

**History.** This survey was made shortly before 0.4.0. The comments of each module say how its state expires today.

Once a disturbance has ended, a block that is published 6 s later is on time. That holds only if nothing that a node learnt meanwhile can
keep it slow. So every belief either expires, or is tested again by traffic that does not depend on it. This page lists them all, but for
the rates, which [congestion control](congestion-rules.md) has. Paths are in the `src` of `rhizome-link` for a link, of `rhizome-overlay` for a member, and otherwise of `rhizome-multicast` or `rhizome-mesh`.

| A node remembers | Where | What it does | How it is corrected |
|---|---|---|---|
| **Of itself** | | | |
| How long pieces wait in its socket | `socket_lag.rs` | Lengthens the routes that it offers. | Every piece is a sample, with a half-life of 4 s. Without pieces it fades to nothing. |
| That its disk refused a block | The node's `runtime/health.rs` | It is not ready. | The next block that is stored, or a test write every 3 s. |
| That a block's file cannot be read | The node's `runtime/checks.rs` | The block is fetched, and not offered. | Every request for it reads the file again, and two such files are read each second. |
| That it is up to date | `polls/` | It is ready. | Lapses after 5 s, and with a freeze. It polls every 2 s. |
| The epoch, and the heights that were closed and the names that were kept on taking office | `epochs/`, and the file `epoch` | Only that epoch's witnesses count, and a closed height gets no receipt. | A handover or a refounding. A closed height leaves with the window. |
| That a skip is proven | `table/skips.rs` | The heights are no gap. | The watermark passes the block. |
| That a skip is not proven yet | `skip_survey/` | The watermark waits, within bounds. | It asks again after 16 blocks, or after 2 to 30 s. |
| **Of a link** | | | |
| The round trip | `measure/delay.rs` | Routes and timeouts go by it. | Every report is a sample, ten a second on an idle link. The minimum lasts 5 to 10 s. |
| The loss | `measure/loss.rs` | Sets the redundancy. | Every packet is a sample. The long average starts afresh when the last 96 packets disagree with it. |
| The loss between bursts | `congestion/calm.rs` | Lowers the redundancy. | The last 32 samples, or about two blocks. It is set aside after 8 samples in a row that lose more. |
| The path's MTU | `path/mtu.rs` | Larger packets are fragmented. | The roster's MTU is probed ten times a second while pieces go over a path that seems narrower. |
| The peer's address | `path/migration.rs` | Packets go there. | The listed addresses are tried whenever the link is in doubt, and each second while it uses another. |
| That it is silent | `transfer/view.rs` | It is not pulled from, and another first hop stands in. | Its next packet ends that. After 1.5 s the link ends. |
| Its backlog | `neighbours.rs` | Pulls go elsewhere. | Each feedback frame replaces it. |
| **Of a neighbour** | | | |
| A penalty for abuse | `score.rs` | Shifts stripes and pulls to others, and at 600 ms ends the link. | Falls by 30 % with each block in which it behaves. |
| That it withholds | `ledger.rs` | Takes it out of all trees. It keeps its link. | After 32 s, and up to 128 s if it has withheld before. Its stripes then return as the debt fades. |
| That its link has outages | `neighbours.rs` | Gives it the longest timeouts, and no strike for one generation. | After 4 s without one. |
| Its lag | `transfer/download/lag.rs` | Lengthens the routes that it offers. | Each large block measures it afresh from feedback, whether or not anything is requested. |
| Its adverts | `trees/forest.rs` | Routes and prices go by them. | Sent again each second, block or no block. |
| That it is muted | `score.rs` | Its headers and manifests go unread. | After 16 s. |
| Offers that it withdrew | `trees/parents.rs` | Make it a dearer parent. | The penalty halves every 4 s. |
| That it did not take up a stripe | `trees/first_hops.rs` | A producer gives it none. | Tried again after 30 s. |
| **Of a producer** | | | |
| Parents, first hops and the tree delay | `trees/` | Blocks are pushed that way. | Chosen again from the adverts at least four times a second. A longer route is barred for 0.6 s. An unused forest goes after 8 s. |
| The delay straight to it | the overlay's `ranging.rs` | No shorter route is believed. | Probed every 10 s, or every minute among 3,000. A shorter echo counts at once, a longer by 10 ms. |
| What neighbours lack of its own block | `transfer/spread.rs` | The next block waits. | Feedback, which goes on while they lack any. One that sends none for 0.7 s does not count. |
| A block that could not be fetched | `table/` | The next try waits. | After 16 s at most, and at once if another neighbour offers it. |
| **Of a member that could be a neighbour** | | | |
| Its round trip | `pool.rs` | Ranks the link. | Half of each survey is drawn at random. A shorter echo counts at once, a longer after ten minutes. |
| That it refused, or did not answer | `pool.rs` | It is not dialled. | For 2 to 30 s. After that, one that refused is dialled if it shows a free slot or this node is in need. |
| That it was useless | `pool.rs` | It is neither dialled nor accepted. | For 3 minutes, or 2 s if it was silent. That doubles up to five times, unless it gives no cause for as long. A node that finds nobody else ignores it. |
| Links that it displaced | `pool.rs` | It may not displace another. | For 10 to 640 s. Free slots stay open to it. |
| That its link timed out | `pool.rs` | It is probed if it would get a slot, so that a partition heals. | In every round of the survey, for ten minutes. |
| That it is absent | `pool.rs` | It is probed if its lot would win a slot, so that a partition heals after any time, and after restarts. | In every round of the survey, until it answers. |
| That there is nobody better | `survey.rs` | Strangers get only free slots. | Wide rounds start again when a link is lost, there is no route to a producer, or strangers get blocks and this node does not. |

One thing is never forgotten: a peer that sent a bad piece stays [cut off](../docs/security.md), until the operator says otherwise. That rests on proof.

`rhizome sim disturb` [draws disturbances at random](../docs/testing.md), and the checker judges `recovers` after each.

## Limits

Simulated, at `ac2dcb1`, on draws that nothing was tuned on. 0.2.0 broke `recovers` in 43 of 400.

| Broken, of those judged | `recovers` | `on-time` | `stable` | `lean` | 12 peers | `polite` |
|---|--:|--:|--:|--:|--:|--:|
| 5,000 draws of small meshes | 2 of 5,000 | 9 of 4,376 | 26 of 819 | 26 of 1,385 | 12 of 5,000 | 127 of 5,000 |
| Those wholly inside the envelope | 0 of 2,006 | 5 of 2,006 | 0 of 359 | 14 of 789 | 1 of 2,006 | 17 of 2,006 |
| 100 draws of 300 nodes | 0 of 100 | 0 of 93 | 0 of 16 | | | 4 of 100 |

- Both breaks of `recovers` followed starved cores. One is the simulator's own fault. In the other, the first block that was owed took 5.7 s.
- Inside the envelope the worst p99 was 2.1 s. [Two causes are known](late-blocks.md): bursts of loss can cut the producer's rate, and a client puts a backlog after a pause.
  After one pause in five of 7 s or more, some of that takes over 1.5 s, and with several producers up to 5 s.
- If a remote producer's four busiest first hops die just before a block, that block can take over 1 s. From Sydney, among 3,000 nodes, it took 1.1 to 1.8 s.
- The limit of 12 peers is waived for a node that was away, and for a block that is 4 s old and has [stalled](unasked-pieces.md#what-remains).
  Most excesses were 13 peers. One producer had 19, after a brownout.
