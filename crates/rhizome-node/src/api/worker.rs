//! A thread for the API's work that blocks. It starts with the API, since the system may allow no thread later.

use std::panic::{self, AssertUnwindSafe};
use std::{io, thread};

use tokio::sync::{mpsc, oneshot};

use crate::Stopped;

/// Does one job at a time, and ends when it is dropped.
pub struct Worker(mpsc::Sender<Box<dyn FnOnce() + Send>>);

impl Worker {
    pub fn start(name: &str) -> io::Result<Self> {
        let (sender, mut jobs) = mpsc::channel::<Box<dyn FnOnce() + Send>>(1);
        thread::Builder::new().name(name.into()).spawn(move || {
            while let Some(job) = jobs.blocking_recv() {
                // A panic fails its own request, and has been logged.
                let _ = panic::catch_unwind(AssertUnwindSafe(job));
            }
        })?;
        Ok(Self(sender))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Stopped> {
        let (reply, answer) = oneshot::channel();
        self.0.send(Box::new(move || drop(reply.send(job())))).await.map_err(|_| Stopped)?;
        answer.await.map_err(|_| Stopped)
    }
}
