//! Datagrams that the packet thread has decided on, and that any thread can mix, seal and send.
//!
//! The decision takes only coefficients and packet numbers, so the packet thread touches no payload.
//!
//! Invariant: a [`Mix`] holds only a decoded chunk or verified rows.

use std::sync::Arc;

use bytes::Bytes;
use rhizome_codec::{Combination, payload_len};
use rhizome_link::Reservation;

use crate::backend::{Backend, Shape};
use crate::run_buffer;
use crate::uplink::{Outgoing, Transmit};

/// The datagrams of one send. They are already paced, and counted as sent.
pub struct Parcel<B: Backend> {
    /// Where they go, and their size once they are sealed.
    pub transmit: Transmit,
    pub(crate) content: Content<B>,
}

pub(crate) enum Content<B: Backend> {
    Sealed(Vec<u8>),
    Unsealed(Unmixed<B>, Reservation),
}

/// Bulk frames, which are bare if there are `mixes`.
pub(crate) struct Unmixed<B: Backend> {
    pub outgoing: Outgoing,
    pub mixes: Vec<Mix<B>>,
}

/// The payloads of a run, yet to be made.
pub struct Mix<B: Backend> {
    pub(crate) source: Source<B>,
    pub(crate) shape: Shape,
    pub(crate) drawn: Vec<Combination>,
}

pub(crate) enum Source<B: Backend> {
    Chunk(Bytes),
    Rows(Arc<B::Recoder>),
}

impl<B: Backend> Parcel<B> {
    /// How many datagrams it has.
    pub fn datagrams(&self) -> usize {
        match &self.content {
            Content::Sealed(bytes) => bytes.len().div_ceil(self.transmit.segment_size),
            Content::Unsealed(unmixed, _) => unmixed.outgoing.count(),
        }
    }

    /// Replaces the contents of `out` with the datagrams.
    pub fn finish(self, out: &mut Vec<u8>) -> Transmit {
        out.clear();
        match self.content {
            Content::Sealed(bytes) => out.extend_from_slice(&bytes),
            Content::Unsealed(unmixed, mut reservation) => {
                let Outgoing { frames, frame_len, .. } = unmixed.mix();
                frames.chunks(frame_len).for_each(|frame| reservation.seal(frame, out));
                run_buffer::give_back(frames);
            }
        }
        self.transmit
    }
}

impl<B: Backend> Unmixed<B> {
    /// The bytes that each frame still lacks.
    pub fn lacking(&self) -> usize {
        let written = |shape: Shape| payload_len(shape.width) - B::omitted_from_piece(shape);
        self.mixes.first().map_or(0, |mix| written(mix.shape))
    }

    /// The whole frames.
    pub fn mix(self) -> Outgoing {
        let (lacking, Unmixed { outgoing: bare, mixes }) = (self.lacking(), self);
        if mixes.is_empty() {
            return bare;
        }
        let frame_len = bare.frame_len + lacking;
        let mut frames = run_buffer::take(bare.count() * frame_len);
        let places = frames.chunks_mut(frame_len).zip(bare.frames.chunks(bare.frame_len));
        let mut payloads = places.map(|(frame, front)| {
            let (head, payload) = frame.split_at_mut(front.len());
            head.copy_from_slice(front);
            payload
        });
        for Mix { source, shape, drawn } in mixes {
            let payloads = &mut Vec::from_iter(payloads.by_ref().take(drawn.len()));
            match source {
                Source::Chunk(chunk) => B::encode_chunk(&chunk, shape, &drawn, payloads),
                Source::Rows(rows) => B::recode(&rows, &drawn, payloads),
            }
        }
        Outgoing { frames, frame_len, omitted: bare.omitted - lacking, ..bare }
    }
}
