//! Which address of a member may be sent what, after QUIC's address validation (RFC 9000, section 8).
//!
//! A member chooses its listed addresses, and can forge a packet's source. So an address is *proven* only by a link,
//! or by the return of a token that went nowhere else.
//!
//! Invariants:
//! - Parts, and what this node relays, go only to a proven address.
//! - Any other listed address gets a few hellos and forwarded requests a second, and any other source no more bytes than it seemed to send.

use std::net::SocketAddr;
use std::time::Duration;

use rhizome_link::{Addresses, Budget, DirectKey, PeerId, Route, Time};

/// For how long a packet shows that its sender is up, and that its route is open. NATs keep a mapping longer.
const HEARD_FOR: Duration = Duration::from_secs(20);
/// The most bytes that a source can save up.
const MAX_CREDIT: usize = 4096;
/// A proof of this age is renewed when it is next used, and a token of this age proves nothing.
const RENEW_AFTER: Duration = Duration::from_secs(10);
/// The same age for the proof of a member that seems to have moved to an unlisted address.
const RENEW_MOVED_AFTER: Duration = Duration::from_secs(1);
/// The least time between two *challenges*: hellos that serve only to prove an address.
const CHALLENGE_GAP: Duration = Duration::from_millis(100);
/// A proof lapses after so many challenges in vain. At 60 % loss each way, one renewal in 250 does.
const MAX_CHALLENGES: u32 = 32;

/// Makes the tokens. A hello has its ticket masked with one, and the welcome repeats that.
pub struct Tokens(pub [u8; 32]);

impl Tokens {
    pub fn of(&self, member: PeerId, address: SocketAddr, stamp: u64) -> u64 {
        let ip = match address {
            SocketAddr::V4(address) => address.ip().to_ipv6_mapped(),
            SocketAddr::V6(address) => *address.ip(),
        };
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&member.0.to_le_bytes()).update(&stamp.to_le_bytes());
        let hash = hasher.update(&ip.octets()).update(&address.port().to_le_bytes()).finalize();
        u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[i]))
    }
}

struct Proof {
    route: Route,
    /// When the member last received by that route.
    at: Time,
    /// How many challenges have gone since.
    challenges: u32,
}

/// Where the member's newest packet seemed to come from.
struct Source {
    route: Route,
    /// The bytes of the datagrams from there, less those that it has been sent in return.
    credit: usize,
}

pub struct Whereabouts {
    proof: Option<Proof>,
    source: Option<Source>,
    heard_until: Time,
    challenge_at: Time,
    /// For hellos to the listed addresses. It covers a whole search.
    hellos: Budget,
    /// For the requests that a sentry forwards there. It covers the time that a proof takes.
    forwards: Budget,
}

impl Default for Whereabouts {
    fn default() -> Whereabouts {
        Whereabouts {
            proof: None,
            source: None,
            heard_until: Time::ZERO,
            challenge_at: Time::ZERO,
            hellos: Budget::per_second(4, 48),
            forwards: Budget::per_second(4, 48),
        }
    }
}

impl Whereabouts {
    /// Records a packet of `len` bytes that is no replay.
    pub fn record_source(&mut self, now: Time, route: Route, len: usize) {
        let same = self.source.take().filter(|source| source.route.remote == route.remote);
        let credit =
            MAX_CREDIT.min(len + DirectKey::OVERHEAD + same.map_or(0, |source| source.credit));
        (self.source, self.heard_until) = (Some(Source { route, credit }), now + HEARD_FOR);
        if let Some(proof) = self.proof.as_mut().filter(|proof| proof.route.remote == route.remote)
        {
            proof.route = route;
        }
    }

    /// Records that the member has received what was `sent` by this route then. Of several addresses that were
    /// tried at once, the first to answer stays.
    pub fn record_proof(&mut self, now: Time, route: Route, sent: Time) {
        if now - sent < RENEW_AFTER && self.proof.as_ref().is_none_or(|proof| proof.at < sent) {
            self.proof = Some(Proof { route, at: sent, challenges: 0 });
        }
    }

    /// Records that the member has moved, and has just answered at these addresses. With none it is back at its listed
    /// ones, and must prove those again.
    pub fn record_move(&mut self, now: Time, answered: Addresses) {
        if !self.proven().is_some_and(|proven| answered.contains(proven)) {
            let first = answered.iter().next();
            self.proof =
                first.map(|address| Proof { route: address.into(), at: now, challenges: 0 });
        }
    }

    /// Records that the member does not answer.
    pub fn record_silence(&mut self) {
        self.heard_until = Time::ZERO;
    }

    pub fn is_heard(&self, now: Time) -> bool {
        now < self.heard_until
    }

    pub fn proven(&self) -> Option<SocketAddr> {
        self.proof.as_ref().map(|proof| proof.route.remote)
    }

    /// The routes of the source and of the proof.
    pub fn routes(&self) -> impl Iterator<Item = Route> + use<> {
        let source = self.source.as_ref().map(|source| source.route);
        source.into_iter().chain(self.proof.as_ref().map(|proof| proof.route))
    }

    /// The source, if it may be sent a packet of `len` bytes. If so, that is counted.
    pub fn take_credit(&mut self, len: usize) -> Option<SocketAddr> {
        let source = self.source.as_mut()?;
        source.credit = source.credit.checked_sub(len + DirectKey::OVERHEAD)?;
        Some(source.route.remote)
    }

    /// The addresses that a hello of `len` bytes goes to now. It is counted.
    pub fn take_hello(&mut self, now: Time, listed: Addresses, len: usize) -> Vec<SocketAddr> {
        let proven = self.proven();
        let mut addresses = Vec::from_iter(proven);
        if (proven.is_none() || !self.is_heard(now)) && self.hellos.take(now) {
            addresses.extend(listed.iter().filter(|&address| Some(address) != proven));
        }
        if self.source.as_ref().is_some_and(|source| !addresses.contains(&source.route.remote)) {
            addresses.extend(self.take_credit(len));
        }
        addresses
    }

    /// The addresses that a hidden producer's request is forwarded to now. It is counted.
    pub fn take_forward(&mut self, now: Time, listed: Addresses) -> Addresses {
        let proven = self.proven();
        let may_try = self.forwards.take(now);
        let others = listed.iter().filter(|&address| may_try && Some(address) != proven);
        proven.into_iter().chain(others).collect()
    }

    /// Whether a challenge is due, given that a packet needs the proven address. If so, it is counted.
    pub fn take_challenge(&mut self, now: Time, listed: impl FnOnce() -> Addresses) -> bool {
        if now < self.challenge_at {
            return false;
        }
        if let Some(proof) = &mut self.proof {
            let source = self.source.as_ref().map_or(proof.route, |source| source.route).remote;
            let has_moved = source != proof.route.remote && !listed().contains(source);
            if now - proof.at < if has_moved { RENEW_MOVED_AFTER } else { RENEW_AFTER } {
                return false;
            }
            proof.challenges += 1;
        }
        self.proof.take_if(|proof| proof.challenges > MAX_CHALLENGES);
        self.challenge_at = now + CHALLENGE_GAP;
        true
    }
}
