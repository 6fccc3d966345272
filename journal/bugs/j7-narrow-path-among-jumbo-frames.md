# J7. With `mtu = 9000`, a node on an ordinary lossy path falls ever further behind

**Status:** fixed. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Five nodes had 30 % loss, and 8 MiB every 2 s. One node's path carried 1,500 bytes. It needed 19 to 54 s for a block where another needed 0.3 s, and received over five times the blocks' bytes.

**Cause.** On that path a piece is cut into seven fragments, and is lost with any of them. That is about nine pieces in ten.

**Fix.** On a lossy link, a packet of over two fragments is cut into equal shards with up to eight Reed-Solomon spares (`rhizome-link/src/spares.rs`). Packets of two fragments, which is all that `mtu = 1500` has, go as before.
The narrow node now takes 0.5 to 1.1 s, and receives 1.80 times the blocks where another receives 1.35 (real, one run).

The table has the bytes sent for each that arrives in a whole packet, by arithmetic, for seven fragments at 30 % loss. A wide path takes 1.43.

| Option | Bytes |
|---|--:|
| Each fragment once | 12.1 |
| Each twice | 3.9 |
| Each three times | 3.6 |
| Three, five or six spares | 2.2, 1.9, 2.0 |

A sender hears only of the loss of whole packets, which the spares lower. It takes that for the loss of fragments, so the number settles a little under the best. That needs no new field in the reports.

**Test.** `a_node_on_an_ordinary_lossy_path_is_on_time_among_jumbo_frames` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs`.

**Cost.** The packet kinds from 128 up, and coding on the thread that drives the links.
