//! The file `members`: the [`Outline`] of the last roster in force, with which a start compares its roster.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use rhizome_mesh::{PublicKey, Roster};
use serde::{Deserialize, Serialize};
use tracing::error;

use super::lookup::{Lookup, unreadable};
use super::{Disk, Store};

const MEMBERS: &str = "members";
const MAX_BYTES: usize = 16 << 20;

type Lists = BTreeMap<PublicKey, BTreeSet<PublicKey>>;

/// What the next roster is compared with.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    /// The number in the line `genesis`, or 0.
    pub founded: u64,
    /// Release 0.4.0 did not save this.
    pub first_height: Option<u64>,
    pub members: BTreeSet<PublicKey>,
    /// Each producer's `witnesses`, if the members cannot form epochs.
    lists: Option<Lists>,
}

impl Outline {
    pub fn of(roster: &Roster) -> Outline {
        let producers = roster.producers().iter().map(|&id| roster.member(id));
        let lists =
            producers.map(|member| (member.key, member.witnesses.iter().copied().collect()));
        Outline {
            founded: roster.genesis().map_or(0, |genesis| genesis.epoch),
            first_height: Some(roster.first_height()),
            members: roster.ids().map(|id| roster.member(id).key).collect(),
            lists: (!roster.has_epochs()).then(|| lists.collect()),
        }
    }

    /// Without epochs, nothing makes new witnesses copy from the old ones.
    pub fn can_hand_over_to(&self, next: &Outline) -> bool {
        match (&self.lists, &next.lists) {
            (None, None) => true,
            (Some(old), Some(new)) => new.iter().all(|(producer, list)| match old.get(producer) {
                Some(own) => own == list,
                None => old.values().any(|other| other == list),
            }),
            _ => false,
        }
    }

    /// A directory of an earlier release has none.
    pub fn saved(disk: &dyn Disk) -> io::Result<Option<Outline>> {
        let file = Lookup::from(disk.read(MEMBERS, MAX_BYTES));
        match file.parse(|file| toml::from_slice(&file).ok()) {
            Lookup::Found(outline) => Ok(Some(outline)),
            Lookup::Absent => Ok(None),
            Lookup::Damaged(error) => {
                error!(%error, "cannot compare the roster with the file `{MEMBERS}`");
                Ok(None)
            }
            Lookup::Unknown(error) => Err(unreadable(MEMBERS, &error)),
        }
    }
}

impl Store {
    /// The caller syncs the directory.
    pub(super) fn remember_outline(&self, roster: &Roster) -> io::Result<()> {
        let text = toml::to_string(&Outline::of(roster)).map_err(io::Error::other)?;
        if self.disk.read(MEMBERS, MAX_BYTES).is_ok_and(|file| file == text.as_bytes()) {
            return Ok(());
        }
        self.disk.replace(MEMBERS, text.as_bytes())
    }
}
