//! Whom a node polls, whose answers are votes, and how many must agree.

use std::collections::BTreeSet;

use rhizome_link::PeerId;
use rhizome_multicast::Around;
use rhizome_overlay::{Finality, PublicKey, Roster, Standing, Votes, WitnessSet};
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Digest, Phase, Post};

use super::sample::Sample;
use crate::config::Config;
use crate::word::Basis;
use crate::word::attestations::Attesters;

/// Of a list of so many, more store each block than a majority needs to meet.
const SPARES_ONE: usize = 4;

/// Of fewer pins, one is half.
const OUTVOTE_ONE: usize = 3;

/// What a node knows of the witnesses.
#[derive(Clone, Copy)]
pub(crate) struct Office<'a> {
    /// The node's own.
    pub post: Post,
    /// Its epoch's witnesses. If it has none, those that its roster wishes for.
    pub witnesses: &'a WitnessSet,
    /// The witnesses of its epoch's parent, if they have abandoned the handover.
    pub predecessors: Option<&'a WitnessSet>,
}

impl<'a> Office<'a> {
    /// The epoch whose witnesses the node reads. Any epoch is safe: while most of its weight is in office, no child is.
    pub(super) fn to_read(self) -> (Digest, &'a WitnessSet) {
        self.predecessors.map_or((self.post.epoch, self.witnesses), |set| (self.post.parent, set))
    }
}

#[derive(Clone)]
pub(super) struct Panel {
    pub basis: Basis,
    pub set: WitnessSet,
    /// The set without this node.
    pub others: WitnessSet,
    /// Those of the set that this node can ask.
    pub members: Vec<(PeerId, PublicKey)>,
    pub me: PublicKey,
    /// At a member that must keep [contacts](super::contacts): all those of whom a sample's word needs most.
    pub everybody: Option<WitnessSet>,
    /// Some of this node's pins are nearer to the public members than it is.
    pub has_nearer_pins: bool,
    /// Among pins of this node's own standing: those that have answered, and do not depend on it.
    pub upstream: WitnessSet,
    /// This node has a vote itself.
    has_vote: bool,
    /// At the only public member: each other producer with its own witnesses. Their blocks may be at none of the other pins.
    writers: Vec<(PublicKey, WitnessSet)>,
    /// Without epochs: the sets that confirm blocks, as far as they can spare a witness and this node can ask them.
    confirmers: Vec<WitnessSet>,
}

