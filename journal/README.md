# The journal

One file for each design decision. An entry opens with its conclusion, and then gives the problem, what was tried, what it measured and what we got wrong.
Figures are those of the code at the time. [The benchmarks](../docs/testing.md#benchmarks) have the current ones, and each module's comments say what the code
does today. A number such as V8 names one of [the rules](rules.md). Read [spreading](spreading.md) first.
The developers, testers and readers whom the entries mention were language models. An *outside* one had written none of the code.

An entry is **current** if its decision stands, and **partly superseded** if a later entry has replaced some of it. Its top then says which part.
It is **history** if it only records how we got here.

[The architecture](../docs/architecture.md) explains the words. Older entries have some of their own: a *lane* is a stripe, a *root* a first hop, an *order* a request or a
subscription, a *status* is feedback, *spares* are parity and a *margin* is redundancy. The files that they name may have moved.

[The bugs](bugs/README.md) have an index of their own.

## Which way does a block take?

| Entry | Status | Later entries |
|---|---|---|
| [Spreading](spreading.md) | partly superseded | [distances](distances.md), [redundancy and parity](redundancy.md) |
| [Where the time goes](latency-budget.md) | history | [why blocks were late](late-blocks.md) |
| [Why blocks were late](late-blocks.md) | current | |
| [Redundancy and parity](redundancy.md) | current | |
| [Spares](spares.md) | partly superseded | [redundancy and parity](redundancy.md), [cheaper arithmetic](kernels.md) |
| [The reserve](reserve.md) | partly superseded | [penalties and silence](penalties.md) |
| [Where the bytes go](bytes.md) | history | [redundancy and parity](redundancy.md) |
| [Manifests](manifests.md) | current | |
| [A new producer for every block](rotation.md) | current | |
| [One rule for a timeout](timeouts.md) | current | |
| [Asking for what is lacking](lacking.md) | current | |
| [Feedback](feedback.md) | current | |
| [When all are slow, nobody is to blame](blame.md) | current | |
| [Datagrams](datagrams.md) | current | |
| [Thrift](thrift.md) | current | |
| [What the compact format's seeds showed](seeds-of-the-compact-format.md) | current | |
| [What the seeds of slack and lean showed](seeds-of-slack-and-lean.md) | current | |
| [What the seeds of reports and strides showed](seeds-of-reports.md) | current | |
| [Sparse pieces, patient leaves and the compact format](sparse-pieces.md) | current | |
| [Marks in place of heights](height-marks.md) | current | |
| [Cheap leaves: built, measured and not taken](cheap-leaves.md) | current | |
| [What crowded machines waste](crowded-waste.md) | current | |
| [What crowded machines spend, and which rules can change it](real-waste.md) | current | |
| [Repair](repair.md) | partly superseded | [one rule for a timeout](timeouts.md), [asking for what is lacking](lacking.md), [twelve peers](twelve-peers.md) |
| [Patience](patience.md) | history | [one rule for a timeout](timeouts.md) |
| [Slow nodes](slow-nodes.md) | current | |
| [Outages](outages.md) | partly superseded | [overload](overload.md) |
| [Many small blocks at once](small-blocks.md) | current | |
| [Blocks of 128 MiB](large-blocks.md) | current | |
| [Sending a block while it is built](streaming.md) | current | |

## Who are a node's neighbours?

| Entry | Status | Later entries |
|---|---|---|
| [Choosing neighbours](neighbours.md) | partly superseded | [slots that cannot be squatted](matching.md), [the survey](survey.md) |
| [Slots that cannot be squatted](matching.md) | partly superseded | [the producer's links](producer-links.md), [the survey](survey.md), [twelve peers](twelve-peers.md) |
| [The producer's links](producer-links.md) | current | |
| [The survey](survey.md) | current | |
| [Twelve peers](twelve-peers.md) | partly superseded | [unasked pieces](unasked-pieces.md) |
| [Unasked pieces](unasked-pieces.md) | current | |
| [Sentries and followers](pins.md) | partly superseded | [votes and changing validators](votes.md), [open followers](open-followers.md) |
| [Open followers](open-followers.md) | current | |
| [Stake in the overlay and the trees](stake-overlay.md) | current | |
| [The view of the network](view.md) | current | |

## How fast may a node send?

| Entry | Status | Later entries |
|---|---|---|
| [Congestion](congestion.md) | partly superseded | [limits](limits.md), [the producer's window](producer-window.md) |
| [Limits](limits.md) | partly superseded | [what moves a limit](measured-limits.md) |
| [What moves a limit](measured-limits.md) | current | |
| [The producer's window](producer-window.md) | partly superseded | [overload](overload.md) |
| [Overload](overload.md) | current | |
| [Shares: holding a rate beside another flow](shares.md) | current | |
| [Congestion control as a whole](congestion-rules.md) | history | |

## How is a piece made and checked?

| Entry | Status | Later entries |
|---|---|---|
| [The check](homomorphic-check.md) | current | |
| [Mixing](mixing.md) | current | |
| [Generation and batch size](generation-and-batch-size.md) | current | |
| [Curve arithmetic](curve-lanes.md) | partly superseded | [cheaper arithmetic](kernels.md), [three relays to a machine](stand-in.md) |
| [Cheaper arithmetic](kernels.md) | partly superseded | [the codec against AVX2's limits](avx2-roofline.md) |
| [What is left in the arithmetic](arithmetic.md) | partly superseded | [the codec against AVX2's limits](avx2-roofline.md) |
| [The codec against AVX2's limits](avx2-roofline.md) | current | |
| [Segments, and one signature for many manifests](segments.md) | current | |
| [A piece's way from socket to socket](arena.md) | current | |
| [Solve, then hash: a path not taken](solve-then-hash.md) | current | |

## What if peers or producers are hostile?

| Entry | Status | Later entries |
|---|---|---|
| [Trust](trust.md) | partly superseded | [distances](distances.md), [slots that cannot be squatted](matching.md), [penalties and silence](penalties.md) |
| [Distances](distances.md) | current | |
| [Penalties and silence](penalties.md) | current | |
| [Weak evidence](weak-evidence.md) | current | |
| [Bad pieces that nobody looked at](strays.md) | current | |
| [Beliefs that never expired](beliefs.md) | current | |
| [Eclipse](eclipse.md) | partly superseded | [slots that cannot be squatted](matching.md), [the survey](survey.md), [weak evidence](weak-evidence.md) |
| [Catching up on a machine that is short of CPU](starved-catch-up.md) | current | |
| [Starvation](starvation.md) | partly superseded | [twelve peers](twelve-peers.md), [unasked pieces](unasked-pieces.md) |
| [The position](position.md) | partly superseded | [the watermark](watermark.md) |
| [The window](window.md) | history | [the position](position.md), [the watermark](watermark.md) |
| [A ledger for each neighbour](ledger.md) | current | |
| [A bound on all that a peer can cause](bounds.md) | current | |
| [The attacks, and what they cost](attacks.md) | history | |
| [Conflicts](conflicts.md) | current | |

## When is a block safe?

| Entry | Status | Later entries |
|---|---|---|
| [Storage](storage.md) | partly superseded | [the position](position.md), [the watermark](watermark.md) |
| [The watermark](watermark.md) | current | |
| [Leaps on probation](leaps.md) | current | |
| [Blocks on the witnesses' word](witnessed.md) | current | |
| [Blocks that linger](lingering.md) | superseded | [Keeping blocks by time and bytes](retention-by-time.md) |
| [Keeping blocks by time and bytes](retention-by-time.md) | current | |
| [Hundreds of blocks a second](block-rate.md) | current | |
| [Old blocks get the slack](slack.md) | partly superseded | [Only a real shortage slows a catch-up](supply.md) |
| [Only a real shortage slows a catch-up](supply.md) | current | |
| [Slow machines relay less](slow-machines.md) | current | |
| [A producer's backlog after a crash](producer-backlog.md) | current | |
| [Lines that pass keepalives and fail blocks](filters-reordering-and-full-uplinks.md) | current | |
| [Receipts](receipts.md) | partly superseded | [epochs](epochs.md) |
| [Epochs](epochs.md) | partly superseded | [what a witness holds](custody.md) |
| [What a node's word rests on](word.md) | current | |
| [What a witness holds](custody.md) | current | |
| [Finality that is the host's](host-finality.md) | current | |
| [The `genesis` line](genesis-line.md) | current | |
| [Unconfirmed blocks](unconfirmed-blocks.md) | current | |
| [Lookouts](lookouts.md) | history | [idling](idling.md) |
| [Skips](skips.md) | current | |
| [Asking for names](inquiries.md) | current | |
| [A pin's tallies](tallies.md) | current | |
| [Keepers by stake](keepers-by-stake.md) | current | |
| [Numbered starts](numbered-starts.md) | current | |
| [Stable quorums, and final answers](stable-quorums.md) | partly superseded | [calms without clocks](calms-without-clocks.md) |
| [Calms without clocks](calms-without-clocks.md) | current | |
| [A record beside the key](used-keys.md) | current | |
| [A remote signer](signer.md) | current | |

## How does a node run?

| Entry | Status | Later entries |
|---|---|---|
| [The transport](transport.md) | partly superseded | [paths](paths.md), [congestion](congestion.md) |
| [Paths](paths.md) | current | |
| [Changing the roster](membership.md) | partly superseded | [the watermark](watermark.md) |
| [Upgrades](upgrades.md) | current | |
| [Threads](threads.md) | partly superseded | [where a relay's CPU goes](cpu.md), [storage](storage.md) |
| [Where a relay's CPU goes](cpu.md) | partly superseded | [three relays to a machine](stand-in.md), [cheaper arithmetic](kernels.md), [on crowded machines](crowding.md) |
| [Three relays to a machine](stand-in.md) | partly superseded | [cheaper arithmetic](kernels.md), [one rule for a timeout](timeouts.md), [on crowded machines](crowding.md), [the packet thread](packet-thread.md) |
| [The packet thread](packet-thread.md) | current | |
| [On crowded machines](crowding.md) | current | |
| [The packet thread on a beat](beat.md) | current | |
| [Idling](idling.md) | current | |
| [The upkeep](upkeep.md) | current | |
| [Checking stored blocks](scrubbing.md) | current | |
| [A new roster is prepared off the packet thread](roster-aside.md) | current | |
| [Live blocks first for the disk, and the validator for the API](disk-and-readers.md) | current | |
| [Several cores](cores.md) | partly superseded | [a flow](flow.md) |
| [A flow](flow.md) | current | |
| [Real hosts](real-hosts.md) | current | |
| [The key of direct datagrams](direct-key.md) | current | |
| [The API's token](api-token.md) | current | |
| [The API's reserves](api-reserves.md) | current | |
| [Why 0.4.0 took more memory](memory-0.4.md) | current | |
| [Memory that creeps](memory-creep.md) | current | |
| [The last third of the CPU, and the last 700 datagrams](last-third.md) | current | |
| [Work by the run](work-by-the-run.md) | current | |

## How does a consensus use it?

| Entry | Status | Later entries |
|---|---|---|
| [Blocks by hash](by-hash.md) | partly superseded | [one table of blocks](table.md) |
| [Embedding](embedding.md) | partly superseded | [hosts](hosts.md), [votes and changing validators](votes.md) |
| [Votes and changing validators](votes.md) | partly superseded | [given leaders](given-leaders.md) |
| [The chain's own leaders, and votes to them](given-leaders.md) | current | |
| [A whole chain over HTTP](http-chain.md) | current | |

## How is the code arranged?

| Entry | Status | Later entries |
|---|---|---|
| [Components](components.md) | partly superseded | [one table of blocks](table.md) |
| [One table of blocks](table.md) | current | |
| [The mesh in two halves](halves.md) | current | |
| [Three more crates](crates.md) | current | |
| [Orders and reports](seam.md) | current | |
| [Plumbing that stays hand-written](libraries.md) | current | |
| [Hosts](hosts.md) | current | |
| [Fewer mechanisms](fewer-mechanisms.md) | partly superseded | [one rule for a timeout](timeouts.md) |
| [Small rules](small-rules.md) | current | |
| [The numbered rules](rules.md) | history | |
| [All that a node remembers](recovery.md) | history | |

## How do we measure?

| Entry | Status | Later entries |
|---|---|---|
| [Where the time goes at full size](where-the-time-goes.md) | current | |
| [The new data path at full size](full-size-0.6.md) | current | |
| [The release at full size](full-size-release.md) | current | |
| [The figures for sizing a node](sizing.md) | current | |
| [A strained node is served early, and works in strides](strained-nodes.md) | current | |
| [Trials towards a cheaper block](cheaper-blocks.md) | current | |
| [Saying why a block was late](explain.md) | current | |
| [The simulator](simulator.md) | partly superseded | [the watermark](watermark.md), [hosts](hosts.md) |
| [What the simulator charges for each kernel](kernel-costs.md) | current | |
| [The devnet's links](devnet-shaper.md) | current | |
| [Real networks](real-networks.md) | current | |
| [Hostile peers](hostile-peers.md) | partly superseded | [the position](position.md) |
| [The checker and fault mixes](fault-mixes.md) | partly superseded | [the checker's excuses](excuses.md), [the watermark](watermark.md) |
| [The checker's excuses](excuses.md) | current | |
| [Mixes of changing rosters](roster-mixes.md) | current | |
| [The stalls of the wide histories](stalls.md) | current | |
| [Safer defaults for rosters, metrics and positions](safe-defaults.md) | current | |
| [Stricter tests](stricter-tests.md) | current | |
| [A second reading of changed tests](second-reading-0.4.md) | current | |
| [A second reading for 0.5](second-reading-0.5.md) | current | |
| [A second reading for 0.6](second-reading-0.6.md) | current | |
| [CI on all cores](ci.md) | current | |
| [Disturbances](disturbances.md) | current | |
| [Predicting from the rules](predictions.md) | current | |
| [Regressions](regressions.md) | current | |
| [Mutations](mutations.md) | current | |
| [Baselines](baselines.md) | current | [of 0.6.0](benchmarks-0.6.md) |
| [Benchmarks of 0.6.0](benchmarks-0.6.md) | current | |
| [What the fixes of 0.5.0 cost](cost-of-0.5.md) | current | |
| [The last check of 0.6.0](final-check-0.6.md) | current | |
| [The last check of 0.5.0](final-check-0.5.md) | history | [of 0.6.0](final-check-0.6.md) |
| [Installing, upgrading and timing 0.6.0](release-0.6.md) | current | |
| [An outside check of the cures](outside-check-of-the-cures.md) | current | |
| [Tuning](tuning.md) | history | [regressions](regressions.md) |

## What did earlier code measure?

| Entry | Status | Later entries |
|---|---|---|
| [Benchmarks before 0.2.0](benchmarks.md) | history | |
| [Benchmarks from 0.2.0 until 0.4.0](benchmarks-0.3.md) | history | |
| [Runs on many machines](machines.md) | history | [on crowded machines](crowding.md) |
| [3,000 real nodes at full size](three-thousand.md) | history | |
| [The audits](audits.md) | history | |
