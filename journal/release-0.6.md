# Installing, upgrading and timing 0.6.0

All of this ran on one crowded machine of 32 cores. [The fuzz targets](../fuzz/README.md#what-has-been-run) have a page of their own.

## The wide histories

Seeds 222,194 to 224,999 complete [the 5,000 fresh ones](stalls.md#fresh-histories). They are simulated. None of these 2,806 lost a block, and five failed. All five failed on `1ad98b49` too.

| Seed | What happened | Status |
|---|---|---|
| 222,555 | [A chain stalled at a change of key](bugs/sr5-sparse-chain-stalls-at-a-change-of-key.md) | known, and open |
| 223,395 | [A member stayed unready after a burst](bugs/unentered-blocks-find-no-place.md) | open, with a patch |
| 223,540 | [A follower stayed unready](bugs/follower-lacks-what-its-pin-inherited.md) | open |
| 224,005 | [A node was ready without files that it had lost after its start](bugs/unread-file-vanishes.md) | fixed |
| 224,798 | [A node was ready without a file that it had lost amid failing reads](bugs/failed-reads-hide-lost-files.md) | open |

## Installing

These are real processes, built from a fresh clone of `b53dfa20`. The README's `cargo run --release -- devnet` held every promise that it exercised, among 6 nodes.
The Debian package builds, and four nodes of its unpacked binary carry a block. It has no devnet, and was not installed.

`scripts/install-check.sh` installed one binary from a git URL and one from the packed crates. Each ran `devnet --nodes 40 --hostile 0.02` three times at low priority, and made all 585 deliveries each time.

| Binary | Other work, of 28 cores | p50, ms | p99, ms | Broken |
|---|--:|--:|--:|---|
| git | 23.6 | 1,526 | 3,792 | `on-time` |
| git | 15.9 | 1,140 | 2,766 | `on-time`; `cut-off`, by 274 ms |
| git | 8.4 | 603 | 746 | |
| crates | 23.8 | 3,188 | 5,324 | `on-time` |
| crates | 11.6 | 830 | 1,479 | `on-time`, in one region |
| crates | 7.1 | 654 | 800 | |

In the four runs that broke a promise, the devnet warned that the machine could not keep up. The late cut-off was not traced.

## Upgrading

`audit/release_upgrade.py` took three real networks from `a8bd9de4` to `4050a0dd` and to `1ad98b49`. Every node kept all blocks, cursors and cut-offs. The tests that open the fixtures of earlier disk formats pass.

These programs of `a8bd9de4` ran against `4050a0dd`, with only their addresses changed: the manual's two networks on one machine, its lines for messages, streams, evidence and the highest height, each command of `client.py`, and `chain.py`.
The Rust examples have not changed.

## Each interface

`scripts/interfaces.py` ran five real nodes of `1ad98b49` on six cores, on loopback with no loss. These are medians of three, in ms.

| | Interface | 1 B | 37 kB | 3 MiB | 100 MiB |
|---|---|--:|--:|--:|--:|
| Publish until confirmed | HTTP | 17 | 11 | 83 | 1,705 |
| | Python | 19 | 12 | 80 | 2,203 |
| | command | 24 | 20 | 86 | 2,244 |
| Publish under the host's finality | HTTP | 10 | 7 | 19 | 258 |
| | Python | 6 | 7 | 16 | 318 |
| | command | 16 | 15 | 36 | 408 |
| Publish until an open follower has it | HTTP | 24 | 15 | 96 | 2,110 |
| Publish until four transports have it, as a mean | Rust, on `4050a0dd` | 6 | 6 | 57 | 1,672 |
| Get | HTTP | 1.3 | 0.7 | 6 | 114 |
| | Python | 0.6 | 0.5 | 6 | 120 |
| | command, into a pipe | 9 | 8 | 12 | 304 |
| Get the last byte | HTTP | 1.3 | 0.7 | 0.7 | 1.2 |
| | Python | 0.7 | 0.4 | 0.9 | 1.0 |

| Call | HTTP | Python | Command | Rust, once |
|---|--:|--:|--:|--:|
| View the network | 0.6 | 0.6 | 7.8 | 0.1 |
| Set the format | 3.3 | 8.4 | 5.8 | 0.04 |
| Name one leader | 0.7 | 1.2 | | |
| Name 10,000 leaders | 28 | 32 | | |
| Sift a roster of four producers | 60 | 72 | | |

The Rust figures are from `cargo bench -p rhizome-transport -- 1 37000 3145728 104857600`. Leaders and sifting were not timed there, nor messages anywhere.
The worst gaps are the command's: about 7 ms for each call, and two to three times HTTP's time for a `get` of 100 MiB. Neither was profiled or changed.
In an earlier run, on far busier cores, one `rhizome publish` of 100 MiB gave up unconfirmed. The script now repeats the command, as its message advises.
