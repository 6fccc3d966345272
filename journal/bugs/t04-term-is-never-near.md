# T4. After a change of key, a node that is behind or restarts never catches up

**Status:** fixed. **Found by:** a tester of the core.

**How it showed.** The old entry was deleted, as the guide says. A validator whose host was more than a horizon below the new key's `first_height` stayed there. And a relay that met a newly announced producer at its start, and not by a reload, took no further block. Real processes, 3 runs of 3 each.

**Cause.** Since [X8](x08-far-term-erases-plain-relays.md) a term counts only once the chain is near it. No block could lead through heights that have no producer, and a node that trusted its roster had not saved where it was.

**Fix.** The horizon passes heights that no term covers, and a start begins from the watermark.

**Test.** `a_sole_producer_leads_a_host_that_is_behind_its_term_*` and `a_relay_that_meets_an_announced_producer_*` in `crates/rhizome-lab/tests/control_plane/terms.rs`.

**Cost.** None.
