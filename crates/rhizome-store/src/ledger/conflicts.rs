//! The ledger's disputes and evidence.
//!
//! A conflict takes three records in a row: its two headers, and then the one that clients see. So no `disputed` is
//! durable without its proof.

use rhizome_mesh::{Conflict, Conflicts, Height};

use super::Ledger;
use crate::record::{Fact, Header};

pub(super) const RECORDS: u64 = 3;

impl Ledger {
    /// The facts that keep a conflict, and tell clients of its dispute if they have not been told.
    pub fn conflict(&self, conflict: &Conflict) -> Vec<Fact> {
        let (height, mut facts) = (conflict.height().0, self.quiet_conflict(conflict));
        let disputed = |hashes| Fact::Disputed { height, hashes };
        if let Some(([one, other], last)) = conflict.disputed().zip(facts.last_mut())
            && !self.has(&disputed([one, other]))
            && !self.has(&disputed([other, one]))
        {
            *last = disputed([one, other]);
        }
        facts
    }

    /// The facts that keep a conflict, and give clients no event.
    pub(crate) fn quiet_conflict(&self, conflict: &Conflict) -> Vec<Fact> {
        if self.conflicts.get(&conflict.name()).is_some() {
            return Vec::new();
        }
        let headers = conflict.headers().iter().map(|header| Fact::Conflicting(header.into()));
        headers.chain([Fact::Conflict { height: conflict.height().0 }]).collect()
    }

    /// The conflicts of the window and each producer's first cases, oldest first.
    pub fn conflicts(&self) -> Vec<Conflict> {
        let mut all = Vec::from_iter(self.conflicts.starting_at(Height::ZERO));
        all.sort_unstable_by_key(|&(_, index)| index);
        all.into_iter().map(|(conflict, _)| conflict.clone()).collect()
    }

    /// The headers of the conflicts above the floor, whether or not they parse.
    pub(crate) fn conflicting(&self) -> impl Iterator<Item = &Header> {
        self.records.values().filter_map(|record| match &record.fact {
            Fact::Conflicting(header) if header.height > self.floor() => Some(header),
            _ => None,
        })
    }

    /// The pruned blocks whose records are still here.
    pub(super) fn pruned(&self) -> impl Iterator<Item = &Header> {
        self.records.range(self.retired_before..).filter_map(|(_, record)| match &record.fact {
            Fact::Delivered(header) | Fact::Promoted(header) => {
                Some(header).filter(|header| header.height <= self.floor())
            }
            _ => None,
        })
    }

    /// Takes in the conflict that ends with the record of this index. Up to format 9 no headers precede it.
    pub(super) fn end_conflict(&mut self, index: u64) {
        let signed = |before| match &self.records.get(&index.checked_sub(before)?)?.fact {
            Fact::Conflicting(header) => Some(&header.signed),
            _ => None,
        };
        if let Some((first, second)) = signed(2).zip(signed(1))
            && let Some(conflict) = Conflict::parse(first, second)
        {
            self.conflicts.insert(conflict, index);
        }
    }
}

/// Whether the record of this index belongs to one of the conflicts at a height.
pub(super) fn relies_on(conflicts: &Conflicts<u64>, height: u64, index: u64) -> bool {
    conflicts
        .at(Height(height))
        .any(|(_, &last)| last.checked_sub(index).is_some_and(|gap| gap < RECORDS))
}
