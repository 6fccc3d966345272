//! The datagrams with which a stranger asks for the roster, for referrals and for a slot. They need no key.
//!
//! Invariants:
//! - An address that has not returned a cookie gets no reply that is longer than its request.
//! - A referral is padded to the size of the one packet that it can cause.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

const REQUEST: u8 = 0x33;
const REPLY: u8 = 0x34;
const HELLO: u8 = 0;
const KNOCK: u8 = 1;
const PAGE: u8 = 2;

/// The bytes of the roster in each page but the last.
pub const PAGE_LEN: usize = 1152;
/// The most referrals in a welcome.
pub const MAX_REFERRALS: usize = 8;
/// A hello with its IPv6 and UDP headers.
const REFERRAL_LEN: usize = 48 + 2 + size_of::<Nonce>() + size_of::<Cookie>();

/// Comes back in the reply, so only a host that has got the request can give one.
pub type Nonce = [u8; 8];
/// Shows that the sender receives at its address.
pub type Cookie = [u8; 16];

/// What a stranger asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// Asks for a cookie.
    Hello,
    /// Asks for a [`Welcome`].
    Knock {
        /// From the reply to a hello.
        cookie: Cookie,
        /// The link key for which the sender wants a slot, if it does.
        applicant: Option<[u8; 32]>,
    },
    /// Asks for a page of the roster's text.
    Page {
        /// From the reply to a hello.
        cookie: Cookie,
        /// The page's number, from 0.
        page: u32,
    },
}

/// What a node that serves strangers answers. None of it is signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// The answer to a hello, or to any request whose cookie is not good.
    Cookie(Cookie),
    /// The answer to a knock.
    Welcome(Welcome),
    /// A page of the roster's text.
    Page {
        /// The hash of the whole text.
        hash: [u8; 32],
        /// The length of the whole text.
        len: u32,
        /// The page's number.
        page: u32,
        /// At most `PAGE_LEN` bytes.
        bytes: &'a [u8],
    },
}

/// What a node says of itself and its neighbours.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Welcome {
    /// The key with which to dial the node.
    pub link_key: [u8; 32],
    /// The node has a slot for a stranger.
    pub has_vacancy: bool,
    /// The node keeps a slot for the applicant, which should dial it now.
    pub is_granted: bool,
    /// At most [`MAX_REFERRALS`].
    pub referrals: Vec<Referral>,
}

/// Another node that may serve strangers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Referral {
    /// Where the referring node's link to it leads.
    pub address: SocketAddr,
    /// Whether it has said that it has a slot.
    pub has_vacancy: bool,
}

/// Whether a datagram is of the kinds in this module.
#[inline]
pub(crate) fn is_open(datagram: &[u8]) -> bool {
    matches!(datagram.first(), Some(&(REQUEST | REPLY)))
}

impl Request {
    /// Reads a whole datagram.
    pub fn parse(mut datagram: &[u8]) -> Option<(Nonce, Request)> {
        let rest = &mut datagram;
        let ([kind, subject], nonce, cookie) = (take(rest)?, take(rest)?, take(rest)?);
        let request = match (kind, subject) {
            (REQUEST, HELLO) => Request::Hello,
            (REQUEST, KNOCK) => Request::Knock { cookie, applicant: take(rest) },
            (REQUEST, PAGE) => Request::Page { cookie, page: u32::from_be_bytes(take(rest)?) },
            _ => return None,
        };
        rest.is_empty().then_some((nonce, request))
    }

    /// A whole datagram.
    pub fn to_vec(self, nonce: Nonce) -> Vec<u8> {
        match self {
            Request::Hello => [&[REQUEST, HELLO][..], &nonce, &Cookie::default()].concat(),
            Request::Knock { cookie, applicant } => {
                [&[REQUEST, KNOCK][..], &nonce, &cookie, applicant.as_slice().as_flattened()]
                    .concat()
            }
            Request::Page { cookie, page } => {
                [&[REQUEST, PAGE][..], &nonce, &cookie, &page.to_be_bytes()].concat()
            }
        }
    }
}

impl<'a> Reply<'a> {
    /// Whether a datagram of this node's own is a reply.
    pub fn is_one(datagram: &[u8]) -> bool {
        datagram.first() == Some(&REPLY)
    }

