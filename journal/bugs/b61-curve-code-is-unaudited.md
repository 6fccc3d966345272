# B61. The cryptography is unaudited, and the newest kernels had not run under a sanitizer

**Status:** partly fixed. **Found by:** the list of known bugs.

**How it showed.** By reading. No fault is known. One that accepted bad input would get honest nodes banned.

**Fix.** `just sanitize` was run again on the code of becc1b65, on a processor with AVX2, IFMA and GFNI. All 74 tests of the codec passed, with no report. They include the GFNI engine and the loads that mix from bytes.

**Test.** That recipe. It needs nightly Rust, so CI does not run it.

**Still open.** An outside audit is not in the project's hands. Miri was not installed, and the emulated ARM run was not repeated.
