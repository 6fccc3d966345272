//! A scenario's `[votes]`.

use serde::Deserialize;

use super::place::Placement;
use super::timeline::seconds;
use super::{ScenarioError, within};
use crate::plan::{BlockPlan, VotePlan};
use rhizome_mesh::votes::{MAX_COMMITTEE, MAX_VOTE_LEN};
use rhizome_mesh::{Roster, Standing};

/// Whom votes go to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Addressee {
    /// All other members.
    All,
    /// The producer of the first block that is not yet due, or at the end of the last.
    NextLeader,
}

/// Votes that clients send, for as long as blocks are published.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Votes {
    /// The selection of nodes that send, as far as they are honest members.
    pub senders: String,
    /// Whom they send to.
    pub to: Addressee,
    /// The bytes in each vote.
    pub size: usize,
    /// The time from the first block to the first vote.
    pub after_s: f64,
    /// The time from each vote to the next.
    pub interval_s: f64,
    /// If set, the run fails unless 99 % arrive within their one-way delay plus this.
    pub p99_ms: Option<f64>,
}

impl Default for Votes {
    fn default() -> Self {
        Self {
            senders: "all".into(),
            to: Addressee::All,
            size: 200,
            after_s: 0.0,
            interval_s: 0.5,
            p99_ms: None,
        }
    }
}

impl Votes {
    pub(super) fn resolve(
        &self,
        blocks: &[BlockPlan],
        placement: &Placement,
    ) -> Result<VotePlan, ScenarioError> {
        let members = placement.nodes.iter().filter(|node| node.standing != Standing::Follower);
        let most = if self.to == Addressee::All { MAX_COMMITTEE } else { Roster::MAX_MEMBERS };
        within("with these votes, the number of members", members.count(), 2..=most)?;
        let name = "the votes' after_s";
        let first = blocks[0].at + seconds(name, within(name, self.after_s, 0.0..=1.0)?)?;
        let name = "the votes' interval_s";
        let interval = seconds(name, within(name, self.interval_s, 0.005..=3600.0)?)?;
        let mut senders = placement.select_some(&self.senders)?;
        senders.retain(|&node| placement.nodes[node as usize].is_voter());
        // The last block has a second to travel.
        let span_s = (blocks[blocks.len() - 1].at - blocks[0].at).as_secs_f64() + 1.0;
        let mut plan = VotePlan {
            senders,
            addressees: [].into(),
            size: within("the votes' size", self.size, 4..=MAX_VOTE_LEN)?,
            first,
            interval,
            last: (span_s / self.interval_s).ceil() as u32,
            p99_ms: self
                .p99_ms
                .map(|ms| within("the votes' p99_ms", ms, 1.0..=5000.0))
                .transpose()?,
        };
        if self.to == Addressee::NextLeader {
            let next_leader = |at| {
                let due = blocks.partition_point(|block| block.at <= at);
                blocks[due.min(blocks.len() - 1)].producer
            };
            plan.addressees = (0..).map_while(|number| plan.at(number)).map(next_leader).collect();
        }
        Ok(plan)
    }
}
