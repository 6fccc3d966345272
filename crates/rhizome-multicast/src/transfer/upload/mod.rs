//! What this node sends each peer of one block.
//!
//! The rule is the same for a subscription, a repair and catch-up: keep the peer's rank up with
//! one's own, counting what is still in flight. Each burst has enough
//! [`redundancy`](mod@redundancy) for the link's loss, and feedback says if it fell short. This is
//! hybrid ARQ with acknowledged degrees of freedom (Sundararajan, Shah and Médard, "ARQ for Network
//! Coding", 2008). A burst goes out in one or more [`run`]s, each of them one system call.
//!
//! Invariants:
//! - Only verified pieces are recoded, and only after the manifest has been verified.
//! - A peer that takes far more than it can need is slowed down, but never refused. It may be
//!   wasting the uplink on purpose, but it may also have had to drop what it was sent.

mod mixing;
mod priority;
mod redundancy;
mod run;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rhizome_codec::{Format, GENERATION_PIECES, payload_len};
use rhizome_link::{Class, Time};
use rhizome_wire::wire::{Advertised, PieceHead};

use self::mixing::Ring;
use self::redundancy::{Receiver, Redundancy};
use super::assembly::Stage;
use super::seeding::Seeding;
use super::view::{SHORT, TAIL, View};
use crate::backend::Backend;
use crate::job::BlockId;
use crate::neighbours::Neighbour;
use crate::parcel::Mix;
use crate::slot::{PerSlot, Slot};
use crate::time::in_ms;
use crate::tiny;
use crate::trees::{LONGEST_WAY_MS, Size};
use crate::uplink::{Outgoing, Priority, Queued, Uplink};

/// A relay spends one piece to save one node this many milliseconds. This sets how many bytes go on
/// redundancy, and so how many are left for parity.
const PIECE_MS: f32 = 6.0;
/// The same in a small block without parity, where every repair holds up the whole block.
const BARE_PIECE_MS: f32 = 1.0;

/// A generation counts as *wasted* once one peer has been sent this many datagrams of it. That is
/// three times what a generation takes at 30 % loss, and nearly twice what it takes at 60 %.
const WASTEFUL: u8 = 150;
/// It also counts as wasted after this many copies of its manifest, of which a burst has at most six.
const WASTEFUL_MANIFESTS: u8 = 32;
/// A peer that has wasted more generations of a block than this is served after all live traffic.
const WASTE_DEMOTED: usize = 1;
/// A peer that has wasted more than this is *rationed*: it is sent only as many generations a
/// second as [`Uplink::allow_ration`](crate::uplink::Uplink::allow_ration) permits.
const WASTE_RATIONED: usize = 8;
/// A peer that takes more than this share of a block from this node is greedy. With a full set of
/// neighbours it would take about a tenth from each.
const GREEDY_SHARE: f32 = 0.7;
/// A first hop is dealt up to this share of a block, unless the producer has few neighbours that can take it.
const FIRST_HOP_SHARE: f32 = 1.0 / 6.0;
/// A peer is also greedy if it has taken this share of a block more than it reports as complete.
/// For an honest peer, what is still in flight or incomplete at the end is far less.
const UNADMITTED_SHARE: f32 = 0.15;
/// A peer that searches has a deadline. Once it has lost so many copies of a manifest, it gets as many at a time.
const UNLUCKY_MANIFESTS: u8 = 3;
/// How many times a manifest is sent ahead of its pieces. After that it goes only with them.
const MAX_MANIFESTS_AHEAD: u8 = 3;
/// How many copies of a manifest go to one peer before the pieces of all peers. Any more wait their
/// turn, or a peer that never admits to a manifest could take the whole uplink.
const MAX_MANIFESTS_FIRST: u8 = 4;
/// After this long without progress, peers exchange what they have of incomplete generations.
pub(super) const STANDSTILL: Duration = Duration::from_millis(500);
/// How many unrequested bursts one peer gets of a generation that nobody has in full.
const MAX_UNREQUESTED: u8 = 3;

