# What the simulator charges for each kernel

The simulator had one table of costs, fitted with IFMA, and a flat price for each piece that was decoded or mixed. But [the machines of the main job](where-the-time-goes.md) have only AVX2,
and the compact format's pieces are sparse. So it now has a table for each kernel and format. `RHIZOME_KERNEL` picks the kernel.

**The default table did not change,** so no seed moved. It is still [the old fit](beat.md#the-simulators-costs), and knows nothing of what the node has gained since.
Each other table is that one times a measured ratio, so a simulation compares kernels or formats as real relays do.

## The fit

`scripts/costs.py 'RHIZOME_KERNEL=avx2 BINARY' BINARY --mbit 150 --block-size 4194304` profiles two devnets of 12 nodes side by side, and its last column is each account's factor.
The portable kernel had blocks of 2 MiB. The processor was a Zen 4, and other work took about half of the four cores. The first run was at `dec42b4b`, and the second at `58bc1562`.

| A real relay's time, in two runs | AVX2 / IFMA | Portable / IFMA | Compact / dense: IFMA | AVX2 | Portable |
|---|---|---|---|---|---|
| Manifests | 1.59; 1.56 | 5.0; 4.8 | 0.92; 0.97 | 0.94; 0.91 | 0.91; 0.87 |
| Checking | 1.46; 1.27 | 4.0; 3.7 | 0.86; 0.74 | 0.78; 0.87 | 0.89; 0.90 |
| Decoding | 1.38; 1.37 | 3.7; 4.2 | 0.67; 0.58 | 0.50; 0.50 | 0.38; 0.36 |
| Mixing | 1.12; 1.14 | 2.1; 2.6 | 0.94; 0.78 | 0.73; 0.88 | 0.73; 0.63 |
| Parity and hash | 1.48; 1.33 | 1.6; 1.3 | 0.93; 0.88 | 0.75; 0.79 | 0.86; 0.81 |
| **All** | 1.13; 1.09 | 1.75; 1.61 | 0.99; 0.89 | 0.88; 0.91 | 0.85; 0.83 |

The tables were fitted to the first run, and to one more with 8 MiB that overloaded the cores. In the second run every account was then within a quarter of its charge, and each total within 8 %.
AVX2's checks had got faster between the two, so they are charged as in the second, and the portable ones as the mean.
Committing is charged by the codec's benchmark, where a generation took 142 µs with AVX2 and 92 with IFMA. The portable kernel gets AVX2's figure, unmeasured.

## Sparse pieces

- **A decode pays for each row by its kind.** `Work::sparse` counts the rows that additions solve, by the decoder's own rule. They cost 1.45 µs, and the others 2.7 with IFMA and 3.8 with AVX2.
- **A run pays for its pieces, and for the rows that it reads,** which the counter `rows_mixed` gives. We had expected a pair to be far cheaper than a dense mix, but 31 pairs took 14 µs with AVX2, and 46 dense pieces 22.
  Reading the rows and writing the pieces are most of it, so sparseness helps mainly the short runs.
- Checks of sparse pieces get one flat discount, taken among 12 nodes. In a large mesh more pieces are stairs, so it may be too generous there.

## What it leaves out

`RHIZOME_KERNEL` binds only the codec. BLAKE3 and AES still used AVX-512 in these profiles, and a processor that really lacks it is older in other ways too: there a relay of 0.5.0 took 454 ms.
The `speeds` of a scenario's `machines` stand for that. With AVX2's table, `scenarios/profiles/stand-in.toml` had a p50 of 1,068 ms in one run, and its 137 real nodes had 1,080 to 1,270. The compact format made it 956.
That run had the first fit's dearer checks.
