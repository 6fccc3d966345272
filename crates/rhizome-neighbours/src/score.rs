//! One score for each peer, fed by typed observations.
//!
//! This is peer scoring as in gossipsub v1.1 (Vyzovitis et al., 2020, arXiv:2007.02754). A peer's *penalty* is in
//! milliseconds, so that routing and repair can add it to a delay. It has two parts. *Abuse* is what the peer does to
//! this node, and enough of it ends the link. The debt in its ledger is for what the peer fails to do.
//!
//! Invariants:
//! - Only proof cuts a peer off, and no debt ends a link: an overloaded relay looks just like a withholder.
//! - Scores are kept by roster id, so leaving and coming back clears nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};
use rhizome_overlay::{PublicKey, Roster};
use rhizome_trace::{Decision, Quantity, Recorder};

use crate::ledger::{Ledger, SUSPECT_MS};
use crate::neighbours::Neighbours;
use crate::slot::median;
use crate::time::ON_TIME;

/// At this much abuse a peer is replaced.
const USELESS_MS: f32 = 600.0;
/// The most peers that are replaced within a block's promised time for their conduct in blocks. If more seem to deserve it,
/// the fault may be this node's own, and it needs the rest while the new links settle.
const MOST_REPLACED: usize = 2;
/// A peer may send one useless frame in each such interval, and one more for each useful frame.
const USELESS_INTERVAL: Duration = Duration::from_millis(5);
/// How far ahead of that rate a peer may get before it is replaced. This comes to 8,000 frames: a
/// whole block with its redundancy, all in vain.
const USELESS_AHEAD: Duration = Duration::from_secs(40);
/// A peer may send so many malformed frames, and one a second. After more it is *muted* until that budget is full
/// again: its headers and manifests go unread. That stops a forger that cannot be replaced, as a pin or in a small mesh.
const MALFORMED: u32 = 16;

/// Something that a neighbour was seen to do. `Malformed`, `Useless` and `Useful` are about one
/// frame, `Served`, `Late` and `Withheld` about one generation, and the others about one block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Observation {
    /// The peer sent a frame that does not parse, or whose signature is false.
    Malformed,
    /// The peer sent a frame of no use: a piece that raises no rank, a known manifest, a foreign header.
    Useless,
    /// The peer sent a useful frame.
    Useful,
    /// The peer delivered what was requested.
    Served,
    /// The peer was too late with what was requested, as an honest relay may be.
    Late,
    /// The peer had what was requested, was free to send it, and did not.
    Withheld,
    /// The peer was the parent in several stripes of a short block, and others had to bring all of that.
    Barren,
    /// The peer sent pieces of a short block that another kept back.
    Proven,
    /// The peer sent nothing of such a block. It may have had nothing, or not have been asked.
    Unproven,
    /// The peer was neither greedy nor deaf.
    Behaved,
    /// The peer took most of the block from this node, or far more than it reports having.
    Greedy,
    /// The link is up, yet the peer has not even acknowledged the header.
    Deaf,
    /// The peer had the block this many milliseconds later than the distance that it offers.
    Lag(u16),
}

impl Observation {
    /// What the trace says of a change in the penalty.
    fn reason(self) -> &'static str {
        match self {
            Observation::Malformed => "it sent malformed frames",
            Observation::Useless => "it sent too many useless frames",
            Observation::Late => "it was late more often than its fellows",
            Observation::Withheld => "it kept data back",
            Observation::Barren => "it brought nothing of a block",
            Observation::Greedy => "it took too much",
            Observation::Deaf => "it never acknowledged a header",
            Observation::Behaved => "it behaved",
            Observation::Served
            | Observation::Proven
            | Observation::Unproven
            | Observation::Useful
            | Observation::Lag(_) => "no reason",
        }
    }
}

struct Score {
    abuse_ms: f32,
    ledger: Ledger,
    /// What the ledger counts against the peer beside its fellows, as of the last [review](Scores::review).
    handicap_ms: f32,
    lag: u16,
    is_cut_off: bool,
    /// How many malformed frames cost no penalty, because an honest peer sends a few now and then.
    malformed: Budget,
    muted_until: Time,
    /// Until then, more unanswered headers are the same offence. One hitch delays the answers to many blocks of a fast chain.
    deaf_until: Time,
    /// A leaky bucket for useless frames, kept as the time at which it is empty. Each useless frame
    /// adds [`USELESS_INTERVAL`], and each useful one takes that off.
    useless_until: Time,
}

