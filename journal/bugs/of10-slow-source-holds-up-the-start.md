# OF10 and PU11. A slow or dead address in `bootstrap` holds up the first start

**Status:** fixed. **Found by:** an outside tester of 0.6.0.

**How it showed.** A source that sent 25 pages a second kept the node from asking the next for over 90 s. With 24 dead addresses before a sound one, a start took 98 s. Real processes, 3 runs of 3 each.

**Cause.** The sources were asked one after another.

**Fix.** Each source is asked on a thread of its own, 100 ms after the one before. The first roster ends them all.

**Test.** `a_silent_source_is_not_given_up_before_the_next_is_asked` in `crates/rhizome-transport/src/bootstrap.rs`.

**Cost.** A large roster may come from several sources at once, each with up to 32 MiB of memory.
