//! Which address a link sends to, after QUIC's path validation (RFC 9000, sections 8.2 and 9).
//!
//! A link moves only to an address at which the peer has received a random token, so not even the
//! peer itself can aim it at a third party. And it leaves a listed address only when that has
//! stopped working, so someone who copies packets and races them from elsewhere cannot divert it.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use rand::{Rng, RngExt};

use crate::{Addresses, Time};

pub(super) type Token = [u8; 8];

const MAX_CHALLENGES: usize = 2 * Addresses::MAX;
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(1);
/// How often a link to an unlisted address tries the listed ones.
const RETURN_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Migration {
    address: SocketAddr,
    listed: Addresses,
    /// Another address from which an authentic packet has come since the last poll.
    source: Option<SocketAddr>,
    /// Oldest first.
    challenges: VecDeque<Challenge>,
    return_at: Time,
}

#[derive(Clone, Copy)]
pub(super) struct Challenge {
    pub address: SocketAddr,
    pub token: Token,
    pub first_sent: Time,
}

impl Migration {
    /// The handshake has shown that the peer receives at `address`.
    pub fn new(address: SocketAddr, listed: Addresses) -> Migration {
        let challenges = VecDeque::new();
        Migration { address, listed, source: None, challenges, return_at: Time::ZERO }
    }

    #[inline]
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Records the source of an authentic packet that is no shorter than a challenge.
    #[inline]
    pub fn record_source(&mut self, from: SocketAddr) {
        if from != self.address {
            self.source = Some(from);
        }
    }

    /// The challenges to send now. An unlisted address gets at most one for each packet from it.
    pub fn poll_challenges(
        &mut self,
        now: Time,
        failing: bool,
        rng: &mut impl Rng,
    ) -> Vec<Challenge> {
        let source = self.source.take().filter(|&from| failing && !self.listed.contains(from));
        let returning = !self.listed.contains(self.address) && now >= self.return_at;
        if !failing && !returning {
            return Vec::new();
        }
        self.return_at = now + RETURN_EVERY;
        self.challenges.retain(|challenge| now - challenge.first_sent < CHALLENGE_LIFETIME);
        let current = self.address;
        let candidates = self.listed.iter().chain(source).filter(|&address| address != current);
        candidates.map(|address| self.challenge(now, address, rng)).collect()
    }

    /// Moves to the address that this token was sent to, and returns the challenge.
    pub fn handle_answer(&mut self, now: Time, token: &[u8]) -> Option<Challenge> {
        let challenge = *self.challenges.iter().find(|challenge| challenge.token == token)?;
        if now - challenge.first_sent >= CHALLENGE_LIFETIME {
            return None;
        }
        self.address = challenge.address;
        self.challenges.clear();
        Some(challenge)
    }

    fn challenge(&mut self, now: Time, address: SocketAddr, rng: &mut impl Rng) -> Challenge {
        if let Some(open) = self.challenges.iter().find(|open| open.address == address) {
            return *open;
        }
        if self.challenges.len() == MAX_CHALLENGES {
            self.challenges.pop_front();
        }
        let challenge = Challenge { address, token: rng.random(), first_sent: now };
        self.challenges.push_back(challenge);
        challenge
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    fn address(host: u8) -> SocketAddr {
        ([192, 0, 2, host], 1).into()
    }

    fn challenged(migration: &mut Migration, ms: u64, failing: bool) -> Vec<SocketAddr> {
        let (now, rng) = (Time::ZERO + Duration::from_millis(ms), &mut StdRng::seed_from_u64(ms));
        migration.poll_challenges(now, failing, rng).iter().map(|sent| sent.address).collect()
    }

    #[test]
    fn a_working_link_to_an_unlisted_address_tries_the_listed_one_once_a_second_and_no_other() {
        let mut migration = Migration::new(address(2), address(1).into());
        let sent = [5000, 5900, 6000].map(|ms| {
            migration.record_source(address(3));
            challenged(&mut migration, ms, false)
        });
        assert_eq!(sent, [vec![address(1)], vec![], vec![address(1)]]);
    }

    #[test]
    fn a_working_link_to_a_listed_address_challenges_nobody() {
        let mut migration = Migration::new(address(1), [1, 2].map(address).into_iter().collect());
        migration.record_source(address(3));
        assert_eq!(challenged(&mut migration, 5000, false), []);
        migration.record_source(address(3));
        assert_eq!(challenged(&mut migration, 5100, true), [2, 3].map(address));
    }
}
