//! The sending half of the UDP socket, which threads can share.

use std::io;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use quinn_udp::{Transmit, UdpSocketState};
use rhizome_link::{Offload, Sending};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use tracing::warn;

use crate::errors::ErrorQueue;

/// The most that the kernel cuts one send into.
const MAX_RUN_BYTES: usize = 65_000;

/// What went through the UDP socket since it was bound.
#[derive(Clone, Copy, Debug, Default)]
pub struct SocketCounters {
    /// Datagrams that the kernel handed over, valid or not.
    pub datagrams_received: u64,
    /// Datagrams that the kernel took.
    pub datagrams_sent: u64,
    /// Datagrams that the kernel refused: for their size, or for lack of a route or of room in the
    /// socket or the interface's queue.
    pub datagrams_refused: u64,
    /// Replies to unproven sources that were not sent, to keep room in the socket for the links.
    pub datagrams_withheld: u64,
}

/// Whether a socket that is bound to `listen` can send to an address of this IP version.
pub fn reaches(listen: SocketAddr, to: SocketAddr) -> bool {
    listen.is_ipv4() == to.is_ipv4() || listen.ip() == Ipv6Addr::UNSPECIFIED
}

/// Sends from a [`Socket`](crate::Socket), and never blocks.
#[derive(Clone)]
pub struct Sender {
    socket: Arc<UdpSocket>,
    address: SocketAddr,
    /// The most datagrams in one send, as found at the start. `state` lowers its own figure for good at
    /// any `EINVAL`, which one destination is enough to cause.
    pub(crate) max_segments: usize,
    pub(crate) shared: Arc<Shared>,
}

pub(crate) struct Shared {
    pub state: UdpSocketState,
    pub errors: Mutex<ErrorQueue>,
    sent: AtomicU64,
    refused: AtomicU64,
    withheld: AtomicU64,
    /// The refused datagrams that are worth a warning.
    faults: AtomicU64,
}

impl Sender {
    pub(crate) fn new(socket: Arc<UdpSocket>, address: SocketAddr, state: UdpSocketState) -> Self {
        let (max_segments, errors) = (state.max_gso_segments(), ErrorQueue::new(&socket).into());
        let [sent, refused, withheld, faults] = Default::default();
        let shared = Arc::new(Shared { state, errors, sent, refused, withheld, faults });
        Self { socket, address, max_segments, shared }
    }

    pub(crate) fn counters(&self) -> SocketCounters {
        SocketCounters {
            datagrams_received: 0,
            datagrams_sent: self.shared.sent.load(Relaxed),
            datagrams_refused: self.shared.refused.load(Relaxed),
            datagrams_withheld: self.shared.withheld.load(Relaxed),
        }
    }

    /// Sends a run of equal datagrams, unless it is expendable and room is short. What the kernel refuses is
    /// lost, like any other packet. Returns false if the socket's buffer was full for any of them.
    pub fn send(&self, sending: &Sending, datagrams: &[u8]) -> bool {
        let &Sending { route, segment_size, offload, is_expendable } = sending;
        // Peers are tried at all their addresses, so this is no fault.
        if !reaches(self.address, route.remote) {
            return true;
        }
        // The kernel holds a datagram for an absent host of its own subnet for 3 s, and charges it to
        // this socket. Replies go to sources that anyone can forge, so half of the buffer is kept from them.
        if is_expendable && !self.is_half_empty() {
            self.shared.withheld.fetch_add(datagrams.len().div_ceil(segment_size) as u64, Relaxed);
            return true;
        }
        let most = if offload == Offload::Avoided { 1 } else { self.max_segments };
        let segments = most.min(MAX_RUN_BYTES / segment_size).max(1);
        let mut had_room = true;
        for run in datagrams.chunks(segments * segment_size) {
            had_room &= self.send_run(sending, run);
        }
        had_room
    }

    /// Linux calls a socket writable while half of its send buffer is free.
    pub fn is_half_empty(&self) -> bool {
        let mut watched = [PollFd::new(&self.socket, PollFlags::OUT)];
        poll(&mut watched, Some(&Timespec::default())).is_err()
            || watched[0].revents().contains(PollFlags::OUT)
    }

    fn send_run(&self, sending: &Sending, contents: &[u8]) -> bool {
        let &Sending { route, segment_size, offload, .. } = sending;
        let transmit = Transmit {
            destination: route.remote,
            ecn: None,
            contents,
            segment_size: Some(segment_size),
            src_ip: route.local,
        };
        let count = contents.len().div_ceil(segment_size) as u64;
        let sent = self.shared.state.try_send((&self.socket).into(), &transmit);
        let Err(error) = sent.or_else(|error| self.send_again(transmit, error)) else {
            self.shared.sent.fetch_add(count, Relaxed);
            return true;
        };
        let errno = Errno::from_io_error(&error);
        let lacks_offload = matches!(errno, Some(Errno::IO | Errno::INVAL)) && count > 1;
        if lacks_offload && offload == Offload::Allowed {
            return self.send(&Sending { offload: Offload::Avoided, ..*sending }, contents);
        }
        self.shared.refused.fetch_add(count, Relaxed);
        // A link finds out for itself what is too large for the interface, and which route lacks offload.
        if errno != Some(Errno::MSGSIZE) && !lacks_offload {
            let before = self.shared.faults.fetch_add(count, Relaxed);
            if before.checked_ilog2() != (before + count).checked_ilog2() {
                warn!(destination = %route.remote, %error, so_far = before + count, "the kernel refuses datagrams");
            }
        }
        errno != Some(Errno::WOULDBLOCK)
    }

    /// Tries again while the error may be that of an earlier datagram, and then without the source address,
    /// which the host may have lost.
    #[cold]
    fn send_again(&self, mut transmit: Transmit<'_>, mut error: io::Error) -> io::Result<()> {
        // A full receive buffer keeps an ICMP error out of the queue, but it fails a call all the same.
        let mut is_first = true;
        loop {
            let errno = Errno::from_io_error(&error);
            if matches!(errno, Some(Errno::WOULDBLOCK | Errno::NOBUFS)) {
                return Err(error);
            }
            let may_be_earlier = self.shared.errors.lock().drain(&self.shared.state, &self.socket)
                | std::mem::take(&mut is_first);
            let may_be_source = matches!(
                errno,
                Some(Errno::INVAL | Errno::NETUNREACH | Errno::HOSTUNREACH | Errno::ADDRNOTAVAIL)
            );
            if !(may_be_earlier || (may_be_source && transmit.src_ip.take().is_some())) {
                return Err(error);
            }
            match self.shared.state.try_send((&self.socket).into(), &transmit) {
                Ok(()) => return Ok(()),
                Err(next) => error = next,
            }
        }
    }
}

impl AsFd for Sender {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}
