//! The client beside every node, in the part that gives the position.

use std::ops::Range;
use std::time::Duration;

use super::store::Store;
use crate::network::Sides;
use crate::plan::{Action, BlockPlan, NodeId, Plan, Role};
use crate::position::Source;

/// A client that has lost its majority goes on publishing for this long.
const PATIENCE: Duration = Duration::from_secs(4);
/// A client that replays blocks is abreast again once it is this many heights from the position.
const ABREAST: u64 = 1;

pub(super) struct Consensus {
    node: NodeId,
    source: Source,
    /// When the node has no majority of the roster in reach, so that its position stands still.
    minorities: Vec<Range<Duration>>,
    /// It has only just started or resumed until then.
    lost_until: Duration,
    /// The last position that it gave.
    position: u64,
    /// It has missed some heights, by a restart or in a minority.
    is_behind: bool,
}

impl Consensus {
    pub fn new(plan: &Plan, node: NodeId) -> Self {
        let source = match plan.position.source {
            Source::Client | Source::Consensus if !plan.node(node).is_told_position => Source::None,
            // An attacker knows where the chain is.
            Source::Consensus if plan.node(node).role != Role::Honest => Source::Client,
            source => source,
        };
        let minorities =
            if source == Source::Consensus { minorities(plan, node) } else { Vec::new() };
        Self { node, source, minorities, lost_until: Duration::ZERO, position: 0, is_behind: false }
    }

    /// Whether the client lets a turn pass, because it has long been without a majority.
    pub fn misses(&self, block: &BlockPlan) -> bool {
        self.minorities.iter().any(|time| (time.start + PATIENCE..time.end).contains(&block.at))
    }

    pub fn restart(&mut self, at: Duration, plan: &Plan) {
        self.position = 0;
        self.resume(at, plan);
    }

    pub fn resume(&mut self, at: Duration, plan: &Plan) {
        (self.lost_until, self.is_behind) = (at + plan.position.lost_for, true);
    }

    /// The client publishes a block, which it would not do without knowing where the chain is.
    pub fn lead(&mut self, block: &BlockPlan) {
        if self.source == Source::Consensus {
            self.position = self.position.max(block.height - 1);
        }
    }

    /// What the client tells its node, if anything.
    pub fn position(&mut self, at: Duration, plan: &Plan, store: &Store) -> Option<u64> {
        let reached = || plan.position.told(&plan.blocks, self.node, at);
        match self.source {
            Source::None | Source::Clock => None,
            Source::Client => (at >= self.lost_until).then(reached),
            Source::Consensus => {
                if self.minorities.iter().any(|time| time.contains(&at)) {
                    self.is_behind = true;
                } else if at >= self.lost_until {
                    self.advance(reached(), store);
                }
                Some(self.position)
            }
        }
    }

    /// Every second client needs the blocks to make up for missed heights. The others leap.
    fn advance(&mut self, mut reached: u64, store: &Store) {
        if self.is_behind && self.node.is_multiple_of(2) {
            let ledger = store.ledger();
            let delivered = |&height: &u64| height <= reached && ledger.delivered(height).is_some();
            let replayed = ledger.heights().filter(delivered).max().unwrap_or(0).max(self.position);
            self.is_behind = replayed + ABREAST < reached;
            reached = if self.is_behind { replayed } else { reached };
        }
        self.position = self.position.max(reached);
    }
}

/// The times at which at most half of all nodes run and have a link with this one, itself included.
fn minorities(plan: &Plan, node: NodeId) -> Vec<Range<Duration>> {
    let cuts = plan.partitions.iter().flat_map(|cut| [cut.during.start, cut.during.end]);
    let mut changes = Vec::from_iter(cuts.chain(plan.steps.iter().map(|step| step.at)));
    changes.sort_unstable();
    let mut minorities = Vec::<Range<Duration>>::new();
    for (index, &at) in changes.iter().enumerate() {
        let mut runs = vec![true; plan.nodes.len()];
        for step in plan.steps.iter().filter(|step| step.at <= at && step.node != node) {
            match step.action {
                Action::Stop(_) | Action::Pause => runs[step.node as usize] = false,
                Action::Start(_) | Action::Resume => runs[step.node as usize] = true,
                Action::SaveDisk => {}
            }
        }
        let cut = plan.partitions.iter().find(|cut| cut.during.contains(&at));
        let sides = cut.map(|cut| Sides::new(&cut.sides, cut.one_way));
        let is_apart = |other| sides.as_ref().is_some_and(|sides| sides.keep_apart(node, other));
        let in_reach = plan.ids().filter(|&other| runs[other as usize] && !is_apart(other));
        if 2 * in_reach.count() <= plan.nodes.len() {
            let start = minorities.pop_if(|last| last.end == at).map_or(at, |last| last.start);
            minorities.push(start..changes.get(index + 1).copied().unwrap_or(Duration::MAX));
        }
    }
    minorities
}
