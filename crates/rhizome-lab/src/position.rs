//! The consensus that the lab stands in for: what it tells each node of where the chain is.
//!
//! It keeps to the plan. It reaches a height at the moment that the next block is due, whether or not
//! that height's block has come, as a consensus does whose leaders time out.

use std::num::NonZeroU64;
use std::time::Duration;

use rhizome_mesh::SlotClock;
use serde::Deserialize;

use crate::terms::{BlockPlan, NodeId};

/// How long after the last block the consensus reaches its height.
const LAST_TURN: Duration = Duration::from_secs(2);
/// The devnet writes its roster, and so sets its clock, up to this long before the run begins.
const CLOCK_LEAD: Duration = Duration::from_millis(500);

/// Who gives a node the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Source {
    /// Nobody, so the producers are trusted.
    None,
    /// Its client.
    Client,
    /// Its client, which stands still while it has no majority in reach, and restarts at 0. Every second
    /// client then needs the blocks to get on. The devnet plays this as `Client`.
    Consensus,
    /// Its clock, with one slot for each block.
    Clock,
}

impl Source {
    /// Whether clients give the position.
    pub fn is_client(self) -> bool {
        matches!(self, Self::Client | Self::Consensus)
    }
}

/// What a client has told one process of its node. Its consensus enters every height, but it may report them in batches.
#[derive(Clone, Copy, Debug, Default)]
pub struct Reports {
    highest: u64,
}

impl Reports {
    /// A client that is further behind syncs from a checkpoint, and knows nothing of the heights before.
    const LONGEST_BATCH: u64 = 64;

    /// The `from` that goes with the next position.
    pub fn first_of_batch(&mut self, height: u64) -> u64 {
        let rise = height.saturating_sub(self.highest);
        self.highest += rise;
        if (1..=Self::LONGEST_BATCH).contains(&rise) { height - (rise - 1) } else { height }
    }
}

/// How the nodes of a run get the position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PositionPlan {
    /// Who gives it.
    pub source: Source,
    /// Each node learns it up to this much late. Clocks are up to this far apart.
    pub skew: Duration,
    /// How long after a restart or a pause a client takes to know it again.
    pub lost_for: Duration,
    /// The roster's horizon.
    pub horizon: NonZeroU64,
}

impl PositionPlan {
    /// What a node's client says at a time of the run, if it is abreast of the others.
    pub fn told(&self, blocks: &[BlockPlan], node: NodeId, at: Duration) -> u64 {
        let at = at.saturating_sub(self.lag(node));
        let due = blocks.partition_point(|block| block.at <= at);
        let is_over = blocks.last().is_some_and(|last| at >= last.at + LAST_TURN);
        let reached = &blocks[..due.saturating_sub(usize::from(!is_over))];
        reached.last().map_or(0, |block| block.height)
    }

    /// Each position up to the `end` of a run, and when the first node may have it.
    pub(crate) fn earliest(&self, blocks: &[BlockPlan], end: Duration) -> Vec<(Duration, u64)> {
        if let Some(clock) = self.clock(blocks, Duration::ZERO) {
            let slot_ends = |height| {
                let at = Duration::from_millis(clock.genesis_ms + height * clock.slot_ms.get());
                (at.saturating_sub(self.skew / 2 + CLOCK_LEAD), height)
            };
            return (0..).map(slot_ends).take_while(|&(at, _)| at <= end).collect();
        }
        let times = blocks.iter().map(|block| block.at);
        let times = times.chain(blocks.last().map(|last| last.at + LAST_TURN));
        let heights = [0].into_iter().chain(blocks.iter().map(|block| block.height));
        times.zip(heights).filter(|_| self.source.is_client()).collect()
    }

    /// The roster's clock, if it has one, for a run that starts at a Unix time.
    pub fn clock(&self, blocks: &[BlockPlan], start: Duration) -> Option<SlotClock> {
        let first = blocks.first().filter(|_| self.source == Source::Clock)?;
        let slot = blocks.get(1).map_or(LAST_TURN, |second| second.at - first.at);
        Some(SlotClock {
            genesis_ms: (start + first.at).as_millis() as u64,
            slot_ms: NonZeroU64::new(slot.as_millis() as u64).unwrap_or(NonZeroU64::MIN),
            heights_per_slot: NonZeroU64::MIN,
        })
    }

    /// What a node's clock shows at a true time. As many clocks are fast as slow.
    pub fn clock_reading(&self, node: NodeId, time: Duration) -> Duration {
        (time + self.skew / 2).saturating_sub(self.lag(node))
    }

    /// Multiples of the golden ratio spread any number of nodes evenly over the skew.
    fn lag(&self, node: NodeId) -> Duration {
        self.skew.mul_f64((f64::from(node) * 0.618_033_988_75).fract())
    }
}
