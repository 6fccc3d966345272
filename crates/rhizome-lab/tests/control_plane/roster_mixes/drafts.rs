//! The rosters that the operator writes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_mesh::{Member, MemberAddress, Positions, Roster, Schedule};
use rhizome_overlay::Genesis;

use super::Dice;
use super::kind::{Cast, Kind, Nodes, Weights, some};
use crate::net::{members, roster};

/// Equal, uneven, and as large as a chain's smallest unit makes them.
const STAKES: [&[u64]; 5] =
    [&[1], &[1], &[1, 2, 3, 7], &[1, 2, 3, 7], &[3 << 50, 4 << 50, 9 << 50]];
/// The heights that one producer's term covers, in the kind that has three.
const TERMS: [RangeInclusive<u64>; 3] = [1..=6, 7..=10, 11..=u64::MAX];

#[derive(Clone, Debug)]
pub struct Producer {
    pub term: RangeInclusive<u64>,
    pub witnesses: Nodes,
}

/// What a roster file says.
#[derive(Clone, Debug)]
pub struct Draft {
    /// Each member with its stake.
    pub stakes: BTreeMap<usize, u64>,
    pub producers: BTreeMap<usize, Producer>,
    pub schedule: Schedule,
    pub positions: Option<Positions>,
    pub genesis: Option<Genesis>,
}

/// A roster that the operator has written.
#[derive(Clone)]
pub struct Edition {
    pub draft: Draft,
    pub roster: Arc<Roster>,
    /// The witnesses that the roster asks for in each run of heights, lowest first.
    pub wishes: Vec<Weights>,
}

impl Producer {
    pub fn of(term: RangeInclusive<u64>) -> Producer {
        Producer { term, witnesses: Nodes::new() }
    }
}

impl Draft {
    /// The producers and the members that every roster needs. The witnesses are yet to be drawn.
    pub fn first(cast: &Cast, dice: &mut Dice) -> Draft {
        let count = match cast.kind {
            Kind::Sole | Kind::Disown => 1,
            Kind::Terms => TERMS.len(),
            _ => dice.random_range(1..=3),
        };
        let public = cast.honest().filter(|&node| node < cast.public);
        let mut nodes = some(dice, public, count - usize::from(cast.hidden_producer.is_some()));
        nodes.extend(cast.hidden_producer);
        let term =
            |at: usize| if cast.kind == Kind::Terms { TERMS[at].clone() } else { 1..=u64::MAX };
        let producers = nodes.iter().enumerate().map(|(at, &node)| (node, Producer::of(term(at))));
        let are_peers = count > 1 && cast.kind != Kind::Terms;
        // The turns of a producer that is lost would get no blocks.
        let schedule = if are_peers && cast.kind != Kind::Returning && dice.random_bool(0.2) {
            Schedule::Turns { length: 2 }
        } else {
            Schedule::Any
        };
        let positions = (are_peers && dice.random()).then_some(Positions::Trusted);
        let mut members = some(dice, 0..cast.public, 3);
        members.extend(nodes.iter().chain(&cast.sentries).chain(&cast.liars));
        let stakes = members.into_iter().map(|node| (node, 1)).collect();
        Draft { stakes, producers: producers.collect(), schedule, positions, genesis: None }
    }

