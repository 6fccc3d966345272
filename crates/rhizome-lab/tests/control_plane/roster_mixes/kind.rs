//! The kinds of history, and who plays which part in one.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rhizome_overlay::{PublicKey, WitnessSet};

use super::Dice;
use crate::net::identity;

pub type Nodes = BTreeSet<usize>;

/// Every kind has crashes, pauses, partitions, loss, rival blocks, and rosters that nodes load at different times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// No witness is faulty.
    Crashes,
    /// One witness lies.
    Liars,
    /// One witness loses its disk, or gets an old one.
    Disks,
    /// Up to a third of the weight is faulty, so only 201s, successors and progress are judged.
    Third,
    /// Four witnesses, one of them a liar, hand over to an outsider, and back.
    Swap,
    /// One, two or three witnesses. In the end a dead one of three is replaced.
    Small,
    /// The last edit names witnesses that never start.
    Absent,
    /// One roster, whose witnesses change where two terms end.
    Terms,
    /// Edits do not wait for each other, but each node loads them in order.
    Hasty,
    /// Nodes load the edits in any order.
    Overlap,
    /// One producer, which skips heights and is replaced.
    Sole,
    /// The same, and the edit disowns the producer's blocks.
    Disown,
    /// The disks are from 0.3.0, and the first roster has no `genesis`.
    FromJuries,
    /// The disks are from 0.2.0. A block is on three of them, of which one may be lost.
    FromCopies,
    /// No roster has a `genesis`. The nodes without an epoch are no quorum of any new set.
    Lineless,
    /// A third of the weight or more dies for good.
    Refound,
    /// In the end more holders of a block come back empty than may be faulty, while the others are down.
    Emptied,
    /// Over 64 members have stake, so the witnesses are drawn.
    Large,
    /// In the end every witness's disk is replaced, one by one. Only wide histories have this kind and the next.
    Replaced,
    /// In the end a quorum is lost, and returns after the refounding.
    Returning,
}

impl Kind {
    #[rustfmt::skip]
    pub const USUAL: [Kind; 17] = [
        Kind::Crashes, Kind::Liars, Kind::Disks, Kind::Third, Kind::Swap, Kind::Small, Kind::Absent,
        Kind::Terms, Kind::Hasty, Kind::Overlap, Kind::Sole, Kind::Disown, Kind::FromJuries,
        Kind::FromCopies, Kind::Lineless, Kind::Refound, Kind::Emptied,
    ];

    /// The usual kinds take turns. A large history costs as much as some tens of them.
    pub fn of(seed: u64) -> Kind {
        match seed % 200 {
            50 => Kind::Large,
            _ => Kind::USUAL[seed as usize % Kind::USUAL.len()],
        }
    }

    pub fn is_upgrade(self) -> bool {
        matches!(self, Kind::FromJuries | Kind::FromCopies)
    }

    pub fn is_sole(self) -> bool {
        matches!(self, Kind::Sole | Kind::Disown)
    }

    /// How many nodes may be faulty, and the share of those that lie. The others lose their disks.
    fn faults(self) -> (&'static [usize], f64) {
        match self {
            Kind::Liars | Kind::Swap => (&[1], 1.0),
            Kind::Disks | Kind::FromCopies => (&[1], 0.0),
            Kind::Third => (&[1, 2], 0.7),
            Kind::Overlap | Kind::Sole | Kind::Disown | Kind::Refound => (&[0, 1], 0.5),
            Kind::FromJuries => (&[0, 1], 0.0),
            Kind::Large => (&[0, 4, 8], 0.5),
            _ => (&[0], 0.0),
        }
    }
}

/// The parts that nodes keep all through a history.
pub struct Cast {
    pub kind: Kind,
    /// The nodes below this number have addresses.
    pub public: usize,
    pub hidden_producer: Option<usize>,
    pub follower: Option<usize>,
    /// The public nodes that those two pin.
    pub sentries: Nodes,
    /// The witnesses that may lose their disks, and the liars.
    pub faulty: Nodes,
    pub liars: Nodes,
    pub keys: Vec<PublicKey>,
}