/// Datagrams of one generation that a peer should get now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Burst {
    manifests: usize,
    pieces: usize,
    /// The pieces are stairs, one for each of this node's newest rows.
    are_stairs: bool,
}

/// The link over which the next [`Run`] goes.
#[derive(Clone, Copy)]
pub struct Link {
    pub slot: Slot,
    /// The packet number that the link's next datagram will get.
    pub next_number: u64,
    /// The rate for which runs are sized.
    pub uplink_bits_per_s: u64,
    /// The frames of pieces are *bare*: their payloads count as omitted, and a [`Mix`] makes them later.
    pub is_bare: bool,
}

/// Datagrams for one system call: pieces, or else copies of a manifest.
pub(super) struct Run<B: Backend> {
    pub outgoing: Outgoing,
    pub mix: Option<Mix<B>>,
    pub pieces: usize,
    /// How many of the pieces were recoded below full rank.
    pub recoded_early: usize,
    /// How many rows were read to make them.
    pub rows: u32,
}

/// What has been sent of one generation to one peer.
#[derive(Clone, Copy, Debug, Default)]
struct Sent {
    /// Pieces, and copies of the manifest, that the peer's last report does not account for.
    pieces_in_flight: u8,
    manifests_in_flight: u8,
    /// This node's rank when it last began a burst.
    at_rank: u8,
    /// How many pieces of the current burst are left for later runs.
    rest: u8,
    /// The same for a burst that was not requested, and how many such have been planned.
    unrequested_rest: u8,
    unrequested_bursts: u8,
    /// All datagrams sent, up to 255. From there on the peer is rationed in this generation.
    total: u8,
    /// How many of those were copies of the manifest.
    manifests: u8,
    /// How many more datagrams the peer may be sent while it is rationed.
    ration: u8,
    /// The generation is in the uplink's queue for this peer.
    is_queued: bool,
    ring: Ring,
}

/// Datagrams of one generation, sent back to back and not yet accounted for.
#[derive(Clone, Copy, Debug)]
struct Flight {
    generation: usize,
    first_number: u32,
    count: u8,
    is_manifest: bool,
    sent_at: Time,
}

#[derive(Default)]
struct Peer {
    flights: VecDeque<Flight>,
    /// The pieces that the peer has been sent, and the manifests of generations that it has wasted.
    taken: usize,
    /// How many generations the peer has [wasted](Sent::is_wasted).
    wasted: usize,
    /// The peer's first feedback came after the block's deadline.
    is_latecomer: bool,
    /// The peer has searched for the block by hash, so it cannot wait for the slack.
    has_searched: bool,
}

pub(super) struct Upload {
    generations: Vec<PerSlot<Sent>>,
    peers: PerSlot<Peer>,
    /// No unfinished live block is nearer to the position. Only then do its manifests go ahead of all
    /// pieces, or a crowd of blocks that never come would fill the uplink with theirs.
    is_nearest: bool,
    /// When incomplete generations were last exchanged.
    exchanged_at: Time,
}

impl Upload {
    pub fn new(generations: usize) -> Upload {
        Upload {
            generations: vec![PerSlot::default(); generations],
            peers: PerSlot::default(),
            is_nearest: true,
            exchanged_at: Time::ZERO,
        }
    }

    pub fn grow(&mut self, generations: usize) {
        self.generations.resize(generations, PerSlot::default());
    }

    pub fn set_nearest(&mut self, is_nearest: bool) {
        self.is_nearest = is_nearest;
    }

    pub fn handle_first_feedback<B: Backend>(&mut self, view: &View<'_, B>, slot: Slot) {
        self.peers[slot].is_latecomer = !view.is_before_deadline();
    }

    pub fn record_search(&mut self, slot: Slot) {
        self.peers[slot].has_searched = true;
    }

