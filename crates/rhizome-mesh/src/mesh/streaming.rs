//! Sending a block while it is built, and carrying such blocks of other nodes.

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::Sender;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};

use super::Mesh;
use crate::event::{Beginning, Event};
use crate::produce::StreamId;
use crate::report::PublishError;

impl<B: Backend> Mesh<B> {
    /// Begins a block whose bytes are [appended](Self::append_stream) as they are built. Then
    /// [`publish_with_note`](Self::publish_with_note) finishes it, given the whole block.
    ///
    /// Once an [`Event::Segment`] has come, the height is good only for a longer block that begins with the same bytes.
    /// Nothing leaves early on a second try, under an outside signer, or while other blocks fill the uplink.
    pub fn open_stream(
        &mut self,
        now: Time,
        height: Height,
        note: Bytes,
    ) -> Result<StreamId, PublishError> {
        self.review_streams(now);
        self.review_width();
        self.producer.draft(height, (note.clone(), 1), &self.multicast)?;
        self.check_leader(height)?;
        self.producer.check_height(height, &self.table)?;
        self.producer.streams.open(height, note)
    }

    /// Takes a stream's next bytes. [`Event::Segment`] may follow.
    pub fn append_stream(&mut self, now: Time, id: StreamId, bytes: Bytes) {
        self.review_streams(now);
        let len = B::block_len(&bytes);
        self.producer.streams.append(id, bytes, len);
    }

    /// Ends a stream. This does nothing once its block has been accepted.
    pub fn abort_stream(&mut self, now: Time, id: StreamId) {
        if self.producer.streams.abort(id) {
            self.close_own_stream(now, id.height());
        }
    }

    /// The newest segment that this node has signed at a height where it has saved no block.
    pub fn begun(&self, height: Height) -> Option<&SignedHeader> {
        self.producer.streams.begun(height)
    }

    /// What is here of a block that is still being built, as far as a segment vouches for it.
    pub fn beginning(&self, height: Height) -> Option<Beginning> {
        self.table.beginning(height, self.multicast.transfers())
    }

    /// The disk's answer to [`Event::Segment`]. After a failure the block goes whole.
    pub fn handle_segment_saved(&mut self, now: Time, height: Height, saved: bool) {
        let Some((segment, chunks)) = self.producer.streams.handle_saved(now, height) else {
            return;
        };
        let id = if !saved || !self.table.has_use_for(&segment, true) {
            None
        } else if self.table.stream(height).is_some() {
            self.table.grow(now, &segment, &mut self.multicast)
        } else {
            self.open_own(now, segment, Bytes::new()).inspect(|&id| self.go_live(now, id, now))
        };
        match id.filter(|&id| self.multicast.transfers().find(id).is_some()) {
            Some(id) => self.multicast.produce_segment(id, chunks),
            None => self.give_stream_up(now),
        }
        self.follow_table(now);
        self.commit_ahead(now);
    }

    /// The publishing of a height's block is over. If it was saved and continues a stream, that goes on as the block.
    pub(super) fn finish_stream(&mut self, now: Time, height: Height, saved: bool) {
        let was_leaving = self.producer.streams.leaving() == Some(height);
        if let Some((header, bytes)) = self.producer.streams.finish(height, saved).filter(|_| saved)
        {
            let (interval, grown) = (
                self.table.block_interval(),
                self.table.finish_own(now, &header, &mut self.multicast),
            );
            match grown.filter(|&id| self.multicast.transfers().find(id).is_some()) {
                Some(id) => self.multicast.produce_last(id, bytes, interval),
                None => _ = self.open_own(now, header, bytes),
            }
            self.commit_ahead(now);
        } else if was_leaving {
            self.close_own_stream(now, height);
        }
    }

    /// Drops a block unseen that was to be published.
    pub(super) fn overtaken(&mut self, now: Time, by: BlockName) {
        self.producer.handle_saved(by.height);
        self.finish_stream(now, by.height, false);
        self.events.push_back(Event::Overtaken { by });
    }

    pub(super) fn review_streams(&mut self, now: Time) {
        let streams = &mut self.producer.streams;
        streams.prune(self.table.floor());
        if streams.is_overdue(now) || streams.leaving().is_some_and(|it| !self.table.lacks(it)) {
            self.give_stream_up(now);
        }
    }

    fn give_stream_up(&mut self, now: Time) {
        if let Some(height) = self.producer.streams.give_up() {
            self.close_own_stream(now, height);
        }
    }

    fn close_own_stream(&mut self, now: Time, height: Height) {
        if self.table.stream(height).is_some_and(|stream| self.table.is_own(&stream.header)) {
            self.table.close_stream(now, height, &mut self.multicast);
            self.producer.handle_broken(now);
            self.follow_table(now);
        }
    }

    /// Takes in a neighbour's segment. It never waits in the gate, since the next one stands for it.
    pub(super) fn handle_segment(
        &mut self,
        now: Time,
        from: Sender,
        segment: SignedHeader,
        born: Option<Time>,
    ) {
        let is_of_use = self.has_use_for(&segment, born);
        let known = self.multicast.transfers().addressed(segment.height(), segment.tag());
        let is_taken = is_of_use
            || known.is_some_and(|id| self.multicast.acknowledge_header(now, id, from.slot));
        if !is_taken {
            self.multicast.links().decline(now, from.slot, &segment);
        } else if is_of_use {
            self.gate.verify(from.id, segment, born, &mut self.multicast);
        }
    }

    /// Takes in a segment whose signature holds.
    pub(super) fn handle_signed_segment(
        &mut self,
        now: Time,
        from: PeerId,
        segment: SignedHeader,
        born: Option<Time>,
    ) {
        if !self.has_use_for(&segment, born) {
            return;
        }
        let Mesh { table, multicast, .. } = self;
        if table.is_own(&segment) {
            // This node has lost its disk since.
            self.producer.streams.recall(segment);
        } else if table.stream(segment.height()).is_some() || self.gate.admits(&segment, table) {
            table.follow_segment(now, segment, born, multicast);
            self.follow_table(now);
        } else {
            table.bar_stream(&segment, Vec::new());
            if let Some(slot) = multicast.neighbours().slot_of(from) {
                multicast.links().decline(now, slot, &segment);
            }
        }
    }

    /// Whether a segment is worth the check of its signature. It never is again once that has held.
    fn has_use_for(&self, segment: &SignedHeader, born: Option<Time>) -> bool {
        let (table, height) = (&self.table, segment.height());
        let is_news = if table.is_own(segment) {
            table.lacks(height) && self.producer.streams.is_news(segment)
        } else {
            table.has_use_for(segment, born.is_some())
                && !self.producer.is_signing(height)
                && (table.stream(height).is_some() || self.gate.may_stream(segment, table))
        };
        is_news && table.fits(segment)
    }
}
