//! What a node holds against its peers.
//!
//! This is peer scoring as in gossipsub v1.1 (Vyzovitis et al., 2020, arXiv:2007.02754): conduct
//! adds to a penalty that decays, and thresholds on it steer traffic away and then end the link.
//! The penalty is in milliseconds, so that routing and repair can add it to a delay.
//!
//! Invariants:
//! - Only proof cuts a peer off. Lateness, which an honest peer shares with a withholder, never does.
//! - Penalties are kept by roster id, so leaving and coming back clears nothing.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_link::{Budget, PeerId, Time};

use crate::names::PublicKey;
use crate::roster::Roster;
use crate::slot::{Slot, Slots};

/// From this penalty on, a neighbour's word is not believed.
const SUSPECT_MS: f32 = 100.0;
/// At this penalty it is replaced.
const USELESS_MS: f32 = 600.0;
/// The penalty for being late with everything that was requested.
const LATE_MS: f32 = 15.0;
/// Lateness alone never makes a suspect. A busy relay is late too, and without it the rest are busier.
const MOST_FOR_LATE_MS: f32 = SUSPECT_MS * 0.8;
/// The most that one block adds for data that was kept back.
pub(crate) const WITHHELD_MS: f32 = 250.0;

/// How far a neighbour's word is believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Established,
    /// It is new, and has yet to serve a block.
    OnTrial,
    /// It has kept data back.
    Suspect,
}

/// A frame that an honest peer sends only now and then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Nuisance {
    /// It does not parse, or its signature is false.
    Malformed,
    /// It is of no use: a piece that raises no rank, a manifest that is known, a foreign header.
    Useless,
}

/// What a neighbour did with one block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Conduct {
    Good,
    /// Too little was asked of it to tell.
    Untried,
    /// It was late with this share of what was requested, as an honest relay may be.
    Late(f32),
    /// It kept data back, which counts for this many milliseconds.
    Withheld(f32),
    /// Its link is up, yet it has not so much as acknowledged the header.
    Deaf,
    /// It told the producer that it had a generation which had been sent to nobody.
    Lied,
}

impl Conduct {
    /// A penalty after one more block.
    fn applied_to(self, penalty: f32) -> f32 {
        match self {
            Conduct::Good => penalty * 0.7,
            Conduct::Untried => penalty * 0.97,
            Conduct::Late(share) => {
                (2.0 * penalty + LATE_MS * share).min(MOST_FOR_LATE_MS).max(penalty)
            }
            Conduct::Withheld(ms) => penalty + ms,
            Conduct::Deaf => penalty + USELESS_MS / 2.0,
            Conduct::Lied => penalty + USELESS_MS,
        }
    }
}

/// What one block showed of the neighbours that took part in it.
#[derive(Default)]
pub(crate) struct Marks {
    pub conduct: Slots<Conduct>,
    /// By how many milliseconds each understated its distance from the producer.
    pub lags: Slots<u16>,
}

/// What is kept of a peer only while it is a neighbour.
struct Current {
    id: PeerId,
    penalty: f32,
    /// This node is ending the link for what the peer did on it.
    expelled: bool,
    malformed: Budget,
    useless: Budget,
}

#[derive(Default)]
pub(crate) struct Scores {
    current: Slots<Current>,
    penalties: BTreeMap<PeerId, f32>,
    /// Neighbours at the first block that this node saw, and those that have served well since.
    established: BTreeSet<PeerId>,
    lags: BTreeMap<PeerId, u16>,
    cut_off: BTreeSet<PeerId>,
    /// The keys that are cut off, including those that are not in the roster just now.
    cut_off_keys: BTreeSet<PublicKey>,
}

impl Scores {
    pub fn new(cut_off_keys: impl IntoIterator<Item = PublicKey>) -> Scores {
        Scores { cut_off_keys: cut_off_keys.into_iter().collect(), ..Scores::default() }
    }

    pub fn join(&mut self, slot: Slot, id: PeerId) {
        let current = Current {
            id,
            penalty: self.penalties.get(&id).copied().unwrap_or(0.0),
            expelled: false,
            malformed: Budget::per_second(1, 16),
            useless: Budget::per_second(4_000, 16_000),
        };
        self.current.insert(slot, current);
    }

