# Open followers

**Strangers join by one address, form a mesh of their own under a few slots at each member, and trust none of it: they are ready only on answers that the witnesses have signed over their own nonces.**

## The problem

A full node needed two operators to pin each other. Fifty followers took 200 pin entries, and when their two validators stopped none got the next block.
[Pins](pins.md) left strangers out for three reasons: a table of keys that grows, no way to find a slot, and free keys.

## The choices

| Question | Chosen | Not chosen, and why. None of these was built. |
|---|---|---|
| Slots | `open_followers` of the 12 are set aside, as for pins. | Slots beyond the 12 break the promise of twelve peers, and grow every table of every node by a third. |
| Ids | A ring of 256, outside the roster. | A roster entry for each stranger costs a copy of the roster at each join. |
| The handshake | A keyless hello and knock come first. A proved address is granted a slot, and only then is its key admitted. | A second Noise pattern would let anybody buy curve arithmetic. |
| Finding parents | A walk along referrals towards nearer nodes. Four parents, seven guests, and blocks flow both ways. | Tiers by depth: one death cuts a subtree, and leaves would relay nothing. |
| Third parties | One hello for each referral, which is padded to that hello's size. | Introductions by the referrer only move the unproved packet to other nodes. |
| Bans | 1,024 keys in memory, and the site for 10 minutes. | On disk, strangers could make a node sync at will. |

## Freshness without clocks

| Option | Verdict, by calculation |
|---|---|
| Each follower polls the witnesses | 5,000 polls a second at each witness for 10,000 followers, and any stranger can use up the ration. |
| [Vouchers](idling.md) | Their anchors are such polls, at 333 a second. They carry no denial, and exist only above 64 members. |
| A time of day in the signature | A follower whose clock is slow would accept a replay. |
| **Nonces gathered into a root that the witnesses sign** | Chosen. A witness signs once a second for each member with guests, however many followers there are. |

[The entry on idling](idling.md#vouchers) turned the last down, since one hostile relay silences its subtree. So there is no tree here. Every node hashes the tokens of all its neighbours, and any of them that has a round can prove it fresh at once.
A follower checks up to 64 signatures a second, which the simulator does not charge.

**The first version gave false gaps.** A follower could not survey a sole producer's skips, so on a chain of odd heights it reported 31 gaps where members had none. Attestations now list the skips that the witness has proven.

## What it came to

Simulated without payloads, on the measured map, seed 7001, one run each: `scenarios/profiles/fleet.toml` with 200 validators, 3,000 wide and 7,000 narrow followers, 1,000 withholders among those, and 16 blocks.
That took 84 minutes of CPU and 15 GB. It ran before attestations listed skips, and before a guest was spared the test for greed. The nodes that restart are left out here. The report's p99, over all owed deliveries, is 486 ms too.

| | Median, ms | p99 | Slowest | Blocks' worth sent |
|---|--:|--:|--:|--:|
| Validators alone, in the same cities | 208 | 305 | 344 | 1.29 |
| Validators with 398 guests | 236 | **316** | 429 | 2.28 |
| Honest followers | 356 | **486** | 893 | 1.55 |

The aims were a p99 of 530 ms, and 5 % at the validators. Their p99 rose by 3.6 %, but **their median by 13 %.** About half of that is the two slots: among 40 validators with no follower at all, setting those aside moved the mean from 211 to 222 ms (three seeds).
We have not found the rest. Nearly every follower was within four links of a member, and the first link costs most: 105 ms at the median, against 12 for the second.

**`polite` broke** at 357 downlinks. The eight worst were narrow followers that had restarted, and dropped 53 to 61 % while they caught up. All 510 had caught up within 4.9 s. The same load with followers as members broke `polite` before this change. The cause was not sought.

With 16 validators, one slot each and 400 followers, one run each:

| | Followers' median | p90 | p99 | Validators send | Verdict |
|---|--:|--:|--:|--:|---|
| As built | 367 | 538 | 637 | 1.75 | |
| A guest takes every stripe from its member ([the patch](../prototypes/reserved-links.patch), against `873f2935`) | 380 | 495 | 633 | 2.33 | Guests have the block 50 to 90 ms sooner, but their uplinks are the limit. Not taken. |
| That, and guests are not served last | 389 | 510 | 623 | 2.35 | No gain. |
| That patch, and followers' loads count for 0.4 | 364 | 509 | 623 | 2.26 | Within the noise. |
| That patch, and five parents with six guests | 369 | 477 | 592 | 2.33 | Not taken: slots would run out once a sixth of the followers have no open port, against three sevenths now. |

Not built: giving the members' slots to wide followers. A rate is only a claim, so a liar could evict every honest guest.

On real processes over loopback, one run each on busy cores, a follower was ready 0.4 s after its first start, or 22 s with a roster of 9.4 MB. A 404 took about 1 s, which is the members' period.
