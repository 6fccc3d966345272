//! The handle of a host's threads.

use std::sync::Arc;

use super::driver::Driver;
use super::engine::{Engine, Message};
use crate::{Host, StartError};

/// The way to a transport's packet thread, for its host's threads. It does not keep the transport running.
pub struct Remote<H: Host>(Arc<Engine<Driver<H>>>);

impl<H: Host> Remote<H> {
    pub(crate) fn new(engine: Arc<Engine<Driver<H>>>) -> Self {
        Self(engine)
    }

    /// Runs a brief order on the packet thread. Nothing happens if the transport has stopped.
    pub fn tell(&self, order: impl FnOnce(&mut Driver<H>) + Send + 'static) {
        self.0.packets.send(Message::Call(Box::new(order)));
    }

    /// Starts a thread that the transport cannot do without. The thread must end once the host is
    /// dropped, and the transport stops when the thread ends.
    pub fn spawn(
        &self,
        name: &str,
        work: impl FnOnce() + Send + 'static,
    ) -> Result<(), StartError> {
        self.0.spawn(name, work)
    }

    /// Stops the transport, without waiting.
    pub fn stop(&self) {
        self.0.stop();
    }

    /// Waits until every thread has ended.
    pub async fn stopped(&self) {
        self.0.stopped().await;
    }
}

impl<H: Host> Clone for Remote<H> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}
