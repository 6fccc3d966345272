//! The frames with which members learn each other's epochs.

use bytes::{Buf, BufMut};
pub use rhizome_overlay::Digest;

use super::{MAX_DIRECT_FRAME, Malformed, take};

/// The most bytes of an epoch in one [page](super::Frame::EpochPage).
pub const EPOCH_PAGE: usize = MAX_DIRECT_FRAME - (1 + size_of::<Digest>() + 1);

/// How far a node has got with its epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// The node keeps no epoch, and is never a witness.
    #[default]
    Diskless,
    /// The node's disk was empty, and the node has held no office since.
    Empty,
    /// The node's disk is from a release without epochs, and the node has held no office since.
    Migrated,
    /// The node has moved to the epoch, and is not in office.
    Between,
    /// The node is a witness in office.
    InOffice,
    /// The node is in office, and has seen a quorum in office.
    Established,
    /// The node's disk says that it is in office. But it has just started, and the disk may be old.
    Returning,
}

/// Where a node stands among the epochs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Post {
    /// How far the node has got with its epoch.
    pub phase: Phase,
    /// The epoch's number.
    pub number: u64,
    /// The epoch.
    pub epoch: Digest,
    /// The epoch's parent.
    pub parent: Digest,
    /// The set of witnesses that the node wishes for.
    pub wish: Digest,
}

impl Post {
    /// The bytes of a post on the wire.
    pub const LEN: usize = 1 + 8 + 3 * size_of::<Digest>();

    /// Whether the node gives receipts, and its answers count.
    pub fn is_in_office(&self) -> bool {
        matches!(self.phase, Phase::InOffice | Phase::Established)
    }

    /// Whether the node has taken office in its epoch, if only before its last start.
    pub fn has_taken_office(&self) -> bool {
        self.is_in_office() || self.phase == Phase::Returning
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Post, Malformed> {
        let phase = match rest.try_get_u8()? {
            0 => Phase::Diskless,
            1 => Phase::Empty,
            2 => Phase::Migrated,
            3 => Phase::Between,
            4 => Phase::InOffice,
            5 => Phase::Established,
            6 => Phase::Returning,
            _ => return Err(Malformed),
        };
        let number = rest.try_get_u64()?;
        Ok(Post { phase, number, epoch: take(rest)?, parent: take(rest)?, wish: take(rest)? })
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u8(self.phase as u8);
        out.put_u64(self.number);
        out.put_slice([self.epoch, self.parent, self.wish].as_flattened());
    }
}
