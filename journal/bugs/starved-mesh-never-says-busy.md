# A mesh that is short of cores does not tell its publisher to wait

**Status:** open. **Found by:** a developer, once [the checker](k13-checker-passes-breaches.md) judged `stable` for cores.

**How it showed.** Simulated, twelve nodes on 0.4 cores in all need 5.5 s for a block, and are offered one every 0.75 s. On seeds 1 and 2 blocks waited for over 6 s, and no call was refused. The mesh did deliver its 80 %.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `a_mesh_that_is_short_of_cores_tells_its_publisher_to_wait` in `crates/rhizome-lab/tests/simulator/congestion.rs` is expected to fail.

**Cost.** None.

**Still open.** All of it. Give the nodes more cores.