impl Panel {
    /// The panel on whose word a node denies a block around a height.
    pub fn of(
        config: &Config,
        around: Around<'_>,
        (office, sample): (Office<'_>, &Sample),
        height: Height,
    ) -> Panel {
        let (roster, me) = (&config.roster, around.me);
        let is_root = match roster.public_len() {
            0 => {
                roster.next_in_office(height.0).any(|producer| producer == me)
                    || is_successor(config, me, height)
            }
            _ => roster.standing(me) == Standing::Public,
        };
        let is_host = roster.finality() == Finality::Host;
        let everybody =
            (is_host && roster.public_len() < 2 && roster.standing(me) != Standing::Follower)
                .then(|| WitnessSet::of_equals(roster.in_term(height.0).map(|member| member.key)));
        if config.is_open_follower() {
            let Attesters { office, voters, .. } = Attesters::wished(roster, height);
            Panel::new(
                if is_host { Basis::Sample } else { Basis::Attestations(office) },
                voters,
                config,
            )
        } else if !is_root {
            Panel::of_pins(config, around).among(everybody)
        } else if is_host {
            let pinned = pinned_members(config);
            let set = everybody.as_ref().map_or_else(
                || roster.sample(&sample.seed, height.0),
                |everybody| everybody.filter(|key| pinned.contains(key)),
            );
            Panel::new(Basis::Sample, set, config).among(everybody)
        } else if office.post.phase != Phase::Diskless {
            let (epoch, witnesses) = office.to_read();
            if epoch == Digest::default() {
                return Panel::new(Basis::Unknown, WitnessSet::default(), config);
            }
            let has_vote = epoch == office.post.epoch && office.post.is_in_office();
            Panel { has_vote, ..Panel::new(Basis::Epoch(epoch), witnesses.clone(), config) }
        } else if roster.public_len() > 1 {
            Panel::new(Basis::Transports, office.witnesses.clone(), config)
        } else {
            // No other member is public, so a producer's witnesses are its pins.
            let pinned = pinned_members(config);
            let listed = hidden_list(roster, me).filter(|listed| listed.is_subset(&pinned));
            let is_hub = listed.is_none() && roster.public_len() == 1;
            let writers = if is_hub { writers(roster, me, &pinned) } else { Vec::new() };
            let mut confirmers = confirmers(roster, me, &pinned);
            let set = WitnessSet::of_equals(listed.unwrap_or(pinned));
            confirmers.retain(|witnesses| outweigh_faults(witnesses, &|key| set.contains(key)));
            Panel { writers, confirmers, ..Panel::new(Basis::Lists, set, config) }
        }
    }

    /// Whether these are the witnesses that the roster wishes for, and this node is none of them. If they are
    /// [drawn](Self::is_drawn), their vouchers may then stand in for most of its polls.
    pub fn may_vouch(&self, config: &Config, height: Height) -> bool {
        !self.set.contains(&self.me) && config.roster.wish(height.0) == self.set
    }

    /// Whether this node polls the witnesses itself, and the roster has too many members for all to be those.
    pub fn is_drawn(&self, config: &Config, height: Height) -> bool {
        !self.is_second_hand() && !config.is_open_follower() && config.roster.draws_seats(height.0)
    }

    /// Whether this node has a vote with this post.
    pub fn seats_me(&self, post: &Post) -> bool {
        self.has_vote && self.basis.admits(post)
    }

    /// The pins that are nearest to the public members, while half of those are linked, and otherwise all that
    /// can be sources. Pins without a link count too, or a cut would leave the say to any one that remains.
    pub fn of_pins(config: &Config, around: Around<'_>) -> Panel {
        let (roster, own) = (&config.roster, config.roster.standing(around.me));
        let linked =
            around.neighbours.sources().map(|(_, pin)| (pin.id, roster.member(pin.id).key));
        let mut members = Vec::from_iter(linked);
        let all = WitnessSet::of_equals(config.pins.iter().map(|pin| pin.key))
            .filter(|key| own == Standing::Follower || roster.find(key).is_some());
        let nearest = [Standing::Public, Standing::Hidden, Standing::Follower]
            .into_iter()
            .map(|standing| {
                (all.filter(|key| roster.standing_of(key) == standing), standing == own)
            })
            .find(|(pins, _)| !pins.is_empty());
        let has_nearer_pins = nearest.as_ref().is_some_and(|&(_, are_peers)| !are_peers);
        let nearest = nearest
            .filter(|(pins, _)| pins.is_half(|pin| members.iter().any(|(_, key)| key == pin)));
        let (set, are_peers) = nearest.unwrap_or((all, false));
        members.retain(|(_, key)| set.contains(key));
        let (basis, me) = (Basis::Pins { are_peers }, config.identity.key());
        let others = set.filter(|key| *key != me);
        Panel {
            basis,
            set,
            others,
            members,
            me,
            everybody: None,
            has_nearer_pins,
            upstream: WitnessSet::default(),
            has_vote: false,
            writers: Vec::new(),
            confirmers: Vec::new(),
        }
    }

    pub fn among(self, everybody: Option<WitnessSet>) -> Panel {
        Panel { everybody, ..self }
    }

    fn new(basis: Basis, set: WitnessSet, config: &Config) -> Panel {
        let me = config.identity.key();
        let others = set.filter(|key| *key != me);
        let members =
            others.keys().filter_map(|key| Some((config.roster.find(&key)?, key))).collect();
        Panel {
            basis,
            has_vote: set.contains(&me),
            everybody: None,
            has_nearer_pins: false,
            upstream: WitnessSet::default(),
            set,
            others,
            members,
            me,
            writers: Vec::new(),
            confirmers: Vec::new(),
        }
    }

    /// Whether the members answer only once they are up to date themselves.
    pub fn is_second_hand(&self) -> bool {
        matches!(self.basis, Basis::Pins { .. })
    }

    /// Whether the members go by this node's word in turn, since no other member is public.
    pub fn is_of_dependants(&self, roster: &Roster) -> bool {
        matches!(self.basis, Basis::Lists | Basis::Sample) && roster.public_len() < 2
    }

    pub fn key_of(&self, member: PeerId) -> Option<PublicKey> {
        self.members.iter().find(|&&(id, _)| id == member).map(|&(_, key)| key)
    }

    /// What these members weigh together. This node may count `with_me`.
    pub fn weight(&self, who: impl Iterator<Item = PeerId>, with_me: bool) -> u128 {
        let me = (with_me && self.has_vote).then_some(self.me);
        let keys = Vec::from_iter(who.filter_map(|member| self.key_of(member)).chain(me));
        self.set.weight(|key| keys.contains(key))
    }

    /// Whether these voters are enough, together with this node unless it `abstains`.
    pub fn is_enough(&self, votes: Votes<'_>, abstains: bool) -> bool {
        let set = &self.set;
        if let Basis::Pins { are_peers } = self.basis {
            let upstream = &self.upstream;
            let outvotes_a_liar = || upstream.len() < OUTVOTE_ONE || upstream.is_half(votes);
            set.weight(votes) > 0 && (are_peers && outvotes_a_liar() || set.is_half(votes))
        } else {
            set.is_most(self.with_me(votes, abstains))
        }
    }

    /// Whether they share a sound witness with every quorum too. Two quorums share over a third of the weight. A majority
    /// and a quorum share only a sixth.
    pub fn is_quorum(&self, votes: Votes<'_>, abstains: bool) -> bool {
        let votes = self.with_me(votes, abstains);
        (!self.basis.has_quorums() || self.set.is_quorum(&votes))
            && self.confirmers.iter().all(|witnesses| outweigh_faults(witnesses, &votes))
    }

    /// Whether they and this node could be such a quorum, once all are in office.
    pub fn could_be_quorum(&self, members: Votes<'_>) -> bool {
        !self.basis.has_quorums()
            || self.set.is_empty()
            || self.set.is_quorum(|key| *key == self.me || members(key))
    }

    fn with_me(&self, votes: Votes<'_>, abstains: bool) -> impl Fn(&PublicKey) -> bool {
        move |key| if *key == self.me { self.has_vote && !abstains } else { votes(key) }
    }

    /// Whether they are enough for a node that has just started, and so cannot rely on its own disk. Members that it
    /// has cut off are known to be hostile, and have no say.
    pub fn is_enough_for_a_start(&self, votes: Votes<'_>, cut_off: &[PublicKey]) -> bool {
        let is_excused = |key: &PublicKey| *key == self.me || cut_off.contains(key);
        self.is_enough(votes, false)
            && (self.is_second_hand() || self.set.is_most_besides(is_excused, votes))
            && self.writers.iter().all(|(producer, witnesses)| {
                is_excused(producer)
                    || votes(producer)
                    || witnesses.meets_every_quorum(|key| *key != self.me && votes(key))
            })
    }

    /// Whether they are half of the others as well, whatever this node weighs.
    pub fn can_lead(&self, votes: Votes<'_>) -> bool {
        !self.others.is_empty()
            && if self.is_second_hand() {
                self.is_enough(votes, false)
            } else {
                self.others.is_half(votes) && self.set.is_most(|key| *key == self.me || votes(key))
            }
    }

    /// Whether voters that [can lead](Self::can_lead) may do so into a term that is not near. This node's own weight
    /// counts against them, unless it is out of office and has yet to settle: after a lost disk, only the others know
    /// where the chain is.
    pub fn can_lead_far(&self, votes: Votes<'_>, is_settled: bool) -> bool {
        if let Basis::Pins { are_peers } = self.basis {
            return are_peers
                || WitnessSet::of_equals(self.members.iter().map(|&(_, key)| key)).is_most(votes);
        }
        let is_lost = !self.has_vote && !is_settled;
        self.set.is_over_a_third(|key| *key != self.me && votes(key))
            || is_lost && self.others.is_quorum(votes)
    }

    /// How many other members have voted, and how many would be `enough`.
    pub fn progress(&self, votes: Votes<'_>, enough: impl Fn(Votes<'_>) -> bool) -> (usize, usize) {
        let (agreed, needed) = self.others.progress(votes, enough);
        (agreed, needed.max(1))
    }
}

