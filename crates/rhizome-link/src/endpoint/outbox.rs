//! A bounded queue of the endpoint's own datagrams, which `poll_transmit` drains.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::wire::{Message, NetworkTag};

const CAPACITY: usize = 1024;
/// Replies go to sources that anyone can forge, so they leave the rest of the queue to the links.
const CAPACITY_FOR_REPLIES: usize = CAPACITY / 2;

/// What becomes of a datagram when room is short.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Priority {
    Kept,
    /// A reply to a source that anyone could have forged.
    Expendable,
}

struct Queued {
    priority: Priority,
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

    pub(super) fn reply(&mut self, to: SocketAddr, message: Message, priority: Priority) {
        self.push(Queued { priority, to, datagram: message.to_bytes(self.network), copies: 1 });
    }

    pub fn send(&mut self, to: SocketAddr, datagram: Vec<u8>, copies: u8) {
        self.push(Queued { priority: Priority::Kept, to, datagram, copies });
    }

    /// A full outbox drops the datagram, as the network might have.
    fn push(&mut self, queued: Queued) {
        let capacity = match queued.priority {
            Priority::Kept => CAPACITY,
            Priority::Expendable => CAPACITY_FOR_REPLIES,
        };
        if self.queue.len() < capacity && queued.copies > 0 {
            self.queue.push_back(queued);
        }
    }

    #[inline]
    pub fn is_next_expendable(&self) -> bool {
        self.queue.front().is_some_and(|next| next.priority == Priority::Expendable)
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
            let cookie = Message::Cookie { mac1: [0; 16], cookie: [0; 16] };
            outbox.reply(stranger, cookie, Priority::Expendable);
        }
        (0..500).for_each(|_| outbox.send(peer, vec![0x41; 100], 1));
        let sent = std::iter::from_fn(|| outbox.pop(&mut Vec::new()));
        assert_eq!(sent.filter(|&to| to == peer).count(), 500);
    }
}
