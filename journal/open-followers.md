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
