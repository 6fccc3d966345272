//! An [`Exchange`] on a UDP socket.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use rhizome_link::Time;
use tokio::net::UdpSocket;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::exchange::MTU;
use crate::{Config, Exchange, LinkKey, Message, Peer, SendError};

/// The inbox holds this many seconds of one sender's quota, and drops what arrives beyond that.
const INBOX_SECONDS: usize = 16;

/// Sends messages to peers. Clones share the socket, which closes when the inbox is dropped.
#[derive(Clone)]
pub struct Messenger(Arc<Shared>);

struct Shared {
    exchange: Mutex<Exchange>,
    started: Instant,
    has_output: Notify,
}

impl Messenger {
    /// Binds a socket, and serves it from a Tokio task. Also returns the inbox.
    pub async fn bind(
        listen: SocketAddr,
        config: Config,
    ) -> io::Result<(Self, mpsc::Receiver<Message>)> {
        let socket = UdpSocket::bind(listen).await?;
        let (arrivals, inbox) =
            mpsc::channel(INBOX_SECONDS * usize::from(config.messages_per_second.get()));
        let exchange = Mutex::new(Exchange::new(Time::ZERO, config, rand::random()));
        let shared = Shared { exchange, started: Instant::now(), has_output: Notify::new() };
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
        self.0.exchange.lock().is_linked(peer)
    }

    /// Sends a message, without waiting. `Ok` does not mean that it will arrive.
    pub fn send(&self, to: &LinkKey, message: &[u8]) -> Result<(), SendError> {
        self.0.exchange.lock().send(self.now(), to, message)?;
        self.0.has_output.notify_one();
        Ok(())
    }

    fn now(&self) -> Time {
        Time::ZERO + self.0.started.elapsed()
    }

    async fn serve(self, socket: UdpSocket, arrivals: mpsc::Sender<Message>) {
        let (Shared { exchange, started, has_output }, mut datagram) = (&*self.0, [0; MTU]);
        let mut out = Vec::new();
        while !arrivals.is_closed() {
            exchange.lock().handle_timeout(self.now());
            while let Some(to) = { exchange.lock().poll_transmit(self.now(), &mut out) } {
                // A datagram that cannot be sent is one more loss.
                let _ = socket.send_to(&out, to).await;
                out.clear();
            }
            let deadline = *started + (exchange.lock().poll_timeout() - Time::ZERO);
            tokio::select! {
                Ok((len, mut from)) = socket.recv_from(&mut datagram) => {
                    from.set_ip(from.ip().to_canonical());
                    let message = exchange.lock().handle_datagram(self.now(), from, &mut datagram[..len]);
                    // The socket cannot wait for a full inbox, or the links would time out.
                    let _ = message.map(|message| arrivals.try_send(message));
                }
                () = has_output.notified() => {}
                () = sleep_until(deadline) => {}
            }
        }
    }
}
