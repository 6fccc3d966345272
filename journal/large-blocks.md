# Blocks of 128 MiB

**They are carried, but no faster.** A block may name 64 parity generations for each 8 MiB. The header's byte counts in steps of eight beyond 64, so stored headers mean what they did.
A code for each 8 MiB would allow restoring as pieces come, but changes every count of what a node lacks. It was not built, and the caps on the rate and on commitments remain.

Simulated, one seed, 40 nodes at 10 Gbit/s and 5 % loss, without [the spare cores](cores.md): 32 MiB has a p99 of 625 ms, and had 633 with the old parity. 128 MiB takes 2,000.
The aims were 420 and 1,000. So more parity gained nothing there: the slowest delivery spends 519 ms in the producer's uplink, 834 in hops and 492 in CPU.
