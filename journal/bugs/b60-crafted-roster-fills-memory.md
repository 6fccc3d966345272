# B60. One crafted roster takes a node past 1 GiB

**Status:** fixed. **Found by:** the project itself, with a script by the outside tester of the guards.

**How it showed.** A dry run with 8 MiB took the node to 1,285 MiB.

**Cause.** The limits counted characters, so the room for addresses' dots and for spaces could be spent on tables and values.

**Fix.** A roster is parsed one `[[member]]` at a time, and the API refuses a text with a part that would need over about 60 MiB. Crafted texts just within that took 61 MiB (real, one run).
We first counted the tables and values of the whole text. The limits had to admit 65,536 members, so bodies within them still took a node to 806 MiB.

**Test.** `crates/rhizome-overlay/tests/roster_memory.rs`. `the_parts_say_what_the_whole_text_does_*` in `src/roster/sections.rs` there compares the parts with the whole on 248,832 texts.

**Cost.** One more pass over the text. The API refuses a roster that has over about 10,000 members in one inline array.
