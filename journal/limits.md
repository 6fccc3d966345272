# Limits: one rule, and every belief ends

**Probe, cut, undo, lapse.** A limit is cut only to what the bottleneck has just carried, the cut is undone if the loss does not fall with
the rate, and a limit that nothing confirms rises by itself. This supersedes the rule, the baseline and the probe of [congestion](congestion.md).
[The description](../docs/congestion.md) says how it works.
