//! Denial-of-service protection for handshakes, after WireGuard (Donenfeld, NDSS 2017, section 5.3).
//!
//! `mac1` rejects, for the cost of one hash, senders that do not know the responder's key. Once
//! initiations arrive faster than an honest mesh makes them, the sender must also return a cookie.
//! A cookie proves that the sender receives at its address. If the roster lists that host for the
//! key that was named, it proves who is asking. Other hosts share a budget of their own, so that
//! they cannot crowd those out.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::api::Contact;
use crate::cipher::{constant_time_eq, mac};
use crate::wire::{CALL_LEN, Initiation, Key, Mac};
use crate::{Budget, PeerId, Time};

/// A cookie is valid in the period in which it was made, and in the next.
const COOKIE_PERIOD: Duration = Duration::from_secs(8);
/// Under load, the least time between two handshakes of one caller.
const PEER_INTERVAL: Duration = Duration::from_millis(500);

/// What to do with an initiation whose `mac1` is good.
pub(super) enum Admission {
    Respond,
    Challenge { cookie: Mac },
    Ignore,
}

/// Who has shown a cookie.
#[derive(Clone, Copy, PartialEq)]
enum Caller {
    Member(PeerId),
    Unlisted(IpAddr),
}

pub(super) struct Guard {
    network_id: [u8; 32],
    secret: [u8; 32],
    /// Handshakes done without a cookie.
    unproven: Budget,
    /// Handshakes done for a valid cookie, from a host that is listed for its key.
    proven: Budget,
    /// The same, from any other host.
    unlisted: Budget,
    /// Cookies sent. With the limit on echoes, strangers can make us send about 15 Mbit/s at most.
    challenges: Budget,
    /// Who was served on a cookie within the last [`PEER_INTERVAL`]; the budgets bound its length.
    served: VecDeque<(Time, Caller)>,
}

impl Guard {
    pub fn new(network_id: [u8; 32], secret: [u8; 32]) -> Guard {
        Guard {
            network_id,
            secret,
            unproven: Budget::new(Duration::from_millis(20), 32),
            proven: Budget::new(Duration::from_millis(5), 32),
            unlisted: Budget::new(Duration::from_millis(20), 32),
            challenges: Budget::new(Duration::from_micros(50), 128),
            served: VecDeque::new(),
        }
    }

    pub fn mac1(&self, responder: &Key, sender: &Key, call: &[u8; CALL_LEN]) -> Mac {
        mac(&self.network_id, &[b"mac1", responder, sender, call])
    }

    pub fn mac2(&self, cookie: &Mac, mac1: &Mac) -> Mac {
        mac(&self.network_id, &[b"mac2", cookie, mac1])
    }

    pub fn admit(
        &mut self,
        now: Time,
        from: SocketAddr,
        contact: &Contact,
        initiation: &Initiation,
    ) -> Admission {
        if self.unproven.take(now) {
            return Admission::Respond;
        }
        let cookie = self.cookie(now, from, &initiation.sender);
        let shows =
            |cookie| constant_time_eq(&self.mac2(cookie, &initiation.mac1), &initiation.mac2);
        if !shows(&cookie) && !shows(&self.cookie(now - COOKIE_PERIOD, from, &initiation.sender)) {
            let affordable = self.challenges.take(now);
            return if affordable { Admission::Challenge { cookie } } else { Admission::Ignore };
        }
        while self.served.pop_front_if(|(at, _)| now - *at >= PEER_INTERVAL).is_some() {}
        let is_listed = contact.addresses.on_host_of(from).is_some();
        let (caller, budget) = if is_listed {
            (Caller::Member(contact.peer), &mut self.proven)
        } else {
            (Caller::Unlisted(from.ip()), &mut self.unlisted)
        };
        if self.served.iter().any(|&(_, served)| served == caller) || !budget.take(now) {
            return Admission::Ignore;
        }
        self.served.push_back((now, caller));
        Admission::Respond
    }

    fn cookie(&self, now: Time, from: SocketAddr, sender: &Key) -> Mac {
        let period = (now - Time::ZERO).as_secs() / COOKIE_PERIOD.as_secs();
        let ip = match from.ip() {
            IpAddr::V4(ip) => ip.to_ipv6_mapped(),
            IpAddr::V6(ip) => ip,
        };
        mac(&self.secret, &[b"cookie", &period.to_le_bytes(), sender, &ip.octets()])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOME: SocketAddr = SocketAddr::new(IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1)), 1);

    /// Presents a cookie to a guard whose budget for callers without one is used up.
    fn admit(guard: &mut Guard, ms: u64, from: SocketAddr, cookie: Mac) -> Admission {
        let now = Time::ZERO + Duration::from_millis(ms);
        while guard.unproven.take(now) {}
        let contact = Contact { peer: PeerId(1), addresses: HOME.into(), link_key: [1; 32] };
        let (mac1, mac2) = ([2; 16], guard.mac2(&cookie, &[2; 16]));
        let initiation =
            Initiation { sender: [1; 32], call: [0; CALL_LEN], mac1, mac2, pass: None };
        guard.admit(now, from, &contact, &initiation)
    }

    fn challenged(ms: u64) -> (Guard, Mac) {
        let mut guard = Guard::new([3; 32], [4; 32]);
        let Admission::Challenge { cookie } = admit(&mut guard, ms, HOME, [0; 16]) else {
            panic!("a caller without a cookie is not challenged")
        };
        (guard, cookie)
    }

    #[test]
    fn a_cookie_holds_only_at_its_own_address_and_until_the_end_of_the_next_period() {
        let holds = |ms, from| {
            let (mut guard, cookie) = challenged(81_000);
            matches!(admit(&mut guard, ms, from, cookie), Admission::Respond)
        };
        assert_eq!([81_000, 95_900, 96_000].map(|ms| holds(ms, HOME)), [true, true, false]);
        assert!(!holds(81_000, ([192, 0, 2, 2], 1).into()));
    }

    #[test]
    fn a_caller_with_a_cookie_gets_two_handshakes_a_second() {
        let (mut guard, cookie) = challenged(81_000);
        let is_served = |ms| matches!(admit(&mut guard, ms, HOME, cookie), Admission::Respond);
        assert_eq!([81_000, 81_400, 81_500].map(is_served), [true, false, true]);
    }
}