/// Whether this node produces in a later term and pins every member. After a lost disk, only its own polls can show it
/// that its term has begun, since the others go by its word.
fn is_successor(config: &Config, me: PeerId, height: Height) -> bool {
    let roster = &config.roster;
    roster.producers().contains(&me)
        && *roster.member(me).term().end() >= height.0
        && pinned_members(config).len() == roster.len()
}

/// Each set of witnesses that confirms a producer's blocks in a roster without epochs, and survives a faulty one.
fn confirmers(roster: &Roster, me: PeerId, pinned: &BTreeSet<PublicKey>) -> Vec<WitnessSet> {
    let mut sets = Vec::new();
    for &id in roster.producers() {
        let producer = roster.member(id);
        let witnesses = if !producer.witnesses.is_empty() {
            producer.witnesses.clone()
        } else if id == me || roster.public_len() == 0 {
            // With no public member, each of several producers pins all members.
            Vec::from_iter(pinned.iter().copied())
        } else {
            continue;
        };
        let set = WitnessSet::of_equals(witnesses.into_iter().chain([producer.key]));
        if set.len() >= SPARES_ONE && !sets.contains(&set) {
            sets.push(set);
        }
    }
    sets
}

/// Whether these voters share a third of the `witnesses` with every quorum of them, and so a sound one.
fn outweigh_faults(witnesses: &WitnessSet, votes: Votes<'_>) -> bool {
    let shared = (witnesses.weight(votes) + witnesses.quorum()).saturating_sub(witnesses.total());
    shared * 3 >= witnesses.total()
}

