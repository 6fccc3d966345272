//! Bounds on the bytes that are on their way from or to clients.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::timeout;

use super::connections::Connection;

/// How long a request waits for room.
const PATIENCE: Duration = Duration::from_secs(4);

struct Room {
    free: Arc<Semaphore>,
    bytes: usize,
}

/// The room for uploads, or that for downloads. A client may keep its part of `main` however slow it is. While that is
/// full, a transfer begins in `spare` and goes on waiting for `main`. If that wait fails before the transfer has
/// ended, the transfer fails too. So slow clients cannot hold up a quick one.
pub struct Rooms {
    main: Room,
    spare: Room,
}

/// The room of one transfer.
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

struct Leased {
    bytes: Bytes,
    _room: Arc<[Lease]>,
}

impl AsRef<[u8]> for Leased {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Part of an answer, which keeps the answer's room until its last byte is sent.
pub fn leased(bytes: Bytes, room: Arc<[Lease]>) -> Bytes {
    Bytes::from_owner(Leased { bytes, _room: room })
}

impl Room {
    fn new(bytes: usize) -> Self {
        Self { free: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// `None` if no room comes free in time. A transfer that is larger than the room takes all of it.
    fn take(&self, bytes: usize) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let bytes = bytes.min(self.bytes) as u32;
        let permit = timeout(PATIENCE, self.free.clone().acquire_many_owned(bytes));
        async { permit.await.ok()?.ok() }
    }

    fn take_now(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_many_owned(bytes.min(self.bytes) as u32).ok()
    }
}

impl Rooms {
    pub fn new(main: usize, spare: usize) -> Self {
        Self { main: Room::new(main), spare: Room::new(spare) }
    }

    /// For bytes that are in memory already, which would go uncounted during a wait.
    pub fn take_now(&self, bytes: usize) -> Option<Place> {
        if let Some(permit) = self.main.take_now(bytes) {
            return Some(Place { permit, wait: None });
        }
        let permit = self.spare.take_now(bytes)?;
        Some(Place { permit, wait: Some(Box::pin(self.main.take(bytes))) })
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
    /// Waits for an upload, and gives it with the room that it keeps. `None` if it has had no main room in time.
    pub async fn receive<T>(
        self,
        upload: impl Future<Output = T>,
    ) -> Option<(T, OwnedSemaphorePermit)> {
        let (Place { mut permit, wait }, mut upload) = (self, pin!(upload));
        if let Some(wait) = wait {
            tokio::select! {
                biased;
                body = &mut upload => return Some((body, permit)),
                main = wait => permit = main?,
            }
        }
        Some((upload.await, permit))
    }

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
