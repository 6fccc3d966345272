//! Who says where the chain is.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::Deserialize;

use super::Member;
use crate::names::PublicKey;

/// Whether a producer's signature is enough to move the nodes' windows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Positions {
    /// No. Hosts or a clock give the position, and only the heights that they name push blocks out.
    Given,
    /// Yes, at every node whose host has never given a position. Any producer can erase such a node.
    Trusted,
}

impl Positions {
    /// What holds if a roster does not say. A sole producer is trusted, and so is its successor.
    pub(super) fn usual(producers: &[&Member]) -> Positions {
        let precedes = |one: &Member, other: &Member| {
            one.last_height.zip(other.first_height).is_some_and(|(last, first)| last < first)
        };
        match producers {
            [_] => Positions::Trusted,
            [one, other] if precedes(one, other) || precedes(other, one) => Positions::Trusted,
            _ => Positions::Given,
        }
    }
}

/// What becomes of a node that is given no position, where that matters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WithoutPosition {
    /// It takes no block beyond the horizon, because the roster says that positions are given.
    WaitsAsAsked,
    /// It does the same where terms overlap, because the roster does not say.
    WaitsByDefault,
    /// Any of several producers can stop the rest.
    Trusts {
        /// The most that are in office at once.
        producers: usize,
    },
}

/// The producers whose hosts lead the nodes that have no host, or one that is behind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Keepers {
    keys: Vec<PublicKey>,
    committees: Vec<Committee>,
    digest: [u8; 8],
}

/// The keepers whose word counts for a run of heights.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    /// No keeper's term begins or ends within these.
    pub heights: RangeInclusive<u64>,
    /// The producers whose terms cover the heights, of those that have seats. If one has none, they are
    /// 127 at most, and the keepers whose terms end last make up that number.
    pub keys: Vec<PublicKey>,
    /// How many of them include an honest one, if up to a third of the producers are hostile. It is
    /// at least two, so a sole keeper is not enough.
    pub enough: usize,
}

impl Keepers {
    /// The seats of the producers that have a last height, and of those that have none. More draw lots.
    const SEATS: usize = 127;
    /// The most keepers.
    pub const MAX: usize = 2 * Self::SEATS;

    /// Producers with a last height may be long gone, or in office until all the others follow them. So
    /// each kind has seats of its own.
    pub(super) fn among(producers: &[&Member]) -> Keepers {
        let mut producers = producers.to_vec();
        producers.sort_unstable_by_key(|member| member.key);
        // Every key goes into the seed, so that no member can search for a key that wins a seat.
        let mut hasher = blake3::Hasher::new_derive_key("rhizome 1 keepers");
        for member in &producers {
            hasher.update(&member.key.0);
        }
        let seed: [u8; 32] = hasher.finalize().into();
        producers.sort_by_cached_key(|member| *blake3::keyed_hash(&seed, &member.key.0).as_bytes());
        // They stay in the order of the lot, so that a committee favours neither kind.
        let mut drawn = [0; 2];
        let (seated, unseated): (Vec<_>, Vec<_>) = producers.into_iter().partition(|member| {
            let drawn = &mut drawn[usize::from(member.last_height.is_some())];
            *drawn += 1;
            *drawn <= Self::SEATS
        });
        let keys = sorted_keys(seated.iter());

        let edges = seated.iter().map(|member| member.term());
        let edges = edges.flat_map(|term| [Some(*term.start()), term.end().checked_add(1)]);
        let firsts = Vec::from_iter(edges.flatten().chain([1]).collect::<BTreeSet<_>>());
        let lasts = firsts[1..].iter().map(|next| next - 1).chain([u64::MAX]);
        let last_end = seated.iter().map(|member| *member.term().end()).max();
        let committees = firsts.iter().zip(lasts).map(|(&first, last)| {
            let serves =
                |member: &Member| *member.term().start() <= last && first <= *member.term().end();
            let serving = seated.iter().filter(|member| serves(member));
            if unseated.iter().any(|member| serves(member)) {
                // A lot may draw more than its share of hostile producers. And keys of other terms are left
                // out, or a producer would have a vote for each change of its key.
                let ends_last = |member: &Member| Some(*member.term().end()) == last_end;
                let others = seated.iter().filter(|member| !serves(member) && ends_last(member));
                let keys = sorted_keys(serving.chain(others).take(Self::SEATS));
                Committee { heights: first..=last, keys, enough: Self::SEATS / 2 + 1 }
            } else {
                let keys = sorted_keys(serving);
                Committee { heights: first..=last, enough: (keys.len() / 3 + 1).max(2), keys }
            }
        });
        let committees = committees.collect();
        // Terms decide who is seated too, so the seed would not do for a digest.
        let seats: Vec<_> = keys.iter().flat_map(|key| key.0).collect();
        let digest = blake3::hash(&seats);
        Keepers { keys, committees, digest: std::array::from_fn(|i| digest.as_bytes()[i]) }
    }

    /// The keepers' keys, in ascending order.
    pub fn keys(&self) -> &[PublicKey] {
        &self.keys
    }

    /// Whether this key is a keeper's.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.keys.binary_search(key).is_ok()
    }

    /// Who has a say about which heights, lowest first. Every height has one committee.
    pub fn committees(&self) -> &[Committee] {
        &self.committees
    }

    /// A short hash, by which two nodes see that they have the same keepers.
    pub fn digest(&self) -> [u8; 8] {
        self.digest
    }
}

fn sorted_keys<'a>(members: impl Iterator<Item = &'a &'a Member>) -> Vec<PublicKey> {
    Vec::from_iter(members.map(|member| member.key).collect::<BTreeSet<_>>())
}
