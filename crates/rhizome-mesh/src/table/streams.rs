//! The streams that this node carries. A stream is an unlisted entry under its newest segment, until its last header
//! is listed in the usual way. So no inventory, poll or receipt knows of it, and it holds no height.
//!
//! Invariants:
//! - A height has at most one stream, and none once it has a listed header.
//! - A producer gets one stream at a height, or it could fill the lines for ever without using the height up.
//! - The host is told to discard a stream's chunks before it gets another block's at that height.

use std::time::Duration;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::multicast::Multicast;
use rhizome_multicast::time::LIVE_FOR;
use rhizome_multicast::transfers::Transfers;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::Height;

use super::{Change, Entry, Table, key_of, keys};
use crate::event::{Beginning, Event};

/// A producer signs no segment for a stream that began to leave longer ago than this.
pub(crate) const MAX_STREAM_AGE: Duration = Duration::from_secs(15);
/// The most streams of one producer. An honest one sends one at a time, but may have broken off the last.
const MAX_STREAMS: usize = 3;
/// So many streams that have broken off are remembered. The lowest are forgotten first.
const MAX_BROKEN: usize = 4096;

impl Table {
    /// The entry of the stream at a height.
    pub fn stream(&self, height: Height) -> Option<&Entry> {
        let mut entries = self.entries.range(keys(height..=height)).map(|(_, entry)| entry);
        entries.find(|entry| entry.header.is_segment())
    }

    /// Whether a segment would open a stream, or continue one.
    pub fn has_use_for(&self, segment: &SignedHeader, is_live: bool) -> bool {
        match self.stream(segment.height()) {
            Some(stream) => segment.continues(&stream.header),
            None => {
                is_live
                    && self.lacks(segment.height())
                    && !self.broken.contains_key(&(segment.height(), segment.fields().producer))
                    && self.crowded_out_by(segment).is_none_or(|lowest| lowest < segment.height())
            }
        }
    }

    /// The lowest stream of a segment's producer, if that may have no more.
    fn crowded_out_by(&self, segment: &SignedHeader) -> Option<Height> {
        let streams = self.entries.working().map(|entry| entry.header.fields());
        let streams =
            streams.filter(|it| it.is_segment() && it.producer == segment.fields().producer);
        Some(streams.rev().nth(MAX_STREAMS - 1)?.height)
    }

    /// Takes in another node's segment, which the gate admits and the table [has a use for](Self::has_use_for).
    pub fn follow_segment<B: Backend>(
        &mut self,
        now: Time,
        segment: SignedHeader,
        born: Option<Time>,
        multicast: &mut Multicast<B>,
    ) {
        if self.stream(segment.height()).is_some() {
            self.grow(now, &segment, multicast);
        } else if let Some((born, generators)) =
            born.zip(segment.fields().generators_in(&self.roster))
        {
            let generators = Bytes::copy_from_slice(generators);
            if let Some(lowest) = self.crowded_out_by(&segment) {
                self.close_stream(now, lowest, multicast);
            }
            let id = self.open(now, segment, generators, multicast);
            self.changes.extend([Change::Live(id, born), Change::Grown(id)]);
        }
    }

    /// Lets the stream at a signed header's height go on under that header, if it continues the stream.
    pub fn grow<B: Backend>(
        &mut self,
        now: Time,
        header: &SignedHeader,
        multicast: &mut Multicast<B>,
    ) -> Option<BlockId> {
        let stream = self.stream(header.height())?;
        let (key, id) = (key_of(&stream.header), stream.attempt()?.id);
        // A header that is sought by hash may be signed by anybody, in the producer's name.
        if !self.fits(header) {
            return None;
        }
        let has_own_entry = !header.is_segment() && self.entries.contains_key(&key_of(header));
        if !header.continues(&stream.header) || has_own_entry {
            return None;
        }
        let distance = self.position.distance(id.height);
        multicast.grow(now, id, header.clone(), distance);
        let Entry { header: last, state, mut segments, .. } = self.entries.remove(&key)?;
        segments.push(last);
        let segments = if header.is_segment() { segments } else { Vec::new() };
        self.entries.insert(
            key_of(header),
            Entry {
                state,
                segments,
                was_missed: false,
                was_seen_born: true,
                ..Entry::new(now, header.clone())
            },
        );
        self.changes.push_back(Change::Grown(id));
        Some(id)
    }

    /// Lists a block that this node has saved, if its stream is still here to grow into it.
    pub fn finish_own<B: Backend>(
        &mut self,
        now: Time,
        header: &SignedHeader,
        multicast: &mut Multicast<B>,
    ) -> Option<BlockId> {
        self.grow(now, header, multicast).inspect(|_| self.want(now, key_of(header), multicast))
    }

    /// Ends the stream at a height, if there is one.
    pub fn close_stream<B: Backend>(
        &mut self,
        now: Time,
        height: Height,
        multicast: &mut Multicast<B>,
    ) {
        if let Some(attempt) = self.stream(height).and_then(Entry::attempt) {
            self.close(now, attempt.id, multicast);
        }
    }

    /// Takes no further stream of a segment's producer at its height. The block there inherits these `peers`.
    pub fn bar_stream(&mut self, segment: &SignedHeader, peers: Vec<PeerId>) {
        if self.broken.len() == MAX_BROKEN {
            self.broken.pop_first();
        }
        self.broken.insert((segment.height(), segment.fields().producer), peers);
    }

    /// Records that a stream has ended before its last header.
    pub(super) fn record_broken(&mut self, Entry { header: segment, former_peers, .. }: Entry) {
        self.bar_stream(&segment, former_peers);
        if !self.is_own(&segment) {
            self.changes.push_back(Change::Event(Event::Discard { height: segment.height() }));
        }
    }

    /// The longest segment at a height whose generations are all decoded.
    pub fn beginning<B: Backend>(
        &self,
        height: Height,
        transfers: &Transfers<B>,
    ) -> Option<Beginning> {
        let stream = self.stream(height)?;
        let block = stream.block(transfers)?;
        let decoded = block.first_chunks();
        let (count, sources) =
            (decoded.clone().count(), |it: &SignedHeader| it.fields().geometry.sources());
        let segment =
            stream.segments.iter().chain([&stream.header]).rfind(|it| sources(it) <= count)?;
        let chunks = decoded.take(sources(segment)).cloned().collect();
        Some(Beginning { attempt: block.id().attempt, segment: segment.clone(), chunks })
    }
}

/// Whether a stream that opened and last made progress at these times has broken off. Its producer gives up sooner.
pub(super) fn has_broken_off(now: Time, opened_at: Time, progress_at: Time) -> bool {
    now - progress_at >= LIVE_FOR || now - opened_at >= MAX_STREAM_AGE + LIVE_FOR
}
