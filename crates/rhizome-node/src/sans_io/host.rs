//! What a [`Dispatcher`](super::Dispatcher) needs from the machine that it runs on.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_mesh::{Backend, BlockHash, Confirmation, Done, Fetched, Job, Mesh};

use super::requests::Request;
use crate::PublishError;

/// A mesh with a clock, a socket, workers and a disk: real ones in a node, and models of them in the
/// simulator. No method may block.
pub trait Host {
    type Backend: Backend;
    /// The way to answer one call to publish.
    type Reply;

    fn mesh(&mut self) -> &mut Mesh<Self::Backend>;

    /// The mesh's clock. It advances while the host sends or runs a job.
    fn now(&self) -> Time;

    /// Calls the mesh's `handle_timeout`. The lab's attackers run their own timers here too.
    fn handle_timeout(&mut self, now: Time) {
        self.mesh().handle_timeout(now);
    }

    /// Sends every datagram that the mesh has ready at `now`.
    fn transmit(&mut self, now: Time);

    /// Runs a job on this thread.
    fn run(&mut self, job: Job<Self::Backend>) -> Done<Self::Backend>;

    /// Gives a job to a worker, whose result goes to the mesh's `handle_done`.
    fn spawn(&mut self, job: Job<Self::Backend>);

    /// Queues work for the disk.
    fn submit(&mut self, request: Request);

    /// The bytes that a decoded chunk takes on disk. Without payloads, that is not its length.
    fn chunk_len(&self, chunk: &Bytes) -> usize {
        chunk.len()
    }

    /// The hash of the block that the ledger holds as signed and not yet delivered.
    fn signed_hash(&self, height: u64) -> Option<BlockHash>;

    fn answer(&mut self, reply: Self::Reply, answer: Result<Outcome, PublishError>);

    /// Ends a wait that the mesh's `confirm` began.
    fn confirmed(&mut self, confirmation: Confirmation);

    /// Ends a wait that the mesh's `fetch` began.
    fn fetched(&mut self, fetched: Fetched);
}

/// How a call to publish ended, if it was not refused.
#[derive(Debug, PartialEq, Eq)]
pub enum Outcome {
    Signed {
        hash: BlockHash,
    },
    /// A block exists already. The caller compares hashes, which is too much work for the packet thread.
    Taken {
        hash: BlockHash,
    },
}
