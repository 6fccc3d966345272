# X2, X3, X7. Honest blocks at heights that were never named compete for a few places

**Status:** partly fixed. **Found by:** a tester of the watermark.

**How it showed.** X2: a sparse chain whose hosts named every third block stopped for good at block 289. X3: after one of two producers was down, a plain relay
fetched the oldest blocks and lacked 63 of the newest 64. X7: a producer that filled unused rounds cost a returning node 36 honest blocks.

**Cause.** A block that was not entered never counted, so it left only when entered ones pushed it out. The places went to whoever came first, and to the lowest
heights. A host could not name a height afterwards.

**Fix.** Such blocks now count towards `retain_blocks`, but for those of the third of the producers that have most, so what counts is never more than the honest
blocks. Each producer has a share of the places, and skipped headers get them from the position down. A lower position names its height. A bulletin has up to 128 spans
in the same 400 bytes. A node that refuses a block stays ready, since one hostile producer could otherwise make it unready; it answers 503 for that block.

**Test.** `crates/rhizome-lab/tests/control_plane/skipped.rs`, `blocks_at_skipped_heights_count_only_beyond_those_of_any_third_of_the_producers` and
`the_newest_headers_at_skipped_heights_get_the_places` in the mesh's `gate/tests.rs`, and `audit/positions.py sparse_batches keeper_outage crowded_return`, 3 runs of 3.

**Cost.** Disk: with the defaults and up to 64 producers, a node keeps at most 672 blocks, and no longer 416. That is calculated, and takes hostile producers or unnamed heights.

**Still open.** If one producer, or a third of them, makes most of the unnamed blocks, nothing tells those from blocks at rounds that never began. The places fill, and `PUT` says
`busy` until the hosts name those heights, which they now can. A node that was away does [get the blocks that the witnesses hold](../witnessed.md). That cannot help here, since the witnesses' own places are full.
`a_sparse_chain_goes_on_whose_hosts_name_few_blocks_while_one_of_two_producers_is_down` is expected to fail.

No rule in the node can cure that. Take two runs in which one producer of two is silent, and the other signs many heights that no host names. In one it is honest, and in the other it fills rounds that never began.
A node sees the same headers and positions in both, so it must do the same, and once its places are full it has three choices:

- It counts those blocks. That was tried. The expected failure passed, and [C4](c04-skipped-heights-erase-the-window.md) came back: simulated, nodes kept 0 and 10 of 20 confirmed blocks in its two tests.
- It evicts them above the watermark. In the honest run that loses blocks which were confirmed and delivered.
- It refuses more, as it does now. That loses no confirmed block.

More places only put the choice off, since hosts may name as few heights as they like. What tells the runs apart must come from the host.
