//! The socket's queue of errors (`IP_RECVERR`).
//!
//! Only with that option does Linux tell a sender that the host's own queue has dropped its datagram. The price is
//! that each ICMP error takes room in the receive buffer, and fails the socket's next call, whoever that is for. Anyone
//! can forge those. So the queue is emptied after each failed call, and a flood turns the option off for a while.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use quinn_udp::UdpSocketState;
use rhizome_link::{Budget, Time};

/// A flood is taken to last this long after its last sign.
pub(crate) const FLOOD_LASTS: Duration = Duration::from_secs(10);

pub(crate) struct ErrorQueue {
    started: Instant,
    icmp: Budget,
    off_until: Option<Instant>,
}

impl ErrorQueue {
    pub fn new(socket: &UdpSocket) -> ErrorQueue {
        set_option(socket, true);
        ErrorQueue { started: Instant::now(), icmp: Budget::per_second(1000, 256), off_until: None }
    }

    /// Call this after a failed call. Returns whether an ICMP error may have been the cause.
    #[cold]
    pub fn drain(&mut self, state: &UdpSocketState, socket: &UdpSocket) -> bool {
        let mut had_icmp = false;
        while let Ok(Some(error)) = state.recv_transport_error(socket.into()) {
            had_icmp |= error.addr.is_some();
            if error.addr.is_some() && !self.icmp.take(Time::ZERO + self.started.elapsed()) {
                // The kernel empties the queue.
                set_option(socket, false);
                self.off_until = Some(Instant::now() + FLOOD_LASTS);
                let _ = socket.take_error();
                break;
            }
        }
        had_icmp
    }

    /// Turns the option on again, if that is due.
    #[inline]
    pub fn resume(&mut self, socket: &UdpSocket) {
        if self.off_until.take_if(|until| Instant::now() >= *until).is_some() {
            set_option(socket, true);
        }
    }
}

/// An IPv4 socket refuses the option of IPv6, and a socket that refuses both merely counts less.
#[cfg(target_os = "linux")]
fn set_option(socket: &UdpSocket, is_on: bool) {
    use nix::sys::socket::{setsockopt, sockopt};

    let _ = setsockopt(socket, sockopt::Ipv4RecvErr, &is_on);
    let _ = setsockopt(socket, sockopt::Ipv6RecvErr, &is_on);
}

#[cfg(not(target_os = "linux"))]
fn set_option(_: &UdpSocket, _: bool) {}
