//! The file `segments`: the longest beginning that this node has signed of each block that it has not finished.
//!
//! The file has its slots twice, in different pages, so that one bad sector loses nothing. Numbers are little-endian.
//!
//! ```text
//! checksum 32 | height 8 | length of the beginning 4 | length of the header 2 | signed header | zeros
//! ```
//!
//! Invariants:
//! - A segment is synced here before it is sent.
//! - A write goes to a slot that nothing relies on. Its copies are synced in turn, so a loss of power tears only one.
//! - A free slot has height 0 and a checksum, and the log says that the file exists before a segment leaves. So any
//!   loss shows, and makes the directory [outdated](Start::is_outdated).
//! - A segment counts until the ledger has a block at its height, or the floor has passed it. A full file also gives
//!   up its lowest if the node's own key has signed a later block, since no start signs below that.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::{io, slice};

use bytes::{Buf, BufMut, Bytes};
use tracing::error;

use super::lookup::{Lookup, unreadable};
use super::record::{Fact, SLOT, Segment, Start};
use super::{Ledger, Store, Writable};

const SEGMENTS: &str = "segments";
const SLOTS: usize = 64;
const COPY_LEN: usize = SLOTS * SLOT;

#[derive(Default)]
pub(super) struct Segments {
    /// The longest segment of each height, with its slot.
    longest: BTreeMap<u64, (usize, Segment)>,
    /// Open only while the file is known to be durable, and to hold all of `longest`.
    file: Option<Box<dyn Writable>>,
}

impl Ledger {
    /// Whether a block could still be signed at this height, as far as the log knows.
    pub fn is_unsigned(&self, height: u64) -> bool {
        height > self.floor() && self.own(height).is_none()
    }
}

impl Store {
    /// Makes a segment that this node has signed durable. Only then may it be sent. After an error, a restart may find it.
    pub fn sign_segment(&self, segment: &Segment) -> io::Result<()> {
        let refusal = |why| Err(io::Error::new(io::ErrorKind::AlreadyExists, why));
        let Segments { longest, file } = &mut *self.segments.lock();
        // A log in doubt may hold a block for the height. And an earlier release would ignore a new file, so the log's
        // label must shut that release out first.
        if file.is_none() || self.log_in_doubt.load(Ordering::SeqCst) {
            self.make_room(&mut self.log.lock())?;
        }
        longest.retain(|&height, _| self.ledger().is_unsigned(height));
        while longest.len() + usize::from(!longest.contains_key(&segment.height)) >= SLOTS
            && let Some(lowest) = longest.first_entry()
            && *lowest.key() < segment.height.min(self.signed_last())
        {
            lowest.remove();
        }
        let known = longest.get(&segment.height);
        if !self.ledger().is_unsigned(segment.height)
            || known.is_some_and(|(_, known)| known.len >= segment.len)
        {
            return refusal("as much of a block has been signed for this height before");
        }
        let is_free = |slot: &usize| longest.values().all(|(taken, _)| taken != slot);
        // One slot stays free, so that a stream that has begun can go on.
        let has_room = known.is_some() || longest.len() + 1 < SLOTS;
        let Some(slot) = (0..SLOTS).find(is_free).filter(|_| has_room) else {
            return refusal("too many streams have broken off at heights that are still open");
        };
        let record = segment.to_bytes(&self.owner)?;
        let open = file.take().map_or_else(|| self.rewrite_segments(longest), Ok)?;
        if !self.ledger().has_streamed() {
            self.commit(|staged| staged.push(Fact::Streamed))?;
        }
        for copy in [0, COPY_LEN] {
            open.write_at(copy + slot * SLOT, &record)?;
            open.sync()?;
        }
        *file = Some(open);
        longest.insert(segment.height, (slot, segment.clone()));
        Ok(())
    }

    /// The height of this node's highest block, or 0. A remote signer's does not count, since a roster can strike that out.
    fn signed_last(&self) -> u64 {
        let key = self.log.lock().label().key;
        self.ledger()
            .highest(&key)
            .filter(|header| header.signer().is_none())
            .map_or(0, |header| header.height)
    }

