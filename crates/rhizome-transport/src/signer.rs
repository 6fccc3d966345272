//! Block-signing keys that are kept outside the transport.

use std::sync::{Arc, mpsc};

use rhizome_mesh::{BlockHash, Header, Height, Unsigned};

use crate::{Host, PublishError, Remote, StartError};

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

/// The packet thread's way to the thread that waits for the signer. The mesh bounds the blocks that are being signed.
pub(crate) struct Signing<H: Host> {
    remote: Remote<H>,
    thread: Option<mpsc::Sender<Unsigned>>,
    /// Why the signer last failed, unless it has signed since.
    pub error: Option<String>,
}

impl<H: Host> Signing<H> {
    pub fn start(remote: Remote<H>, signer: Option<Arc<dyn Signer>>) -> Result<Self, StartError> {
        let Some(signer) = signer else { return Ok(Self { remote, thread: None, error: None }) };
        let ((thread, blocks), packets) = (mpsc::channel(), remote.clone());
        remote.spawn("signer", move || run(&*signer, &blocks, &packets))?;
        Ok(Self { remote, thread: Some(thread), error: None })
    }

    pub fn submit(&self, block: Unsigned) {
        match &self.thread {
            // If that thread has ended, the transport is stopping.
            Some(thread) => _ = thread.send(block),
            None => {
                let why = "the roster has `signers` for this height, but the node's settings have no `signer`";
                refuse(&self.remote, block.height(), SignError::Unavailable(why.into()));
            }
        }
    }
}

fn run<H: Host>(signer: &dyn Signer, blocks: &mpsc::Receiver<Unsigned>, packets: &Remote<H>) {
    let false_signature =
        || SignError::Unavailable("its signature is not by the roster's key".into());
    for block in blocks {
        let height = block.height();
        match block
            .run(|header| signer.sign(header))
            .and_then(|done| done.ok_or_else(false_signature))
        {
            Ok(done) => packets.tell(|driver| driver.handle_signature(done)),
            Err(error @ SignError::Unavailable(_)) => {
                // Signing the later blocks would close this height for good, and each would wait as long again.
                let later = Vec::from_iter(blocks.try_iter().map(|block| block.height()));
                for height in later.into_iter().rev().chain([height]) {
                    refuse(packets, height, error.clone());
                }
            }
            Err(error) => refuse(packets, height, error),
        }
    }
}

fn refuse<H: Host>(packets: &Remote<H>, height: Height, error: SignError) {
    packets.tell(move |driver| driver.handle_unsigned(height, error));
}
