# Session keys are not wiped

**Status:** partly fixed. **Found by:** outside review.

**How it showed.** By reading: a link's chains of keys stayed in freed memory.

**Cause.** They were plain arrays.

**Fix.** Each chain, and each key that is drawn from it, is wiped when it is dropped.

**Test.** None: safe Rust cannot read freed memory.

**Cost.** Not measured.

**Still open.** Copies on the stack and in the Noise library's handshake state are not wiped. Someone who can read the process's memory, or a core dump, may decrypt recorded traffic of links that have ended. Turn core dumps and swap off. No test can show it.
