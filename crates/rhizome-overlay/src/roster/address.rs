//! Where a member listens, as its roster entry says it.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use rhizome_link::Addresses;
use serde::{Deserialize, Serialize};

use super::Roster;

/// Up to [`Addresses::MAX`] places, each an IP address or a host name with a port. The default has
/// none, and cannot be written: a file leaves it out.
///
/// As text the places are separated by commas. In a roster they may also be a list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "String")]
pub struct MemberAddress(Vec<Place>);

/// One place at which a member listens.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    /// An IP address and a port.
    Ip(SocketAddr),
    /// A host name and a port. The mesh does no I/O, so its driver must look the name up and call
    /// [`Overlay::set_addresses`](crate::Overlay::set_addresses).
    Name(String, u16),
}

/// Why some text is not a member's address.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// One of the places is malformed.
    #[error(
        "`{0}` is not an address such as 192.0.2.1:7400, [2001:db8::1]:7400 or node.example.org:7400"
    )]
    Syntax(String),
    /// There are no places, or too many.
    #[error("a member has 1 to {max} addresses, not {0}", max = Addresses::MAX)]
    Count(usize),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "`address` must be a string or a list of strings")]
enum Written {
    One(String),
    List(Vec<String>),
}

impl Roster {
    /// Names a member that has only loopback addresses while others have not. `rhizome keygen` prints one unless it is given another.
    pub fn loopback_warning(&self) -> Option<String> {
        let (local, others): (Vec<_>, Vec<_>) =
            self.public_members().partition(|member| member.address.is_loopback());
        let first = local.first().filter(|_| !others.is_empty())?;
        Some(format!(
            "other hosts cannot reach {} of the members, whose addresses are loopback; the first is {} at {}",
            local.len(),
            first.key,
            first.address
        ))
    }
}

impl MemberAddress {
    fn is_loopback(&self) -> bool {
        self.0.iter().all(|place| match place {
            Place::Ip(address) => address.ip().to_canonical().is_loopback(),
            Place::Name(name, _) => name.eq_ignore_ascii_case("localhost"),
        })
    }

    /// Whether the address has no place.
    pub fn is_none(&self) -> bool {
        self.0.is_empty()
    }

    /// The places, in the order written.
    pub fn places(&self) -> &[Place] {
        &self.0
    }

    /// The places that need no look-up.
    pub fn literal(&self) -> Addresses {
        let literal = |place: &Place| match *place {
            Place::Ip(address) => Some(address),
            Place::Name(..) => None,
        };
        self.0.iter().filter_map(literal).collect()
    }

    /// The address, if it is one IP address and nothing else.
    pub fn single(&self) -> Option<SocketAddr> {
        self.literal().iter().next().filter(|_| self.0.len() == 1)
    }

    /// The port of the first place.
    pub fn port(&self) -> Option<u16> {
        self.0.first().map(|place| match *place {
            Place::Ip(address) => address.port(),
            Place::Name(_, port) => port,
        })
    }

    /// The IP address or the name of the first place.
    pub fn host(&self) -> Option<String> {
        self.0.first().map(|place| match place {
            Place::Ip(address) => address.ip().to_string(),
            Place::Name(host, _) => host.clone(),
        })
    }
}

impl From<SocketAddr> for MemberAddress {
    fn from(address: SocketAddr) -> Self {
        Self(vec![Place::Ip(address)])
    }
}

impl FromStr for MemberAddress {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let places = text.split(',').map(str::trim).filter(|place| !place.is_empty());
        let places: Vec<Place> = places.map(str::parse).collect::<Result<_, _>>()?;
        match places.len() {
            1..=Addresses::MAX => Ok(Self(places)),
            count => Err(AddressError::Count(count)),
        }
    }
}

impl FromStr for Place {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        if let Ok(mut address) = text.parse::<SocketAddr>() {
            address.set_ip(address.ip().to_canonical());
            return Ok(Place::Ip(address));
        }
        let name = text.rsplit_once(':').and_then(|(host, port)| {
            let port = port.parse().ok().filter(|&port| port != 0 && is_host_name(host))?;
            Some(Place::Name(host.to_ascii_lowercase(), port))
        });
        name.ok_or_else(|| AddressError::Syntax(text.into()))
    }
}

/// RFC 1123, section 2.1. A last label of digits alone is a mistyped IPv4 address.
fn is_host_name(host: &str) -> bool {
    let mut labels = host.strip_suffix('.').unwrap_or(host).rsplit('.');
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    host.len() <= 254
        && labels.clone().all(|label| (1..=63).contains(&label.len()) && label.bytes().all(plain))
        && labels.next().is_some_and(|last| !last.bytes().all(|byte| byte.is_ascii_digit()))
}

impl TryFrom<Written> for MemberAddress {
    type Error = AddressError;

    fn try_from(written: Written) -> Result<Self, AddressError> {
        match written {
            Written::One(text) => text.parse(),
            Written::List(places) => places.join(",").parse(),
        }
    }
}

impl From<MemberAddress> for String {
    fn from(address: MemberAddress) -> String {
        address.to_string()
    }
}

impl fmt::Display for MemberAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let place = |place: &Place| match place {
            Place::Ip(address) => address.to_string(),
            Place::Name(host, port) => format!("{host}:{port}"),
        };
        f.pad(&self.0.iter().map(place).collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_both_ip_versions_are_read_and_written_in_one_form() {
        let address: MemberAddress =
            "Node.Example.org:1, [2001:db8::1]:2, [::ffff:192.0.2.1]:3".parse().unwrap();
        assert_eq!(address.to_string(), "node.example.org:1,[2001:db8::1]:2,192.0.2.1:3");
        assert_eq!((address.literal().iter().count(), address.single()), (2, None));
    }

    #[test]
    fn mistakes_are_refused() {
        for text in ["host", "host:0", "192.0.2.300:1", "2001:db8::1:7400", "a b:1", "a\":1", ":1"]
        {
            assert_eq!(text.parse::<MemberAddress>(), Err(AddressError::Syntax(text.into())));
        }
        assert_eq!("".parse::<MemberAddress>(), Err(AddressError::Count(0)));
        assert_eq!("a:1,a:2,a:3,a:4,a:5".parse::<MemberAddress>(), Err(AddressError::Count(5)));
    }
}
