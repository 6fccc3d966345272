//! A block's life in memory. An order for an attempt that is over does nothing.

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_wire::header::SignedHeader;

use super::Multicast;
use crate::backend::Backend;
use crate::block::Block;
use crate::job::BlockId;
use crate::slot::Slot;
use crate::time::Timer;
use crate::transfer::{Assembly, Stage, Transfer};

/// Stands for a producer that the roster has never had. Its blocks move only when asked for by hash.
pub const STRANGER: PeerId = PeerId(u32::MAX);

/// All that an attempt at a block begins with.
pub struct Opening {
    pub header: SignedHeader,
    pub producer: PeerId,
    pub generators: Bytes,
    /// How far the block is from the position.
    pub distance: u64,
    /// The [peers](Closed::peers) of the last attempt.
    pub former_peers: Vec<PeerId>,
    /// When the header came, if the block was live then.
    pub seen_live_at: Option<Time>,
    /// The producer was caught cheating in an earlier attempt.
    pub is_forged: bool,
}

/// What is left of an attempt.
pub struct Closed {
    pub header: SignedHeader,
    pub stage: Stage,
    /// The peers that keep their places in the next attempt.
    pub peers: Vec<PeerId>,
}

impl<B: Backend> Multicast<B> {
    /// Begins an attempt. It moves no piece until it goes live or has peers.
    pub fn open(&mut self, now: Time, opening: Opening) -> BlockId {
        let id = self.transfers.next_id(opening.header.height());
        let block = Assembly::new(now, id, opening.header, opening.producer)
            .with_generators(opening.generators)
            .at_distance(opening.distance);
        let mut transfer = Transfer::new(block);
        let mut former_peers = opening.former_peers;
        if self.intake.unheaded.take(id.height, opening.producer)
            && self.around.neighbours.slot_of(opening.producer).is_none()
        {
            former_peers.push(opening.producer);
        }
        transfer.resume(former_peers, opening.is_forged);
        transfer.set_seen_live(opening.seen_live_at);
        self.transfers.insert(transfer);
        id
    }

    /// Fills an attempt with what the disk had, for the neighbour that asked.
    pub fn load(
        &mut self,
        now: Time,
        id: BlockId,
        (manifests, bytes): (Vec<Bytes>, &Bytes),
        asker: Option<Slot>,
    ) {
        let Some(transfer) = self.transfers.find_mut(id) else { return };
        transfer.load(now, manifests, bytes);
        if let Some(slot) = asker {
            transfer.admit(now, slot, false, &self.around);
        }
    }

    /// Sends a block down the trees, as published at `born`. Unless it `is_new`, it is being sent again.
    pub fn go_live(&mut self, now: Time, id: BlockId, born: Time, is_new: bool) {
        let Multicast { config, transfers, around, out, .. } = self;
        let Some(transfer) = transfers.find_mut(id) else { return };
        let (producer, header) = (transfer.block().producer(), transfer.block().header().fields());
        let root = header.lender(&config.roster).unwrap_or(producer);
        if around.trees.follow_block(now, config, header, (producer, root)) {
            out.timers.advance(Timer::Upkeep, now);
        }
        transfer.set_root(root);
        transfer.go_live(now, born, is_new, around);
        if transfer.block().is_own() {
            transfer.offer_everything(now, around, &mut out.uplink);
            self.intake.finish(transfer, out);
        }
        out.review_at_once(now);
    }

    /// Lets a stream go on under a header that continues it, at this distance from the position.
    pub fn grow(&mut self, now: Time, id: BlockId, header: SignedHeader, distance: u64) {
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.grow(now, header, distance, &self.around, &mut self.out.uplink);
        }
    }

    /// Answers a neighbour that has sent a block's header as live. Returns whether it has a place among the peers.
    pub fn acknowledge_header(&mut self, now: Time, id: BlockId, slot: Slot) -> bool {
        let transfer = self.transfers.find_mut(id);
        transfer.is_some_and(|transfer| transfer.acknowledge_header(now, slot, &self.around))
    }

    /// Says that a block which matches its hash was wanted, so the links that brought it have done their work.
    pub fn record_delivery(&mut self, now: Time, id: BlockId) {
        let Some(block) = self.transfers.find(id).map(Transfer::block) else { return };
        self.out.counters.caught_up_blocks += u64::from(block.born().is_none());
        if block.is_live(now) {
            self.overlay.record_live_block(now);
        }
    }

    /// Gives a whole block, for the disk.
    pub fn begin_storing(&mut self, id: BlockId) -> Option<Block> {
        Some(self.transfers.find_mut(id)?.begin_storing())
    }

    pub fn end_storing(&mut self, now: Time, id: BlockId, stored: bool) {
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.end_storing(now, stored);
        }
    }

    /// Ends an attempt.
    pub fn close(&mut self, id: BlockId) -> Option<Closed> {
        let mut transfer = self.transfers.remove(id)?;
        self.out.uplink.forget(id);
        self.intake.handle_closed(transfer.block());
        self.materials.remove(id);
        let (peers, block) = (transfer.take_peers(&self.around), transfer.block());
        Some(Closed { header: block.header().clone(), stage: block.stage(), peers })
    }

    /// Sends again what has not spread, or has stopped moving.
    pub fn review_uploads(&mut self, now: Time) {
        for transfer in self.transfers.iter_mut() {
            if transfer.review_seeding(now, &self.around, &mut self.out.uplink) {
                self.out.review_at_once(now);
            }
            transfer.exchange_leftovers(now, &self.around, &mut self.out.uplink);
        }
    }

    /// Drops the pieces that have waited too long for their header or manifest.
    pub fn expire_pieces(&mut self, now: Time) {
        self.intake.expire(now, &mut self.transfers, &self.around, &mut self.out);
    }
}