    /// Reads a whole datagram.
    pub fn parse(mut datagram: &'a [u8]) -> Option<(Nonce, Reply<'a>)> {
        let rest = &mut datagram;
        let ([kind, subject], nonce) = (take(rest)?, take(rest)?);
        let reply = match (kind, subject) {
            (REPLY, HELLO) => Reply::Cookie(take(rest)?),
            (REPLY, KNOCK) => {
                let (link_key, [flags]) = (take(rest)?, take(rest)?);
                if rest.len() > MAX_REFERRALS * REFERRAL_LEN {
                    return None;
                }
                let referrals = std::iter::from_fn(|| Referral::parse(&take(rest)?)).collect();
                let [has_vacancy, is_granted] = [1, 2].map(|bit| flags & bit != 0);
                Reply::Welcome(Welcome { link_key, has_vacancy, is_granted, referrals })
            }
            (REPLY, PAGE) => Reply::Page {
                hash: take(rest)?,
                len: u32::from_be_bytes(take(rest)?),
                page: u32::from_be_bytes(take(rest)?),
                bytes: rest.split_off(..rest.len().min(PAGE_LEN))?,
            },
            _ => return None,
        };
        rest.is_empty().then_some((nonce, reply))
    }

    /// A whole datagram.
    pub fn to_vec(&self, nonce: Nonce) -> Vec<u8> {
        match self {
            Reply::Cookie(cookie) => [&[REPLY, HELLO][..], &nonce, cookie].concat(),
            Reply::Welcome(Welcome { link_key, has_vacancy, is_granted, referrals }) => {
                let flags = u8::from(*has_vacancy) | u8::from(*is_granted) << 1;
                let mut out = [&[REPLY, KNOCK][..], &nonce, link_key, &[flags]].concat();
                referrals.iter().for_each(|referral| referral.write(&mut out));
                out
            }
            Reply::Page { hash, len, page, bytes } => {
                [&[REPLY, PAGE][..], &nonce, hash, &len.to_be_bytes(), &page.to_be_bytes(), bytes]
                    .concat()
            }
        }
    }
}

impl Referral {
    fn parse(bytes: &[u8; REFERRAL_LEN]) -> Option<Referral> {
        let rest = &mut &bytes[..];
        let ip = Ipv6Addr::from(take::<16>(rest)?).to_canonical();
        let (port, [flags]) = (u16::from_be_bytes(take(rest)?), take(rest)?);
        Some(Referral { address: (ip, port).into(), has_vacancy: flags & 1 != 0 })
    }

    fn write(&self, out: &mut Vec<u8>) {
        let end = out.len() + REFERRAL_LEN;
        let ip = match self.address.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        out.extend(ip.octets());
        out.extend(self.address.port().to_be_bytes());
        out.push(self.has_vacancy.into());
        out.resize(end, 0);
    }
}

fn take<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    let (head, rest) = bytes.split_first_chunk()?;
    *bytes = rest;
    Some(*head)
}

#[cfg(test)]
mod tests {
    use rhizome_link::ip_overhead;

    use super::*;

    fn welcome(referrals: usize) -> Reply<'static> {
        let addresses = ["192.0.2.1:7400", "[2001:db8::1]:7400"].into_iter().cycle();
        let referral = |text: &str| Referral { address: text.parse().unwrap(), has_vacancy: true };
        let referrals = addresses.take(referrals).map(referral).collect();
        Reply::Welcome(Welcome {
            link_key: [3; 32],
            has_vacancy: true,
            is_granted: false,
            referrals,
        })
    }

    #[test]
    fn every_datagram_reads_back() {
        let (nonce, cookie) = ([1; 8], [2; 16]);
        for request in [
            Request::Hello,
            Request::Knock { cookie, applicant: None },
            Request::Knock { cookie, applicant: Some([4; 32]) },
            Request::Page { cookie, page: 70_000 },
        ] {
            assert_eq!(Request::parse(&request.to_vec(nonce)), Some((nonce, request)));
        }
        let page = Reply::Page { hash: [5; 32], len: 9, page: 1, bytes: &[6; PAGE_LEN] };
        for reply in [Reply::Cookie(cookie), welcome(MAX_REFERRALS), page] {
            assert!(reply.to_vec(nonce).len() <= 1280 - 48);
            assert_eq!(Reply::parse(&reply.to_vec(nonce)), Some((nonce, reply)));
        }
    }

    #[test]
    fn too_many_referrals_and_too_long_a_page_are_refused() {
        let page = Reply::Page { hash: [5; 32], len: 9, page: 1, bytes: &[6; PAGE_LEN + 1] };
        for reply in [welcome(MAX_REFERRALS + 1), page] {
            assert_eq!(Reply::parse(&reply.to_vec([1; 8])), None);
        }
    }

    #[test]
    fn neither_a_forged_source_nor_a_false_referral_gains_a_byte() {
        let hello = Request::Hello.to_vec([1; 8]).len();
        assert!(Reply::Cookie([2; 16]).to_vec([1; 8]).len() <= hello);
        let referral = welcome(1).to_vec([1; 8]).len() - welcome(0).to_vec([1; 8]).len();
        assert!(hello + ip_overhead("[2001:db8::1]:1".parse().unwrap()) <= referral);
    }
}
