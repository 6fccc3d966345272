//! What the mesh reports only once, from then until a writer takes it.
//!
//! A refused block can be fetched again, but nothing would bring back a refused gap or cut-off. So
//! the backlog refuses none, however long the disk hangs or fails, and is bounded in other ways:
//!
//! - cut-offs by the roster, and prunings by the blocks on disk;
//! - evidence by what the store would keep of each producer, and disputes by a fixed number;
//! - gaps and skips, of which a hostile producer can cause any number, by merging neighbours into
//!   wider gaps. A gap may cover heights that had no block, and a block that turns up in one is
//!   still delivered, so a client is told too much and never too little.

use std::collections::VecDeque;

use tracing::warn;

use crate::sans_io::Note;
use crate::store::{EVIDENCE_PER_PRODUCER, Evidence};

/// Several times what a node reports when it returns after a whole window, which stays exact.
const MAX_RANGES: usize = 1024;

#[derive(Default)]
pub struct Backlog {
    notes: VecDeque<Note>,
    /// How many of the notes are gaps and skips.
    ranges: usize,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.notes.is_empty()
    }

    pub fn push(&mut self, note: Note) {
        match &note {
            Note::Gap { .. } | Note::Skipped { .. } => self.ranges += 1,
            // It lets go of everything below it, and so does the work of the earlier ones.
            Note::Prune { height } => self
                .notes
                .retain(|it| !matches!(it, Note::Prune { height: lower } if lower <= height)),
            Note::Evidence(Evidence { producer, .. }) => {
                let is_alike =
                    |it: &&Note| matches!(it, Note::Evidence(it) if it.producer == *producer);
                if self.notes.iter().filter(is_alike).count() >= EVIDENCE_PER_PRODUCER {
                    return;
                }
            }
            Note::Disputed { .. } => {
                let disputes = self.notes.iter().filter(|it| matches!(it, Note::Disputed { .. }));
                if disputes.count() >= MAX_RANGES {
                    return;
                }
            }
            Note::CutOff(_) => {}
        }
        self.notes.push_back(note);
        if self.ranges > MAX_RANGES {
            self.merge_ranges();
        }
    }

    pub fn take(&mut self) -> VecDeque<Note> {
        std::mem::take(self).notes
    }

    /// Halves the ranges by closing the narrower half of the spaces between them. They go to the
    /// front, because a gap must be on disk before a pruning that came after it.
    fn merge_ranges(&mut self) {
        let mut ranges = Vec::with_capacity(self.ranges);
        self.notes.retain(|note| {
            let (Note::Gap { from, to } | Note::Skipped { from, to }) = note else { return true };
            ranges.push((*from, *to));
            false
        });
        ranges.sort_unstable();
        let space = |low: &(u64, u64), high: &(u64, u64)| high.0.saturating_sub(low.1);
        let mut spaces: Vec<_> = ranges.windows(2).map(|pair| space(&pair[0], &pair[1])).collect();
        let median = *spaces.select_nth_unstable(MAX_RANGES / 2).1;
        ranges.dedup_by(|high, low| {
            let is_near = space(low, high) <= median;
            if is_near {
                low.1 = low.1.max(high.1);
            }
            is_near
        });
        warn!(left = ranges.len(), "the disk is far behind, so gaps and skips are merged");
        self.ranges = ranges.len();
        ranges
            .into_iter()
            .rev()
            .for_each(|(from, to)| self.notes.push_front(Note::Gap { from, to }));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pruned(height: u64) -> Note {
        Note::Prune { height }
    }

    #[test]
    fn notes_come_out_as_they_went_in_while_there_is_room() {
        let range = |at: u64| match at % 2 {
            0 => Note::Gap { from: at, to: at },
            _ => Note::Skipped { from: at, to: at },
        };
        let notes = || (1..=MAX_RANGES as u64).rev().map(range).chain([pruned(1)]);
        let mut backlog = Backlog::default();
        for _ in 0..2 {
            notes().for_each(|note| backlog.push(note));
            assert_eq!(backlog.take(), VecDeque::from_iter(notes()));
        }
    }

    #[test]
    fn a_flood_of_ranges_takes_bounded_room_and_every_height_stays_reported() {
        let far = 1 << 60;
        let starts = || (1..20_000).flat_map(|step: u64| [step * step, far + step * 7 % 9973 * 50]);
        let mut backlog = Backlog::default();
        backlog.push(pruned(1));
        for from in starts() {
            let to = from + from % 90;
            backlog.push(if from < far {
                Note::Gap { from, to }
            } else {
                Note::Skipped { from, to }
            });
            assert!(backlog.notes.len() <= MAX_RANGES + 1);
        }
        let notes = backlog.take();
        let reports = |low: u64, high: u64| {
            notes.iter().any(|note| match *note {
                Note::Gap { from, to } => from <= low && high <= to,
                Note::Skipped { from, to } => (from, to) == (low, high),
                _ => false,
            })
        };
        assert!(starts().all(|from| reports(from, from + from % 90)));
        assert!(!reports(far / 2, far / 2), "the widest space is the last to be closed");
        assert!(notes[0] != pruned(1) && notes.contains(&pruned(1)));
    }

    #[test]
    fn a_pruning_replaces_the_earlier_ones_below_it() {
        let mut backlog = Backlog::default();
        [1, 2, 9, 3, 4].into_iter().for_each(|height| backlog.push(pruned(height)));
        assert_eq!(backlog.take(), [pruned(9), pruned(4)]);
    }

    #[test]
    fn evidence_is_bounded_for_each_producer() {
        let against = |producer, height| {
            let (first, second) = ("one".into(), "two".into());
            Note::Evidence(Evidence { producer: [producer; 32].into(), height, first, second })
        };
        let mut backlog = Backlog::default();
        (1..1000).for_each(|height| backlog.push(against(1, height)));
        backlog.push(against(2, 1000));
        let notes = backlog.take();
        assert_eq!(notes.len(), EVIDENCE_PER_PRODUCER + 1);
        assert_eq!(notes.back(), Some(&against(2, 1000)));
    }
}
