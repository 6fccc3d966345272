//! The size of a socket's buffers.

use std::io;
use std::net::UdpSocket;

use rustix::net::sockopt;

/// A tenth of a second at 300 Mbit/s, so that losing the CPU for a while loses no packets.
pub(crate) const SOCKET_BUFFER: usize = 4 << 20;
/// Room for one receive, in which the kernel may join datagrams.
pub(crate) const RECEIVE_SLOT: usize = 1 << 16;

/// The system grants a socket less buffer than a node asks for. The message names the fix.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error(
    "a socket gets buffers of only {bytes} bytes, so a busy node will drop packets; raise `net.core.rmem_max` and `net.core.wmem_max` to at least {SOCKET_BUFFER}, as `raise-buffers.sh` does"
)]
pub struct SmallBuffers {
    bytes: usize,
}

impl SmallBuffers {
    /// Tries a socket of its own, so the probe can run beside a node.
    pub fn probe() -> io::Result<Option<Self>> {
        Ok(Self::enlarge(&UdpSocket::bind("127.0.0.1:0")?))
    }

    pub(crate) fn enlarge(socket: &UdpSocket) -> Option<Self> {
        // Linux caps a request that is too large and other systems refuse it, so look at what came of it.
        let _ = sockopt::set_socket_send_buffer_size(socket, SOCKET_BUFFER);
        let _ = sockopt::set_socket_recv_buffer_size(socket, SOCKET_BUFFER);
        let reported = (sockopt::socket_send_buffer_size(socket).ok()?)
            .min(sockopt::socket_recv_buffer_size(socket).ok()?);
        // Linux reports twice what it granted, and keeps the other half for its bookkeeping.
        let bytes = if cfg!(target_os = "linux") { reported / 2 } else { reported };
        (bytes < SOCKET_BUFFER).then_some(Self { bytes })
    }
}
