# The figures for sizing a node

[The manual's table](../docs/operating.md#sizing) gave no CPU by kernel and no traffic by the month, so an operator could not price a node. This is where each figure comes from. All are for a median relay, at 8 MiB every 2 s.

| Figure | Kind | Source |
|---|---|---|
| 290 ms with IFMA | Measured | [2,965 nodes on crowded machines](full-size-release.md#the-runs), 285 to 291 ms, at `1ad98b49`. |
| 320 ms with AVX2 | Measured | [137 nodes on crowded machines](full-size-0.6.md#on-24-machines-afterwards), 312 to 335 ms, at `6d663e04`. The build and the machines differ from the row above. On a Zen 5 a relay took [under 200](avx2-roofline.md#the-result). |
| 430 ms with the portable kernel | Calculated | 286 times 1.5, which is [its measured ratio to IFMA](kernel-costs.md#the-fit) in the compact format. BLAKE3 and AES had AVX-512 there, so a processor without AVX2 will take more. |
| 115 MiB, and under 300 | Measured | [The median and the most among 2,965 nodes](full-size-release.md#the-runs), the latter with faults. |
| 100 IOPS add 0.7 s | Measured | Real nodes on [a model of such a volume](disk-and-readers.md#the-disk). |
| 70 requests a block | Calculated | From that time. A node that shares no syncs has 6 for a block, and a producer 12. The manual advises 1,000 IOPS, at which those requests take 70 ms. |
| 11 TB written | Calculated | Thirty days have 1,296,000 blocks, or 10.87 TB. [The checks](scrubbing.md) read about 2 TB more. |

The traffic is those 10.87 TB times the ratios of one simulation each, at `4050a0dd`:

```sh
rhizome sim scenarios/target.toml --nodes 300 --blocks 6 --loss 0.3 --hollow --seed 7 --json
```

| Loss | Received | Sent | The busiest sent | TB in | TB out |
|---|--:|--:|--:|--:|--:|
| 5 % | 1.20 | 1.27 | 2.29 | 13 | 14 |
| 30 % | 1.22 | 1.76 | 2.74 | 13 | 19 |
