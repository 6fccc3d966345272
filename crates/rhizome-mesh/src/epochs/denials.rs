//! Which witnesses have lacked a block since this one's start, and so which of its inherited blocks are strays.
//!
//! A witness gives no receipt for a block that it has only inherited at an open height. So the block had its receipt
//! before the start or never, and a denial counts although its witness has inherited the block since.
//!
//! A denial from before the start is no promise, since a disk that has [saved](SavedDenials) it may be a backup from before
//! the block was confirmed. So it counts only at a witness whose old disk is beyond the bound on faults anyway, and only
//! while the denier says that it has merely inherited the block.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_overlay::PublicKey;
use rhizome_wire::names::{BlockName, Height};

use super::record::SavedDenials;
use super::sources::{Candidate, Sources};
use crate::table::Table;

/// The most blocks whose deniers a record has.
const MAX_SAVED: usize = 32;

#[derive(Default)]
pub(super) struct Denials {
    deniers: BTreeMap<BlockName, BTreeSet<PublicKey>>,
    refuted: BTreeSet<BlockName>,
}

impl Denials {
    /// Takes in a returning witness's sheets, of which these `holders` name each block, in the order of their keys.
    /// Returns the inherited blocks that had no quorum.
    pub fn review(
        &mut self,
        sources: &Sources<'_>,
        holders: &BTreeMap<BlockName, Vec<&PublicKey>>,
        asked: impl Fn(Height) -> bool,
        table: &Table,
    ) -> Vec<BlockName> {
        let is_open = |name: &BlockName| {
            sources.is_return()
                && asked(name.height)
                && !sources.candidate.limits.closed.contains(name.height)
        };
        let inherited = table.inherited.iter().map(|block| block.header.name()).filter(is_open);
        let inherited = BTreeSet::from_iter(inherited);
        // A liar must not fill this table with made-up names.
        self.deniers.retain(|name, _| inherited.contains(name) || holders.contains_key(name));
        let lacked = holders.keys().filter(|&name| is_open(name) && !table.is_stored(*name));
        for &name in lacked.chain(&inherited) {
            let holders = holders.get(&name).map_or(&[][..], Vec::as_slice);
            for (key, sheet) in sources.sheets {
                if sources.candidate.epoch.is_served_by(&sheet.post)
                    && holders.binary_search(&key).is_err()
                    && sheet.floor < name.height
                    && !sheet.closed.contains(name.height)
                {
                    self.deniers.entry(name).or_default().insert(*key);
                }
            }
        }
        let Candidate { epoch, denials: saved, .. } = sources.candidate;
        let witnesses = &epoch.witnesses;
        for (&name, seats) in saved.iter().filter(|(name, _)| inherited.contains(name)) {
            let stands = |key: &PublicKey| {
                let sheet = sources.sheets.get(key).filter(|sheet| epoch.is_served_by(&sheet.post));
                let named = sheet.and_then(|sheet| sheet.names.get(&name.height));
                named.is_some_and(|named| named.hash == name.hash && named.is_inherited)
            };
            let deniers = witnesses.keys().enumerate().filter(|(seat, _)| seats >> seat & 1 == 1);
            self.deniers
                .entry(name)
                .or_default()
                .extend(deniers.map(|(_, key)| key).filter(stands));
        }
        let refuted = Vec::from_iter(inherited.into_iter().filter(|name| {
            let deniers = self.deniers.get(name);
            deniers.is_some_and(|deniers| witnesses.meets_every_quorum(|key| deniers.contains(key)))
        }));
        self.refuted.extend(&refuted);
        refuted
    }

    /// What the candidate's record should have, so that a restart does not forget who has denied its inherited blocks.
    pub fn to_save(&self, candidate: &Candidate<'_>, table: &Table) -> SavedDenials {
        let mut saved = candidate.denials.clone();
        saved.retain(|name, _| name.height > table.floor());
        let inherited =
            self.deniers.iter().filter(|(name, _)| table.inherited.get(**name).is_some());
        for (&name, deniers) in inherited.filter(|_| candidate.is_heavy()) {
            let seats = candidate.epoch.witnesses.keys().enumerate();
            for (seat, _) in seats.filter(|(_, key)| deniers.contains(key)) {
                *saved.entry(name).or_default() |= 1 << seat;
            }
        }
        saved.into_iter().rev().take(MAX_SAVED).collect()
    }

    /// Whether an inherited block has turned out to be a stray.
    pub fn refutes(&self, name: &BlockName) -> bool {
        self.refuted.contains(name)
    }
}
