# Bad pieces that nobody looked at

**`cut-off` broke because a node verified only the pieces that it could use. It now verifies every piece that names a manifest in its memory,**
also after the link or the transfer has ended. The bad pieces were never examined, used or passed on, but their sender kept a clean record.
All figures are simulated.

## The causes

**A link that had just been closed.** `canceller` with the measured map broke in seeds 2 and 3, for three of about 7,000 cut-offs. In all three
the node had displaced the polluter for a better link. The close was still on its way when the polluter sent its first bad pieces, 28 to 55 ms later, and the keys
were gone. Six to eight seconds later the two linked again, and the node sent pieces until the next bad one.

By its code, 0.1.0 held because it seldom closed a working link: only for a caller in need, and about once a second at most. 0.2.0 displaces a link whenever a better one comes, and
polluters that have been cut off everywhere keep dialling.

**A transfer that had ended.** In mix 93000197 a forger's blocks failed their hash, and the manifests went with each attempt. One node got a polluter's pieces between two attempts. Another got them
during a new attempt that had no manifest for them yet, and dropped them after a second.

Reading the code showed two more: pieces of the node's own block or of one read from the disk, and pieces that still waited for a batch when their transfer ended.

## What we chose

All of these are *strays*, and join the queue that already held what a departing neighbour left behind. A closed link keeps its keys for the 2 s in which it repeats its close.
The verifier keeps the manifests of the last 16 transfers, and a worker decompresses commitments when a stray needs them.

| Other options | Why not |
|---|---|
| Have the checker excuse pieces that crossed a close | It would also excuse a node that closes a link in order not to look. |
| Count unverified pieces against their sender | Honest peers send them too, and `fair` forbids it. |
| Carry manifests into the next attempt | A new attempt is how a node gets rid of the wrong one of two manifests. |

`canceller` then held in seeds 2 and 3 and in 101 to 108, with 2,400 to 3,800 cut-offs each, and `cut-off` held in the mix.

## What remains

A piece is still dropped unseen if its block left memory more than 16 transfers ago, if it comes over 2 s after the close, or if 2,048 strays wait. None of those is ever used.