impl Default for Score {
    fn default() -> Score {
        Score {
            abuse_ms: 0.0,
            ledger: Ledger::default(),
            handicap_ms: 0.0,
            lag: 0,
            is_cut_off: false,
            malformed: Budget::per_second(1, MALFORMED),
            muted_until: Time::ZERO,
            deaf_until: Time::ZERO,
            useless_until: Time::ZERO,
        }
    }
}

#[derive(Default)]
pub struct Scores {
    by_peer: BTreeMap<PeerId, Score>,
    /// The keys that are cut off, including those that are not in the roster just now.
    cut_off_keys: BTreeSet<PublicKey>,
    /// Until when each of the last replacements counts towards [`MOST_REPLACED`].
    replacing_until: [Time; MOST_REPLACED],
    trace: Recorder,
}

impl Scores {
    pub fn new(cut_off_keys: impl IntoIterator<Item = PublicKey>) -> Scores {
        Scores { cut_off_keys: cut_off_keys.into_iter().collect(), ..Scores::default() }
    }

    pub fn with_trace(self, trace: Recorder) -> Scores {
        Scores { trace, ..self }
    }

    /// What a peer's past counts against it, in milliseconds.
    pub fn penalty(&self, peer: PeerId) -> f32 {
        self.by_peer.get(&peer).map_or(0.0, |score| score.abuse_ms + score.handicap_ms)
    }

    /// The same without what a peer is charged for being untried, which is no fault of its own.
    pub fn earned_penalty(&self, peer: PeerId) -> f32 {
        let earned = |score: &Score| score.abuse_ms + score.handicap_ms.min(score.ledger.debt_ms());
        self.by_peer.get(&peer).map_or(0.0, earned)
    }

    /// The penalty on the operator's scale: 1 for none, and 0 for the one that ends the link.
    pub fn trust(&self, peer: PeerId) -> f32 {
        (1.0 - self.earned_penalty(peer) / USELESS_MS).max(0.0)
    }

    pub fn is_suspect(&self, peer: PeerId) -> bool {
        self.penalty(peer) >= SUSPECT_MS
    }

    /// See [`Observation::Unproven`].
    pub fn is_unproven(&self, peer: PeerId) -> bool {
        self.by_peer.get(&peer).is_some_and(|score| score.ledger.is_unproven)
    }

    /// By how many milliseconds the last block showed that a peer understates its distance.
    pub fn lag(&self, peer: PeerId) -> u16 {
        self.by_peer.get(&peer).map_or(0, |score| score.lag)
    }

    /// Whether a peer has lately sent too many malformed frames.
    pub fn is_muted(&self, now: Time, peer: PeerId) -> bool {
        self.by_peer.get(&peer).is_some_and(|score| now < score.muted_until)
    }

    pub fn is_cut_off(&self, peer: PeerId) -> bool {
        self.by_peer.get(&peer).is_some_and(|score| score.is_cut_off)
    }

    /// Takes in an observation. Returns whether the peer should now be replaced. If it then
    /// connects again, it starts with half the penalty at which peers are replaced.
    pub fn observe(&mut self, now: Time, peer: PeerId, observation: Observation) -> bool {
        let score = self.by_peer.entry(peer).or_default();
        let (penalty, debt_ms) = (score.abuse_ms, score.ledger.debt_ms());
        score.abuse_ms = match observation {
            Observation::Malformed if !score.malformed.take(now) => {
                score.muted_until = now + Duration::from_secs(MALFORMED.into());
                USELESS_MS
            }
            Observation::Malformed => penalty,
            Observation::Useless => {
                score.useless_until = score.useless_until.max(now) + USELESS_INTERVAL;
                if score.useless_until > now + USELESS_AHEAD { USELESS_MS } else { penalty }
            }
            Observation::Useful => {
                score.useless_until = score.useless_until - USELESS_INTERVAL;
                penalty
            }
            Observation::Served => {
                score.ledger.record_served(now);
                penalty
            }
            Observation::Late => {
                score.ledger.record_late(now);
                penalty
            }
            Observation::Withheld | Observation::Barren => {
                score.ledger.strike(now);
                penalty
            }
            Observation::Proven | Observation::Unproven => {
                score.ledger.is_unproven = observation == Observation::Unproven;
                penalty
            }
            Observation::Behaved => penalty * 0.7,
            Observation::Greedy => penalty + USELESS_MS / 3.0,
            Observation::Deaf if now < score.deaf_until => penalty,
            Observation::Deaf => {
                score.deaf_until = now + ON_TIME;
                penalty + USELESS_MS / 2.0
            }
            Observation::Lag(ms) => {
                score.lag = ms;
                penalty
            }
        };
        let after = score.abuse_ms + score.ledger.debt_ms();
        trace_penalty(&self.trace, now, peer, (penalty + debt_ms, after), observation);
        if score.abuse_ms < USELESS_MS {
            return false;
        }
        if !matches!(observation, Observation::Malformed | Observation::Useless) {
            let Some(until) = self.replacing_until.iter_mut().find(|until| **until <= now) else {
                // The peer goes at its next offence.
                score.abuse_ms = USELESS_MS.next_down();
                return false;
            };
            *until = now + ON_TIME;
        }
        score.abuse_ms = USELESS_MS / 2.0;
        true
    }

