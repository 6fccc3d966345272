# The packet thread on a beat

## The problem

A quarter of a relay's CPU did not depend on the block. `scripts/cpu.py` profiles the relays of a devnet: 12 nodes, 30 % loss, single datagrams. These are real figures
of `6785ae70`, in ms for each 2 s. The host took three of the eight cores meanwhile, so they are about 1.4 times those of a quiet one.

| | Blocks of 8 MiB | Of 1,000 bytes |
|---|--:|--:|
| Checking, decoding and manifests | 78 | 0.4 |
| Taking in, mixing, sealing and opening | 65 | 9 |
| `sendmsg` | 29 | 15 |
| `recvmmsg` | 18 | 2 |
| `ppoll`: sleeping and waking | 26 | 28 |
| Timers and upkeep | 21 | 12 |
| The whole block: parity, hash, disk, client | 35 | 8 |
| **All** | **296** | **81** |
| Sleeps of the packet thread, on a quiet host | 574 | 465 |

## The roofline

An idle relay must hear 11 neighbours often enough to tell death from 30 % loss within 700 ms, which takes seven keepalives each. That is ten beats a second, and nothing needs a
wake-up between them. A busy one has pieces for about 0.45 s of a block, which a tick of 4 ms covers in 110 turns. So **about 130 turns a block** would do.
