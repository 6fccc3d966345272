//! This node's own streams: which segments it signs, and what those bind it to.
//!
//! A stream only gives a block a head start. The block is published as usual once it is whole, and goes
//! whole if its stream has ended by then.
//!
//! Invariants:
//! - Only one stream is leaving at a time, and only one of its segments is being signed or saved.
//! - A segment is signed only once a further byte is here, and never on a second try at a height.
//! - The newest segment of a height is remembered until the height is closed or its block is saved.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rhizome_codec::Geometry;
use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::Job;
use rhizome_overlay::Identity;
use rhizome_wire::header::{Header, SignedHeader, Stream};
use rhizome_wire::names::Height;

use crate::report::PublishError;
use crate::table::MAX_STREAM_AGE;

/// The most heights above this node's newest block that have a segment of its own. Further streams go whole.
pub const MAX_BEGUN: usize = 32;
const MAX_OPEN: usize = 16;
/// A stream ends when it has had no new segment for this long. Relays wait twice as long.
const STALLED_AFTER: Duration = Duration::from_secs(2);

/// One try at streaming a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    height: Height,
    nonce: [u8; 8],
}

impl StreamId {
    /// The block's height.
    pub fn height(&self) -> Height {
        self.height
    }
}

/// What a stream's next segments are made from.
#[derive(Default)]
struct Supply {
    note: Bytes,
    /// The bytes that no segment covers yet.
    parts: VecDeque<Bytes>,
    /// How many bytes have come in all.
    len: usize,
}

/// The stream that has the uplink.
struct Leaving {
    id: StreamId,
    /// The chunks that its segments cover.
    chunks: Vec<Bytes>,
    /// It has had those chunks. A worker has it while it signs.
    hasher: Option<Box<blake3::Hasher>>,
    is_saving: bool,
    began_at: Time,
    grew_at: Time,
    /// The whole block, while the disk saves it.
    last: Option<(SignedHeader, Bytes)>,
}

pub(crate) struct Streams {
    nonces: blake3::OutputReader,
    /// A stream that will get no further segment has no supply.
    open: BTreeMap<StreamId, Option<Supply>>,
    leaving: Option<Leaving>,
    begun: BTreeMap<Height, SignedHeader>,
}

impl Streams {
    pub fn new(seed: &[u8; 32], segments: &[Bytes]) -> Self {
        let segments = segments.iter().filter_map(|bytes| SignedHeader::parse_any(bytes).ok());
        let nonces = blake3::Hasher::new_derive_key("rhizome 1 nonces").update(seed).finalize_xof();
        let mut streams =
            Streams { nonces, open: BTreeMap::new(), leaving: None, begun: BTreeMap::new() };
        segments.for_each(|segment| streams.recall(segment));
        streams
    }

    /// Takes in a segment that this node has signed.
    pub fn recall(&mut self, segment: SignedHeader) {
        if self.is_news(&segment) {
            self.begun.insert(segment.height(), segment);
        }
    }

    /// Whether a segment reaches further than any that this node knows it has signed at that height.
    pub fn is_news(&self, segment: &SignedHeader) -> bool {
        self.begun(segment.height()).is_none_or(|known| known.block_len() < segment.block_len())
    }

    pub fn begun(&self, height: Height) -> Option<&SignedHeader> {
        self.begun.get(&height)
    }

    pub fn open(&mut self, height: Height, note: Bytes) -> Result<StreamId, PublishError> {
        if self.open.keys().any(|id| id.height == height) {
            return Err(PublishError::InProgress);
        } else if self.open.len() >= MAX_OPEN {
            return Err(PublishError::Busy);
        }
        let mut id = StreamId { height, nonce: [0; 8] };
        self.nonces.fill(&mut id.nonce);
        self.open.insert(id, Some(Supply { note, ..Supply::default() }));
        Ok(id)
    }

    pub fn append(&mut self, id: StreamId, bytes: Bytes, len: usize) {
        if let Some(Some(supply)) = self.open.get_mut(&id) {
            supply.len += len;
            supply.parts.push_back(bytes);
        }
    }

    /// Forgets a stream, unless its block has been accepted. Returns whether it was leaving.
    pub fn abort(&mut self, id: StreamId) -> bool {
        self.open.remove(&id).is_some()
            && self.leaving.take_if(|leaving| leaving.id == id).is_some()
    }

    /// The block of a height has been accepted, so no further segment is signed there.
    pub fn handle_accepted(&mut self, height: Height) {
        self.open.retain(|id, _| id.height != height);
    }

    /// The height of the stream that is leaving.
    pub fn leaving(&self) -> Option<Height> {
        Some(self.leaving.as_ref()?.id.height)
    }

    /// The newest segment of the stream that is leaving at a height.
    pub fn newest(&self, height: Height) -> Option<&SignedHeader> {
        let nonce = self.leaving.as_ref()?.id.nonce;
        self.begun(height).filter(|it| it.fields().stream.is_some_and(|it| it.nonce == nonce))
    }