/// This node and the members that it pins.
fn pinned_members(config: &Config) -> BTreeSet<PublicKey> {
    let pinned = config.pins.iter().map(|pin| pin.key);
    pinned.filter(|key| config.roster.find(key).is_some()).chain([config.identity.key()]).collect()
}

/// The witnesses that the producers of all terms list, if this node is none of those producers and the list can
/// spare one. They do not know this node's pins, so most of those may lack a confirmed block.
fn hidden_list(roster: &Roster, me: PeerId) -> Option<BTreeSet<PublicKey>> {
    let mut lists = roster.producers().iter().map(|&producer| {
        let listed =
            roster.member(producer).witnesses.iter().filter(|key| roster.find(key).is_some());
        (producer != me).then(|| BTreeSet::from_iter(listed.copied()))
    });
    let first = lists.next()?.filter(|list| list.len() >= SPARES_ONE)?;
    lists.all(|other| other.as_ref() == Some(&first)).then_some(first)
}

/// The other producers among the `pinned` members, each with those of whom a quorum confirm its blocks.
fn writers(
    roster: &Roster,
    me: PeerId,
    pinned: &BTreeSet<PublicKey>,
) -> Vec<(PublicKey, WitnessSet)> {
    let others = roster.producers().iter().filter(|&&id| id != me).map(|&id| roster.member(id));
    let writers = others.filter(|producer| pinned.contains(&producer.key)).map(|producer| {
        let witnesses = producer.witnesses.iter().copied().chain([producer.key]);
        (producer.key, WitnessSet::of_equals(witnesses))
    });
    writers.collect()
}
