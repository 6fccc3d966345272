//! The votes that clients send one another during a run.
//!
//! All voters send at the same moments, as those of a consensus do. Vote 0 goes before the first block and
//! is timed apart, because the first vote between two processes waits a round trip for its ticket.

use std::collections::BTreeMap;

use crate::plan::{NodeId, Plan, VotePlan};
use crate::record::Fact;

pub(crate) const TOPIC: &str = "lab";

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
