//! Links that we have closed, kept until the peer must have noticed.
//!
//! This is QUIC's closing state (RFC 9000, section 10.2.1): the close packet is sent again, at a
//! limited rate, to a peer that goes on sending. The reply does not wait for authentication, and is
//! therefore never larger than what caused it.
//!
//! Each link's keys `K` are kept too, to open what the peer sent before it heard of the close.

use std::collections::VecDeque;
use std::time::Duration;

use crate::link::COPIES;
use crate::outbox::Outbox;
use crate::wire::{Header, Index, Sealed};
use crate::{Route, Time};

/// By then the peer's own timeout has ended the link.
const LINGER: Duration = Duration::from_secs(2);
const REPEAT_INTERVAL: Duration = Duration::from_millis(20);
const CAPACITY: usize = 32;

pub(super) struct Closing<K> {
    /// Oldest first.
    links: VecDeque<Closed<K>>,
}

struct Closed<K> {
    keys: K,
    index: Index,
    to: Route,
    packet: Vec<u8>,
    closed_at: Time,
    sent_at: Time,
}

impl<K> Closing<K> {
    pub fn new() -> Self {
        Closing { links: VecDeque::new() }
    }

    /// Sends a link's close packet and keeps it.
    pub fn insert(
        &mut self,
        now: Time,
        index: Index,
        to: Route,
        packet: Vec<u8>,
        keys: K,
        outbox: &mut Outbox,
    ) {
        outbox.send(to, packet.clone(), COPIES);
        if self.links.len() == CAPACITY {
            self.links.pop_front();
        }
        self.links.push_back(Closed { keys, index, to, packet, closed_at: now, sent_at: now });
    }

    /// Repeats the close if this packet, of `len` bytes, belongs to a closed link. Returns that
    /// link's keys.
    pub fn handle_packet(
        &mut self,
        now: Time,
        header: Header,
        len: usize,
        outbox: &mut Outbox,
    ) -> Option<&mut K> {
        let link = self.links.iter_mut().find(|link| link.index == header.index)?;
        if header.kind != Sealed::Close
            && len >= link.packet.len()
            && now - link.sent_at >= REPEAT_INTERVAL
        {
            link.sent_at = now;
            outbox.send(link.to, link.packet.clone(), 1);
        }
        Some(&mut link.keys)
    }

    pub fn expire(&mut self, now: Time) {
        while self.links.pop_front_if(|link| now - link.closed_at > LINGER).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_close_is_repeated_slowly_without_amplification_and_not_for_ever() {
        let (mut closing, mut outbox) = (Closing::new(), Outbox::new([0; 6]));
        let sent = |outbox: &mut Outbox| std::iter::from_fn(|| outbox.pop(&mut Vec::new())).count();
        closing.insert(
            Time::ZERO,
            [7; 3],
            std::net::SocketAddr::from(([127, 0, 0, 1], 1)).into(),
            vec![0; 25],
            (),
            &mut outbox,
        );
        assert_eq!(sent(&mut outbox), usize::from(COPIES));

        let mut replies = |ms, kind, len| {
            let now = Time::ZERO + Duration::from_millis(ms);
            closing.expire(now);
            closing.handle_packet(now, Header { kind, index: [7; 3], number: 0 }, len, &mut outbox);
            sent(&mut outbox)
        };
        assert_eq!(replies(100, Sealed::Bulk, 25), 1);
        assert_eq!(replies(110, Sealed::Bulk, 25), 0, "too soon");
        assert_eq!(replies(200, Sealed::Bulk, 24), 0, "the reply would be larger");
        assert_eq!(replies(300, Sealed::Close, 25), 0, "two ends would answer each other");
        assert_eq!(replies(1900, Sealed::Control, 42), 1);
        assert_eq!(replies(2100, Sealed::Control, 42), 0, "expired");
    }
}
