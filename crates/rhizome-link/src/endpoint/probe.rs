//! Stateless round-trip probes.
//!
//! A probe carries a ticket: the time of sending and a MAC over that time and the probed key. The
//! echo returns the ticket, so the prober stores nothing, as with SYN cookies (RFC 4987, section
//! 3.6). Only someone who saw a probe can answer it, and nobody can shorten its round trip.

use std::time::Duration;

use super::handshake::TIMEOUT;
use crate::cipher::{constant_time_eq, mac};
use crate::wire::{Key, Ticket};
use crate::{Budget, Time};

pub(super) struct Prober {
    secret: [u8; 32],
    /// Echoes to anyone.
    echoes: Budget,
    /// Further echoes to hosts that are listed for the key that they name.
    listed: Budget,
}

impl Prober {
    pub fn new(secret: [u8; 32]) -> Prober {
        Prober {
            secret,
            echoes: Budget::per_second(5000, 256),
            listed: Budget::per_second(2500, 64),
        }
    }

    /// Whether the rate limit allows answering one more probe. If so, it is counted.
    pub fn may_echo(&mut self, now: Time, is_listed: bool) -> bool {
        self.echoes.take(now) || (is_listed && self.listed.take(now))
    }

    pub fn ticket(&self, sent: Time, probed: &Key) -> Ticket {
        let sent_nanos = sent.as_nanos();
        let proof = mac(&self.secret, &[b"ticket", &sent_nanos.to_le_bytes(), probed]);
        Ticket { sent_nanos, proof }
    }

    /// The round trip, if this is a recent ticket of ours for this key.
    pub fn redeem(&self, now: Time, probed: &Key, ticket: &Ticket) -> Option<Duration> {
        let sent = Time::from_nanos(ticket.sent_nanos);
        let ours = constant_time_eq(&self.ticket(sent, probed).proof, &ticket.proof);
        (ours && now - sent <= TIMEOUT).then_some(now - sent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ticket_holds_only_for_its_own_key_time_and_lifetime() {
        let (prober, key) = (Prober::new([1; 32]), [2; 32]);
        let (sent, rtt) = (Time::from_nanos(5_000), Duration::from_millis(80));
        let ticket = prober.ticket(sent, &key);
        assert_eq!(prober.redeem(sent + rtt, &key, &ticket), Some(rtt));

        assert_eq!(prober.redeem(sent + rtt, &[3; 32], &ticket), None);
        let postdated = Ticket { sent_nanos: 6_000, ..ticket };
        assert_eq!(prober.redeem(sent + rtt, &key, &postdated), None);
        assert_eq!(prober.redeem(sent + TIMEOUT + rtt, &key, &ticket), None);
    }
}
