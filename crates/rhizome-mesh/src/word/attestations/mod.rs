//! How an open follower polls the witnesses through strangers, who can pass answers on but neither forge nor save them.
//!
//! Thousands of followers cannot each ask the witnesses, and no clocks need agree. So their nonces are gathered as in
//! Roughtime. Ten times a second a follower hashes a secret nonce and its neighbours' [`tokens`] into a token of its own,
//! which it gives to all of them. Once a [`PERIOD`] a member with guests does the same, and has the witnesses sign their
//! answers together with that root. The attestations flow back with the Merkle steps from each follower's token. Since
//! every neighbour has its tokens, a follower can change the one that it takes them from at once.
//!
//! Invariants:
//! - An attestation counts as of the time when this node made the token that leads to its root, so it was signed later.
//! - A node passes on only what it has verified, so a false signature convicts the neighbour that sent it.
//! - What the witnesses are asked does not depend on the number of strangers.

mod names;
mod round;
mod tokens;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rhizome_link::{Budget, PeerId, Time};
use rhizome_multicast::neighbours::Neighbours;
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_multicast::time::STALE_AFTER;
use rhizome_overlay::{Finality, PublicKey, Roster, Signatures, WitnessSet};
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span, Spans};
use rhizome_wire::wire::{
    Attestation, AttestationRequest, Attestations, Challenge, Digest, Frame, MAX_STEPS, Token,
};

use self::names::Names;
use self::round::{Round, Sent};
use self::tokens::Tree;

/// How often a member with guests asks the witnesses. A follower's word is good for five of these.
const PERIOD: Duration = Duration::from_secs(1);
/// A witness that has not answered is asked again after this long.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(300);
/// The least time between two tokens of a follower. Each rides on a keepalive.
const TOKEN_EVERY: Duration = Duration::from_millis(90);
/// A follower whose word is this old tries another neighbour.
const OVERDUE_AFTER: Duration = Duration::from_millis(2800);
/// A neighbour that has a fresh round has passed it on within this time.
const TRY_FOR: Duration = Duration::from_millis(600);
/// For this long after it has failed, a neighbour's offer does not draw the follower back.
const DISTRUST_FOR: Duration = Duration::from_secs(60);
/// A follower changes to a neighbour whose way is shorter by so many steps, which is two relays.
const SHORTCUT: u8 = 6;
/// A request has this much more room than the witness's last answer took.
const SPARE_ROOM: usize = 32;
/// The most terms whose witnesses are worked out. Each may take a draw among all members.
const MAX_TERMS: usize = 64;

/// A neighbour has sent an attestation that its witness never signed.
pub(crate) struct Forged;

/// Those who attest, and a digest of their weights and of what their word means.
#[derive(Clone, Default)]
pub(crate) struct Attesters {
    pub office: Digest,
    /// The seats.
    pub set: WitnessSet,
    /// Those of whom a follower needs most.
    pub voters: WitnessSet,
}

impl Attesters {
    /// The `witnesses`. Where finality is the host's there are none, and a public lot of the stake stands in.
    /// That lot is the same in all terms, but only the members of this height's term are needed.
    pub fn of(roster: &Roster, witnesses: &WitnessSet, height: Height) -> Attesters {
        let is_host = roster.finality() == Finality::Host;
        let set = if is_host { roster.stakeholders() } else { witnesses.clone() };
        let named = [&set.digest()[..], &[is_host.into()]].concat();
        let hash = blake3::derive_key("rhizome 1 attesters", &named);
        let in_term = is_host.then(|| {
            let keys = BTreeSet::from_iter(roster.in_term(height.0).map(|member| member.key));
            set.filter(|key| keys.contains(key))
        });
        let voters = in_term.filter(|voters| !voters.is_empty()).unwrap_or_else(|| set.clone());
        Attesters { office: std::array::from_fn(|at| hash[at]), set, voters }
    }

    /// Those that the roster wishes for at a height. An open follower knows no epoch.
    pub fn wished(roster: &Roster, height: Height) -> Attesters {
        Attesters::of(roster, &roster.wish(height.0), height)
    }

