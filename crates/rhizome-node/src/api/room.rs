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
/// ended, the transfer fails too. Slow clients that keep coming fill `spare` as well, so the node's own client, which
/// is [favoured](Connection::is_favoured), also has `reserved`.
pub struct Rooms {
    main: Room,
    spare: Room,
    reserved: Room,
}

/// The room of one transfer.
pub struct Place {
    permit: OwnedSemaphorePermit,
    is_reserved: bool,
    /// The wait for the main room, if `permit` is of the spare one.
    wait: Option<Pin<Box<dyn Future<Output = Option<OwnedSemaphorePermit>> + Send>>>,
}

/// A download keeps its room until this is dropped.
pub enum Lease {
    Main { _permit: OwnedSemaphorePermit },
    Reserved { _permit: OwnedSemaphorePermit },
    Spare { _ended: oneshot::Sender<()> },
}

impl Lease {
    pub fn is_main(&self) -> bool {
        matches!(self, Lease::Main { .. })
    }
}

struct Leased<T> {
    bytes: Bytes,
    _room: T,
}

impl<T> AsRef<[u8]> for Leased<T> {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// Part of an answer, which keeps the answer's room until its last byte is sent.
pub fn leased(bytes: Bytes, room: impl Send + 'static) -> Bytes {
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
        Self { main: Room::new(main), spare: Room::new(spare), reserved: Room::new(0) }
    }

    pub fn with_reserved(self, bytes: usize) -> Self {
        Self { reserved: Room::new(bytes), ..self }
    }

    /// For an answer that is in memory already, which would go uncounted during a wait.
    pub fn take_now_for(&self, connection: &Connection, bytes: usize) -> Option<Place> {
        if let Some(permit) = self.main.take_now(bytes) {
            return Some(Place::main(permit));
        }
        if connection.is_favoured()
            && let Some(permit) = self.reserved.take_now(bytes)
        {
            return Some(Place::reserved(permit));
        }
        let permit = self.spare.take_now(bytes)?;
        Some(Place { wait: Some(Box::pin(self.main.take(bytes))), ..Place::main(permit) })
    }

    /// For an answer. `None` if no room comes free in time.
    pub async fn take_for(&self, connection: &Connection, bytes: usize) -> Option<Place> {
        if let Some(place) = self.take_now_for(connection, bytes) {
            return Some(place);
        }
        tokio::select! {
            place = self.take(bytes) => place,
            permit = self.reserved.take(bytes), if connection.is_favoured() => permit.map(Place::reserved),
        }
    }

    /// `None` if no room comes free in time.
    pub async fn take(&self, bytes: usize) -> Option<Place> {
        let mut main = Box::pin(self.main.take(bytes));
        tokio::select! {
            biased;
            permit = &mut main => permit.map(Place::main),
            permit = self.spare.take(bytes) => Some(Place { wait: Some(main), ..Place::main(permit?) }),
        }
    }
}

impl Place {
    fn main(permit: OwnedSemaphorePermit) -> Place {
        Place { permit, is_reserved: false, wait: None }
    }

    fn reserved(permit: OwnedSemaphorePermit) -> Place {
        Place { permit, is_reserved: true, wait: None }
    }

    /// Waits for an upload, and gives it with the room that it keeps. `None` if it has had no main room in time.
    pub async fn receive<T>(
        self,
        upload: impl Future<Output = T>,
    ) -> Option<(T, OwnedSemaphorePermit)> {
        let (Place { mut permit, wait, .. }, mut upload) = (self, pin!(upload));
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
        if self.is_reserved {
            return Lease::Reserved { _permit: self.permit };
        }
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
