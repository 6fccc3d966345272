//! Filling the uplink: small frames at once, then the most pressing burst that the pace allows.

use std::net::SocketAddr;

use rhizome_codec::{Coefficients, Combination, payload_len};
use rhizome_link::{BULK_OVERHEAD, CONTROL_OVERHEAD, Class, PeerId, Time};

use super::{Mesh, find, supplier};
use crate::Suite;
use crate::block::{Generation, Transfer};
use crate::outbox::{Owed, Turn};
use crate::peer::Slot;
use crate::supply::piece_wire_bytes;
use crate::wire::{Frame, PieceHead};

/// The most datagrams, and bytes, that one GSO send carries.
const MAX_RUN: usize = 64;
const MAX_RUN_BYTES: usize = 65_000;
/// The longest that one run may hold the uplink, in milliseconds.
const MAX_RUN_MS: u64 = 6;

/// Frames of one size for one neighbour, not yet sealed.
#[derive(Clone, Debug)]
pub struct Outgoing {
    /// The neighbour.
    pub peer: PeerId,
    /// How to seal them.
    pub class: Class,
    /// The frames, back to back.
    pub frames: Vec<u8>,
    /// The length of each.
    pub frame_len: usize,
    /// How much longer each would be with [`Ristretto`](crate::Ristretto).
    pub omitted: usize,
}

/// Datagrams of one size for one address, to be sent with one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    /// Where they go.
    pub to: SocketAddr,
    /// The length of each.
    pub segment_size: usize,
    /// How much longer each would be with [`Ristretto`](crate::Ristretto).
    pub omitted: usize,
}

impl<S: Suite> Mesh<S> {
    /// Replaces the contents of `out` with the next datagrams to send. They are already paced.
    pub fn poll_transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        if let Some(transmit) = self.poll_overlay(now, out) {
            return Some(transmit);
        }
        loop {
            let outgoing = self.poll_outgoing(now)?;
            if let Some(transmit) = self.seal(now, &outgoing, out) {
                return Some(transmit);
            }
        }
    }

    /// The first of the three parts of [`poll_transmit`](Mesh::poll_transmit), for those who want
    /// to see the frames: the next probe, handshake or keepalive.
    pub fn poll_overlay(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Transmit> {
        out.clear();
        let to = self.overlay.poll_transmit(now, out)?;
        self.uplink.spend(now, out.len() + ip_overhead(to));
        Some(Transmit { to, segment_size: out.len(), omitted: 0 })
    }

    /// The second part: the next frames. Seal them before polling again.
    pub fn poll_outgoing(&mut self, now: Time) -> Option<Outgoing> {
        if self.notes.is_empty() {
            self.note_statuses(now);
        }
        if let Some((peer, frames)) = self.notes.pop_front() {
            let frame_len = frames.len();
            return Some(Outgoing { peer, class: Class::Control, frames, frame_len, omitted: 0 });
        }
        while !self.blocks.is_empty() && self.uplink.available(now) >= 0 {
            let ready = self.queues().filter(|&(_, _, at)| at <= now);
            let (slot, ..) = ready.min_by_key(|&(_, turn, _)| turn)?;
            let owed = self.peers.get_mut(slot)?.outbox.pop()?;
            if let Some(outgoing) = self.serve(now, slot, owed) {
                return Some(outgoing);
            }
        }
        None
    }

    /// The third part: seals frames into `out`, and counts them against the uplink.
    pub fn seal(&mut self, now: Time, outgoing: &Outgoing, out: &mut Vec<u8>) -> Option<Transmit> {
        let Outgoing { peer, class, ref frames, frame_len, omitted } = *outgoing;
        out.clear();
        let mut to = None;
        for frame in frames.chunks(frame_len) {
            to = Some(self.overlay.seal(now, peer, class, frame, out)?);
        }
        let to = to?;
        let segment_size =
            frame_len + if class == Class::Bulk { BULK_OVERHEAD } else { CONTROL_OVERHEAD };
        self.uplink
            .spend(now, frames.len() / frame_len * (segment_size + omitted + ip_overhead(to)));
        Some(Transmit { to, segment_size, omitted })
    }

    /// Each neighbour that is owed something, its turn, and when its link may carry that.
    fn queues(&self) -> impl Iterator<Item = (Slot, Turn, Time)> {
        self.peers.iter().filter_map(|(slot, peer)| {
            let (turn, at) = (peer.outbox.next_turn()?, peer.outbox.ready_at());
            let background = matches!(turn, Turn::Background(_));
            Some((
                slot,
                turn,
                if background {
                    at.max(self.background.ready_at(0)).max(peer.outbox.background_at)
                } else {
                    at
                },
            ))
        })
    }

    pub(super) fn next_burst(&self) -> Time {
        self.queues()
            .map(|(_, _, at)| at)
            .min()
            .map_or(Time::MAX, |at| at.max(self.uplink.ready_at(0)))
    }

    /// Makes the next run of what a neighbour is owed, and queues the rest.
    fn serve(&mut self, now: Time, slot: Slot, owed: Owed) -> Option<Outgoing> {
        let generation = owed.generation;
        let (peer, block) = (self.peers.get_mut(slot)?, find(&mut self.blocks, owed.block)?);
        let supplier = supplier!(self, now, block);
        let supply = &mut block.dealings_with(slot).supplies[generation];
        supply.queued = false;
        if !supply.have.is_wanted() && !supply.is_pooling() {
            supply.owed = 0;
        }
        let burst = supplier.burst(block, generation, slot, peer);
        let turn = supplier.turn(block, generation, slot, peer);
        let manifest_only = owed.turn == Turn::Manifest;
        // Others may have been sent it, or this neighbour much else, since it was queued.
        let overtaken =
            matches!((turn, owed.turn), (Turn::Live(now), Turn::Live(then)) if now > then);
        if overtaken || (burst.manifests == 0 && (manifest_only || burst.pieces == 0)) {
            block.dealings_with(slot).supplies[generation].owed = 0;
            supplier.offer(block, generation, slot, peer);
            return None;
        }

        let number = self.overlay.next_number(peer.id);
        let shape = block.generations[generation].shape;
        let (frames, count, omitted) = if burst.manifests > 0 {
            let copies = if manifest_only && burst.pieces > 0 { 1 } else { burst.manifests };
            block.dealings_with(slot).launch(generation, number, copies as u8, true);
            let frame = manifest_frame(block, generation)?;
            (frame.repeat(copies), copies, S::omitted_from_manifest(shape))
        } else {
            let rate = peer.link.rate_limit.unwrap_or(u64::MAX).min(supplier.uplink_bits_per_s);
            let run = run_length(burst.pieces, shape.width, rate);
            let rest = burst.pieces - run;
            let state = &block.generations[generation];
            let (pieces, mixed_early) = state.draw(run, &mut self.rng);
            let head = PieceHead {
                height: block.id.height,
                generation: generation as u16,
                binding: state.manifest.as_ref()?.binding(&peer.binding_key),
                left: 0,
                last_run: rest == 0 && state.chunk().is_some(),
            };
            let frames = piece_frames(head, state, &pieces)?;
            block.sent_pieces(now, generation, slot, number, pieces.len(), rest);

            self.counters.pieces_mixed_before_decode += mixed_early as u64;
            match block.producer == self.me {
                true => self.counters.pieces_produced += pieces.len() as u64,
                false => self.counters.pieces_relayed += pieces.len() as u64,
            }
            (frames, pieces.len(), S::omitted_from_piece(shape))
        };

        let overhead = BULK_OVERHEAD + ip_overhead(self.config.roster.member(peer.id).address);
        let bytes = frames.len() + count * (omitted + overhead);
        peer.outbox.spend(now, bytes);
        if let Turn::Background(_) = turn {
            self.background.spend(now, bytes);
        }
        supplier.offer(block, generation, slot, peer);
        Some(Outgoing {
            peer: peer.id,
            class: Class::Bulk,
            frame_len: frames.len() / count,
            frames,
            omitted,
        })
    }
}

