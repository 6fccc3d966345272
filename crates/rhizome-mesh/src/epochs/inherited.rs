//! The blocks that earlier witnesses may have confirmed, and that a new witness could not make its own.
//!
//! The host may have cancelled the height's header or fetched a block there by hash, or the judge may refuse the block.
//! Waiting would stall the handover, and a second delivery is ruled out. So the witness *inherits* the name that most of
//! its sources hold, and lists the height as held. An asker then fetches that block by hash, from whoever has it.
//!
//! Invariants:
//! - A witness takes office only with a record by which it lists each of the newest heights that may be confirmed.
//! - A name comes from the sources alone, never from a rival that the host has. It gets no receipt.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use rhizome_multicast::config::READY_WINDOW;
use rhizome_overlay::PublicKey;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::spans;

use crate::polls::Holdings;
use crate::table::Table;

/// Each block's hash, and its producer if this node had listed its header.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Inherited(BTreeMap<Height, (BlockHash, Option<PublicKey>)>);

impl Inherited {
    pub const NONE: Inherited = Inherited(BTreeMap::new());

    /// Adds names, and drops the ones that no asker needs any more. At most two ready windows stay, which a record has room for.
    pub(super) fn with(&self, names: Vec<BlockName>, own: &Holdings<'_>) -> Inherited {
        let (mut all, table) = (self.0.clone(), own.table);
        for name in names {
            let header = table.listed(name.height).map(|entry| &entry.header);
            let header = header.filter(|header| header.hash() == name.hash);
            all.insert(name.height, (name.hash, header.map(|header| header.fields().producer)));
        }
        let heights = all.range(oldest_needed(table)..).rev().map(|(&height, _)| height);
        let heights = spans::of_heights(heights);
        Inherited(own.newest(&heights).map(|height| (height, all[&height])).collect())
    }

    /// The names that this node lists as held besides the table's own, highest first.
    pub fn listed(&self, table: &Table) -> Vec<BlockName> {
        if self.0.last_key_value().is_none_or(|(&newest, _)| newest <= table.floor()) {
            return Vec::new();
        }
        let (holds, roster) = (table.lists_as_held(), table.roster());
        let needed = self.0.range(oldest_needed(table)..).rev();
        let listed = needed.filter(|&(&height, (_, producer))| {
            let may_produce =
                |key| roster.find(&key).is_some_and(|id| roster.may_produce(id, height.0));
            !table.listed(height).is_some_and(&holds) && producer.is_none_or(may_produce)
        });
        listed.map(|(&height, &(hash, _))| BlockName { height, hash }).collect()
    }

    pub(super) fn write(&self, out: &mut Vec<u8>) {
        out.put_u32(self.0.len() as u32);
        for (height, (hash, producer)) in &self.0 {
            out.put_u64(height.0);
            out.put_slice(&hash.0);
            out.put_slice(&producer.map_or([0; 32], |key| key.0));
        }
    }

    pub(super) fn parse(rest: &mut &[u8]) -> Option<Inherited> {
        let count = rest.try_get_u32().ok()?;
        let name = |_| {
            let (height, mut hash, mut key) = (Height(rest.try_get_u64().ok()?), [0; 32], [0; 32]);
            rest.try_copy_to_slice(&mut hash).ok()?;
            rest.try_copy_to_slice(&mut key).ok()?;
            Some((height, (hash.into(), (key != [0; 32]).then_some(PublicKey(key)))))
        };
        (0..count).map(name).collect::<Option<_>>().map(Inherited)
    }
}

/// "Ready" says nothing of lower heights. So a name whose block is gone keeps no node waiting for longer.
fn oldest_needed(table: &Table) -> Height {
    let holds = table.lists_as_held();
    let mut held = table.newest_first().filter(|entry| entry.is_entered && holds(entry));
    held.nth(READY_WINDOW - 1).map_or(table.floor(), |entry| entry.height()).plus(1)
}
