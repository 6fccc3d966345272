//! The client beside every honest member that sends and reads votes.

use rhizome_link::{PeerId, Time};
use rhizome_mesh::{Backend, Mesh};

use super::record;
use crate::plan::{NodeId, Plan, VotePlan};
use crate::record::{Fact, Record};
use crate::votes::{Heard, TOPIC};

pub(super) struct Voter {
    node: NodeId,
    /// `None` if this client has no part in any votes.
    plan: Option<VotePlan>,
    /// The number of its next vote.
    next: u32,
    heard: Heard,
    records: Vec<Record>,
}

impl Voter {
    pub fn new(plan: &Plan, node: NodeId) -> Self {
        let plan = plan.votes.clone().filter(|_| plan.node(node).is_voter());
        let sends = plan.as_ref().is_some_and(|votes| votes.senders.contains(&node));
        let next = if sends { 0 } else { u32::MAX };
        Self { node, plan, next, heard: Heard::default(), records: Vec::new() }
    }

    pub fn due(&self) -> Time {
        let next = self.plan.as_ref().and_then(|votes| votes.at(self.next));
        next.map_or(Time::MAX, |at| Time::ZERO + at)
    }

    /// Reads what has arrived, and sends the newest vote that is due. Older ones found the node down.
    pub fn step<B: Backend>(&mut self, (now, clock): (Time, Time), mesh: &mut Mesh<B>) {
        let mut newest = None;
        while self.due() <= now {
            newest = Some((self.due(), self.next));
            self.next += 1;
        }
        while let Some(vote) = mesh.poll_vote() {
            if let (Some(votes), Some(from)) = (&self.plan, mesh.roster().id(&vote.from)) {
                self.heard.record(now.as_nanos() / 1000, from.0, &vote.data, votes);
            }
        }
        if let (Some(votes), Some((at, number))) = (&self.plan, newest) {
            let data = votes.bytes(self.node, number);
            let to = votes.to(number);
            let key = to.map(|to| mesh.roster().member(PeerId(to)).key);
            let sent =
                TOPIC.parse().and_then(|topic| mesh.send_vote(clock, key.as_ref(), &topic, &data));
            let fact = Fact::Voted { node: self.node, number, accepted: sent.is_ok(), to };
            self.records.push(record(at, fact));
        }
    }

    pub fn finish(&mut self, now: Time, plan: &Plan) -> Vec<Record> {
        if self.plan.is_some() {
            let facts = std::mem::take(&mut self.heard).into_facts(self.node, plan);
            self.records.extend(facts.map(|fact| record(now, fact)));
        }
        std::mem::take(&mut self.records)
    }
}
