//! The watermark rises only by a node's retention and position. A delivered block stays readable
//! until it passes. A height that it passes undelivered gives one `gap`. A `gap` and a 410 are final.
//!
//! The checker never takes a node's word for its watermark. It works out from what was signed and
//! from the position how high any node's may be: see [`Retention`], and the [tail](super::tail) below it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use super::catch_up;
use super::history::{History, SECOND};
use crate::plan::NodeId;
use crate::record::{Answer, Fact, Record};

/// Which heights are in every node's window.
#[derive(Default)]
pub(super) struct Retention {
    /// The highest watermark that any node may have, from each time on.
    watermarks: Vec<(u64, u64)>,
    /// When each height took its place in the window.
    places: BTreeMap<u64, u64>,
}

impl Retention {
    /// A height takes one of `retain_blocks` places once anybody has signed a header for it and the
    /// position, if there is one, has reached it.
    pub(super) fn new(records: &[Record], retain_blocks: usize) -> Self {
        let has_position = records.iter().any(|record| matches!(record.fact, Fact::Reached { .. }));
        let mut position = if has_position { 0 } else { u64::MAX };
        let (mut early, mut kept, mut retention) =
            (BTreeSet::new(), BTreeSet::new(), Self::default());
        for record in records {
            match record.fact {
                Fact::Reached { height } => position = position.max(height),
                ref fact => early.extend(fact.signed_height()),
            }
            for height in early.extract_if(..=position, |_| true) {
                retention.places.entry(height).or_insert(record.at_us);
                kept.insert(height);
                if kept.len() > retain_blocks {
                    kept.pop_first();
                }
                let oldest = kept.first().filter(|_| kept.len() == retain_blocks);
                retention.watermarks.extend(oldest.map(|&oldest| (record.at_us, oldest)));
            }
        }
        retention
    }

    /// Whether a height has taken its place in the window by a time.
    pub(super) fn counts(&self, height: u64, at: u64) -> bool {
        self.places.get(&height).is_some_and(|&since| since <= at)
    }

    /// Whether every node must still keep or fetch a height at a time.
    pub(super) fn keeps(&self, height: u64, at: u64) -> bool {
        let steps = &self.watermarks[..self.watermarks.partition_point(|&(from, _)| from <= at)];
        steps.last().is_none_or(|&(_, watermark)| height >= watermark)
    }
}

/// What one disk of one node has told its client.
#[derive(Default)]
struct Told {
    /// When each height was first seen delivered.
    delivered: BTreeMap<u64, u64>,
    gaps: Vec<RangeInclusive<u64>>,
    /// How many of the gaps are from earlier readings of the log, which a later one repeats.
    earlier_gaps: usize,
    /// Each 410: its height, and when the client had it.
    gone: Vec<(u64, u64)>,
    /// The node has started with another disk, which the next reading will be of.
    is_replaced: bool,
}

/// The first false statement of each node. `catch-up` looks for the gaps that were not reported.
pub(super) fn breaches(history: &History) -> Vec<String> {
    let (mut disks, mut breaches) = (BTreeMap::<NodeId, Told>::new(), BTreeMap::new());
    for &Record { at_us: at, ref fact } in history.records {
        let (Fact::Started { node, .. }
        | Fact::LogOpened { node, .. }
        | Fact::Delivered { node, .. }
        | Fact::Gap { node, .. }
        | Fact::Fetched { node, .. }) = *fact
        else {
            continue;
        };
        let told = disks.entry(node).or_default();
        let breach = match *fact {
            Fact::Delivered { height, .. } => told.add_delivery(height, at),
            Fact::Gap { from, to, .. } => told.add_gap(history, node, from..=to, at),
            Fact::Fetched { height, took_us, answer, .. } if !told.is_replaced => {
                let is_excused = || may_fail(history, node, height, at + took_us);
                let is_kept = history.must_keep(node, height, at + took_us);
                told.add_answer(height, at..=at + took_us, answer, is_kept, is_excused)
            }
            Fact::Started { disk, .. } => {
                told.is_replaced |= disk.forgets();
                None
            }
            Fact::LogOpened { .. } => {
                told.reopen();
                None
            }
            _ => None,
        };
        if let Some(breach) = breach.filter(|_| history.is_honest(node)) {
            let when = history.when(at);
            breaches.entry(node).or_insert_with(|| format!("node {node} {breach} at {when}"));
        }
    }
    breaches.into_values().collect()
}

