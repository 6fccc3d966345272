# KB5. A node denies a block without asking its archive

**Status:** open. **Found by:** a tester of the clients, on real processes.

**How it showed.** The node had lost the block's file, or had an empty disk and a silent judge.

**Cause.** `is_old` in `runtime/host.rs` is false in both cases.

**Fix.** `prototypes/unmerged` has one, which no tester has seen.

**Test.** None yet.

**Cost.** None.