    /// Judges each neighbour's ledger beside those of its fellows.
    ///
    /// At most half of the neighbours are suspects for their debts: if more seem to deserve it, the fault may be this
    /// node's own. While any is, one that has yet to serve anything may well be the next, and is nearly a suspect.
    /// So is one that is [unproven](Observation::Unproven), since withholders that strike together serve well in between.
    pub fn review(&mut self, now: Time, neighbours: &Neighbours) {
        let scores = neighbours.sources().filter_map(|(_, fellow)| self.by_peer.get(&fellow.id));
        let fellows = scores.filter(|score| score.ledger.has_served());
        let usual = median(fellows.map(|score| score.ledger.lateness())).unwrap_or(0.0);
        let mut debts = Vec::new();
        for (_, neighbour) in neighbours.sources() {
            let Score { ledger, abuse_ms, .. } = self.by_peer.entry(neighbour.id).or_default();
            if ledger.review(now, neighbour.link.last_heard, usual) {
                let before = *abuse_ms + ledger.debt_ms();
                ledger.strike(now);
                let change = (before, *abuse_ms + ledger.debt_ms());
                trace_penalty(&self.trace, now, neighbour.id, change, Observation::Late);
            }
            debts.push((ledger.has_served(), ledger.debt_ms(), neighbour.id));
        }
        debts.sort_by(|a, b| a.0.cmp(&b.0).then(b.1.total_cmp(&a.1)));
        let debtors = debts.iter().filter(|&&(_, debt_ms, _)| debt_ms >= SUSPECT_MS).count();
        let mut room = debts.len() / 2;
        // An untried neighbour is a better choice than a debtor for whom there is no room.
        let is_attacked = (1..=room).contains(&debtors);
        for (has_served, debt_ms, peer) in debts {
            let score = self.by_peer.entry(peer).or_default();
            score.ledger.is_unproven &= debtors > 0;
            score.handicap_ms = if debt_ms >= SUSPECT_MS && room > 0 {
                room -= 1;
                debt_ms
            } else {
                let is_untried = is_attacked && (!has_served || score.ledger.is_unproven);
                SUSPECT_MS.next_down().min(if is_untried { SUSPECT_MS } else { debt_ms })
            };
        }
    }

    /// The peers that a roster knows whose keys are cut off.
    pub fn cut_off_members(&self, roster: &Roster) -> Vec<PeerId> {
        self.cut_off_keys.iter().filter_map(|key| roster.id(key)).collect()
    }

    pub fn cut_off(&mut self, roster: &Roster, peer: PeerId) {
        self.by_peer.entry(peer).or_default().is_cut_off = true;
        self.cut_off_keys.insert(roster.member(peer).key);
    }

    /// Cuts off a stranger, until its id is dealt to [another](Self::forget). The overlay remembers its key.
    pub fn cut_off_stranger(&mut self, peer: PeerId) {
        self.by_peer.entry(peer).or_default().is_cut_off = true;
    }

    pub fn forget(&mut self, peer: PeerId) {
        self.by_peer.remove(&peer);
    }

    /// Lifts a key's cut-off. Returns the key's id, if it ever had one.
    pub fn lift_cut_off(&mut self, roster: &Roster, key: &PublicKey) -> Option<PeerId> {
        self.cut_off_keys.remove(key);
        let peer = roster.id(key)?;
        self.by_peer.remove(&peer);
        Some(peer)
    }
}

