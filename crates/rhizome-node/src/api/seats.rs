//! How many connections the API keeps, and for which requests.
//!
//! Invariant: the seats are fewer than the connections, and the connections leave the store its files.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustix::process::{Resource, getrlimit};

/// For the store's deliveries and reads, and the sockets. A low limit on open files is split in half.
const FILES_SET_ASIDE: u64 = 256;
/// Those without a seat cost little, and the more there may be, the fewer are closed before their request has come.
pub const MAX_CONNECTIONS: u64 = 2048;
pub const MAX_STREAMS: usize = Pool::Common.full_size() + Pool::OwnStreams.full_size();
/// What the usual limit of 1,024 open files leaves. With fewer connections, every pool shrinks in proportion.
const CONNECTIONS_FOR_FULL_POOLS: usize = 768;

/// Only a common seat outlasts its request, so idle clients cannot take the others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pool {
    Common,
    /// For reads that end, once the common seats are taken.
    Reads,
    /// The same for calls that sign or change something.
    Changes,
    /// The same for the streams of the node's own client.
    OwnStreams,
    /// For that client's reads, once others have taken those of `Reads` too.
    OwnReads,
}

/// How many seats of each [`Pool`] are taken.
#[derive(Clone, Default)]
pub struct Seats(Arc<[AtomicUsize; 5]>);

/// A connection with a seat is not closed for a newer one.
pub struct Seat {
    seats: Seats,
    pub pool: Pool,
}

/// The limit is read each time, because an operator can change it under a running node.
pub fn max_connections() -> usize {
    let files = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (files - FILES_SET_ASIDE.min(files / 2)).min(MAX_CONNECTIONS) as usize
}

impl Pool {
    const fn full_size(self) -> usize {
        match self {
            Self::Common => 512,
            Self::Reads => 96,
            Self::Changes => 64,
            Self::OwnStreams | Self::OwnReads => 32,
        }
    }

    fn size(self, max_connections: usize) -> usize {
        let full = self.full_size();
        (full * max_connections / CONNECTIONS_FOR_FULL_POOLS).clamp(1, full)
    }
}

impl Seats {
    pub fn take(&self, pool: Pool) -> Option<Seat> {
        let size = pool.size(max_connections());
        let one_more = |taken| (taken < size).then_some(taken + 1);
        self.0[pool as usize].try_update(Ordering::Relaxed, Ordering::Relaxed, one_more).ok()?;
        Some(Seat { seats: self.clone(), pool })
    }
}

impl Seat {
    /// Whether over seven eighths of this seat's pool are taken.
    pub fn is_scarce(&self, max_connections: usize) -> bool {
        let taken = self.seats.0[self.pool as usize].load(Ordering::Relaxed);
        8 * taken > 7 * self.pool.size(max_connections)
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.seats.0[self.pool as usize].fetch_sub(1, Ordering::Relaxed);
    }
}
