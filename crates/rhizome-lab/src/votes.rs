//! The votes that clients send one another during a run.
//!
//! All voters send at the same moments, as those of a consensus do. Vote 0 goes before the first block and
//! is timed apart, because the first vote between two processes waits a round trip for its ticket.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use crate::plan::{NodeId, Plan};
use crate::record::Fact;

pub(crate) const TOPIC: &str = "lab";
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

/// What has reached one node's client: of each sender the votes' numbers and times, and how many were wrong.
#[derive(Default)]
pub(crate) struct Heard(BTreeMap<NodeId, (Vec<(u32, u64)>, u64)>);

impl Heard {
    pub fn record(&mut self, at_us: u64, from: NodeId, data: &[u8], votes: &VotePlan) {
        let (arrivals, wrong) = self.0.entry(from).or_default();
        match data.first_chunk().copied().map(u32::from_le_bytes) {
            Some(number) if data == votes.bytes(from, number) => arrivals.push((number, at_us)),
            _ => *wrong += 1,
        }
    }

    /// A fact for each member that has been heard, or should have been.
    pub fn into_facts(mut self, node: NodeId, plan: &Plan) -> impl Iterator<Item = Fact> {
        let is_addressed =
            |votes: &&VotePlan| votes.addressees.is_empty() || votes.addressees.contains(&node);
        let senders = plan.votes.iter().filter(is_addressed).flat_map(|votes| &votes.senders);
        for &sender in senders.filter(|&&sender| sender != node) {
            self.0.entry(sender).or_default();
        }
        self.0.into_iter().map(move |(from, (arrivals, wrong))| {
            let one_way = plan.map.delay(plan.node(from).city, plan.node(node).city);
            Fact::VotesHeard { node, from, one_way_us: one_way.as_micros() as u64, arrivals, wrong }
        })
    }
}
