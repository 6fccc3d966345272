//! Which addresses are this host's.

use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::{fs, io};

/// Whether this host has the address now. Nothing is sent.
///
/// That a socket binds proves nothing under `ip_nonlocal_bind`, and a sandbox may forbid the netlink socket
/// that lists addresses. So this asks the routing table.
pub fn is_own(mut address: SocketAddr) -> bool {
    address.set_ip(address.ip().to_canonical());
    address.set_port(0);
    let ip = address.ip();
    !ip.is_unspecified() && !ip.is_multicast() && routes_to_itself(address).unwrap_or(false)
}

/// Fails as a bind does by default, if `ip_nonlocal_bind` has let a socket take an address at which nothing arrives.
pub(crate) fn refuse_foreign(bound: SocketAddr) -> io::Result<()> {
    let version = if bound.is_ipv4() { "ipv4" } else { "ipv6" };
    let binds_any = fs::read(format!("/proc/sys/net/{version}/ip_nonlocal_bind"))
        .is_ok_and(|value| value.starts_with(b"1"));
    if binds_any && !bound.ip().is_unspecified() && !is_own(bound) {
        return Err(io::Error::new(
            io::ErrorKind::AddrNotAvailable,
            "this host does not have the address",
        ));
    }
    Ok(())
}

fn routes_to_itself(address: SocketAddr) -> io::Result<bool> {
    let bound = UdpSocket::bind(address)?;
    let itself = bound.local_addr()?;
    // IPv4 finds no route from a foreign source. IPv6 does, but picks an own destination as its source (RFC 6724, rule 1).
    let asker = match address.ip() {
        IpAddr::V4(_) => bound,
        IpAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))?,
    };
    asker.connect(itself)?;
    Ok(asker.local_addr()?.ip() == address.ip())
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_merely_binds_is_not_the_hosts_own() {
        assert!(is_own(([127, 0, 0, 1], 7400).into()) && is_own(([127, 9, 9, 9], 7400).into()));
        // Any user can bind these, as `ip_nonlocal_bind` lets all others be bound.
        for address in ["0.0.0.0:0", "224.0.0.1:0", "255.255.255.255:0", "127.255.255.255:0"] {
            assert!(
                UdpSocket::bind(address).is_ok() && !is_own(address.parse().unwrap()),
                "{address}"
            );
        }
    }
}