    /// After a kill or a failed sync, what can be read of the old file may not be durable.
    fn rewrite_segments(
        &self,
        longest: &BTreeMap<u64, (usize, Segment)>,
    ) -> io::Result<Box<dyn Writable>> {
        let free = Segment { height: 0, len: 0, signed: Bytes::new() };
        let mut copy = free.to_bytes(&self.owner)?.repeat(SLOTS);
        for (slot, segment) in longest.values() {
            copy[slot * SLOT..][..SLOT].copy_from_slice(&segment.to_bytes(&self.owner)?);
        }
        self.disk.replace(SEGMENTS, &copy.repeat(2))?;
        self.record_write(SEGMENTS, self.disk.sync_dir(""))?;
        self.disk.open(SEGMENTS)
    }

    /// The segments that still count, by height. It is an error if a part that cannot be read may hold one.
    pub(super) fn recover_segments(&self) -> io::Result<Vec<Segment>> {
        let (mut copies, mut failure) = (Vec::<Vec<u8>>::new(), None);
        // Up to format 9 the log did not tell of the file, and free slots were zeros.
        let has_streamed = self.ledger().has_streamed();
        for copy in [0..COPY_LEN, COPY_LEN..2 * COPY_LEN] {
            match self.disk.read_parts(SEGMENTS, slice::from_ref(&copy)).into() {
                Lookup::Found(bytes) => copies.push(bytes),
                Lookup::Absent if has_streamed => {}
                Lookup::Absent => return Ok(Vec::new()),
                Lookup::Damaged(_) => {}
                Lookup::Unknown(error) => failure = Some(error),
            }
        }
        let is_sound = |slot: usize| {
            let mut both = copies.iter().filter_map(|copy| copy.chunks(SLOT).nth(slot));
            both.any(|bytes| {
                !has_streamed && bytes == [0; SLOT] || Segment::parse(bytes, &self.owner).is_some()
            })
        };
        let is_whole = (0..SLOTS).all(is_sound);
        if let Some(error) = failure.filter(|_| !is_whole) {
            return Err(unreadable(SEGMENTS, &error));
        }
        let longest = &mut self.segments.lock().longest;
        for (slot, bytes) in copies.iter().flat_map(|copy| copy.chunks(SLOT).enumerate()) {
            if let Some(segment) = Segment::parse(bytes, &self.owner)
                && self.ledger().is_unsigned(segment.height)
                && longest.get(&segment.height).is_none_or(|(_, known)| known.len < segment.len)
            {
                longest.insert(segment.height, (slot, segment));
            }
        }
        if !is_whole {
            error!(
                "the file `segments` is missing or damaged, so this node may have forgotten a stream that it has signed"
            );
            let key = self.log.lock().label().key;
            let start = Start { is_outdated: true, ..self.ledger().start(&key) };
            self.commit(|staged| staged.push(Fact::Started(start)))?;
            // If this fails, the next start finds the loss again.
            let _ = self.rewrite_segments(longest);
        }
        Ok(longest.values().map(|(_, segment)| segment.clone()).collect())
    }
}

impl Segment {
    fn to_bytes(&self, owner: &[u8; 32]) -> io::Result<Vec<u8>> {
        let mut body = Vec::with_capacity(SLOT);
        body.put_u64_le(self.height);
        body.put_u32_le(self.len as u32);
        body.put_u16_le(self.signed.len() as u16);
        body.put_slice(&self.signed);
        if body.len() > SLOT - 32 {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the header is too long"));
        }
        body.resize(SLOT - 32, 0);
        Ok([blake3::keyed_hash(owner, &body).as_bytes(), &body[..]].concat())
    }

    fn parse(slot: &[u8], owner: &[u8; 32]) -> Option<Segment> {
        let (checksum, mut body) = slot.split_first_chunk::<32>()?;
        (blake3::keyed_hash(owner, body) == *checksum).then_some(())?;
        let (height, len) = (body.try_get_u64_le().ok()?, body.try_get_u32_le().ok()? as usize);
        let header_len = body.try_get_u16_le().ok()?.into();
        Some(Segment { height, len, signed: Bytes::copy_from_slice(body.get(..header_len)?) })
    }
}
