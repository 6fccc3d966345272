# B28. After a restart a `Transport` signs a second block for a height

**Status:** fixed. **Found by:** the project. The manual listed it as a difference from a `Node`.

**How it showed.** A program published a block, restarted, and published other bytes at that height. Both were signed, which is evidence against its key.

**Cause.** The usual host answered `Event::Signed` at once, and kept nothing.

**Fix.** It first syncs the block's name to a file beside its `cut_off_file`, which keeps the 256 highest. `publish` refuses other bytes at those heights, and any height below a full file's. `publish_rival` still signs a second block, since that is its purpose.

**Test.** `after_a_restart_only_publish_rival_signs_a_second_block_for_a_height` in `crates/rhizome-transport/tests/transport.rs`.

**Cost.** Two syncs before each block leaves, and a folder that can be written. A transport has no witnesses, so it cannot tell that this file is lost or old.
It still delivers recent blocks again after a restart. It keeps no blocks, so only its program knows which of them it has stored.
