//! How long datagrams wait in the node's own socket.
//!
//! That is where the queue stands when a node is short of CPU. The kernel's timestamps give each
//! datagram's time in it, the *sojourn time* of CoDel (RFC 8289).

use rhizome_link::Time;

#[derive(Default)]
pub(crate) struct SocketLag {
    /// `None` under a driver that gives no times of arrival.
    read_through: Option<Time>,
}

impl SocketLag {
    pub fn set_read_through(&mut self, at: Time) {
        self.read_through = Some(at);
    }

    /// Every datagram that reached the socket before this time has been taken in. While one is being
    /// taken in, this is its time of arrival.
    pub fn read_through(&self, now: Time) -> Time {
        self.read_through.unwrap_or(now).min(now)
    }
}
