# Conflicts

**Decision.** Two headers that cannot both stand are one value, a `Conflict`. The module `disputes` finds it among all signed headers, the mirrored log keeps it, and each link carries it until that is acknowledged.

**Problem.** A dispute was a flag on the listed entry, an event and one flood. Evidence was a side file, written after the event, and streams had a second path to it.
So [a third block](bugs/g9-third-block-hides-the-evidence.md) or a judge hid a double signature, [a power loss](bugs/ld17-evidence-is-lost-after-disputed.md) lost it, [a segment](bugs/pb3-evidence-from-a-stream-is-never-listed.md) was never listed, and [an absent node](bugs/g10-returning-follower-is-told-of-no-dispute.md) never heard.

## What is kept

Every conflict of the window, and each producer's first eight cases for good. A ninth case needs the block that the node goes by at its height. Otherwise a producer could sign pairs at any number of heights, and push clients' cursors out of the log.

## Options

We argued these from the code, and built none of the others.

| Option | Why not |
|---|---|
| Sync the file before the log's record | A folder that fails would hold up every `disputed`, and one bad sector would still lose the case. |
| Answer a header request with both headers | The asker may get the rival first and list it, although the sender does not have that block. |
| Compare digests of the cases | Two nodes whose first eight differ would ask each other for ever. |
| Send third headers through the gate | The judge would be asked about each, and each would take a neighbour's place there. |
| Drop the folder `evidence` | The manual names it, and operators' tools read it. |

## Cost

- Format 10 has two more kinds of record, and protocol 13 two more frames.
- A dispute takes three of the log's 4,096 records, and no longer one.
- Each new link carries every kept conflict once, about 0.5 kB each and at most eight a second, by calculation. With no conflict nothing is sent.
- The packet thread checks the signatures, of at most 32 frames a second from each link.
