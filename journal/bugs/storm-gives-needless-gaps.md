# Heights that never had a block are gaps after a producer's restart, or beside one unprovable skip

**Status:** fixed. **Found by:** [the audit of 0.4.0](../audits.md#the-audit-of-040).

**How it showed.** Real processes: `storm` with `SEED=786791888` gave 96 gaps for heights that the sole producer had skipped. Every node reported the same six skips in a row.

**Was it a wrong answer?** No block was hidden or denied, and a `gap` does not say that there was one. But the producer was getting 201s at the time, so it was not out of touch in any sense that a client knows.
And in the second case below, a node reported heights that the header excluded, while the witnesses that had delivered that header could be asked. The manual says that those are no gap.

**Causes.** That run's record is lost, and a seed repeats only the faults. Further runs of the seed showed two causes.

1. *Every node reports the same skips.* A producer may sign once a quorum has told it its last height. Its own polls agree later, above all if it has an empty disk or little CPU.
   Until then it counted as out of touch, so not only its first header skipped nothing, but each. A log line at each such signature matched the gaps. The polls of a starved producer also lapsed once in mid-run, 0.3 s after a signature.
2. *One node reports skips that the others have proven.* A full table had one wait of 5 s for all its skips, which ran during a pause too. Node 5 was held up at height 942, whose block it had missed, and was paused for 6 s.
   It gave that height up 0.4 s after it resumed, and with it eight skips from 1709 on.

**Fix.**

- A lapse of the polls counts only from 2 s after the last signature. This is safe because [the witnesses prove each skip](../skips.md), whatever a header says.
- Each skip has its own wait, from when the table has no room for its block. A freeze counts as 0.1 s.

**What was tried.** With 5 s for the 2 s, `a_sole_producer_that_is_cut_off_denies_nothing_*` failed: a real cut-off can show and heal within 5 s of a signature.
To ignore lapses altogether should be as safe, and was not built. Witnesses would then promise long skips over heights that a standby may be using.

Real processes, with that seed, on a machine whose other load varied. None hid a block.

| Code | Runs | Confirmed blocks in each | Needless gaps |
|---|--:|---|---|
| Before | 3 | 2,570 to 2,618 | 8 in one run |
| Before, on two cores each | 5 | 1,034 to 1,162 | 75 and 16 |
| Only the waits fixed, on two cores each | 5 | 404 to 481 | 50, 22 and 10 |
| Both fixed, with 5 s, on two cores each | 5 | 185 to 357 | None |
| Both fixed, five of them on two cores each | 8 | 285 to 417 | None |
| Both fixed, together on eight cores | 3 | 1,066 to 1,083 | None |

**Test.** In `crates/rhizome-lab/tests/control_plane/skip_proofs.rs`: `a_producer_that_signs_before_it_is_ready_*`, `a_skip_that_is_given_up_*` and `a_pause_does_not_use_up_*`.

**Cost.** A node that can prove nothing now keeps the blocks of 5 s more all the time. Before, it reached the same peak and then pruned them at once.

**What is left.** One gap for each restart of the producer, one for a skip of 2 s or more in which its polls lapsed, and [the limits of the proofs](fast-sparse-chain-gives-needless-gaps.md#what-is-left). The audit excuses only the first.
