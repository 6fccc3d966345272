//! What the mesh reports only once, from then until a writer takes it.
//!
//! A refused block can be fetched again, but nothing would bring back a refused cut-off. So the
//! backlog refuses none, however long the disk hangs or fails, and is bounded in other ways:
//!
//! - cut-offs by the roster;
//! - confirmations by the window, since a disk that records none takes no new block;
//! - evidence by what the store would keep of each producer;
//! - disputes by a fixed number, and prunings by the window. A pruning does the work of the one before it, except that
//!   it also reports as gaps the heights which that one excluded.

use std::collections::VecDeque;

use rhizome_mesh::EVIDENCE_PER_PRODUCER;

use crate::sans_io::Note;

/// A whole window has several times fewer.
const MAX_DISPUTES: usize = 1024;
/// So many prunings wait besides those of the log's [blocks](Backlog::blocks).
const MAX_PRUNINGS: usize = 1024;

#[derive(Default)]
pub struct Backlog {
    notes: VecDeque<Note>,
    prunings: usize,
    /// The most blocks that the log holds. The mesh prunes once for each skip, and may pass them all in one step.
    pub blocks: usize,
}

impl Backlog {
    pub fn for_blocks(blocks: usize) -> Backlog {
        Backlog { blocks, ..Backlog::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.notes.is_empty()
    }

    pub fn push(&mut self, note: Note) {
        match &note {
            Note::Prune { .. } => {
                let last = self.notes.iter().rposition(|note| matches!(note, Note::Prune { .. }));
                let is_spent = |&last: &usize| {
                    self.prunings == MAX_PRUNINGS + self.blocks
                        || matches!(self.notes[last], Note::Prune { height, last_block } if height == last_block)
                };
                match last.filter(is_spent) {
                    Some(last) => drop(self.notes.remove(last)),
                    None => self.prunings += 1,
                }
            }
            Note::Conflict(conflict) => {
                let culprits = self.notes.iter().filter_map(|queued| match queued {
                    Note::Conflict(queued) => Some(queued.culprit()),
                    _ => None,
                });
                let alike = culprits.clone().filter(|&culprit| culprit == conflict.culprit());
                if culprits.count() >= MAX_DISPUTES && alike.count() >= EVIDENCE_PER_PRODUCER {
                    return;
                }
            }
            Note::Confirmed(_) if self.notes.contains(&note) => return,
            Note::Confirmed(_) | Note::CutOff(_) => {}
        }
        self.notes.push_back(note);
    }

    pub fn take(&mut self) -> VecDeque<Note> {
        std::mem::replace(self, Backlog::for_blocks(self.blocks)).notes
    }
}

#[cfg(test)]
mod tests {
    use rhizome_mesh::fixtures::conflict;

    use super::*;

    fn pruned(height: u64) -> Note {
        Note::Prune { height, last_block: height - 1 }
    }

    #[test]
    fn notes_come_out_as_they_went_in_while_there_is_room() {
        let notes = || (1..=100_000).map(pruned);
        let mut backlog = Backlog::for_blocks(100_000);
        for _ in 0..2 {
            notes().for_each(|note| backlog.push(note));
            assert_eq!(backlog.take(), VecDeque::from_iter(notes()));
        }
    }

    #[test]
    fn a_flood_of_prunings_takes_bounded_room_and_the_last_one_stays() {
        let mut backlog = Backlog::default();
        for height in 1..5000 {
            backlog.push(pruned(height));
            assert!(backlog.notes.len() <= 1024);
            assert_eq!(backlog.notes.back(), Some(&pruned(height)));
        }
    }

    #[test]
    fn evidence_is_bounded_for_each_producer() {
        let against = |producer, height| Note::Conflict(conflict(producer, height, 0));
        let mut backlog = Backlog::default();
        (1..1100).for_each(|height| backlog.push(against(1, height)));
        backlog.push(against(2, 1000));
        let notes = backlog.take();
        assert_eq!(notes.len(), MAX_DISPUTES + 1);
        assert_eq!(notes.back(), Some(&against(2, 1000)));
    }
}
