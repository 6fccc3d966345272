//! What a producer signs about a whole block.

use std::num::NonZeroU16;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use rhizome_codec::{Format, Geometry, POINT_BYTES};
use rhizome_link::PeerId;
use rhizome_overlay::{Identity, PublicKey, Roster, Signatures};

use crate::names::{BlockHash, BlockName, Height};
use crate::wire::{Malformed, Tag, take};

/// The bytes of a header's fixed fields. Any hub's key, any signer's key and the note follow them, and then the
/// signature.
const BODY_BYTES: usize = 32 + 32 + 8 + 8 + 4 + 2 + 1 + 4 + 32 + 32 + 2;

/// The flag in the width's field that says that the block's manifests come in groups.
const HAS_GROUPS: u16 = 0x8000;
/// The flag in the same field that says that the header names a signer.
const HAS_SIGNER: u16 = 0x1000;
/// The flag that says that the header names a [`Stream`].
const IS_STREAMED: u16 = 0x2000;
/// The flag of [`Stream::is_open`].
const IS_OPEN: u16 = 0x4000;
/// The bits of the same field that hold the format's number, less one.
const FORMAT: u16 = 0x0e00;

/// A block's header, before signing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// The network that the block is for.
    pub network: [u8; 32],
    /// The producer's Ed25519 key.
    pub producer: PublicKey,
    /// The key that signs this header, if not the producer's own. Only a roster can say that it speaks for the producer.
    pub signer: Option<PublicKey>,
    /// The block's height.
    pub height: Height,
    /// The highest height below this one that may have a block, or 0. A sole producer names its own
    /// last block, and thereby says that the heights in between have none.
    pub previous: Height,
    /// The block's length and how it is cut up.
    pub geometry: Geometry,
    /// How long the producer expects to take to send each generation. Lateness is judged by it.
    pub pace: Duration,
    /// The hash of the generators that the commitments use.
    pub generators: [u8; 32],
    /// BLAKE3 of the block's bytes.
    pub hash: BlockHash,
    /// Whose trees the block goes down, if not its producer's.
    pub hub: Option<Hub>,
    /// Up to [`MAX_NOTE`](Self::MAX_NOTE) bytes for the hosts' judges, such as a proof
    /// that the producer has been elected.
    pub note: Bytes,
    /// Set if the block began to leave before its last byte was there.
    pub stream: Option<Stream>,
}

/// What ties the headers of a streamed block together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stream {
    /// Drawn for each try. Whoever chooses a block's bytes cannot predict what its manifests are bound to.
    pub nonce: [u8; 8],
    /// More follows, so the header is a *segment*. Its length and hash are those of the block's first bytes.
    pub is_open: bool,
}

impl Stream {
    /// A stream's manifests are signed in groups of this many generations, and a segment ends with a group.
    pub const GROUP: usize = 8;
}

/// A producer whose trees another one borrows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hub {
    /// The hub's Ed25519 key.
    pub key: PublicKey,
    /// How many milliseconds a generation should take to climb to it.
    pub climb_ms: NonZeroU16,
}

impl Header {
    /// The longest note. A VRF proof takes 80 bytes, and a BLS signature 96.
    pub const MAX_NOTE: usize = 128;

    /// Whether the note fits. A header with both a hub and a signer has 32 bytes less for it, so that no header outgrows
    /// a record of a node's log. A stream's nonce takes room too.
    pub fn has_room_for_note(&self) -> bool {
        let keys = usize::from(self.hub.is_some()) + usize::from(self.signer.is_some());
        let beside = 32 * keys + self.stream.map_or(0, |stream| stream.nonce.len());
        self.note.len() + beside.saturating_sub(32) <= Self::MAX_NOTE
    }

    /// Whether the header is of a block's first bytes only.
    pub fn is_segment(&self) -> bool {
        self.stream.is_some_and(|stream| stream.is_open)
    }

    /// What all headers of one stream share.
    fn stream_digest(&self) -> Option<[u8; 32]> {
        let (nonce, height) = (self.stream?.nonce, self.height.0.to_be_bytes());
        let mut shared =
            [&self.network[..], &self.producer.0, &height, &self.generators, &nonce].concat();
        // A piece of one format must never be bound to a manifest of another, where it would look forged. The
        // first format adds nothing, because stored streams have it.
        let format = self.geometry.format();
        shared.extend((format != Format::Dense).then_some(format.number()));
        Some(blake3::derive_key("rhizome 1 stream", &shared))
    }

