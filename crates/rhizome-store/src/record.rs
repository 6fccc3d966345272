//! The records of the log, and their form on disk.
//!
//! A record fills one 512-byte slot, so that writing it cannot tear another, and damage to it does
//! not hide where the next one starts. Numbers are little-endian.
//!
//! ```text
//! checksum 16 | index 8 | seq 8 | chain 8 | floor 8 | kind 1 | the kind's fields | zeros | before 2
//! ```
//!
//! `before` counts the earlier records that were written and synced together with this one.

use bytes::{Buf, BufMut, Bytes};
use rhizome_mesh::{BlockHash, BlockName, CutOff, Height, Origin, PublicKey, SignedHeader};

pub const SLOT: usize = 512;
const CHECKSUM: usize = 16;
/// Room for the part of a record whose length varies: a signed header, a reason or a page.
pub const TAIL: usize = 384;

/// What the store knows about a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    pub height: u64,
    /// The height of the block before it, as far as its producer knew.
    pub previous: u64,
    pub size: usize,
    /// BLAKE3 of the block's bytes.
    pub hash: BlockHash,
    /// The header as the producer signed it.
    pub signed: Bytes,
}

/// A signature on the first `len` bytes of a block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Segment {
    pub height: u64,
    pub len: usize,
    /// The header as it was signed.
    pub signed: Bytes,
}

/// A producer's newest start, by which it can tell that another disk has been used with its key since.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Start {
    /// The start's claim: a number, and the nonce of the process that chose it.
    pub number: u64,
    pub nonce: [u8; 16],
    /// Headers up to this height may have been signed on this disk.
    pub signed: u64,
    /// The operator has said that heights up to this one may have been signed elsewhere.
    pub word: u64,
    /// The key may have signed something that neither of those covers.
    pub is_outdated: bool,
    /// The number and nonce of the claim that the word covers, until this disk has made a claim above it.
    pub covered: Option<(u64, [u8; 16])>,
}

/// Something that must not be forgotten.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Fact {
    /// Stands in for a record that was damaged in both copies of the log.
    Lost,
    Delivered(Header),
    /// A block that was delivered because it was asked for by hash, beside whatever block the height has.
    Rival(Header),
    /// A rival has become its height's own block, or that block has got another header. This is no second delivery.
    Promoted(Header),
    /// A witness has stored a block that other witnesses may have confirmed. This is no delivery.
    Inherited(Header),
    /// The inherited blocks up to this height have left the window.
    Disinherited {
        height: u64,
    },
    /// This producer has had the receipts that confirm a block.
    Confirmed(BlockName),
    /// One of a conflict's two headers. They count once a [`Fact::Disputed`] or a [`Fact::Conflict`] follows both.
    Conflicting(Header),
    /// Ends a conflict of which clients get no event: one with a segment, or one that they have had.
    Conflict {
        height: u64,
    },
    /// Two blocks have been signed for this height.
    Disputed {
        height: u64,
        hashes: [BlockHash; 2],
    },
    /// The floor has passed these heights undelivered, both ends included.
    Gap {
        from: u64,
        to: u64,
    },
    /// This node signed the header, so it may never sign another for the height.
    Signed(Header),
    /// It replaces the one before.
    Started(Start),
    /// The file `segments` exists from here on.
    Streamed,
    /// No height up to this one is kept, or ever delivered again.
    Pruned {
        height: u64,
    },
    /// The blocks delivered so far have headers that no node takes any more. They stay readable here,
    /// below the floor, until a later block is pruned.
    Retired,
    CutOff(CutOff),
    Lifted {
        key: PublicKey,
    },
    /// A part of a document, which replaces the last of its topic once all `pages` have followed one another.
    Page {
        topic: Topic,
        number: u32,
        pages: u32,
        bytes: Bytes,
    },
    /// The kind and fields of a record that a later release wrote. It is kept and otherwise ignored,
    /// so that a rollback voids no cursor.
    Unknown(Bytes),
}

