//! The callers who wait for a block to be signed and synced.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_mesh::{Backend, BlockHash, PublishError as Refused, Roster};
use tracing::info;

use super::batches::Batch;
use super::host::{Host, Outcome};
use super::requests::{Priority, Request, Write};
use super::vitals::Vitals;
use crate::{Node, PublishError};

/// Callers who may wait behind the first for one height.
const MAX_QUEUED: usize = 8;

/// A call to publish.
pub struct Publish {
    pub height: u64,
    pub note: Bytes,
    pub bytes: Bytes,
    /// Whether the height may be more than [`Node::MAX_STEP`] above the last known one.
    pub may_leap: bool,
}

/// The bytes of a block that has been signed before.
pub struct Repeat {
    pub height: u64,
    pub hash: BlockHash,
    pub bytes: Bytes,
}

/// Holds as many heights as the mesh has agreed to publish at once.
pub struct Publishing<R>(BTreeMap<u64, Waiting<R>>);

struct Waiting<R> {
    first: R,
    since: Time,
    hash: BlockHash,
    /// Later callers for the same height, whose answer depends on what becomes of the first.
    queued: Vec<(Publish, R)>,
}

impl<R> Default for Publishing<R> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<R> Publishing<R> {
    pub fn publish(
        &mut self,
        now: Time,
        host: &mut impl Host<Reply = R>,
        vitals: &mut Vitals,
        call: Publish,
        reply: R,
    ) {
        match host.mesh().step_from(now, call.height) {
            Some(previous) if call.height - previous > Node::MAX_STEP && !call.may_leap => {
                host.answer(reply, Err(PublishError::Leap { previous }));
            }
            _ => self.begin(now, host, vitals, call, reply),
        }
    }

    pub fn repeat(
        &mut self,
        now: Time,
        host: &mut impl Host<Reply = R>,
        vitals: &mut Vitals,
        Repeat { height, hash, bytes }: Repeat,
        reply: R,
    ) {
        if self.0.contains_key(&height) {
            let call = Publish { height, note: Bytes::new(), bytes, may_leap: true };
            return self.begin(now, host, vitals, call, reply);
        }
        match host.mesh().publish_again(now, height, bytes) {
            Ok(true) => self.wait(now, height, hash, reply),
            Ok(false) => host.answer(reply, Ok(Outcome::Taken { hash })),
            Err(_) => host.answer(reply, Err(PublishError::Busy)),
        }
    }

    /// The mesh has hashed and signed a block.
    pub fn record_hash(&mut self, height: u64, hash: BlockHash) {
        self.0.entry(height).and_modify(|waiting| waiting.hash = hash);
    }

    pub fn handle_saved(
        &mut self,
        now: Time,
        host: &mut impl Host<Reply = R>,
        vitals: &mut Vitals,
        height: u64,
        result: io::Result<()>,
    ) {
        let Some(Waiting { first, since, hash, queued }) = self.0.remove(&height) else { return };
        if result.is_ok() {
            vitals.signing.observe((now - since).as_secs_f64());
            info!(height, took = ?(now - since), "signed and synced a block");
        }
        let answer = match (result, host.signed_hash(height)) {
            (Ok(()), _) => Ok(Outcome::Signed { hash }),
            // The store remembers a header whose bytes were damaged, and of which the mesh never heard.
            (Err(_), Some(other)) if other != hash => Err(PublishError::Conflict { hash: other }),
            (Err(error), _) => Err(PublishError::Disk(error)),
        };
        host.answer(first, answer);
        for (call, reply) in queued {
            self.begin(now, host, vitals, call, reply);
        }
    }

    fn begin<H: Host<Reply = R>>(
        &mut self,
        now: Time,
        host: &mut H,
        vitals: &mut Vitals,
        call: Publish,
        reply: R,
    ) {
        if let Some(waiting) = self.0.get_mut(&call.height) {
            match waiting.queued.len() < MAX_QUEUED {
                true => waiting.queued.push((call, reply)),
                false => host.answer(reply, Err(PublishError::Busy)),
            }
            return;
        }
        let Publish { height, note, bytes, .. } = call;
        let answer = match host.mesh().publish_with_note(now, height, note, bytes.clone()) {
            Ok(()) => {
                vitals.refused_height = None;
                // The disk need not wait while the block is hashed and signed.
                let len = H::Backend::block_len(&bytes);
                let batch = Batch { height, chunks: vec![(0, bytes)], len };
                host.submit(Request::Write(Priority::Live, Write::Ahead(batch)));
                return self.wait(now, height, [0; 32].into(), reply);
            }
            Err(Refused::Taken { hash }) => Ok(Outcome::Taken { hash }),
            Err(why) => {
                if why == Refused::BadHeight && height > 0 {
                    vitals.refused_height = Some(height);
                }
                Err(explain(why, height, host.mesh().roster()))
            }
        };
        host.answer(reply, answer);
    }

    fn wait(&mut self, now: Time, height: u64, hash: BlockHash, first: R) {
        self.0.insert(height, Waiting { first, since: now, hash, queued: Vec::new() });
    }
}

/// The mesh's refusal to sign for a height, as a caller is told of it.
pub(crate) fn explain(why: Refused, height: u64, roster: &Roster) -> PublishError {
    match why {
        Refused::Taken { hash } => PublishError::Conflict { hash },
        Refused::NotProducer => PublishError::NotProducer,
        Refused::Empty => PublishError::Empty,
        Refused::LongNote => PublishError::LongNote,
        Refused::TooLarge => PublishError::TooLarge { max: roster.max_block_size() },
        Refused::BadHeight if height == 0 => PublishError::BadHeight,
        Refused::BadHeight => PublishError::TooOld,
        Refused::NotReady(reason) => PublishError::NotReady(reason.into()),
        Refused::Busy | Refused::InProgress => PublishError::Busy,
    }
}
