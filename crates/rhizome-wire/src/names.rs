//! How blocks are named.

use std::fmt;

use rhizome_overlay::hex_name;
use serde::{Deserialize, Serialize};

/// A block's place in its chain. Blocks have heights from 1, which need not be consecutive.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Height(pub u64);

impl Height {
    /// Below every block.
    pub const ZERO: Height = Height(0);
    /// The highest there is.
    pub const MAX: Height = Height(u64::MAX);

    /// The next lower height, or [`ZERO`](Self::ZERO).
    pub fn below(self) -> Height {
        Height(self.0.saturating_sub(1))
    }

    /// So many heights higher, or [`MAX`](Self::MAX).
    pub fn plus(self, steps: u64) -> Height {
        Height(self.0.saturating_add(steps))
    }

    /// How many heights this one is above `other`, unless it is below.
    pub fn steps_from(self, other: Height) -> Option<u64> {
        self.0.checked_sub(other.0)
    }
}

impl From<u64> for Height {
    fn from(height: u64) -> Height {
        Height(height)
    }
}

impl fmt::Display for Height {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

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
    pub height: Height,
    /// The hash of the block's bytes.
    pub hash: BlockHash,
}
