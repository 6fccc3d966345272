//! This node's own blocks: how they are cut up and coded, and how far they have spread.

use std::time::Duration;

use bytes::Bytes;
use rhizome_codec::{Format, Geometry};
use rhizome_link::Time;
use rhizome_wire::header::Header;
use rhizome_wire::names::{BlockName, Height};

use super::Multicast;
use crate::backend::Backend;
use crate::job::BlockId;
use crate::plan;
use crate::transfer::{InFlight, Transfer, crowding_for};

impl<B: Backend> Multicast<B> {
    /// Drafts the header for a block of `len` bytes, unless that is too large. It may have `begun` as a stream at this
    /// width. The hash and `previous` are filled in later.
    pub fn draft(
        &self,
        height: Height,
        (note, len): (Bytes, usize),
        (format, begun): (Format, Option<usize>),
    ) -> Option<Header> {
        let (config, around, roster) = (&self.config, &self.around, &self.config.roster);
        let width = self.width((format, begun));
        let geometry = Geometry::new(len, width).ok().map(|cut| cut.in_format(format));
        let geometry = geometry.filter(|_| len <= roster.max_block_size());
        let loss = around.neighbours.mean_loss_out();
        let draft = Header {
            network: roster.network_id(),
            producer: config.identity.key(),
            signer: roster.member(around.me).signer_at(height.0),
            height,
            previous: Height::ZERO,
            geometry: plan::with_parity(geometry?, loss, config),
            pace: plan::pace(
                width,
                around.congestion.uplink_rate(),
                plan::likely_loss(&around.neighbours),
            ),
            generators: Header::name_generators(width, &roster.member(around.me).generators),
            hash: [0; 32].into(),
            hub: None,
            stream: None,
            note,
        };
        let with_hub = Header {
            hub: around.trees.choose_hub(roster, &around.neighbours, &draft),
            ..draft.clone()
        };
        Some(if with_hub.has_room_for_note() { with_hub } else { draft })
    }

    /// The width of the pieces in such a [draft](Self::draft).
    pub fn width(&self, (format, begun): (Format, Option<usize>)) -> usize {
        let settled = begun.or(self.is_narrow.then(|| self.config.roster.width()));
        plan::width(format, settled, &self.config, &self.around)
    }

    /// Whether new blocks keep to the roster's least width, because others may lack this node's further generators.
    pub fn set_narrow(&mut self, is_narrow: bool) {
        self.is_narrow = is_narrow;
    }

    /// For how long a block will fill the uplink, beyond the generations that were `streamed`. Blocks have lately come
    /// at this `interval`.
    pub fn sending_time(&self, header: &Header, streamed: usize, interval: Duration) -> Duration {
        let parity =
            self.usual_parity(header.geometry, interval).min(header.geometry.parity_count());
        // One generation is left out of the count, so that a tiny block is not charged for a full one.
        header.pace * (header.geometry.sources() - 1 - streamed + parity) as u32
    }

    fn usual_parity(&self, geometry: Geometry, interval: Duration) -> usize {
        plan::usual_parity(geometry, self.around.neighbours.mean_loss_out(), interval, &self.config)
    }

    /// Makes a new attempt one of this node's own blocks. `is_first` says that it has never been sent before.
    pub fn produce(&mut self, id: BlockId, bytes: Bytes, interval: Duration, is_first: bool) {
        let Some(geometry) = self.geometry(id) else { return };
        let parity = self.usual_parity(geometry, interval);
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.begin_own(parity, is_first);
            self.materials.insert(id, bytes, geometry);
        }
    }

    /// Like [`produce`](Self::produce), for a block that is coded for the disk and sent to nobody unasked.
    pub fn produce_withheld(&mut self, now: Time, id: BlockId, bytes: Bytes) {
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.begin_withheld();
            self.materials.insert(id, bytes, transfer.block().geometry());
        }
        self.out.review_at_once(now);
    }

    /// Gives all the chunks of an own stream that has [grown](Self::grow).
    pub fn produce_segment(&mut self, id: BlockId, chunks: Vec<Bytes>) {
        if let Some(geometry) = self.geometry(id) {
            self.materials.grow(id, chunks, geometry);
        }
    }

    /// Gives the bytes of an own stream that has grown into its block.
    pub fn produce_last(&mut self, id: BlockId, bytes: Bytes, interval: Duration) {
        let Some(geometry) = self.geometry(id) else { return };
        let parity = self.usual_parity(geometry, interval);
        if let Some(transfer) = self.transfers.find_mut(id) {
            transfer.set_usual_parity(parity);
            self.materials.finish(id, bytes, geometry);
        }
    }

    fn geometry(&self, id: BlockId) -> Option<Geometry> {
        Some(self.transfers.find(id)?.block().geometry())
    }

    /// The bytes that an own block is being made from.
    pub fn own_bytes(&self, id: BlockId) -> Option<&Bytes> {
        self.materials.bytes(id)
    }

    /// Queues the commitments that the uplink will soon need, and all those of a block that `is_rushed`. Returns
    /// whether any are left.
    pub fn commit_ahead(&mut self, now: Time, is_rushed: impl Fn(BlockName) -> bool) -> bool {
        let (own, rate) =
            ((&self.config.identity, &self.transfers), self.around.congestion.uplink_rate());
        self.materials.commit_ahead(now, own, is_rushed, rate, &mut self.out.tasks)
    }

    /// Whether the relays are so short of CPU that the block after one of this geometry would wait for its end.
    pub fn is_crowded(&self, geometry: Geometry) -> bool {
        crowding_for(geometry.sources(), &self.around.trees) > 0.0
    }

    /// Where the neighbours stand with each own block that `counts`.
    pub fn in_flight(
        &self,
        now: Time,
        counts: impl Fn(&Transfer<B>) -> bool,
    ) -> impl Iterator<Item = InFlight> {
        let counted = self.transfers.iter().filter(move |transfer| counts(transfer));
        counted.map(move |transfer| transfer.in_flight(now, &self.around))
    }

    /// The same for those that some neighbour may lack, which is far quicker on a fast chain.
    pub fn spreading(&self, now: Time) -> impl Iterator<Item = InFlight> {
        self.transfers.spreading(now, &self.around)
    }

    /// Whether some neighbour has yet to report the whole of an own block.
    pub fn may_be_lacked(&self, transfer: &Transfer<B>) -> bool {
        transfer.may_be_lacked(&self.around)
    }

    /// Whether an own block is still in flight.
    pub fn is_in_flight(&self, now: Time, transfer: &Transfer<B>) -> bool {
        transfer.in_flight(now, &self.around).lacking > 0
    }
}
