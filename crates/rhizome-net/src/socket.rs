//! The UDP socket, with batched receives and segmentation offload where the kernel has them.

use std::io::{self, IoSliceMut};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use quinn_udp::{BATCH_SIZE, RecvMeta, UdpSocketState};
use rhizome_link::{Route, Sending};
use rustix::fs::fstat;
use rustix::io::{Errno, FdFlags, fcntl_setfd};
use rustix::net::{AddressFamily, SocketType, sockopt};
use tracing::warn;

use crate::buffers::{RECEIVE_SLOT, SmallBuffers};
use crate::drops::{Backlog, DropMeter};
use crate::own::refuse_foreign;
use crate::quiet::QuietQueue;
use crate::sender::{Sender, Shared, SocketCounters};

/// A UDP socket that never blocks.
pub struct Socket {
    socket: Arc<UdpSocket>,
    address: SocketAddr,
    sender: Sender,
    slots: Vec<u8>,
    quiet: Option<QuietQueue>,
    backlog: Backlog,
    drops: Arc<DropMeter>,
    datagrams_received: u64,
}

/// Binds `[::]` for both IP versions whatever the system's default is, or `0.0.0.0` on a host
/// without IPv6.
fn bind_everywhere(port: u16) -> io::Result<UdpSocket> {
    let socket = match rustix::net::socket(AddressFamily::INET6, SocketType::DGRAM, None) {
        Err(Errno::AFNOSUPPORT) => return UdpSocket::bind((Ipv4Addr::UNSPECIFIED, port)),
        socket => socket?,
    };
    fcntl_setfd(&socket, FdFlags::CLOEXEC)?;
    sockopt::set_ipv6_v6only(&socket, false)?;
    rustix::net::bind(&socket, &SocketAddr::from((Ipv6Addr::UNSPECIFIED, port)))?;
    Ok(socket.into())
}

/// A socket bound to `[::]` reports IPv4 addresses as mapped ones. A link-local address keeps its scope.
fn route_of(meta: &RecvMeta, listen: SocketAddr) -> Route {
    let mut remote = meta.addr;
    remote.set_ip(remote.ip().to_canonical());
    if let SocketAddr::V6(remote) = &mut remote {
        remote.set_flowinfo(0);
    }
    let local = meta.dst_ip.filter(|_| listen.ip().is_unspecified());
    Route { remote, local: local.map(|ip| ip.to_canonical()) }
}

/// `quinn-udp` asks for each datagram's traffic class and destination, which the kernel copies out one by one. The
/// first is never used, and the second only by a socket that listens everywhere.
#[cfg(target_os = "linux")]
fn decline_unused_details(socket: &UdpSocket, listen: SocketAddr) {
    use nix::sys::socket::{setsockopt, sockopt};

    // A socket refuses the options of the other IP version.
    let _ = setsockopt(socket, sockopt::IpRecvTos, &false);
    let _ = setsockopt(socket, sockopt::Ipv6RecvTClass, &false);
    if !listen.ip().is_unspecified() {
        let _ = setsockopt(socket, sockopt::Ipv4PacketInfo, &false);
        let _ = setsockopt(socket, sockopt::Ipv6RecvPacketInfo, &false);
    }
}

#[cfg(not(target_os = "linux"))]
fn decline_unused_details(_: &UdpSocket, _: SocketAddr) {}

