//! Accepts API connections, and sees to it that they cannot pile up.
//!
//! Invariant: a new connection never waits for room. Those that have no [`Seat`] make way for it,
//! and one that has had no answer yet is told why.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use axum::http::StatusCode;
use hyper::Request;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::Notify;
use tokio::task::{self, JoinSet};
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::error::Refusal;
use super::seats::{Pool, Seat, Seats, max_connections};
use super::socket::Socket;
use crate::Ends;
use crate::node::Caller;

/// How long a client may send no request, or leave an answer unread.
const PATIENCE: Duration = Duration::from_secs(60);
/// The connections that the kernel keeps until they are accepted. The default of 128 loses some of a burst.
const BACKLOG: u32 = 4096;
/// The most that a connection buffers each way, and so the longest head of a request. The default is 400 KB.
pub const MAX_BUFFER: usize = 32 << 10;
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Each request has its connection among its extensions.
pub struct Connection {
    pub ends: Ends,
    socket: Socket,
    seats: Seats,
    seat: Mutex<Option<Seat>>,
    is_own_client: AtomicBool,
    closing: Notify,
    streaming: Notify,
}

impl Connection {
    /// Takes a common seat, or else one of `reserve`, unless the connection has a seat.
    pub fn take_seat(&self, reserve: Pool) -> Result<(), Refusal> {
        let mut seat = self.seat.lock();
        if seat.is_none() {
            let free = self.seats.take(Pool::Common).or_else(|| self.seats.take(reserve));
            let own = || self.is_favoured().then(|| self.seats.take(Pool::OwnReads)).flatten();
            let free = free.or_else(|| (reserve == Pool::Reads).then(own).flatten());
            *seat = Some(free.ok_or_else(busy)?);
        }
        Ok(())
    }

    /// Says whether the present request is of the node's own client, which has seats and room that others cannot take.
    pub fn set_favoured(&self, is_own_client: bool) {
        self.is_own_client.store(is_own_client, Ordering::Relaxed);
    }

    pub fn is_favoured(&self) -> bool {
        self.is_own_client.load(Ordering::Relaxed)
    }

    /// Whether the connection may stay open after its answer.
    pub fn has_common_seat(&self) -> bool {
        self.seat.lock().as_ref().is_some_and(|seat| seat.pool == Pool::Common)
    }

    /// Runs a search by hash. A client that closes its sending side may have left, or may be waiting. So from then on
    /// the search goes on as a [reader's](Caller::Reader), which gets the block and has nothing delivered.
    pub async fn seek<F: Future>(&self, caller: Caller, search: impl Fn(Caller) -> F) -> F::Output {
        tokio::select! {
            biased;
            found = search(caller) => found,
            () = self.socket.ended(), if caller == Caller::Host => search(Caller::Reader).await,
        }
    }

    /// Ends the connection, and drops what is waiting to be sent on it.
    pub fn close(&self) {
        self.closing.notify_one();
    }

    /// Says that the answer has no end, which needs a seat that may be kept. The connection then ends as soon as the
    /// client closes its sending side, or a reader that has left would keep its seat until a write fails.
    pub fn begin_stream(&self) -> Result<(), Refusal> {
        if !self.has_common_seat() {
            let seat = self.is_favoured().then(|| self.seats.take(Pool::OwnStreams)).flatten();
            *self.seat.lock() = Some(seat.ok_or_else(busy)?);
        }
        self.streaming.notify_one();
        Ok(())
    }

    fn is_seated(&self) -> bool {
        self.seat.lock().is_some()
    }

    /// A client that has closed its sending side may be waiting, or may have left. It is taken to have left if its
    /// seat is scarce.
    fn is_abandoned(&self, max_connections: usize) -> bool {
        self.seat.lock().as_ref().is_some_and(|seat| seat.is_scarce(max_connections))
            && self.socket.has_ended()
    }
}

pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Never returns. Dropping it closes every connection.
pub async fn accept(listener: TcpListener, router: Router) {
    let (seats, mut tasks) = (Seats::default(), JoinSet::new());
    // Oldest first.
    let mut open = VecDeque::<(task::Id, Arc<Connection>)>::new();
    let mut spare_file = None;
    loop {
        spare_file = spare_file.or_else(|| listener.as_fd().try_clone_to_owned().ok());
        let (stream, from) = tokio::select! {
            biased;
            Some(ended) = tasks.join_next_with_id() => {
                let ended = ended.map_or_else(|error| error.id(), |(id, ())| id);
                open.retain(|&(id, _)| id != ended);
                continue;
            }
            accepted = listener.accept() => match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    warn!(%error, "cannot accept an API connection");
                    // If the process has no file left, this one is enough to say so.
                    drop(spare_file.take());
                    turn_away(&listener).await;
                    continue;
                }
            },
        };
        let Ok(to) = stream.local_addr() else { continue };
        let max = max_connections();
        let ousted = (open.len() >= max).then(|| to_close(&open)).flatten();
        open.retain(|(id, connection)| {
            let is_closed = Some(*id) == ousted || connection.is_abandoned(max);
            if is_closed {
                connection.close();
            }
            !is_closed
        });
        let (ends, socket, seats) = (Ends::new(from, to), Socket::new(stream), seats.clone());
        let (seat, is_own_client, closing, streaming) = Default::default();
        let connection =
            Arc::new(Connection { ends, socket, seats, seat, is_own_client, closing, streaming });
        open.push_back((
            tasks.spawn(serve(router.clone(), Arc::clone(&connection))).id(),
            connection,
        ));
        // Those that were closed give their files back, and those whose requests have come take their seats.
        task::yield_now().await;
    }
}

/// Refuses whoever connects for a moment.
async fn turn_away(listener: &TcpListener) {
    let refuse_all = async {
        while let Ok((stream, _)) = listener.accept().await {
            Socket::new(stream).say_last(&busy().to_bytes());
        }
        sleep(ACCEPT_AGAIN_AFTER).await;
    };
    let _ = timeout(ACCEPT_AGAIN_AFTER, refuse_all).await;
}

/// The oldest connection with no seat, of the address that has the most, so that a flood ousts itself.
fn to_close(open: &VecDeque<(task::Id, Arc<Connection>)>) -> Option<task::Id> {
    let unseated = Vec::from_iter(open.iter().filter(|(_, connection)| !connection.is_seated()));
    let mut counts = BTreeMap::<_, usize>::new();
    for (_, connection) in &unseated {
        *counts.entry(connection.ends.client.ip()).or_default() += 1;
    }
    let oldest =
        unseated.iter().min_by_key(|(_, connection)| Reverse(counts[&connection.ends.client.ip()]));
    oldest.map(|(id, _)| *id)
}

/// An error here is one client's own affair, so none is reported.
async fn serve(router: Router, connection: Arc<Connection>) {
    let socket = &connection.socket;
    // Nagle's algorithm would hold an event back until the one before it is acknowledged.
    let _ = socket.stream().set_nodelay(true);
    #[cfg(target_os = "linux")]
    let _ =
        rustix::net::sockopt::set_tcp_user_timeout(socket.stream(), PATIENCE.as_millis() as u32);
    let router = TowerToHyperService::new(router);
    let service = service_fn(|mut request: Request<_>| {
        request.extensions_mut().insert(Arc::clone(&connection));
        router.call(request)
    });
    let serving = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(PATIENCE)
        .max_buf_size(MAX_BUFFER)
        // A client that has closed its sending side may still want its answer (RFC 9112, section 9.6).
        .half_close(true)
        .serve_connection(TokioIo::new(socket.clone()), service);
    let reader_left = async {
        connection.streaming.notified().await;
        socket.ended().await
    };
    tokio::select! {
        biased;
        () = connection.closing.notified() => {
            // `busy` would say that nothing is signed.
            let refusal = if connection.is_seated() { abandoned() } else { busy() };
            socket.say_last(&refusal.to_bytes());
        }
        _ = serving => {}
        () = reader_left => {}
    }
}

fn busy() -> Refusal {
    Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "busy", "too many connections are open")
}

fn abandoned() -> Refusal {
    let message = "too many connections are open, and this one is half closed; the request may have taken effect";
    Refusal::new(StatusCode::SERVICE_UNAVAILABLE, "abandoned", message)
}
