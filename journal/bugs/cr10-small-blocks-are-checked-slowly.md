# CR10, PU10. Rotten files stay unnoticed among many small blocks

**Status:** fixed. **Found by:** two outside testers of 0.6.0, on real processes.

**How it showed.** In a window of 1,000 blocks of 1 kB, 16 of 20 rotten files were still there after two minutes.

**Cause.** A round of 350 ms read one block, however small. The pass after a start was alike.

**Fix.** A round reads up to 16 small blocks, within its 256 KiB, unless other reads are waiting.

**Test.** `a_thousand_small_blocks_are_read_within_half_a_minute` in `crates/rhizome-node/src/runtime/checks.rs`.

**Cost.** Up to 46 reads a second at a node that keeps thousands of small blocks, where there were 3. By calculation 8,192 of them still take three minutes.
