//! The thread that waits for a [`Signer`].

use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use rhizome_mesh::{Format, Unsigned};

use super::engine::{Engine, Message};
use super::mailbox::Address;
use crate::{SignError, Signer, StartError};

/// A signer may be replaced by one of another release at any time.
const ASK_FOR_FORMATS_EVERY: Duration = Duration::from_secs(2);

/// The packet thread's way to the thread that waits for the signer. The mesh bounds the blocks that are being signed.
pub(crate) struct Signing<D> {
    packets: Address<Message<D>>,
    thread: Option<mpsc::Sender<Unsigned>>,
    /// Why the signer last failed, unless it has signed since.
    pub error: Option<String>,
    /// The signer has answered [`SignError::Outdated`], and neither a signature nor the word has come since.
    pub is_outdated: bool,
}

impl<D: 'static> Signing<D> {
    pub fn start(
        engine: &Arc<Engine<D>>,
        signer: Option<Arc<dyn Signer>>,
        usual: Format,
    ) -> Result<Self, StartError> {
        let packets = engine.packets.clone();
        let Some(signer) = signer else {
            return Ok(Self { packets, thread: None, error: None, is_outdated: false });
        };
        let ((thread, blocks), answers) = (mpsc::channel(), packets.clone());
        engine.spawn("signer", move || run(&*signer, usual, &blocks, &answers))?;
        Ok(Self { packets, thread: Some(thread), error: None, is_outdated: false })
    }

    pub fn submit(&self, block: Unsigned) {
        match &self.thread {
            // If that thread has ended, the transport is stopping.
            Some(thread) => _ = thread.send(block),
            None => {
                let why = "the roster has `signers` for this height, but the node's settings have no `signer`";
                let error = SignError::Unavailable(why.into());
                self.packets.send(Message::Unsigned(block.height(), error));
            }
        }
    }
}

fn run<D>(
    signer: &dyn Signer,
    usual: Format,
    blocks: &mpsc::Receiver<Unsigned>,
    packets: &Address<Message<D>>,
) {
    let false_signature =
        || SignError::Unavailable("its signature is not by the roster's key".into());
    let mut ask_at = Instant::now();
    loop {
        if Instant::now() >= ask_at {
            let mut newer = Format::ALL.into_iter().filter(|&format| format > usual);
            let newest = newer.rfind(|&format| signer.reads(format)).unwrap_or(usual);
            packets.send(Message::SignerReads(newest));
            ask_at = Instant::now() + ASK_FOR_FORMATS_EVERY;
        }
        let block = match blocks.recv_timeout(ask_at.saturating_duration_since(Instant::now())) {
            Ok(block) => block,
            Err(RecvTimeoutError::Timeout) => continue,
            Err(RecvTimeoutError::Disconnected) => return,
        };
        let height = block.height();
        match block
            .run(|header| signer.sign(header))
            .and_then(|done| done.ok_or_else(false_signature))
        {
            Ok(done) => packets.send(Message::Signed(done)),
            Err(error @ SignError::Unavailable(_)) => {
                // Signing the later blocks would close this height for good, and each would wait as long again.
                let later = Vec::from_iter(blocks.try_iter().map(|block| block.height()));
                for height in later.into_iter().rev().chain([height]) {
                    packets.send(Message::Unsigned(height, error.clone()));
                }
            }
            Err(error) => packets.send(Message::Unsigned(height, error)),
        }
    }
}
