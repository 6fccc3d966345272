//! What an address says of who is behind it. Keys are free, and addresses are the only thing that costs a stranger anything.

use std::net::{IpAddr, SocketAddr};

/// Services of other protocols listen below this port.
const FIRST_USER_PORT: u16 = 1024;

/// How far from this host an address can be reached.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Scope {
    Host,
    Private,
    Global,
}

fn scope(address: SocketAddr) -> Option<Scope> {
    Some(match address.ip().to_canonical() {
        ip if ip.is_loopback() => Scope::Host,
        ip if ip.is_unspecified() || ip.is_multicast() => return None,
        IpAddr::V4(ip) if ip.is_link_local() || matches!(ip.octets()[0], 0 | 240..) => return None,
        IpAddr::V6(ip) if ip.is_unicast_link_local() => return None,
        IpAddr::V4(ip) if ip.is_private() || matches!(ip.octets(), [100, 64..128, ..]) => {
            Scope::Private
        }
        IpAddr::V6(ip) if ip.is_unique_local() => Scope::Private,
        _ => Scope::Global,
    })
}

/// Whether a referral may be followed. A node on the Internet cannot point into this node's own network.
pub(super) fn may_refer(referrer: SocketAddr, referred: SocketAddr) -> bool {
    referred.port() >= FIRST_USER_PORT
        && scope(referrer).zip(scope(referred)).is_some_and(|(from, to)| from <= to)
}

/// Whether two addresses are in one /24 or /48 of the Internet. Private ones cost nothing, and so never are.
pub(super) fn share_site(a: SocketAddr, b: SocketAddr) -> bool {
    scope(a) == Some(Scope::Global)
        && match (a.ip().to_canonical(), b.ip().to_canonical()) {
            (IpAddr::V4(a), IpAddr::V4(b)) => a.octets()[..3] == b.octets()[..3],
            (IpAddr::V6(a), IpAddr::V6(b)) => a.octets()[..6] == b.octets()[..6],
            _ => false,
        }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(text: &str) -> SocketAddr {
        text.parse().unwrap()
    }

    #[test]
    fn a_referral_leads_to_no_nearer_scope_and_to_no_other_service() {
        let from_afar = |to| may_refer(at("192.0.2.1:7400"), at(to));
        assert!(from_afar("198.51.100.1:7400") && from_afar("[2001:db8::1]:7400"));
        for inward in
            ["127.0.0.1:7400", "10.0.0.1:7400", "[::ffff:10.0.0.1]:7400", "[fd00::1]:7400"]
        {
            assert!(!from_afar(inward), "{inward}");
            assert!(may_refer(at("127.0.0.1:7400"), at(inward)), "{inward}");
        }
        for never in ["198.51.100.1:53", "224.0.0.1:7400", "255.255.255.255:7400", "[fe80::1]:7400"]
        {
            assert!(!may_refer(at("127.0.0.1:7400"), at(never)), "{never}");
        }
    }

    #[test]
    fn only_public_addresses_share_a_site() {
        assert!(share_site(at("192.0.2.1:1"), at("192.0.2.200:2")));
        assert!(share_site(at("[2001:db8:1:2::1]:1"), at("[2001:db8:1:3::1]:1")));
        assert!(!share_site(at("192.0.2.1:1"), at("192.0.3.1:1")));
        assert!(!share_site(at("127.0.0.1:1"), at("127.0.0.1:2")));
    }
}
