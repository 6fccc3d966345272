# The last check of 0.5.0

All of this ran on the code of `23d7b2c3`, which the release has unchanged. The machine was busy with the test suite for most of it.

## A record against the promises

A tester who wrote none of the code checked records of real nodes under faults against [Q1 to Q262](../audit/promises.md), mostly with small blocks. **174 held, 16 broke and 72 were not checked.** Those need scale, shaped lines, a Rust program or attacks on links. Later promises were not judged.
No record had a lost confirmed block, wrong bytes, two 201s or a false 404. Aimed stories [do give two 201s](bugs/nd1-receipt-outlives-its-disk.md), which breaks Q41 and Q265.

| Broke | By |
|---|---|
| Q13, Q65 | [NA1](bugs/na1-restart-undoes-a-fresh-word.md) |
| Q28 | The blocks that [a leap's probation](leaps.md) keeps |
| Q38 | [A signer's old record beside a lost disk](bugs/b24-false-word-frees-a-height.md) |
| Q46 | [G6](bugs/g6-large-witness-never-returns.md) and [G7](bugs/g7-two-of-three-stall-after-a-restart.md) |
| Q47, Q184 | A block that is put again once its producer has pruned it gets 409. |
| Q56, Q63, Q106 | The tester's own judges, two of which refused the last block of one run at random |
| Q85, Q95 | [B17](bugs/b17-skip-across-a-restart-is-a-gap.md) |
| Q117 | [NA4](bugs/na4-cancelled-block-goes-on-from-its-producer.md) |
| Q158, Q162 | [A crash before a ban is synced](bugs/crash-before-a-ban-is-synced.md) |
| Q227 | [B104](bugs/b104-vote-is-lost-just-after-a-restart.md) |

On `becc1b65` and another seed, Q50, Q62 and Q132 broke too, by accepted blocks that did not reach most nodes. That looks like [B7](bugs/b7-other-producers-push-out-a-block.md), and was not traced then. [A later run](stalls.md#accepted-blocks-that-did-not-reach-most-nodes) found such blocks abandoned, and none lost.

## The outside testers' cases

111 of 129 pass as they were written.

| Case | Result |
|---|---|
| G6, G7, B17, CP4 | Still show their bugs. |
| CP5 | Late by up to 0.5 s, but so is its control. The uplinks stay above 1.5 Gbit/s. A block costs the six nodes 1.07 s of CPU, on one core that three busy loops share. |
| RC4, RC8, G9, B23, LD17 twice | Stop at `outdated`, and pass once the producer gets a word. |
| I3, RC7 | Need the token to read messages, and pass with it. |
| PB3, B5, G3 with judges, GD1 | Their set-ups meet a fix. Their files name the tests that stand in. |
| PB4 | The machine did not reach its 20 blocks a second. |

## Upgrades

Real networks of 0.4.0 were upgraded under load by the changelog, in 18 cases of layout, order and pace. None lost a block or answered wrongly. That checker was not tried on planted faults.

## Wide histories

Seeds 200,000 to 204,999, simulated, with 736,158 confirmed blocks: no loss, no two 201s, and no false 404 or gap. 44 had [the 409 of a producer without a record](bugs/wiped-producer-refuses-confirmed-bytes.md), and [14 stalled or were ready without a file](bugs/fresh-wide-histories-stall.md).
We did not undo each cure on these seeds.
