//! What a client reads from the delivery log, and how it says where to go on.

use std::fmt;
use std::str::FromStr;

use rhizome_mesh::{BlockHash, PublicKey};
use serde::{Deserialize, Serialize};

/// One entry of the delivery log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Entry {
    /// A block is verified and on disk.
    Delivered(Delivery),
    /// The watermark has passed some heights undelivered.
    Gap(Gap),
    /// Two blocks have been signed for one height.
    Disputed(Disputed),
}

/// A block that is verified and on disk. Heights may come out of order. No block is delivered twice,
/// and a second one for a height only if it was asked for by hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delivery {
    /// Counts this disk's deliveries from 1.
    pub seq: u64,
    /// Resumes the stream after this entry.
    pub cursor: Cursor,
    /// The block's height.
    pub height: u64,
    /// BLAKE3 of the block's bytes.
    pub hash: BlockHash,
    /// The block's length in bytes.
    pub size: usize,
    /// Who signed the block. Nodes up to 0.3.0 do not say.
    pub producer: Option<PublicKey>,
    /// The producer's signed [note](rhizome_mesh::Header::note), which may be empty.
    #[serde(default, with = "hex")]
    pub note: Vec<u8>,
}

/// Heights that the watermark has passed undelivered, so that this node never delivers them. Only the
/// consensus knows whether they had blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// Resumes the stream after this entry.
    pub cursor: Cursor,
    /// The first height of the gap.
    pub from: u64,
    /// The last height of the gap.
    pub to: u64,
}

/// A height for which two blocks have been signed. There may be more. A node takes at most one of them
/// unasked, so ask for the one that the consensus chooses by its hash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disputed {
    /// Resumes the stream after this entry.
    pub cursor: Cursor,
    /// The height.
    pub height: u64,
    /// The block whose header this node saw first, and the other.
    pub hashes: [BlockHash; 2],
}

/// A place in one node's delivery log: the number of deliveries so far and the log's running hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Cursor {
    pub seq: u64,
    pub chain: u64,
}

/// Why a stream cannot go on from a cursor without the risk of missing something.
#[derive(Clone, Copy, Debug, thiserror::Error, PartialEq, Eq)]
pub enum CursorError {
    /// The text is not a cursor.
    #[error("a cursor looks like 12-0123456789abcdef")]
    Malformed,
    /// The log no longer reaches back to it.
    #[error("the log no longer reaches back to this cursor; start again without one")]
    TooOld,
    /// The cursor is from another node's log, or from one since wiped, rolled back or damaged.
    #[error(
        "this cursor is from another log, or one since wiped or rolled back; start again without one"
    )]
    Unknown,
}

impl Entry {
    /// Resumes the stream after this entry.
    pub fn cursor(&self) -> Cursor {
        match self {
            Self::Delivered(Delivery { cursor, .. })
            | Self::Disputed(Disputed { cursor, .. })
            | Self::Gap(Gap { cursor, .. }) => *cursor,
        }
    }
}

impl Cursor {
    /// The place before any log's first record. A reader that has had no entry resumes from here, and so learns if the
    /// log has forgotten some since.
    pub const START: Self = Self { seq: 0, chain: 0 };
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.seq, self.chain)
    }
}

impl FromStr for Cursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let (seq, chain) = text.split_once('-').ok_or(CursorError::Malformed)?;
        match (seq.parse(), u64::from_str_radix(chain, 16)) {
            (Ok(seq), Ok(chain)) => Ok(Self { seq, chain }),
            _ => Err(CursorError::Malformed),
        }
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for Cursor {
    type Error = CursorError;

    fn try_from(text: String) -> Result<Self, CursorError> {
        text.parse()
    }
}
