# Session keys are not wiped

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** By reading: a link's chains of keys stayed in freed memory.

**Cause.** They were plain arrays.

**Fix.** Each chain, and each key that is drawn from it, is wiped when it is dropped.

**Test.** `the_memory_of_an_endpoint_does_not_give_away_the_keys_of_a_handshake_that_has_ended` in `crates/rhizome-link/tests/link/attacks.rs` reads an endpoint through `/proc/self/mem`, and is expected to fail.

**Cost.** Not measured.

**Still open.** Someone who can read a running process's memory, or a core dump, can decrypt recorded traffic of every link since its start. Ephemeral keys come from a seeded generator that keeps its seed, which is what the test finds, and so do the generators from which that seed was drawn. Copies on the stack and in the Noise library's handshake state are not wiped either.
Turn core dumps and swap off; the shipped unit has no core dumps. A cure needs a generator that erases its key, with entropy of its own from the transport down, and a handshake that wipes its state. It was not tried.
