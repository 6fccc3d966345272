# Numbered starts

**A producer numbers its starts, and stops only for proof, signed by its own key, that its disk is outdated.** Nobody can forge that, so a sound disk or a new key never needs anybody's word.

## The problem

A producer with an empty or old disk asked a quorum for its highest header. That guards confirmed heights alone. It could still [sign an unconfirmed height again](bugs/p01-unconfirmed-height-signed-again.md) or [contradict a stream](bugs/b15-wiped-producer-contradicts-its-stream.md), and [twins among three both got a 201](bugs/b23-twins-both-get-201.md).
Asking a quorum before each signature would cure that, but adds a round trip to each block and silences the small side of a partition.

## The rules

They are in `starts.rs`, `claims.rs` and `pages.rs` of the node's `chain`. We first sampled histories in a model of 200 lines, and dropped each rule in turn.

| Rule | Without it, in the model |
|---|---|
| A start presents a claim: a number and a nonce. | Headers alone let a backup sign twice. |
| The node's key signs the claim. | One liar stops a sound producer. |
| The claim has a nonce. | Two copies of one disk both win. |
| Round 1 presents the saved claim. | An old disk that starts beside the producer stops it. |
| Round 3 takes one more number. | A copy that lost round 2 passes later. |
| A claim is synced before it leaves. | A kill makes a sound disk outdated. |
| Members pass claims on. | A backup passes after a handover. |
| A claim that was heard never becomes the saved one. | An empty disk passes at its second start. |
| A header above all that the disk has signed is proof too. Fetched blocks do not count as signed. | An old image of a running node passes. |
| The word begins with round 1, in which equal numbers count as one claim, and is synced with the next claim. | Empty disks sign twice, and twins stall. |
| A receipt bears the number of its addressee's claim. | After a false word, twins among three get two 201s. |

## Where the code differs from the model

- **Pages stop.** The design sent each neighbour seven random claims every 2 s for good. Now a page has a digest, and neighbours that agree send nothing. Sending only news would lose claims to loss and to newcomers.
- **Being outdated is saved.** The design instead refused to take back the bytes of a listed block before the rounds were won, since the log would then account for its header. With the record, an outdated producer still gives 200 for its old bytes and 409 for its old heights. The same record serves a disk that has lost some of what it signed.
- **The migration writes nothing.** A log without a start accounts for its floor and for every header of its own.

## What we dropped

- Asking for the word whenever the epoch had changed since the last start, or behind a setting. Both stop sound producers and new keys.
- Unsigned claims. After a word, one liar could show a number near 2^64 and use up all numbers.
- A word that is final. A mistyped height would have ended the key.
- Letting a word cover claims that are heard after it. A process that got its word and was then cut off could take over from a later standby, with a stale height.

## What no rule can do

Cut a running producer off with one relay, and take an image of its disk. Either it is killed, or it signs a height and the image is restored. Once the relay is gone, its disk and every answer are alike in both histories.
In the first it must sign that height unaided. So it does in the second. Only a record outside the image helps: a remote signer's, or a quorum's for each signature.

## Costs

- A start takes two more rounds, each with a sync at the producer and at the witnesses. A witness that cannot write counts as down for them.
- A producer that has lost its disk, and a standby, need `PUT /v1/highest-signed`.
- A receipt has 8 more bytes, and a history 88. While claims spread, a node sends each neighbour up to 857 bytes every 2 s.
- The file `claims` has 120 bytes for each producer, and is replaced whole.

## Tests

`crates/rhizome-lab/tests/control_plane/starts.rs` plays the model's histories on the real mesh and chain, simulated. `crates/rhizome/tests/processes/starts.rs` has real processes.
One of the simulated tests has over 1,000 kills and 100 handovers, amid cuts, loss, liars and wiped witnesses, and no sound disk may become outdated.
The first drawn histories passed with the claims switched off: a witness nearly always had the last block. They now hide one on purpose.
Switching off the claims, the proof by a header, the pages, the number in receipts or the saved state each fails a test. We did not try that for the other rules.

We also ran five real processes on the audit's disks that lose power, three times. The producer had 514 kills and 516 losses of power in all, each up to 1 s after its start, beside 58 handovers and 47 losses of power at witnesses. It was never outdated, and all 114 blocks were confirmed.
