//! The [`Outline`] of the last roster in force, with which a start compares its roster.
//!
//! The log has it as little-endian numbers of 8 bytes. Up to format 9 it was the file `members`.
//!
//! ```text
//! founded | first height | kind | number of members | { member } | { producer | its list } | public members
//! ```
//!
//! The kind is 1 if there are lists, 2 if finality is the host's, and otherwise 0. Only with lists does one mark of the
//! public members follow, which 0.6.0 neither writes nor reads.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use rhizome_mesh::{Finality, PublicKey, Roster};
use serde::Deserialize;
use tracing::error;

use super::lookup::{Lookup, unreadable};
use super::record::Topic;
use super::{Disk, Ledger};

pub(super) const MEMBERS: &str = "members";
const MAX_BYTES: usize = 16 << 20;

/// Stands for a key or a set of keys, so that a large roster takes few records. A collision would only let an
/// operator's mistake pass.
type Mark = u64;

/// What the next roster is compared with.
#[derive(Debug, PartialEq, Eq)]
pub struct Outline {
    /// The number in the line `genesis`, or 0.
    pub founded: u64,
    /// Release 0.4.0 did not save this.
    pub first_height: Option<u64>,
    pub members: Members,
    pub finality: Finality,
    /// Each producer's `witnesses`, if the members cannot form epochs.
    lists: Option<BTreeMap<Mark, Mark>>,
    /// With lists: the public member, if any. Each block must reach it, and all other members go by its word.
    public: Option<Mark>,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Members(BTreeSet<Mark>);

/// An outline with whole keys, as the file `members` has it.
#[derive(Deserialize)]
struct Unabridged {
    founded: u64,
    first_height: Option<u64>,
    members: BTreeSet<PublicKey>,
    lists: Option<BTreeMap<PublicKey, BTreeSet<PublicKey>>>,
}

impl Members {
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.0.contains(&mark([key]))
    }
}

impl From<Unabridged> for Outline {
    fn from(Unabridged { founded, first_height, members, lists }: Unabridged) -> Outline {
        let members = Members(members.iter().map(|key| mark([key])).collect());
        let lists =
            lists.map(|lists| lists.iter().map(|(key, list)| (mark([key]), mark(list))).collect());
        Outline {
            founded,
            first_height,
            members,
            finality: Finality::Witnesses,
            lists,
            public: None,
        }
    }
}

impl Outline {
    pub fn of(roster: &Roster) -> Outline {
        let producers = roster.producers().iter().map(|&id| roster.member(id));
        let lists =
            producers.map(|member| (member.key, member.witnesses.iter().copied().collect()));
        let has_lists = roster.finality() == Finality::Witnesses && !roster.has_epochs();
        let outline = Outline::from(Unabridged {
            founded: roster.genesis().map_or(0, |genesis| genesis.epoch),
            first_height: Some(roster.first_height()),
            members: roster.ids().map(|id| roster.member(id).key).collect(),
            lists: has_lists.then(|| lists.collect()),
        });
        let public = Vec::from_iter(roster.public_members().map(|member| &member.key));
        Outline { finality: roster.finality(), public: has_lists.then(|| mark(public)), ..outline }
    }

    /// Without epochs, nothing makes new witnesses copy from the old ones.
    pub fn can_hand_over_to(&self, next: &Outline) -> bool {
        match (&self.lists, &next.lists) {
            (None, None) => true,
            _ if self.public.zip(next.public).is_some_and(|(old, new)| old != new) => false,
            (Some(old), Some(new)) => new.iter().all(|(producer, list)| match old.get(producer) {
                Some(own) => own == list,
                None => old.values().any(|other| other == list),
            }),
            _ => false,
        }
    }

    /// The document for a roster.
    pub(super) fn encode(roster: &Roster) -> Vec<u8> {
        let Outline { founded, members: Members(members), finality, lists, public, .. } =
            Outline::of(roster);
        let kind = if finality == Finality::Host { 2 } else { lists.is_some().into() };
        let head = [founded, roster.first_height(), kind, members.len() as u64];
        let lists = lists.into_iter().flatten().flat_map(<[Mark; 2]>::from);
        head.into_iter()
            .chain(members)
            .chain(lists)
            .chain(public)
            .flat_map(u64::to_le_bytes)
            .collect()
    }

    fn decode(document: &[u8]) -> Option<Outline> {
        let mut numbers = document.as_chunks().0.iter().copied().map(u64::from_le_bytes);
        let mut next = || numbers.next();
        let (founded, first_height, kind) = (next()?, Some(next()?), next()?);
        let finality = if kind == 2 { Finality::Host } else { Finality::Witnesses };
        let members = Members((0..next()?).map(|_| next()).collect::<Option<_>>()?);
        let rest = Vec::from_iter(numbers);
        let (pairs, odd) = rest.as_chunks();
        let lists = (kind == 1).then(|| pairs.iter().copied().map(Into::into).collect());
        Some(Outline {
            founded,
            first_height,
            members,
            finality,
            lists,
            public: odd.first().copied(),
        })
    }
}

impl Ledger {
    /// The last roster's outline. A directory of 0.3.0 or earlier has none.
    pub fn outline(&self, disk: &dyn Disk) -> io::Result<Option<Outline>> {
        if let Some(document) = self.document(Topic::MEMBERS) {
            return Ok(Outline::decode(&document));
        }
        let file = Lookup::from(disk.read(MEMBERS, MAX_BYTES));
        match file.parse(|file| toml::from_slice::<Unabridged>(&file).ok()) {
            Lookup::Found(outline) => Ok(Some(outline.into())),
            Lookup::Absent => Ok(None),
            Lookup::Damaged(error) => {
                error!(%error, "cannot compare the roster with the file `{MEMBERS}`");
                Ok(None)
            }
            Lookup::Unknown(error) => Err(unreadable(MEMBERS, &error)),
        }
    }
}

fn mark<'a>(keys: impl IntoIterator<Item = &'a PublicKey>) -> Mark {
    let hash = blake3::hash(&Vec::from_iter(keys.into_iter().flat_map(|key| key.0)));
    Mark::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
