//! An [`Exchange`] on a UDP socket.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rhizome_link::Time;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{SendFlags, sendto, sockopt};
use tokio::net::UdpSocket;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};
use tracing::warn;

use crate::exchange::MTU;
use crate::{Config, Exchange, LinkKey, Message, Peer, SendError};

/// The inbox holds this many seconds of every peer's quota, and drops what arrives beyond that.
const INBOX_SECONDS: usize = 2;
/// Among few peers, it holds this many seconds of one's.
const LEAST_INBOX_SECONDS: usize = 16;
/// As the mesh's. The usual buffer holds under a hundred votes, and a clean path sends each only once.
const SOCKET_BUFFER: usize = 4 << 20;
/// How soon a datagram that found the socket full is tried again.
const RETRY_SENDING: Duration = Duration::from_millis(1);

/// Sends messages to peers. Clones share the socket, which closes when the inbox is dropped.
#[derive(Clone)]
pub struct Messenger(Arc<Shared>);

struct Shared {
    exchange: Mutex<Exchange>,
    started: Instant,
    has_output: Notify,
    /// The serving task has the only strong end.
    arrivals: mpsc::WeakSender<Message>,
    quota: usize,
}

impl Messenger {
    /// Binds a socket, and serves it from a Tokio task. Also returns the inbox.
    pub async fn bind(
        listen: SocketAddr,
        config: Config,
    ) -> io::Result<(Self, mpsc::Receiver<Message>)> {
        let socket = UdpSocket::bind(listen).await?;
        enlarge_buffers(&socket)?;
        // The inbox's bound changes with the peers, so `receive` keeps it.
        let (arrivals, inbox) = mpsc::channel(Semaphore::MAX_PERMITS);
        let quota = config.messages_per_second.get().into();
        let mut exchange = Exchange::new(Time::ZERO, config, rand::random());
        exchange.set_entropy(&UnwrapErr(SysRng).random());
        let exchange = Mutex::new(exchange);
        let shared = Shared {
            exchange,
            started: Instant::now(),
            has_output: Notify::new(),
            arrivals: arrivals.downgrade(),
            quota,
        };
        let messenger = Self(Arc::new(shared));
        tokio::spawn(messenger.clone().serve(socket, arrivals));
        Ok((messenger, inbox))
    }

    /// See [`Exchange::set_peers`].
    pub fn set_peers(&self, peers: &[Peer]) {
        self.0.exchange.lock().set_peers(self.now(), peers);
    }

    /// See [`Exchange::is_linked`].
    pub fn is_linked(&self, peer: &LinkKey) -> bool {
        self.is_open() && self.0.exchange.lock().is_linked(peer)
    }

    /// Sends a message, without waiting. `Ok` does not mean that it will arrive.
    pub fn send(&self, to: &LinkKey, message: &[u8]) -> Result<(), SendError> {
        if !self.is_open() {
            return Err(SendError::Closed);
        }
        self.0.exchange.lock().send(self.now(), to, message)?;
        self.0.has_output.notify_one();
        Ok(())
    }

    fn is_open(&self) -> bool {
        self.0.arrivals.upgrade().is_some_and(|arrivals| !arrivals.is_closed())
    }

    fn now(&self) -> Time {
        Time::ZERO + self.0.started.elapsed()
    }

    /// Never waits for the socket or the inbox, because the links would time out meanwhile.
    async fn serve(self, socket: UdpSocket, arrivals: mpsc::Sender<Message>) {
        let Shared { exchange, started, has_output, .. } = &*self.0;
        let (mut datagram, mut out, mut unsent) = ([0; MTU], Vec::new(), None);
        loop {
            exchange.lock().handle_timeout(self.now());
            while let Some(to) = unsent.take().or_else(|| {
                exchange.lock().poll_transmit_if(self.now(), &mut out, || is_half_empty(&socket))
            }) {
                // A datagram that is refused for any other reason is one more loss.
                if sendto(&socket, &out, SendFlags::empty(), &to) == Err(Errno::WOULDBLOCK) {
                    unsent = Some(to);
                    break;
                }
                out.clear();
            }
            let deadline = match unsent {
                Some(_) => Instant::now() + RETRY_SENDING,
                None => *started + (exchange.lock().poll_timeout() - Time::ZERO),
            };
            tokio::select! {
                Ok((len, mut from)) = socket.recv_from(&mut datagram) => {
                    from.set_ip(from.ip().to_canonical());
                    self.receive(from, &mut datagram[..len], &arrivals);
                }
                () = has_output.notified() => {}
                () = sleep_until(deadline) => {}
                () = arrivals.closed() => return,
            }
        }
    }

    fn receive(&self, from: SocketAddr, datagram: &mut [u8], arrivals: &mpsc::Sender<Message>) {
        let mut exchange = self.0.exchange.lock();
        let Some(message) = exchange.handle_datagram(self.now(), from, datagram) else { return };
        let room = self.0.quota * (INBOX_SECONDS * exchange.peer_count()).max(LEAST_INBOX_SECONDS);
        drop(exchange);
        if arrivals.max_capacity() - arrivals.capacity() < room {
            let _ = arrivals.try_send(message);
        }
    }
}

/// Linux caps a request that is too large and other systems refuse it, so this looks at what came of it.
fn enlarge_buffers(socket: &UdpSocket) -> io::Result<()> {
    let _ = sockopt::set_socket_send_buffer_size(socket, SOCKET_BUFFER);
    let _ = sockopt::set_socket_recv_buffer_size(socket, SOCKET_BUFFER);
    let reported =
        sockopt::socket_send_buffer_size(socket)?.min(sockopt::socket_recv_buffer_size(socket)?);
    // Linux reports twice what it granted.
    let bytes = if cfg!(target_os = "linux") { reported / 2 } else { reported };
    if bytes < SOCKET_BUFFER {
        warn!(
            "a socket gets buffers of only {bytes} bytes, so a burst of messages will be lost; run `sysctl -w net.core.rmem_max={SOCKET_BUFFER} net.core.wmem_max={SOCKET_BUFFER}`"
        );
    }
    Ok(())
}

/// The kernel keeps a datagram for an absent host of its own subnet for 3 s, and charges it to the
/// socket. Linux calls a socket writable while half of its buffer is free, which leaves the links a half.
fn is_half_empty(socket: &UdpSocket) -> bool {
    poll(&mut [PollFd::new(socket, PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
}
