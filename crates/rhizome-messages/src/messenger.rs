//! An [`Exchange`] on a UDP socket.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::{RngExt, rand_core::UnwrapErr, rngs::SysRng};
use rhizome_link::{Addresses, PeerId, Route, Time};
use rhizome_net::{Resolver, Socket};
use rhizome_overlay::MemberAddress;
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::sync::{Notify, Semaphore, mpsc};
use tokio::time::{Instant, sleep_until};

use crate::{Config, Exchange, LinkKey, Message, Peer, SendError};

/// The inbox holds this many seconds of every peer's quota, and drops what arrives beyond that.
const INBOX_SECONDS: usize = 2;
/// Among few peers, it holds this many seconds of one's.
const LEAST_INBOX_SECONDS: usize = 16;
/// How soon a datagram that found the socket full is tried again.
const RETRY_SENDING: Duration = Duration::from_millis(1);

/// How often the names of silent peers are handed to the resolver.
const REVIEW_NAMES: Duration = Duration::from_millis(250);

/// A [`Peer`] whose address may have host names.
#[derive(Clone, Debug)]
pub struct NamedPeer {
    /// Its name.
    pub link_key: LinkKey,
    /// Where it listens, as in `"node.example.org:7401".parse()`. With no address, it has to dial.
    pub address: MemberAddress,
}

/// Sends messages to peers. Clones share the socket, which closes when the inbox is dropped.
#[derive(Clone)]
pub struct Messenger(Arc<Shared>);

/// What each named peer's addresses must have been looked up for.
type Names = BTreeMap<PeerId, MemberAddress>;

