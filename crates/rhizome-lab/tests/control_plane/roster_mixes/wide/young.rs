//! Chains that outrun the window within a second, so that only the time for which nodes keep blocks saves those who
//! are away. Such a history is held to two more promises, since none of its witnesses is faulty:
//!
//! 1. No node prunes a confirmed block while it is young.
//! 2. Once all is whole, every node delivers each that is young yet.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_mesh::{BlockName, Height, Time};

use super::Trouble;
use crate::roster_mixes::kind::{Nodes, one};
use crate::roster_mixes::story::Story;
use crate::roster_mixes::{Breach, Judged, Seen};

/// The default, which these histories also give to short windows.
pub const RETAIN_SECONDS: u32 = 120;
/// A rush gives producers so many blocks between two looks, which is 200 a second.
const BLOCKS_A_LOOK: usize = 4;
const LOOKS: [usize; 3] = [20, 60, 120];
const DELIVERED_WITHIN_MS: u64 = 30_000;

#[derive(Default)]
pub struct Ages {
    /// When each height was last seen without a signed header. No node has listed it earlier.
    unsigned_at: BTreeMap<u64, Time>,
    headers: usize,
    looked_at: Option<Time>,
}

impl Story {
    /// While the chain rushes on, some nodes that the quorum can spare are paused, stopped or cut off.
    pub(super) fn rush(&mut self) -> Judged {
        let Some(newest) = self.newest().cloned() else { return Ok(()) };
        let staying = self.bare_quorum(&newest.weights, &self.producers | &self.cast.sentries);
        self.live().into_iter().for_each(|node| self.start(node));
        self.split(&Nodes::new());
        self.run(2000)?;
        let away = &self.running() - &staying;
        match self.dice.random_range(0..3) {
            0 => away.iter().for_each(|&node| self.pause(node)),
            1 => away.iter().for_each(|&node| self.stop(node)),
            _ => self.split(&away),
        }
        for _ in 0..*LOOKS.choose(&mut self.dice).expect("a length") {
            for _ in 0..BLOCKS_A_LOOK {
                let height = self.top() + 1;
                let producers = self.producers_of(height);
                if let Some(node) = one(&mut self.dice, producers) {
                    self.put(node, height);
                }
            }
            self.run(1)?;
        }
        let missed = away.iter().map(|&node| self.lacked_below_window(node)).sum::<usize>();
        self.tally.add(Seen::BlocksMissedBeyondWindows, missed);
        self.split(&Nodes::new());
        away.into_iter().for_each(|node| self.start(node));
        Ok(())
    }

    fn lacked_below_window(&self, node: usize) -> usize {
        let delivered = &self.net.nodes[node].disk.delivered;
        let old = self.confirmed.keys().take_while(|&&height| self.has_left_window(node, height));
        old.filter(|height| !delivered.contains_key(height)).count()
    }

    /// Checks that no watermark has passed a young block.
    pub(super) fn check_youth(&mut self) {
        if !self.has(Trouble::Rushes) {
            return;
        }
        let ages = &mut self.wide.ages;
        let before = ages.looked_at.replace(self.net.now).unwrap_or(Time::ZERO);
        for header in &self.net.signed[ages.headers..] {
            ages.unsigned_at.entry(header.height().0).or_insert(before);
        }
        ages.headers = self.net.signed.len();
        let Some(oldest) = self.young_for(Duration::ZERO).next() else { return };
        for node in Vec::from_iter(self.cast.honest()) {
            let (floor, height) = (self.net.nodes[node].disk.floor, oldest.height.0);
            let details = || format!("{node} up to {floor}, and {height} is young");
            self.note(Breach::PrunedYoung.unless(floor < height, details));
        }
    }

    /// Demands each block that will be young until the wait is over.
    pub fn demand_young_blocks(&mut self) -> Judged {
        if !self.has(Trouble::Rushes) {
            return Ok(());
        }
        let owed = Vec::from_iter(self.young_for(Duration::from_millis(DELIVERED_WITHIN_MS)));
        let lacking = |story: &Story| {
            story.running().into_iter().find_map(|node| {
                let delivered = &story.net.nodes[node].disk.delivered;
                let lacks = |name: &&BlockName| {
                    !delivered.contains_key(&name.height.0) && !story.has_waived(node, **name)
                };
                Some((node, owed.iter().find(lacks)?.height.0))
            })
        };
        self.run_until(DELIVERED_WITHIN_MS, |story| lacking(story).is_none())?;
        let Some((node, height)) = lacking(self) else { return Ok(()) };
        Err((Breach::YoungUndelivered, format!("{node} lacks {height} of {}", self.top())))
    }

    /// The confirmed blocks that stay young for so much longer, oldest first.
    fn young_for(&self, time: Duration) -> impl Iterator<Item = BlockName> {
        let born_after = self.net.now + time - Duration::from_secs(RETAIN_SECONDS.into());
        let unsigned_at = &self.wide.ages.unsigned_at;
        // The watermark follows the oldest block, so a late one below that is not safe.
        let last_old =
            unsigned_at.iter().rev().find(|&(_, &at)| at <= born_after && born_after > Time::ZERO);
        let from = last_old.map_or(0, |(&height, _)| height + 1);
        self.confirmed
            .range(from..)
            .map(|(&height, block)| BlockName { height: Height(height), hash: block.hash })
    }
}
