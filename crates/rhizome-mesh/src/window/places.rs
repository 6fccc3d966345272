//! Which blocks have a place in the window.
//!
//! It keeps the highest `retain` blocks. Where the roster gives each height to one producer, a few
//! could fill all those places with their future turns. But nobody has more than its own turns in
//! any `retain` heights in a row, so those are what it is served first.

use std::collections::BTreeMap;

use crate::roster::{Owner, capacity};

/// A producer may claim one more place while it holds fewer than this many for each that is still
/// free. So however long its turns, it leaves some to the rest.
const SHARE_PER_FREE_PLACE: usize = 8;

/// On what ground a block is kept. Places are given out in this order.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    /// Among a [crowd](super::crowd) of producers, it is near the present or has just come in turn.
    Current,
    /// It is among the highest `retain / 2`, or within `retain` heights of its producer's newest.
    Recent,
    /// It is among the highest `retain`.
    High,
    /// It is so many heights behind its producer's newest.
    Behind(u64),
    /// It is above all that the present roster admits.
    Disowned,
}

/// Which of these blocks, given from the highest down, have a place. Some may have a `special` claim.
pub(super) fn places(
    retain: usize,
    blocks: impl Iterator<Item = (u64, Owner)>,
    special: impl Fn(u64) -> Option<Claim>,
) -> Vec<bool> {
    let (mut newest, mut claims, mut rank) = (BTreeMap::new(), Vec::new(), 0);
    for (index, (height, owner)) in blocks.enumerate() {
        let special = special(height);
        if special == Some(Claim::Disowned) {
            claims.push((Claim::Disowned, index, owner));
            continue;
        }
        let claim = match *newest.entry(owner).or_insert(height) - height {
            behind if rank < retain / 2 || behind < retain as u64 => Claim::Recent,
            _ if rank < retain => Claim::High,
            behind => Claim::Behind(behind),
        };
        claims.push((special.unwrap_or(claim), index, owner));
        rank += 1;
    }
    claims.sort_unstable();

    let (mut free, mut shares) = (capacity(retain), BTreeMap::new());
    let mut places = vec![false; claims.len()];
    // The second round gives out what the first held back for producers that did not need it.
    for per_free_place in [SHARE_PER_FREE_PLACE, retain] {
        for &(_, index, owner) in &claims {
            let share: &mut usize = shares.entry(owner).or_default();
            if !places[index] && *share < retain.min(free * per_free_place) {
                (places[index], *share, free) = (true, *share + 1, free - 1);
            }
        }
    }
    places
}
