# The bugs

One file for each bug that was found in `767bc62` or since: how it showed, its cause, the fix, the test and what the fix cost.
The reviewers, testers and developers who found them were language models.

## Known issues

These are the open and partly fixed bugs, worst first. What no node can cure is among [the guarantees' limits](../../docs/guarantees.md#limits-of-the-design).

### Lost blocks and heights

| What you see | What to do |
|---|---|
| Nodes without a position prune their window for far blocks if [over a third of the producers lie](b4-keepers-lead-nodes-astray.md). | Give the position to every node that matters. |
| On a line of several Gbit/s, [a node with too little CPU for the load](fast-line-outruns-a-slow-node.md) may lack a block until the load ends, or until the window has passed it. | Give it four cores, and raise `retain_blocks`. |
| A follower [gets gaps if its pins refuse over a block a second](mb8-follower-lacks-older-refused-blocks.md), and may for refused blocks below the newest 64 if the chain skips heights. | Pin a member that has no judge. |
| On a fast chain, a node that is short of CPU has had gaps [after a lost disk](cp4-starved-follower-gives-up-blocks.md), [a pause](cp3-links-time-out-in-own-socket.md) or [hiccups](me3-hiccups-slow-down-catch-up.md). Keeping blocks by time cured that in the simulator, and is untried on real processes. | Give it cores of its own, and raise `retain_seconds`. |
| A producer can [let a `PUT` overtake a lower one that got `busy`](refused-put-is-overtaken.md), whose height then stays empty. | Wait for a 202 under `?confirm=false` before the next. |
| [A confirmed block may be forgotten](b11-upgrade-without-directories.md) if a quorum start with empty directories, and their keys' folders are read-only, as in the shipped unit and container, or lost. | Keep the directories, and put the `genesis` line in the roster. |
| Under a clock with several heights to a slot, a hostile producer that fills the limits of young blocks [pushes confirmed blocks out early](jn2-unused-rounds-push-out-confirmed-blocks.md). With `retain_seconds = 0` it need not fill them. | Use a judge. |
| Beside witnesses of 0.6.0, a short cut can get [a block's only copy marked as spare](sp1-only-copy-is-marked-spare.md) under a short window. | Upgrade the witnesses. |
| With over about 128 `PUT`s under way, [one stall leaves hundreds of heights empty](dp5-repeated-put-finds-no-room.md). | Keep at most 64 under way. |
| [A signer that restarts under a fast chain](rs5-signers-outage-leaves-heights-empty.md) leaves heights empty. | Wait for a 202 under `?confirm=false` before the next. |
| [After a cured leap](rs6-cured-leap-lets-puts-overtake.md), overlapping `PUT`s overtake each other. | Restart the producer. |
| With `retain_seconds = 0`, or young blocks at a limit, a late block [can be 410 just after it is announced](mn2-announced-block-is-pruned-at-once.md). | Treat that as a gap. |
| After a quota has refused writes for a minute, a node [keeps fewer young blocks for half an hour](qu1-lifted-quota-shortens-the-tail.md), even if the quota is lifted. | Restart the node. |

### Wrong answers

| What you see | What to do |
|---|---|
| After two restarts while a third witness is away, [a block that the judges refuse can hold the true leader's up](kd6-second-heir-keeps-a-stray.md) until its first `PUT` has ended in `unconfirmed`. | Put it again. |
| If all witnesses lose the files of a disputed height's confirmed block, [nodes say "ready" without it](losers-header-outlasts-lost-copies.md). | Ask for it by hash. |
| Among pins of a follower's own kind that pin no member, [one liar can have it deny a confirmed block](co4-one-lying-pin-denies-a-block.md). | Pin public members. |
| [A node that is cut off says "ready" for up to 5 s](b19-ready-outlasts-a-cut.md), without the blocks that are confirmed meanwhile. | Ask for the block, since each 404 is checked afresh. |
| [A height that you give too low](b24-false-word-frees-a-height.md), to a producer, a signer or a refounding, can get a second block. So can one whose producer loses its disk while its signer has a record from just before that block. | Give a higher one if you are unsure, and never restore a signer's record. |
| Heights that a sole producer [skips across its restart or a cut](b17-skip-across-a-restart-is-a-gap.md) are a `gap`. | Ask your consensus whether they had blocks. |
| [A roster that was put is dropped](b12-given-roster-is-dropped.md) after a lost disk. | Put it again, and keep the file up to date. |
| A member whose judge has refused one header [can be ready without the leader's block](rs7-refused-header-waives-the-leaders-block.md) if all relays near it restart, or run 0.6.0, before it hears of that. | Ask for it by hash. |
| Under the host's finality, [lost disks can be ready with no block](jn9-empty-disks-are-ready.md) at position 0 or under a clock, if their keys' folders are read-only. | Give no position until you know it. |
| A confirmed block that the witnesses have pruned [gets 404 by hash](jn16-pruned-block-gets-404-by-hash.md). | Ask by height too, and run an archive. |
| Below hundreds of scattered young blocks, [an empty height gets `forgotten`](cr7-kept-height-is-forgotten.md) in place of 404. | Ask your consensus whether it had a block. |
| Two nodes with short windows that are cut off together [report no gap and prune nothing](le6-shared-cut-passes-for-a-leap.md) for up to 1,000 blocks. | Keep `retain_blocks` at 128. |
| An open follower reports [gaps for long skips that it catches up on](of12-long-skips-become-gaps.md). | Ask a member, or use pins without `bootstrap`. |
| `publish --stream` from a pipe, with no `--height`, [publishes its bytes again](rs4-streamed-publish-is-repeated.md) if the node has published another block since. | Give `--height`. |
| Where seats are drawn, a member without one [says "healthy" for up to 30 s without a quorum](re3-healthy-without-a-quorum.md). | Watch a witness's status. |
| A producer with a remote signer [says `outdated` only once its next block is due](up6-signer-hides-that-a-producer-is-outdated.md). | Give the word after every lost disk. |
| Among thousands, [`rhizome network` shows an old roster, release or address for minutes](up11-reports-are-late-among-thousands.md), and a move after many restarts is followed as late. | Wait five minutes. |
| A rotten file [goes unseen for up to 25 minutes](jn13-rotten-large-file-goes-unseen.md) in a window of 1 GiB, unless it is read. | |
| By a reading of the code, an open follower [may take the word of witnesses from before a refounding](jn18-attestations-name-no-epoch.md) if the same set is wished for again. | Give every returning node the new roster. |
| A returning node [can be healthy without a young block that few neighbours keep](healthy-without-what-few-neighbours-keep.md), if its host has not named that height. | Ask for it by hash. |
| A follower that loses a confirmed block's file [is ready without it if all pins that answer hold that height's loser](pins-with-a-rival-excuse-a-lost-file.md). | Ask for it by hash. |
| On a sparse chain, the pruning of over 4,096 blocks [voids the last cursor](cr8-pruning-voids-a-fresh-cursor.md). | Read on without a cursor, and skip what you have. |

### Stalls

| What you see | What to do |
|---|---|
| [A witness with over two thirds of the stake that loses its disk](g6-large-witness-never-returns.md) never takes office again, and nothing is confirmed. | Refound. |
| A start that disowns blocks of 0.3.0 [marks them as abandoned](mc6-confirmed-blocks-are-marked-abandoned.md), and their producer may then sign nothing. | Delete the marks, as `status` says. |
| A fast chain that goes back from the host's finality to witnesses [can get `busy` for a minute](return-to-witnesses-is-busy.md). | Keep putting the block. |
| [`status` can stay degraded](nc4-status-stays-degraded.md) at a sound node, which holds a recipe up. | Read its reason. |
| A disowned height [gets "ask again" until this node prunes it](b59-ask-again-for-ever.md). | Ask by hash. |
| [Two of three witnesses stop if one of them restarts](g7-two-of-three-stall-after-a-restart.md), until the third is back. | Have four witnesses. |
| With `retain_seconds = 0`, a member that missed a burst [can stay unready on an idle chain](unentered-blocks-find-no-place.md). | Keep the default. |
| A follower [can stay unready behind one pin with a shorter window](follower-lacks-what-its-pin-inherited.md). | No remedy has been tried. |
| [A chain stalls at a change of key](sr5-sparse-chain-stalls-at-a-change-of-key.md) if the new term begins over 16 of its usual steps after the last block, and beyond the horizon. | Lower the old key's `last_height` to its last block. |
| A leaver with `advertise` or `open_followers` [takes the roster, and then does not start](up7-reload-takes-a-roster-that-stops-the-next-start.md). | Remove those settings. |
| Under the host's finality, a validator whose fellows were all replaced while it was down [refuses the roster in force](hf9-returning-validator-refuses-the-roster.md). | Put it with `?disown=true`. |
| After a lost disk, a sifted `PUT` [can give another roster, which then stays](hf11-lost-disk-sifts-another-roster-for-good.md). | Put another node's roster first, unsifted. |
| [A repeated `PUT` with `?sift=true`](up8-repeated-put-sifts-another-roster.md) can give another roster, or get 409. | Number the rosters, and take that 409 for success if the node has the number. |
| A restored backup [runs on its old roster beside a newer file](jn8-backup-brings-back-an-older-roster.md). A lost disk also forgets the leaders and the format. | Run `rhizome reload --replace`, and put those again. |
| A start [takes a roster file with a lower number](le3-restart-takes-an-older-roster.md). | Correct a file that a reload has refused. |
| A roster that was put [is dropped in silence if the file `roster` is lost](missing-roster-ignores-its-mirror.md). | Put it again after each start. |
| On the way back from the host's finality, [`refound` can write a line that the others refuse](up9-refound-writes-a-line-that-others-refuse.md). | Run it beside a node that has kept its disk since before the switch. |
| After the validators restart, [open followers that are far from all of them can stay an island](of4-far-followers-stay-an-island.md). | Pin a member at one of them. |
| [Open followers in one /24 can lock out another](of5-followers-of-one-site-lock-one-out.md). | Pin a member. |
| [Open followers with an old roster can starve one that has the new](of11-stale-followers-starve-a-sound-one.md). | Pin a member. |
| [An open follower does not find its seed after that has moved](pu5-follower-keeps-its-seeds-old-address.md). | Restart the follower. |
| [An entry that names an open follower's link key locks the follower out](cl7-entry-takes-a-followers-link-key.md). | Give the follower a new key file. |
| [Guests count in the alerts on loss and on few neighbours](of9-strangers-line-degrades-a-validator.md). | Check `rhizome status`. |
| If every member moves with `advertise`, [the last is cut off](pu2-last-member-to-move-is-stranded.md). | Put the new addresses in the roster before the last moves. |
| A member that has moved [is sought at its old address if it loads the next roster first](pu8-mover-with-the-next-roster-is-forgotten.md). | Reload it last. |
| [Nobody follows a name in `advertise`](pu9-advertised-name-is-the-hosts-own-view.md) that the member's own host finds at a local address. | Advertise an IP address. |
| Where seats are drawn, [a reload or a handover makes sound nodes unready](mn4-reload-makes-sound-nodes-unready.md) for about a second. | Let a load balancer wait for several failed checks. |
| Where seats are drawn, [over two thirds of the stake can be no quorum](re4-seventy-percent-of-the-stake-is-no-quorum.md). | Keep over four fifths up, or list the witnesses. |
| [`config check` takes minutes](re6-config-check-takes-minutes.md) for 1,000 producers with lists of witnesses and many terms. | Wait. A start is not slow. |
| After a producer's restart, [bytes that had their 201 get 503 while the quorum is away](cr9-confirmed-block-is-unconfirmed-again.md). | Put them again later. |
| `rhizome format` [names the planned format](fallback-of-format-is-not-shown.md) while the producer keeps to an older one. | Upgrade the signer and the members. |
| A member that goes back after a switch of format [can miss a block](member-that-goes-back-meets-one-newer-block.md), and stays unready. | Switch the producers back first. |
| Under the host's finality, a chain with no block at its first height [is unready until its 64th block](hf3-one-block-readies-lost-disks.md) if a member is down and over two thirds have new disks. | Start the absent member, or let the hosts go on. |

### Blocks that do not come, or come slowly

| What you see | What to do |
|---|---|
| Behind a single sentry, [8 MiB blocks can be late](lone-sentry-falls-behind.md), mostly if they come more often than every 2 s. | Give a hidden producer more sentries. |
| A hidden member [gets a block late if all its sentries restart within 1.5 s](restarted-sentry-is-noticed-late.md). | Restart them 2 s apart. |
| A node whose round trips all take over a second [gets no blocks](no-link-at-a-round-trip-of-a-second.md), and says that it is not ready. | Give it a better line. |
| A producer [gets no 201, and signs nothing after a start, if a third of its witnesses are behind closed NATs and share no neighbour with it](t22-closed-nats-stop-confirmations.md). | Forward their ports, or list `witnesses`. |
| A sparse chain [says `busy` if its hosts name few of the heights that have blocks](x02-unnamed-blocks-compete-for-places.md). | Give every such height as a position. |
| If over 127 of over 254 producers have a `last_height`, [a handover](x01-changing-producers-stops-the-chain.md) may delay or stop nodes that have no position. | Delete the retired entries first. |
| [A member that syncs from genesis](u10-sync-from-genesis.md) gets no link from just any member of a large roster. | Take its pins from `Pin::likeliest`. |
| `catch-up`: [many empty nodes beside few holders](c03-catch-up-from-few-holders.md) may take over 60 s [on busy machines](../starved-catch-up.md), or while the only holder goes on producing. So may [a node that has no CPU to spare, or a far one whose host stalls](slow-machine-starves-old-blocks.md). | Restart few empty nodes at a time, and give each its cores. |
| `by-hash`: a far block may take over 3 s [if it is large](far-large-block-is-late-by-hash.md), [beside hostile members](c21-false-offers-hide-a-holder.md), or [for a follower that asks for over twelve](o08-follower-denies-a-block.md). So may any block [amid some 500 requests for absent hashes](f04-absent-hashes-delay-a-block.md). | Ask again after a 503, or pin a node that keeps old blocks. |
| A large block that is put again [may be late at nodes that have just restarted](k11-producer-is-refused-after-a-restart.md). | Nothing: it comes by catch-up. |
| Relays that are given no position [get blocks late while too few producers are up](e01-relays-stall-without-keepers.md), and stop if most witnesses have none. One of two is too few. | Give them the position or a clock, or widen the horizon. |
| A node that is short of CPU may get [live blocks](cp2-catch-up-starves-live-blocks.md) and [a block by hash](cp6-by-hash-waits-behind-catch-up.md) late while it catches up, [above all on a narrow line](ne2-expiring-blocks-make-live-ones-late.md), and may need over 60 s for that. | Give it cores of its own. |
| Streams [break `lean` where about half of the nodes have judges](j4-streams-among-judges-break-lean.md). | Put such blocks whole. |
| [A sudden load of messages that fills both shares](mb3-backlog-of-messages-takes-the-uplink.md) holds the sender's blocks up for some seconds. | Send well under the shares. |
| Messages that got 202 can be lost [just after their addressee's restart](b104-vote-is-lost-just-after-a-restart.md), or [between members that are over six relays apart](rc7-messages-between-hidden-members.md). | Repeat votes, and keep each hidden member within three pins of a public one. |
| An archived block of over 32 MiB [does not come by hash under a lowered `max_block_size`](lowered-limit-denies-archived-blocks.md). | Raise the limit again. |
| [A slow upload at a closed height](dp7-doomed-upload-holds-up-the-next-block.md) holds up the next block. | End such an upload. |
| [A machine that lacks CPU](slowest-machine-takes-over-seven-seconds.md) may take over 7 s for its usual block. | Give each node the cores that the guide asks for. |
| `stable`: [a node that lacks a fifth of the CPU](sl3-small-shortage-makes-every-block-late.md) gets about half of the blocks while the load lasts, seconds late. | Give it the cores that the guide asks for. |
| [A clock that is over 64 slots behind](dk6-slow-clock-makes-a-node-late.md) makes its node late, even within the 5 s that are allowed. | Keep clocks within 64 slots. |
| [A leader that is short of CPU](vt1-votes-hold-up-the-leaders-block.md) sends its block seconds late if thousands vote to it. | Give each leader two cores. |
| Among thousands of members, [a message to a hidden one may be lost](re2-message-to-a-hidden-member-is-lost.md) for some 20 s after its outage. | Send it again. |

### Attacks

| What you see | What to do |
|---|---|
| A third of the members, even with no stake, [can keep a new network from starting](co10-members-without-stake-stop-a-founding.md). | Found it without them, and admit them later. |
| `cut-off`: [bad pieces that are never used can go unseen](m11-bad-pieces-go-unseen.md), and [a crash can give a polluter another batch](crash-before-a-ban-is-synced.md). On busy machines [one can be served up to about 100 ms too long](b93-polluter-is-served-late.md). | Nothing. None is used or passed on. |
| A member beside the producer that sends undecodable pieces, or several that lie about everything, [add about 200 ms to the p99](attackers-cost-over-a-quarter.md). | Nothing. Blocks stay on time. |
| [Copies of session keys](admitted-session-keys-not-wiped.md) may stay on the stack. | Turn core dumps and swap off. |
| [Cloned nodes repeat nonces, and some keys live long](b70-limits-of-the-link-keys.md). [A remote signer](b71-what-a-remote-signer-does-not-guard.md) does not guard against a stolen key file, or whoever reaches its socket. [The cryptography is unaudited](b61-curve-code-is-unaudited.md). | Never run two copies of a memory snapshot, and guard the socket. |
| A hostile member can [take bandwidth within its rations](b72-floods-within-the-rations.md) and [delay answers](b73-hostile-neighbour-delays-answers.md). Strangers can [draw up to 19 Mbit/s of replies](a25-two-floods-draw-more-replies.md), and [find a hidden member with a recorded probe](b75-repeated-pass-finds-a-hidden-member.md). | Let only its sentries reach a hidden member. |
| A hostile producer's block that most neighbours hold [can make a node unready for a tenth of a second](e02-hostile-blocks-keep-a-node-unready.md). | Let a health check fail twice before it acts. |
| A producer that ends a stream with a longer block of other bytes, or signs two sets of manifests, [leaves no evidence](b68-faults-that-leave-no-evidence.md). | Watch for `withdrawn`, and `rhizome_producer_faults_total`. |
| After a double signature, [a `GET` without a hash goes on giving the loser](b76-plain-get-gives-the-loser.md). | Ask with `?hash=`. |
| `rhizome check` [may report `cut-off` as broken](sl4-checker-blames-a-node-for-its-path.md) after a stall on a polluter's path. | Look for such a stall, and play the run again. |

### Time and traffic

None of these loses a block.

| Promise | It breaks |
|---|---|
| `on-time`, `recovers` | [By up to half a second when delays rise by 100 ms under load](rising-delay-cuts-the-downlink.md), [in bursts that lose most packets](n02-partial-bursts-cut-the-rate.md), [by seconds, on a few seeds, if most relays are slow](n04-slow-relays-make-others-late.md), [just after lines change](n05-block-after-a-change-of-lines-is-late.md), [for the backlog after a pause](k07-backlog-after-a-pause-is-late.md), [beside BBR on a shared path or a lossy line of up to 500 Mbit/s](bbr-flow-starves-a-producer.md), [when many first hops fail](late-behind-failed-first-hops.md), [on a very slow disk or a card that loses long runs](b174-slow-disks-and-long-runs.md), [by seconds while positions stand still or a restarted producer lacks witnesses](late-mixes-of-the-sixth-edition.md), [in a few other fault mixes](b164-fresh-fault-mixes-are-late.md), and [on machines that are short of CPU](late-on-busy-machines.md). |
| `lean` | [When delays wander](k05-wandering-delays-break-lean.md), slightly [in partial bursts](n06-partial-bursts-break-lean.md) and beside BBR, [when blocks are rare](n10-rare-blocks-break-lean.md), and [in a few untraced settings](b100-other-breaches-of-lean.md). |
| `stable` | [Overloaded lines](p09-overloaded-lines-carry-too-little.md) may carry under half of what they could if the loss comes in bursts. |
| `polite` | [Policers and narrow shared lines](n08-policers-are-flooded.md) drop 15 % or more, [above all under a load with no pauses](n09-random-loss-is-believed-for-ever.md). Set `uplink_mbit` and `downlink_mbit`. Beside BBR a node's own queue drops two thirds. [A narrow open follower that restarts](restarted-open-followers-are-flooded.md) can drop over half. |
| Others | A block that its producer cancels in flight [can go on](na4-cancelled-block-goes-on-from-its-producer.md). [Some profiles miss their aims](b115-profiles-miss-their-aims.md). Withholders can [add half to a short block's time](withholders-stay-in-small-forests.md). After an outage a producer may [send over three times its blocks](k08-cut-off-producer-is-not-busy.md). A node may [serve an old block to more than twelve peers](k09-more-than-twelve-peers.md). [`downlink_mbit` is exceeded](v02-ceiling-is-exceeded-when-loss-ends.md) for a second when loss ends. Beside BBR on 500 Mbit/s or less a producer takes 0.4 cores. A reload [needs no `--disown` for a block that is still being signed](op5-reload-misses-the-block-being-signed.md). [The lab's checker](k13-checker-passes-breaches.md) only warns of late blocks in the 6 s after a line has healed. |

## Where they were found

A finding's letter says where it was found. Outside review: P the promises, S storage, C catch-up, U users' interfaces, M the mesh, L the link, N networks, K what was already admitted, A answers, H hosts.
Later tests: O operating, R returning nodes, V the promises again, W witnesses, X the watermark, D disks, Y rations, F fetching, T terms and quorums.
Outside tests of 0.4.0: G confirmations, RC a record of requests, SD disks, Z the operator's tools, I clients, ST stress, CP starved nodes, J streams, PB other projects' bugs, GD guards, LD leads, B what was already known.
Later tests of it: CO the core, OP the operator's tools, CL clients. Tests of its fixes: WT and RT witnesses, DN denials, SR the store and rosters, TK and TL clients. KA to NF are later testers of 0.5.0, one pair of letters each.
Outside tests of 0.6.0: CR the core, DP stress, DK disks, HF the host's finality, UP upgrades, OF open followers, RE and MN large networks, RS judges and signers, PU other projects' bugs, LE the Rust interfaces, JN what the journal admitted. Findings that are one bug share a file.

## Open (79)

| Bug | Found by |
|---|---|
| [A slow machine can lack old blocks for over a minute](slow-machine-starves-old-blocks.md) | the run at full size |
| [A25. Two floods at once draw over 13 Mbit/s of replies](a25-two-floods-draw-more-replies.md) | a reader of the promises, by calculation |
| [A flattener, or three liars, add over a quarter to the p99](attackers-cost-over-a-quarter.md) | a developer, who played [the attackers on fresh seeds](../hostile-peers.md#the-attackers-that-spend-on-fresh-seeds) |
| [B100. Nodes have received over 1.4 times the blocks in six other settings](b100-other-breaches-of-lean.md) | a reading of the journal |
| [B104. A message that is sent just after its addressee's restart can be lost](b104-vote-is-lost-just-after-a-restart.md) | the project, in 9 of 94,530 messages of an audit |
| [B115. Some profiles miss their aims](b115-profiles-miss-their-aims.md) | the project's own measurements |
| [B164. A few fresh fault mixes have late blocks](b164-fresh-fault-mixes-are-late.md) | the project's fault mixes |
| [B17. Heights that a producer skips across its restart are a gap](b17-skip-across-a-restart-is-a-gap.md) | [an audit](storm-gives-needless-gaps.md) |
| [B174. A very slow disk, or a card that loses only long runs, makes blocks late](b174-slow-disks-and-long-runs.md) | a reading of the journal |
| [B19. A node that is cut off says "ready" for up to 5 s](b19-ready-outlasts-a-cut.md) | the project's own audits |
| [B70. Cloned nodes repeat nonces, and some keys live long](b70-limits-of-the-link-keys.md) | the list of known bugs |
| [B71. What a remote signer does not guard](b71-what-a-remote-signer-does-not-guard.md) | the list of known bugs |
| [B72. What a hostile member can still make a node receive or send](b72-floods-within-the-rations.md) | the list of known bugs |
| [B73. A hostile neighbour can delay answers](b73-hostile-neighbour-delays-answers.md) | the list of known bugs, among the costs of four fixes |
| [B75. An eavesdropper can repeat a pin's pass](b75-repeated-pass-finds-a-hidden-member.md) | the list of known bugs, as the rest of [L5](l05-stranger-finds-a-hidden-member.md) and [L2](l02-replies-fill-the-send-buffer.md) |
| [B76. After a double signature, a plain `GET` goes on giving the loser](b76-plain-get-gives-the-loser.md) | the project |
| [B93. A node served a polluter for 27 ms too long](b93-polluter-is-served-late.md) | the project, in [a run of 1,499 real nodes](../three-thousand.md) of 0.3.0 |
| [CL7. An entry with an open follower's link key locks that follower out](cl7-entry-takes-a-followers-link-key.md) | an outside tester of 0.6.0 |
| [CO10. Two members with no stake keep a new network from starting](co10-members-without-stake-stop-a-founding.md) | an outside tester of the core |
| [CR7. An empty height gets `forgotten` although nobody has pruned it](cr7-kept-height-is-forgotten.md) | an outside tester of 0.6.0, on real processes |
| [CR8. Prunings void the cursor of a client that has read every event](cr8-pruning-voids-a-fresh-cursor.md) | an outside tester of 0.6.0, on real processes |
| [A crash before a ban is synced gives the peer another batch](crash-before-a-ban-is-synced.md) | outside review |
| [DK6. A clock that is 4.5 s behind makes a node late on a fast chain](dk6-slow-clock-makes-a-node-late.md) | an outside tester of 0.6.0, on real processes |
| [DP5. With over about 128 `PUT`s under way, one stall leaves hundreds of heights empty](dp5-repeated-put-finds-no-room.md) | an outside tester of 0.6.0 |
| [DP7. An upload that can only get 410 holds up the next block](dp7-doomed-upload-holds-up-the-next-block.md) | an outside tester of 0.6.0 |
| [`rhizome format` names a format that the producer does not write](fallback-of-format-is-not-shown.md) | a tester of [UP5](up5-switch-of-format-ignores-who-must-read-it.md)'s fix, once, on real processes with the build of `scripts/next-release.sh` |
| [A large block from a far holder takes over 3 s by hash](far-large-block-is-late-by-hash.md) | measuring the fix of [C21](c21-false-offers-hide-a-holder.md) |
| [A follower stays unready for blocks below its only pin's window](follower-lacks-what-its-pin-inherited.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [G6. After a handover, an emptied witness with over two thirds never returns](g6-large-witness-never-returns.md) | the outside tester of quorums |
| [G7. Two of three stop if one of them restarts](g7-two-of-three-stall-after-a-restart.md) | the outside tester of quorums |
| [HF11. After a lost disk, the manual's remedy for a sifted roster is refused](hf11-lost-disk-sifts-another-roster-for-good.md) | an outside tester of 0.6.0 |
| [HF9. A returning validator refuses the roster in force for good](hf9-returning-validator-refuses-the-roster.md) | an outside tester of 0.6.0 |
| [JN13. A rotten file goes unseen for up to 25 minutes in a window of 1 GiB](jn13-rotten-large-file-goes-unseen.md) | a reader of [the journal](../scrubbing.md), for the list of known bugs of 0.6.0 |
| [JN16. A confirmed block that the witnesses have pruned gets 404 by hash](jn16-pruned-block-gets-404-by-hash.md) | a reading of the manual's limits, and an outside tester of 0.6.0 showed it |
| [JN18. Attestations name a set of witnesses and no epoch](jn18-attestations-name-no-epoch.md) | [a second reading](../second-reading-0.6.md) |
| [JN8. A restored backup runs on its old roster beside a newer file](jn8-backup-brings-back-an-older-roster.md) | a reading of the journal, and an outside tester of 0.6.0 showed it |
| [K7. The backlog after a pause or a crash is late](k07-backlog-after-a-pause-is-late.md) | outside review |
| [A block is late if many of its producer's first hops fail](late-behind-failed-first-hops.md) | outside review |
| [Twelve mixes of the sixth edition have blocks that are late by 2 to 55 s](late-mixes-of-the-sixth-edition.md) | 3,000 fresh seeds of `rhizome sim --edition 6 --hollow --fault-mix` |
| [Blocks are late on machines that are short of CPU](late-on-busy-machines.md) | outside review |
| [LE3. A start takes a roster with a lower number](le3-restart-takes-an-older-roster.md) | an outside tester of 0.6.0 |
| [LE6. Two nodes that are cut off together take their absence for a leap](le6-shared-cut-passes-for-a-leap.md) | an outside tester of 0.6.0, on real processes |
| [Blocks pile up behind a hidden producer's only sentry](lone-sentry-falls-behind.md) | a test whose random draws had shifted |
| [After all witnesses have lost a disputed block, nodes stay on the loser's header](losers-header-outlasts-lost-copies.md) | a second reader, from an assertion that had been taken out of a test |
| [A member that goes back after a switch of format can miss a block](member-that-goes-back-meets-one-newer-block.md) | a tester of [UP3](up3-hidden-switch-of-format-comes-back.md)'s fix, in 2 runs of 2 on real processes with the build of `scripts/next-release.sh`, and with no control |
| [A roster that was put is dropped in silence if its file is missing, although its mirror is sound](missing-roster-ignores-its-mirror.md) | an outside tester of 0.6.0 |
| [MN4. A reload, and a handover, make sound nodes unready](mn4-reload-makes-sound-nodes-unready.md) | an outside tester of 0.6.0, on real processes |
| [N9. A node that is never idle believes in random loss for ever](n09-random-loss-is-believed-for-ever.md) | outside review |
| [N10. `lean` breaks when blocks are rare](n10-rare-blocks-break-lean.md) | outside review |
| [NA4. A block that its producer cancels in flight can go on at the line's rate](na4-cancelled-block-goes-on-from-its-producer.md) | the audit's `chores`, played by a tester of the core |
| [NC4. `status` stays degraded at a sound node](nc4-status-stays-degraded.md) | testers of the operator's tools and of the witnesses |
| [A node whose round trips take over a second gets no blocks](no-link-at-a-round-trip-of-a-second.md) | a tester of the core |
| [OF11. Followers with an old roster starve one that has the new](of11-stale-followers-starve-a-sound-one.md) | an outside tester of 0.6.0 |
| [OF12. Long skips that an open follower catches up on become gaps](of12-long-skips-become-gaps.md) | an outside tester of 0.6.0 |
| [OF4. Far followers stay an island after the validators restart](of4-far-followers-stay-an-island.md) | an outside tester of 0.6.0 |
| [OF5. Followers in one /24 lock out the one that restarts](of5-followers-of-one-site-lock-one-out.md) | an outside tester of 0.6.0 |
| [PU2. The last member that moves with `advertise` is cut off for good](pu2-last-member-to-move-is-stranded.md) | an outside tester of 0.6.0, on real processes |
| [PU5. An open follower never finds its seed again after a move](pu5-follower-keeps-its-seeds-old-address.md) | an outside tester of 0.6.0 |
| [PU8. A member that has moved is forgotten if it loads the next roster first](pu8-mover-with-the-next-roster-is-forgotten.md) | an outside tester of 0.6.0, on real processes |
| [PU9. A name in `advertise` is looked up only by the member's own host](pu9-advertised-name-is-the-hosts-own-view.md) | an outside tester of 0.6.0, on real processes |
| [RE2. Among 3,000 members, messages to a hidden member are lost after its outage](re2-message-to-a-hidden-member-is-lost.md) | an outside tester of 0.6.0, on real processes |
| [RE3. A member without a seat says "healthy" while there is no quorum](re3-healthy-without-a-quorum.md) | an outside tester of 0.6.0 |
| [RE4. 70 % of the stake can be no quorum](re4-seventy-percent-of-the-stake-is-no-quorum.md) | an outside tester of 0.6.0, on real processes |
| [RE6. `config check` takes minutes for many producers with a list of witnesses](re6-config-check-takes-minutes.md) | an outside tester of 0.6.0 |
| [A fast chain that returns to witnesses can be `busy` for a minute](return-to-witnesses-is-busy.md) | a tester of the host's finality |
| [A narrow open follower is flooded when it restarts](restarted-open-followers-are-flooded.md) | a developer, among 10,000 simulated followers |
| [A producer lets a higher `PUT` overtake one that it has just refused](refused-put-is-overtaken.md) | the last check of 0.6.0 |
| [RS5. A signer that restarts under a fast chain leaves heights empty](rs5-signers-outage-leaves-heights-empty.md) | an outside tester of 0.6.0 |
| [RS6. After a cured leap, overlapping `PUT`s overtake each other](rs6-cured-leap-lets-puts-overtake.md) | an outside tester of 0.6.0 |
| [SL3. A node that lacks a fifth of the CPU loses half of the blocks](sl3-small-shortage-makes-every-block-late.md) | an outside tester of 0.6.0, on real processes |
| [SL4. The checker blames a node for a stall on its path](sl4-checker-blames-a-node-for-its-path.md) | an outside tester of 0.6.0, on real processes |
| [A machine that lacks CPU can take over 7 s for its usual block](slowest-machine-takes-over-seven-seconds.md) | CI, once other changes had reshuffled the simulator's seeds |
| [A member that keeps no blocks by time stays unready after a burst](unentered-blocks-find-no-place.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [UP11, RE5 and MN3. Among 3,000, a new roster, release or address shows only after minutes](up11-reports-are-late-among-thousands.md) | three outside testers of 0.6.0, on real processes |
| [UP7, OF8, PU6. A reload takes a roster with which the node cannot start](up7-reload-takes-a-roster-that-stops-the-next-start.md) | three outside testers of 0.6.0 |
| [UP8. A repeated `PUT /v1/roster?sift=true` gives another roster](up8-repeated-put-sifts-another-roster.md) | an outside tester of 0.6.0 |
| [UP9. On the way back from the host's finality, `refound` can write a line that the others refuse](up9-refound-writes-a-line-that-others-refuse.md) | an outside tester of 0.6.0 |
| [V2. `downlink_mbit` is exceeded for a second when loss ends](v02-ceiling-is-exceeded-when-loss-ends.md) | a tester of the promises |
| [VT1 and MN1. The votes that a leader gets hold its own block up for seconds](vt1-votes-hold-up-the-leaders-block.md) | an outside tester of 0.6.0, on real processes |

## Partly fixed (64)

| Bug | Found by |
|---|---|
| [Session keys are not wiped](admitted-session-keys-not-wiped.md) | outside review |
| [B11. What an upgrade cannot carry over](b11-upgrade-without-directories.md) | the project |
| [B12. A roster that was put is dropped after a lost disk](b12-given-roster-is-dropped.md) | the project |
| [B24. A height that the operator gives too low can be signed again](b24-false-word-frees-a-height.md) | the project |
| [B4. Over a third of the producers, or whoever adds the last key, can lead nodes astray](b4-keepers-lead-nodes-astray.md) | the project, as [the cost of an earlier fix](c05-one-producer-erases-nodes.md) |
| [B59. Some requests get "ask again" where no try can succeed](b59-ask-again-for-ever.md) | the project, as a cost of other fixes |
| [B61. The cryptography is unaudited, and the newest kernels had not run under a sanitizer](b61-curve-code-is-unaudited.md) | the list of known bugs |
| [B68. A stream that ends with other bytes, or a second set of manifests, leaves no evidence](b68-faults-that-leave-no-evidence.md) | the project |
| [A BBR flow on the producer's line makes every block late](bbr-flow-starves-a-producer.md) | outside review |
| [C3 = P6. With few holders, catch-up takes far over 60 s](c03-catch-up-from-few-holders.md) | outside review |
| [C21. Two hostile members hide a far holder from a search](c21-false-offers-hide-a-holder.md) | outside review |
| [CO4. One lying pin of five has a follower deny a confirmed block](co4-one-lying-pin-denies-a-block.md) | a tester of the core |
| [CP2. At a node that is short of CPU, live blocks wait behind catch-up](cp2-catch-up-starves-live-blocks.md) | the outside tester of nodes that are short of CPU |
| [CP3. Links time out while their packets wait in the node's own socket](cp3-links-time-out-in-own-socket.md) | the outside tester of nodes that are short of CPU |
| [CP4. A wiped follower that is short of CPU gives up blocks of a fast chain](cp4-starved-follower-gives-up-blocks.md) | the outside tester of nodes that are short of CPU |
| [CP6. At a node that is short of CPU, a fetch by hash waits behind catch-up](cp6-by-hash-waits-behind-catch-up.md) | the outside tester of nodes that are short of CPU |
| [CR9. Bytes that had their 201 get 503 `unconfirmed` while the quorum is away](cr9-confirmed-block-is-unconfirmed-again.md) | an outside tester of 0.6.0 |
| [E1. Relays without a host stop while too few keepers are up](e01-relays-stall-without-keepers.md) | the sixth edition of the fault mixes |
| [E2. A hostile producer's block that most neighbours hold keeps a node unready](e02-hostile-blocks-keep-a-node-unready.md) | the sixth edition of the fault mixes |
| [F4. Requests for hashes that nobody has delay a block that a neighbour holds](f04-absent-hashes-delay-a-block.md) | a tester of fetching |
| [On a fast line, a node that is short of CPU gets a block only when the load ends](fast-line-outruns-a-slow-node.md) | `scripts/relays.py`, once it kept ten blocks on their way |
| [An emptied node is healthy without young blocks that only few neighbours keep](healthy-without-what-few-neighbours-keep.md) | seeds 1, 20, 22 and 44 of the histories in which features meet (simulated), after the fix of [CR1](cr1-replaced-disks-lose-young-blocks.md) |
| [HF3. One block makes an island of lost disks ready](hf3-one-block-readies-lost-disks.md) | an outside tester of 0.6.0 |
| [J4. Among judges, streamed blocks break `lean`](j4-streams-among-judges-break-lean.md) | the outside tester of the data path |
| [JN2. Under a clock, rounds that never began push confirmed blocks out](jn2-unused-rounds-push-out-confirmed-blocks.md) | a reader of the journal, and then an outside tester of 0.6.0 on real processes |
| [JN9. Under the host's finality, empty disks are ready with no block](jn9-empty-disks-are-ready.md) | an outside tester of 0.6.0 |
| [K5. `lean` breaks when delays wander](k05-wandering-delays-break-lean.md) | outside review |
| [K8. A producer whose line is out tells nobody to wait](k08-cut-off-producer-is-not-busy.md) | outside review |
| [K9. A node exchanges pieces of one block with more than twelve peers](k09-more-than-twelve-peers.md) | outside review |
| [K11. An honest producer is refused after a restart, and its block is late](k11-producer-is-refused-after-a-restart.md) | outside review |
| [K13. The checker's excuses passed real breaches](k13-checker-passes-breaches.md) | outside review |
| [KD6. Two witnesses that have inherited a stray keep each other from refuting it](kd6-second-heir-keeps-a-stray.md) | a tester of [KA2](ka2-inherited-stray-shuts-out-a-block.md)'s fix |
| [Lowering `max_block_size` makes archived confirmed blocks a 404](lowered-limit-denies-archived-blocks.md) | a tester of the clients of 0.6.0 |
| [M11. A bad piece can go unseen, so its sender is not cut off](m11-bad-pieces-go-unseen.md) | outside review |
| [MB3. After an outage, small messages take the whole uplink, and large ones are lost](mb3-backlog-of-messages-takes-the-uplink.md) | a tester of the clients |
| [MB8. A follower gets gaps for older blocks that its pin has refused](mb8-follower-lacks-older-refused-blocks.md) | a tester of the clients |
| [MC6. After an upgrade, a disowning start marks confirmed blocks as abandoned](mc6-confirmed-blocks-are-marked-abandoned.md) | a tester of the operator's tools |
| [ME3. A node with hiccups catches up more slowly, and can get gaps](me3-hiccups-slow-down-catch-up.md) | a tester of [CP2](cp2-catch-up-starves-live-blocks.md)'s fix |
| [MN2. A block is announced as `delivered`, and is 410 a moment later](mn2-announced-block-is-pruned-at-once.md) | an outside tester of 0.6.0, on real processes |
| [N2 and K6. Bursts that lose most packets, but not all, cut the rate and make blocks late](n02-partial-bursts-cut-the-rate.md) | outside review |
| [N4. A majority of slow relays makes the nodes on good lines late](n04-slow-relays-make-others-late.md) | outside review |
| [N5 and P10. The first blocks after lines change are late](n05-block-after-a-change-of-lines-is-late.md) | outside review |
| [N6. `lean` breaks when the loss comes in partial bursts](n06-partial-bursts-break-lean.md) | outside review |
| [N8, K10 and P11. Policers and narrow shared lines drop far more than a tenth](n08-policers-are-flooded.md) | outside review |
| [NE2. A starved node on a narrow line gets live blocks late while it catches up](ne2-expiring-blocks-make-live-ones-late.md) | a tester of [ME3](me3-hiccups-slow-down-catch-up.md)'s fix |
| [O8. A follower gets 404 by hash for blocks that a reachable member holds](o08-follower-denies-a-block.md) | a tester of the operator's tools |
| [OF9. A stranger's lossy line degrades a validator](of9-strangers-line-degrades-a-validator.md) | an outside tester of 0.6.0 |
| [OP5. A reload during a signature stops the chain one window later](op5-reload-misses-the-block-being-signed.md) | an outside tester of the operator's tools |
| [P9. Overloaded lines carry less than four fifths of what they could](p09-overloaded-lines-carry-too-little.md) | outside review |
| [Pins that hold a rival make a node ready without its lost file](pins-with-a-rival-excuse-a-lost-file.md) | the wide history 200168, once other changes had shifted its timing |
| [QU1. A quota that was lifted makes gaps, and shortens the tail for half an hour](qu1-lifted-quota-shortens-the-tail.md) | an outside tester of the fix of [PU4](pu4-young-blocks-use-up-the-inodes.md), on real processes |
| [RC7. Messages between hidden members get 202 and never arrive](rc7-messages-between-hidden-members.md) | the outside tester of the record of requests |
| [A hidden member notices late that its sentry has restarted](restarted-sentry-is-noticed-late.md) | a test of votes while nodes restart |
| [A delay that rises under load is taken for a queue, and blocks take up to 22 s](rising-delay-cuts-the-downlink.md) | a tester of the promises, and traced by a tester of the fix of [K5](k05-wandering-delays-break-lean.md) |
| [RS4. `publish --stream` that is run again publishes the bytes twice](rs4-streamed-publish-is-repeated.md) | an outside tester of 0.6.0 |
| [RS7. A refused header makes a node "ready" without the leader's confirmed block](rs7-refused-header-waives-the-leaders-block.md) | an outside tester of 0.6.0 |
| [SP1. The only copy of a block is marked `.spare`, and deleted](sp1-only-copy-is-marked-spare.md) | an outside tester of 0.6.0, on real processes |
| [SR5. A sparse chain stalls at a change of key](sr5-sparse-chain-stalls-at-a-change-of-key.md) | a tester of the fixes to the store and rosters |
| [T22. A producer behind a closed NAT confirms nothing if a third of its witnesses are behind one too](t22-closed-nats-stop-confirmations.md) | a tester of the promises |
| [U10. A sync from genesis fails for founders, and in large rosters](u10-sync-from-genesis.md) | outside review |
| [UP6. With a remote signer, `outdated` shows in neither the status nor the metric](up6-signer-hides-that-a-producer-is-outdated.md) | an outside tester of 0.6.0 |
| [Withholders stay in the trees of small blocks](withholders-stay-in-small-forests.md) | a test whose block had shrunk |
| [X1. Adding, retiring or re-keying a producer stops the chain](x01-changing-producers-stops-the-chain.md) | a tester of the watermark |
| [X2, X3, X7. Honest blocks at heights that were never named compete for a few places](x02-unnamed-blocks-compete-for-places.md) | a tester of the watermark |

## Assumptions (9)

[A second reading](../second-reading-0.6.md#the-sixteen-assumptions) found no cure for these, or for what is left of them. The guarantees state each.

| Bug | Found by |
|---|---|
| [An image of a running producer can sign an unconfirmed height again](image-of-a-running-producer-signs-again.md) | the project, in the design of [numbered starts](../numbered-starts.md) |
| [B1. A window of far heights erases the chain's blocks](b1-window-of-far-heights-ends-the-chain.md) | the project |
| [B2. A position that is far too high takes away a node's guard](b2-far-position-removes-the-guard.md) | the project, as a documented limit |
| [B52. A client that has lost a broken stream's bytes cannot fill that height](b52-broken-stream-binds-its-height.md) | the project |
| [B67. A hostile producer's early blocks use up their heights](b67-early-blocks-use-up-heights.md) | the project, as a documented limit |
| [B77. A node with an empty or old disk delivers blocks again](b77-lost-disk-delivers-again.md) | the project |
| [B9. Deliveries are lost if both copies of the log lose them](b9-both-copies-lose-records.md) | the project |
| [KB1, KB3. Validators of the simplex example fork with old or empty disks](kb1-simplex-validator-with-an-old-disk-forks.md) | a tester of the clients |
| [TK3b. A client that finds no token believes a stranger on its node's port](tk3b-client-without-a-token-believes-a-stranger.md) | a tester of the fixes to the clients |

## Fixed (583)

| Bug | Found by |
|---|---|
| [A producer that signs one stream in both formats has honest relays cut off](two-formats-share-an-anchor.md) | a second reader |
| [A small `max_block_size` keeps few young blocks](small-largest-block-cuts-the-tail.md) | [an outside check](../outside-check-of-the-cures.md) |
| [A compact block cannot be fetched once its producer has left the roster](compact-generators-outgrow-a-packet.md) | the test suite |
| [B127. A burst of small blocks prunes the large ones that an empty node is still fetching](b127-burst-prunes-what-an-empty-node-lacks.md) | the project's audit of streams, whose story then waited out the minute, and [a second reading](../second-reading-0.5.md) that took the wait out again |
| [A1. A producer prunes blocks that it has accepted and not confirmed](a01-unconfirmed-blocks-are-pruned.md) | outside review |
| [A2. Nodes with empty disks vote at once](a02-empty-disks-vote.md) | outside review |
| [A3. An honest restart is reported as an equivocation](a03-honest-restart-is-evidence.md) | outside review |
| [A4. The loser is delivered unasked after the winner](a04-loser-follows-the-winner.md) | outside review |
| [A5. After a suspend a node says ready without confirmed blocks](a05-ready-after-a-suspend.md) | outside review |
| [A6. Retired and future members count as failed witnesses](a06-leavers-count-as-down.md) | outside review |
| [A8. Where all members produce, no list of witnesses is the same for all](a08-no-list-is-the-same-for-all.md) | outside review |
| [A10. A `Transport` reports no gaps](a10-transport-hides-gaps.md) | outside review, by reading |
| [A11. A file beside the log that is damaged or cannot be written is ignored without a word](a11-side-files-fail-in-silence.md) | outside review, by reading |
| [A14. Any local user can have the producer sign](a14-any-local-user-can-sign.md) | a tester of real processes |
| [AB1. Under the host's finality, a start with a wrong roster abandons every block of the producer](ab1-wrong-roster-abandons-a-hosts-blocks.md) | an outside tester of 0.6.0, on real processes |
| [AB2. Deleting a mark frees no space at a running node](ab2-deleted-mark-frees-nothing.md) | an outside tester of 0.6.0, on real processes |
| [Ground keys outrank everyone at a victim](admitted-ground-keys.md) | outside review |
| [Anyone can use up the probes' allowance](admitted-probe-allowance.md) | outside review. The way round the first fix was found by a tester of the link and the store |
| [An entry need not own its link key](admitted-unowned-link-key.md) | outside review |
| [Anyone can use up the API's 512 connections](api-connections-can-be-used-up.md) | a developer |
| [A restarted producer says `unconfirmed` of bytes that it has not signed](appeal-calls-unsigned-bytes-signed.md) | the audit's `hosted`, in [a second reading](../second-reading-0.5.md) |
| [B10. A block file that goes bad under a running node is never mended](b10-rotten-file-is-never-mended.md) | the project itself, and shown by the outside tester of leads |
| [B15. A producer that has lost its disk signs against its own broken stream](b15-wiped-producer-contradicts-its-stream.md) | the project |
| [B16. A producer that has lost its file `segments` signs against its own stream](b16-lost-segments-free-a-signed-height.md) | the project, from reading |
| [B20. A 404 by hash denies a block whose holder could not answer](b20-silence-counts-as-no.md) | the list of known bugs |
| [B23. Two processes with one key both get a 201 for one height](b23-twins-both-get-201.md) | the project |
| [B25. The only public member denies a confirmed block, if no long list of witnesses helps it](b25-only-public-member-denies-a-block.md) | the project, as [the cost of an earlier fix](hub-polls-pins-that-are-no-witnesses.md) |
| [B26. A hidden producer confirms blocks that other members deny](b26-hidden-tier-confirms-what-members-deny.md) | the project, which listed it as a limit |
| [B28. After a restart a `Transport` signs a second block for a height](b28-transport-signs-again-after-a-restart.md) | the project |
| [B29. A `first_height` above confirmed blocks hides them from an empty node](b29-first-height-hides-confirmed-blocks.md) | the project, as [the cost of an earlier fix](first-height-above-confirmed-blocks.md) |
| [B3. Blocks at rounds that never began count towards the window](b3-unused-rounds-count.md) | the project, as [the cost of an earlier fix](c04-skipped-heights-erase-the-window.md) |
| [B32. A confirmed block is refused once the witnesses have pruned it](b32-old-confirmed-block-is-refused.md) | the project |
| [B33. Two sides never say `disputed` if one has pruned the height before they meet](b33-dispute-at-a-pruned-height.md) | the project |
| [B5. A start takes a roster that disowns confirmed blocks](b5-start-disowns-confirmed-blocks.md) | the project, as [the cost of an earlier fix](roster-disowns-blocks.md) |
| [B53. An overlapping `PUT` closes a height whose write has failed](b53-later-block-closes-a-failed-height.md) | the project |
| [B54. A follower stays unready for blocks that its pins lack](b54-follower-stays-unready.md) | the project |
| [B57. One bad sector keeps a node from starting until an operator helps](b57-bad-sector-needs-an-operator.md) | the project |
| [B58. A full disk stops pruning if the reserve is of no use](b58-full-disk-without-a-reserve.md) | the project |
| [B60. One crafted roster takes a node past 1 GiB](b60-crafted-roster-fills-memory.md) | the project itself, with a script by the outside tester of the guards |
| [B62, PB2 and GD4. Clients send the token to programs that are not its node](b62-token-goes-to-a-stranger.md) | the project itself (B62), the outside tester of other projects' faults (PB2) and the outside tester of the guards (GD4) |
| [B63. A roster with no `schedule` lets each producer take the others' heights](b63-silent-schedule-lets-any-sign.md) | the project, as a documented limit |
| [B64. Any local user can read a node's messages](b64-any-user-reads-messages.md) | the project itself, with a script by the outside tester of the guards |
| [B7. Other producers' blocks push out an accepted block](b7-other-producers-push-out-a-block.md) | the project's own audits, and shown by the outside tester of leads |
| [Blocks on borrowed trees are late if all expected producers relay nothing](borrowed-trees-beside-sinkholes-are-late.md) | a test whose random draws had shifted |
| [Part of a hidden producer's burst of small blocks is never confirmed](burst-is-never-confirmed.md) | a developer, from a tester's lead |
| [C1, C2, C7, C19, U7, P2, R1. A node whose host is absent or behind never catches up](c01-position-decides-what-a-node-learns.md) | outside review |
| [C4. With sparse heights, one hostile producer erases every node's window](c04-skipped-heights-erase-the-window.md) | outside review |
| [C5, K2. One hostile producer erases nodes that have no position](c05-one-producer-erases-nodes.md) | outside review |
| [C6, U2. A retired producer takes honest producers' heights](c06-retired-producer-takes-heights.md) | outside review |
| [C9. Hostile producers and one hostile neighbour starve catch-up](c09-hostile-blocks-starve-catch-up.md) | outside review |
| [C10, U4. A gap is silent after a sole producer's key is replaced](c10-silent-gap-after-a-new-key.md) | outside review |
| [C11 = U3. A higher `publish_copies` lets a 201 rest on one copy](c11-more-copies-give-fewer.md) | outside review |
| [C12, M7. A producer can hide its equivocation from every client](c12-hidden-equivocation.md) | outside review |
| [C15. Sync by hash never catches up on a fast chain](c15-sync-by-hash-never-catches-up.md) | outside review |
| [C16. One hostile producer keeps its neighbours unready](c16-duds-keep-neighbours-unready.md) | outside review |
| [C17. One equivocation keeps a node unready although it has every block](c17-equivocation-keeps-a-node-unready.md) | outside review |
| [C20, P12. `fetching` lasts over 5 s on an island](c20-fetching-outlasts-the-holders.md) | outside review |
| [C22. A new key does not cure a sole producer's wrong leap](c22-new-key-does-not-cure-a-leap.md) | outside review |
| [A block that is cancelled on its way to the disk can be denied, or stand in for another](cancel-while-storing-hides-a-block.md) | a tester of the core |
| [The checker blames a producer that guards a block from just before a cut](checker-blames-a-guard.md) | the fault mixes |
| [The audit's `chores` raises a false alarm](chores-raises-a-false-alarm.md) | a tester |
| [CL1. A far block that needs over 6.6 s never comes by hash](cl1-slow-block-never-comes-through-a-relay.md) | an outside tester of the clients |
| [CL2. One cancelled block keeps an open follower unready](cl2-cancel-keeps-an-open-follower-unready.md) | an outside tester of 0.6.0 |
| [CL2. A former founder of the simplex example, with an empty disk, finalises other blocks](cl2-wiped-founder-votes-in-an-old-epoch.md) | a tester of the clients |
| [CL3. The Python chain stalls after its validators restart](cl3-python-chain-stalls-after-restarts.md) | a tester of the clients |
| [CL4. The Python archive ends after its node has made a new token](cl4-archive-ends-at-a-new-token.md) | the outside tester of the clients |
| [CL5. A confirmed block is `unconfirmed` once witnesses have cancelled it](cl5-cancel-takes-a-receipt-back.md) | a tester of the clients |
| [CL6. A transport drops the only block of a height, and is ready without it](cl6-transport-drops-a-heights-only-block.md) | a tester of the clients |
| [CO1. A liar closes 2^50 coming heights](co1-liar-closes-all-coming-heights.md) | a tester of the core |
| [CO2. A successor whose term is far off erases every confirmed block](co2-successor-erases-the-chain.md) | a tester of the core |
| [CO3. Under a third of the stake takes nodes into a far term, which erases them](co3-two-more-ways-into-a-far-term.md) | a tester of the core |
| [CO5. After nine wrong leaps, a new key is no cure](co5-nine-leaps-end-the-chain.md) | a tester of the core |
| [CO6. A false offer keeps a fetched block undelivered](co6-false-offer-keeps-a-block-undelivered.md) | an outside tester of the core |
| [CO7. A liar has confirmed blocks answered with 409](co7-liar-has-confirmed-blocks-refused.md) | a tester of the core |
| [CO8. A roll-back turns an emptied witness into a sound one](co8-rolled-back-witness-passes-for-sound.md) | a tester of the core |
| [CO9. One early block lets a liar close a million coming heights](co9-early-block-opens-a-term-to-a-liar.md) | a tester of the core |
| [A compressed upload is signed as the block](compressed-upload-is-signed.md) | a tester |
| [A node stays unready for a confirmed block that finds no place](confirmed-block-finds-no-place.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [CP1. Seconds without enough CPU shut a member out for three minutes](cp1-shunned-after-a-shortage.md) | the outside tester of nodes that are short of CPU |
| [CP5. Loss that begins during a shortage of CPU cuts all rates](cp5-loss-during-a-shortage-cuts-rates.md) | the outside tester of nodes that are short of CPU |
| [CR1. Disks that are replaced one by one lose young confirmed blocks](cr1-replaced-disks-lose-young-blocks.md) | an outside tester of 0.6.0, on real processes |
| [CR10, PU10. Rotten files stay unnoticed among many small blocks](cr10-small-blocks-are-checked-slowly.md) | two outside testers of 0.6.0, on real processes |
| [CR2. A node that is paused for 45 s gets gaps for thousands of confirmed blocks](cr2-short-absence-loses-a-burst.md) | an outside tester of 0.6.0, on real processes |
| [CR3. A restart deletes the young blocks that the neighbours have pruned](cr3-restart-deletes-young-blocks.md) | an outside tester of 0.6.0, on real processes |
| [CR4. A follower denies a confirmed block if its pins leave finality to the host](cr4-sampled-word-denies-a-block.md) | an outside tester of 0.6.0 |
| [CR5. A returning witness fetches its whole tail before its window](cr5-returning-witness-fetches-the-tail-first.md) | an outside tester of 0.6.0, on real processes |
| [CR6. Blocks near a small `max_block_size` have no tail](cr6-small-largest-block-leaves-no-tail.md) | an outside tester of 0.6.0, on real processes |
| [A cut around the witnesses' seats leaves nodes ready without a confirmed block](cut-around-the-seats.md) | [the audit](../../audit/README.md#results), simulated |
| [Loss and cuts wear out a node's lookouts](cut-in-two-steps.md) | reading, then simulated with 200 members |
| [D1. After one write error, a request by hash gets 503 `disk` for good](d01-old-write-error-fails-a-fetch.md) | a tester of the store |
| [D2. A node whose disk is full cannot start after the upgrade](d02-full-disk-stops-the-upgrade.md) | a tester of the store |
| [D4. A start that fails forgets the clean stop, and the node then never starts](d04-failed-start-forgets-the-clean-stop.md) | a tester of the store |
| [D5. One damaged inode in the data directory stops a node until the file system is checked](d05-damaged-inode-stops-a-node.md) | a tester of the store. That the first fix lost blocks was found by a tester of the link and the store |
| [D7. Block files that vanish under a running node are not fetched again](d07-files-vanish-under-a-running-node.md) | a tester of the promises |
| [D8. Nodes whose data directories are swapped for copies while they run confirm blocks that a restart loses](d08-directory-is-swapped-under-a-node.md) | a tester of the last fixes |
| [D9. Nodes whose logs are overwritten in place while they run confirm blocks that a restart loses](d09-log-is-overwritten-in-place.md) | a tester of the operator's tools |
| [A damaged file `members` lets a start take any roster, and an unreadable `disowned` counts as empty](damaged-members-skips-the-check.md) | a second reading |
| [A node that heard a dead proposal first never gets the confirmed block](dead-header-blocks-its-rival.md) | testers of the core |
| [The default `publish_quorum` does not follow a reloaded roster](default-quorum-ignores-a-reload.md) | a developer |
| [The deployment files disagree with the node](deploy-files-disagree.md) | a tester of real hosts' faults |
| [DK1. A disk that is full for 12 s turns confirmed blocks into final gaps](dk1-full-disk-leaves-gaps.md) | an outside tester of 0.6.0, on real processes |
| [DK2 and RS1. A judge's refusals stop its node's catch-up](dk2-refusals-stop-the-catch-up.md) | two outside testers of 0.6.0, on real processes |
| [DK3. A block that is put again after a 507 loses its guard at a restart](dk3-block-that-is-put-again-loses-its-guard.md) | an outside tester of 0.6.0, on real processes |
| [DK4 and LE2. Failed reads at one start erase leaders that got a 204](dk4-failed-read-forgets-the-leaders.md) | two outside testers of 0.6.0, on real processes |
| [DK5. Two minutes after all nodes restart, one pruning stalls the chain](dk5-one-pruning-stalls-the-chain.md) | an outside tester of 0.6.0, on real processes |
| [DN1. One skipped height stops a node that has one live pin of three](dn1-unproven-skip-stops-a-follower.md) | a tester of the fixes to searches and messages |
| [DN2. While their share is full, admitted messages are lost on lossy paths](dn2-full-share-loses-messages.md) | a tester of the fixes to searches and messages |
| [DN3. A restored producer skips delivered blocks in silence](dn3-restored-producer-skips-delivered-blocks.md) | a tester of the fixes to searches and messages |
| [DN4. After an outage, a large message starves behind later, smaller ones](dn4-large-message-starves.md) | a tester of the fixes to searches and messages |
| [DN5. An archive's lookup that timed out counts as "no"](dn5-timed-out-archive-counts-as-no.md) | a tester of the fixes to searches and messages |
| [DP1. A node that restarts during a burst loses 40 % of it](dp1-restart-during-a-burst-leaves-gaps.md) | an outside tester of 0.6.0, on real processes |
| [DP2. A node that is away for 40 s from a busy chain over long links loses blocks](dp2-short-absence-from-a-busy-chain-leaves-gaps.md) | an outside tester of 0.6.0, on real processes |
| [DP3. One slow neighbour keeps a returning node from catching up](dp3-slow-neighbour-stops-catch-up.md) | an outside tester of 0.6.0, on real processes |
| [DP4. A far node at 30 % loss has a third of its 64 blocks after 60 s](dp4-far-node-does-not-catch-up.md) | an outside tester of 0.6.0, on real processes |
| [DP6. A small `max_block_size` shortens `retain_seconds` to a few seconds](dp6-small-largest-block-shortens-retention.md) | an outside tester of 0.6.0, on real processes |
| [E3. A node is ready while it repairs a block that has only just been published](e03-ready-while-a-new-block-is-repaired.md) | the sixth edition of the fault mixes |
| [Early headers that wait keep a node from asking for those that its position has passed](early-headers-keep-out-passed-ones.md) | a developer, when a test came to fail on its own seed |
| [A pause just after a node's start is not in its trace, so a test of `explain` fails now and then](early-pause-leaves-no-trace.md) | a developer |
| [A SIGHUP early in a start ends the node](early-sighup-ends-a-node.md) | a developer |
| [A producer that has lost its disk can be `busy` while it fetches its old blocks](emptied-producer-is-busy.md) | the last check of 0.6.0 |
| [`roster admit` takes the stake that an entry claims](entry-claims-its-own-stake.md) | an outside tester who played the operators |
| [`explain` blames a neighbour for a silence that did not happen](explain-blames-a-silence-of-its-own.md) | a tester |
| [F1. A follower of a follower gets a false 404 by hash](f01-second-tier-denies-a-block.md) | a tester of fetching |
| [F2. A false 404 by hash after the holder has lost its packets for 0.7 s](f02-short-outage-hides-a-holder.md) | a tester of fetching |
| [A node is ready without a lost file if its reads fail just then](failed-reads-hide-lost-files.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [On a fast chain that skips heights, a returning node reports skipped heights as gaps](fast-sparse-chain-gives-needless-gaps.md) | the audit |
| [A fetch by hash answers before the block is delivered](fetch-by-hash-answers-before-the-delivery.md) | a tester of the clients and connectors |
| [A stored block that is cancelled and then fetched is never offered again](fetched-block-stays-cancelled.md) | a tester of the clients. A tester of the core showed that the first fix missed blocks in memory |
| [On a fast chain a disk has a few more than 160 block files](files-outlast-their-pruning.md) | a tester |
| [A roster whose `first_height` is above confirmed blocks hides them](first-height-above-confirmed-blocks.md) | a tester of the operator's tools |
| [A producer ringed by sinkholes could wait for ever to judge them](first-hops-that-were-never-judged.md) | `roots_that_claim_what_the_producer_has_not_sent_*`, on a build with [the ledger](../ledger.md) |
| [A follower never hears of a block that its pin has as a rival](follower-never-hears-of-a-rival.md) | [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds |
| [A follower that has lost files stays unready behind a pin with a short window](follower-stalls-behind-a-short-window.md) | fresh seeds of the [wide mixes](../roster-mixes.md#wide-histories) |
| [A member that has only followers stays at 200 Mbit/s](followers-never-move-a-lone-members-rate.md) | [a benchmark of several cores](../cores.md) |
| [Two followers that pin each other poll without a pause](followers-renew-each-others-polls.md) | a test |
| [Fourteen of 5,000 fresh wide histories stall, or are ready without a file](fresh-wide-histories-stall.md) | the [wide mixes](../roster-mixes.md#wide-histories) on the release's code |
| [`fsck` can bring back the note of an earlier clean stop](fsck-brings-back-a-clean-stop.md) | a tester |
| [G1 = I1. A node is ready without confirmed blocks whose headers wait](g1-waiting-header-excuses-a-block.md) | the outside tester of confirmations and handovers, and the outside tester of the clients |
| [G10. A follower that was away serves the loser, and never says `disputed`](g10-returning-follower-is-told-of-no-dispute.md) | the outside tester of quorums |
| [G11 = LD1. A founder that once had a quorum's stake revives the first epoch](g11-large-founder-revives-the-first-epoch.md) | the outside tester of confirmations and handovers, and the outside tester of the leads |
| [G2, LD13, PB6. A node refuses the roster that is in force everywhere else](g2-returning-node-refuses-the-roster-in-force.md) | the outside testers of quorums (G2), of the others' leads (LD13), and of other projects' bug reports (PB6) |
| [G3. A change of validators loses confirmed blocks](g3-handover-leaves-blocks-behind.md) | the outside tester of confirmations and handovers |
| [G4 = LD8. A node is ready without confirmed blocks once the witnesses' horizon has fallen](g4-ready-after-the-horizon-falls.md) | the outside tester of confirmations and handovers, and the outside tester of the leads |
| [G5. A handover closes heights that were in no dispute](g5-handover-closes-undisputed-heights.md) | the outside tester of confirmations and handovers |
| [G8. A 201 with fewer copies than `publish_copies`](g8-fewer-copies-than-publish-copies.md) | the outside tester of confirmations and handovers |
| [G9. A third block at a height hides a double signature](g9-third-block-hides-the-evidence.md) | the outside tester of quorums |
| [GD1. One member can aim other nodes' votes at a third party](gd1-votes-go-to-a-third-party.md) | the outside tester of bad input and guards |
| [GD2. A false proof from the archive gets an honest node banned](gd2-false-proof-gets-a-node-banned.md) | the outside tester of bad input and guards |
| [GD3. Idle readers of a topic fill the node's memory](gd3-idle-readers-fill-memory.md) | the outside tester of the guards |
| [GD5. A stranger's entry steers the operator's terminal](gd5-entry-steers-the-terminal.md) | the outside tester of the guards |
| [A hostile follower keeps another follower of its pin unready](greedy-follower-delays-tallies.md) | a review of [the tallies](../tallies.md) |
| [H1. A peer that moves and keeps its name is not found for five minutes](h01-moved-sentry.md) | outside review |
| [H2. A stalled reader of the log freezes the node](h02-stalled-log-freezes-the-node.md) | a tester of faults that other systems have had |
| [H3. An https:// address sends the token in the clear](h03-https-address-leaks-the-token.md) | a tester of faults that other systems have had |
| [H4. Behind a proxy, deliveries come late and the Python client dies](h04-proxies-hold-streams-back.md) | a tester of faults that other systems have had |
| [H5. A member with two lines is cut off when the first dies](h05-second-line.md) | outside review |
| [H6. A card that loses segmented sends makes blocks late](h06-lost-offload.md) | outside review |
| [H7. A limit on threads, or many streams, stops the main job](h07-limits-stop-the-main-job.md) | a tester of faults that other systems have had |
| [H8. Two processes with one key both say that they are healthy](h08-same-key.md) | outside review |
| [H9. The socket's metrics do not count what they say](h09-socket-counts.md) | outside review |
| [H10. A scenario's fault strikes nobody, and every promise holds](h10-a-fault-strikes-nobody.md) | a tester who replayed the faults that operators of other validators have reported |
| [A client that half-closes its connection gets no answer](half-closed-client-gets-no-answer.md) | a tester |
| [A handover closes the height of a block that is beyond the horizon](handover-shuts-an-early-block.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [A handover to a newcomer stops a healthy network](handover-to-a-newcomer-stalls.md) | `a_producer_hands_over_at_a_height_*`, when epochs came |
| [Hedges flood the downlink of a node that has just regained its links](hedges-flood-a-returning-node.md) | fault mix 810738, after a change had reshuffled it |
| [Retiring a producer that has its own witnesses gives two 201s at one height](heir-confirms-beside-the-retired-producer.md) | a tester of the operator's changes |
| [After a handover, a node is ready without a confirmed block that had a rival](heirs-hold-only-a-rival.md) | [the audit](../../audit/README.md#results), on real processes |
| [HF1. A returning node deadlocks with a host that learns its leaders from the chain](hf1-returning-node-deadlocks-on-leaders.md) | an outside tester of 0.6.0, on real processes |
| [HF10. Retired validators that stop keep all the others unready](hf10-retired-producers-keep-all-unready.md) | an outside tester of 0.6.0 |
| [HF2. A returning node deadlocks with a host that learns the next roster from the chain](hf2-returning-node-deadlocks-on-a-roster.md) | an outside tester of 0.6.0, on real processes |
| [HF4. A follower is ready with no block while its pins have no position](hf4-follower-is-ready-on-an-untold-island.md) | an outside tester of 0.6.0 |
| [HF5. With no public member, the small side of a partition is ready](hf5-small-side-of-hidden-members-is-ready.md) | an outside tester of 0.6.0 |
| [HF6. One well-formed entry has a whole sifted roster refused](hf6-one-entry-stops-a-sifted-roster.md) | an outside tester of 0.6.0 |
| [HF7 and PU3. Leaders that got a 204 are forgotten far above the watermark](hf7-named-leaders-are-forgotten.md) | two outside testers of 0.6.0, on real processes |
| [HF8. The Python client waits for ever, or exits, for a block that is gone](hf8-python-client-waits-for-a-block-that-is-gone.md) | two outside testers of 0.6.0 |
| [One hidden witness swaps the whole jury](hidden-witness-swaps-the-jury.md) | a tester of the operator's changes |
| [On a fast chain a holder evicts the block that it has just read for an asker](holder-evicts-what-it-has-just-read.md) | a test whose random draws had shifted |
| [A producer throws out honest first hops that are short of CPU](honest-first-hops-thrown-out.md) | [the run of 3,000 real nodes](../three-thousand.md) |
| [A PUT is signed although its If-Match fails](http-preconditions-and-host.md) | a comparison with the specifications |
| [A producer that lists few of its pins confirms a block that the others can deny](hub-confirms-without-its-pins.md) | a tester of the core |
| [The only public member denies a confirmed block after it has lost its disk](hub-polls-pins-that-are-no-witnesses.md) | a tester of the operator's changes |
| [I2. After its node has lost its disk, an intact archive is never asked](i2-archive-is-not-asked-after-a-lost-disk.md) | the outside tester of the clients |
| [I3. After an outage, new messages are given up long before their 10 s](i3-messages-are-given-up-after-an-outage.md) | the outside tester of clients |
| [I4. New witnesses take office without the blocks that await their verdicts](i4-judging-heirs-hold-nothing.md) | the outside tester of the clients |
| [I5 and LD16. `client.py archive` skips blocks, and is silent about lost heights](i5-archive-skips-heights.md) | the outside tester of the clients (I5) and the outside tester of the leads (LD16) |
| [I6. A comment in the roster file discards the roster that was put](i6-comment-discards-a-given-roster.md) | the outside tester of the clients and connectors |
| [I7. A validator that leaves a simplex chain of 14 ends](i7-simplex-leaver-has-too-many-pins.md) | a tester of the clients |
| [I8. The simplex example panics at a short timeout](i8-simplex-panics-at-a-short-timeout.md) | a tester of the clients |
| [`init` lets producers take each other's heights, and entries get no salt](init-gives-no-turns.md) | reading |
| [An island denies the blocks of a later term that has another jury](island-denies-the-next-terms-blocks.md) | a tester of the operator's changes |
| [J1. A stream that the neighbours decline holds up its producer's other blocks](j1-declined-stream-holds-up-blocks.md) | the outside tester of the data path |
| [J2. Relays drop a stream that needs over 4 s of the uplink, and blame its producer](j2-long-stream-is-dropped.md) | the outside tester of the data path |
| [J3. A block that needs over 4 s of the uplink stands still, and breaks `stable`](j3-large-block-stands-still.md) | the outside tester of the data path |
| [J5. Slow readers of beginnings keep whole blocks in memory](j5-slow-readers-of-beginnings.md) | the outside tester of streams |
| [J6. After 32 abandoned streams, a producer streams no more and does not say so](j6-streaming-stops-after-hang-ups.md) | the outside tester of the data path |
| [J7. With `mtu = 9000`, a node on an ordinary lossy path falls ever further behind](j7-narrow-path-among-jumbo-frames.md) | the outside tester of the data path |
| [J8. `explain` misreads streamed blocks](j8-explain-misreads-streamed-blocks.md) | the outside tester of streams |
| [Under jitter and bursts, an uplink stays a fifth above its line](jitter-hides-an-overshoot.md) | a developer, when `scenarios/bursty-loss.toml` came to break `polite` on its own seed |
| [Jitter hides the fastest train's queue, and a block then overflows the uplink](jitter-hides-the-fastest-train.md) | a test, once the draws had shifted |
| [JN1. A witness says "ready" before it is back in office](jn1-ready-witness-is-not-yet-in-office.md) | the project |
| [JN12. A `HEAD` says 200 for a block whose file is gone](jn12-head-says-200-without-the-file.md) | [an outside check](../outside-check-of-the-cures.md), and an outside tester of 0.6.0 showed it |
| [JN14. `PUT /v1/position` ignores a misspelt `from`](jn14-misspelt-from-is-ignored.md) | a reading of the journal, and an outside tester of 0.6.0 showed it |
| [JN22. With trusted producers and no position, `status` is never healthy](jn22-trusted-producers-are-never-healthy.md) | the project, and listed by an outside tester of 0.6.0 |
| [JN3. A producer whose clocks stop counts the receipt of a lost disk](jn3-stopped-clocks-count-a-lost-receipt.md) | the project, which had called it a limit of the design |
| [JN5. Young blocks are pruned early on the neighbours' word](jn5-young-blocks-go-on-neighbours-word.md) | a reader of the journal, for the list of known bugs of 0.6.0 |
| [JN6. A node without a host fetches only one window of what it missed](jn6-node-without-a-host-fetches-one-window.md) | the authors of [the tail](../retention-by-time.md), from reading |
| [Joined runs outgrew a receiver's room for fragments](joined-runs-outgrow-reassembly.md) | a second reader |
| [A request whose JSON body stalls keeps its connection for ever](json-body-has-no-timeout.md) | a tester of the clients and connectors |
| [With `api_token_file` or `api_open`, a judge has no seat of its own](judge-has-no-seat.md) | a tester of the fixes, before they were released |
| [K1 = C14. Two false receipts lose a confirmed block](k01-false-receipts-lose-a-block.md) | outside review |
| [K12 and N11. The lab reported breaches that were its own](k12-lab-raises-false-alarms.md) | outside review |
| [KA1. A restart and a handover confirm a second block](ka1-handover-confirms-an-inherited-loser.md) | a tester of the core |
| [KA2. An inherited stray gets the true leader's block a 409](ka2-inherited-stray-shuts-out-a-block.md) | a tester of the core |
| [KA3. One new disk of two witnesses denies a confirmed block](ka3-one-of-two-witnesses-denies-a-block.md) | a tester of the core |
| [KA5. An emptied producer refuses confirmed bytes before it has their header](ka5-409-before-the-header-has-come.md) | a tester of the core |
| [KB2. An archive that has returned is not asked again](kb2-returned-archive-is-not-asked.md) | a tester of the clients |
| [KB4. A pin with a new disk hides its follower's archive](kb4-new-pin-hides-its-followers-archive.md) | a tester of the clients |
| [KB5. A node says "no" without asking its archive, or after a failed read](kb5-connected-archive-is-not-asked.md) | a tester of the clients |
| [KB6. Messages to a member behind loss fill the uplink, and others are lost](kb6-lossy-member-fills-the-uplink.md) | a tester of the clients |
| [KB7. `Questions::next` never returns after a stop](kb7-questions-never-end.md) | a tester of the clients |
| [KC1. Among unequal windows, disks that are replaced in turn lose blocks](kc1-short-windows-refute-old-blocks.md) | a tester of the operator's tools |
| [KC2. After a short freeze, the metrics call late blocks punctual](kc2-frozen-node-reports-no-late-block.md) | a tester of the operator's tools |
| [KC3 = KA4. A backup from before a handover takes office at once](kc3-backup-of-an-earlier-epoch-votes-at-once.md) | a tester of the operator's tools, and one of the core |
| [KC4. Without epochs, disks that are replaced in turn lose blocks](kc4-no-epoch-is-healthy-too-soon.md) | a tester of the operator's tools |
| [KC5. A refounding seats the dead producer again, and its successor stalls](kc5-refounding-reseats-the-dead-producer.md) | a tester of the operator's tools |
| [KC6. `publish` finds no height after a cured leap or a refounding](kc6-commands-go-by-a-cured-leap.md) | a tester of the operator's tools |
| [KC7. `config check` passes a directory on which the start fails](kc7-config-check-passes-a-start-that-fails.md) | a tester of the operator's tools |
| [KC9. A follower in a faultless network blames its pins](kc9-follower-blames-honest-pins.md) | a tester of the operator's tools |
| [KE1, KE2, KE4, KE5. Some leaps lose their probation, or get none](ke1-restart-ends-a-probation.md) | a tester of [the probation](../leaps.md) |
| [KE3. A producer that has restarted since a leap refuses the new signer's blocks](ke3-recalled-leap-outlives-its-key.md) | a tester of [the probation](../leaps.md) |
| [KE6. One of several producers forges the stride, and is trusted in its far term](ke6-forged-stride-opens-a-far-term.md) | a tester of the fix of [SR5](sr5-sparse-chain-stalls-at-a-change-of-key.md) |
| [KF1. Twins both get a 201 after a word during a partition](kf1-twins-after-a-word.md) | a tester of numbered starts |
| [KF2. After an upgrade node by node, the producer refuses new heights until it restarts](kf2-409-after-a-slow-upgrade.md) | a tester of numbered starts |
| [KF3. The word gets 204 before it is synced](kf3-word-is-not-synced.md) | a tester of numbered starts |
| [A kill loses the trace of a block that was late within the last minute](kill-loses-a-late-trace.md) | a tester of the promises |
| [L1. A long partition never heals if both sides get blocks](l01-long-partition-never-heals.md) | outside review |
| [L2. A stranger silences a node with forged initiations](l02-replies-fill-the-send-buffer.md) | outside review |
| [L3. Dead hosts in the same subnet stop the votes to live peers](l03-dead-hosts-stop-votes.md) | outside review |
| [L4. A member can make its round trip zero](l04-responder-shortens-its-round-trip.md) | outside review |
| [L5. A stranger finds a hidden validator](l05-stranger-finds-a-hidden-member.md) | outside review |
| [L6, U9. A copied link key puts a member out of the roster](l06-copied-link-key-displaces-a-member.md) | outside review |
| [L7. After an outage of names a node stays alone for minutes](l07-alone-after-an-outage-of-names.md) | outside review |
| [L8. Under another rounding mode an honest node is cut off](l08-another-rounding-mode.md) | outside review |
| [L9. One packet turns segmentation offload off until a restart](l09-one-packet-ends-offload.md) | outside review |
| [L10. After a day on a narrow path a link can neither widen nor move](l10-narrow-path-loses-its-keys.md) | outside review |
| [L11. Two fuzz targets do not build, and the link's reaches no report](l11-fuzz-targets-do-not-build.md) | outside review |
| [L12. A replayed echo costs 170 times a forged one](l12-replayed-echo-is-dear.md) | outside review |
| [A block is late at a node whose neighbours all die while it arrives](late-after-all-neighbours-die.md) | a developer, when a fault mix came to fail on its own seed |
| [On a fast chain, one producer's late blocks push each other out of memory](late-blocks-evict-each-other.md) | outside review, which saw an honest node wait 19 s for two small blocks. The lab reported nothing |
| [A node that comes from 0.5.0 after the others takes no new block](late-upgrade-takes-no-wide-block.md) | a tester of the fixes, before they were released |
| [LD10. Steady changes of stake stop the handovers](ld10-steady-changes-of-stake-stop-handovers.md) | the outside tester of the others' leads |
| [LD11. A 33rd rival costs a node the confirmed block](ld11-33rd-rival-cancels-the-confirmed-block.md) | the outside tester of the others' leads |
| [LD12. Two of three confirm nothing under `"any"`](ld12-two-of-three-confirm-nothing-under-any.md) | the outside tester of the others' leads |
| [LD15. Large messages within the rations are lost on a long path](ld15-large-messages-are-lost-on-a-long-path.md) | the outside tester of the others' leads |
| [LD17. A node that has said `disputed` may have lost the evidence](ld17-evidence-is-lost-after-disputed.md) | the outside tester of the others' leads |
| [LD3. A witness without its logs stays in office](ld3-witness-without-its-logs-stays-in-office.md) | the outside tester of leads |
| [LD4. A handover copies no block that the old witnesses do not list](ld4-handover-copies-only-listed-blocks.md) | the outside tester of the leads |
| [LD5. A power loss makes a node forget its first position](ld5-first-position-is-forgotten.md) | the outside tester of leads |
| [LD7. Newcomers refound without the survivors' blocks](ld7-newcomers-refound-alone.md) | the outside tester of the leads |
| [LD9, OP7. A node with an empty disk depends on the first term's witnesses](ld9-empty-node-asks-the-first-terms-witnesses.md) | the outside tester of the others' leads, and that of the operator's tools |
| [LE1. A `Transport` among full nodes denies a confirmed block](le1-transport-denies-a-confirmed-block.md) | an outside tester of 0.6.0 |
| [LE4. Beside transports, a witness that is down for 4 s gets final gaps](le4-transports-make-a-node-give-up-young-blocks.md) | an outside tester of 0.6.0, on real processes |
| [LE5. A block that is signed below a confirmed one is pruned unconfirmed after a restart](le5-late-height-is-unguarded-after-a-restart.md) | an outside tester of 0.6.0, on real processes |
| [One liar leads a heavy newcomer to an epoch of its own](liar-leads-a-heavy-newcomer.md) | an outside tester of 0.6.0, in the simulated history with seed 8100127 |
| [A long window made a handover outlast "ready"](long-window-slows-a-handover.md) | a simulated change of stake among four witnesses that keep 4,096 blocks |
| [If both logs lose their last records, nothing notices, and a height is signed twice](lost-end-of-both-logs-goes-unnoticed.md) | a tester who checked a record of requests to 0.6.0 |
| [An upgraded node that lost its epoch counted as sound](lost-epoch-counts-as-migrated.md) | reading the code |
| [A lot from a roster that is not in office makes a node ready](lot-of-another-roster.md) | [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds |
| [A lot keeps a node ready after a handover](lot-outlasts-its-epoch.md) | reading |
| [A baseline that is a little too low ends the first search](low-baseline-ends-the-search.md) | a test, once the draws had shifted |
| [M1. Valid pieces that never decode keep blocks from a node for good](m01-valid-pieces-never-decode.md) | outside review |
| [M2. Asking for manifests takes the producer's uplink](m02-manifests-take-the-uplink.md) | outside review |
| [M3, M4. A backlog of valid pieces holds up all other verification, and hides bad pieces](m03-two-neighbours-take-every-batch.md) | outside review |
| [M5. A neighbour that is no producer pushes live blocks out of memory](m05-relayed-blocks-evict-live-ones.md) | outside review |
| [M6. In a small mesh a forger is never stopped](m06-forger-in-a-small-mesh.md) | outside review |
| [M8. Two honest nodes pass a request for parity to and fro for ever](m08-parity-request-circles.md) | outside review |
| [M9. Three liars make a node take 300 Mbit/s for 1,835](m09-liars-raise-the-uplink.md) | outside review |
| [M10. Forty-eight producers together push a block out of memory](m10-duds-evict-a-block.md) | outside review |
| [M12, M13. One neighbour can take nearly all of a node's catch-up uplink, and all its disk reads](m12-catch-up-is-not-shared.md) | a developer |
| [MA1. `client.py follow` ends if its node loses a disk just after a delivery](ma1-follow-ends-when-its-node-loses-a-disk.md) | a tester of the core |
| [MA3. Witnesses that are restored in turn deny pruned blocks, and confirm their heights again](ma3-restored-witnesses-confirm-a-pruned-height.md) | a tester of the core |
| [MA4. Three nodes confirm with one other copy, although the settings ask for two](ma4-three-nodes-settle-below-the-setting.md) | a tester of the core |
| [MA5. On a fast chain, an absence passes for a leap](ma5-absence-passes-for-a-leap.md) | a tester of the core |
| [MA6. Followers that were down together never settle their absence](ma6-followers-wait-on-each-other.md) | a tester of the core |
| [Beyond 128 twins, a member behind relays never gets the oldest blocks](many-twins-are-forgotten.md) | a tester of the fixes, before they were released |
| [MB2. A `Transport` does not record a rival that it signs beside a known block](mb2-transport-forgets-its-rival.md) | a tester of the clients |
| [MB4. At 25 to 30 % loss, messages along chains of pins are lost](mb4-messages-along-pins-are-lost.md) | a tester of the clients |
| [MB6. Once its judge has refused 17 old headers, a node asks for no older block](mb6-refused-headers-hide-older-blocks.md) | a tester of the clients |
| [MC1. A mistyped word that is corrected leaves gaps, and lets a leap pass](mc1-mistyped-word-is-not-undone.md) | the testers of the core (MA2) and of the operator's tools |
| [MC2. `rhizome publish` without `--height` gets 409 after a word above the last block](mc2-publish-stops-after-a-word.md) | the testers of the clients (MB1) and of the operator's tools |
| [MC3. `config check` passes an unreadable `claims` or `evidence`](mc3-config-check-misses-claims.md) | a tester of the operator's tools |
| [MC5. With one public member, replacing disks in turn loses blocks if other pins have shorter windows](mc5-short-windows-outvote-a-long-one.md) | a tester of the operator's tools |
| [MD5. With unequal windows, restores in turn deny blocks, confirm a height again and lose blocks](md5-mixed-windows-restores-deny-and-lose-blocks.md) | a tester of [MA3](ma3-restored-witnesses-confirm-a-pruned-height.md)'s fix |
| [MD6 = MF3. Restores in turn lose the blocks that a probation keeps](md6-restores-lose-what-a-probation-keeps.md) | two testers of [MA3](ma3-restored-witnesses-confirm-a-pruned-height.md)'s fix |
| [ME1, ME2. Spare fragments exceed `downlink_mbit`, and flood a narrow line](me1-spare-fragments-escape-the-limits.md) | a tester of [J7](j7-narrow-path-among-jumbo-frames.md)'s fix |
| [A sentry's metrics show a hidden validator's address](metrics-show-a-hidden-address.md) | an outside tester who played the operators |
| [A migration drops the blocks of 0.1.0](migration-drops-blocks.md) | reading |
| [N1 = K3 = P7. A node whose line is too slow delivers nothing while blocks come](n01-slow-node-delivers-nothing.md) | outside review |
| [N3. One TCP flow beside the producer wears its rate down](n03-tcp-flow-wears-the-rate-down.md) | outside review |
| [N7. With one neighbour the producer sends all its reserve parity](n07-sole-neighbour-gets-all-parity.md) | outside review |
| [N12. After a deep dip a producer rations its honest neighbours](n12-dip-rations-honest-neighbours.md) | outside review |
| [NA1. A producer that restarts just after its word is outdated again](na1-restart-undoes-a-fresh-word.md) | a tester of the core |
| [NA2. A producer ignores the cancel of a block that waits to be signed](na2-cancel-before-signing-is-ignored.md) | a tester of the core |
| [A path that narrows was noticed only after a second](narrowed-path-noticed-late.md) | a test, once the timing of idle links had shifted |
| [NB1. The Python chain's validator ends after a lost disk](nb1-python-chain-ends-after-a-lost-disk.md) | a tester of the clients |
| [NB2. A block that is too large for a proxy ends the archive](nb2-archive-ends-behind-a-proxy.md) | a tester of the clients |
| [NB3. After a signer's record is made anew, `rhizome publish` fails with a false reason](nb3-publish-stops-after-a-signers-init.md) | a tester of the clients |
| [NB4. One damaged block that nobody else has stops `client.py follow`](nb4-follow-stalls-at-a-lost-block.md) | a tester of the clients |
| [NC1, NC2. Blocks that all witnesses have are marked as abandoned](nc1-refounding-abandons-stored-blocks.md) | a tester of the operator's tools |
| [NC3. `config check` prints settings that are stricter than the real ones](nc3-printed-settings-are-stricter.md) | a tester of the operator's tools |
| [ND1. A receipt outlives the disk that gave it, and a height gets two 201s](nd1-receipt-outlives-its-disk.md) | a tester of [KD6](kd6-second-heir-keeps-a-stray.md)'s fix |
| [NE1. Spare fragments ignore a loss that begins while blocks flow](ne1-spares-ignore-loss-that-begins-under-load.md) | a tester of [ME2](me1-spare-fragments-escape-the-limits.md)'s first fix |
| [A producer drops its only honest neighbour, with a dead member for its replacement](neighbour-is-dropped-for-a-dead-one.md) | a tester of the operator's tools |
| [A member that becomes a follower says ready on an island](new-follower-is-ready-on-an-island.md) | a tester of the operator's changes |
| [A restarted node stays at two links among eight sound members](node-stays-at-two-links.md) | [the mixes of rosters](../roster-mixes.md), in three of 5,000 seeds |
| [O1. A returning follower loses the oldest blocks that it missed](o01-returning-follower-loses-the-oldest.md) | a tester of the operator's tools |
| [O2. After `max_block_size` is lowered, a wiped producer signs a confirmed height again](o02-smaller-blocks-hide-own-headers.md) | a tester of the operator's tools |
| [O3. Rolling back to 0.2.0 strands the blocks that were stored since](o03-rollback-strands-blocks.md) | a tester of the operator's tools |
| [O4. Taking the clock out of the roster stops the network](o04-removing-the-clock-stops-the-chain.md) | a tester of the operator's tools |
| [O5, O6. A node that reloads its roster late is shunned by every member](o05-late-reload-is-shunned.md) | a tester of the operator's tools |
| [O7. `rhizome publish FILE`, repeated after the producer was killed, publishes the bytes twice](o07-repeated-publish-takes-two-heights.md) | a tester of the operator's tools |
| [O9. Clients report a wrong token as a dead node, and fail on a bad roster file](o09-clients-misreport.md) | a tester of the operator's tools |
| [O10. `RhizomeGap` does not fire for a node that was down for over 15 minutes](o10-gap-alert-misses-a-long-outage.md) | a tester of the operator's tools |
| [O11. After the cure of a wrong leap, the new key leaps too](o11-new-key-follows-the-wrong-leap.md) | a tester of the operator's tools and the clients |
| [O12. The Python client saves an empty file for an answer that is cut within its headers](o12-python-client-saves-an-empty-block.md) | a tester of the operator's tools and the clients |
| [O13. The Python client passes over heights if it has no cursor yet](o13-python-client-passes-over-heights.md) | a tester of the operator's tools and the clients |
| [O14. A change of key draws a warning about the position, and an upgrade that needs one draws none](o14-warnings-about-the-position-mislead.md) | a tester of the operator's tools |
| [O15. `publish` ignores `first_height`, one error is not JSON, and `bearer` is refused](o15-small-faults-of-publish-and-the-api.md) | a tester of the operator's tools |
| [OF1. A loser's header costs an open follower the confirmed block](of1-losers-header-costs-an-open-follower-a-block.md) | an outside tester of 0.6.0 |
| [OF10 and PU11. A slow or dead address in `bootstrap` holds up the first start](of10-slow-source-holds-up-the-start.md) | an outside tester of 0.6.0 |
| [OF2. A former witness that follows openly keeps its old epoch, and votes in it](of2-former-witness-votes-as-a-follower.md) | an outside tester of 0.6.0 |
| [OF3 and RE1. An open follower never enters a later producer's term](of3-open-follower-never-enters-a-later-term.md) | an outside tester of 0.6.0 |
| [OF6. Pins make an open follower unready](of6-pins-make-an-open-follower-unready.md) | an outside tester of 0.6.0 |
| [OF7. Four strangers stop a producer that has a narrow uplink](of7-guests-replies-take-the-uplink.md) | an outside tester of 0.6.0 |
| [One refusal beside absent witnesses lets a producer prune an unconfirmed block](one-refusal-ends-the-guard.md) | [a second reading](../second-reading-0.4.md) |
| [OP1. A sole survivor confirms a height from before its refounding](op1-survivor-signs-below-the-refounding.md) | a tester of the operator's tools |
| [OP2. A founder that is restored from an early backup confirms alone](op2-restored-founder-confirms-alone.md) | a tester of the operator's tools |
| [OP3. A producer's own disowned block is `unconfirmed` without end](op3-disowned-own-block-has-no-final-answer.md) | an outside tester of the operator's tools |
| [OP4. A block that was signed again after a lost disk is never repaired](op4-block-signed-again-is-never-repaired.md) | the outside tester of the operator's tools |
| [OP6. A new signer's key does not cure a wrong leap](op6-new-signer-key-does-not-cure-a-leap.md) | an outside tester of the operator's tools |
| [OP7. The first term's producer revives epoch 0 after a replaced disk](op7-first-producer-revives-its-epoch.md) | a tester of the operator's tools |
| [OP8. A hidden member's status is healthy during a stalled change](op8-hidden-member-is-healthy-too-soon.md) | an outside tester of the operator's tools |
| [Another network's roster was said to disown blocks](other-network-said-to-disown.md) | a new test |
| [A producer's own block is delivered after its rival](own-block-follows-its-rival.md) | a model's reading |
| [P1 = S1, C13. An honest producer gets a 201 for two blocks at one height](p01-two-confirmations-at-one-height.md) | outside review |
| [P1, the rest. A height that was never confirmed can be signed again after a lost disk](p01-unconfirmed-height-signed-again.md) | outside review |
| [P3. Nodes that are cut off together say ready, and deny confirmed blocks](p03-island-says-ready.md) | outside review |
| [P4. With several producers and no position, a new node takes no block for 10 s](p04-trusted-producers-wait-ten-seconds.md) | outside review |
| [P5. False 404 and "ready" just after a heal or a short pause](p05-false-404-after-a-pause.md) | outside review |
| [P8 = K4. By hash, 404 for a block that is arriving, or after a pause](p08-by-hash-denies-a-block.md) | outside review |
| [P13. One of several producers still signs after it has been cut off for 5 s](p13-cut-off-producer-still-signs.md) | outside review |
| [A test of `cancel` fails now and then](padding-fails-a-test-of-cancel.md) | CI |
| [PB1. A proxy's maintenance page passes for a confirmation, and for a block](pb1-maintenance-page-passes-for-a-block.md) | the outside tester of other projects' faults |
| [PB3. Evidence from a stream is saved and never listed](pb3-evidence-from-a-stream-is-never-listed.md) | the outside tester of other projects' bug reports |
| [PB4. Uploads without a length grow a fast producer past 1 GiB](pb4-chunked-uploads-fill-the-heap.md) | the outside tester of other projects' faults |
| [PB5. When members die, repeats of small messages take most of the uplink](pb5-repeats-take-the-uplink.md) | the outside tester of other projects' faults |
| [PB7. An abstract `NOTIFY_SOCKET` is never told anything](pb7-abstract-notify-socket.md) | the outside tester of other projects' faults |
| [PB8. A signer whose folder was swapped for a copy signs a height twice](pb8-signer-writes-to-a-moved-record.md) | the outside tester of other projects' faults |
| [PB9. Clients with no token take a node past 1 GiB with unfinished headers](pb9-unfinished-headers-fill-memory.md) | the outside tester of other projects' faults |
| [A pin's rival makes a follower give up the confirmed block](pins-rival-outvotes-the-confirmed-block.md) | [a second reading](../second-reading-0.4.md) |
| [A follower stays unready for a block that its pins do not deliver](pins-starve-a-follower.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [The manual's pipe confirms half a block if the builder dies](pipe-confirms-half-a-block.md) | the outside tester of other projects' faults |
| [The disk stories of `cut-off` fail now and then, because the polluter has nothing to relay](polluter-has-nothing-to-relay.md) | a developer |
| [A restarted producer signs heights that its neighbours have pruned, before its host gives the position](producer-without-position-signs-a-pruned-height.md) | a fault test whose random draws had shifted |
| [Sifting deletes a member that is made a producer without generators](promoted-member-is-sifted-out.md) | a tester of the clients of 0.6.0 |
| [PU1. After a burst, a node that was away for 20 s loses confirmed blocks](pu1-burst-outlasts-the-catch-up.md) | an outside tester of 0.6.0, on real processes |
| [PU4. Young blocks use up the inodes, and the node stops storing](pu4-young-blocks-use-up-the-inodes.md) | an outside tester of 0.6.0, on real processes |
| [PU7. Young blocks get half of the disk that `config check` states](pu7-young-blocks-get-half-of-the-disk.md) | an outside tester of 0.6.0, on real processes |
| [The only public member is replaced with no handover, and a height gets two 201s](public-member-is-replaced-without-a-handover.md) | a tester who checked a record of requests to 0.6.0 |
| [`rhizome publish` advises a height from a node that is not ready](publish-advises-a-stale-height.md) | a tester of the clients and connectors |
| [The Python client ends in a traceback if an answer is cut within its headers](python-client-fails-on-a-cut-answer.md) | a tester of the clients and connectors |
| [A start takes 10 s if its questions are in step with bursts of loss](questions-in-step-with-bursts.md) | a fault test whose random draws had shifted |
| [A block that waited to be signed is delivered after its rival](queued-block-follows-its-rival.md) | the audit |
| [A producer that is a quorum alone waits for a first answer](quorum-of-one-waits-for-an-answer.md) | [the mixes of rosters](../roster-mixes.md), in two of 5,000 seeds |
| [R2, C23, P14. A node is ready, and says 404, while headers that its neighbours hold have not entered](r02-stale-position-is-ready.md) | a tester of the core |
| [R3. A node that has lost its block files says ready at once](r03-lost-files-are-ready.md) | a tester of the core |
| [R4. A returning member loses the oldest blocks that it missed](r04-returning-member-loses-the-oldest.md) | a tester of the core |
| [R5 = D6. A client's reads stop the check of stored blocks, and the check takes over a minute](r05-reads-stop-the-check-of-files.md) | a tester of the core, and a tester of the store |
| [R6. By hash is slow when only the producer holds the blocks](r06-by-hash-is-late-from-a-producer.md) | a tester of the core |
| [R7. `cancel` does nothing if the header is not listed yet](r07-cancel-before-the-header.md) | a tester of the core |
| [R8. A node whose neighbours keep more blocks deadlocks with its host](r08-full-node-deadlocks-with-its-host.md) | a tester of the core |
| [RC1. A confirmed block gets a final 409 while the quorum is away](rc1-silence-becomes-a-409.md) | the outside tester who recorded requests under faults |
| [RC2. One restored witness of four has confirmed blocks denied](rc2-one-restored-witness-denies-a-block.md) | the outside tester who judged a record of requests against the promises |
| [RC3. A restored witness votes before it has caught up](rc3-restored-witness-votes-at-once.md) | the outside tester who recorded requests under faults |
| [RC4. One empty disk of four gives a silent gap](rc4-one-empty-disk-gives-a-silent-gap.md) | the outside tester who judged a record of requests against the promises |
| [RC5. With one public member, a plain restart leaves every node unready](rc5-hub-is-never-ready-after-a-restart.md) | the outside tester of the record of requests |
| [RC6. A read by hash gets the 404 of an earlier search](rc6-later-call-gets-an-earlier-404.md) | the outside tester who judged a record of requests against the promises |
| [RC8. Disks that are replaced one by one lose confirmed blocks](rc8-replaced-disks-lose-blocks.md) | the outside tester who recorded requests under faults |
| [A node is ready before it has stored a rival](ready-before-the-rival-is-stored.md) | review. Simulated, and with real nodes on a failing disk |
| [A node that refuses the loser at a height is ready without the winner](ready-without-the-winner.md) | reading the fix for [the new witnesses](heirs-hold-only-a-rival.md) |
| [A relay revived a flood that was over, at its asker's expense](relay-revives-a-flood.md) | the test below, once other work had shifted the nodes' timers |
| [On a fast chain, a remote node that has fallen a second behind stays there](remote-node-stays-behind.md) | a developer, who tried an outage on a profile |
| [A damaged block is not repaired on a full disk](repair-needs-room.md) | a developer. That the first fix fell short was found by a tester of the link and the store |
| [RF1. A mistyped `refound --above` closes heights for good](rf1-second-refounding-cannot-lower.md) | an outside tester of 0.6.0, on real processes |
| [RF2. A node that has loaded a refounding which is then called off is never ready again](rf2-called-off-refounding-strands-a-node.md) | an outside tester of 0.6.0, on real processes |
| [RF3. A producer is outdated again after the way back from the host's finality](rf3-outdated-after-the-way-back.md) | an outside tester of 0.6.0, on real processes |
| [RF4. A node that gets a new disk while a release is on trial cannot go back](rf4-new-disk-cannot-go-back.md) | an outside tester of 0.6.0, on real processes, with the build of `scripts/next-release.sh` |
| [Two sides of a partition that have different blocks for a height never tell their clients](rivals-after-a-partition-are-silent.md) | a developer |
| [A roster of many producers took seconds to check](roster-check-builds-tables.md) | timing |
| [A roster disowns confirmed blocks with only a warning](roster-disowns-blocks.md) | a tester of the operator's tools |
| [RS2. A read without the token gets a refused block delivered, and costs the leader its height](rs2-read-without-a-token-takes-a-height.md) | an outside tester of 0.6.0 |
| [RS3. After a cured leap the witnesses show none of the producer's blocks](rs3-cured-leap-hides-a-producers-blocks.md) | an outside tester of 0.6.0, on real processes |
| [RT7. A large producer's early block keeps restarted nodes unready](rt7-early-block-keeps-restarted-nodes-unready.md) | a second tester of the fixes to the witnesses |
| [S2 = C8. A wiped producer signs an old height again although all its neighbours are up](s02-wiped-producer-signs-an-old-height.md) | outside review, and by another way a tester of the core |
| [S3. A full disk stops a node for good, and it forgets cut-offs](s03-full-disk-is-final.md) | outside review |
| [S4. One failed read makes an intact block a 404 until a restart](s04-failed-read-is-final.md) | outside review |
| [S5. A delivery is shown that is not durable, and comes twice](s05-shown-before-it-is-durable.md) | outside review |
| [S6. A block that was refused with 507 is sent and delivered](s06-refused-block-is-sent.md) | outside review |
| [S7. A signed block whose file is lost cannot be put again](s07-lost-signed-block-cannot-be-put.md) | outside review |
| [S8. One failed write lets a later start prune past the position](s08-failed-write-forgets-the-host.md) | outside review |
| [S9 = C18. A `retain_blocks` above 224 does not catch up](s09-large-window-does-not-catch-up.md) | outside review |
| [S10. With a long window, the stream omits blocks that are kept](s10-stream-omits-kept-blocks.md) | outside review |
| [S11. A bad sector in one copy of the log, or in one block's inode, stops the start](s11-bad-sector-stops-the-start.md) | outside review |
| [S12. After one failed write a producer is never ready again](s12-never-ready-after-one-error.md) | outside review |
| [S14. One failed write drops a delivery by hash](s14-failed-write-drops-a-rival.md) | outside review |
| [S15. A repeated `PUT` gets 200 without the copies that it stands for](s15-repeated-put-without-copies.md) | outside review |
| [S16. If the first start fails at one point, the data directory's name is never synced](s16-directory-name-is-never-synced.md) | outside review |
| [SD1. After a power loss a producer stays `busy`, although a quorum is up](sd1-power-loss-keeps-a-producer-busy.md) | the outside tester of disks |
| [SD10. A replaced roster comes back after one failed removal](sd10-replaced-roster-comes-back.md) | the outside tester of disks |
| [SD2. Read errors at witnesses give a false "ready" and a false 404](sd2-failed-reads-make-a-node-ready.md) | the outside tester of disks |
| [SD3. One failed read makes a producer prune an accepted block](sd3-failed-read-prunes-a-block.md) | the outside tester of disks |
| [SD4. A failed read at a start is taken for an answer](sd4-failed-read-at-a-start-decides.md) | the outside tester of disks, and the other sites by reading |
| [SD5. A signed block whose file is lost excuses the confirmed block at its height](sd5-lost-signed-block-excuses-another.md) | the outside tester of disks |
| [SD6. The lost file of a rival is not fetched again](sd6-lost-file-of-a-rival-is-never-fetched.md) | the outside tester of disks |
| [SD7, LD14. Over 1,024 prunings at once turn proven skips into gaps](sd7-many-prunings-make-gaps-of-skips.md) | the outside testers of disks and of leads |
| [SD8. A producer that cannot read `segments` at a start signs against its beginning](sd8-unread-segments-free-a-signed-height.md) | the outside tester of disks |
| [SD9. With a remote signer, a 507 uses the height up](sd9-507-uses-up-a-signers-height.md) | the outside tester of disk faults |
| [Over HTTP, a search by hash outlives its caller, and delivers the block](search-outlives-its-caller.md) | a tester of the clients of 0.6.0 |
| [A hostile sentry, or a producer that shares one, can crowd out a hidden producer's polls](sentries-crowd-out-polls.md) | a developer, from a tester's lead |
| [Sifting goes by each node's past, and makes two rosters of one text](sifting-goes-by-a-nodes-past.md) | a tester of the fixes, before they were released |
| [The simplex chain takes an unreadable `progress` file for genesis](simplex-takes-unreadable-progress-for-genesis.md) | a tester of the clients and connectors |
| [The simplex example votes before its store has the block](simplex-votes-before-it-syncs.md) | a tester |
| [SL2. A far node with no shortage needs over 70 s for the newest 64 blocks](sl2-far-node-misses-catch-up.md) | an outside tester of 0.6.0, on real processes |
| [A slow downlink that one block has filled is flooded by the next](slow-downlink-is-flooded-again.md) | the stored baseline, when seeds 1 and 5 of `uneven-bandwidth` came to break `polite` |
| [Two small leads: a dry run that passes, and offload that stays on](small-leads-of-the-clients.md) | outside testers, by reading |
| [Many small producers can erase the nodes that have no host](small-producers-lead-relays.md) | reading, once the witnesses had stakes |
| [A sole witness proves a skip over a height that it has closed](sole-witness-proves-a-closed-skip.md) | [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds |
| [A producer that is the only witness stays busy](sole-witness-stays-busy.md) | [the mixes of rosters](../roster-mixes.md), in one of 5,000 seeds |
| [Producers whose only witness is the public member no longer start](sound-lists-are-refused.md) | a tester of the fixes, before they were released |
| [SR1. A start's objection ends without consent](sr1-objection-ends-without-consent.md) | a tester of the fixes to the store and rosters |
| [SR2. After a cured leap, a restart unguards accepted blocks](sr2-cured-leap-unguards-accepted-blocks.md) | a tester of the fixes to the store and rosters |
| [SR3. A restart deletes an accepted block without consent](sr3-restart-deletes-an-accepted-block.md) | a tester of the fixes to the store and rosters |
| [SR4. An unreadable hint stops a start](sr4-unreadable-hint-stops-a-start.md) | a tester of the fixes to the store and rosters |
| [SR6. An upgrade puts a retired producer back in office](sr6-upgrade-revives-a-retired-producer.md) | a tester of the fixes to the store and rosters |
| [SR7. A shorter window deletes abandoned blocks](sr7-shorter-window-deletes-abandoned-blocks.md) | a tester of the fixes to the store and rosters |
| [ST1. A long backlog of unconfirmed blocks hangs its producer](st1-backlog-hangs-the-producer.md) | the outside tester of stress |
| [ST2. A returning follower loses blocks that its pins hold](st2-returning-follower-loses-blocks.md) | the outside tester of stress and catch-up |
| [ST3. Abandoned requests by hash stall a node, and hide its blocks](st3-abandoned-searches-stall-a-node.md) | the outside tester of stress and catch-up |
| [ST4. A clock that is set back hides far blocks](st4-clock-step-hides-a-far-block.md) | the outside tester of stress and catch-up |
| [ST5. A block that only a follower holds is denied](st5-block-at-a-follower-is-denied.md) | the outside tester of stress and catch-up |
| [A sentry that is out of touch hides a larger roster from its producer](stale-sentry-outvotes-a-fresh-one.md) | a tester of the core |
| [Stalled calls and unread answers take a node past 1 GiB](stalled-calls-fill-memory.md) | a test that misuses every route |
| [A pin that was paused makes its follower deny a confirmed block](stalled-pin-answers-as-of-earlier.md) | a tester of the core |
| [Four stalled uploads make every other `PUT` `busy`](stalled-uploads-take-all-room.md) | a tester |
| [With two witnesses, a producer and its standby both get a 201 at one height](standby-and-producer-share-two-witnesses.md) | a tester of the operator's changes |
| [A mesh that is short of cores does not tell its publisher to wait](starved-mesh-never-says-busy.md) | a developer, once [the checker](k13-checker-passes-breaches.md) judged `stable` for cores |
| [A node whose cores are wholly used misses blocks until the load ends](starved-node-falls-behind.md) | a developer, when a test came to fail on its own seed |
| [`status` of a new network blames lost links](status-blames-lost-links.md) | a tester of the operator's tools |
| [`status` says "ready and healthy" while 201s have stopped](status-hides-absent-witnesses.md) | a tester who replaced validators |
| [Heights that never had a block are gaps after a producer's restart, or beside one unprovable skip](storm-gives-needless-gaps.md) | the audit |
| [A delay that begins to wander cuts an idle downlink to a tenth](stragglers-cut-a-downlink.md) | CI, once other changes had reshuffled the simulator's seeds |
| [T1. Two producers both get a 201 at one height](t01-two-producers-confirm-one-height.md) | a tester of the core |
| [T2. Blocks of a standby, or a forgotten block, pass with no `gap`](t02-silent-gap-after-a-standby.md) | testers of the promises, the core and the clients |
| [T3. Once a successor is announced, skipped heights are gaps and say `fetching`](t03-announced-key-gives-false-gaps.md) | testers of the core and the clients |
| [T4. After a change of key, a node that is behind or restarts never catches up](t04-term-is-never-near.md) | a tester of the core |
| [T5. 404 for a confirmed block that the others have pruned, or whose file is damaged](t05-pruned-or-damaged-block-is-denied.md) | a developer, with the sixth edition of the fault mixes |
| [T6. A sole producer that is cut off denies the blocks of its standby, and hides their gap](t06-cut-off-producer-vouches-for-itself.md) | a tester of readiness |
| [T7. A hidden member or a follower denies blocks that its pin lacks](t07-pins-answer-for-themselves.md) | a tester of readiness |
| [T8. Answers to polls left out blocks that exist, and listed some that nobody can get](t08-answers-list-the-wrong-blocks.md) | a tester of readiness |
| [T9. Announcing a producer changes who is polled](t09-announced-producer-moves-the-jury.md) | a tester of readiness |
| [T10. One member's false watermark ends all 404s below it](t10-false-floor-stops-denials.md) | a tester of readiness |
| [T11. A follower denies an old block that half of the members hold and half have pruned](t11-follower-denies-among-mixed-windows.md) | a tester of the last fixes |
| [T12. A node that returns after a standby's blocks were pruned reports no gap for them](t12-late-node-believes-a-wrong-exclusion.md) | a tester of the last fixes |
| [T13. A node that has cancelled one block, or knows of a dispute, denies the confirmed one](t13-cancelled-block-hides-its-rival.md) | a tester of the core, and for a sole producer a tester of the clients |
| [T14. One edit of the roster swaps the whole jury](t14-one-edit-swaps-the-jury.md) | a tester of the core |
| [T15. A node with an old roster takes a minority for a quorum](t15-old-roster-makes-a-minority-enough.md) | a tester of the core |
| [T16. A sole producer that reloads late reports no gap for a new producer's blocks](t16-late-reload-hides-a-gap.md) | a tester of the core |
| [T17. With two producers, a node that is far behind never learns the position](t17-node-never-learns-the-position.md) | a tester of the core |
| [T18. A header that its producer has forgotten hides the gap of confirmed blocks](t18-forgotten-header-hides-blocks.md) | a tester of the core |
| [T19. After all nodes restart, one is ready without a confirmed block](t19-ready-after-the-position-falls-back.md) | a tester of the core |
| [T20. Two producers both get a 201 once the first has lost its disk](t20-producers-disk-counts-towards-the-jury.md) | a tester of the core |
| [T21. After an upgrade, the last block that 0.2.0 confirmed can be denied or confirmed twice](t21-upgrade-denies-the-last-block.md) | testers of the promises and of the operator's tools |
| [T23. After its host leaps, a node is ready without the newest blocks](t23-stale-headers-take-the-places.md) | a tester of the fix of [T17](t17-node-never-learns-the-position.md) |
| [T24. A block that waits for receipts across a reload keeps the old quorum](t24-waiting-block-keeps-the-old-quorum.md) | a tester of the fix of [T15](t15-old-roster-makes-a-minority-enough.md) |
| [T25. A returning node is ready with neither block of a disputed height](t25-ready-at-a-disputed-height.md) | a tester of the promises |
| [A test's node cannot start now and then, because another test has its port](tests-take-each-others-ports.md) | CI |
| [TK1. A repeated `publish` takes a second height after the producer has lost its disk](tk1-repeated-publish-after-a-lost-disk.md) | a tester of the fixes to the clients |
| [TK2. `client.py --config` does not find the node's own token](tk2-python-settings-miss-the-token.md) | a tester of the fixes to the clients |
| [TK3. A listener whose proof has failed is still believed](tk3-failed-proof-is-believed.md) | a tester of the fixes to the clients |
| [TK4. A node that shares the token vouches for a relay](tk4-sibling-vouches-for-a-relay.md) | a tester of the fixes to the clients |
| [TK5. A full API stops `rhizome publish`](tk5-full-api-stops-publish.md) | a tester of the fixes to the clients |
| [TK6. On stock Python, `client.py follow` misses blocks of a fast chain](tk6-python-follower-is-too-slow.md) | a tester of the fixes to the clients |
| [TK7. An old spare token comes back](tk7-spare-token-comes-back.md) | a tester of the fixes to the clients |
| [TK8. The archive reports a height as both missed and archived](tk8-archive-misses-and-keeps-a-height.md) | a tester of the fixes to the clients |
| [TL1. A repeated `publish` confirms the same bytes at two heights](tl1-repeated-publish-races-the-delivery.md) | a second tester of the fixes to the clients |
| [TL2. A restarted producer that may sign without a majority does not](tl2-publish-needs-a-majority.md) | a second tester of the fixes to the clients |
| [TL3. A leftover token locks the clients out of an open node](tl3-leftover-token-locks-clients-out.md) | a second tester of the fixes to the clients |
| [TL4. Changing the token ends `client.py archive`](tl4-token-change-ends-the-archive.md) | a second tester of the fixes to the clients |
| [A `Transport` forgets its cut-offs at a restart](transport-forgets-cut-offs.md) | a developer |
| [A turncoat that its fellows have starved keeps its stripes](turncoat-that-was-starved-keeps-its-stripes.md) | a test whose random draws had shifted |
| [Without epochs, two producers with different lists confirm one height twice](two-lists-confirm-one-height-twice.md) | a tester who checked a record of requests to 0.6.0 |
| [U1 = S13. A block that came by hash first is not offered after a restart](u01-promoted-rival-is-not-recorded.md) | outside review |
| [U5. A judging client that was away for some minutes gets next to no blocks](u05-judge-that-was-away-starves.md) | outside review |
| [U6. Many fetches by hash at once starve each other](u06-many-fetches-starve-each-other.md) | outside review |
| [U8. `Messenger` loses up to two thirds of the votes on a clean path](u08-votes-lost-on-a-clean-path.md) | outside review |
| [U11. A block that its producer cancels in flight cannot be had again until a restart](u11-cancelled-block-is-lost.md) | outside review |
| [U12. Sixteen requests for unknown hashes block every `GET` of a large block](u12-unknown-hashes-block-downloads.md) | outside review |
| [U13. A web page can cancel blocks and reload the roster](u13-web-page-can-post.md) | outside review |
| [U14. A new key signs heights that the old one used up](u14-new-key-signs-used-heights.md) | outside review |
| [U15. The simplex example votes for a block that nobody can fetch](u15-simplex-votes-from-its-cache.md) | outside review |
| [U16. The Python client syncs a small file before it writes it](u16-python-syncs-before-writing.md) | outside review |
| [U17. A pinned member's bad entry keeps a node from starting](u17-bad-entry-stops-a-start.md) | outside review |
| [U18. After an upgrade, an old gap is reported a second time](u18-old-gap-is-reported-again.md) | outside review |
| [U19. With a large quota, a message's later copies are refused](u19-large-quota-loses-copies.md) | outside review |
| [U20. The clients never end if the node is frozen](u20-clients-hang-on-a-frozen-node.md) | outside review |
| [U21. `rhizome watch` exits with 0 when its output cannot be written](u21-watch-ignores-write-errors.md) | outside review |
| [U22. After `cursor_too_old` the Python client skips heights in silence](u22-python-skips-heights.md) | outside review |
| [U23. A `Messenger` whose inbox is dropped takes messages and sends nothing](u23-closed-messenger-says-ok.md) | outside review |
| [U24. `relay: true` after `false` gets 204, and the block is not taken](u24-changed-verdict-says-204.md) | outside review |
| [U25. `rhizome init --addresses node.key` prints the secret](u25-init-prints-a-secret.md) | outside review |
| [U31. A resumed upload is signed as the whole block](u31-resumed-upload-is-signed.md) | a tester of the clients |
| [U32. Sixteen slow readers make every `GET` of a block `busy`](u32-slow-readers-take-all-room.md) | a tester of the clients |
| [U33. A hidden founder cannot sync from genesis](u33-hidden-founder-cannot-start.md) | a tester of the clients |
| [U34. Another member's entry still keeps a node from starting](u34-others-entries-stop-a-start.md) | a tester of the clients |
| [U35. A block that was cancelled in flight is asked for up to 2.8 s late](u35-cancelled-block-is-asked-for-late.md) | a tester of the clients |
| [U36. `publish_rival` succeeds and the block is lost, once there are 16 rivals](u36-own-rival-is-dropped.md) | a tester of the clients |
| [U37. A repeated `PUT` of a block that the witnesses have pruned says `unconfirmed` for ever](u37-pruned-block-stays-unconfirmed.md) | a tester of the clients |
| [U38. Beside one lying neighbour, heights outside the chain say `fetching`](u38-liar-keeps-a-height-fetching.md) | a tester of the clients |
| [A change is made in spite of an unknown option](unknown-options-are-ignored.md) | the outside tester of other projects' faults |
| [Listed hidden witnesses that the producer does not pin are never asked](unpinned-witnesses-are-never-asked.md) | a tester who checked a record of requests to 0.6.0 |
| [A node that loses files just after its start is ready without them](unread-file-vanishes.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [The documents do not say that an unread stream is closed](unread-stream-is-closed-unsaid.md) | a developer |
| [An unreadable file `skips` stops the start](unreadable-skips-stop-the-start.md) | an audit of the promises |
| [A block that never reached the log is answered with `in_doubt`](unsigned-block-is-in-doubt.md) | `nodes_whose_logs_are_replaced_by_copies_confirm_nothing`, which failed once in seven runs |
| [Unused rounds fire `RhizomeGap` for ever](unused-rounds-fire-the-alert.md) | a tester of real hosts' faults |
| [UP1. Going back a release forgets a begun stream](up1-going-back-forgets-a-begun-stream.md) | an outside tester of 0.6.0, on real processes |
| [UP10. A producer that loads wider generators first gets no confirmation](up10-wider-generators-stall-the-first-producer.md) | an outside tester of 0.6.0 |
| [UP2. The upgrade from 0.5.0 turns one roster into two, and the chain halts](up2-upgrade-splits-a-roster.md) | an outside tester of 0.6.0 |
| [UP3. A switch of format that going back had hidden strikes at the next upgrade](up3-hidden-switch-of-format-comes-back.md) | an outside tester of 0.6.0, on real processes |
| [UP4. A producer whose disk is replaced abandons confirmed blocks](up4-replaced-disk-abandons-confirmed-blocks.md) | an outside tester of 0.6.0, on real processes |
| [UP5. A switch of format is accepted although the witnesses or the signer cannot read it](up5-switch-of-format-ignores-who-must-read-it.md) | an outside tester of 0.6.0, on real processes |
| [V1. After `cancel`, one lost packet keeps the block coming](v01-cancelled-block-keeps-coming.md) | a tester of the promises |
| [V3. Beside one lying neighbour, a height that was skipped says `fetching` until it is pruned](v03-liar-keeps-a-height-fetching.md) | a tester of the promises |
| [V4. A chain that begins above height 1 reports a gap below its first block](v04-gap-below-the-first-block.md) | a tester of the promises |
| [V5. On a fast chain, a node that was away for less than the window loses blocks](v05-fast-chain-outruns-catch-up.md) | a tester of the promises |
| [`RHIZOME_API` beats a client's `--config`](variable-beats-a-clients-config.md) | a developer |
| [W1 = W3, W5. The first rules for witnesses let a new key confirm a height again, and left confirmed blocks unconfirmed](w01-quorums-of-two-keys-need-not-meet.md) | a tester of the witnesses |
| [W2. A new key signs the old one's heights if those are sparse](w02-history-covers-only-eight-runs.md) | a tester of the witnesses |
| [W4. A hidden producer's `publish_copies` is capped at the number of its sentries](w04-hidden-producer-caps-its-copies.md) | a tester of the witnesses |
| [A sought block that has waited its turn takes a detour](waiting-block-takes-a-detour.md) | a test whose random draws had shifted |
| [`rhizome watch` skips blocks if its stream breaks before the first event](watch-skips-blocks-before-its-first-event.md) | a tester of the clients and connectors |
| [WE2. With no public member, a successor's lost disk stops the network](we2-emptied-successor-stops-a-hidden-network.md) | an outside tester of 0.6.0 |
| [WE3. Without epochs, a false 404 with under a third of the witnesses faulty](we3-majority-without-epochs-denies-a-block.md) | an outside tester of 0.6.0 |
| [With a wide horizon, a node that has missed 300 blocks deadlocks with its host](wide-horizon-deadlocks-with-a-host.md) | a tester |
| [Neighbours prune the tail of a node that is still fetching its window](window-outlasts-the-patience.md) | a tester of this round's fixes, who had it from reading, and a simulated test |
| [A producer that has no record of a 201 answers confirmed bytes with 409](wiped-producer-refuses-confirmed-bytes.md) | the [wide mixes](../roster-mixes.md#wide-histories) |
| [A witness that moved on alone was never ready again](witness-moves-to-an-abandoned-epoch.md) | a simulated change of stake that was undone within 30 ms |
| [WT1. Backups that are restored one by one give a height two confirmed blocks](wt1-restored-witnesses-vouch-for-the-loser.md) | a tester of the fixes to the witnesses |
| [WT2 = WT4. A block that only its producer has passes for a confirmed one](wt2-stray-block-is-inherited.md) | a tester of the fixes to the witnesses |
| [WT3. A block beyond the horizon keeps a restarted witness out of office](wt3-early-block-stops-a-returning-witness.md) | a tester of the fixes to the witnesses |
| [X4. After a common power loss an empty node catches up on nothing](x04-power-loss-forgets-the-position.md) | a tester of the watermark |
| [X5. With one producer, a node whose host is behind never catches up](x05-sole-producer-leads-nobody.md) | a tester of the watermark |
| [X6. In a trusted roster one producer erases nodes whose hosts have spoken](x06-trusted-leap-erases-the-window.md) | a tester of the watermark |
| [X8. A producer whose term is far off erases every plain relay](x08-far-term-erases-plain-relays.md) | a tester of the watermark |
| [X9. One producer of four erases blocks with its old key and its new one](x09-two-keys-count-as-two-producers.md) | a tester of the watermark |
| [X10. A third of the producers erase relays if the others have a `last_height`](x10-keepers-lot-favours-open-terms.md) | a tester of the fix of [X1](x01-changing-producers-stops-the-chain.md) |
| [Y2. A hidden producer that pins only hidden members never signs, and its settings are accepted](y02-producer-behind-hidden-relays.md) | a tester of the link and the rations |
| [Y3. Four neighbours take all of a node's places for relays by hash](y03-four-neighbours-take-all-relays.md) | a tester of the link and the rations |
| [Y4. Valid manifests of a neighbour's own blocks can take a core](y04-manifests-of-relayed-blocks-take-a-core.md) | a tester of the link and the rations |
| [Y5. With a horizon over 64, a node keeps more than 64 early blocks](y05-wide-horizon-keeps-more-early-blocks.md) | a tester of the link and the rations |
| [Young blocks that are not entered find no place in the window](young-blocks-find-no-place-in-the-window.md) | seed 8 of the histories with a fast chain, once [the list of owed blocks](../owed-blocks.md) had reshuffled them (simulated) |
| [Z1 = LD2. Witnesses that return after a refounding confirm a height again](z1-returned-witnesses-revive-their-epoch.md) | the outside tester of the operator's tools, and the outside tester of the leads |
| [Z10. A confirmed block gets 409 after a refounding](z10-confirmed-block-refused-after-a-refounding.md) | the outside tester of the operator's tools |
| [Z11. A node keeps twice the most that `config check` prints](z11-node-keeps-more-than-config-check-says.md) | the outside tester of the operator's tools |
| [Z12. The first block of a chain that begins above 2^20 is a leap](z12-first-block-of-a-high-chain-is-a-leap.md) | the outside tester of the operator's tools |
| [Z2 = LD6. A few upgraded nodes confirm and deny blocks beside 0.3.0](z2-upgraded-minority-founds-an-epoch.md) | the outside tester of the operator's tools, and the outside tester of the leads |
| [Z3. A restart with a lower `retain_blocks` prunes accepted blocks](z3-shorter-window-prunes-unconfirmed-blocks.md) | the outside tester of the operator's tools |
| [Z4. A disowned block still uses up the heights that it skipped](z4-disowned-block-keeps-the-heights-below-it.md) | the outside tester of the operator's tools |
| [Z5. The main metric leaves the latest blocks out](z5-missed-blocks-are-not-counted-as-late.md) | the outside tester of the operator's tools |
| [Z6. `--config` of a leaver reloads, reports on and publishes at another node](z6-config-flag-finds-another-node.md) | the outside tester of the operator's tools |
| [Z7. `reload --dry-run` reloads a node of 0.3.0](z7-dry-run-reloads-an-old-node.md) | the outside tester of the operator's tools |
| [Z8. A damaged inode of `api-token` stops a producer until `fsck`](z8-damaged-token-file-stops-a-producer.md) | the outside tester of the operator's tools |
| [Z9. A witness that a reload hides reports a lost quorum](z9-hidden-member-reports-a-lost-quorum.md) | the outside tester of the operator's tools |
