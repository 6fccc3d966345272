//! Both ends of a datagram's way, and how to hand the datagram to the socket.

use std::net::{IpAddr, SocketAddr};

use crate::Addresses;

/// A peer's address, and the address of this host that goes with it.
///
/// A host with several lines routes by source address, and a firewall admits only replies from the
/// address that was asked. So a reply leaves by the route on which its request came.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The other end.
    pub remote: SocketAddr,
    /// This end. `None` leaves the choice to the kernel.
    pub local: Option<IpAddr>,
}

impl From<SocketAddr> for Route {
    #[inline]
    fn from(remote: SocketAddr) -> Route {
        Route { remote, local: None }
    }
}

/// The addresses of this host that peers are told of. Requests try each as their source, because
/// the line that the kernel prefers may be dead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lines(pub Addresses);

impl Lines {
    /// The kernel's own route to `remote`, then one for each line, if several have its IP version.
    pub fn routes(self, remote: SocketAddr) -> impl Iterator<Item = Route> {
        let usable = move || self.0.iter().filter(move |own| own.is_ipv4() == remote.is_ipv4());
        let has_choice = usable().count() > 1;
        let locals = usable().filter(move |_| has_choice).map(|own| Some(own.ip()));
        [None].into_iter().chain(locals).map(move |local| Route { remote, local })
    }
}

/// Whether a run of datagrams goes to the kernel in one piece, for the network card to segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offload {
    /// In one piece if the kernel takes that, and otherwise one by one.
    Allowed,
    /// One by one.
    Avoided,
    /// In one piece or not at all, because the run tests the offload.
    Required,
}

/// How to send one datagram, or a run of equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sending {
    /// Where to, and where from.
    pub route: Route,
    /// The length of each datagram.
    pub segment_size: usize,
    /// How a run is handed over.
    pub offload: Offload,
    /// Whether this is a reply to a source that anyone could have forged. Drop such a reply if the
    /// socket is short of room.
    pub is_expendable: bool,
}

impl Sending {
    /// One datagram of `len` bytes that is not expendable.
    #[inline]
    pub fn single(route: Route, len: usize) -> Sending {
        Sending { route, segment_size: len, offload: Offload::Avoided, is_expendable: false }
    }
}