    /// The producer's id, unless the roster has none or the header is signed by a key that does not speak for the producer.
    pub fn producer_in(&self, roster: &Roster) -> Option<PeerId> {
        roster
            .id(&self.producer)
            .filter(|_| self.signer.is_none() || self.has_listed_signer(roster))
    }

    /// Whether the header names the very signer, or none, that the roster has for its producer and height.
    pub fn has_listed_signer(&self, roster: &Roster) -> bool {
        let producer = roster.id(&self.producer).map(|id| roster.member(id));
        producer.is_some_and(|producer| producer.signer_at(self.height.0) == self.signer)
    }

    /// The hash by which a header of this `width` names a producer's generators. It takes as many as a piece has elements.
    pub fn name_generators(width: usize, generators: &[u8]) -> [u8; 32] {
        blake3::hash(&generators[..generators.len().min(width * POINT_BYTES)]).into()
    }

    /// Whether these are the generators that the header names. Verified against any others, an
    /// honest peer's pieces would look forged.
    pub fn names(&self, generators: &[u8]) -> bool {
        generators.len() == self.geometry.width() * POINT_BYTES
            && blake3::hash(generators) == self.generators
    }

    /// The generators that the header names, if the roster has them, or had them earlier.
    pub fn generators_in<'a>(&self, roster: &'a Roster) -> Option<&'a [u8]> {
        let all = roster.generators_of(&self.producer)?;
        all.get(..self.geometry.width() * POINT_BYTES).filter(|first| self.names(first))
    }

    /// The producer whose trees the block borrows, if the roster has it.
    pub fn lender(&self, roster: &Roster) -> Option<PeerId> {
        roster.find(&self.hub?.key).filter(|hub| roster.producers().contains(hub))
    }

    /// Whether a network with this roster admits the header, if its signature holds.
    pub fn fits(&self, roster: &Roster) -> bool {
        roster
            .find(&self.producer)
            .is_some_and(|producer| roster.may_produce(producer, self.height.0))
            && self.has_listed_signer(roster)
            && self.generators_in(roster).is_some()
            && self.can_travel(roster)
            && self.geometry.block_len() <= roster.max_block_size()
    }

    /// Whether a network with this roster could carry the block by hash, whoever signed it.
    pub fn can_travel(&self, roster: &Roster) -> bool {
        self.network == roster.network_id()
            && roster.carries(self.geometry)
            && self.geometry.block_len() <= roster.max_size_by_hash()
    }

    /// Signs the header, with the producer's key or the [signer](Self::signer)'s.
    pub fn sign<S: Signatures>(self, identity: &Identity) -> SignedHeader {
        let signature = S::sign(identity.signing_key(), &self.digest());
        self.with_signature(&signature)
    }

    /// Adds a signature of the [digest](Self::digest), without verifying it.
    pub fn with_signature(self, signature: &[u8; 64]) -> SignedHeader {
        let body = self.body();
        let (digest, bytes) = (digest(&body), [&body[..], signature].concat().into());
        let anchor = self.stream_digest().unwrap_or(digest);
        SignedHeader { fields: self, has_groups: true, digest, anchor, bytes }
    }

    /// The message that is signed with Ed25519.
    pub fn digest(&self) -> [u8; 32] {
        digest(&self.body())
    }

    /// Reads what [`body`](Self::body) wrote.
    pub fn parse(body: &[u8]) -> Result<Header, Malformed> {
        let header = SignedHeader::parse_any(&[body, &[0; 64]].concat())?;
        if header.has_groups { Ok(header.fields) } else { Err(Malformed) }
    }

    /// The header as it is sent, up to its signature.
    pub fn body(&self) -> Vec<u8> {
        let flags = HAS_GROUPS
            | u16::from(self.geometry.format().number() - 1) << FORMAT.trailing_zeros()
            | self.signer.map_or(0, |_| HAS_SIGNER)
            | self.stream.map_or(0, |_| IS_STREAMED)
            | if self.is_segment() { IS_OPEN } else { 0 };
        let mut bytes = Vec::with_capacity(BODY_BYTES + 64 + self.note.len());
        bytes.put_slice(&self.network);
        bytes.put_slice(&self.producer.0);
        bytes.put_u64(self.height.0);
        bytes.put_u64(self.previous.0);
        bytes.put_u32(self.geometry.block_len() as u32);
        bytes.put_u16(self.geometry.width() as u16 | flags);
        bytes.put_u8(self.geometry.parity_byte());
        bytes.put_u32(self.pace.as_micros() as u32);
        bytes.put_slice(&self.generators);
        bytes.put_slice(&self.hash.0);
        bytes.put_u16(self.hub.map_or(0, |hub| hub.climb_ms.get()));
        if let Some(hub) = &self.hub {
            bytes.put_slice(&hub.key.0);
        }
        if let Some(signer) = &self.signer {
            bytes.put_slice(&signer.0);
        }
        if let Some(stream) = &self.stream {
            bytes.put_slice(&stream.nonce);
        }
        bytes.put_slice(&self.note);
        bytes
    }
}

