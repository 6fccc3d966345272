# Y2. A hidden producer that pins only hidden members never signs, and its settings are accepted

**Status:** fixed. **Found by:** a tester of the link and the rations.

**How it showed.** A hidden producer was pinned to a hidden relay, and that to two public sentries. `config check` and `reload` accepted it, and every `PUT` got 503. 0.2.0 ran this layout.

**Cause.** A producer now needs its witnesses, and only a public member forwards its questions to them.

**Fix.** `config check`, the start and a reload refuse a hidden producer that pins no public member, unless a quorum of its witnesses are among its pins.
Forwarding over several tiers would need routes and rations of its own.

**Test.** `a_hidden_producer_that_could_not_reach_its_witnesses_is_refused` in `crates/rhizome/tests/processes/pins.rs`. Real processes: the same layout is refused in 3 runs of 3, and with the inner relay public it gets its 201.

**Cost.** A layout that 0.2.0 ran must change: pin a public member, or list the hidden relays as the producer's `witnesses`. A `Transport` has no witnesses, and is not refused.