    /// The office of each of the roster's last terms, with the term's first height.
    pub fn offices(roster: &Roster) -> Vec<(Digest, Height)> {
        let firsts = Vec::from_iter([0].into_iter().chain(roster.terms().edges()).map(Height));
        let last = &firsts[firsts.len().saturating_sub(MAX_TERMS)..];
        last.iter().map(|&first| (Attesters::wished(roster, first).office, first)).collect()
    }

    pub fn seat_of(&self, key: &PublicKey) -> Option<u8> {
        self.set.keys().position(|seated| seated == *key)?.try_into().ok()
    }
}

/// A neighbour on an open or pinned link.
#[derive(Default)]
struct Peer {
    challenge: Option<Challenge>,
    sent: Sent,
    failed_at: Option<Time>,
}

pub(crate) struct Relay {
    /// For nonces.
    rng: StdRng,
    network: [u8; 32],
    attesters: Attesters,
    peers: Slots<Peer>,
    round: Option<Round>,
    names: Names,
    /// At a member: when the witnesses were last asked, and the room that each seat's answer needs.
    asked_at: Time,
    rooms: BTreeMap<u8, usize>,
    /// At a follower: its tokens that are not stale, oldest first.
    trees: VecDeque<Tree>,
    /// The neighbour that it takes attestations from, and since when.
    upstream: Option<(Slot, Time)>,
    /// The time as of which most of the weight has attested.
    as_of: Option<Time>,
    /// Attestations have come since the last [`Self::poll_proven`].
    has_news: bool,
    checks: Budget,
}

impl Relay {
    pub fn new(secret: &[u8; 32], network: [u8; 32]) -> Relay {
        Relay {
            rng: StdRng::from_seed(blake3::derive_key("rhizome 1 tokens", secret)),
            network,
            attesters: Attesters::default(),
            peers: Slots::default(),
            round: None,
            names: Names::default(),
            asked_at: Time::ZERO,
            rooms: BTreeMap::new(),
            trees: VecDeque::new(),
            upstream: None,
            as_of: None,
            has_news: false,
            checks: Budget::per_second(3 * WitnessSet::SEATS as u32, 3 * WitnessSet::SEATS as u32),
        }
    }

    pub fn set_attesters(&mut self, attesters: &Attesters) {
        if self.attesters.office != attesters.office {
            (self.attesters, self.round, self.rooms) = (attesters.clone(), None, BTreeMap::new());
            self.names = Names::default();
        } else if self.attesters.voters != attesters.voters {
            self.attesters.voters = attesters.voters.clone();
        }
    }

    pub fn has_peers(&self) -> bool {
        self.peers.len() > 0
    }

    /// Whether this follower takes attestations from a neighbour.
    pub fn is_upstream(&self, slot: Slot) -> bool {
        self.upstream.is_some_and(|(upstream, _)| upstream == slot)
    }

    pub fn join(&mut self, slot: Slot) {
        self.peers.insert(slot, Peer::default());
    }

    pub fn leave(&mut self, slot: Slot) {
        self.peers.remove(slot);
        self.upstream.take_if(|&mut (upstream, _)| upstream == slot);
    }

    pub fn handle_challenge(&mut self, slot: Slot, challenge: Challenge) {
        if let Some(peer) = self.peers.get_mut(slot) {
            peer.challenge = Some(challenge);
        }
    }

    /// The attestations that are due for the neighbours that want them.
    pub fn poll_attestations(
        &mut self,
        now: Time,
        neighbours: &Neighbours,
    ) -> Vec<(PeerId, Frame<'static>)> {
        let fresh = self.round.as_ref().filter(|round| now - round.tree.made_at < STALE_AFTER);
        let (Some(round), mut frames) = (fresh, Vec::new()) else { return Vec::new() };
        for (slot, peer) in self.peers.iter_mut() {
            let holds = peer.challenge.and_then(|challenge| challenge.holds);
            let Some((holds, neighbour)) = holds.zip(neighbours.get(slot)) else { continue };
            let to = (neighbour.id, neighbour.link.min_rtt);
            let due = round.poll_frames(now, self.attesters.office, to, holds, &mut peer.sent);
            frames.extend(due.into_iter().map(|frame| (neighbour.id, Frame::Attestations(frame))));
        }
        frames
    }

