//! The blocks that nodes keep below the window while they are young. The limits are those of the manual's
//! `retain_seconds`, on a disk that has room for them. No record tells of a smaller one.

use std::collections::{BTreeMap, BTreeSet};

use super::history::SECOND;
use super::watermark::Retention;
use crate::record::{Fact, Outcome, Record};

const MOST_BLOCKS: usize = 8192;
/// The tail has the bytes of a window and so many more blocks.
const SPARE_BLOCKS: u64 = 30;
/// Each of those counts as this large, whatever the roster's largest block is.
const BLOCK_BYTES: u64 = 8 << 20;

/// Which blocks are young, and have room.
#[derive(Default)]
pub(super) struct Tail {
    /// What the tail and the window may take together.
    most_bytes: u64,
    /// The earliest time at which each height's block may be too old, or have too much above it.
    young_until: BTreeMap<u64, u64>,
}

/// What a block takes of the tail's bytes, with its manifests.
fn disk_bytes(size: u64) -> u64 {
    size / 16 * 17
}

impl Tail {
    /// No node lists a block before its first call begins, so age and bytes are counted from then.
    pub(super) fn new(records: &[Record], window: &Retention) -> Self {
        let run = records.iter().find_map(|record| match record.fact {
            Fact::Run { retain_blocks, retain_seconds, .. } => {
                Some((retain_blocks as u64, u64::from(retain_seconds) * SECOND))
            }
            _ => None,
        });
        let Some((retain_blocks, keep_for @ 1..)) = run else { return Self::default() };
        let most_bytes = retain_blocks.saturating_add(SPARE_BLOCKS).saturating_mul(BLOCK_BYTES);
        let mut young_until = BTreeMap::new();
        let (mut fitting, mut bytes, mut crowded_out) = (BTreeSet::new(), 0, None);
        for &Record { at_us: at, ref fact } in records {
            let &Fact::Published { height, size, hash, outcome, .. } = fact else { continue };
            if outcome == Outcome::Refused
                || Some(height) <= crowded_out
                || !fitting.insert((height, size, hash))
            {
                continue;
            }
            bytes += disk_bytes(size);
            // The tail reopens no height, so a block that is signed below the window may come too late.
            let until = if window.keeps(height, at) { at + keep_for } else { at };
            young_until.entry(height).or_insert(until);
            while (bytes > most_bytes || fitting.len() > MOST_BLOCKS)
                && let Some((height, size, _)) = fitting.pop_first()
            {
                (bytes, crowded_out) = (bytes - disk_bytes(size), Some(height));
                young_until.entry(height).and_modify(|until| *until = at.min(*until));
            }
        }
        Self { most_bytes, young_until }
    }

    /// Whether a height's block is young at a time, and fits together with all that was signed above it.
    pub(super) fn keeps(&self, height: u64, at: u64) -> bool {
        self.young_until.get(&height).is_some_and(|&until| at < until)
    }

    /// The highest of these blocks, given by falling height with their sizes, for which the tail has no room.
    pub(super) fn overflow(&self, blocks: impl Iterator<Item = (u64, u64)>) -> Option<u64> {
        let mut bytes = 0;
        blocks.enumerate().find_map(|(above, (height, size))| {
            bytes += disk_bytes(size);
            (bytes > self.most_bytes || above >= MOST_BLOCKS).then_some(height)
        })
    }
}