/// What a document in the log is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Topic(u8);

impl Topic {
    pub(crate) const MEMBERS: Topic = Topic(0);
    pub(crate) const DISOWNED: Topic = Topic(1);
    pub(crate) const SKIPS: Topic = Topic(2);
}

/// A fact and the state of the log after it, so that each record can be understood alone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Counts all records from 1.
    pub index: u64,
    /// Counts deliveries from 1.
    pub seq: u64,
    /// The running hash of the log.
    pub chain: u64,
    /// The highest pruned height.
    pub floor: u64,
    pub fact: Fact,
}

impl Header {
    pub fn name(&self) -> BlockName {
        BlockName { height: Height(self.height), hash: self.hash }
    }

    /// Who signed the header.
    pub fn producer(&self) -> Option<PublicKey> {
        SignedHeader::producer_of(&self.signed)
    }

    pub fn fits_a_record(&self) -> bool {
        self.signed.len() <= TAIL
    }
}

impl From<&SignedHeader> for Header {
    fn from(header: &SignedHeader) -> Self {
        let signed = Bytes::copy_from_slice(header.as_bytes());
        Self {
            height: header.height().0,
            previous: header.fields().previous.0,
            size: header.block_len(),
            hash: header.hash(),
            signed,
        }
    }
}

impl Record {
    /// The checksum is keyed by `owner`, so that a record of another node or network never passes.
    pub fn encode(&self, owner: &[u8; 32]) -> Vec<u8> {
        self.encode_in_batch(owner, 0)
    }

    pub fn encode_in_batch(&self, owner: &[u8; 32], before: u16) -> Vec<u8> {
        let mut slot = vec![0; CHECKSUM];
        for number in [self.index, self.seq, self.chain, self.floor] {
            slot.put_u64_le(number);
        }
        match &self.fact {
            Fact::Lost => slot.put_u8(0),
            Fact::Delivered(header) => put_header(&mut slot, 1, header),
            Fact::Gap { from, to } => {
                slot.put_u8(2);
                slot.put_u64_le(*from);
                slot.put_u64_le(*to);
            }
            Fact::Rival(header) => put_header(&mut slot, 10, header),
            Fact::Promoted(header) => put_header(&mut slot, 12, header),
            Fact::Inherited(header) => put_header(&mut slot, 14, header),
            Fact::Disinherited { height } => {
                slot.put_u8(15);
                slot.put_u64_le(*height);
            }
            Fact::Confirmed(name) => {
                slot.put_u8(16);
                slot.put_u64_le(name.height.0);
                slot.put_slice(&name.hash.0);
            }
            Fact::Disputed { height, hashes } => {
                slot.put_u8(11);
                slot.put_u64_le(*height);
                hashes.iter().for_each(|hash| slot.put_slice(&hash.0));
            }
            Fact::Conflicting(header) => put_header(&mut slot, 32, header),
            Fact::Conflict { height } => {
                slot.put_u8(33);
                slot.put_u64_le(*height);
            }
            Fact::Signed(header) => put_header(&mut slot, 3, header),
            Fact::Pruned { height } => {
                slot.put_u8(7);
                slot.put_u64_le(*height);
            }
            Fact::Retired => slot.put_u8(13),
            Fact::Streamed => slot.put_u8(25),
            Fact::Started(start) => {
                slot.put_u8(24);
                slot.put_u64_le(start.number);
                slot.put_slice(&start.nonce);
                slot.put_u64_le(start.signed);
                slot.put_u64_le(start.word);
                slot.put_u8(start.is_outdated.into());
                if let Some((number, nonce)) = &start.covered {
                    slot.put_u8(1);
                    slot.put_u64_le(*number);
                    slot.put_slice(nonce);
                }
            }
            Fact::CutOff(CutOff { key, reason, bad_pieces }) => {
                slot.put_u8(4);
                slot.put_slice(&key.0);
                slot.put_u32_le(*bad_pieces);
                put_tail(&mut slot, &reason.as_bytes()[..reason.floor_char_boundary(TAIL)]);
            }
            Fact::Lifted { key } => {
                slot.put_u8(5);
                slot.put_slice(&key.0);
            }
            Fact::Page { topic, number, pages, bytes } => {
                slot.put_slice(&[34, topic.0]);
                slot.put_u32_le(*number);
                slot.put_u32_le(*pages);
                put_tail(&mut slot, bytes);
            }
            Fact::Unknown(bytes) => slot.put_slice(bytes),
        }
        assert!(slot.len() <= SLOT - size_of::<u16>(), "every record's tail is bounded");
        slot.resize(SLOT - size_of::<u16>(), 0);
        slot.put_u16_le(before);
        seal(slot, owner)
    }