    /// The streams that have the bytes for a further segment, with that segment's note and length. The client has
    /// gone on from the beginnings below the block that it `signed_last`.
    pub fn due(
        &self,
        width_at: impl Fn(Height) -> usize,
        signed_last: impl Fn() -> Height,
    ) -> impl Iterator<Item = (StreamId, Bytes, usize)> {
        let has_room = move || {
            self.begun.len() < MAX_BEGUN || self.begun.range(signed_last()..).count() < MAX_BEGUN
        };
        self.open.iter().filter_map(move |(&id, supply)| {
            let signed = match &self.leaving {
                Some(it) if it.id == id && it.hasher.is_some() && !it.is_saving => it.chunks.len(),
                None if self.begun(id.height).is_none() && has_room() => 0,
                _ => return None,
            };
            let (supply, each) = (
                supply.as_ref()?,
                Geometry::new(1, width_at(id.height)).ok()?.streamed().source_len(),
            );
            let count = supply.len.saturating_sub(1) / each / Stream::GROUP * Stream::GROUP;
            (count > signed).then(|| (id, supply.note.clone(), count * each))
        })
    }

    /// The job that signs a segment which is [due](Self::due), given the draft for a block of its length, and
    /// for how long the segment fills the uplink.
    pub fn sign<B: Backend>(
        &mut self,
        now: Time,
        id: StreamId,
        draft: Header,
        identity: &Identity,
    ) -> Option<(Job<B>, Duration)> {
        let geometry = draft.geometry.with_parity(0).ok()?.streamed();
        let hub = self.newest(id.height).map_or(draft.hub, |newest| newest.fields().hub);
        let stream = Some(Stream { nonce: id.nonce, is_open: true });
        let header = Header { geometry, hub, stream, previous: id.height.below(), ..draft };
        // An outside signer has no bytes, so it could not tell whether a block bears a segment out.
        if header.signer.is_some() || !header.has_room_for_note() {
            return None;
        }
        let supply = self.open.get_mut(&id)?.as_mut()?;
        let leaving = self.leaving.get_or_insert_with(|| {
            let (chunks, hasher) = (Vec::new(), Some(Box::default()));
            Leaving {
                id,
                chunks,
                hasher,
                is_saving: false,
                began_at: now,
                grew_at: now,
                last: None,
            }
        });
        let (hasher, added) = (leaving.hasher.take()?, leaving.chunks.len()..geometry.sources());
        let chunks =
            Vec::from_iter(added.map(|index| B::take_chunk(&mut supply.parts, geometry, index)));
        leaving.chunks.extend_from_slice(&chunks);
        let sending_time = header.pace * chunks.len() as u32;
        Some((Job::sign_segment(now, identity.clone(), header, (hasher, chunks)), sending_time))
    }

    /// A worker has signed a segment. Returns whether to save it. If not, nobody ever sees it.
    pub fn handle_signed(&mut self, segment: &SignedHeader, hasher: Box<blake3::Hasher>) -> bool {
        let nonce = segment.fields().stream.map(|stream| stream.nonce);
        let is_consistent = self.begun(segment.height()).is_none_or(|last| segment.continues(last));
        let Some(leaving) = self.leaving.as_mut().filter(|leaving| {
            is_consistent && Some(leaving.id.nonce) == nonce && self.open.contains_key(&leaving.id)
        }) else {
            return false;
        };
        (leaving.hasher, leaving.is_saving) = (Some(hasher), true);
        self.recall(segment.clone());
        true
    }

    /// The disk has answered for a segment. Returns the segment and all its chunks, if its stream goes on.
    pub fn handle_saved(
        &mut self,
        now: Time,
        height: Height,
    ) -> Option<(SignedHeader, Vec<Bytes>)> {
        let segment = self.newest(height)?.clone();
        let leaving = self.leaving.as_mut().filter(|leaving| leaving.is_saving)?;
        (leaving.is_saving, leaving.grew_at) = (false, now);
        Some((segment, leaving.chunks.clone()))
    }

    /// Keeps a signed block while the disk saves it, if it continues the stream that is leaving. Returns whether it does.
    pub fn hold_last(&mut self, header: &SignedHeader, bytes: &Bytes) -> bool {
        let continues = self.newest(header.height()).is_some_and(|newest| header.continues(newest));
        let leaving = self.leaving.as_mut().filter(|_| continues);
        leaving.map(|leaving| leaving.last = Some((header.clone(), bytes.clone()))).is_some()
    }

    /// The publishing of a height's block is over. Returns the block if it was [held](Self::hold_last).
    pub fn finish(&mut self, height: Height, is_saved: bool) -> Option<(SignedHeader, Bytes)> {
        if is_saved {
            self.begun.remove(&height);
        }
        self.leaving.take_if(|leaving| leaving.id.height == height)?.last
    }

    /// Ends the stream that is leaving, so that its block goes whole. Returns its height. A stream whose block is
    /// being saved waits for that.
    pub fn give_up(&mut self) -> Option<Height> {
        let id = self.leaving.take_if(|leaving| leaving.last.is_none())?.id;
        self.open.entry(id).and_modify(|supply| *supply = None);
        Some(id.height)
    }

    /// Whether the stream that is leaving has stalled, or is too old.
    pub fn is_overdue(&self, now: Time) -> bool {
        let is_overdue =
            |it: &Leaving| now - it.grew_at >= STALLED_AFTER || now - it.began_at >= MAX_STREAM_AGE;
        self.leaving.as_ref().is_some_and(is_overdue)
    }

    pub fn prune(&mut self, floor: Height) {
        self.begun.retain(|&height, _| height > floor);
        self.open.retain(|id, _| id.height > floor);
    }
}
