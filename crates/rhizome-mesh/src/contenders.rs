//! Getting the block of a disputed height at an open follower, which can [ask](crate::inquiries) no witness for its name.
//!
//! The attestations show that the witnesses hold a block there, and the [disputes](crate::disputes) which blocks have been
//! signed. So the follower [searches](crate::search) its neighbours for each of those in turn.
//!
//! Invariants:
//! - A height is searched only while it keeps the attestations from agreeing.
//! - The listed header's block goes first. A rival never takes that header's place.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::{BlockName, Height};

use crate::disputes::Disputes;
use crate::search::Searches;
use crate::word::polls::Holdings;

/// The most blocks that are sought at once.
const MAX_SOUGHT: usize = 16;
/// The wait after a search that has brought no block.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Turns {
    taken: usize,
    sought: Option<BlockName>,
    next_at: Time,
}

#[derive(Default)]
pub(crate) struct Contenders {
    by_height: BTreeMap<Height, Turns>,
}

impl Contenders {
    /// Gives the blocks to search for. `stuck` heights keep their turns, and the `awaited` ones among them take one.
    pub fn poll_sought(
        &mut self,
        now: Time,
        (stuck, awaited): (&[Height], &[Height]),
        (own, disputes): (&Holdings<'_>, &Disputes),
        searches: &Searches,
    ) -> Vec<BlockName> {
        self.by_height.retain(|height, turns| {
            if turns.sought.take_if(|name| !searches.is_own(*name)).is_some() {
                turns.next_at = now + PAUSE;
            }
            turns.sought.is_some() || stuck.contains(height)
        });
        let busy = self.by_height.values().filter(|turns| turns.sought.is_some()).count();
        let begin = |&height: &Height| {
            let turns = self.by_height.entry(height).or_default();
            if turns.sought.is_some() || now < turns.next_at {
                return None;
            }
            let names = contenders(height, own, disputes);
            turns.sought = Some(names[turns.taken.checked_rem(names.len())?]);
            turns.taken += 1;
            turns.sought
        };
        awaited.iter().filter_map(begin).take(MAX_SOUGHT.saturating_sub(busy)).collect()
    }
}

/// The blocks at a height that this node has a use for, the listed one first.
fn contenders(height: Height, own: &Holdings<'_>, disputes: &Disputes) -> Vec<BlockName> {
    let entry = own.table.listed(height);
    let listed = entry.map(|entry| entry.header.hash());
    let first = entry.filter(|entry| !entry.has_misdecoded).map(|entry| entry.header.hash());
    // A delivered block whose file is lost gives way to no other.
    let is_open = entry.is_none_or(|entry| !entry.is_delivered);
    let rivals =
        disputes.signed_at(height).into_iter().filter(|&hash| is_open && Some(hash) != listed);
    let names = first.into_iter().chain(rivals).map(|hash| BlockName { height, hash });
    names.filter(|&name| !own.refuses(name)).collect()
}
