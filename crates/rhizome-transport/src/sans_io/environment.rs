//! What a [`Dispatcher`](super::Dispatcher) needs from the machine that it runs on.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_mesh::{Backend, Done, Event, Fetched, Height, Job, Mesh};

use super::calls::{Outcome, Publish};
use crate::PublishError;

/// A mesh with a clock, a socket, workers and a host: real ones in a transport, and models of them in the
/// simulator. No method may block.
pub trait Environment {
    type Backend: Backend;
    /// The way to answer one call to publish.
    type Reply;

    fn mesh(&mut self) -> &mut Mesh<Self::Backend>;

    /// The mesh's clock. It advances while this thread sends or runs a job.
    fn now(&self) -> Time;

    /// Runs the timers of the mesh and the host.
    fn handle_timeout(&mut self, now: Time);

    /// Sends every datagram that the mesh has ready at `now`.
    fn transmit(&mut self, now: Time);

    /// Runs a job on this thread.
    fn run(&mut self, job: Job<Self::Backend>) -> Done<Self::Backend>;

    /// Gives a job to a worker, whose result goes to the mesh's `handle_done`.
    fn spawn(&mut self, job: Job<Self::Backend>);

    /// See [`Host::handle_event`](crate::Host::handle_event).
    fn handle_event(&mut self, now: Time, event: Event);

    /// See [`Host::check_signing`](crate::Host::check_signing).
    fn check_signing(&mut self, now: Time, call: &Publish) -> Result<(), PublishError>;

    /// See [`Host::handle_accepted`](crate::Host::handle_accepted).
    fn handle_accepted(&mut self, height: Height, bytes: Bytes);

    fn answer(&mut self, reply: Self::Reply, answer: Result<Outcome, PublishError>);

    /// Ends a wait that the mesh's `fetch` began.
    fn fetched(&mut self, fetched: Fetched);
}
