//! The one job that a worker cannot do, because the node lacks the key.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_wire::header::Header;
use rhizome_wire::names::Height;

use super::{Done, Job, Outcome, Task};
use crate::backend::Backend;

/// A block whose header names a [signer](Header::signer).
pub struct Unsigned {
    header: Header,
    bytes: Bytes,
    since: Time,
}

impl<B: Backend> Job<B> {
    /// What a signer must do in place of [`run`](Self::run), if the job is such a one.
    pub fn for_signer(&self) -> Option<Unsigned> {
        let Job(Task::Sign { header, bytes, .. }, since) = self else { return None };
        header.signer.map(|_| Unsigned {
            header: header.clone(),
            bytes: bytes.clone(),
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
        let header = Header { hash: B::hash(&self.bytes), ..self.header };
        let signature = sign(&header)?;
        let (header, bytes) = (header.with_signature(&signature), self.bytes);
        Ok(header.is_signed::<B>().then_some(Done(Outcome::Signed { header, bytes }, self.since)))
    }
}
