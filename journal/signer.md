# A remote signer

One secret in a file gave the signing key, the link key and the trapdoor, in the process that faces the network. A validator with stake would not run that, and a change of key needed a second node.
[docs/operating.md](../docs/operating.md#a-remote-signer) has the result.

## Which key leaves

| Option | Outcome |
|---|---|
| The member's `key` | It also signs each group of manifests, bulletins and floods, and gives the direct keys by Diffie-Hellman. That is many calls for each block, some from the packet thread, and a dead signer would stop a relay. Rotating it would still make another member. Not built. |
| **A second key, for headers alone** | One call for each block. The header has the block's hash and is all that evidence consists of. The roster lists such keys by height. |

So a stolen key file can still keep its producer's blocks from arriving, and whoever controls the node can have a wrong first block signed. Neither can make evidence.

## What the header says

| Option | Outcome |
|---|---|
| Nothing: take the key from the roster | A false signature in an offer is proof, and cuts its sender off. Nodes whose rosters differ would cut each other off, and one that syncs from genesis could check no later block. Not built. |
| Both signatures | Keeps the meaning of "signed", but takes 96 bytes. A header may have 384 in the log's records, and the longest has 381. Not built. |
| **The signer's key, behind a flag** | The signature can be checked without a roster, and `Header::fits` compares the key. A header without the flag is as it was, so no stored format changes. |

The 32 bytes fit because a block with a signer and a note of over 96 bytes borrows no hub's trees. That such a block is slower was not measured.

The price is that `is_signed` no longer speaks of the producer: anybody can name a victim as the producer and itself as the signer. Three places had relied on that without `fits`.
Evidence could have framed a member. The table would have counted a forged offer as its victim's and not a stranger's. And a lying witness could have shown a restarted
producer its "own" header at a huge height, which ends that producer. A test of the last failed before its fix.

## The record

| Option | Outcome |
|---|---|
| The highest height and its hash | A node has up to 16 blocks in hand. If it dies after 5 and 6 are signed and before it has saved 5, it could never have 5 signed again. |
| A file that is replaced | Two syncs for each block. |
| Two copies, written in turn | If the newer rots, the older passes, and forgets a signature. |
| **64 slots of 64 bytes, written in place** | One sync, in which one sector changes. Any bad slot stops the signer, so a torn sector costs an operator's time and no safety. |

Only the last was built. `--init` exits, so that it cannot stay in a unit file and hide a lost record. A signer whose file is deleted under it refuses to sign.

## In the node

The signer has a thread of its own, which also hashes the block. When a call fails, the blocks that wait behind it fail too: signing one of them would close the failed height at the node, whose client was told to try again.
A block that reaches the thread later can still do that, as after a failure of the disk, so a client must see one height signed before it puts the next. Each block has a connection of its own, which leaves no state to recover.

## What it costs

Three real nodes in the dev profile, on a busy machine. The roster changed between the key file and the signer every ten heights. The times are those of a `PUT` with `confirm=false`, in ms.

| Block | Blocks each | Key file: median, p90, worst 1 % | Signer |
|---|--:|--:|--:|
| 1 KB | 260 | 4.3, 6.1, 11.7 | 4.8, 6.4, 11.9 |
| 8 MiB | 20 | 21.4, 35.9, 44.4 | 24.5, 33.9, 66.4 |

An earlier run had medians of 4.2 against 4.5, and with 60 blocks each of 8 MiB, 22.9 against 22.4. Its window of 8 blocks gave both kinds tails of 500 ms, which is the client's pause after a 503.
So the signer adds about half a millisecond here. That includes one sync, so a disk that takes over 4 ms for one misses the goal of 5 ms. The record has since gained [a second copy](bugs/b57-bad-sector-needs-an-operator.md), and so a second sync.

## Kills

`no_kill_of_the_node_or_the_signer_gets_two_blocks_signed_for_a_height` kills either or both 45 times, wipes the node's disk each time, and taps the socket to see every signature.
A kill loses no cached write, so the sync itself is checked only by reading. No HSM was tried.
