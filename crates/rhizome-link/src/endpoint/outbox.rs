//! A bounded queue of the endpoint's own datagrams, which `poll_transmit` drains.

use std::collections::VecDeque;
use std::net::SocketAddr;

use crate::wire::{Message, NetworkTag};

const CAPACITY: usize = 512;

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
        if self.queue.len() < CAPACITY && copies > 0 {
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