impl Socket {
    /// Binds a socket, and warns if its buffers are small.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = if address.ip() == Ipv6Addr::UNSPECIFIED {
            bind_everywhere(address.port())?
        } else {
            UdpSocket::bind(address)?
        };
        refuse_foreign(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        decline_unused_details(&socket, address);
        if let Some(small) = SmallBuffers::enlarge(&socket) {
            warn!("{small}");
        }
        let (address, socket) = (socket.local_addr()?, Arc::new(socket));
        Ok(Self {
            address,
            sender: Sender::new(Arc::clone(&socket), address, state),
            quiet: None,
            backlog: Backlog::default(),
            drops: Arc::new(DropMeter::new(&[fstat(&socket)?.st_ino])),
            socket,
            slots: vec![0; BATCH_SIZE * RECEIVE_SLOT],
            datagrams_received: 0,
        })
    }

    /// Keeps [quiet](rhizome_link::QUIET) packets from making the socket readable, so the owner must
    /// [receive](Self::receive) on its timers too. Only Linux can do that. After an error the socket works as before.
    pub fn add_quiet_queue(&mut self) -> io::Result<()> {
        let quiet = QuietQueue::beside(&self.socket)?;
        let inodes = [fstat(&self.socket)?.st_ino, fstat(&quiet.socket)?.st_ino];
        (self.quiet, self.drops) = (Some(quiet), Arc::new(DropMeter::new(&inodes)));
        if !self.has_offload() {
            self.disable_offload();
        }
        Ok(())
    }

    /// The queue of quiet packets, while so many come that the owner should wait for it as well.
    pub fn flooded_queue(&self) -> Option<BorrowedFd<'_>> {
        self.quiet.as_ref()?.if_crowded()
    }

    /// Makes the socket send and receive datagrams one by one.
    pub fn disable_offload(&mut self) {
        self.sender.max_segments = 1;
        // A kernel that refuses this has no receive offload.
        #[cfg(target_os = "linux")]
        for socket in
            [&*self.socket].into_iter().chain(self.quiet.as_ref().map(|quiet| &quiet.socket))
        {
            let _ = nix::sys::socket::setsockopt(
                socket,
                nix::sys::socket::sockopt::UdpGroSegment,
                &false,
            );
        }
    }

    /// Whether a run of datagrams can go to the kernel in one piece.
    pub fn has_offload(&self) -> bool {
        self.sender.max_segments > 1
    }

    /// The address that the socket is bound to.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Totals since the socket was bound.
    pub fn counters(&self) -> SocketCounters {
        SocketCounters { datagrams_received: self.datagrams_received, ..self.sender.counters() }
    }

    /// What the kernel has dropped before it was read.
    pub fn drops(&self) -> &Arc<DropMeter> {
        &self.drops
    }

    /// Hands over one batch of waiting datagrams, each with its route, and its Unix time of arrival if the
    /// kernel gives that. Returns whether more may be waiting.
    pub fn receive(&mut self, mut handle: impl FnMut(Route, Option<Duration>, &mut [u8])) -> bool {
        let mut slots = self.slots.chunks_mut(RECEIVE_SLOT);
        let mut slots: [_; BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(slots.next().unwrap_or_default()));
        let mut metas = [RecvMeta::default(); BATCH_SIZE];
        let Shared { state, errors, .. } = &*self.sender.shared;
        errors.lock().resume(&self.socket);
        let filled = match state.recv((&self.socket).into(), &mut slots, &mut metas) {
            Ok(filled) => filled,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            // The echo of an earlier send.
            Err(_) => return errors.lock().drain(state, &self.socket),
        };
        let is_empty = filled < BATCH_SIZE;
        let has_more_quiet = self.quiet.as_mut().is_some_and(|quiet| {
            quiet.read();
            quiet.is_full()
        });
        let mut hand_over = |meta: &RecvMeta, run: &mut [u8]| {
            let (route, stride) = (route_of(meta, self.address), meta.stride.max(1));
            let count = run.len().div_ceil(stride).max(1);
            self.datagrams_received += count as u64;
            if run.is_empty() {
                handle(route, meta.timestamp, &mut []);
            }
            for datagram in run.chunks_mut(stride) {
                handle(route, meta.timestamp, datagram);
            }
            count
        };
        let mut next_quiet = |through| self.quiet.as_mut()?.pop_through(through);
        for (slot, meta) in slots.iter_mut().zip(&metas[..filled]) {
            while let Some((earlier, mut run)) = next_quiet(meta.timestamp.unwrap_or_default()) {
                hand_over(&earlier, &mut run);
            }
            self.backlog.add(meta.len, hand_over(meta, &mut slot[..meta.len]));
        }
        while is_empty && let Some((meta, mut run)) = next_quiet(Duration::MAX) {
            hand_over(&meta, &mut run);
        }
        self.backlog.report(&self.drops, is_empty);
        !is_empty || has_more_quiet
    }

    /// See [`Sender::send`].
    pub fn send(&mut self, sending: &Sending, datagrams: &[u8]) -> bool {
        self.sender.send(sending, datagrams)
    }

    /// See [`Sender::is_half_empty`].
    pub fn is_half_empty(&self) -> bool {
        self.sender.is_half_empty()
    }

    /// A handle with which another thread can send. It keeps the port bound, and the offload as it is now.
    pub fn sender(&self) -> Sender {
        self.sender.clone()
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use rhizome_link::Offload;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    use super::*;

    const COOKIE: [u8; 33] = [5; 33];
    const BULK: [u8; 1000] = [7; 1000];

    fn bind() -> Socket {
        Socket::bind(([127, 0, 0, 1], 0).into()).unwrap()
    }

    fn run_to(to: SocketAddr, segment_size: usize) -> Sending {
        Sending { offload: Offload::Allowed, ..Sending::single(to.into(), segment_size) }
    }

    /// The length of the next receive. A run that was sent in one call arrives in one.
    fn next_len(receiver: &Socket) -> usize {
        receiver.socket.set_nonblocking(false).unwrap();
        receiver.socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        receiver.socket.recv(&mut [0; RECEIVE_SLOT]).unwrap()
    }

    /// Waits for a datagram, and then gives the routes of all that have come.
    fn arrivals(receiver: &mut Socket) -> Vec<Route> {
        let (mut routes, minute) = (Vec::new(), Timespec { tv_sec: 60, tv_nsec: 0 });
        poll(&mut [PollFd::new(receiver, PollFlags::IN)], Some(&minute)).unwrap();
        while receiver.receive(|route, _, _| routes.push(route)) {}
        routes
    }

    #[test]
    fn a_destination_that_the_kernel_refuses_does_not_end_segmentation_offload() {
        let (mut sender, receiver, run) = (bind(), bind(), BULK.repeat(10));
        sender.send(&run_to(receiver.address, BULK.len()), &run);
        let before = next_len(&receiver);
        let receiver = bind();
        sender.send(&run_to(([127, 0, 0, 1], 0).into(), BULK.len()), &run);
        assert_eq!(sender.counters().datagrams_refused, 10);
        sender.send(&run_to(receiver.address, BULK.len()), &run);
        assert_eq!(next_len(&receiver), before);
    }

    #[test]
    fn a_run_that_the_kernel_refuses_is_sent_one_by_one_unless_it_is_a_test() {
        let (mut sender, receiver) = (bind(), bind());
        // No kernel takes so many segments.
        sender.sender.max_segments = 1000;
        sender.send(&run_to(receiver.address, 1), &BULK);
        assert_eq!(
            (sender.counters().datagrams_sent, sender.counters().datagrams_refused),
            (1000, 0)
        );
        sender.send(&Sending { offload: Offload::Required, ..run_to(receiver.address, 1) }, &BULK);
        assert_eq!(
            (sender.counters().datagrams_sent, sender.counters().datagrams_refused),
            (1000, 1000)
        );
    }

    #[test]
    fn a_run_is_not_segmented_if_the_link_or_either_socket_does_without() {
        let first_len = |offload, disabled: Option<usize>| {
            let mut sockets = [bind(), bind()];
            if let Some(end) = disabled {
                sockets[end].disable_offload();
            }
            let sending = Sending { offload, ..run_to(sockets[1].address, BULK.len()) };
            sockets[0].send(&sending, &BULK.repeat(10));
            next_len(&sockets[1])
        };
        assert_eq!(first_len(Offload::Avoided, None), BULK.len());
        assert_eq!([0, 1].map(|end| first_len(Offload::Allowed, Some(end))), [BULK.len(); 2]);
    }

    #[test]
    fn a_socket_without_offload_has_none_for_its_quiet_packets_either() {
        use nix::sys::socket::{getsockopt, sockopt::UdpGroSegment};
        let mut socket = bind();
        socket.disable_offload();
        socket.add_quiet_queue().unwrap();
        assert_ne!(getsockopt(&socket.quiet.unwrap().socket, UdpGroSegment), Ok(true));
    }

    #[test]
    fn nothing_expendable_goes_into_a_send_buffer_that_is_half_full() {
        let (mut sender, receiver) = (bind(), bind());
        let cookie =
            |is_expendable| Sending { is_expendable, ..run_to(receiver.address, COOKIE.len()) };
        sender.send(&cookie(true), &COOKIE);
        assert_eq!(sender.counters().datagrams_sent, 1);

        // A corked datagram is charged to the socket, like one that waits for its host's link address.
        sockopt::set_socket_send_buffer_size(&sender.socket, 40_000).unwrap();
        let more = rustix::net::SendFlags::MORE;
        rustix::net::sendto(&sender.socket, &[0; 50_000], more, &receiver.address).unwrap();
        sender.send(&cookie(true), &COOKIE);
        assert_eq!(
            (sender.counters().datagrams_sent, sender.counters().datagrams_withheld),
            (1, 1)
        );
        sender.send(&cookie(false), &COOKIE);
        assert_eq!(sender.counters().datagrams_sent, 2);
    }

    #[test]
    fn a_reply_leaves_from_the_address_that_was_asked_or_from_any_if_that_is_gone() {
        for listen in ["0.0.0.0:0", "[::]:0"] {
            let (mut server, mut client) = (Socket::bind(listen.parse().unwrap()).unwrap(), bind());
            let asked = SocketAddr::from(([127, 0, 0, 9], server.address.port()));
            client.send(&run_to(asked, 1), &[1]);
            let route = arrivals(&mut server)[0];
            server.send(&Sending::single(route, 1), &[2]);
            assert_eq!(arrivals(&mut client), [asked.into()]);

            server.send(
                &Sending::single(Route { local: Some([192, 0, 2, 1].into()), ..route }, 1),
                &[3],
            );
            assert_eq!(arrivals(&mut client)[0].remote.ip(), Ipv4Addr::LOCALHOST);
        }
    }

    #[test]
    fn a_link_local_source_keeps_its_scope() {
        let (mut meta, local) = (RecvMeta::default(), "fe80::2".parse().ok());
        (meta.addr, meta.dst_ip) = ("[fe80::1%3]:7400".parse().unwrap(), local);
        assert_eq!(
            route_of(&meta, "[::]:7400".parse().unwrap()),
            Route { remote: meta.addr, local }
        );
    }

    #[test]
    fn datagrams_that_are_empty_or_too_large_are_counted() {
        let (mut sender, mut receiver) = (bind(), bind());
        sender.send(&run_to(receiver.address, 70_000), &[0; 70_000]);
        assert_eq!(sender.counters().datagrams_refused, 1);
        sender.socket.send_to(&[], receiver.address).unwrap();
        assert_eq!((arrivals(&mut receiver).len(), receiver.counters().datagrams_received), (1, 1));
    }

    #[test]
    fn what_was_read_and_what_was_dropped_add_up_to_what_was_sent() {
        let (mut sender, mut receiver) = (bind(), bind());
        sockopt::set_socket_recv_buffer_size(&receiver.socket, 100_000).unwrap();
        for segments in [40, 1, 10] {
            for _ in 0..500 {
                sender.send(&run_to(receiver.address, BULK.len()), &BULK.repeat(segments));
            }
            arrivals(&mut receiver);
            let dropped = receiver.drops.read().unwrap().datagrams;
            assert!(dropped > 0);
            assert_eq!(
                receiver.counters().datagrams_received + dropped,
                sender.counters().datagrams_sent
            );
        }
    }

    #[test]
    fn the_errors_of_a_dead_peer_cost_a_live_one_no_datagram() {
        let (mut sender, mut live, dead) = (bind(), bind(), bind());
        // A socket that is connected elsewhere holds its port, and the kernel reports the port as closed.
        dead.socket.connect(live.address).unwrap();
        assert!(
            nix::sys::socket::getsockopt(&sender.socket, nix::sys::socket::sockopt::Ipv4RecvErr)
                .unwrap()
        );
        for _ in 0..2000 {
            sender.send(&run_to(dead.address, 1), &[1]);
            sender.send(&run_to(live.address, 1), &[1]);
            assert_eq!(arrivals(&mut live).len(), 1);
        }
        assert_eq!(
            (sender.counters().datagrams_sent, sender.counters().datagrams_refused),
            (4000, 0)
        );
        let pending = poll(&mut [PollFd::new(&sender, PollFlags::IN)], Some(&Timespec::default()));
        assert_eq!(pending, Ok(0), "an error would keep the socket's thread from sleeping");
    }
}
