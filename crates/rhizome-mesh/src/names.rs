//! How blocks are named.

use rhizome_overlay::hex_name;

hex_name! {
    /// BLAKE3 of a block's bytes.
    pub struct BlockHash;
}

impl BlockHash {
    /// Hashes a block.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

/// Names one block. A height alone is ambiguous, since a producer may have signed two blocks for
/// it. A header's digest is too narrow, since a producer that has lost its disk may have signed the
/// same bytes under two headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockName {
    /// The block's height.
    pub height: u64,
    /// The hash of its bytes.
    pub hash: BlockHash,
}
