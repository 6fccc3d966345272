//! The inventory and backlist frames: which heights a node knows of, so that others can tell what they missed.

use std::ops::RangeInclusive;

use bytes::{Buf, BufMut};

use super::Malformed;
use crate::names::Height;

/// The most heights that one frame names.
pub const MAX_HEIGHTS: usize = 280;
/// The most bytes that a frame spends on its runs of consecutive heights, so that it fits the
/// smallest MTU.
const MAX_RUN_BYTES: usize = 1091;
/// The most bytes that one run takes.
const LONGEST_RUN: usize = 10;
/// A node that leaves heights out of its inventory lists at least this many, if they fit.
const FULL: usize = 224;

/// Heights that a node has signed headers for. It is a hint: only a header proves a height.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// The sender has learnt from its own neighbours how far the mesh has got.
    pub synced: bool,
    /// The sender's watermark is below all its heights, so it has not pruned every lower one.
    pub is_filling: bool,
    /// The position that the sender goes by. It moves no other node's.
    pub position: Option<Height>,
    /// Each height, newest first, and whether the sender holds the whole block.
    pub heights: Vec<(Height, bool)>,
}

impl Inventory {
    pub(super) fn parse(rest: &mut &[u8]) -> Result<Inventory, Malformed> {
        let flags = rest.try_get_u8()?;
        let (synced, is_filling) = (flags & 1 != 0, flags & 4 != 0);
        let position = (flags & 2 != 0).then(|| rest.try_get_u64().map(Height)).transpose()?;
        Ok(Inventory { synced, is_filling, position, heights: parse_runs(rest)? })
    }

    /// The oldest heights are left out if they are too scattered for one frame.
    pub(super) fn write(&self, out: &mut Vec<u8>) {
        let flags = [self.synced, self.position.is_some(), self.is_filling].map(u8::from);
        out.put_u8(flags[0] | flags[1] << 1 | flags[2] << 2);
        if let Some(position) = self.position {
            out.put_u64(position.0);
        }
        write_runs(&self.heights, out);
    }

    /// Whether the sender holds the whole block at this height.
    pub fn holds(&self, height: Height) -> bool {
        find(&self.heights, height) == Some(true)
    }

    /// Whether the sender may have heights that did not fit. If so, it sends its [`Backlist`] too.
    pub fn is_full(&self) -> bool {
        self.heights.len() >= FULL || run_bytes(&self.heights) + LONGEST_RUN > MAX_RUN_BYTES
    }
}

/// All the heights of one range that a node has signed headers for. It is a hint, like an inventory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Backlist {
    /// The heights that this frame speaks of.
    pub range: RangeInclusive<Height>,
    /// Each height, newest first, and whether the sender holds the whole block.
    pub heights: Vec<(Height, bool)>,
}

impl Backlist {
    /// Where a round of pages begins. No block has the height 0, so that can tell what [`Inventory::is_filling`] does.
    pub fn first_height(is_filling: bool) -> Height {
        Height(is_filling.into())
    }

    /// Whether the sender was filling, if this page begins a round.
    pub fn is_filling(&self) -> Option<bool> {
        [false, true].into_iter().find(|&flag| *self.range.start() == Self::first_height(flag))
    }

    /// As many of the heights from `first` on as fit one frame. They are given lowest first.
    pub fn fitting(first: Height, all: impl Iterator<Item = (Height, bool)>) -> Backlist {
        let mut heights: Vec<_> = all.take(MAX_HEIGHTS + 1).collect();
        heights.reverse();
        let (mut last, mut rest) = (Height::MAX, &heights[..]);
        // The range takes the place of one run.
        while rest.len() > MAX_HEIGHTS || run_bytes(rest) + LONGEST_RUN > MAX_RUN_BYTES {
            (last, rest) = (rest[0].0.below(), &rest[1..]);
        }
        Backlist { range: first..=last, heights: rest.to_vec() }
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Result<Backlist, Malformed> {
        let range = Height(rest.try_get_u64()?)..=Height(rest.try_get_u64()?);
        let heights = parse_runs(rest)?;
        let is_sound = !range.is_empty()
            && heights.iter().all(|(height, _)| range.contains(height))
            && run_bytes(&heights) <= MAX_RUN_BYTES;
        is_sound.then_some(Backlist { range, heights }).ok_or(Malformed)
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u64(self.range.start().0);
        out.put_u64(self.range.end().0);
        write_runs(&self.heights, out);
    }
}

/// Whether a height is held, if it is among these, which go newest first.
pub fn find(heights: &[(Height, bool)], height: Height) -> Option<bool> {
    heights.binary_search_by(|entry| height.cmp(&entry.0)).ok().map(|index| heights[index].1)
}

fn parse_runs(rest: &mut &[u8]) -> Result<Vec<(Height, bool)>, Malformed> {
    let mut heights = Vec::new();
    let mut above = 0u64;
    while !rest.is_empty() {
        let run = rest.try_get_u8()?;
        let width = usize::from(rest.try_get_u8()?);
        if !(1..=8).contains(&width) {
            return Err(Malformed);
        }
        let mut height = above.wrapping_sub(rest.try_get_uint(width)?);
        for _ in 0..=run & 0x7f {
            if height == 0 || (above != 0 && height >= above) || heights.len() == MAX_HEIGHTS {
                return Err(Malformed);
            }
            heights.push((Height(height), run & 0x80 != 0));
            (above, height) = (height, height - 1);
        }
    }
    Ok(heights)
}

fn write_runs(heights: &[(Height, bool)], out: &mut Vec<u8>) {
    let limit = out.len() + MAX_RUN_BYTES;
    for (head, width, step) in runs(heights) {
        if out.len() + 2 + width > limit {
            break;
        }
        out.put_u8(head);
        out.put_u8(width as u8);
        out.put_uint(step, width);
    }
}

fn run_bytes(heights: &[(Height, bool)]) -> usize {
    runs(heights).map(|(_, width, _)| 2 + width).sum()
}

/// For each run of consecutive heights: its first byte, and the width and value of its distance
/// below the run before.
fn runs(heights: &[(Height, bool)]) -> impl Iterator<Item = (u8, usize, u64)> {
    let runs = heights.chunk_by(|a, b| a.0.below() == b.0 && a.1 == b.1);
    runs.flat_map(|run| run.chunks(128)).scan(0u64, |above, run| {
        let (newest, held) = run[0];
        let step = std::mem::replace(above, run[run.len() - 1].0.0).wrapping_sub(newest.0);
        let width = (step.max(1).ilog2() / 8 + 1) as usize;
        Some(((run.len() - 1) as u8 | u8::from(held) << 7, width, step))
    })
}
