//! Which witnesses have lacked a block since this one's start, and so which of its inherited blocks are strays.
//!
//! A witness gives no receipt for a block that it has only inherited at an open height. So the block had its receipt
//! before the start or never, and a denial counts although its witness has inherited the block since.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_overlay::PublicKey;
use rhizome_wire::names::{BlockName, Height};

use super::sources::Sources;
use crate::table::Table;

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
        let witnesses = &sources.candidate.epoch.witnesses;
        let refuted = Vec::from_iter(inherited.into_iter().filter(|name| {
            let deniers = self.deniers.get(name);
            deniers.is_some_and(|deniers| witnesses.meets_every_quorum(|key| deniers.contains(key)))
        }));
        self.refuted.extend(&refuted);
        refuted
    }

    /// Whether an inherited block has turned out to be a stray.
    pub fn refutes(&self, name: &BlockName) -> bool {
        self.refuted.contains(name)
    }
}