/// Also returns the header's flags.
fn parse_geometry(rest: &mut &[u8]) -> Result<(Geometry, u16), Malformed> {
    let (len, width, parity) = (rest.try_get_u32()?, rest.try_get_u16()?, rest.try_get_u8()?);
    let flags = width & (HAS_GROUPS | HAS_SIGNER | IS_STREAMED | IS_OPEN);
    let format = Format::from_number(format_number(width)).ok_or(Malformed)?;
    let geometry = Geometry::new(len as usize, (width & !(flags | FORMAT)).into());
    let geometry = geometry.map(|geometry| geometry.in_format(format));
    let geometry = geometry.and_then(|geometry| geometry.with_parity_byte(parity));
    let geometry = geometry.map_err(|_| Malformed)?;
    Ok((if flags & IS_STREAMED == 0 { geometry } else { geometry.streamed() }, flags))
}

fn format_number(width_field: u16) -> u8 {
    ((width_field & FORMAT) >> FORMAT.trailing_zeros()) as u8 + 1
}

fn parse_stream(
    rest: &mut &[u8],
    geometry: Geometry,
    flags: u16,
) -> Result<Option<Stream>, Malformed> {
    if flags & (IS_STREAMED | IS_OPEN) == 0 {
        return Ok(None);
    }
    let is_open = flags & IS_OPEN != 0;
    let can_grow = geometry.parity_count() == 0
        && geometry.block_len().is_multiple_of(Stream::GROUP * geometry.source_len());
    // Anybody can name itself as the signer, and the stream's true manifests would hold under such a header.
    if flags & !IS_OPEN != IS_STREAMED | HAS_GROUPS || (is_open && !can_grow) {
        return Err(Malformed);
    }
    Ok(Some(Stream { nonce: take(rest)?, is_open }))
}

fn parse_hub(rest: &mut &[u8]) -> Result<Option<Hub>, Malformed> {
    let Some(climb_ms) = NonZeroU16::new(rest.try_get_u16()?) else { return Ok(None) };
    Ok(Some(Hub { key: take(rest)?.into(), climb_ms }))
}

fn digest(body: &[u8]) -> [u8; 32] {
    blake3::derive_key("rhizome 1 header", body)
}

/// A header of a format that this release does not know. Its sender is not at fault.
///
/// Every format keeps the fields up to the width, the digest and the signature's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnknownFormat {
    /// The format's number.
    pub number: u8,
    /// The block's height.
    pub height: Height,
    /// The header's [tag](SignedHeader::tag).
    pub tag: Tag,
}

impl UnknownFormat {
    /// Nothing if the format is known, or the bytes are too few for any header.
    pub fn of(header: &[u8]) -> Option<UnknownFormat> {
        let (body, _) = header.split_last_chunk::<64>()?;
        let mut rest = body.get(32 + 32..)?;
        let height = Height(rest.try_get_u64().ok()?);
        let number = format_number(rest.get(8 + 4..)?.try_get_u16().ok()?);
        let tag = *digest(body).first_chunk()?;
        Format::from_number(number).is_none().then_some(UnknownFormat { number, height, tag })
    }
}

/// A header with its signature, which may not have been verified yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedHeader {
    fields: Header,
    has_groups: bool,
    digest: [u8; 32],
    anchor: [u8; 32],
    bytes: Bytes,
}

impl SignedHeader {
    /// Reads a whole block's header without verifying its signature. A segment is malformed here, so that
    /// nothing takes a block's beginning for a block.
    pub fn parse(bytes: &[u8]) -> Result<SignedHeader, Malformed> {
        Some(Self::parse_any(bytes)?).filter(|header| !header.is_segment()).ok_or(Malformed)
    }

