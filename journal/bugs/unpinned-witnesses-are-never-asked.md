# Listed hidden witnesses that the producer does not pin are never asked

**Status:** fixed. **Found by:** a tester who checked a record of requests to 0.6.0.

**How it showed.** A producer behind the only public member listed four hidden witnesses. `config check` passed, and it never signed.

**Cause.** A sentry forwards only to public members, but the check of the pins passed as soon as one of those was pinned.

**Fix.** Wherever there are no epochs, a producer with a list must pin enough of it. The refusal says so.

**Test.** `a_producer_must_pin_the_hidden_witnesses_that_it_lists` in `crates/rhizome/tests/processes/without_epochs.rs`. The tester's script passes on the refusal.
