# A path that narrows was noticed only after a second

**Status:** fixed. **Found by:** a test, once the timing of idle links had shifted.

**How it showed.** A busy link still lost full packets 1.08 s after its path's MTU fell. The test of that had passed by luck: it failed on 169 of 200 seeds.

**Cause.** Each of the 16 probes waited for a tick and a new echo.

**Fix.** After 11 unanswered probes, the other five go together. After 12, three seeds were still late. Pairs from the eighth on also passed, but 30 % loss gets that far twenty times as often.

**Test.** `a_narrowed_path_is_noticed_as_soon_*` in `crates/rhizome-link/tests/link/paths.rs` plays the 200 seeds.

**Cost.** A burst that loses only large packets is taken for a narrow path after 12 rounds, not 16. The next search undoes that.
