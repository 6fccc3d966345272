//! Who says where the chain is.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use serde::Deserialize;

use super::{Member, WitnessSet};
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
    /// What holds if a roster does not say. A successor is trusted only in its
    /// [sole term](super::Roster::sole_terms), and only once the chain has come near that.
    pub(super) fn usual(producers: &[&Member]) -> Positions {
        if producers.len() == 1 { Positions::Trusted } else { Positions::Given }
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
    /// The producers whose terms cover the heights, of those that have seats. If one has none, the
    /// keepers whose terms end last make up the number of 127.
    pub keys: Vec<PublicKey>,
    /// Their stakes, or equal weights if none has any. If a producer with stake is left out, their seats.
    pub weights: WitnessSet,
    /// The least weight that includes an honest keeper, if up to a third of the producers' stake is hostile.
    pub enough: u128,
}

impl Committee {
    /// Whether so many keepers, with this weight together, lead a node that has no host. One never does.
    pub fn is_enough(&self, keepers: usize, weight: u128) -> bool {
        keepers >= 2 && weight >= self.enough
    }

    /// All who have a say are keepers.
    fn by_stake(heights: RangeInclusive<u64>, serving: &[&Member]) -> Committee {
        let keys = sorted_keys(serving.iter());
        let mut weights: WitnessSet =
            serving.iter().map(|member| (member.key, member.stake)).collect();
        if weights.is_empty() {
            weights = WitnessSet::of_equals(keys.iter().copied());
        }
        Committee { heights, keys, enough: WitnessSet::over_a_third(weights.total()), weights }
    }

    /// A lot may draw more than its share of hostile stake, so it takes most seats. Empty ones count against.
    fn by_seats(heights: RangeInclusive<u64>, keepers: &[&Member], seats: &[&Member]) -> Committee {
        let keys = sorted_keys(keepers.iter().chain(seats));
        let weights = seats.iter().map(|member| (member.key, 1)).collect();
        Committee { heights, keys, weights, enough: WitnessSet::over_half(Keepers::SEATS as u128) }
    }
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
        // Every key goes into the seed, so that no member can search for a key that wins a seat. So does every salt,
        // which is drawn later, or whoever adds the last key could.
        let mut hasher = blake3::Hasher::new_derive_key("rhizome 1 keepers");
        for member in &producers {
            hasher.update(&member.key.0);
            if member.salt != Member::NO_SALT {
                hasher.update(&member.salt);
            }
        }
        let seed: [u8; 32] = hasher.finalize().into();
        let lot = Lot::new(seed, &producers);
        let seats = lot.tickets(&producers);
        producers.sort_by_cached_key(|member| lot.place(member, 0));
        // Both stay in the order of the lot, so that a committee favours neither kind.
        let ((mut seated, mut unseated), (seats, _)) = (Self::first(producers), Self::first(seats));
        Self::seat_outnumbered(&mut seated, &mut unseated, &seats);
        let keys = sorted_keys(seated.iter());

