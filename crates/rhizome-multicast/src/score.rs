//! One score for each peer, fed by typed observations.
//!
//! This is peer scoring as in gossipsub v1.1 (Vyzovitis et al., 2020, arXiv:2007.02754). Conduct adds
//! to a penalty that decays, and thresholds on it first steer traffic away and then end the link. The
//! penalty is in milliseconds, so that routing and repair can add it to a delay.
//!
//! Invariants:
//! - Only proof cuts a peer off. Lateness, which an honest peer shares with a withholder, never does.
//! - Scores are kept by roster id, so leaving and coming back clears nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::{Budget, PeerId, Time};
use rhizome_overlay::{PublicKey, Roster};
use rhizome_trace::{Decision, Quantity, Recorder};

/// From this penalty on a peer is a *suspect*: the distances and ranks that it claims are not
/// trusted.
const SUSPECT_MS: f32 = 100.0;
/// At this penalty a peer is replaced.
const USELESS_MS: f32 = 600.0;
/// The penalty for being late with everything that was requested.
const LATE_MS: f32 = 15.0;
/// The most that one block adds for data that was kept back.
const WITHHELD_MS: f32 = 250.0;
/// However often blocks come, withholding is charged and a penalty decays only once in this time,
/// which a verdict needs to take effect. Otherwise the blocks that were already on their way would
/// add up to a withholder's replacement, and the withholder would move on to a node that has yet to
/// learn about it.
const ROUND: Duration = Duration::from_millis(1400);
/// The most peers that are replaced in a [`ROUND`] for their conduct in blocks. If more seem to deserve it,
/// the fault may be this node's own, and it needs the rest while the new links settle.
const MOST_REPLACED: usize = 2;
/// A peer may send one useless frame in each such interval, and one more for each useful frame.
const USELESS_INTERVAL: Duration = Duration::from_millis(5);
/// How far ahead of that rate a peer may get before it is replaced. This comes to 8,000 frames: a
/// whole block with its redundancy, all in vain.
const USELESS_AHEAD: Duration = Duration::from_secs(40);
/// How long a peer is *muted* after it has sent too many malformed frames: its headers and manifests go
/// unread. That stops a forger that cannot be replaced, as a pin or in a small mesh.
const MUTED_FOR: Duration = Duration::from_secs(16);

/// Something that a neighbour was seen to do. `Malformed`, `Useless` and `Useful` are about one
/// frame, and the others about one block.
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
    /// The peer was asked for too little to tell.
    Untried,
    /// The peer was late with this share of what was requested, as an honest relay may be.
    Late(f32),
    /// The peer kept data back, with this much certainty, from 0 to 1.
    Withheld(f32),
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
            Observation::Late(_) => "it was late",
            Observation::Withheld(_) => "it kept data back",
            Observation::Greedy => "it took too much",
            Observation::Deaf => "it never acknowledged a header",
            Observation::Served => "it delivered",
            Observation::Untried => "too little was asked of it to tell",
            Observation::Useful | Observation::Lag(_) => "no reason",
        }
    }
}

struct Score {
    penalty: f32,
    lag: u16,
    /// When the penalty may next rise for data that was kept back, and when it may next decay.
    next_charge: Time,
    next_decay: Time,
    is_cut_off: bool,
    /// How many malformed frames cost no penalty, because an honest peer sends a few now and then.
    malformed: Budget,
    muted_until: Time,
    /// A leaky bucket for useless frames, kept as the time at which it is empty. Each useless frame
    /// adds [`USELESS_INTERVAL`], and each useful one takes that off.
    useless_until: Time,
}