    fn new_tree(&mut self, now: Time, me: PeerId, neighbours: &Neighbours) -> Tree {
        let tokens = (self.peers.iter())
            .filter_map(|(slot, peer)| Some((neighbours.get(slot)?.id, peer.challenge?.token)));
        Tree::new(now, std::iter::once((me, self.rng.random())).chain(tokens).collect())
    }

    // ---- At a member ----

    /// The requests that are due, by witness.
    pub fn poll_requests(
        &mut self,
        now: Time,
        me: PeerId,
        neighbours: &Neighbours,
    ) -> Vec<(PublicKey, AttestationRequest)> {
        let is_wanted = |peer: &Peer| peer.challenge.is_some_and(|it| it.holds.is_some());
        let is_over = self.round.as_ref().is_none_or(|round| now - round.tree.made_at >= PERIOD);
        if is_over && self.peers.values().any(is_wanted) {
            let tree = self.new_tree(now, me, neighbours);
            self.round =
                Some(Round { root: tree.root, tree, steps: Vec::new(), all: BTreeMap::new() });
        } else if is_over || now - self.asked_at < ASK_AGAIN_AFTER {
            return Vec::new();
        }
        let Some(round) = &self.round else { return Vec::new() };
        self.asked_at = now;
        let seats = (0..).zip(self.attesters.set.keys());
        let request = |(seat, key)| {
            let room =
                (self.rooms.get(&seat).unwrap_or(&0) + SPARE_ROOM).min(Attestation::MAX_ROOM);
            (key, AttestationRequest { office: self.attesters.office, root: round.root, room })
        };
        seats.filter(|(seat, _)| !round.all.contains_key(seat)).map(request).collect()
    }

    /// Takes in a witness's answer. A member verifies it like any follower, or its guests would blame it for a forgery.
    pub fn handle_answer<S: Signatures>(
        &mut self,
        now: Time,
        from: &PublicKey,
        root: Token,
        attestation: Attestation,
    ) -> Result<(), Forged> {
        let Some(round) = self.round.as_mut().filter(|round| round.root == root) else {
            return Ok(());
        };
        let seat = attestation.seat;
        if self.attesters.seat_of(from) == Some(seat)
            && !round.all.contains_key(&seat)
            && self.checks.take(now)
        {
            if !attestation.is_signed::<S>(from, (&self.network, &self.attesters.office, &root)) {
                return Err(Forged);
            }
            let wants_more = attestation.is_cut || !attestation.proven.is_empty();
            let room = if wants_more { Attestation::MAX_ROOM } else { attestation.spans_len() };
            self.rooms.insert(seat, room);
            round.all.insert(seat, attestation);
        }
        Ok(())
    }

    // ---- At a follower ----

    /// Makes a token if one is due, and returns the challenges for the neighbours.
    pub fn poll_challenges(
        &mut self,
        now: Time,
        me: PeerId,
        neighbours: &Neighbours,
    ) -> Vec<(PeerId, Frame<'static>)> {
        if self.trees.back().is_some_and(|tree| now - tree.made_at < TOKEN_EVERY) {
            return Vec::new();
        }
        while self.trees.pop_front_if(|tree| now - tree.made_at >= STALE_AFTER).is_some() {}
        let tree = self.new_tree(now, me, neighbours);
        let token = tree.root;
        self.trees.push_back(tree);

        let is_fed = self.as_of.is_some_and(|as_of| now - as_of < OVERDUE_AFTER);
        self.choose_upstream(now, is_fed, neighbours);
        let steps = self.round.as_ref().map(|round| round.steps.len());
        let offer = steps.filter(|&steps| is_fed && steps < MAX_STEPS).map(|steps| steps as u8);
        let holds = self.round.as_ref().map(|round| (round.root, round.seats()));
        let challenge = |(slot, _)| {
            let holds = self.is_upstream(slot).then(|| holds.unwrap_or_default());
            Some((neighbours.get(slot)?.id, Frame::Challenge(Challenge { token, offer, holds })))
        };
        self.peers.iter().filter_map(challenge).collect()
    }

