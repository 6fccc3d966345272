//! Blocks on their way to clients.
//!
//! All readers of a stored block share one copy and its room, so a crowd that follows the chain takes no more room
//! than one client. Any number may therefore be reading, and they take turns at the API's thread.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use axum::body::Body;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;

use super::connections::Connection;
use super::room::{Lease, leased};
use crate::BlockName;

/// A turn lasts for about so many bytes.
const TURN: usize = 256 << 10;

/// Bytes for clients, which keep their room until the last reader has been sent its last byte.
pub struct Held {
    pub parts: Vec<Bytes>,
    room: Vec<Lease>,
}

#[derive(Default)]
pub struct Downloads {
    shared: Mutex<BTreeMap<BlockName, Weak<Held>>>,
    line: Arc<Line>,
    begun: AtomicU64,
}

/// The downloads that wait for a turn, by the order in which they began. The oldest goes first, so quick readers finish
/// one after another and not all at the end. A slow one is hardly ever in line, since it waits for its socket.
#[derive(Default)]
struct Line(Mutex<BTreeMap<u64, Arc<Notify>>>);

/// A download's place in the [`Line`].
struct Waiting<'a>(&'a Line, u64);

impl Line {
    async fn take_turn(&self, number: u64) {
        let (called, _waiting) = (Arc::new(Notify::new()), Waiting(self, number));
        self.0.lock().insert(number, Arc::clone(&called));
        while self.0.lock().keys().next() != Some(&number) {
            called.notified().await;
        }
        yield_now().await;
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        let mut line = self.0.0.lock();
        line.remove(&self.1);
        if let Some(next) = line.values().next() {
            next.notify_one();
        }
    }
}

impl Held {
    pub fn new(parts: Vec<Bytes>, room: impl Into<Vec<Lease>>) -> Arc<Held> {
        Arc::new(Held { parts, room: room.into() })
    }
}

impl Downloads {
    /// The copy of a block that other clients are reading.
    pub fn find(&self, name: BlockName) -> Option<Arc<Held>> {
        self.shared.lock().get(&name)?.upgrade()
    }

    /// Offers a copy to later readers, and returns the one to send. Only a copy in the main room is shared, because
    /// a slow reader may keep that for ever.
    pub fn share(&self, name: BlockName, held: Arc<Held>) -> Arc<Held> {
        if let Some(earlier) = self.find(name) {
            return earlier;
        }
        if held.room.iter().all(Lease::is_main) {
            let mut shared = self.shared.lock();
            shared.retain(|_, other| other.strong_count() > 0);
            shared.insert(name, Arc::downgrade(&held));
        }
        held
    }

    /// An answer with these `parts` of what is `held`.
    ///
    /// Only one other client has a turn in each round of the runtime. So a round is short however many are reading,
    /// and the node's own client, which needs no turn, gets about half of the thread.
    pub fn send(&self, connection: &Connection, held: &Arc<Held>, parts: &[Bytes]) -> Response {
        let headers = described(parts.iter().map(Bytes::len).sum());
        let line = (!connection.is_favoured()).then(|| Arc::clone(&self.line));
        let number = self.begun.fetch_add(1, Ordering::Relaxed);
        let slices = parts.iter().flat_map(|part| part.chunks(TURN).map(|at| part.slice_ref(at)));
        let (held, mut sent) = (Arc::clone(held), 0);
        let body = stream::iter(Vec::from_iter(slices)).then(move |slice| {
            let line = line.clone().filter(|_| sent % TURN + slice.len() >= TURN);
            sent += slice.len();
            let slice = leased(slice, Arc::clone(&held));
            async move {
                if let Some(line) = line {
                    line.take_turn(number).await;
                }
                Ok::<_, Infallible>(slice)
            }
        });
        (headers, Body::from_stream(body)).into_response()
    }
}

/// The headers of a body of so many bytes.
pub fn described(len: usize) -> [(HeaderName, String); 2] {
    [
        (header::CONTENT_TYPE, "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH, len.to_string()),
    ]
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn the_oldest_download_finishes_first_and_one_that_is_dropped_holds_nobody_up() {
        let (line, turns) = (Line::default(), Mutex::new(Vec::new()));
        let download = async |number| {
            for _ in 0..3 {
                line.take_turn(number).await;
                turns.lock().push(number);
            }
        };
        let dropped = async { assert!(line.take_turn(0).now_or_never().is_none()) };
        tokio::join!(dropped, download(1), download(2), download(3));
        assert_eq!(*turns.lock(), [1, 1, 1, 2, 2, 2, 3, 3, 3]);
    }
}