    /// Whether a peer has taken far more than it can have needed.
    fn is_wasteful(&self, slot: Slot) -> bool {
        self.peers[slot].wasted > WASTE_DEMOTED
    }

    /// Whether a peer has taken most of the block from this node, or much more of it than
    /// it says that it has from anyone. A first hop does not answer for being `dealt` more generations than usual.
    pub fn is_greedy<B: Backend>(
        &self,
        view: &View<'_, B>,
        slot: Slot,
        loss: f32,
        dealt: usize,
    ) -> bool {
        let taken = self.peers[slot].taken as f32 * (1.0 - loss) / GENERATION_PIECES as f32;
        let (sources, admitted) = (view.block.sources() as f32, view.peers.complete(slot) as f32);
        // A wasteful peer is served last, and so may not get as far as that share.
        let allowed = if self.is_wasteful(slot) { 0.0 } else { sources * UNADMITTED_SHARE };
        let is_costly = view.block.header().fields().geometry.block_len() > view.spare_bytes;
        let imposed = (dealt as f32 - sources * FIRST_HOP_SHARE).max(0.0);
        (is_costly && taken - imposed > sources * GREEDY_SHARE) || taken > admitted + allowed
    }

    /// Forgets what the peers have been sent in vain.
    pub fn forgive_waste(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.wasted = 0);
        for sent in self.generations.iter_mut().flatten() {
            (sent.total, sent.manifests) =
                (sent.total.min(MAX_MANIFESTS_AHEAD), sent.manifests.min(MAX_MANIFESTS_FIRST));
        }
    }

    pub fn leave(&mut self, slot: Slot) {
        self.generations.iter_mut().for_each(|sent| sent[slot] = Sent::default());
        self.peers[slot] = Peer::default();
    }

    /// Takes all that is queued of this block out of the uplink's queue.
    pub fn withdraw(&mut self, block: BlockId, uplink: &mut Uplink) {
        uplink.forget(block);
        self.generations.iter_mut().flatten().for_each(|sent| sent.is_queued = false);
    }

    /// Stops counting as in flight the datagrams of these `generations` with packet numbers up to
    /// `through`. The peer's feedback says that each of those has arrived or is lost.
    pub fn acknowledge(&mut self, slot: Slot, through: u32, generations: Range<usize>) {
        self.peers[slot].flights.retain_mut(|flight| {
            let ahead = through.wrapping_sub(flight.first_number) as i32;
            if ahead < 0 || !generations.contains(&flight.generation) {
                return true;
            }
            let settled = ahead.saturating_add(1).min(flight.count.into()) as u8;
            let in_flight = self.generations[flight.generation][slot].in_flight(flight.is_manifest);
            *in_flight = in_flight.saturating_sub(settled);
            flight.first_number = flight.first_number.wrapping_add(settled.into());
            flight.count -= settled;
            flight.count > 0
        });
    }

    /// Treats datagrams as lost once they have gone unacknowledged for [the time of one
    /// try](View::time_for_a_try), so that they are replaced before the round trip is over. This
    /// applies only to a peer that lacks a few last generations as the deadline nears: a far peer
    /// then has time for few round trips, and a burst can be lost whole. It is like TCP's tail loss
    /// probe (RFC 8985).
    pub fn expire_flights<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        slot: Slot,
        neighbour: &Neighbour,
    ) {
        // All of a small block is its tail. Over a full line, sending that twice would make the next as late.
        let is_crowded = view.block.root().1 == Size::Small
            && neighbour.link.grant.is_some_and(|grant| grant.is_narrow);
        if is_crowded || view.peers.lacking(slot) > TAIL || !view.is_before_deadline() {
            return;
        }
        let allowed = view.time_for_a_try(neighbour.one_way());
        let flights = &mut self.peers[slot].flights;
        let is_overdue = |flight: &mut Flight| {
            view.now - flight.sent_at > allowed.max(SHORT.mul_f32(flight.jitter())) + view.wander
        };
        while let Some(flight) = flights.pop_front_if(is_overdue) {
            let in_flight = self.generations[flight.generation][slot].in_flight(flight.is_manifest);
            *in_flight = in_flight.saturating_sub(flight.count);
        }
    }

    /// A peer requests a generation. If it is rationed, it gets one more generation's worth of
    /// datagrams each time that `allow_ration` returns true.
    pub fn handle_request(
        &mut self,
        slot: Slot,
        generation: usize,
        allow_ration: impl FnOnce() -> bool,
    ) {
        if self.needs_ration(slot, generation)
            && self.generations[generation][slot].pieces_in_flight == 0
            && allow_ration()
        {
            self.generations[generation][slot].ration = GENERATION_PIECES as u8;
        }
    }

    /// Queues a generation for one peer, if the peer could use more of it.
    pub fn offer<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        seeding: Option<&Seeding>,
        generation: usize,
        slot: Slot,
        uplink: &mut Uplink,
    ) {
        let sent = self.generations[generation][slot];
        let Some(neighbour) = view.neighbours.get(slot).filter(|_| !sent.is_queued) else { return };
        let burst = self.burst(view, generation, slot, neighbour);
        let datagrams = burst.manifests + burst.pieces;
        if datagrams == 0 {
            return;
        }
        // The producer sends a manifest on ahead of its pieces. Then one copy will do on every link,
        // because there is time to hear if it was lost.
        let is_ahead = view.is_first_hop(slot, generation)
            && !view.peers.report(slot, generation).has_manifest()
            && sent.manifests_in_flight == 0
            && sent.total < MAX_MANIFESTS_AHEAD;
        let may_go_first = self.is_nearest && sent.manifests < MAX_MANIFESTS_FIRST;
        let priority = match self.priority(view, seeding, generation, slot, neighbour) {
            Priority::Live(_) if may_go_first && (burst.pieces == 0 || is_ahead) => {
                Priority::Manifest
            }
            priority => priority,
        };
        uplink
            .queue_burst(slot, Queued { priority, block: view.block.id(), generation, datagrams });
        self.generations[generation][slot].is_queued = true;
    }

    /// Makes the next run of a generation that has come to the front of the uplink's queue. The caller
    /// must then [offer](Self::offer) the generation again, for the rest of the burst.
    pub fn poll_run<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        link: Link,
        queued: Queued,
        rng: &mut impl Rng,
    ) -> Option<Run<B>> {
        let (slot, generation) = (link.slot, queued.generation);
        let neighbour = view.neighbours.get(slot)?;
        let is_requested = view.peers.report(slot, generation).is_requested();
        self.generations[generation][slot].dequeue(is_requested);
        let burst = self.burst(view, generation, slot, neighbour);
        let manifest_only = queued.priority == Priority::Manifest;
        let run = if burst.manifests > 0 {
            let copies = if manifest_only && burst.pieces > 0 { 1 } else { burst.manifests };
            self.send_manifests(view, generation, link, neighbour, copies)
        } else if burst.pieces > 0 && !manifest_only {
            self.send_pieces(view, generation, link, neighbour, burst, rng)
        } else {
            None
        };
        if run.is_none() {
            // The next burst is worked out afresh. The rows that this one was planned from may have
            // been dropped, and then its rest would be queued again for ever.
            let sent = &mut self.generations[generation][slot];
            (sent.rest, sent.unrequested_rest) = (0, 0);
        }
        run
    }

    /// Where a burst goes in the uplink's queue.
    ///
    /// A latecomer is served after all live traffic, even while the block is live. It is catching up, or
    /// wants the block by hash, and its whole block would hold up a newer one that can still be on time.
    ///
    /// What has yet to leave of the producer's long block keeps its place, or the next block would strand it.
    fn priority<B: Backend>(
        &self,
        view: &View<'_, B>,
        seeding: Option<&Seeding>,
        generation: usize,
        slot: Slot,
        neighbour: &Neighbour,
    ) -> Priority {
        let is_demoted = self.peers[slot].is_latecomer || self.is_wasteful(slot);
        let is_leaving =
            || view.block.is_long() && seeding.is_some_and(|own| own.is_unreceived(generation));
        let is_pressing = (view.is_live() || is_leaving()) && neighbour.is_source() && !is_demoted;
        let Some(born) = view.block.born().filter(|_| is_pressing) else {
            let may_wait = !view.is_live() && self.is_second_copy(view, generation, slot);
            // Before the peer counts as stuck, it hears who has the first copy and moves its request there.
            let wait = if may_wait { STANDSTILL * 2 } else { Duration::ZERO };
            let is_old = !view.is_live() && !self.peers[slot].has_searched;
            return if is_old { Priority::Old } else { Priority::Background }(view.now + wait);
        };
        let reach_ms = priority::reach_ms(view, generation, slot, neighbour);
        // What leaves the producer has the whole way ahead of it. Only a small block's order can follow the
        // subtrees, since receivers time a large one by its pace.
        let offset_ms = match seeding {
            Some(_)
                if view.block.root().1 == Size::Small && view.is_first_hop(slot, generation) =>
            {
                -reach_ms - f32::from(LONGEST_WAY_MS)
            }
            Some(seeding) => seeding.offset_ms(view, generation, slot) - f32::from(LONGEST_WAY_MS),
            None => -reach_ms,
        };
        // A block that is set back is far from the position, and may be a hostile producer's.
        let passes = tiny::is_tiny(view.block.geometry()) && view.block.setback().is_zero();
        let head_start_ms = if passes { in_ms(tiny::HEAD_START) } else { 0.0 };
        priority::live(born + view.block.setback(), generation, offset_ms - head_start_ms)
    }

    /// Whether another peer is being sent a generation first, and this peer may get it from there. One that
    /// has no other source must not wait, or a neighbour could hold it up by asking for everything.
    fn is_second_copy<B: Backend>(
        &self,
        view: &View<'_, B>,
        generation: usize,
        slot: Slot,
    ) -> bool {
        let sent_here = || self.generations.iter().filter(|sent| sent[slot].total > 0).count();
        self.generations[generation][slot].total == 0
            && self.generations[generation].iter().any(|other| other.is_queued || other.total > 0)
            && view.peers.complete(slot) > sent_here()
    }

    /// What a peer could use now of a generation.
    fn burst<B: Backend>(
        &self,
        view: &View<'_, B>,
        generation: usize,
        slot: Slot,
        neighbour: &Neighbour,
    ) -> Burst {
        let (state, sent) =
            (view.block.generation(generation), &self.generations[generation][slot]);
        if sent.unrequested_rest > 0 && !view.peers.is_complete(slot, generation) {
            return Burst { pieces: sent.unrequested_rest.into(), ..Burst::default() };
        }
        let (report, rank) = (view.peers.report(slot, generation), state.verified_rank());
        if !report.is_requested()
            || state.manifest().is_none()
            || self.needs_ration(slot, generation)
            || (report.has_manifest() && report.rank() >= rank)
        {
            return Burst::default();
        }

        let redundancy = redundancy(view, generation, slot, neighbour);
        let receiver = Receiver {
            rank: report.rank(),
            in_flight: sent.pieces_in_flight.into(),
            sent_at_rank: sent.at_rank.into(),
        };
        let are_stairs = sent.rest == 0
            && state.chunk().is_none()
            && state.shape().format != Format::Dense
            && view.block.stalled_for(view.now) < STANDSTILL;
        let pieces = if sent.rest > 0 {
            sent.rest.into()
        } else if state.chunk().is_some() {
            redundancy.pieces(rank, receiver)
        } else if rank == state.shape().pieces {
            // At full rank, wait for the decoder: it takes a fraction of a millisecond, and pieces
            // made from the chunk have smaller coefficients than recoded ones.
            0
        } else if are_stairs && is_patient(view, generation, slot) {
            0
        } else if are_stairs {
            rank.saturating_sub(receiver.rank.max(receiver.sent_at_rank))
        } else {
            // More will arrive here, so send no redundancy yet. A later burst covers the losses.
            rank.saturating_sub(receiver.rank + receiver.in_flight)
        };

        // Once pieces wait for the manifest, from this node or another, a lost copy costs a round trip.
        let is_awaited = pieces > 0 || sent.at_rank > 0 || report.rank() > 0;
        let copies = match (report.has_manifest(), is_awaited) {
            (true, _) => 0,
            (false, false) => 1,
            (false, true)
                if self.peers[slot].has_searched && sent.manifests >= UNLUCKY_MANIFESTS =>
            {
                redundancy.manifest_copies().max(UNLUCKY_MANIFESTS.into())
            }
            (false, true) => redundancy.manifest_copies(),
        };
        // Without pieces, a copy that was lost is replaced only when no other is left in flight.
        let manifests = match sent.manifests_in_flight {
            1.. if pieces == 0 => 0,
            in_flight => copies.saturating_sub(in_flight.into()),
        };
        Burst { manifests, pieces, are_stairs }
    }

    /// Once the block has stood still for [`STANDSTILL`], offers each generation that is incomplete here
    /// to the peers that lack it too, and whose rank is no lower. Such a peer never asks, because
    /// requests go only to a higher rank. Yet the two may hold different parts, as when a producer dies
    /// in mid-block.
    pub fn exchange_leftovers<B: Backend>(&mut self, view: &View<'_, B>, uplink: &mut Uplink) {
        let idle = view.now - view.block.progress_at().max(self.exchanged_at);
        if view.block.stage() != Stage::Gathering || idle < STANDSTILL {
            return;
        }
        self.exchanged_at = view.now;
        for (generation, state) in view.block.generations().iter().enumerate() {
            let (rank, pieces) = (state.verified_rank(), state.shape().pieces);
            for (slot, neighbour) in view.peer_links() {
                let theirs = view.peers.report(slot, generation).rank();
                let sent = &mut self.generations[generation][slot];
                if rank > 0
                    && (rank..pieces).contains(&theirs)
                    && sent.unrequested_bursts < MAX_UNREQUESTED
                {
                    let redundancy = Redundancy::unhurried(neighbour.likely_loss());
                    sent.unrequested_rest = redundancy.cover(rank.min(pieces - theirs)) as u8;
                    sent.unrequested_bursts += 1;
                    self.offer(view, None, generation, slot, uplink);
                }
            }
        }
    }

    /// Makes a run of copies of a manifest.
    fn send_manifests<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        link: Link,
        neighbour: &Neighbour,
        copies: usize,
    ) -> Option<Run<B>> {
        let frame = run::manifest_frame(view.block, generation)?;
        self.launch(view.now, generation, link, copies as u8, true);
        let outgoing = Outgoing {
            peer: neighbour.id,
            class: Class::Bulk,
            frame_len: frame.len(),
            frames: frame.repeat(copies),
            omitted: B::omitted_from_manifest(view.block.generation(generation).shape()),
        };
        Some(Run { outgoing, mix: None, pieces: 0, recoded_early: 0, rows: 0 })
    }

    /// Makes the first run of a burst's pieces.
    fn send_pieces<B: Backend>(
        &mut self,
        view: &View<'_, B>,
        generation: usize,
        link: Link,
        neighbour: &Neighbour,
        Burst { pieces, are_stairs, .. }: Burst,
        rng: &mut impl Rng,
    ) -> Option<Run<B>> {
        let state = view.block.generation(generation);
        // A grant is only this link's share of the receiver's downlink, which can take a short run
        // faster. So runs are sized for twice the granted rate.
        let narrow = neighbour.link.grant.filter(|grant| grant.is_narrow);
        let granted = narrow.map_or(u64::MAX, |grant| 2 * grant.bits_per_s);
        let rate = granted.min(link.uplink_bits_per_s);
        let length = run::length(pieces, state.shape().width, rate);
        let (shape, rank) = (state.shape(), state.verified_rank());
        let sent = &mut self.generations[generation][link.slot];
        let has_nothing =
            sent.total == sent.manifests && view.peers.report(link.slot, generation).rank() == 0;
        if has_nothing && state.chunk().is_some() && shape.format != Format::Dense {
            sent.ring = Ring::new(shape.pieces, rng);
        }
        let steps = are_stairs.then(|| rank - pieces..rank - pieces + length);
        let drawn = match steps.clone() {
            Some(steps) => mixing::stairs(state, steps, rng),
            None => mixing::mixes(state, &mut sent.ring, length, rng),
        };
        let recoded = drawn.iter().filter(|piece| rank < shape.pieces && piece.rows_combined() > 1);
        let recoded_early = recoded.count();
        let binding = state.manifest()?.binding(&neighbour.binding_key);
        let head = PieceHead {
            last_run: length == pieces && state.chunk().is_some(),
            ..PieceHead::new(shape.format, view.block.id().height, generation as u16, binding)
        };
        let frames = run::piece_frames(head, state, &drawn, link.is_bare)?;
        debug_assert!(view.peers.peers().contains(link.slot), "only peers are sent pieces");

        self.launch(view.now, generation, link, drawn.len() as u8, false);
        let sent = &mut self.generations[generation][link.slot];
        let rest = (pieces - length).min(u8::MAX.into()) as u8;
        if let Some(steps) = steps {
            sent.at_rank = steps.end as u8;
        } else if sent.unrequested_rest > 0 {
            sent.unrequested_rest = rest;
        } else if std::mem::replace(&mut sent.rest, rest) == 0 {
            sent.at_rank = rank as u8;
        }
        let outgoing = Outgoing {
            peer: neighbour.id,
            class: Class::Bulk,
            frame_len: frames.len() / drawn.len(),
            frames,
            omitted: if link.is_bare {
                payload_len(shape.width)
            } else {
                B::omitted_from_piece(shape)
            },
        };
        let (pieces, rows) = (drawn.len(), rhizome_codec::rows_taken(&drawn).count_ones());
        let mix = if link.is_bare { state.mix(drawn) } else { None };
        Some(Run { outgoing, mix, pieces, recoded_early, rows })
    }

    /// Whether a peer has had far more than an honest one needs, and has no ration left of a generation.
    fn needs_ration(&self, slot: Slot, generation: usize) -> bool {
        let sent = &self.generations[generation][slot];
        (sent.total == u8::MAX || self.peers[slot].wasted > WASTE_RATIONED) && sent.ration == 0
    }

    fn launch(&mut self, now: Time, generation: usize, link: Link, count: u8, is_manifest: bool) {
        let (sent, peer) =
            (&mut self.generations[generation][link.slot], &mut self.peers[link.slot]);
        let in_flight = sent.in_flight(is_manifest);
        *in_flight = in_flight.saturating_add(count);
        sent.ration = sent.ration.saturating_sub(count);
        let was_wasted = sent.is_wasted();
        sent.total = sent.total.saturating_add(count);
        sent.manifests = sent.manifests.saturating_add(if is_manifest { count } else { 0 });
        peer.wasted += usize::from(!was_wasted && sent.is_wasted());
        peer.taken += if is_manifest && !was_wasted { 0 } else { count.into() };
        let first_number = link.next_number as u32;
        peer.flights.push_back(Flight {
            generation,
            first_number,
            count,
            is_manifest,
            sent_at: now,
        });
    }
}

