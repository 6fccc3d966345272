//! Which address a link sends to, after QUIC's path validation (RFC 9000, sections 8.2 and 9).
//!
//! A link moves only to an address at which the peer has received a random token, so not even the
//! peer itself can aim it at a third party. And it leaves a listed address only when that has
//! stopped working, so someone who copies packets and races them from elsewhere cannot divert it.
//!
//! The link sends from the address of this host that the peer sends to. While it fails, it also tries this
//! host's other lines. So it does while its path carries small packets and no pieces.

use std::collections::VecDeque;
use std::net::IpAddr;

use rand::{Rng, RngExt};

use super::mtu::RETRY_BLOCKED_EVERY;
use crate::time::LONGEST_RTT;
use crate::{Addresses, Lines, Route, Time};

pub(super) type Token = [u8; 8];

/// For each line of this host, and the kernel's own choice.
const MAX_CHALLENGES: usize = 2 * Addresses::MAX;

pub(super) struct Migration {
    route: Route,
    listed: Addresses,
    /// Another address from which an authentic packet has come since the last poll.
    source: Option<Route>,
    /// The address of this host to which the peer last sent from the link's address.
    arrival: Option<IpAddr>,
    /// Oldest first.
    challenges: VecDeque<Challenge>,
    return_at: Time,
    escape_at: Time,
}

#[derive(Clone, Copy)]
pub(super) struct Challenge {
    pub route: Route,
    pub token: Token,
    pub first_sent: Time,
}

impl Migration {
    /// The handshake has shown that the peer receives by `route`.
    pub fn new(route: Route, listed: Addresses) -> Migration {
        let (arrival, challenges) = (route.local, VecDeque::new());
        Migration {
            route,
            listed,
            source: None,
            arrival,
            challenges,
            return_at: Time::ZERO,
            escape_at: Time::ZERO,
        }
    }

    #[inline]
    pub fn route(&self) -> Route {
        self.route
    }

    /// Records the route of an authentic packet that is no shorter than a challenge.
    #[inline]
    pub fn record_source(&mut self, from: Route) {
        if from.remote != self.route.remote {
            self.source = Some(from);
        } else if from.local != self.arrival {
            // Only a change is followed, or a line that receives and cannot send would undo each move away from it.
            (self.arrival, self.route.local) = (from.local, from.local);
        }
    }

    /// The challenges to send now. An unlisted address gets at most one for each packet from it, unless it is
    /// the link's own.
    pub fn poll_challenges(
        &mut self,
        now: Time,
        failing: bool,
        lines: Lines,
        rng: &mut impl Rng,
    ) -> Vec<Challenge> {
        let (current, listed) = (self.route, self.listed);
        let is_listed = |route: Route| listed.contains(route.remote);
        let source = self
            .source
            .take()
            .filter(|&from| failing && (!is_listed(from) || from.local.is_some()));
        let returning = !is_listed(current) && now >= self.return_at;
        if !failing && !returning {
            return Vec::new();
        }
        // The next try comes when these challenges have lapsed.
        self.return_at = now + LONGEST_RTT;
        self.challenge_others(now, failing, source, lines, rng)
    }

    /// The challenges to send now from a path that carries no pieces. They are to be of full size, so none goes to a
    /// source that is not listed.
    pub fn poll_escapes(&mut self, now: Time, lines: Lines, rng: &mut impl Rng) -> Vec<Challenge> {
        if now < self.escape_at {
            return Vec::new();
        }
        self.escape_at = now + RETRY_BLOCKED_EVERY;
        self.challenge_others(now, true, None, lines, rng)
    }

    /// Challenges the other listed addresses from each line, and perhaps the link's own from the other lines.
    fn challenge_others(
        &mut self,
        now: Time,
        with_own_address: bool,
        source: Option<Route>,
        lines: Lines,
        rng: &mut impl Rng,
    ) -> Vec<Challenge> {
        let (current, listed) = (self.route, self.listed);
        self.challenges.retain(|challenge| now - challenge.first_sent < LONGEST_RTT);
        let others = listed.iter().filter(|&address| address != current.remote);
        let remotes = others.chain(with_own_address.then_some(current.remote));
        let candidates = remotes.flat_map(|remote| lines.routes(remote)).chain(source);
        let room = MAX_CHALLENGES * (1 + lines.0.iter().count());
        let candidates = candidates.filter(|&route| route != current);
        candidates.map(|route| self.challenge(now, route, room, rng)).collect()
    }

    /// Moves to the route by which this token was sent, and returns the challenge.
    pub fn handle_answer(&mut self, now: Time, token: &[u8]) -> Option<Challenge> {
        let challenge = *self.challenges.iter().find(|challenge| challenge.token == token)?;
        if now - challenge.first_sent >= LONGEST_RTT {
            return None;
        }
        if challenge.route.remote != self.route.remote && challenge.route.local.is_none() {
            self.arrival = None;
        }
        self.route = challenge.route;
        self.challenges.clear();
        Some(challenge)
    }

    fn challenge(&mut self, now: Time, route: Route, room: usize, rng: &mut impl Rng) -> Challenge {
        if let Some(open) = self.challenges.iter().find(|open| open.route == route) {
            return *open;
        }
        if self.challenges.len() >= room {
            self.challenges.pop_front();
        }
        let challenge = Challenge { route, token: rng.random(), first_sent: now };
        self.challenges.push_back(challenge);
        challenge
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use std::net::SocketAddr;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn address(host: u8) -> SocketAddr {
        ([192, 0, 2, host], 1).into()
    }

    fn challenged(migration: &mut Migration, ms: u64, failing: bool) -> Vec<SocketAddr> {
        let (now, rng) = (Time::ZERO + Duration::from_millis(ms), &mut StdRng::seed_from_u64(ms));
        migration
            .poll_challenges(now, failing, Lines::default(), rng)
            .iter()
            .map(|sent| sent.route.remote)
            .collect()
    }

    #[test]
    fn a_working_link_to_an_unlisted_address_tries_the_listed_one_once_a_second_and_no_other() {
        let mut migration = Migration::new(address(2).into(), address(1).into());
        let sent = [5000, 5900, 6000].map(|ms| {
            migration.record_source(address(3).into());
            challenged(&mut migration, ms, false)
        });
        assert_eq!(sent, [vec![address(1)], vec![], vec![address(1)]]);
    }

    #[test]
    fn a_working_link_to_a_listed_address_challenges_nobody() {
        let mut migration =
            Migration::new(address(1).into(), [1, 2].map(address).into_iter().collect());
        migration.record_source(address(3).into());
        assert_eq!(challenged(&mut migration, 5000, false), []);
        migration.record_source(address(3).into());
        assert_eq!(challenged(&mut migration, 5100, true), [2, 3].map(address));
    }
}
