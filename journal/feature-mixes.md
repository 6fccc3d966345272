# Histories in which features meet

**The problem.** 3,152 tests passed on 0.6.0 while outside testers found about 80 bugs. The generators never drew the host's finality, named leaders or followers beside a tail, most set `retain_seconds = 0`, and their hosts knew everything.

**The design.** `control_plane/feature_mixes` is a generator of its own. The roster mixes' hosts, clients and checks all assume witnesses, so drawing the finality there would have touched every file.

- Ten features are drawn, each by itself: finality, schedule, the kind of outsider, the fault, packed heights, hosts that learn from their blocks, judges, a newcomer, short retention at most members, and a small `max_block_size`.
- Each feature's values are dealt evenly to twelve seeds, in an order of its own. 24 seeds left six pairs unmet, and 48 leave none. A test demands that.
- The checks go by disks, links and settings. A node that lacks a young block which most neighbours hold gains one within 10 s. While all say "healthy", each young block is on two disks. No young block is pruned, no height is closed that a neighbour holds, and "ready" and 404 are true.

**What it found,** in simulation. On the code before any cure of catching up or retention, 20 of the first 24 seeds failed. They were told apart by their features, and not traced one by one:

| Breach | Seeds | Looks like |
|---|--:|---|
| Pruned early, with a small `max_block_size` | 12 | [CR6](bugs/cr6-small-largest-block-leaves-no-tail.md) |
| Starved, with judges | 2 | [DK2](bugs/dk2-refusals-stop-the-catch-up.md) |
| Starved, with hosts that learn their leaders | 2 | [HF1](bugs/hf1-returning-node-deadlocks-on-leaders.md) |
| A needless gap, beside short retention | 2 | [LE4](bugs/le4-transports-make-a-node-give-up-young-blocks.md) |
| An open follower with a judge is never ready | 2 | [The root of OF1](bugs/cl2-cancel-keeps-an-open-follower-unready.md) |

After those cures it found [one that no tester had](bugs/healthy-without-what-few-neighbours-keep.md).

**A wrong guess.** The check of progress first counted only gains among the blocks that most neighbours hold. A host that learns from its blocks may first need hundreds that only one neighbour has.

**Not drawn yet:** transports, nodes without a host, clocks, `advertise`, mixed releases and overlapping `PUT`s. Nor does a history check that a node would start after each reload, or have more than one open follower.