    /// The heights that most of the weight have proven to be skipped, if there may be new ones. A follower cannot
    /// [survey](crate::skip_survey) the witnesses itself.
    pub fn poll_proven(&mut self) -> Vec<Span> {
        let round = self.round.as_ref().filter(|_| std::mem::take(&mut self.has_news));
        let seats = (0..).zip(self.attesters.set.keys());
        let lists = seats.filter_map(|(seat, key)| {
            let proven = &round?.all.get(&seat)?.proven;
            (!proven.is_empty()).then(|| (key, Spans::from_iter(proven.iter().cloned())))
        });
        spans::exactly_listed_by(&Vec::from_iter(lists), |lists| {
            self.attesters.voters.is_most(lists)
        })
    }

    /// An offer is only a claim, so the neighbours that have failed longest ago come first.
    fn choose_upstream(&mut self, now: Time, is_fed: bool, neighbours: &Neighbours) {
        let offer = |slot, peer: &Peer| {
            let is_member = !Roster::is_stranger(neighbours.get(slot)?.id);
            if is_member { Some(0) } else { peer.challenge?.offer }
        };
        let current = self.upstream.map(|(slot, since)| {
            (slot, since, self.peers.get(slot).and_then(|peer| offer(slot, peer)))
        });
        let others = self.peers.iter().filter(|&(slot, _)| Some(slot) != current.map(|it| it.0));
        let others = others.filter_map(|(slot, peer)| {
            let failed_at = peer.failed_at.filter(|&at| now - at < DISTRUST_FOR);
            Some((failed_at, offer(slot, peer)?, slot))
        });
        let Some((failed_at, steps, best)) = others.min() else { return };
        match current {
            None => {}
            Some((slot, since, _)) if !is_fed => {
                // A member begins a round only when it is asked, and then has yet to hear the witnesses.
                let is_member = neighbours.get(slot).is_some_and(|it| !Roster::is_stranger(it.id));
                if now - since < if is_member { TRY_FOR + PERIOD } else { TRY_FOR } {
                    return;
                }
                if let Some(peer) = self.peers.get_mut(slot) {
                    peer.failed_at = Some(now);
                }
            }
            Some((.., Some(own)))
                if failed_at.is_none()
                    && (steps.saturating_add(SHORTCUT) <= own || steps == 0 && own > 0) => {}
            Some(_) => return,
        }
        self.upstream = Some((best, now));
    }

    /// Takes in a neighbour's attestations. Returns the new ones, each with its witness and the time as of which it counts.
    pub fn handle_attestations<S: Signatures>(
        &mut self,
        now: Time,
        from: Slot,
        frame: Attestations,
    ) -> Result<Vec<(PublicKey, Time, Attestation)>, Forged> {
        let is_asked = self.is_upstream(from);
        let tree = self.trees.iter().rfind(|tree| tree.root == frame.token);
        let Some(tree) = tree.filter(|_| is_asked && frame.office == self.attesters.office) else {
            return Ok(Vec::new());
        };
        let (root, mut news) = (frame.root(), Vec::new());
        if (self.round.as_ref())
            .is_some_and(|round| round.root != root && round.tree.made_at >= tree.made_at)
        {
            return Ok(news);
        }
        for attestation in frame.all {
            let (seat, set) = (attestation.seat, &self.attesters.set);
            let round = self.round.as_ref().filter(|round| round.root == root);
            let is_news = round.is_none_or(|round| !round.all.contains_key(&seat));
            let key = set.keys().nth(seat.into()).ok_or(Forged)?;
            if !is_news || !self.checks.take(now) {
                continue;
            } else if !attestation.is_signed::<S>(&key, (&self.network, &frame.office, &root)) {
                return Err(Forged);
            }
            self.round.take_if(|round| round.root != root);
            let round = self.round.get_or_insert_with(|| Round {
                root,
                tree: tree.clone(),
                steps: frame.steps.clone(),
                all: BTreeMap::new(),
            });
            round.all.insert(seat, attestation.clone());
            self.has_news = true;
            news.push((key, round.tree.made_at, attestation));
        }
        if let Some(round) = &self.round {
            let has_attested = |key: &PublicKey| {
                self.attesters.seat_of(key).is_some_and(|seat| round.all.contains_key(&seat))
            };
            if self.attesters.voters.is_most(has_attested) {
                self.as_of = Some(round.tree.made_at);
            }
        }
        Ok(news)
    }
}

#[cfg(test)]
mod tests;