/// The locks are taken in the order of the fields.
struct Shared {
    resolver: Mutex<Resolver>,
    names: Arc<Mutex<Names>>,
    exchange: Arc<Mutex<Exchange>>,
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
        let mut socket = Socket::bind(listen)?;
        // Each message is one datagram.
        socket.disable_offload();
        let watch = UdpSocket::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        // The inbox's bound changes with the peers, so `receive` keeps it.
        let (arrivals, inbox) = mpsc::channel(Semaphore::MAX_PERMITS);
        let quota = config.messages_per_second.get().into();
        let mut exchange = Exchange::new(Time::ZERO, config, rand::random());
        exchange.set_entropy(&UnwrapErr(SysRng).random());
        let (names, exchange) = (Arc::default(), Arc::new(Mutex::new(exchange)));
        let shared = Arc::new(Shared {
            resolver: Mutex::new(Resolver::new(report_to(
                Arc::clone(&names),
                Arc::clone(&exchange),
            ))),
            names,
            exchange,
            started: Instant::now(),
            has_output: Notify::new(),
            arrivals: arrivals.downgrade(),
            quota,
        });
        let messenger = Self(shared);
        tokio::spawn(messenger.clone().serve(socket, watch, arrivals));
        Ok((messenger, inbox))
    }

    /// See [`Exchange::set_peers`].
    pub fn set_peers(&self, peers: &[Peer]) {
        let mut resolver = self.0.resolver.lock();
        resolver.set_contacts(std::iter::empty());
        self.0.names.lock().clear();
        self.0.exchange.lock().set_peers(self.now(), peers);
    }

    /// Like [`set_peers`](Self::set_peers). Names are looked up now, every five minutes, and within seconds whenever a
    /// peer does not answer.
    pub fn set_named_peers(&self, peers: &[NamedPeer]) {
        let mut resolver = self.0.resolver.lock();
        let (mut names, mut exchange) = (self.0.names.lock(), self.0.exchange.lock());
        let for_now = |&NamedPeer { link_key, ref address }: &NamedPeer| {
            let known =
                exchange.contact(&link_key).filter(|known| names.get(&known.peer) == Some(address));
            Peer { link_key, addresses: known.map_or(address.literal(), |known| known.addresses) }
        };
        let for_now = Vec::from_iter(peers.iter().map(for_now));
        exchange.set_peers(self.now(), &for_now);
        let contacts = Vec::from_iter(
            peers
                .iter()
                .filter_map(|peer| Some((exchange.contact(&peer.link_key)?.peer, &peer.address))),
        );
        *names = contacts.iter().map(|&(id, address)| (id, address.clone())).collect();
        // The resolver reports under a lock of its own.
        drop((names, exchange));
        resolver.set_contacts(contacts.into_iter());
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

    /// Never waits for the socket or the inbox, because the links would time out meanwhile. `watch` is the
    /// same socket, and only tells when to read.
    async fn serve(self, mut socket: Socket, watch: UdpSocket, arrivals: mpsc::Sender<Message>) {
        let Shared { exchange, resolver, started, has_output, .. } = &*self.0;
        let (mut out, mut unsent, mut next_review) = (Vec::new(), None, Time::ZERO);
        loop {
            exchange.lock().handle_timeout(self.now());
            if self.now() >= next_review {
                next_review = self.now() + REVIEW_NAMES;
                let silent = exchange.lock().take_silent(self.now());
                resolver.lock().look_again(&silent);
            }
            while let Some(sending) = unsent.take().or_else(|| {
                exchange.lock().poll_sending_if(self.now(), &mut out, || socket.is_half_empty())
            }) {
                // A datagram that is refused for any other reason than a full buffer is one more loss.
                if !socket.send(&sending, &out) {
                    unsent = Some(sending);
                    break;
                }
                out.clear();
            }
            let deadline = match unsent {
                Some(_) => Instant::now() + RETRY_SENDING,
                None => *started + (exchange.lock().poll_timeout() - Time::ZERO),
            };
            tokio::select! {
                Ok(_) = watch.ready(Interest::READABLE | Interest::ERROR) => {
                    // An error in the socket's queue is read like a datagram. `try_io` takes one interest at a time.
                    for interest in [Interest::READABLE, Interest::ERROR] {
                        let _ = watch.try_io(interest, || self.read(&mut socket, &arrivals));
                    }
                }
                () = has_output.notified() => {}
                () = sleep_until(deadline) => {}
                () = arrivals.closed() => return,
            }
            // A socket that is always readable must not keep the runtime's other tasks waiting.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Reads one batch. Fails with `WouldBlock` if that has emptied the socket.
    fn read(&self, socket: &mut Socket, arrivals: &mpsc::Sender<Message>) -> io::Result<()> {
        let has_more = socket.receive(|from, _, datagram| self.receive(from, datagram, arrivals));
        if has_more { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }

    fn receive(&self, from: Route, datagram: &mut [u8], arrivals: &mpsc::Sender<Message>) {
        let mut exchange = self.0.exchange.lock();
        let Some(message) = exchange.handle_datagram(self.now(), from, datagram) else { return };
        let room = self.0.quota * (INBOX_SECONDS * exchange.peer_count()).max(LEAST_INBOX_SECONDS);
        drop(exchange);
        if arrivals.max_capacity() - arrivals.capacity() < room {
            let _ = arrivals.try_send(message);
        }
    }
}

/// Takes the resolver's results.
fn report_to(
    names: Arc<Mutex<Names>>,
    exchange: Arc<Mutex<Exchange>>,
) -> impl Fn(PeerId, MemberAddress, Addresses) + Send + Sync {
    move |peer, address, found| {
        let names = names.lock();
        if names.get(&peer) == Some(&address) {
            exchange.lock().set_addresses(peer, found);
        }
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use rhizome_link::link_key;

    use super::*;

    async fn bind(end: u8, listen: SocketAddr) -> (Messenger, mpsc::Receiver<Message>) {
        let messages_per_second = 100.try_into().unwrap();
        let config = Config { link_secret: [end; 32], network_id: [0; 32], messages_per_second };
        Messenger::bind(listen, config).await.unwrap()
    }

    /// The peer has no address of the caller, so only a new look-up can bring the link back.
    #[tokio::test]
    async fn a_peer_that_moves_and_keeps_its_name_is_found_again() {
        let (subnet, port) = (rand::random(), rand::random_range(20_000..30_000));
        let at = move |host| SocketAddr::from(([127, 123, subnet, host], port));
        let (caller, _inbox) = bind(1, at(201)).await;
        let name_server = Arc::new(Mutex::new(at(202)));
        let (asked, Shared { resolver, names, exchange, .. }) =
            (Arc::clone(&name_server), &*caller.0);
        let report = Box::new(report_to(Arc::clone(names), Arc::clone(exchange)));
        *resolver.lock() = Resolver::with(Box::new(move |_, _| Ok(vec![*asked.lock()])), report);
        let link_key = [1, 2].map(|end| link_key(&[end; 32]));
        caller.set_named_peers(&[NamedPeer {
            link_key: link_key[1],
            address: "peer.test:1".parse().unwrap(),
        }]);
        for host in [202, 203] {
            *name_server.lock() = at(host);
            let (peer, mut inbox) = bind(2, at(host)).await;
            peer.set_peers(&[Peer { link_key: link_key[0], addresses: Addresses::default() }]);
            let arrival = async {
                while inbox.try_recv().is_err() {
                    let _ = caller.send(&link_key[1], b"a vote");
                    tokio::time::sleep(Duration::from_millis(50)).await;
                }
            };
            tokio::time::timeout(Duration::from_secs(60), arrival).await.unwrap();
        }
    }
}
