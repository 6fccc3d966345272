# B24. A height that the operator gives too low can be signed again

**Status:** partly fixed. **Found by:** the project.

**How it shows.** `PUT /v1/highest-signed`, `signer --init` and `roster refound --above` each take a height on trust. If it is too low, a height can get a second block.

**Cause.** Each stands in for a record that is lost.

**Fix.** The first used to end the producer's questions to its witnesses. With [numbered starts](../numbered-starts.md) it asks on. A header that it has been shown raises the word, and a higher one that comes after an override makes it outdated. A word that is too high can be taken back.

**Why the rest cannot be mended.** Take a run in which the word is true, and another in which the key has also signed the next height, which only nodes that are now away have seen. The node has the same disk and gets the same answers in both.
It must sign that height in the first, or no lost disk could ever be replaced. The same holds for a signer's record that is new or from a backup, if its node has lost its disk too, and for a refounding, whose witnesses are gone by definition.

**Test.** `a_word_that_is_too_low_is_void_once_a_witness_shows_a_higher_block` in `crates/rhizome-lab/tests/control_plane/starts.rs`. `a_word_that_is_too_low_frees_no_unconfirmed_height` beside it is expected to fail.

**Cost.** None.

**A signer's old record** beside a lost disk [is now found out](../stable-quorums.md#a-signers-old-record), unless the copy is from after the node's last start and after the last block that witnesses show.

**Second reading** (model-labelled, by reading). The argument holds for the word and for a refounding, but not for a signer's old record beside a lost disk. That node sees a later claim of its key, and signs only because a signer's heights need no word: asking for one there, or keeping the claim in the signer's record, is untried.
