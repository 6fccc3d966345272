//! What a node owes a neighbour of one generation, and how pressing that is.
//!
//! The rule is the same for a standing order, a top-up and a catch-up: keep the neighbour's rank
//! up with one's own, counting what is still in flight.

use std::time::Duration;

use rhizome_codec::{GENERATION_PIECES, payload_len};
use rhizome_link::Time;

use crate::block::{Stock, Transfer};
use crate::config::in_ms;
use crate::outbox::{Owed, Turn};
use crate::peer::{Peer, Slot, Slots};
use crate::redundancy::{Odds, margin};
use crate::routes::{Routes, USUAL_HORIZON_MS, trunk_share};
use crate::wire::{Entry, LANES};
use crate::{Suite, Tuning};

/// Assumed of a neighbour that orders a generation outside its standing orders.
const UNKNOWN_TAIL_MS: f32 = 40.0;
/// No claim of a longer tail gains anything.
const MAX_TAIL_MS: f32 = 300.0;
/// What a shortfall costs beyond the round trip: noticing it, and a turn at the uplink.
const REPAIR_MS: f32 = 10.0;
/// Below this loss a block has time in hand, and margins shrink to save bytes.
const FULL_MARGIN_LOSS: f32 = 0.3;
/// How far back in the queue a neighbour goes once it has had more than half a block.
const GREED_MS: f32 = 200.0;
/// How far forward it goes for its first generation, or it would take a busy relay for a withholder.
const FIRST_MS: f32 = 300.0;
/// How many generations a neighbour may take three times over before it is served last.
const MAX_WASTED: usize = 1;

/// How often a manifest is sent ahead before it is left to go with its pieces.
const MAX_LEADS: u8 = 3;

/// Datagrams to send now.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Burst {
    pub manifests: usize,
    pub pieces: usize,
}

/// The circumstances in which one block is supplied.
pub(crate) struct Supplier<'a> {
    pub now: Time,
    pub tuning: &'a Tuning,
    pub routes: Option<&'a Routes>,
    pub uplink_bits_per_s: u64,
}

/// About how many bytes a piece takes on the wire, with all its headers.
pub(crate) fn piece_wire_bytes(width: usize) -> usize {
    payload_len(width) + 90
}

/// How long a whole generation takes at this rate when nothing is lost.
pub(crate) fn generation_time(width: usize, bits_per_s: u64) -> Duration {
    let bits = (GENERATION_PIECES * piece_wire_bytes(width) * 8) as u64;
    Duration::from_nanos(bits * 1_000_000_000 / bits_per_s.max(1))
}

