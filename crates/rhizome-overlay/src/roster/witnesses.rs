//! Members with weights, and every threshold by which votes are counted.
//!
//! These are Byzantine quorums (Malkhi and Reiter, 1998). Two [quorums](WitnessSet::is_quorum) share over a third
//! of the weight, and a quorum shares over a sixth with any [majority](WitnessSet::is_most).

use std::cmp::Ordering;
use std::collections::{BTreeMap, BinaryHeap};

use crate::names::PublicKey;

/// A short hash of a [`WitnessSet`], or of an epoch.
pub type Digest = [u8; 16];

/// Says whether the member with a key has voted.
pub type Votes<'a> = &'a dyn Fn(&PublicKey) -> bool;

/// Keys with positive weights. Each threshold takes the voters as a test of a key, so nobody votes twice.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WitnessSet {
    /// In the order of the keys.
    weights: Vec<(PublicKey, u64)>,
    total: u128,
}

impl WitnessSet {
    /// The most seats that a set has. More members draw for them.
    pub const SEATS: usize = 64;

    /// Gives each key the same weight.
    pub fn of_equals(keys: impl IntoIterator<Item = PublicKey>) -> WitnessSet {
        let distinct = BTreeMap::from_iter(keys.into_iter().map(|key| (key, 1)));
        distinct.into_iter().collect()
    }

    /// Draws [`Self::SEATS`] seats by stake. A member's weight is then its number of seats.
    ///
    /// Each candidate brings its key, its stake, and a uniform number `lot`. Its tickets lie at
    /// `(k + lot / 2^32) / stake` for k = 0, 1, and so on, and the lowest tickets win (Ohlsson's sequential Poisson
    /// sampling). So seats follow stake in the mean, equal stakes win one seat each, and a change of one entry moves
    /// few seats.
    pub(super) fn draw(candidates: impl Iterator<Item = (PublicKey, u64, u32)>) -> WitnessSet {
        let tickets = candidates.filter(|&(_, stake, _)| stake > 0);
        let mut tickets: BinaryHeap<_> =
            tickets.map(|(key, stake, lot)| Ticket { key, stake, at: lot.into() }).collect();
        let mut winners = Vec::new();
        while winners.len() < Self::SEATS
            && let Some(mut lowest) = tickets.peek_mut()
        {
            winners.push((lowest.key, 1));
            lowest.at += 1 << u32::BITS;
        }
        winners.into_iter().collect()
    }

