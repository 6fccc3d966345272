# G8. A 201 with fewer copies than `publish_copies`

**Status:** fixed. **Found by:** the outside tester of confirmations and handovers.

**How it showed.** A hidden producer with `publish_copies = 5` listed its two sentries as witnesses, and got a 201 with only those up. Real processes.

**Cause.** The number was capped, in silence, at the nodes that the producer could ask.

**Fix.** A number that the settings give, or one over the default of 2, is never capped. A start, a reload and `config check` refuse one that the producer's pins, witnesses and possible neighbours could not meet.

**Test.** `a_producer_is_refused_more_copies_*` and `two_copies_are_refused_*` in `crates/rhizome/tests/processes/pins.rs`.

**Cost.** Such a producer must lower the setting, also before it loads a much smaller roster. The default still adapts to a producer with one other node, or a network of two could not run, and the manual now says so.
