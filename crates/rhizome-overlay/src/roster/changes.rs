//! How two rosters differ, in the words of their files.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::fields::Fields;
use super::{Member, MemberName, Roster};
use crate::names::PublicKey;

/// A line of a roster file that differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edit {
    /// The field's name.
    pub field: String,
    /// The old value in TOML, unless the file would leave the field out.
    pub from: Option<String>,
    /// The same for the new value.
    pub to: Option<String>,
}

/// An entry that differs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberChange {
    /// The member's key.
    pub key: PublicKey,
    /// The name in the member's newest entry.
    pub name: Option<MemberName>,
    /// What becomes of the member.
    pub change: ChangeKind,
    /// The lines that differ, if both rosters have the member.
    pub edits: Vec<Edit>,
}

/// What a new roster does to a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ChangeKind {
    /// Only the new roster has the key.
    Joined,
    /// Only the old roster has the key.
    Left,
    /// The member has another entry.
    Edited,
}

impl Roster {
    /// The settings above the entries that differ in `next`.
    pub fn edits(&self, next: &Roster) -> Vec<Edit> {
        compare(self.fields(), next.fields())
    }

    /// The entries that differ in `next`, and then those that it lacks.
    pub fn member_changes(&self, next: &Roster) -> Vec<MemberChange> {
        let mut changes = Vec::new();
        let mut add = |member: &Member, change, edits| {
            changes.push(MemberChange {
                key: member.key,
                name: member.name.clone(),
                change,
                edits,
            });
        };
        // A stake is compared as a number, even where the file leaves it out.
        let fields =
            |member: &Member| [member.fields(), vec![("stake", member.stake.to_string())]].concat();
        for new in next.ids().map(|id| next.member(id)) {
            match self.find(&new.key).map(|id| self.member(id)) {
                None => add(new, ChangeKind::Joined, Vec::new()),
                Some(old) if old == new => {}
                Some(old) => add(new, ChangeKind::Edited, compare(fields(old), fields(new))),
            }
        }
        for old in self.ids().map(|id| self.member(id)) {
            if next.find(&old.key).is_none() {
                add(old, ChangeKind::Left, Vec::new());
            }
        }
        changes
    }

    /// Whether the producers that both rosters have come in another order in `next`, which shifts any turns.
    pub fn is_reordered_in(&self, next: &Roster) -> bool {
        let shared = |roster: &Roster, other: &Roster| {
            let keys = roster.producers().iter().map(|&id| roster.member(id).key);
            let produces = |key: &_| other.find(key).is_some_and(|id| other.member(id).producer);
            Vec::from_iter(keys.filter(produces))
        };
        shared(self, next) != shared(next, self)
    }
}

fn compare(old: Fields, new: Fields) -> Vec<Edit> {
    let mut values = BTreeMap::<_, [Option<String>; 2]>::new();
    for (side, fields) in [old, new].into_iter().enumerate() {
        for (field, value) in fields {
            values.entry(field).or_default()[side] = Some(value);
        }
    }
    let differing = values.into_iter().filter(|(_, [from, to])| from != to);
    differing.map(|(field, [from, to])| Edit { field: field.into(), from, to }).collect()
}