impl Flight {
    /// A factor from 0.25 to 1.25 that is the same for the runs of one burst, and scattered otherwise.
    /// Tries that are close together, or at a fixed interval, could all meet the same outage.
    fn jitter(&self) -> f32 {
        let tick = (self.sent_at.as_nanos() / 4_000_000) as u32;
        0.25 + tick.wrapping_mul(0x9e37_79b9) as f32 / u32::MAX as f32
    }
}

impl Sent {
    fn is_wasted(&self) -> bool {
        self.total >= WASTEFUL || self.manifests >= WASTEFUL_MANIFESTS
    }

    /// The generation has left the uplink's queue. The rest of its burst goes only if still requested.
    fn dequeue(&mut self, is_requested: bool) {
        self.is_queued = false;
        if !is_requested {
            self.rest = 0;
        }
    }

    fn in_flight(&mut self, is_manifest: bool) -> &mut u8 {
        if is_manifest { &mut self.manifests_in_flight } else { &mut self.pieces_in_flight }
    }
}

/// Whether a subscriber gets nothing until this node has decoded. So few nodes wait for it that the delay
/// is worth one whole run, which is far cheaper to check and to decode than stairs and their repairs.
fn is_patient<B: Backend>(view: &View<'_, B>, generation: usize, slot: Slot) -> bool {
    matches!(view.advertised(slot, generation), Advertised::Subscription { size, .. } if size <= view.tuning.patient_subtree)
        && view.is_live()
}

