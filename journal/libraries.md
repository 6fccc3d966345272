# Plumbing that stays hand-written

A review named five pieces of plumbing that a library might replace. The bar was less code, no loss of speed, and
stored data that opens whole. Each verdict is from reading the piece's interface. No replacement was built or timed.

| Piece | Library | Why the piece stays |
|---|---|---|
| The transport's `Queue`, 73 lines | `crossbeam-channel` | Any holder may close it, and chooses which waiting items are still done. A channel closes when its last sender goes, so the wrapper would need most of those lines |
| `spans.rs`, 202 lines | `rangemap` | The library has the merging of runs. The bound on a set, covers of limited length and the heights that enough members list would stay |
| The resolver, 292 lines | `hickory-resolver` | Names should resolve as they do for the host's other programs, NSS included. The schedule of retries would stay, and the transport would need an async runtime of its own |
| The store's side files, 244 lines | `postcard` | Directories of earlier formats must open whole, so today's readers would stay beside the new one. And damage to one record would lose what is now in seven files |
| FUSE in `audit/disks.py` | `pyfuse3` | The model of a disk would stay, and the audit would need libfuse and a compiled extension |
