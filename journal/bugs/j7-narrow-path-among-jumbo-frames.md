# J7. With `mtu = 9000`, a node on an ordinary lossy path falls ever further behind

**Status:** open. **Found by:** the outside tester of the data path, on real processes of 0.4.0.

**How it showed.** Five nodes had 30 % loss, and 8 MiB every 2 s. One node's path carried 1,500 bytes. It needed 19 to 54 s for a block where another needed 0.3 s, and received over five times the blocks' bytes.

**Cause.** On that path a piece is cut into seven fragments, and is lost with any of them. That is about nine pieces in ten.

**Fix.** None has been tried. Fragments could be coded or repeated.

**Test.** `a_node_on_an_ordinary_lossy_path_is_on_time_among_jumbo_frames` in `crates/rhizome-mesh/tests/mesh/streams/limits.rs` is expected to fail. In virtual time, blocks of 4 MiB miss 1.5 s on three seeds of three. With `mtu = 1500` and a path of 1,280 bytes they take 0.4 s.
