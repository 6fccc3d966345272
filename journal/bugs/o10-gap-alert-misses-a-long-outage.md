# O10. `RhizomeGap` does not fire for a node that was down for over 15 minutes

**Status:** fixed. **Found by:** a tester of the operator's tools.

**How it showed.** A node came back after 16 minutes with a gap of 523 heights, and Prometheus raised no alert.

**Cause.** The counter starts at 0 with the process and rose before the first scrape, so it never seemed to increase.

**Fix.** The alert also fires if the counter is above 0 in a process's first 15 minutes.

**Test.** `deploy/alerts-test.yml`, with `promtool`. The case with a real Prometheus was not run again.

**Cost.** None.
