//! Calls to publish, and their answers.

use bytes::Bytes;
use rhizome_mesh::{BlockHash, Height};
use serde::{Deserialize, Serialize};

/// A call to publish.
#[derive(Clone)]
pub struct Publish {
    /// The block's height.
    pub height: Height,
    /// The [note](crate::Header::note) for the other members' judges.
    pub note: Bytes,
    /// The block.
    pub bytes: Bytes,
    /// Tells the [`Host`](crate::Host) that a height far above the last known one is meant.
    pub may_leap: bool,
}

impl Publish {
    /// A height further than this above the last known one is a *leap*. That leaves room for rounds or
    /// authors in a height's low bits, and rejects a timestamp or a hash passed as a height by
    /// mistake.
    pub const MAX_STEP: u64 = 1 << 20;
}

/// A block that is signed and on its way.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Published {
    /// The block's height.
    pub height: Height,
    /// BLAKE3 of the block's bytes.
    pub hash: BlockHash,
    /// The block's length in bytes.
    pub size: usize,
    /// False if these very bytes had been published at this height before.
    #[serde(skip)]
    pub is_new: bool,
}

/// The bytes of a block that has been signed before.
pub struct Repeat {
    pub height: Height,
    pub hash: BlockHash,
    pub bytes: Bytes,
}

/// How a call to publish ended, if it was not refused.
#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Signed {
        hash: BlockHash,
    },
    /// A block exists already. The caller compares hashes, which is too much work for the packet thread.
    Taken {
        hash: BlockHash,
    },
}
