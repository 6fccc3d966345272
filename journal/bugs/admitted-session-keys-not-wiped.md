# Session keys are not wiped

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** By reading: a link's chains of keys stayed in freed memory.

**Cause.** They were plain arrays. And ephemeral secrets came from a generator that keeps its seed, so a memory dump gave away every handshake since the start.

**Fix.** Each chain, and each key that is drawn from it, is wiped when it is dropped. Ephemeral secrets come from a key of the operating system's, which is replaced with each draw.
The Noise library wipes nothing and hides its fields (B69). So a state without keys is written over each handshake's before that is freed, and its key pairs are wrapped in a type that sets a secret of zeros.

**Test.** `the_memory_of_an_endpoint_does_not_give_away_the_keys_of_a_handshake_that_has_ended` in `crates/rhizome-link/tests/link/attacks.rs` reads an endpoint through `/proc/self/mem`.
`a_call_that_is_dropped_*` and `a_key_pair_that_is_dropped_*` in `crates/rhizome-link/src/noise.rs` read the library's freed memory. The first was an expected failure.

**Cost.** Two more multiplications of the base point at each end of a handshake. Not measured.

**Still open.** Copies on the stack stay until the memory is used again. So does the key of a handshake's own payload, which has only an index, a greeting and the versions on offer.
No test shows the copies on the stack, since the compiler decides where they are and which call overwrites them. Turn core dumps and swap off; the shipped unit has no core dumps.
