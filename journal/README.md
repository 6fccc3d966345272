# The journal

One file for each design decision: the problem, what was tried, what it measured and what we got wrong.
Figures are those of the code at the time. [The benchmarks](../docs/benchmarks.md) have the current ones, and
[the glossary](../docs/glossary.md) explains the words. Read [spreading](spreading.md) first.

| Question | Entries |
|---|---|
| Which way does a block take? | [spreading](spreading.md), [where the time goes](latency-budget.md), [redundancy and parity](redundancy.md), [a new producer for every block](rotation.md), [timeouts](timeouts.md), [patience](patience.md) (superseded), [spares](spares.md), [the reserve](reserve.md), [bytes](bytes.md), [repair](repair.md), [manifests](manifests.md), [neighbours](neighbours.md), [the survey](survey.md), [the producer's links](producer-links.md), [twelve peers](twelve-peers.md), [unasked pieces](unasked-pieces.md), [slow nodes](slow-nodes.md), [outages](outages.md), [feedback](feedback.md), [asking for what is lacking](lacking.md), [why blocks were late](late-blocks.md) |
| How fast may a node send? | [limits](limits.md), [what moves them](measured-limits.md), [congestion](congestion.md) (its rule is superseded), [the producer's window](producer-window.md) |
| How is a piece made and checked? | [the check](homomorphic-check.md), [mixing](mixing.md), [generation and batch size](generation-and-batch-size.md), [curve arithmetic](curve-lanes.md), [cheaper arithmetic](kernels.md) |
| How fast may a node send? | [limits](limits.md), [what moves them](measured-limits.md), [congestion](congestion.md) (its rule is superseded), [the producer's window](producer-window.md), [overload](overload.md) |
| How is a piece made and checked? | [the check](homomorphic-check.md), [mixing](mixing.md), [generation and batch size](generation-and-batch-size.md), [curve arithmetic](curve-lanes.md) |
| What if peers or producers are hostile? | [trust](trust.md), [weak evidence](weak-evidence.md), [distances](distances.md), [eclipse](eclipse.md), [squatted slots](matching.md), [starvation](starvation.md), [the window](window.md), [the position](position.md), [bad pieces that nobody looked at](strays.md), [penalties and silence](penalties.md), [beliefs that never expired](beliefs.md) |
| When is a block safe? | [storage](storage.md), [the watermark](watermark.md), [receipts](receipts.md) |
| How does a node run? | [transport](transport.md), [paths](paths.md), [sentries and followers](pins.md), [upgrades](upgrades.md), [threads](threads.md), [CPU](cpu.md), [changing the roster](membership.md), [three relays to a machine](stand-in.md), [the packet thread](packet-thread.md) |
| How does a node run? | [transport](transport.md), [paths](paths.md), [sentries and followers](pins.md), [upgrades](upgrades.md), [threads](threads.md), [CPU](cpu.md), [changing the roster](membership.md), [three relays to a machine](stand-in.md), [on crowded machines](crowding.md) |
| How does a consensus use it? | [blocks by hash](by-hash.md), [embedding](embedding.md), [votes and changing validators](votes.md) |
| How is the code arranged? | [components](components.md), [fewer mechanisms](fewer-mechanisms.md), [sixteen small rules](small-rules.md), [hosts](hosts.md), [one table of blocks](table.md) |
| How do we measure? | [saying why a block was late](explain.md), [the simulator](simulator.md), [the checker and fault mixes](fault-mixes.md), [the checker's excuses](excuses.md), [tuning](tuning.md), [regressions](regressions.md), [mutations](mutations.md), [the devnet's links](devnet-shaper.md), [real networks](real-networks.md), [hostile peers](hostile-peers.md), [baselines](baselines.md), [disturbances](disturbances.md) |
| What did earlier code measure? | [benchmarks](benchmarks.md), [many machines](machines.md), [the audits](audits.md) |
