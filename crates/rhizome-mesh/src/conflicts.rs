//! Pairs of headers that cannot both stand, and the rule for how long the mesh and the log keep them.

use std::collections::BTreeMap;

use rhizome_overlay::PublicKey;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, Height};
use rhizome_wire::wire::Tag;

use crate::evidence::Equivocation;

/// So many cases against a producer outlast the window. The room is each producer's own, and the first cases stay, so
/// that none can crowd out the evidence against another or against itself.
pub const EVIDENCE_PER_PRODUCER: usize = 8;

/// Two headers for one height: a dispute between two blocks, evidence against one producer, or both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Conflict(Box<[SignedHeader; 2]>);

/// What two nodes call a conflict, whichever of its headers each saw first.
pub type ConflictName = (Height, Tag);

impl Conflict {
    /// The conflict between two headers, if there is one. This checks no signature.
    pub fn of(first: &SignedHeader, second: &SignedHeader) -> Option<Conflict> {
        let conflict = Conflict(Box::new([first.clone(), second.clone()]));
        let is_real = conflict.disputed().is_some() || conflict.culprit().is_some();
        (is_real && first.height() == second.height()).then_some(conflict)
    }

    /// Like [`of`](Self::of), for headers as they are sent and stored.
    pub fn parse(first: &[u8], second: &[u8]) -> Option<Conflict> {
        Self::of(&SignedHeader::parse_any(first).ok()?, &SignedHeader::parse_any(second).ok()?)
    }

    /// The header that the node saw first, and the other.
    pub fn headers(&self) -> &[SignedHeader; 2] {
        &self.0
    }

    /// The height of both headers.
    pub fn height(&self) -> Height {
        self.0[0].height()
    }

    /// The two blocks, unless one header is a segment.
    pub fn disputed(&self) -> Option<[BlockHash; 2]> {
        let hashes = self.0.each_ref().map(SignedHeader::hash);
        (hashes[0] != hashes[1] && !self.0.iter().any(SignedHeader::is_segment)).then_some(hashes)
    }

    /// The producer against which the headers are evidence.
    pub fn culprit(&self) -> Option<PublicKey> {
        Some(Equivocation::claimed_by(&self.0[0], &self.0[1]).ok()?.producer)
    }

    /// The height, and a hash of both producers and both hashes.
    pub fn name(&self) -> ConflictName {
        let mut sides = self.0.each_ref().map(|side| [side.fields().producer.0, side.hash().0]);
        sides.sort_unstable();
        let hash = blake3::derive_key("rhizome 1 conflict", sides.as_flattened().as_flattened());
        (self.height(), std::array::from_fn(|at| hash[at]))
    }
}

/// The conflicts that are kept, each with a `T` of the keeper's.
#[derive(Clone, Default)]
pub struct Conflicts<T> {
    kept: BTreeMap<ConflictName, Kept<T>>,
    /// How many lasting cases there are against each producer.
    lasting: BTreeMap<PublicKey, usize>,
}

#[derive(Clone)]
struct Kept<T> {
    conflict: Conflict,
    is_lasting: bool,
    value: T,
}

impl<T> Conflicts<T> {
    /// Keeps a conflict. Returns whether it is new.
    pub fn insert(&mut self, conflict: Conflict, value: T) -> bool {
        let name = conflict.name();
        if self.kept.contains_key(&name) {
            return false;
        }
        let lasting = (conflict.culprit())
            .filter(|culprit| self.has_room_for(culprit) && !self.has_case(culprit, name.0));
        if let Some(culprit) = lasting {
            *self.lasting.entry(culprit).or_default() += 1;
        }
        self.kept.insert(name, Kept { conflict, is_lasting: lasting.is_some(), value });
        true
    }

    /// Forgets the conflicts up to a height, except each producer's first cases.
    pub fn prune(&mut self, floor: Height) {
        let pruned = ..=(floor, [u8::MAX; _]);
        self.kept.extract_if(pruned, |_, kept| !kept.is_lasting).for_each(drop);
    }

    /// Whether another case against a producer would outlast the window.
    pub fn has_room_for(&self, producer: &PublicKey) -> bool {
        self.lasting.get(producer).is_none_or(|&cases| cases < EVIDENCE_PER_PRODUCER)
    }

    /// Whether there is evidence against a producer at a height.
    pub fn has_case(&self, producer: &PublicKey, height: Height) -> bool {
        self.at(height).any(|(conflict, _)| conflict.culprit() == Some(*producer))
    }

    /// The conflict of this name.
    pub fn get(&self, name: &ConflictName) -> Option<&Conflict> {
        self.kept.get(name).map(|kept| &kept.conflict)
    }

    /// The names of all conflicts.
    pub fn names(&self) -> impl ExactSizeIterator<Item = ConflictName> {
        self.kept.keys().copied()
    }

    /// The conflicts at a height.
    pub fn at(&self, height: Height) -> impl Iterator<Item = (&Conflict, &T)> {
        self.starting_at(height).take_while(move |(conflict, _)| conflict.height() == height)
    }

    /// The conflicts from a height up, lowest first.
    pub fn starting_at(&self, height: Height) -> impl Iterator<Item = (&Conflict, &T)> {
        self.kept.range((height, [0; _])..).map(|(_, kept)| (&kept.conflict, &kept.value))
    }
}
