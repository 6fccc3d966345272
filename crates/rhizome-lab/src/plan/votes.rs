//! The votes that a plan's clients send.

use std::sync::Arc;
use std::time::Duration;

use crate::terms::NodeId;

/// How long before the first block vote 0 goes.
const HEAD_START: Duration = Duration::from_secs(3);

/// Who votes, when and how much.
#[derive(Clone, Debug)]
pub struct VotePlan {
    /// The honest members whose clients send.
    pub senders: Vec<NodeId>,
    /// The bytes in each vote, at least 4.
    pub size: usize,
    /// When vote 1 goes.
    pub first: Duration,
    /// The time from each later vote to the next.
    pub interval: Duration,
    /// The number of the last.
    pub last: u32,
    /// The one addressee of each vote, by its number. With none, votes go to all.
    pub addressees: Arc<[NodeId]>,
    /// The aim for the p99 of the time beyond the one-way delay, in milliseconds.
    pub p99_ms: Option<f64>,
}

impl VotePlan {
    /// When the vote with this number goes, if there is one.
    pub(crate) fn at(&self, number: u32) -> Option<Duration> {
        match number {
            0 => Some(self.first.saturating_sub(HEAD_START)),
            _ => (number <= self.last).then(|| self.first + self.interval * (number - 1)),
        }
    }

    /// The one addressee of the vote with this number, unless it goes to all.
    pub(crate) fn to(&self, number: u32) -> Option<NodeId> {
        self.addressees.get(number as usize).copied()
    }

    /// The number, and then noise that only this vote has.
    pub(crate) fn bytes(&self, sender: NodeId, number: u32) -> Vec<u8> {
        let (mut bytes, name) = (vec![0; self.size], [number, sender].map(u32::to_le_bytes));
        blake3::Hasher::new().update(name.as_flattened()).finalize_xof().fill(&mut bytes);
        bytes[..4].copy_from_slice(&name[0]);
        bytes
    }
}