fn trace_penalty(
    trace: &Recorder,
    now: Time,
    peer: PeerId,
    (old, new): (f32, f32),
    cause: Observation,
) {
    if old.round() != new.round() {
        let decision = Decision::new(old.into(), new.into(), cause.reason(), &[]);
        trace.decide(now, Quantity::Penalty, Some(peer), decision);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{ME, at, config, peer};

    /// After how many such observations, 2 s apart, a peer is a suspect, and after how many replaced.
    fn fate(observation: Observation) -> (Option<u64>, Option<u64>) {
        let (mut scores, mut suspect) = (Scores::default(), None);
        let replaced = (1..100).find(|&count| {
            let is_replaced = scores.observe(at(2000 * count), peer(0), observation);
            suspect = suspect.or(scores.is_suspect(peer(0)).then_some(count));
            is_replaced
        });
        assert!(!scores.is_cut_off(peer(0)));
        (suspect, replaced)
    }

    #[test]
    fn only_abuse_costs_the_link_and_nothing_but_proof_cuts_a_peer_off() {
        assert_eq!(fate(Observation::Late).1, None);
        assert_eq!(fate(Observation::Withheld).1, None);
        assert_eq!(fate(Observation::Malformed), (None, None));
        assert_eq!(fate(Observation::Greedy), (Some(1), Some(3)));
        assert_eq!(fate(Observation::Deaf), (Some(1), Some(2)));
    }

    #[test]
    fn the_headers_that_one_hitch_leaves_unanswered_are_one_offence() {
        let mut scores = Scores::default();
        let is_replaced = |&ms: &u64| scores.observe(at(ms), peer(0), Observation::Deaf);
        assert_eq!((0..5000).step_by(100).find(is_replaced), Some(1500));
    }

    #[test]
    fn peers_that_offend_together_are_replaced_two_at_a_time() {
        let (mut scores, mut linked) = (Scores::default(), Vec::from_iter((0..5).map(peer)));
        let left = [1, 2, 3, 4, 5].map(|block| {
            linked.retain(|&id| !scores.observe(at(2000 * block), id, Observation::Greedy));
            linked.len()
        });
        assert_eq!(left, [5, 5, 3, 1, 0]);
    }

    #[test]
    fn a_peer_that_was_replaced_comes_back_as_a_suspect_and_can_earn_its_way_out() {
        let mut scores = Scores::default();
        assert!((0..20).any(|_| scores.observe(at(0), peer(0), Observation::Malformed)));
        assert!(scores.is_suspect(peer(0)));
        (0..4).for_each(|_| assert!(!scores.observe(at(9000), peer(0), Observation::Behaved)));
        assert!(!scores.is_suspect(peer(0)));
    }

    #[test]
    fn only_a_flood_of_malformed_frames_mutes_a_peer_and_only_for_a_while() {
        let mut scores = Scores::default();
        (0..16).for_each(|_| _ = scores.observe(at(0), peer(0), Observation::Malformed));
        assert!(!scores.is_muted(at(0), peer(0)));
        scores.observe(at(0), peer(0), Observation::Malformed);
        assert_eq!([15_999, 16_000].map(|ms| scores.is_muted(at(ms), peer(0))), [true, false]);
    }

    #[test]
    fn useless_frames_at_any_rate_are_borne_only_from_a_peer_that_sends_as_many_useful_ones() {
        let is_replaced = |useful_every: u64| {
            let mut scores = Scores::default();
            (0..200_000).any(|frame| {
                let is_useful = frame % useful_every == 0;
                let observation =
                    if is_useful { Observation::Useful } else { Observation::Useless };
                scores.observe(at(frame / 10), peer(0), observation)
            })
        };
        assert!(!is_replaced(2) && is_replaced(5));
    }

    #[test]
    fn a_cut_off_follows_the_key_until_it_is_lifted() {
        let roster = config(ME).roster;
        let key = roster.member(peer(3)).key;
        let mut scores = Scores::new([key]);
        assert_eq!(scores.cut_off_members(&roster), [peer(3)]);
        scores.cut_off(&roster, peer(3));
        assert_eq!(scores.lift_cut_off(&roster, &key), Some(peer(3)));
        assert!(!scores.is_cut_off(peer(3)) && scores.cut_off_members(&roster).is_empty());
    }

    #[test]
    fn lag_and_a_cut_off_are_remembered_of_one_peer_alone() {
        let mut scores = Scores::default();
        scores.observe(at(0), peer(0), Observation::Served);
        scores.observe(at(0), peer(0), Observation::Lag(40));
        scores.observe(at(0), peer(1), Observation::Behaved);
        scores.cut_off(&config(ME).roster, peer(0));
        let known = |id| (scores.lag(id), scores.is_cut_off(id));
        assert_eq!([known(peer(0)), known(peer(1))], [(40, true), (0, false)]);
    }
}
