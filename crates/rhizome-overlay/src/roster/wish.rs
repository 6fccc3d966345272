//! The witnesses that a roster asks for. They take office only by a handover from those before them.

use std::collections::BTreeSet;

use rhizome_link::PeerId;

use super::{Finality, Member, Roster, Standing, WitnessSet};
use crate::names::PublicKey;

impl Roster {
    /// The witnesses for the blocks around a height, weighted by their stakes: those that all its producers list, or
    /// else the public members, without the producers of other terms. Of more than [`WitnessSet::SEATS`] they are a
    /// public lot. They change only where a [term](Self::terms) begins or ends. Under [`Finality::Host`] there are none.
    pub fn wish(&self, height: u64) -> WitnessSet {
        match &self.drawn.wish {
            Some((run, wish)) if *run == self.terms().run_of(height) => wish.clone(),
            _ => seated(self.candidates(height), &self.network_id()),
        }
    }

    /// The same for all public members, whatever their terms and the producers' lists.
    pub fn stakeholders(&self) -> WitnessSet {
        let staked = self.public_members().filter(|member| member.stake > 0);
        seated(staked.collect(), &self.network_id())
    }

    /// The same without the producers of other terms than that of a height, and by a lot which nobody can work out
    /// without the seed.
    pub fn sample(&self, seed: &[u8; 32], height: u64) -> WitnessSet {
        let staked = self.public_members().filter(|member| member.stake > 0);
        seated(self.without_other_terms(staked.collect(), height), seed)
    }

    /// All members, without the producers of other terms than that of a height.
    pub fn in_term(&self, height: u64) -> impl Iterator<Item = &Member> {
        self.without_other_terms(self.ids().map(|id| self.member(id)).collect(), height).into_iter()
    }

    /// Whether the [wish](Self::wish) at a height is the producers' list of `witnesses`.
    pub fn heeds_list(&self, height: u64) -> bool {
        let listed = self.common_witnesses(height).unwrap_or_default();
        self.public_members().any(|member| member.stake > 0 && listed.contains(&member.key))
    }

    /// Whether the [wish](Self::wish) at a height is a lot, since the candidates outnumber the seats.
    pub fn draws_seats(&self, height: u64) -> bool {
        self.candidates(height).len() > WitnessSet::SEATS
    }

    /// Whether the members can form an epoch. They cannot if some are hidden and under two are public, since
    /// then no set of witnesses could all reach each other. Under [`Finality::Host`] they do not.
    pub fn has_epochs(&self) -> bool {
        self.finality == Finality::Witnesses && self.can_attest()
    }

    /// Whether the public members can speak for all, which they cannot if some are hidden and under two are public.
    pub fn can_attest(&self) -> bool {
        self.public_len() >= self.len().min(2)
    }

    /// The members that have an address.
    pub fn public_members(&self) -> impl Iterator<Item = &Member> + Clone {
        self.ids().filter(|&id| self.standing(id) == Standing::Public).map(|id| self.member(id))
    }

    /// The producers whose terms cover a height, or else the next height that any term covers, or else the last.
    pub fn next_in_office(&self, height: u64) -> impl Iterator<Item = PeerId> {
        let terms = self.producers().iter().map(|&id| (id, self.member(id).term()));
        let height = terms.clone().map(|(_, term)| height.min(*term.end())).max().unwrap_or(height);
        let left = terms.filter(move |(_, term)| *term.end() >= height);
        let next = left.clone().map(|(_, term)| height.max(*term.start())).min();
        left.filter(move |(_, term)| Some(*term.start()) <= next).map(|(id, _)| id)
    }

    fn candidates(&self, height: u64) -> Vec<&Member> {
        if self.finality == Finality::Host {
            return Vec::new();
        }
        let staked = self.public_members().filter(|member| member.stake > 0);
        let listed = self.common_witnesses(height).unwrap_or_default();
        let chosen = Vec::from_iter(staked.clone().filter(|member| listed.contains(&member.key)));
        if chosen.is_empty() { self.without_other_terms(staked.collect(), height) } else { chosen }
    }

    /// Leaves the producers that are not in office at a height out of some members, unless none would be left.
    fn without_other_terms<'a>(&self, members: Vec<&'a Member>, height: u64) -> Vec<&'a Member> {
        let in_office: BTreeSet<_> =
            self.next_in_office(height).map(|id| self.member(id).key).collect();
        let stays = |member: &&Member| !member.producer || in_office.contains(&member.key);
        let chosen = Vec::from_iter(members.iter().copied().filter(stays));
        // Two could spare nobody, so of three a standby stays.
        if chosen.is_empty() || members.len() == 3 { members } else { chosen }
    }

    /// The public members that every producer in office lists as its witnesses, with or without itself. A list of
    /// one producer among several does not count, or that producer could keep every node waiting.
    fn common_witnesses(&self, height: u64) -> Option<BTreeSet<PublicKey>> {
        let in_office: Vec<_> = self.next_in_office(height).map(|id| self.member(id)).collect();
        let public = |key: &PublicKey| (self.standing_of(key) == Standing::Public).then_some(*key);
        let common = |with_itself: bool| {
            let mut lists = in_office.iter().map(|&producer| {
                let members = producer.witnesses.iter().filter(|key| self.find(key).is_some());
                let listed: Option<BTreeSet<_>> = members.map(public).collect();
                let mut listed = listed.filter(|listed| !listed.is_empty())?;
                listed.extend(public(&producer.key).filter(|_| with_itself));
                Some(listed)
            });
            let first = lists.next()??;
            lists.all(|other| other.as_ref() == Some(&first)).then_some(first)
        };
        // Without the producers, the witnesses stay the same when those change their keys.
        common(false).or_else(|| common(true)).filter(|listed| listed.len() <= WitnessSet::SEATS)
    }
}

fn seated(candidates: Vec<&Member>, seed: &[u8; 32]) -> WitnessSet {
    if candidates.len() <= WitnessSet::SEATS {
        return candidates.iter().map(|member| (member.key, member.stake)).collect();
    }
    WitnessSet::draw(
        candidates.into_iter().map(|member| (member.key, member.stake, lot(seed, member))),
    )
}

fn lot(seed: &[u8; 32], member: &Member) -> u32 {
    let mut hasher = blake3::Hasher::new_keyed(seed);
    let hash = hasher.update(b"seats").update(&member.key.0).update(&member.salt).finalize();
    u32::from_le_bytes(std::array::from_fn(|at| hash.as_bytes()[at]))
}
