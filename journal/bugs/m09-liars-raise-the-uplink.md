# M9. Three liars make a node take 300 Mbit/s for 1,835

**Status:** fixed. **Found by:** outside review.

**How it showed.** With three `chaos` nodes among 14, `polite` broke at an honest uplink in 15 of 32 seeds, with up to 44 % dropped.

**Cause.** A train that was congested could raise the rate to what it showed at worst. But that bound took the growth of the queue from the links that
fared best, which the liars were.

**Fix.** The bound that can raise a rate uses the queue of the links that fared worst.

**Test.** `links_that_deny_a_trains_queue_do_not_raise_the_rate_above_what_the_others_show` in `crates/rhizome-congestion/src/limit.rs`, and
`three_liars_do_not_make_a_node_overload_its_uplink` in `crates/rhizome-lab/tests/attacks.rs`. Simulated, `polite` held on 18 of 18 seeds of
`chaos-three.toml`. It has no real-process case.

**Cost.** See M2 for the figures.