    /// The members with their weights, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (PublicKey, u64)> + Clone {
        self.weights.iter().copied()
    }

    /// The members.
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> + Clone {
        self.iter().map(|(key, _)| key)
    }

    /// The number of members.
    pub fn len(&self) -> usize {
        self.weights.len()
    }

    /// Whether there is no member.
    pub fn is_empty(&self) -> bool {
        self.weights.is_empty()
    }

    /// Whether this key has any weight.
    pub fn contains(&self, key: &PublicKey) -> bool {
        self.weight_of(key) > 0
    }

    /// The members that pass a test, with the same weights.
    pub fn filter(&self, stays: impl Fn(&PublicKey) -> bool) -> WitnessSet {
        let weights = Vec::from_iter(self.iter().filter(|(key, _)| stays(key)));
        WitnessSet { total: self.weight(stays), weights }
    }

    /// The same for two sets only if they have the same keys and weights.
    pub fn digest(&self) -> Digest {
        let mut hasher = blake3::Hasher::new_derive_key("rhizome v1 witness set");
        for (key, weight) in self.iter() {
            hasher.update(&key.0).update(&weight.to_le_bytes());
        }
        let mut digest = Digest::default();
        hasher.finalize_xof().fill(&mut digest);
        digest
    }

    /// The weight of all members.
    pub fn total(&self) -> u128 {
        self.total
    }

    /// The weight of one key, which is 0 unless it is a member's.
    pub fn weight_of(&self, key: &PublicKey) -> u64 {
        let found = self.weights.binary_search_by_key(key, |&(member, _)| member);
        found.map_or(0, |index| self.weights[index].1)
    }

    /// The weight of these voters.
    pub fn weight(&self, votes: impl Fn(&PublicKey) -> bool) -> u128 {
        self.iter().filter(|(key, _)| votes(key)).map(|(_, weight)| u128::from(weight)).sum()
    }

    /// The least weight of a quorum: over two thirds, or two of three equals, who could otherwise spare nobody.
    pub fn quorum(&self) -> u128 {
        let are_three_equals =
            matches!(self.weights[..], [(_, a), (_, b), (_, c)] if a == b && b == c);
        self.total * 2 / 3 + u128::from(!are_three_equals)
    }

    /// The least weight that is over half of a total.
    pub fn over_half(total: u128) -> u128 {
        total / 2 + 1
    }

    /// The least weight that is over a third of a total, and so is not all hostile even if a full third is.
    pub fn over_a_third(total: u128) -> u128 {
        total / 3 + 1
    }

    /// Whether these voters weigh a [quorum](Self::quorum).
    pub fn is_quorum(&self, votes: impl Fn(&PublicKey) -> bool) -> bool {
        self.weight(votes) >= self.quorum()
    }

    /// Whether the others are no quorum without these voters.
    pub fn meets_every_quorum(&self, votes: impl Fn(&PublicKey) -> bool) -> bool {
        !self.is_quorum(|key| !votes(key))
    }

    /// Whether these voters have over half of the weight.
    pub fn is_most(&self, votes: impl Fn(&PublicKey) -> bool) -> bool {
        self.weight(votes) >= Self::over_half(self.total)
    }

    /// Whether these voters have over half of the weight of the members that are not `excused`. They need not
    /// if the rest are under a third of all, since those may be faulty and never vote.
    pub fn is_most_besides(
        &self,
        excused: impl Fn(&PublicKey) -> bool,
        votes: impl Fn(&PublicKey) -> bool,
    ) -> bool {
        let rest = self.total - self.weight(&excused);
        self.weight(|key| !excused(key) && votes(key)) * 2 > rest
            || !self.is_third(|key| !excused(key) && !votes(key))
    }

    /// Whether these voters have half of the weight or more, and so meet every [majority](Self::is_most).
    pub fn is_half(&self, votes: impl Fn(&PublicKey) -> bool) -> bool {
        self.weight(votes) * 2 >= self.total
    }

    /// Whether these voters have a third of the weight or more, and so are not all faulty.
    pub fn is_third(&self, votes: impl Fn(&PublicKey) -> bool) -> bool {
        !self.is_empty() && self.weight(votes) * 3 >= self.total
    }

    /// Whether these voters have [over a third](Self::over_a_third) of the weight.
    pub fn is_over_a_third(&self, votes: impl Fn(&PublicKey) -> bool) -> bool {
        self.weight(votes) >= Self::over_a_third(self.total)
    }

    /// For messages: how many of the voters are members, and the fewest members that would be `enough`, if the
    /// heaviest voters came first and the heaviest of the others after them.
    pub fn progress(
        &self,
        votes: impl Fn(&PublicKey) -> bool,
        enough: impl Fn(Votes<'_>) -> bool,
    ) -> (usize, usize) {
        let mut ranked = self.weights.clone();
        ranked.sort_by_key(|(key, weight)| (!votes(key), u64::MAX - weight));
        let ranks: BTreeMap<_, _> = ranked.iter().map(|(key, _)| key).zip(0..).collect();
        let counts = Vec::from_iter(0..self.len());
        let needed = counts.partition_point(|count| {
            !enough(&|key| ranks.get(key).is_some_and(|rank: &usize| rank < count))
        });
        (self.keys().filter(votes).count(), needed)
    }
}

/// Adds up the weights of a key that comes twice, and leaves out keys with none.
impl FromIterator<(PublicKey, u64)> for WitnessSet {
    fn from_iter<I: IntoIterator<Item = (PublicKey, u64)>>(members: I) -> WitnessSet {
        let mut weights = BTreeMap::<PublicKey, u64>::new();
        for (key, weight) in members.into_iter().filter(|&(_, weight)| weight > 0) {
            let sum = weights.entry(key).or_default();
            *sum = sum.saturating_add(weight);
        }
        let total = weights.values().map(|&weight| u128::from(weight)).sum();
        WitnessSet { weights: weights.into_iter().collect(), total }
    }
}

/// A candidate's lowest ticket that has not won yet. The lower it lies, the greater it is.
#[derive(PartialEq, Eq)]
struct Ticket {
    key: PublicKey,
    stake: u64,
    /// The ticket lies at this divided by the stake.
    at: u64,
}

impl Ord for Ticket {
    fn cmp(&self, other: &Ticket) -> Ordering {
        let scaled =
            |one: &Ticket, by: &Ticket| (u128::from(one.at) * u128::from(by.stake), one.key);
        scaled(other, self).cmp(&scaled(self, other))
    }
}

impl PartialOrd for Ticket {
    fn partial_cmp(&self, other: &Ticket) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}
