//! The jobs that the multicast's owner begins.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_overlay::Identity;
use rhizome_wire::header::{Header, SignedHeader};

use super::{Job, Task};
use crate::backend::Backend;

/// A block that is to be hashed and signed.
pub struct Signing {
    pub identity: Identity,
    pub header: Header,
    pub bytes: Bytes,
    /// The segment that the block must begin with.
    pub begun: Option<Box<SignedHeader>>,
}

impl Signing {
    pub(crate) fn into_task<B: Backend>(self) -> Task<B> {
        let Signing { identity, header, bytes, begun } = self;
        Task::Sign { identity, header, bytes, begun }
    }
}

impl<B: Backend> Job<B> {
    #[doc(hidden)]
    pub fn sign(now: Time, signing: Signing) -> Self {
        Job(signing.into_task(), now)
    }

    /// Signs a stream's next segment. The hasher has had all before these chunks.
    #[doc(hidden)]
    pub fn sign_segment(
        now: Time,
        identity: Identity,
        header: Header,
        (hasher, chunks): (Box<blake3::Hasher>, Vec<Bytes>),
    ) -> Self {
        Job(Task::Segment { identity, header, hasher, chunks }, now)
    }
}
