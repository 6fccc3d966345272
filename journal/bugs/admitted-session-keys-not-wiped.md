# Session keys are not wiped

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** By reading: a link's chains of keys stayed in freed memory.

**Cause.** They were plain arrays. And ephemeral secrets came from a generator that keeps its seed, so a memory dump gave away every handshake since the start.

**Fix.** Each chain, and each key that is drawn from it, is wiped when it is dropped. Ephemeral secrets come from a key of the operating system's, which is replaced with each draw.

**Test.** `the_memory_of_an_endpoint_does_not_give_away_the_keys_of_a_handshake_that_has_ended` in `crates/rhizome-link/tests/link/attacks.rs` reads an endpoint through `/proc/self/mem`.

**Cost.** Not measured.

**Still open.** Copies on the stack and in the Noise library's handshake state are not wiped, and stay until the memory is used again. The library offers no way to wipe them.
`a_call_that_is_dropped_leaves_nothing_of_the_sessions_keys` in `crates/rhizome-link/src/noise.rs` derives a session's key from the freed state, and is expected to fail.
No test shows the copies on the stack, since the compiler decides where they are and which call overwrites them. Turn core dumps and swap off; the shipped unit has no core dumps.