/// The redundancy of a burst. It is higher the less time is left for a repair, and the more nodes
/// would wait for one.
fn redundancy<B: Backend>(
    view: &View<'_, B>,
    generation: usize,
    slot: Slot,
    neighbour: &Neighbour,
) -> Redundancy {
    let loss = neighbour.likely_loss();
    let Some(age) = view.age() else { return Redundancy::unhurried(loss) };
    // The whole mesh waits for a repair at the producer, however busy that is.
    let starved_ms = if view.block.is_own() { 0.0 } else { in_ms(view.block.starved_for()) };
    let is_relay =
        matches!(view.advertised(slot, generation), Advertised::Subscription { size: 2.., .. });
    let least = redundancy::least_price(is_relay, starved_ms);
    if redundancy::has_leisure(view, generation, slot) {
        return Redundancy::thin(loss).at_least(least);
    }
    let pace_ms = in_ms(view.seeding_time(1));
    // The tree delay adds up least delays. The slowest of all routes wanders twice as far as a usual one.
    let slack_ms = in_ms(view.at_root(view.block.sources()) + view.wander * 2)
        + view.tree_delay_ms()
        - in_ms(age)
        - priority::reach_ms(view, generation, slot, neighbour);
    let is_bare = view.block.root().1 == Size::Small && view.block.geometry().parity_count() == 0;
    let node_ms = if is_bare { BARE_PIECE_MS } else { PIECE_MS };
    let piece_ms = match view.advertised(slot, generation) {
        // At the producer a repair delays every node, but so does each extra piece.
        _ if view.block.is_own() => pace_ms,
        Advertised::Subscription { size, .. } => node_ms / f32::from(size.max(1)),
        _ => node_ms,
    };
    // Wander lengthens every repair, but `lean` has no bytes to spare for that.
    let repair_ms =
        in_ms((neighbour.link.rtt.saturating_sub(view.wander)).max(neighbour.link.min_rtt));
    let price = redundancy::repair_price(repair_ms, slack_ms, piece_ms);
    Redundancy { loss, repair_price: redundancy::price_when_starved(price, starved_ms) }
        .at_least(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_of_a_burst_goes_with_its_request_even_after_an_unrequested_one() {
        let mut upload = Upload::new(1);
        upload.generations[0][0] = Sent { rest: 9, unrequested_bursts: 1, ..Sent::default() };
        upload.generations[0][0].dequeue(false);
        assert_eq!(upload.generations[0][0].rest, 0);
    }
}