    /// The record, and how many of its batch came before it. `None` for a slot that is empty, torn
    /// or damaged.
    pub fn decode_in_batch(slot: &[u8], owner: &[u8; 32]) -> Option<(Self, u16)> {
        let (mut body, before) = unseal(slot, owner)?.split_last_chunk()?;
        let body = &mut body;
        let (index, seq, chain, floor) =
            (number(body)?, number(body)?, number(body)?, number(body)?);
        let kind_and_fields = *body;
        let fact = match body.try_get_u8().ok()? {
            0 => Fact::Lost,
            1 => Fact::Delivered(header(body)?),
            2 => Fact::Gap { from: number(body)?, to: number(body)? },
            3 => Fact::Signed(header(body)?),
            4 => Fact::CutOff(CutOff {
                key: array::<32>(body)?.into(),
                bad_pieces: body.try_get_u32_le().ok()?,
                reason: str::from_utf8(tail(body)?).ok()?.to_owned(),
            }),
            10 => Fact::Rival(header(body)?),
            11 => Fact::Disputed {
                height: number(body)?,
                hashes: [array::<32>(body)?.into(), array::<32>(body)?.into()],
            },
            12 => Fact::Promoted(header(body)?),
            13 => Fact::Retired,
            25 => Fact::Streamed,
            24 => Fact::Started(Start {
                number: number(body)?,
                nonce: array(body)?,
                signed: number(body)?,
                word: number(body)?,
                is_outdated: body.try_get_u8().ok()? != 0,
                // Formats before 11 have zeros here.
                covered: match body.try_get_u8().ok()? {
                    0 => None,
                    _ => Some((number(body)?, array(body)?)),
                },
            }),
            14 => Fact::Inherited(header(body)?),
            15 => Fact::Disinherited { height: number(body)? },
            16 => Fact::Confirmed(BlockName {
                height: Height(number(body)?),
                hash: array::<32>(body)?.into(),
            }),
            32 => Fact::Conflicting(header(body)?),
            33 => Fact::Conflict { height: number(body)? },
            34 => Fact::Page {
                topic: Topic(body.try_get_u8().ok()?),
                number: body.try_get_u32_le().ok()?,
                pages: body.try_get_u32_le().ok()?,
                bytes: Bytes::copy_from_slice(tail(body)?),
            },
            5 => Fact::Lifted { key: array::<32>(body)?.into() },
            // Kind 6 is taken: 0.2.0 wrote it for heights that it called skipped.
            7 => Fact::Pruned { height: number(body)? },
            _ => Fact::Unknown(Bytes::copy_from_slice(kind_and_fields)),
        };
        Some((Self { index, seq, chain, floor, fact }, u16::from_le_bytes(*before)))
    }
}

/// Pads `slot`, which starts with room for a checksum, and fills the checksum in.
fn seal(mut slot: Vec<u8>, key: &[u8; 32]) -> Vec<u8> {
    slot.resize(SLOT, 0);
    let (checksum, body) = slot.split_at_mut(CHECKSUM);
    checksum.copy_from_slice(&blake3::keyed_hash(key, body).as_bytes()[..CHECKSUM]);
    slot
}