impl Supplier<'_> {
    /// Queues a generation for everyone who has ordered it and could use more of it.
    pub fn offer_all<S: Suite>(
        &self,
        block: &mut Transfer<S>,
        generation: usize,
        peers: &mut Slots<Peer<S>>,
    ) {
        for slot in block.generations[generation].wanted_by.iter() {
            if let Some(peer) = peers.get_mut(slot) {
                self.offer(block, generation, slot, peer);
            }
        }
    }

    /// Queues a generation for one neighbour, if it could use more of it.
    pub fn offer<S: Suite>(
        &self,
        block: &mut Transfer<S>,
        generation: usize,
        slot: Slot,
        peer: &mut Peer<S>,
    ) {
        if block.dealings_with(slot).supplies[generation].queued {
            return;
        }
        let Burst { manifests, pieces } = self.burst(block, generation, slot, peer);
        if manifests + pieces > 0 {
            let turn = match self.turn(block, generation, slot, peer) {
                Turn::Live(_) if pieces == 0 || self.leads(block, generation, slot) => {
                    Turn::Manifest
                }
                turn => turn,
            };
            let datagrams = manifests + pieces;
            peer.outbox.push(Owed { turn, block: block.id, generation, datagrams });
            block.dealings_with(slot).supplies[generation].queued = true;
        }
    }

    /// Whether the producer should send a manifest on ahead of its pieces. Then one copy will do on
    /// every link, because there is time to hear if it was lost.
    fn leads<S: Suite>(&self, block: &Transfer<S>, generation: usize, slot: Slot) -> bool {
        let is_root = self.routes.and_then(|routes| routes.root(generation % LANES)) == Some(slot);
        is_root
            && block.dealings.get(slot).is_some_and(|dealings| {
                let supply = &dealings.supplies[generation];
                !supply.have.has_manifest()
                    && supply.manifests_flying == 0
                    && supply.sent < MAX_LEADS
            })
    }

    pub fn burst<S: Suite>(
        &self,
        block: &Transfer<S>,
        generation: usize,
        slot: Slot,
        peer: &Peer<S>,
    ) -> Burst {
        let state = &block.generations[generation];
        let Some(dealings) = block.dealings.get(slot) else { return Burst::default() };
        let supply = &dealings.supplies[generation];
        if supply.is_pooling() {
            return Burst { manifests: 0, pieces: supply.owed.into() };
        }
        if !supply.have.is_wanted() || state.manifest.is_none() || dealings.needs_ration(generation)
        {
            return Burst::default();
        }
        let rank = state.proven_rank();
        let decoded = matches!(state.stock, Stock::Decoded(_));
        if supply.have.has_manifest() && supply.have.rank() >= rank {
            return Burst::default();
        }

        let odds =
            Odds { loss: peer.link.loss_out, margin: self.margin(block, generation, slot, peer) };
        let pieces = if supply.owed > 0 {
            supply.owed.into()
        } else if decoded {
            odds.pieces(rank, supply)
        } else if rank == state.shape.pieces || !self.tuning.recode_early {
            // The decode takes a fraction of a millisecond, and resets the coefficients' growth.
            0
        } else if !state.is_rising() {
            Odds { margin: self.tuning.margin_partial, ..odds }.pieces(rank, supply)
        } else if self.tuning.cut_through {
            // None of these can be surplus. Their losses are covered when the rank has risen.
            rank.saturating_sub(supply.have.rank() + usize::from(supply.flying))
        } else {
            0
        };

        let copies = match (supply.have.has_manifest(), pieces > 0 || supply.sent_at_rank > 0) {
            (true, _) => 0,
            (false, false) => 1,
            (false, true) => odds.manifest_copies(self.tuning),
        };
        // A copy that is reported lost is replaced only when no other is left in flight.
        let settled = pieces == 0 && supply.manifests_flying > 0;
        let manifests =
            if settled { 0 } else { copies.saturating_sub(supply.manifests_flying.into()) };
        Burst { manifests, pieces }
    }

    /// How long after this node sends them the pieces reach the last node that waits for them.
    fn reach_ms<S: Suite>(&self, generation: usize, slot: Slot, peer: &Peer<S>) -> f32 {
        let tail = match self.routes.map(|routes| routes.entry(slot, generation % LANES)) {
            Some(Entry::Order { tail, .. }) => f32::from(tail).min(MAX_TAIL_MS),
            _ => UNKNOWN_TAIL_MS,
        };
        in_ms(peer.one_way()) + tail
    }

    fn margin<S: Suite>(
        &self,
        block: &Transfer<S>,
        generation: usize,
        slot: Slot,
        peer: &Peer<S>,
    ) -> f32 {
        let Some(age) = block.age(self.now) else { return 0.0 };
        let horizon = self.routes.map_or(USUAL_HORIZON_MS.into(), Routes::horizon_ms);
        let dealing = in_ms(block.header.fields().pace) * block.sources() as f32;
        let slack = dealing + horizon * self.tuning.horizon_share
            - in_ms(age)
            - self.reach_ms(generation, slot, peer);
        let size = match self.routes.map(|routes| routes.entry(slot, generation % LANES)) {
            Some(Entry::Order { size, .. }) => size,
            _ => 1,
        };
        let trunk = match block.own {
            Some(_) => self.tuning.margin_root,
            None => self.tuning.margin_trunk * trunk_share(size),
        };
        let wanted = margin(self.tuning, in_ms(peer.link.rtt) + REPAIR_MS, slack) + trunk;
        wanted * (peer.link.loss_out / FULL_MARGIN_LOSS).min(1.0)
    }

    pub fn turn<S: Suite>(
        &self,
        block: &Transfer<S>,
        generation: usize,
        slot: Slot,
        peer: &Peer<S>,
    ) -> Turn {
        let (Some(born), Some(dealings)) = (block.born, block.dealings.get(slot)) else {
            return Turn::Background(self.now);
        };
        if block.age(self.now).is_none() || dealings.wasted > MAX_WASTED {
            return Turn::Background(self.now);
        }
        let step = generation as f32 * self.tuning.generation_step_ms;
        let behind_ms = if let Some(own) = &block.own {
            let root = self.routes.and_then(|routes| routes.root(generation % LANES));
            step + block.place_in_deal(&own.deal, generation, slot, root == Some(slot))
        } else {
            // The longest way still to go is served first.
            let arrived = dealings.pieces_sent as f32 * (1.0 - peer.link.loss_out);
            let generations = (arrived / GENERATION_PIECES as f32) as usize;
            let greedy = generations > block.sources().max(LANES) * 5 / 9;
            // What goes to a neighbour that passes nothing on, or owns up to nothing, ends there.
            let dead_end = dealings.keeps_back() || generations > dealings.whole + LANES;
            let pulled = self.routes.is_some_and(|routes| {
                !matches!(routes.entry(slot, generation % LANES), Entry::Order { .. })
            });
            // When the trees have failed, the mesh needs each generation once before any twice.
            let sent_to = block.generations[generation].sent_to;
            let top_up = dealings.supplies[generation].have.rank() > 0 || sent_to.contains(slot);
            let copies = if pulled && !top_up { sent_to.len() } else { 0 };
            // A few pieces finish a whole generation, and may themselves have to be sent again.
            let nearly_whole = dealings.supplies[generation].have.rank() > GENERATION_PIECES / 2;
            step - self.reach_ms(generation, slot, peer) + copies as f32 * self.tuning.copy_ms
                - if nearly_whole { self.tuning.top_up_ms } else { 0.0 }
                + if dead_end { self.tuning.dead_end_ms } else { 0.0 }
                + if greedy { GREED_MS } else { 0.0 }
                - if dealings.pieces_sent < 2 * GENERATION_PIECES { FIRST_MS } else { 0.0 }
        };
        Turn::Live((born.as_nanos() / 1000) as i64 + (behind_ms * 1e3) as i64)
    }
}
