//! All that a node knows of its neighbours regardless of any block. Every decision about a block
//! reads it, and none changes it.
//!
//! Invariant: every belief about a neighbour expires, or is tested again by traffic that does not depend on it.
//! Otherwise a disturbance could keep the node slow, and break `recovers`. Only a cut-off lasts, and it rests on proof.

use std::time::Duration;

use rhizome_link::{Grant, LinkStats, PeerId, Time};
use rhizome_overlay::{Role, Roster};
use rhizome_trace::Recorder;
use rhizome_wire::wire::piece_wire_bytes;

use crate::neighbours::Neighbours;
use crate::score::Scores;
use crate::settings::Tuning;
use crate::slot::{PerSlot, Slot};
use crate::socket_lag::SocketLag;
use crate::status::{PeerStatus, in_mbit};
use crate::strain::Strain;
use crate::time::in_ms;
use crate::trees::Trees;
use rhizome_congestion::Congestion;

/// How many bytes of events the flight recorder keeps: about twenty minutes of large blocks.
const TRACE_BYTES: usize = 4 << 20;

pub struct Neighbourhood {
    pub me: PeerId,
    /// How many members the roster has.
    pub members: usize,
    /// A neighbour may take all of a block of up to this many bytes from this node. Where stakes differ, an honest
    /// one may have no other that is rich or honest. Among equals it is 0.
    pub spare_bytes: usize,
    /// The node's cores, while it carries a *flow*: block after block, faster than an ordinary line.
    pub flow_cores: Option<usize>,
    /// Each neighbour's stake, as a multiple of the mean.
    pub stakes: PerSlot<f32>,
    pub tuning: Tuning,
    pub neighbours: Neighbours,
    pub congestion: Congestion,
    pub scores: Scores,
    pub trees: Trees,
    pub socket: SocketLag,
    pub strain: Strain,
    /// The flight recorder, which is only ever written.
    pub trace: Recorder,
}

impl Neighbourhood {
    pub fn new(
        me: PeerId,
        members: usize,
        tuning: Tuning,
        scores: Scores,
        congestion: Congestion,
    ) -> Neighbourhood {
        let (neighbours, trees) = (Neighbours::default(), Trees::new(me));
        let trace = Recorder::new(TRACE_BYTES);
        let scores = scores.with_trace(trace.clone());
        let socket = SocketLag::default();
        Neighbourhood {
            me,
            members,
            spare_bytes: 0,
            flow_cores: None,
            stakes: PerSlot::default(),
            tuning,
            neighbours,
            congestion,
            scores,
            trees,
            socket,
            strain: Strain::default(),
            trace,
        }
    }

    /// Gives a new neighbour a slot, if one is free.
    pub fn join(
        &mut self,
        now: Time,
        peer: (PeerId, Role),
        link: LinkStats,
        binding_key: [u8; 32],
    ) -> Option<Slot> {
        let slot = self.neighbours.join(now, peer, link, binding_key)?;
        if Roster::is_stranger(peer.0) {
            self.scores.forget(peer.0);
        }
        self.congestion.join(now, slot, &link);
        if !self.neighbours.get(slot)?.is_source() {
            self.congestion.disregard(slot);
        }
        self.trees.reset(slot);
        Some(slot)
    }

    /// Frees a slot. Returns whether the neighbour has failed: its link died, so that it `is_lost` to
    /// the overlay, or it is cut off. A low score is no failure, since honest peers on slow lines get one too.
    pub fn leave(&mut self, now: Time, slot: Slot, is_lost: bool) -> bool {
        let Some(neighbour) = self.neighbours.get(slot) else { return false };
        let failed = is_lost || self.scores.is_cut_off(neighbour.id);
        self.neighbours.leave(now, slot, failed);
        self.congestion.leave(slot);
        self.trees.reset(slot);
        failed
    }

    /// Whether a neighbour says that pieces wait in its socket.
    pub fn is_lagging(&self, slot: Slot) -> bool {
        crate::strain::is_lag(self.trees.socket_lag_of(slot).into())
    }

    /// Whether the node works in long strides, since it is [strained](Strain::is_strained): it wakes less often, and keeps
    /// its jobs on the packet thread. See `journal/strained-nodes.md`.
    pub fn takes_strides(&self) -> bool {
        self.strain.is_strained()
    }

