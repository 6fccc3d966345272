//! What comes in: from a datagram to its frames, and those frames that are the multicast's own.

use std::borrow::Cow;

use rhizome_link::{DirectHead, PeerId, Route, Time};
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{Advert, Feedback, Frame, PieceHead, max_frame_len, piece_wire_bytes};

use super::Multicast;
use crate::backend::Backend;
use crate::intake::{Fate, Listing};
use crate::job::BlockId;
use crate::links::Links;
use crate::messages::Direct;
use crate::output::Report;
use crate::score::Observation;
use crate::slot::{Sender, Slot};
use crate::unpacked::Unpacked;

/// What the owner knows of heights, for data whose block is not in memory.
pub trait Heights {
    fn listing(&self, height: Height) -> Listing;
    /// The likeliest height of a piece whose head has only a mark.
    fn place(&self, head: PieceHead) -> Height;
}

impl<B: Backend> Multicast<B> {
    /// Decrypts a datagram in place. If it came over a link, gives the neighbour, the packet's number and its payload.
    #[inline]
    pub fn handle_datagram<'a>(
        &mut self,
        now: Time,
        from: impl Into<Route>,
        datagram: &'a mut [u8],
    ) -> Option<(PeerId, u64, Cow<'a, [u8]>)> {
        if let Some(head) = DirectHead::parse(datagram) {
            let Multicast { messages, config, around, out, .. } = self;
            let direct = messages.handle_datagram(
                now,
                (from, head, datagram),
                config,
                around,
                &mut out.uplink,
            )?;
            self.handle_direct(now, direct);
            return None;
        }
        self.excuse_wait(now, datagram);
        let incoming = self.overlay.handle_datagram(now, from, datagram);
        self.follow_overlay(now);
        if let Some(stray) = self.overlay.poll_stray() {
            self.intake.handle_stray(self.around.socket.read_through(now), &stray, &self.transfers);
        }
        incoming.map(|incoming| (incoming.peer, incoming.number, incoming.payload))
    }

    /// Takes in a datagram that a neighbour has passed on, or wants passed on.
    pub fn handle_forward(&mut self, now: Time, from: PeerId, datagram: &[u8]) {
        if let Some(reply) =
            self.with_votes(|votes, node| votes.handle_forward(now, (from, datagram), node))
        {
            self.handle_direct(now, reply);
        }
    }

    fn handle_direct(&mut self, now: Time, direct: Direct) {
        if direct.is_for_votes() {
            self.with_votes(|votes, node| votes.handle_direct(now, &direct, node));
        } else {
            self.out.reports.push_back(Report::Direct(direct));
        }
    }

    /// Parses and counts a frame of a neighbour's packet.
    #[inline]
    pub fn read_frame<'a>(
        &mut self,
        now: Time,
        (peer, number): (PeerId, u64),
        payload: &'a [u8],
    ) -> Option<(Sender, Frame<'a>)> {
        let slot = self.around.neighbours.slot_of(peer)?;
        self.around.neighbours.record_packet(now, slot, number);
        // Refuse a frame above the MTU. Queues are bounded in frames, not bytes, and IP
        // fragmentation would let each be forty times as long.
        let fits = payload.len() <= max_frame_len(self.config.roster.mtu());
        let (true, Ok(frame)) = (fits, Frame::parse(payload)) else {
            self.out.counters.malformed_frames += 1;
            self.blame(now, peer, Observation::Malformed);
            return None;
        };
        match frame {
            Frame::Piece(..) => {}
            Frame::Manifest { .. } => self.out.counters.manifest_bytes += payload.len() as u64,
            _ => self.out.counters.control_bytes += payload.len() as u64,
        }
        Some((Sender { slot, id: peer }, frame))
    }

    /// Whether a frame is within its sender's rations. If so, it is counted.
    #[inline]
    pub fn admit_frame(&mut self, now: Time, from: Sender, frame: &Frame<'_>) -> bool {
        match frame {
            Frame::Header { .. } | Frame::Manifest { .. }
                if self.around.scores.is_muted(now, from.id) =>
            {
                false
            }
            _ if !self.around.neighbours.allow_frame(now, from.slot, frame) => false,
            Frame::Message(_) => self.messages.allow_message(now, from.id),
            Frame::Piece(head, _) => {
                let spacing = self.around.piece_spacing(self.config.usual_width());
                let at = self.without_tick(now);
                self.around.neighbours.record_run(at, from.slot, head.left, spacing);
                true
            }
            _ => true,
        }
    }

    /// When the datagram in hand reached the socket.
    pub fn arrived_at(&self, now: Time) -> Time {
        self.around.socket.read_through(now)
    }

    /// Takes in a piece or a manifest. If that has raised a rank, `gained` gets the sender, and whether the block is live.
    pub fn handle_data(
        &mut self,
        now: Time,
        from: Sender,
        (frame, payload, unpacked): (&Frame<'_>, &[u8], Option<Unpacked<B>>),
        heights: &impl Heights,
        gained: impl FnOnce(Slot, bool),
    ) {
        let placed;
        let frame = if let Frame::Piece(head, piece) = *frame {
            placed =
                Frame::Piece(PieceHead { height: self.height_of(head, heights), ..head }, piece);
            &placed
        } else {
            frame
        };
        let (without_tick, listing) = (self.without_tick(now), |height| heights.listing(height));
        let Multicast { transfers, around, out, .. } = self;
        let fate = self.intake.handle_data(
            now,
            (from, frame, payload, unpacked),
            listing,
            transfers,
            around,
            out,
        );
        if matches!(fate, Fate::Innovative | Fate::Surplus) {
            let bytes = piece_wire_bytes(self.config.usual_width());
            around.socket.record_piece(without_tick);
            self.tick.record_pieces(now, 1);
            around.congestion.received(now, from.slot, bytes, fate == Fate::Innovative);
        }
        let Frame::Piece(head, _) = *frame else { return };
        if fate == Fate::Innovative {
            gained(
                from.slot,
                transfers.at(head.height).any(|transfer| transfer.block().is_live(now)),
            );
        } else if fate == Fate::Cancelled
            && head.left == 0
            && let Listing::Listed { tag, .. } = listing(head.height)
        {
            // The sender has not heard of the cancellation, and may be pushing without feedback.
            self.links().decline_tag(now, from.slot, (head.height, tag));
        }
    }

    /// Takes in the data that have overtaken the header of a block which has now opened or grown.
    pub fn read_early_frames(
        &mut self,
        now: Time,
        height: Height,
        heights: &impl Heights,
        mut gained: impl FnMut(Slot, bool),
    ) {
        self.out.review_at_once(now);
        let senders = self
            .around
            .neighbours
            .iter()
            .map(|(slot, neighbour)| Sender { slot, id: neighbour.id });
        for from in Vec::from_iter(senders) {
            for payload in self.intake.take_early_frames(from.slot, height) {
                if let Ok(frame) = Frame::parse(&payload) {
                    self.handle_data(now, from, (&frame, &payload, None), heights, &mut gained);
                }
            }
        }
    }

    /// The likeliest height of a piece whose head may have only a mark: the highest that is open, if any is. Among open
    /// heights that share a mark, the piece's binding has the last word.
    pub fn height_of(&self, head: PieceHead, heights: &impl Heights) -> Height {
        if !head.is_short {
            return head.height;
        }
        let open = self.transfers.for_piece(head).last();
        open.map_or_else(|| heights.place(head), |transfer| transfer.block().id().height)
    }

    /// The block that a piece on the link with this neighbour belongs to, if it is in memory.
    pub fn block_of(&mut self, peer: PeerId, head: PieceHead) -> Option<BlockName> {
        let slot = self.around.neighbours.slot_of(peer)?;
        Some(self.intake.route(slot, head, &self.transfers)?.header().name())
    }

    /// Takes in feedback on an attempt, from the packet with this `number`. Its sender may be searching for the block.
    pub fn handle_feedback(
        &mut self,
        now: Time,
        id: BlockId,
        (slot, number): (Slot, u64),
        feedback: &Feedback,
        is_searching: bool,
    ) {
        let Multicast { transfers, config, around, out, rng, .. } = self;
        let Some(transfer) = transfers.find_mut(id) else { return };
        let block = transfer.block();
        if feedback.generations().end > block.geometry().generations() && !block.is_growing() {
            return;
        }
        if is_searching {
            transfer.record_search(slot);
        }
        let waits = transfer.handle_feedback(now, slot, number, feedback, around, &mut out.uplink);
        if !transfer.peers().contains(slot)
            && feedback.reports.iter().any(|report| report.is_requested())
        {
            // Empty ranks make the neighbour ask elsewhere without waiting for a timeout.
            Links::new((config, around), &mut out.uplink, rng).send_ranks(
                now,
                slot,
                transfer.block().header(),
                false,
            );
        }
        if waits.is_some() {
            around.neighbours.record_backlog(slot, feedback.backlog);
        }
        if waits == Some(true) {
            self.intake.hurry();
        }
    }

    pub fn handle_adverts(&mut self, now: Time, slot: Slot, adverts: Vec<Advert>) {
        adverts.into_iter().for_each(|advert| self.handle_advert(now, slot, advert));
    }
}
