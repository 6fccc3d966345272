//! A bounded queue of the endpoint's own datagrams, which `poll_transmit` drains.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::wire::{Message, NetworkTag, is_reply};

const CAPACITY: usize = 1024;
/// Replies go to sources that anyone can forge, so they leave the rest of the queue to the links.
const CAPACITY_FOR_REPLIES: usize = CAPACITY / 2;

struct Queued {
    to: SocketAddr,
    datagram: Vec<u8>,
    copies: u8,
}

pub(crate) struct Outbox {
    queue: VecDeque<Queued>,
    network: NetworkTag,
}

impl Outbox {
    pub fn new(network: NetworkTag) -> Outbox {
        Outbox { queue: VecDeque::new(), network }
    }

    pub fn send_message(&mut self, to: SocketAddr, message: Message, copies: u8) {
        self.send(to, message.to_bytes(self.network), copies);
    }

    /// A full outbox drops the datagram, as the network might have.
    pub fn send(&mut self, to: SocketAddr, datagram: Vec<u8>, copies: u8) {
        let capacity = if is_reply(&datagram) { CAPACITY_FOR_REPLIES } else { CAPACITY };
        if self.queue.len() < capacity && copies > 0 {
            self.queue.push_back(Queued { to, datagram, copies });
        }
    }

    #[inline]
    pub fn pop(&mut self, out: &mut Vec<u8>) -> Option<SocketAddr> {
        let next = self.queue.front_mut()?;
        out.extend_from_slice(&next.datagram);
        let to = next.to;
        next.copies -= 1;
        if next.copies == 0 {
            self.queue.pop_front();
        }
        Some(to)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replies_leave_room_for_a_links_packets() {
        let (mut outbox, [stranger, peer]) =
            (Outbox::new([0; 6]), [1, 2].map(|host| ([192, 0, 2, host], 1).into()));
        for _ in 0..10 * CAPACITY {
            outbox.send_message(stranger, Message::Cookie { mac1: [0; 16], cookie: [0; 16] }, 1);
        }
        (0..500).for_each(|_| outbox.send(peer, vec![0x41; 100], 1));
        let sent = std::iter::from_fn(|| outbox.pop(&mut Vec::new()));
        assert_eq!(sent.filter(|&to| to == peer).count(), 500);
    }
}
