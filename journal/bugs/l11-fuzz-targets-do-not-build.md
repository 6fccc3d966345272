# L11. Two fuzz targets do not build, and the link's reaches no report

**Status:** fixed. **Found by:** outside review.

**How it showed.** `mesh` and `mesh_real` did not compile. `link` stopped within seconds on a false failure.

**Cause.** A dependency was missing, and CI checked only the lock file. The link's target took a report to be 18 bytes, not 30.

**Fix.** Both are mended, and `.ci/run` checks that every target builds.

**Test.** `the_link_corpus_replays` in `crates/rhizome-link/tests/fuzz`, with `fuzz/corpus/link/whole-report`.

**Cost.** CI: 137 s of CPU from cold, measured.