/// Whether the node was stopping as it answered, or a block's file may have been damaged and the node
/// has not had a holder in reach for the time of a catch-up since.
fn may_fail(history: &History, id: NodeId, height: u64, at: u64) -> bool {
    let published = history.blocks.get(&height).map_or(0, |block| block.first().at);
    let node = &history.nodes[&id];
    let to_repair = at.saturating_sub(catch_up::DEADLINE)..at;
    let is_overdue = || {
        history.must_keep(id, height, at)
            && history
                .established(height)
                .is_some_and(|call| history.has_holder(id, height, call, &to_repair))
    };
    (node.was_damaged(published..=at) && !is_overdue()) || !node.runs(&(at..at + SECOND))
}

impl Told {
    fn reopen(&mut self) {
        if self.is_replaced {
            *self = Self::default();
        }
        self.earlier_gaps = self.gaps.len();
    }

    fn add_delivery(&mut self, height: u64, at: u64) -> Option<String> {
        self.delivered.entry(height).or_insert(at);
        let is_gap = self.gaps.iter().any(|gap| gap.contains(&height));
        is_gap.then(|| format!("delivered block {height} after calling it a gap"))
    }

    fn add_gap(
        &mut self,
        history: &History,
        id: NodeId,
        gap: RangeInclusive<u64>,
        at: u64,
    ) -> Option<String> {
        let (from, to) = (*gap.start(), *gap.end());
        let mut this_reading = self.gaps[self.earlier_gaps..].iter();
        let repeated = this_reading.find(|other| from <= *other.end() && *other.start() <= to);
        let repeated = repeated.map(|other| from.max(*other.start()));
        let delivered = self.delivered.range(from..).next().filter(|(height, _)| **height <= to);
        self.gaps.push(gap);
        let blocks = history.blocks.range(from..).map(|(&height, _)| height);
        let mut heights = [to].into_iter().chain(blocks.take_while(|&height| height < to));
        if let Some(height) = heights.find(|&height| history.must_keep(id, height, at)) {
            Some(format!("called height {height} a gap while it had to fetch it"))
        } else if let Some((height, _)) = delivered {
            Some(format!("called block {height} a gap after delivering it"))
        } else {
            repeated.map(|height| format!("called height {height} a gap twice"))
        }
    }

    fn add_answer(
        &mut self,
        height: u64,
        call: RangeInclusive<u64>,
        answer: Answer,
        is_kept: bool,
        is_excused: impl Fn() -> bool,
    ) -> Option<String> {
        let (asked, answered) = call.into_inner();
        let is_delivered = self.delivered.get(&height).is_some_and(|&seen| seen <= asked);
        let is_gone = || self.gone.iter().any(|&(gone, since)| height <= gone && since < asked);
        match answer {
            Answer::Error(410) => {
                self.gone.push((height, answered));
                is_kept.then(|| format!("answered 410 for block {height} while it had to keep it"))
            }
            Answer::Bytes(_) if is_gone() => Some(format!("served block {height} after a 410")),
            Answer::Error(404) if is_gone() => {
                Some(format!("answered 404 for block {height} after a 410"))
            }
            Answer::Error(status)
                if is_delivered && (is_kept || status == 404) && !is_excused() =>
            {
                Some(format!("answered {status} for block {height}, which it had delivered,"))
            }
            Answer::Bytes(_) | Answer::Error(_) | Answer::Nothing => None,
        }
    }
}
