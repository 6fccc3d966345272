# PU7. Young blocks get half of the disk that `config check` states

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** On a disk of the stated size, a block got 410 at an age of 10 to 15 s, with half of the disk free and no warning.

**Cause.** The tail had half of any disk. Neither the manual nor `config check` said so.

**Fix.** Young blocks leave 256 MiB free, which `config check` includes. The manual has all four limits, and `status` names the one that has pruned a block early.

**Test.** `young_blocks_leave_a_large_disk_only_its_margin_and_inodes_too` in `crates/rhizome-lab/tests/control_plane/keeping.rs`.

**Cost.** A disk between 512 MiB and 2.7 GiB can get fuller than before.
