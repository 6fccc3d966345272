# I8. The simplex example panics at a short timeout

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** With `--timeout-ms 300` every validator panicked with "skip timeout must be greater than timeout retry". Real processes, 3 runs of 3.

**Cause.** The engine repeated its timeouts every second, and skipped a leader after three timeouts.

**Fix.** It repeats them after one timeout if that is sooner. A timeout of 0, or of over an hour, is refused.

**Test.** `a_chain_runs_with_a_timeout_of_under_a_third_of_a_second` in `integrations/simplex/tests/stalls.rs`.

**Cost.** None.
