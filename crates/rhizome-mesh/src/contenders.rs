//! Settling a height at an open follower that cannot get the block of its first header, or refuses that. Such a node can
//! [ask](crate::inquiries) no witness itself, so its neighbours bring it the names that the witnesses have signed.
//!
//! It [searches](crate::search) its neighbours for each named block in turn. Where nobody passes names on, the
//! [disputes](crate::disputes) show which blocks have been signed.
//!
//! Invariants:
//! - A height is searched only while it keeps the attestations from agreeing.
//! - The first header gives way only to a block that most witnesses name.
//! - A cancel or the judge excuses only the votes of the witnesses that name the refused block.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_overlay::PublicKey;
use rhizome_wire::names::{BlockHash, BlockName, Height};

use crate::disputes::Disputes;
use crate::gate::Gate;
use crate::search::Searches;
use crate::table::Table;
use crate::word::polls::{Holdings, Polls};

/// The most blocks that are sought at once.
const MAX_SOUGHT: usize = 16;
/// The wait after a search that has brought no block.
const PAUSE: Duration = Duration::from_millis(250);

/// How long the node waits for most witnesses to name one block, before it seeks others.
const NAMED_WITHIN: Duration = Duration::from_secs(3);

struct Turns {
    began: Time,
    taken: usize,
    sought: Option<BlockName>,
    next_at: Time,
}

#[derive(Default)]
pub(crate) struct Contenders {
    by_height: BTreeMap<Height, Turns>,
}

impl Contenders {
    /// Follows the searches, and forgets the heights that are no longer `stuck`.
    pub fn handle_upkeep(&mut self, now: Time, stuck: &[Height], searches: &Searches) {
        self.by_height.retain(|height, turns| {
            if turns.sought.take_if(|name| !searches.is_own(*name)).is_some() {
                turns.next_at = now + PAUSE;
            }
            turns.sought.is_some() || stuck.contains(height)
        });
    }

    /// Takes in what the witnesses have `named` at a height so far, and gives the block to search for if one is due.
    pub fn poll_sought(
        &mut self,
        now: Time,
        (height, named): (Height, Vec<(PublicKey, BlockHash)>),
        (table, gate, disputes): (&mut Table, &Gate, &Disputes),
        polls: &mut Polls,
    ) -> Option<BlockName> {
        let (own, name) = (Holdings { table, gate }, |hash| BlockName { height, hash });
        for &(key, hash) in named.iter().filter(|&&(_, hash)| own.refuses(name(hash))) {
            polls.excuse(table.roster().find(&key)?, name(hash), Time::MAX);
        }
        let busy = self.by_height.values().filter(|turns| turns.sought.is_some()).count();
        let new = Turns { began: now, taken: 0, sought: None, next_at: now };
        let turns = self.by_height.entry(height).or_insert(new);
        if busy >= MAX_SOUGHT || turns.sought.is_some() || now < turns.next_at {
            return None;
        }
        let mut hashes = Vec::from_iter(named.iter().map(|&(_, hash)| hash));
        hashes.sort_by_cached_key(|hash| {
            (Reverse(named.iter().filter(|(_, other)| other == hash).count()), *hash)
        });
        hashes.dedup();
        let by_most = hashes
            .iter()
            .copied()
            .find(|&hash| polls.are_most(&|key| named.contains(&(*key, hash))));
        let entry = table.listed(height);
        let listed = entry.map(|entry| entry.header.hash());
        if let Some(hash) = by_most {
            hashes = vec![hash];
        } else if now - turns.began < NAMED_WITHIN {
            return None;
        } else if !polls.are_most(&|key| named.iter().any(|(namer, _)| namer == key)) {
            let rivals =
                disputes.signed_at(height).into_iter().filter(|&hash| Some(hash) != listed);
            let others = Vec::from_iter(
                listed.into_iter().chain(rivals).filter(|hash| !hashes.contains(hash)),
            );
            hashes.extend(others);
        }
        // A delivered block whose file is lost gives way to no other.
        if entry.is_some_and(|entry| entry.is_delivered) {
            hashes = Vec::from_iter(listed);
        }
        hashes.retain(|&hash| !own.refuses(name(hash)));
        let hash = hashes[turns.taken.checked_rem(hashes.len())?];
        if by_most == Some(hash) {
            table.aim_at(name(hash), true);
        }
        (turns.sought, turns.taken) = (Some(name(hash)), turns.taken + 1);
        turns.sought
    }
}