impl Cast {
    pub fn draw(kind: Kind, dice: &mut Dice) -> Cast {
        let public = match kind {
            Kind::Small => 4,
            Kind::FromJuries | Kind::Refound | Kind::Emptied | Kind::Returning => 8,
            Kind::Large => dice.random_range(66..=80),
            _ => dice.random_range(5..=8),
        };
        let (counts, share) = kind.faults();
        let count = *counts.choose(dice).expect("a count");
        let faulty = if kind == Kind::Swap { [0].into() } else { some(dice, 0..public, count) };
        let liars = Nodes::from_iter(faulty.iter().copied().filter(|_| dice.random_bool(share)));
        // A hidden producer has no weight, so it may lose its disk at any time.
        let hidden_producer =
            dice.random_bool(if kind.is_sole() { 0.4 } else { 0.2 }).then_some(public);
        let members = public + usize::from(hidden_producer.is_some());
        let follower = dice.random_bool(0.25).then_some(members);
        let count =
            if hidden_producer.or(follower).is_some() { dice.random_range(1..=3) } else { 0 };
        let sentries = some(dice, (0..public).filter(|node| !liars.contains(node)), count);
        let all = 0..members + usize::from(follower.is_some());
        let keys = all.map(|node| identity(node).key()).collect();
        Cast { kind, public, hidden_producer, follower, sentries, faulty, liars, keys }
    }

    pub fn honest(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.keys.len()).filter(|node| !self.liars.contains(node))
    }

    pub fn node(&self, key: &PublicKey) -> usize {
        self.keys.iter().position(|other| other == key).expect("a key of the cast")
    }

    /// Each node's weight in a set.
    pub fn weights(&self, set: &WitnessSet) -> Weights {
        let mut weights = vec![0; self.keys.len()];
        set.iter().for_each(|(key, weight)| weights[self.node(&key)] = weight);
        Weights(weights)
    }

    /// Whether the faulty are under a third of a set, and too few to be all that a read shares with a quorum.
    pub fn survives(&self, weights: &Weights) -> bool {
        let (total, bad) = (weights.total(), weights.of(&self.faulty));
        let mut sums = BTreeSet::from([0]);
        for node in weights.witnesses().difference(&self.faulty) {
            sums.extend(Vec::from_iter(sums.iter().map(|sum| sum + weights.0[*node])));
        }
        let splits = |sum: &u64| 3 * (sum + bad) > 2 * total && 2 * (total - sum) > total;
        3 * bad < total && (self.kind == Kind::Third || !sums.iter().any(splits))
    }
}

/// A set of witnesses, by node. Its thresholds are worked out here, so that a wrong one in the node shows.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weights(pub Vec<u64>);

impl Weights {
    pub fn witnesses(&self) -> Nodes {
        (0..self.0.len()).filter(|&node| self.0[node] > 0).collect()
    }

    pub fn is_quorum(&self, nodes: &Nodes) -> bool {
        let weights = Vec::from_iter(self.0.iter().filter(|&&weight| weight > 0));
        match weights[..] {
            [a, b, c] if a == b && b == c => self.is_most(nodes),
            _ => 3 * self.of(nodes) > 2 * self.total(),
        }
    }

    pub fn is_most(&self, nodes: &Nodes) -> bool {
        2 * self.of(nodes) > self.total()
    }

    pub fn is_third(&self, nodes: &Nodes) -> bool {
        3 * self.of(nodes) >= self.total()
    }

    fn of(&self, nodes: &Nodes) -> u64 {
        nodes.iter().map(|&node| self.0[node]).sum()
    }

    fn total(&self) -> u64 {
        self.0.iter().sum()
    }
}

/// So many of these nodes, or all if they are fewer.
pub fn some(dice: &mut Dice, nodes: impl IntoIterator<Item = usize>, count: usize) -> Nodes {
    Vec::from_iter(nodes).sample(dice, count).copied().collect()
}

/// One of these nodes, if there is any.
pub fn one(dice: &mut Dice, nodes: impl IntoIterator<Item = usize>) -> Option<usize> {
    some(dice, nodes, 1).first().copied()
}