        let edges = seated.iter().map(|member| member.term());
        let edges = edges.flat_map(|term| [Some(*term.start()), term.end().checked_add(1)]);
        let firsts = Vec::from_iter(edges.flatten().chain([1]).collect::<BTreeSet<_>>());
        let lasts = firsts[1..].iter().map(|next| next - 1).chain([u64::MAX]);
        let last_end = seated.iter().map(|member| *member.term().end()).max();
        let committees = firsts.iter().zip(lasts).map(|(&first, last)| {
            let serves =
                |member: &Member| *member.term().start() <= last && first <= *member.term().end();
            let serving = Vec::from_iter(seated.iter().copied().filter(|member| serves(member)));
            let has_stake = serving.iter().any(|member| member.stake > 0);
            if !unseated.iter().any(|member| serves(member) && (member.stake > 0 || !has_stake)) {
                return Committee::by_stake(first..=last, &serving);
            }
            // Keys of other terms are left out, or a producer would have a vote for each change of its key.
            let ends_last = |member: &Member| Some(*member.term().end()) == last_end;
            let [keepers, seats] = [&seated, &seats].map(|drawn| {
                let serving = drawn.iter().filter(|member| serves(member));
                let others = drawn.iter().filter(|member| !serves(member) && ends_last(member));
                Vec::from_iter(serving.chain(others).take(Self::SEATS).copied())
            });
            Committee::by_seats(first..=last, &keepers, &seats)
        });
        let committees = committees.collect();
        // Terms decide who is seated too, so the seed would not do for a digest.
        let seats: Vec<_> = keys.iter().flat_map(|key| key.0).collect();
        let digest = blake3::hash(&seats);
        Keepers { keys, committees, digest: std::array::from_fn(|i| digest.as_bytes()[i]) }
    }

    /// The first [`Self::SEATS`] of each kind, and the rest.
    fn first(drawn: Vec<&Member>) -> (Vec<&Member>, Vec<&Member>) {
        let mut counts = [0; 2];
        drawn.into_iter().partition(|member| {
            let count = &mut counts[usize::from(member.last_height.is_some())];
            *count += 1;
            *count <= Self::SEATS
        })
    }

    /// Seats all producers of a term that the lot has left with too few `seats`, as far as either kind has spare ones. The
    /// latest terms go first, since earlier ones may be over. A term is seated whole, so nobody gains a say by choosing one.
    fn seat_outnumbered<'a>(
        seated: &mut Vec<&'a Member>,
        unseated: &mut Vec<&'a Member>,
        seats: &[&Member],
    ) {
        let ends = BTreeSet::from_iter(unseated.iter().filter_map(|member| member.last_height));
        for end in ends.into_iter().rev().take(Self::SEATS) {
            let serves = |member: &Member| member.is_in_office(end);
            let serving =
                |members: &[&Member]| members.iter().filter(|member| serves(member)).count();
            // With a third of these down, the others are no majority of a full lot.
            let is_outnumbered = serving(seats) <= Self::SEATS * 3 / 4;
            if is_outnumbered && seated.len() + serving(unseated) <= Self::MAX {
                seated.extend(unseated.extract_if(.., |member| serves(member)));
            }
        }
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

/// Orders producers by stake and chance, with tickets like those of [`WitnessSet::draw`]. Here they are limited, to one
/// for each mean stake, so that a few producers cannot fill the seats that retired ones leave empty.
struct Lot {
    seed: [u8; 32],
    /// Of the producers that have stake. If none has, this is `None`, and all count as equals.
    mean_stake: Option<u128>,
}

impl Lot {
    fn new(seed: [u8; 32], producers: &[&Member]) -> Lot {
        let stakes: WitnessSet =
            producers.iter().map(|member| (member.key, member.stake)).collect();
        Lot { seed, mean_stake: stakes.total().checked_div(stakes.len() as u128) }
    }

    /// Where one of a producer's tickets lies, in units of 2^-96. With no stake, that is last.
    fn place(&self, producer: &Member, ticket: u32) -> u128 {
        let hash = blake3::keyed_hash(&self.seed, &producer.key.0);
        let chance = u32::from_be_bytes(std::array::from_fn(|at| hash.as_bytes()[at]));
        let stake = self.mean_stake.map_or(1, |_| producer.stake);
        let scaled = u128::from(ticket) << 96 | u128::from(chance) << 64;
        scaled.checked_div(stake.into()).unwrap_or(u128::MAX)
    }

    /// The owner of each ticket, lowest first.
    fn tickets<'a>(&self, producers: &[&'a Member]) -> Vec<&'a Member> {
        let limit = (1 << 96) / self.mean_stake.unwrap_or(1);
        let mut tickets = Vec::new();
        for &producer in producers {
            let places = (0..Keepers::SEATS as u32).map(|ticket| self.place(producer, ticket));
            tickets
                .extend(places.take_while(|&place| place < limit).map(|place| (place, producer)));
        }
        tickets.sort_by_key(|&(place, _)| place);
        tickets.into_iter().map(|(_, producer)| producer).collect()
    }
}

fn sorted_keys<'a>(members: impl Iterator<Item = &'a &'a Member>) -> Vec<PublicKey> {
    Vec::from_iter(members.map(|member| member.key).collect::<BTreeSet<_>>())
}
