# U38. Beside one lying neighbour, heights outside the chain say `fetching`

**Status:** fixed. **Found by:** a tester of the clients.

**How it showed.** Beside a node that lists every height as held, ready nodes said 503 for the 24 s watched: (a) for a skipped height, once the roster had announced the next key; (b) for heights below the first block and above the newest.

**Cause.** One neighbour's offer counts unless a header excludes the height, as in [V3](v03-liar-keeps-a-height-fetching.md). (a) Headers excluded heights only if the roster had one producer. (b) No header excludes these.

**Fix.** (a) A header excludes heights wherever no other producer has a term. (b) A neighbour that has owed headers for 3 s on end no longer counts, unless most do. A 404 still takes [a poll](../../docs/guarantees.md#ready-and-404).

**Test.** `a_height_that_was_skipped_within_a_sole_term_is_denied_although_a_neighbour_offers_it` in `crates/rhizome-lab/tests/control_plane/readiness.rs`, and `heights_outside_a_chain_*` beside it. That one first asked after 0.1 s, when an honest neighbour looks the same, and now asks after 3.1 s too.

**Cost.** None. A liar still gets 3 s of 503 each time that it begins.
