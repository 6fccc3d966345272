//! Bounds on the bytes of the blocks that are on their way from or to clients.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use super::connections::Connection;

/// How long a request waits for room.
const PATIENCE: Duration = Duration::from_secs(4);

pub struct Room(Arc<Semaphore>);

/// The room for downloads. A client may keep its part of `main` however slowly it reads. While that is full, a download
/// begins in `spare` and goes on waiting for `main`. If that wait fails before the download has ended, its
/// connection is closed. So slow readers cannot keep a quick one from a block.
pub struct Downloads {
    main: Room,
    spare: Room,
}

/// The room of one download.
pub struct Place {
    permit: OwnedSemaphorePermit,
    /// The wait for the main room, if `permit` is of the spare one.
    wait: Option<Pin<Box<dyn Future<Output = Option<OwnedSemaphorePermit>> + Send>>>,
}

/// A download keeps its room until this is dropped.
pub enum Lease {
    Main { _permit: OwnedSemaphorePermit },
    Spare { _ended: oneshot::Sender<()> },
}

impl Room {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(bytes)))
    }

    /// `None` if no room comes free in time.
    pub fn take(&self, bytes: usize) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let permit = timeout(PATIENCE, self.0.clone().acquire_many_owned(bytes as u32));
        async { permit.await.ok()?.ok() }
    }
}

impl Downloads {
    pub fn new(main: usize, spare: usize) -> Self {
        Self { main: Room::new(main), spare: Room::new(spare) }
    }

    /// `None` if no room comes free in time.
    pub async fn take(&self, bytes: usize) -> Option<Place> {
        let mut main = Box::pin(self.main.take(bytes));
        tokio::select! {
            biased;
            permit = &mut main => Some(Place { permit: permit?, wait: None }),
            permit = self.spare.take(bytes) => Some(Place { permit: permit?, wait: Some(main) }),
        }
    }
}

impl Place {
    /// Says that the block is about to be sent on this connection.
    pub fn begin(self, connection: &Arc<Connection>) -> Lease {
        let Some(wait) = self.wait else { return Lease::Main { _permit: self.permit } };
        let (mut permit, connection) = (self.permit, Arc::clone(connection));
        let (sender, mut ended) = oneshot::channel();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = &mut ended => return,
                main = wait => match main {
                    Some(main) => drop(std::mem::replace(&mut permit, main)),
                    None => connection.close(),
                },
            }
            let _ = ended.await;
        });
        Lease::Spare { _ended: sender }
    }
}