    /// The time between the pieces of a run. Other neighbours share the downlink, so each piece is
    /// taken to need 1.5 times its own time on it.
    pub fn piece_spacing(&self, width: usize) -> Duration {
        let bits = piece_wire_bytes(width) as u64 * 8 * 3 / 2;
        Duration::from_nanos(bits * 1_000_000_000 / self.congestion.downlink_rate())
    }

    /// Each neighbour, as an operator sees it.
    pub fn statuses(&self, roster: &Roster) -> Vec<PeerStatus> {
        let statuses = self.neighbours.iter().map(|(slot, neighbour)| {
            let (member, link) = (roster.member(neighbour.id), &neighbour.link);
            let (stripes_in, stripes_out) = self.trees.subscriptions(slot);
            let (random_loss_in, random_loss_out) = self.congestion.random_loss(slot);
            PeerStatus {
                key: hex::encode(member.key),
                name: member.name.clone(),
                standing: roster.standing(neighbour.id),
                pinned: neighbour.role.is_pinned(),
                address: link.path.address,
                protocol: link.protocol.version,
                mtu: link.path.mtu,
                fragmented_in: link.path.fragmented_in,
                fragmented_out: link.path.fragmented_out,
                rtt_ms: in_ms(link.rtt),
                loss_in: link.loss_in,
                loss_out: link.loss_out,
                random_loss_in,
                random_loss_out,
                path_mbit: neighbour.rates.path_limit.map(in_mbit),
                granted_mbit: link
                    .grant
                    .filter(|grant| grant.is_narrow)
                    .map(|grant| in_mbit(grant.bits_per_s)),
                bytes_in: link.bytes_in,
                bytes_out: link.bytes_out,
                trust: self.scores.trust(neighbour.id),
                stripes_in,
                stripes_out,
            }
        });
        statuses.collect()
    }

    /// Takes in the links' latest estimates. Returns how many rates congestion control has cut as a
    /// result.
    pub fn refresh(&mut self, now: Time, stats: impl Fn(PeerId) -> Option<LinkStats>) -> u64 {
        self.neighbours.refresh(now, stats);
        let links = self.neighbours.iter().map(|(slot, neighbour)| (slot, neighbour.link));
        let cuts = self.congestion.update(now, &links.collect());
        for (quantity, slot, decision) in self.congestion.take_decisions() {
            let peer = slot.and_then(|slot| Some(self.neighbours.get(slot)?.id));
            self.trace.decide(now, quantity, peer, decision);
        }
        self.neighbours.record_rates(|slot, link| self.congestion.link(now, slot, link));
        self.scores.review(now, &self.neighbours);
        let hop_ms = self.socket.hop_ms(now, self.tuning.hop_ms);
        self.trees.refresh_links(&self.neighbours, &self.scores, hop_ms);
        self.trees.set_rate(self.congestion.relay_rate());
        self.strain.review(now, self.socket.usual_ms(), self.trees.socket_lags());
        self.trees.set_strain(self.strain.factor(), self.socket.told_ms());
        cuts
    }

    /// The rate at which each neighbour may send to this node. The downlink
    /// is split in proportion to the generations `requested` from each, so that all finish
    /// together. While none are requested, it is split by the number of stripes in which each is
    /// the parent.
    ///
    /// Grants add up to more than the downlink, since few senders use theirs at once. A node that `fears_flood` has
    /// asked several for the same generations, and all may answer together. Its grants shrink to fit the downlink.
    pub fn grants(
        &self,
        requested: PerSlot<usize>,
        fears_flood: bool,
    ) -> impl Iterator<Item = (PeerId, Option<Grant>)> {
        let mut demand = requested;
        if demand.iter().all(|&count| count == 0) {
            demand = self.trees.stripes_taken();
        }
        let total = demand.iter().sum::<usize>().max(1) as f64;
        let grants = move || {
            self.neighbours.iter().map(move |(slot, neighbour)| {
                (neighbour.id, self.congestion.grant(slot, demand[slot] as f64 / total))
            })
        };
        let scale = if fears_flood {
            self.congestion.share_that_fits(grants().filter_map(|(_, grant)| grant))
        } else {
            1.0
        };
        let scaled = move |grant: Grant| Grant {
            bits_per_s: (grant.bits_per_s as f64 * scale) as u64,
            ..grant
        };
        grants().map(move |(peer, grant)| (peer, grant.map(scaled)))
    }
}
