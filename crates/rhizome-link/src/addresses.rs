//! Where a peer listens.

use std::fmt;
use std::net::SocketAddr;

/// The addresses at which a peer is said to listen: none, or up to [`Addresses::MAX`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Addresses([Option<SocketAddr>; Addresses::MAX]);

impl Addresses {
    /// Enough for two lines with both IP versions. A dial tries all at once.
    pub const MAX: usize = 4;

    /// Each address, in the order given.
    pub fn iter(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.0.into_iter().flatten()
    }

    /// Whether this is one of them.
    pub fn contains(&self, address: SocketAddr) -> bool {
        self.0.contains(&Some(address))
    }

    /// The first of them that is on the same host, at any port.
    pub(crate) fn on_host_of(&self, address: SocketAddr) -> Option<SocketAddr> {
        self.iter().find(|listed| listed.ip() == address.ip())
    }
}

/// Takes the first [`Addresses::MAX`] different addresses.
impl FromIterator<SocketAddr> for Addresses {
    fn from_iter<I: IntoIterator<Item = SocketAddr>>(all: I) -> Addresses {
        let mut slots = [None; Addresses::MAX];
        for address in all {
            if let Some(slot) =
                slots.iter_mut().find(|slot| slot.is_none_or(|held| held == address))
            {
                *slot = Some(address);
            }
        }
        Addresses(slots)
    }
}

impl From<SocketAddr> for Addresses {
    fn from(address: SocketAddr) -> Addresses {
        Addresses::from_iter([address])
    }
}

impl fmt::Debug for Addresses {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.iter()).finish()
    }
}

/// The bytes of IP and UDP headers in a packet to this address.
#[inline]
pub fn ip_overhead(to: SocketAddr) -> usize {
    if to.is_ipv4() { 20 + 8 } else { 40 + 8 }
}