    /// Returns whether the link ended for what the peer did.
    pub fn leave(&mut self, slot: Slot) -> bool {
        self.current.remove(slot).is_some_and(|peer| peer.expelled || self.is_cut_off(peer.id))
    }

    /// What a neighbour's past counts against it, in milliseconds.
    pub fn penalty(&self, slot: Slot) -> f32 {
        self.current.get(slot).map_or(0.0, |peer| peer.penalty)
    }

    /// The penalty on the operator's scale: 1 for none, and 0 for the one that ends the link.
    pub fn trust(&self, slot: Slot) -> f32 {
        (1.0 - self.penalty(slot) / USELESS_MS).max(0.0)
    }

    pub fn is_suspect(&self, slot: Slot) -> bool {
        self.penalty(slot) >= SUSPECT_MS
    }

    pub fn has_served(&self, peer: PeerId) -> bool {
        self.established.contains(&peer)
    }

    /// Whoever is thrown out in one place turns up in another, so a latecomer starts on trial.
    pub fn standing(&self, peer: PeerId) -> Standing {
        if self.penalties.get(&peer).is_some_and(|&penalty| penalty >= SUSPECT_MS) {
            Standing::Suspect
        } else if self.established.is_empty() || self.has_served(peer) {
            Standing::Established
        } else {
            Standing::OnTrial
        }
    }

    /// By how many milliseconds the last block showed that a peer understates its distance.
    pub fn lag(&self, peer: PeerId) -> u16 {
        self.lags.get(&peer).copied().unwrap_or(0)
    }

    /// Counts a frame against its sender. Returns whether it has sent too many, and should go.
    pub fn observe_frame(&mut self, now: Time, sender: PeerId, nuisance: Nuisance) -> bool {
        let Some(peer) = self.current_mut(sender) else { return false };
        match nuisance {
            Nuisance::Malformed => !peer.malformed.take(now),
            Nuisance::Useless => !peer.useless.take(now),
        }
    }

    /// Takes in what a block showed. Returns the neighbours that should go.
    pub fn observe_block(&mut self, marks: &Marks) -> Vec<PeerId> {
        let is_first_block = self.established.is_empty();
        let mut useless = Vec::new();
        for (slot, peer) in self.current.iter_mut() {
            if let Some(&lag) = marks.lags.get(slot) {
                self.lags.insert(peer.id, lag);
            }
            let Some(&conduct) = marks.conduct.get(slot) else { continue };
            peer.penalty = conduct.applied_to(peer.penalty);
            if is_first_block || conduct == Conduct::Good {
                self.established.insert(peer.id);
            }
            if peer.penalty >= USELESS_MS {
                useless.push(peer.id);
            }
            if peer.penalty < 1.0 {
                peer.penalty = 0.0;
                self.penalties.remove(&peer.id);
            } else {
                self.penalties.insert(peer.id, peer.penalty);
            }
        }
        useless
    }

    /// Records that a neighbour is being replaced. If it comes back, it is halfway to going again.
    pub fn expel(&mut self, id: PeerId) {
        self.penalties.insert(id, USELESS_MS / 2.0);
        if let Some(peer) = self.current_mut(id) {
            peer.expelled = true;
        }
    }

    pub fn is_cut_off(&self, peer: PeerId) -> bool {
        self.cut_off.contains(&peer)
    }

    /// The members of a roster whose keys are cut off.
    pub fn cut_off_members(&self, roster: &Roster) -> Vec<PeerId> {
        self.cut_off_keys.iter().filter_map(|key| roster.find(key)).collect()
    }

    pub fn cut_off(&mut self, roster: &Roster, peer: PeerId) {
        self.cut_off.insert(peer);
        self.cut_off_keys.insert(roster.member(peer).key);
    }

    /// Forgives a key. Returns its id, if it ever had one.
    pub fn lift_cut_off(&mut self, roster: &Roster, key: &PublicKey) -> Option<PeerId> {
        self.cut_off_keys.remove(key);
        let peer = roster.find_ever(key)?;
        self.cut_off.remove(&peer);
        self.penalties.remove(&peer);
        Some(peer)
    }

    fn current_mut(&mut self, id: PeerId) -> Option<&mut Current> {
        self.current.values_mut().find(|peer| peer.id == id)
    }
}
