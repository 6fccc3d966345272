//! Block-signing keys that are kept outside the transport.

use rhizome_mesh::{BlockHash, Header};

use crate::PublishError;

/// Holds the keys that a producer's entry lists as its [`signers`](crate::Member::signers).
pub trait Signer: Send + Sync + std::fmt::Debug {
    /// Signs the header's [digest](Header::digest) with Ed25519, with the key that [`Header::signer`] names. Before it
    /// returns a signature, a signer should make sure that it never signs another hash for that height.
    ///
    /// The method runs on a thread of its own, once for each block, and may block. It must give up within seconds, since
    /// the next block and [`stop`](crate::Transport::stop) wait for it.
    fn sign(&self, header: &Header) -> Result<[u8; 64], SignError>;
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
    /// The signer is absent or slow, or lacks the key. It may have signed all the same.
    #[error("{0}")]
    Unavailable(String),
}

impl From<SignError> for PublishError {
    fn from(error: SignError) -> Self {
        match error {
            SignError::Conflict(hash) => Self::Conflict { hash },
            SignError::TooOld => Self::TooOld,
            SignError::Unavailable(why) => Self::Signer(why),
        }
    }
}