    /// Like [`parse`](Self::parse), for a [segment](Header::is_segment) too.
    pub fn parse_any(bytes: &[u8]) -> Result<SignedHeader, Malformed> {
        let (body, _) = bytes.split_last_chunk::<64>().ok_or(Malformed)?;
        let mut rest = body;
        let (network, producer) = (take(&mut rest)?, take(&mut rest)?.into());
        let (height, previous) = (Height(rest.try_get_u64()?), Height(rest.try_get_u64()?));
        let (geometry, flags) = parse_geometry(&mut rest)?;
        let fields = Header {
            network,
            producer,
            height,
            previous,
            geometry,
            pace: Duration::from_micros(rest.try_get_u32()?.into()),
            generators: take(&mut rest)?,
            hash: take(&mut rest)?.into(),
            hub: parse_hub(&mut rest)?,
            signer: (flags & HAS_SIGNER != 0).then(|| take(&mut rest)).transpose()?.map(PublicKey),
            stream: parse_stream(&mut rest, geometry, flags)?,
            note: Bytes::copy_from_slice(rest),
        };
        if fields.previous >= fields.height || !fields.has_room_for_note() {
            return Err(Malformed);
        }
        let (digest, has_groups) = (digest(body), flags & HAS_GROUPS != 0);
        let anchor = fields.stream_digest().unwrap_or(digest);
        Ok(SignedHeader {
            fields,
            has_groups,
            digest,
            anchor,
            bytes: Bytes::copy_from_slice(bytes),
        })
    }

    /// The producer that a header names, without the work of [parsing](Self::parse) it.
    pub fn producer_of(bytes: &[u8]) -> Option<PublicKey> {
        take(&mut bytes.get(32..)?).ok().map(PublicKey)
    }

    /// Whether the header's signer did sign it, or its producer if it names none. Anybody can sign a header that names
    /// another's key as the producer's, so this [proves nothing about the producer](Header::has_listed_signer) alone.
    pub fn is_signed<S: Signatures>(&self) -> bool {
        let key = self.fields.signer.unwrap_or(self.fields.producer);
        self.bytes.last_chunk().is_some_and(|signature| S::is_signed(&key, &self.digest, signature))
    }

    /// Everything that was signed.
    pub fn fields(&self) -> &Header {
        &self.fields
    }

    /// Whether the block's manifests are signed in groups. Up to disk format 7 each was signed alone, and such
    /// blocks are still served.
    pub fn has_groups(&self) -> bool {
        self.has_groups
    }

    /// The block's height.
    pub fn height(&self) -> Height {
        self.fields.height
    }

    /// The block's length in bytes.
    pub fn block_len(&self) -> usize {
        self.fields.geometry.block_len()
    }

    /// BLAKE3 of the block's bytes.
    pub fn hash(&self) -> BlockHash {
        self.fields.hash
    }

    /// The block that the header is for.
    pub fn name(&self) -> BlockName {
        BlockName { height: self.fields.height, hash: self.fields.hash }
    }

    /// The name by which a search asks for the block under this very header. No block has such a hash.
    pub fn exact_name(&self) -> BlockName {
        BlockName { height: self.fields.height, hash: self.digest.into() }
    }

    /// Whether this header is what a search for `name` asks for.
    pub fn answers(&self, name: BlockName) -> bool {
        name == self.name() || name == self.exact_name()
    }

    /// See [`Header::is_segment`].
    pub fn is_segment(&self) -> bool {
        self.fields.is_segment()
    }

    /// Whether this header is of the same stream as a segment, and reaches further.
    pub fn continues(&self, earlier: &SignedHeader) -> bool {
        earlier.is_segment()
            && self.anchor == earlier.anchor
            && self.fields.geometry.is_coded_like(earlier.fields.geometry)
            && self.block_len() > earlier.block_len()
    }

    /// What manifests are bound to: the [digest](Self::digest), or what all headers of one stream share.
    pub fn anchor(&self) -> &[u8; 32] {
        &self.anchor
    }

    /// Whether a frame with this tag is about the header, or about the segments before it.
    pub fn answers_to(&self, tag: Tag) -> bool {
        self.digest.starts_with(&tag) || self.anchor.starts_with(&tag)
    }

    /// What the signature covers.
    pub fn digest(&self) -> &[u8; 32] {
        &self.digest
    }

    /// The short name that frames use for this header. All segments of a stream have the same.
    pub fn tag(&self) -> Tag {
        let name = if self.is_segment() { &self.anchor } else { &self.digest };
        std::array::from_fn(|i| name[i])
    }

    /// The header as it is sent and stored.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }
}