fn unseal<'a>(slot: &'a [u8], key: &[u8; 32]) -> Option<&'a [u8]> {
    let (checksum, body) = slot.split_at_checked(CHECKSUM)?;
    (checksum == &blake3::keyed_hash(key, body).as_bytes()[..CHECKSUM]).then_some(body)
}

pub type LogId = [u8; 16];

/// Whose data a directory holds. It is the first slot of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// The layout of the directory and its files, and of the signed headers and manifests in them.
    pub format: u32,
    pub network: [u8; 32],
    pub key: PublicKey,
    /// It means something only from format 7 on.
    pub origin: Origin,
    /// Random, and new with each log. It is zeros in a log that began in format 8 or earlier.
    pub log_id: LogId,
}

impl Label {
    /// Anyone must be able to read a label, so its checksum has a fixed key.
    const CHECKSUM_KEY: &[u8; 32] = b"rhizome v1 data directory label.";

    /// The newest format that this release writes. It [migrates](super::migration) earlier ones.
    pub const FORMAT: u32 = if cfg!(feature = "next-release") { 12 } else { 11 };
    /// The oldest that it goes on writing until the operator commits: that of the release before, if the two link.
    pub const KEPT_FORMAT: u32 = 11;

    pub fn new(network: [u8; 32], key: PublicKey) -> Self {
        Self { format: Self::FORMAT, network, key, origin: Origin::Own, log_id: [0; _] }
    }

    /// The key for the checksums of this owner's records.
    pub fn owner(&self) -> [u8; 32] {
        blake3::derive_key("rhizome v1 log records", &[self.network, self.key.0].concat())
    }

    pub fn encode(&self) -> Vec<u8> {
        let origin = match self.origin {
            Origin::Memory | Origin::Own => 0,
            Origin::BeforeEpochs => 2,
        };
        let format = self.format.to_le_bytes();
        let slot =
            [&[0; CHECKSUM][..], &format, &self.network, &self.key.0, &[origin], &self.log_id]
                .concat();
        seal(slot, Self::CHECKSUM_KEY)
    }

    pub fn decode(slot: &[u8]) -> Option<Self> {
        let body = &mut unseal(slot, Self::CHECKSUM_KEY)?;
        Some(Self {
            format: body.try_get_u32_le().ok()?,
            network: array(body)?,
            key: array::<32>(body)?.into(),
            origin: match body.try_get_u8().ok()? {
                0 => Origin::Own,
                _ => Origin::BeforeEpochs,
            },
            log_id: *body.first_chunk()?,
        })
    }
}

fn put_header(slot: &mut Vec<u8>, kind: u8, header: &Header) {
    slot.put_u8(kind);
    slot.put_u64_le(header.height);
    slot.put_u64_le(header.previous);
    slot.put_u64_le(header.size as u64);
    slot.put_slice(&header.hash.0);
    put_tail(slot, &header.signed);
}

fn put_tail(slot: &mut Vec<u8>, tail: &[u8]) {
    slot.put_u16_le(tail.len() as u16);
    slot.put_slice(tail);
}

fn header(body: &mut &[u8]) -> Option<Header> {
    Some(Header {
        height: number(body)?,
        previous: number(body)?,
        size: number(body)?.try_into().ok()?,
        hash: array::<32>(body)?.into(),
        signed: Bytes::copy_from_slice(tail(body)?),
    })
}

fn number(body: &mut &[u8]) -> Option<u64> {
    body.try_get_u64_le().ok()
}

fn array<const N: usize>(body: &mut &[u8]) -> Option<[u8; N]> {
    body.split_off(..N)?.try_into().ok()
}

fn tail<'a>(body: &mut &'a [u8]) -> Option<&'a [u8]> {
    let len = body.try_get_u16_le().ok()?;
    body.split_off(..usize::from(len))
}
