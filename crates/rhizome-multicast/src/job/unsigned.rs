//! The one job that a worker cannot do, because the node lacks the key.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_wire::header::{Header, SignedHeader};
use rhizome_wire::names::Height;

use super::{Done, Job, Outcome, Task, hash_to_sign};
use crate::backend::Backend;

/// A block whose header names a [signer](Header::signer).
pub struct Unsigned {
    header: Header,
    bytes: Bytes,
    begun: Option<Box<SignedHeader>>,
    since: Time,
}

impl<B: Backend> Job<B> {
    /// What a signer must do in place of [`run`](Self::run), if the job is such a one.
    pub fn for_signer(&self) -> Option<Unsigned> {
        let Job(Task::Sign { header, bytes, begun, .. }, since) = self else { return None };
        header.signer.map(|_| Unsigned {
            header: header.clone(),
            bytes: bytes.clone(),
            begun: begun.clone(),
            since: *since,
        })
    }
}

impl Unsigned {
    /// The block's height.
    pub fn height(&self) -> Height {
        self.header.height
    }

    /// Hashes the block, and calls `sign` with its header. `None` if the signature is false.
    pub fn run<B: Backend, E>(
        self,
        sign: impl FnOnce(&Header) -> Result<[u8; 64], E>,
    ) -> Result<Option<Done<B>>, E> {
        let header = match hash_to_sign::<B>(&self.bytes, self.begun.as_deref()) {
            Ok(hash) => Header { hash, ..self.header },
            Err(segment) => return Ok(Some(Done(Outcome::Contradicted { segment }, self.since))),
        };
        let signature = sign(&header)?;
        let (header, bytes) = (header.with_signature(&signature), self.bytes);
        Ok(header.is_signed::<B>().then_some(Done(Outcome::Signed { header, bytes }, self.since)))
    }
}
