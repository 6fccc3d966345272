//! The callers who wait for a block to be signed and synced.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_mesh::{Mesh, PublishError as Refused, Ristretto};
use tokio::sync::oneshot;
use tracing::info;

use super::{Shared, Vitals};
use crate::PublishError;
use crate::sans_io::{Batch, Write};

/// Callers who may wait behind the first for one height.
const MAX_REPEATS: usize = 8;

pub type Reply = oneshot::Sender<Result<Outcome, PublishError>>;

pub enum Outcome {
    Signed {
        hash: [u8; 32],
    },
    /// A block exists already. Hashing the caller's bytes to compare is no work for the packet thread.
    Taken {
        hash: [u8; 32],
    },
}

/// The bytes of a block that has been signed before.
pub struct Repeat {
    pub height: u64,
    pub hash: [u8; 32],
    pub bytes: Bytes,
}

/// Holds as many heights as the mesh has agreed to publish at once.
#[derive(Default)]
pub struct Publishing(BTreeMap<u64, Waiting>);

struct Waiting {
    first: Reply,
    since: Time,
    hash: [u8; 32],
    /// Their answer depends on what becomes of the first.
    repeats: Vec<(Bytes, Reply)>,
}

impl Publishing {
    pub fn begin(
        &mut self,
        now: Time,
        to: &mut Publisher<'_>,
        height: u64,
        bytes: Bytes,
        reply: Reply,
    ) {
        if let Some(waiting) = self.0.get_mut(&height) {
            match waiting.repeats.len() < MAX_REPEATS {
                true => waiting.repeats.push((bytes, reply)),
                false => drop(reply.send(Err(PublishError::Busy))),
            }
            return;
        }
        let answer = match to.mesh.publish(now, height, bytes.clone()) {
            Ok(()) => {
                to.vitals.refused_height = None;
                // The disk need not wait while the block is hashed and signed.
                let batch = Batch { height, len: bytes.len(), chunks: vec![(0, bytes)] };
                to.shared.live.push(to.shared, Write::Ahead(batch));
                self.0.insert(
                    height,
                    Waiting { first: reply, since: now, hash: [0; 32], repeats: Vec::new() },
                );
                return;
            }
            Err(Refused::Taken { hash }) => Ok(Outcome::Taken { hash }),
            Err(Refused::NotProducer) => Err(PublishError::NotProducer),
            Err(Refused::Empty) => Err(PublishError::Empty),
            Err(Refused::TooLarge) => {
                Err(PublishError::TooLarge { max: to.mesh.roster().max_block_size() })
            }
            Err(Refused::BadHeight) if height == 0 => Err(PublishError::BadHeight),
            Err(Refused::BadHeight) => {
                to.vitals.refused_height = Some(height);
                Err(PublishError::TooOld)
            }
            Err(Refused::NotReady(reason)) => Err(PublishError::NotReady(reason.into())),
            Err(Refused::Busy | Refused::InProgress) => Err(PublishError::Busy),
        };
        let _ = reply.send(answer);
    }

    /// Follows an [`Outcome::Taken`] whose hash is that of `bytes`, which the node may have lost.
    pub fn repeat(
        &mut self,
        now: Time,
        to: &mut Publisher<'_>,
        Repeat { height, hash, bytes }: Repeat,
        reply: Reply,
    ) {
        if self.0.contains_key(&height) {
            return self.begin(now, to, height, bytes, reply);
        }
        match to.mesh.publish_again(now, height, bytes) {
            Ok(true) => {
                let waiting = Waiting { first: reply, since: now, hash, repeats: Vec::new() };
                self.0.insert(height, waiting);
            }
            Ok(false) => drop(reply.send(Ok(Outcome::Taken { hash }))),
            Err(_) => drop(reply.send(Err(PublishError::Busy))),
        }
    }

    pub fn signed(&mut self, height: u64, hash: [u8; 32]) {
        self.0.entry(height).and_modify(|waiting| waiting.hash = hash);
    }

    pub fn saved(
        &mut self,
        now: Time,
        to: &mut Publisher<'_>,
        height: u64,
        result: io::Result<()>,
    ) {
        to.mesh.handle_saved(now, height, result.is_ok());
        let Some(Waiting { first, since, hash, repeats }) = self.0.remove(&height) else { return };
        if result.is_ok() {
            to.vitals.signing.observe((now - since).as_secs_f64());
            info!(height, took = ?(now - since), "signed and synced a block");
        }
        let signed_before = to.shared.store.ledger().signed(height).map(|header| header.hash);
        let _ = first.send(match (result, signed_before) {
            (Ok(()), _) => Ok(Outcome::Signed { hash }),
            // The store remembers a header whose bytes were damaged, and of which the mesh never heard.
            (Err(_), Some(other)) if other != hash => Err(PublishError::Conflict { hash: other }),
            (Err(error), _) => Err(PublishError::Disk(error)),
        });
        for (bytes, reply) in repeats {
            self.begin(now, to, height, bytes, reply);
        }
    }
}

/// The parts of the driver that publishing works on.
pub struct Publisher<'a> {
    pub mesh: &'a mut Mesh<Ristretto>,
    pub shared: &'a Shared,
    pub vitals: &'a mut Vitals,
}
