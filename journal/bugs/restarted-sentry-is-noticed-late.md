# A hidden member notices late that its sentry has restarted

**Status:** partly fixed. **Found by:** a test of votes while nodes restart.

**How it shows.** Both sentries of a hidden relay are killed within 1.5 s of each other, and each is back at once. The relay's block takes 1.5 to 2.0 s, with votes or without (simulated, 30 % loss).

**Cause.** A sentry has no address for its hidden member, so it cannot dial. The member finds out only when its old link times out, after 1.5 s. Until then the restarted sentry is as good as dead.
The member then probed every 500 ms, and in the run that first showed this, relinking took another second.

**Fixed.** The first ten probes after a link has ended are 50 ms apart. That run's slowest block went from 1,987 to 1,112 ms.

**Open.** The wait for the timeout. In the votes' test this still breaks `on-time` on 2 seeds of 8.

**A cure that was tried.** `call_roll` probes each pin that has been silent for 300 ms. If the echo says that the pin has no link, and it is still silent, the node closes its end and dials.
Simulated, the test's eight seeds then take 836 to 1,104 ms, where they take 1,421 to 1,893. It is not in 0.5.0: at 30 % loss a healthy link is often silent for that long, so the probes change the traffic of every mesh with pins, and no other test has been played with it.

**Tests.** `a_pin_whose_link_has_just_ended_is_probed_quickly_and_then_slowly` in `rhizome-overlay`. `a_hidden_member_is_on_time_when_both_its_sentries_restart` in
`crates/rhizome-lab/tests/simulator/pins.rs` is expected to fail, and 6 of its 8 seeds do.

**Cost.** At most ten more rounds of probes for each link with a pin that ends.
