# Skips: a header's word counts only once the witnesses have promised it

**A height that a sole producer skips is no `gap` once a quorum of the witnesses have promised to give no receipt there, and have had nothing there.** Until [RC4](bugs/rc4-one-empty-disk-gives-a-silent-gap.md) over half sufficed, as below. Before, a node believed the header unless members remembered a block that refuted it.

## The problem

A header names the `previous` height that has a block. That can become false after the signature: the producer loses its disk and signs in between, or a standby does.
A node that had the header and was away until those blocks were pruned passed confirmed blocks with no `gap`, and with a long window it said 404.
Five fixes ([C10], [T2], [T12], [T16], [T18]) each gave members one more memory of what they had pruned. A sparse chain still broke them, since no bounded memory can list every pruned block.

## The design

The burden of proof is reversed. Nobody remembers which blocks have been pruned. Witnesses [remember pruned proofs](bugs/fast-sparse-chain-gives-needless-gaps.md), and copy those that they lack. To forget one costs only a `gap`.

- **A witness promises.** It gives no receipt under the skip of a block that it has delivered.
- **A node proves.** It asks for the names at its skips while the witnesses still keep those heights. Over half of them meet every quorum, so no block was or will be confirmed there.
- **The disk keeps the proofs,** in `skips`. A skip without one is a `gap`, which is never a wrong answer.
- **A first block skips from 0** ([V4]). That is as safe as any skip, since witnesses with any history there give no proof. So the producer need not ask them first.

## What the model did not have

`believes-header`, `receipts-under-a-skip` and `forgets-skips` are histories of the model of epochs, and now tests. These options were argued, not built, and the one chosen has a test.

| Question | Rejected | Chosen |
|---|---|---|
| Among several producers, one could stop the others' receipts with a long skip. | Refusing such headers: an honest producer that reloads late signs them ([T16]). Going by today's roster: a fail-over disowns the header, just when the promise is needed. | The roster at delivery decides, for good. |
| How does that outlive a restart? | A file of promises: nothing may be named until it is synced, and its loss is a silent gap. A bit in the log's record: it changes every host's interface. | A file of *waivers*. The log's header is the promise unless the file says less, so a lost file makes a witness stricter. |
| A header comes late, above a confirmed block. | The model takes the receipt back, so a repeated `PUT` would fail. | The promise ends at the highest block that the node knows of. The rest of the skip can still be proven. |
| The cure for a wrong leap is a new key, which signs under the leap's skip. | Promising every skip ends that cure. Promising no leap gives a `gap` at each of a chain's epochs. | A skip of over 2²⁰ heights is promised once 104 blocks are delivered above it. |
| A follower reaches only its pins. | A pin's promise: the pin may be on the producer's island. | A pin tells a follower what it has proven. |
| When to ask? | When the watermark nears, or for a 404. By then the witnesses have pruned, if their window is shorter or the node was away. | After 16 blocks, or 2 s, or 10 ms for each public member if that is longer. |

Leaving out the waivers, the rule for leaps or the pins' proofs each fails its test in `skip_proofs.rs`.
One guess was wrong: an open skip was at first asked about again only after 30 s. After a partition the witnesses get the block just after the first survey, so the wait now begins at 2 s.

On real processes, one run each, `skips_are_no_gap`, `forgotten_in_a_short_stretch` and `forgotten_long_ago` of `audit/lists.py` held.

## Cost

- A dense chain writes no file for this, and asks each witness only after a start or a gap. It used to write `signers` twice, and list a span in every answer.
- A sparse chain costs each node one request to each witness for 16 blocks. With 3,000 nodes and a block every 2 s, a witness gets about 100 a second (by arithmetic).
- A node that is away until the witnesses have pruned 1,024 more reports its last 16 skips or so as gaps. It says 503 there, where it used to say 404.
- A standby gets no 201 under a skip that a third of the witnesses have stored.
- A wrong leap can be cured for 104 blocks, not 127. Where most witnesses keep under 120 blocks, a leap may be a `gap`.
- A witness that crashes between a block and its waiver, or loses the file, gives no receipts under that one header. A third of the witnesses must do so before a confirmation fails.

[C10]: bugs/c10-silent-gap-after-a-new-key.md
[T2]: bugs/t02-silent-gap-after-a-standby.md
[T12]: bugs/t12-late-node-believes-a-wrong-exclusion.md
[T16]: bugs/t16-late-reload-hides-a-gap.md
[T18]: bugs/t18-forgotten-header-hides-blocks.md
[V4]: bugs/v04-gap-below-the-first-block.md
