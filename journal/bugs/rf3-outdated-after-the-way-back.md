# RF3. A producer is outdated again after the way back from the host's finality

**Status:** fixed. **Found by:** an outside tester of 0.6.0, on real processes.

**How it showed.** A producer lost its disk under the host's finality, had the word, and signed. After the way back to witnesses it answered 503 `outdated`.

**Cause.** The host's word was passed on before the witnesses had shown the lost disk's last start, so it covered no claim.

**Fix.** Such a word covers the claims that the first round shows. A header above the word that this disk has not signed still makes the node outdated.

**Test.** `the_hosts_word_still_covers_a_lost_disk_after_the_way_back_to_witnesses` in `crates/rhizome-lab/tests/control_plane/refoundings.rs`.

**Cost.** None.