    /// Draws other witnesses from the `live` nodes, by stakes or by lists, and admits some more members.
    pub fn redrawn(&self, cast: &Cast, live: &Nodes, dice: &mut Dice) -> Draft {
        let (mut next, kind) = (self.clone(), cast.kind);
        let public = Nodes::from_iter(live.iter().copied().filter(|&node| node < cast.public));
        let admits_all = kind.is_upgrade() || matches!(kind, Kind::Large | Kind::Emptied);
        next.stakes.retain(|node, _| live.contains(node));
        let admitted = public.iter().filter(|_| admits_all || dice.random_bool(0.6));
        next.stakes.extend(admitted.map(|&node| (node, 0)));

        let witnesses = |dice: &mut Dice| {
            let count = match kind {
                Kind::Small => dice.random_range(1..=3),
                Kind::Emptied => *[3, 4, 5, 7].choose(dice).expect("a count"),
                Kind::Large => dice.random_range(65.min(public.len())..=public.len()),
                _ => dice.random_range(1..=public.len()),
            };
            some(dice, public.iter().copied(), count)
        };
        let stakes = match kind {
            Kind::Small | Kind::Emptied => STAKES[0],
            _ => STAKES.choose(dice).expect("stakes"),
        };
        let is_listed = kind == Kind::Terms || kind != Kind::Large && dice.random_bool(0.4);
        let mut chosen = witnesses(dice);
        let mut staked = chosen.clone();
        for producer in next.producers.values_mut() {
            if kind == Kind::Terms {
                chosen = witnesses(dice);
                staked.extend(&chosen);
            }
            producer.witnesses = if is_listed { chosen.clone() } else { Nodes::new() };
        }
        next.stakes.extend(staked.iter().map(|&node| (node, 0)));
        for (node, stake) in &mut next.stakes {
            let has_stake = is_listed || staked.contains(node) || *node >= cast.public;
            *stake = if has_stake { *stakes.choose(dice).expect("a stake") } else { 0 };
        }
        next
    }

    /// Asks for just these witnesses, at all heights.
    pub fn with_witnesses(&self, weights: &Weights) -> Draft {
        let (mut next, witnesses) = (self.clone(), weights.witnesses());
        next.stakes.values_mut().for_each(|stake| *stake = 0);
        next.stakes.extend(witnesses.iter().map(|&node| (node, weights.0[node])));
        next.producers.values_mut().for_each(|producer| producer.witnesses = witnesses.clone());
        next
    }
}

/// Turns drafts into rosters. It keeps every node's entry, since a producer's takes long to make.
pub struct Press(Vec<Member>);

impl Press {
    pub fn new(cast: &Cast) -> Press {
        let count = cast.keys.len();
        Press(members(count, count))
    }

    pub fn print(&self, cast: &Cast, draft: Draft) -> Edition {
        let entry = |(&node, &stake): (&usize, &u64)| {
            let mut member = Member { stake, ..self.0[node].clone() };
            if node >= cast.public {
                member.address = MemberAddress::default();
            }
            let Some(Producer { term, witnesses }) = draft.producers.get(&node) else {
                return Member { producer: false, generators: Vec::new(), ..member };
            };
            Member {
                first_height: Some(*term.start()).filter(|&first| first > 1),
                last_height: Some(*term.end()).filter(|&last| last < u64::MAX),
                witnesses: witnesses.iter().map(|&witness| cast.keys[witness]).collect(),
                ..member
            }
        };
        let mut roster = roster(draft.stakes.iter().map(entry).collect(), draft.schedule);
        if let Some(positions) = draft.positions {
            roster = roster.with_positions(positions);
        }
        if let Some(genesis) = draft.genesis {
            roster = roster.with_genesis(genesis);
        }
        let mut firsts = Vec::from_iter(draft.producers.values().map(|one| *one.term.start()));
        firsts.sort_unstable();
        let mut wishes = Vec::from_iter(firsts.iter().map(|&at| cast.weights(&roster.wish(at))));
        wishes.dedup();
        Edition { draft, roster: Arc::new(roster), wishes }
    }
}

impl Edition {
    /// The witnesses that the roster asks for at a height.
    pub fn wish(&self, cast: &Cast, height: u64) -> Weights {
        cast.weights(&self.roster.wish(height))
    }

    pub fn may_produce(&self, cast: &Cast, node: usize, height: u64) -> bool {
        self.roster.find(&cast.keys[node]).is_some_and(|id| self.roster.may_produce(id, height))
    }

    /// Whether a node can run with this roster.
    pub fn admits(&self, cast: &Cast, node: usize) -> bool {
        self.draft.stakes.contains_key(&node) || cast.follower == Some(node)
    }
}