/// Splits a burst into even runs that each fit one send, and hold the uplink only briefly.
fn run_length(pieces: usize, width: usize, bits_per_s: u64) -> usize {
    let room = MAX_RUN_BYTES.min((bits_per_s * MAX_RUN_MS / 8000) as usize);
    let most = (room / (piece_wire_bytes(width) + 16)).clamp(1, MAX_RUN);
    pieces.div_ceil(pieces.div_ceil(most))
}

fn manifest_frame<S: Suite>(block: &Transfer<S>, generation: usize) -> Option<Vec<u8>> {
    let manifest = block.generations[generation].manifest.as_ref()?.bytes();
    let (height, tag) = (block.id.height, block.header.tag());
    Some(Frame::Manifest { height, tag, generation: generation as u16, manifest }.to_vec())
}

/// Writes a run at the width of its widest coefficient, because GSO needs equal sizes.
fn piece_frames<S: Suite>(
    head: PieceHead,
    state: &Generation<S>,
    mixes: &[Combination],
) -> Option<Vec<u8>> {
    let bits = mixes.iter().map(|mix| mix.coefficients.bits()).max()?;
    let shape = state.shape;
    let payload_at = head.encoded_len() + Coefficients::encoded_len(shape.pieces, bits);
    let frame_len = payload_at + payload_len(shape.width) - S::omitted_from_piece(shape);
    let mut frames = Vec::with_capacity(mixes.len() * frame_len);
    for (index, mix) in mixes.iter().enumerate() {
        let left = (mixes.len() - 1 - index) as u8;
        Frame::Piece(PieceHead { left, ..head }, &[]).write(&mut frames);
        mix.coefficients.write(shape.pieces, bits, &mut frames);
        frames.resize((index + 1) * frame_len, 0);
    }
    let payloads = frames.chunks_mut(frame_len).map(|frame| &mut frame[payload_at..]);
    state.mix(mixes, &mut payloads.collect::<Vec<_>>());
    Some(frames)
}

fn ip_overhead(to: SocketAddr) -> usize {
    if to.is_ipv4() { 28 } else { 48 }
}
