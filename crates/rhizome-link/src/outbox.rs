//! A bounded queue of the endpoint's own datagrams, which `poll_transmit` drains.

use std::collections::VecDeque;

use crate::wire::{Message, NetworkTag};
use crate::{Offload, Route, Sending};

const CAPACITY: usize = 1024;
/// Replies go to sources that anyone can forge, so they leave the rest of the queue to the links.
const CAPACITY_FOR_REPLIES: usize = CAPACITY / 2;

/// What becomes of a datagram when room is short.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Priority {
    Kept,
    /// A reply to a source that anyone could have forged.
    Expendable,
}

struct Queued {
    sending: Sending,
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

    pub fn send_message(&mut self, to: Route, message: Message, copies: u8) {
        self.send(to, message.to_bytes(self.network), copies);
    }

    pub(crate) fn reply(&mut self, to: Route, message: Message, priority: Priority) {
        let datagram = message.to_bytes(self.network);
        let is_expendable = priority == Priority::Expendable;
        let sending = Sending { is_expendable, ..Sending::single(to, datagram.len()) };
        self.push(Queued { sending, datagram, copies: 1 });
    }

    pub fn send(&mut self, to: Route, datagram: Vec<u8>, copies: u8) {
        self.push(Queued { sending: Sending::single(to, datagram.len()), datagram, copies });
    }

    /// Queues datagrams of `segment_size` bytes, which must leave in one segmented send.
    pub fn send_segmented(&mut self, to: Route, run: Vec<u8>, segment_size: usize) {
        let sending = Sending { offload: Offload::Required, ..Sending::single(to, segment_size) };
        self.push(Queued { sending, datagram: run, copies: 1 });
    }

    /// A full outbox drops the datagram, as the network might have.
    fn push(&mut self, queued: Queued) {
        let capacity = if queued.sending.is_expendable { CAPACITY_FOR_REPLIES } else { CAPACITY };
        if self.queue.len() < capacity && queued.copies > 0 {
            self.queue.push_back(queued);
        }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    #[inline]
    pub fn pop(&mut self, out: &mut Vec<u8>) -> Option<Sending> {
        let next = self.queue.front_mut()?;
        out.extend_from_slice(&next.datagram);
        let sending = next.sending;
        next.copies -= 1;
        if next.copies == 0 {
            self.queue.pop_front();
        }
        Some(sending)
    }
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use super::*;

    #[test]
    fn replies_leave_room_for_a_links_packets() {
        let (mut outbox, [stranger, peer]) = (
            Outbox::new([0; 6]),
            [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 1)).into()),
        );
        for _ in 0..10 * CAPACITY {
            let cookie = Message::Cookie { mac1: [0; 16], cookie: [0; 16] };
            outbox.reply(stranger, cookie, Priority::Expendable);
        }
        (0..500).for_each(|_| outbox.send(peer, vec![0x41; 100], 1));
        let sent = std::iter::from_fn(|| outbox.pop(&mut Vec::new()));
        assert_eq!(sent.filter(|sending| sending.route == peer).count(), 500);
    }
}
