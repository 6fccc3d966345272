//! Accepts API connections, and sees to it that they cannot pile up.
//!
//! Invariant: a new connection never waits for room. Those that have shown no right to the API make
//! way for it, and the others are too few to take every place.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;
use tracing::warn;

use super::socket::Socket;

/// Half of the usual limit on open files, so that clients cannot leave the store without any.
const MAX_TRUSTED: usize = 512;
/// The rest are for probes, and for clients that have yet to send a request.
const MAX_CONNECTIONS: usize = MAX_TRUSTED + 64;
/// With fewer seats free, clients that have closed their sending side are taken to have left.
const SCARCE_SEATS: usize = 64;
/// How long a client may send no request, or leave an answer unread.
const PATIENCE: Duration = Duration::from_secs(60);

/// Each request has its connection among its extensions.
pub struct Connection {
    from: IpAddr,
    socket: Socket,
    seats: Arc<Semaphore>,
    /// Only a trusted connection has one.
    seat: OnceLock<OwnedSemaphorePermit>,
    closing: Notify,
    streaming: Notify,
}

impl Connection {
    /// Keeps the connection from being closed for a newer one. Returns whether there was room.
    pub fn trust(&self) -> bool {
        self.is_trusted()
            || (Arc::clone(&self.seats).try_acquire_owned())
                .is_ok_and(|seat| self.seat.set(seat).is_ok())
    }

    /// Ends the connection, and drops what is waiting to be sent on it.
    pub fn close(&self) {
        self.closing.notify_one();
    }

    /// Says that the answer has no end. The connection then ends as soon as the client closes its sending side,
    /// or a reader that has left would keep its seat until a write fails.
    pub fn begin_stream(&self) {
        self.streaming.notify_one();
    }

    fn is_trusted(&self) -> bool {
        self.seat.get().is_some()
    }
}

/// Never returns. Dropping it closes every connection.
pub async fn accept(listener: TcpListener, router: Router) {
    let seats = Arc::new(Semaphore::new(MAX_TRUSTED));
    // Oldest first.
    let (mut tasks, mut open) = (JoinSet::new(), VecDeque::<(Arc<Connection>, AbortHandle)>::new());
    loop {
        tokio::select! {
            biased;
            Some(_) = tasks.join_next() => open.retain(|(_, task)| !task.is_finished()),
            accepted = listener.accept(), if tasks.len() <= MAX_CONNECTIONS => match accepted {
                Ok((stream, from)) => {
                    if tasks.len() == MAX_CONNECTIONS && let Some(task) = to_close(&open) {
                        task.abort();
                    }
                    if seats.available_permits() < SCARCE_SEATS {
                        open.iter().filter(|(it, _)| it.socket.has_ended()).for_each(|(_, task)| task.abort());
                    }
                    let (from, socket, seats) = (from.ip(), Socket(Arc::new(stream)), Arc::clone(&seats));
                    let (seat, closing, streaming) = Default::default();
                    let connection = Arc::new(Connection { from, socket, seats, seat, closing, streaming });
                    let task = tasks.spawn(serve(router.clone(), Arc::clone(&connection)));
                    open.push_back((connection, task));
                }
                Err(error) => {
                    warn!(%error, "cannot accept an API connection");
                    sleep(Duration::from_millis(100)).await;
                }
            },
        }
    }
}

/// The oldest untrusted connection of the address that has the most, so that a flood ousts itself.
fn to_close(open: &VecDeque<(Arc<Connection>, AbortHandle)>) -> Option<&AbortHandle> {
    let untrusted = open.iter().filter(|(connection, _)| !connection.is_trusted());
    let mut counts = BTreeMap::<_, usize>::new();
    for (connection, _) in untrusted.clone() {
        *counts.entry(connection.from).or_default() += 1;
    }
    let oldest = untrusted.min_by_key(|(connection, _)| Reverse(counts[&connection.from]));
    oldest.map(|(_, task)| task)
}

/// An error here is one client's own affair, so none is reported.
async fn serve(router: Router, connection: Arc<Connection>) {
    let socket = &connection.socket;
    // Nagle's algorithm would hold an event back until the one before it is acknowledged.
    let _ = socket.0.set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ = rustix::net::sockopt::set_tcp_user_timeout(&*socket.0, PATIENCE.as_millis() as u32);
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<_>| {
        request.extensions_mut().insert(Arc::clone(&connection));
        router.call(request)
    });
    let serving = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        // A client that has closed its sending side may still want its answer (RFC 9112, section 9.6).
        .half_close(true)
        .serve_connection(TokioIo::new(socket.clone()), service);
    let reader_left = async {
        connection.streaming.notified().await;
        socket.ended().await
    };
    tokio::select! {
        _ = serving => {}
        () = reader_left => {}
        () = connection.closing.notified() => {}
    }
}
