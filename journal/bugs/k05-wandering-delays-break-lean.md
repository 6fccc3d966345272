# K5. `lean` breaks when delays wander

**Status:** open. **Found by:** outside review.

**How it showed.** Simulated, at 20 % loss: the median node received 1.6 to 1.9 times the block with 120 ms of jitter, and 1.51 with 80 ms. With 40 ms it was
1.30. `polite` broke too. Smaller breaks, of about 1.403, came in 14 of 789 draws.

**Cause.** A delay on the way is taken for a stalled parent, and the generation comes twice: `transfer/download/lateness.rs`.

**Fix.** None.

**Test.** `wandering_delays_are_lean` in `crates/rhizome-lab/tests/simulator/limits.rs`.

**Cost.** None.

**Still open.** On paths whose delay wanders by 80 ms or more, nodes receive up to twice the block. Allow for that in their lines. No fix was tried. That test
is expected to fail.