impl Default for Score {
    fn default() -> Score {
        Score {
            penalty: 0.0,
            lag: 0,
            next_charge: Time::ZERO,
            next_decay: Time::ZERO,
            is_cut_off: false,
            malformed: Budget::per_second(1, 16),
            muted_until: Time::ZERO,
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
        self.by_peer.get(&peer).map_or(0.0, |score| score.penalty)
    }

    /// The penalty on the operator's scale: 1 for none, and 0 for the one that ends the link.
    pub fn trust(&self, peer: PeerId) -> f32 {
        (1.0 - self.penalty(peer) / USELESS_MS).max(0.0)
    }

    pub fn is_suspect(&self, peer: PeerId) -> bool {
        self.penalty(peer) >= SUSPECT_MS
    }

    /// Whether a peer has over half the penalty at which it is replaced.
    pub fn is_half_spent(&self, peer: PeerId) -> bool {
        self.penalty(peer) > USELESS_MS / 2.0
    }

    /// By how many milliseconds the last block showed that a peer understates its distance.
    pub fn lag(&self, peer: PeerId) -> u16 {
        self.by_peer.get(&peer).map_or(0, |score| score.lag)
    }

    /// See [`MUTED_FOR`].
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
        let penalty = score.penalty;
        score.penalty = match observation {
            Observation::Malformed if !score.malformed.take(now) => {
                score.muted_until = now + MUTED_FOR;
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
            Observation::Served => penalty * 0.7,
            Observation::Untried if now < score.next_decay => penalty,
            Observation::Untried => {
                score.next_decay = now + ROUND;
                penalty * 0.97
            }
            // Lateness alone never makes a peer a suspect. An honest relay that is busy is late
            // too, and shunning it would make the others busier.
            Observation::Late(share) => {
                (2.0 * penalty + LATE_MS * share).min(SUSPECT_MS * 0.8).max(penalty)
            }
            Observation::Withheld(_) if now < score.next_charge => penalty,
            Observation::Withheld(certainty) => {
                score.next_charge = now + ROUND;
                penalty + WITHHELD_MS * certainty.min(1.0)
            }
            Observation::Greedy => penalty + USELESS_MS / 3.0,
            Observation::Deaf => penalty + USELESS_MS / 2.0,
            Observation::Lag(ms) => {
                score.lag = ms;
                penalty
            }
        };
        if score.penalty.round() != penalty.round() {
            let decision =
                Decision::new(penalty.into(), score.penalty.into(), observation.reason(), &[]);
            self.trace.decide(now, Quantity::Penalty, Some(peer), decision);
        }
        if score.penalty < USELESS_MS {
            return false;
        }
        if !matches!(observation, Observation::Malformed | Observation::Useless) {
            let Some(until) = self.replacing_until.iter_mut().find(|until| **until <= now) else {
                // The peer goes at its next offence.
                score.penalty = USELESS_MS.next_down();
                return false;
            };
            *until = now + ROUND;
        }
        score.penalty = USELESS_MS / 2.0;
        true
    }

    /// The peers that a roster knows whose keys are cut off.
    pub fn cut_off_members(&self, roster: &Roster) -> Vec<PeerId> {
        self.cut_off_keys.iter().filter_map(|key| roster.id(key)).collect()
    }

    pub fn cut_off(&mut self, roster: &Roster, peer: PeerId) {
        self.by_peer.entry(peer).or_default().is_cut_off = true;
        self.cut_off_keys.insert(roster.member(peer).key);
    }

    /// Lifts a key's cut-off. Returns the key's id, if it ever had one.
    pub fn lift_cut_off(&mut self, roster: &Roster, key: &PublicKey) -> Option<PeerId> {
        self.cut_off_keys.remove(key);
        let peer = roster.id(key)?;
        self.by_peer.remove(&peer);
        Some(peer)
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
    fn lateness_costs_traffic_withholding_costs_the_link_and_neither_cuts_a_peer_off() {
        assert_eq!(fate(Observation::Late(1.0)), (None, None));
        assert_eq!(fate(Observation::Malformed), (None, None));
        assert_eq!(fate(Observation::Withheld(1.0)), (Some(1), Some(3)));
        assert_eq!(fate(Observation::Greedy), (Some(1), Some(3)));
        assert_eq!(fate(Observation::Deaf), (Some(1), Some(2)));
    }

    #[test]
    fn peers_that_offend_together_are_replaced_two_at_a_time() {
        let (mut scores, mut linked) = (Scores::default(), Vec::from_iter((0..5).map(peer)));
        let left = [1, 2, 3, 4, 5].map(|block| {
            linked.retain(|&id| !scores.observe(at(2000 * block), id, Observation::Withheld(1.0)));
            linked.len()
        });
        assert_eq!(left, [5, 5, 3, 1, 0]);
    }

    #[test]
    fn quick_blocks_neither_replace_a_withholder_sooner_nor_forgive_it_sooner() {
        let mut scores = Scores::default();
        for block in 0..100 {
            let seen = if block < 4 { Observation::Withheld(1.0) } else { Observation::Untried };
            assert!(!scores.observe(at(250 * block), peer(0), seen));
            assert!(scores.is_suspect(peer(0)));
        }
    }

    #[test]
    fn a_peer_that_was_replaced_comes_back_as_a_suspect_and_can_earn_its_way_out() {
        let mut scores = Scores::default();
        assert!((0..20).any(|_| scores.observe(at(0), peer(0), Observation::Malformed)));
        assert!(scores.is_suspect(peer(0)));
        (0..4).for_each(|_| assert!(!scores.observe(at(9000), peer(0), Observation::Served)));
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
    fn a_penalty_grows_with_the_offence_and_fades_faster_by_service_than_by_time() {
        let after = |observations: &[Observation]| {
            let mut scores = Scores::default();
            observations.iter().for_each(|&it| assert!(!scores.observe(at(0), peer(0), it)));
            assert_eq!((scores.penalty(peer(1)), scores.trust(peer(1))), (0.0, 1.0));
            scores.penalty(peer(0))
        };
        let (late, withheld) = (Observation::Late(0.5), Observation::Withheld(0.5));
        assert_eq!(after(&[late]), LATE_MS / 2.0);
        assert_eq!(after(&[late, late]), 3.0 * after(&[late]), "a habit costs more than its sum");
        assert_eq!(after(&[withheld]), WITHHELD_MS / 2.0);
        assert_eq!(after(&[withheld, late]), after(&[withheld]));
        let [served, untried] =
            [Observation::Served, Observation::Untried].map(|it| after(&[withheld, it]));
        assert!(0.0 < served && served < untried && untried < after(&[withheld]));
    }

    #[test]
    fn lag_and_a_cut_off_are_remembered_of_one_peer_alone() {
        let mut scores = Scores::default();
        scores.observe(at(0), peer(0), Observation::Served);
        scores.observe(at(0), peer(0), Observation::Lag(40));
        scores.observe(at(0), peer(1), Observation::Untried);
        scores.cut_off(&config(ME).roster, peer(0));
        let known = |id| (scores.lag(id), scores.is_cut_off(id));
        assert_eq!([known(peer(0)), known(peer(1))], [(40, true), (0, false)]);
    }
}
