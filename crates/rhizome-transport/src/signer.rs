//! Block-signing keys that are kept outside the transport.

use rhizome_mesh::{BlockHash, Format, Header};

use crate::PublishError;

/// Holds the keys that a producer's entry lists as its [`signers`](crate::Member::signers).
pub trait Signer: Send + Sync + std::fmt::Debug {
    /// Signs the header's [digest](Header::digest) with Ed25519, with the key that [`Header::signer`] names. Before it
    /// returns a signature, a signer should make sure that it never signs another hash for that height.
    ///
    /// The method runs on a thread of its own, once for each block, and may block. It must give up within seconds, since
    /// the next block and [`stop`](crate::Transport::stop) wait for it.
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError>;

    /// Like [`sign`](Self::sign), for a `Node`, which says what it knows of its key's past. That can show that the signer's
    /// record is an old one.
    fn sign_for(&self, header: &Header, _asker: Asker) -> Result<[u8; 64], SignError> {
        self.sign(header)
    }

    /// Whether the signer takes headers of a format that is newer than the usual one. A signer of another release may not,
    /// and blocks then keep an older format. The method runs on the same thread, every few seconds.
    fn reads(&self, _format: Format) -> bool {
        true
    }
}

/// What a node knows of its key's past as it asks for a signature.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(default)]
pub struct Asker {
    /// The number of the key's newest start, or 0 if the node does not know it.
    pub start: u64,
    /// The highest block that witnesses have shown under the header's signing key, or 0.
    pub signed: u64,
    /// That start was on another disk, so only the signer's record guards the height.
    pub is_outdated: bool,
}

/// Why a [`Signer`] gave no signature.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SignError {
    /// The signer has signed the block with this hash for the height.
    #[error("it has signed block {0} for this height")]
    Conflict(BlockHash),
    /// The signer no longer knows what it has signed for the height.
    #[error("its record does not reach back to this height")]
    TooOld,
    /// The node's disk is outdated, and the signer's record may be too.
    #[error("its record may be older than what this key has signed")]
    Outdated,
    /// The signer is absent or slow, or lacks the key. It may have signed all the same.
    #[error("{0}")]
    Unavailable(String),
}

impl From<SignError> for PublishError {
    fn from(error: SignError) -> Self {
        match error {
            SignError::Conflict(hash) => Self::Conflict { hash },
            SignError::TooOld => Self::TooOld,
            SignError::Outdated => Self::Outdated,
            SignError::Unavailable(why) => Self::Signer(why),
        }
    }
}
