//! The way from the mesh to the socket. Under a [flow](super::flow), the *sender* thread mixes, seals and sends.
//!
//! Invariants:
//! - Datagrams leave in the order in which the mesh gave them, whichever thread sends. A receiver takes a gap in a
//!   link's numbers for loss.
//! - The queue is short and young, because the packet thread works it off itself if the sender does not. So the pacer
//!   stays true, and a peer that is cut off gets nothing much later.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use rhizome_link::Time;
use rhizome_mesh::{Parcel, Ristretto};
use rhizome_net::Sender;

use crate::Mesh;

/// About 3 ms of the sender's work.
const MAX_DATAGRAMS: usize = 2048;
const MAX_WAIT: Duration = Duration::from_millis(10);

pub(super) struct Outlet {
    socket: Sender,
    /// Room for the datagrams that are being sent. Whoever holds it sends next.
    turn: Mutex<Vec<u8>>,
    queue: Mutex<Queue>,
    pushed: Condvar,
}

#[derive(Default)]
struct Queue {
    parcels: VecDeque<(Time, Parcel<Ristretto>)>,
    datagrams: usize,
    is_closed: bool,
}

impl Queue {
    fn pop(&mut self) -> Option<Parcel<Ristretto>> {
        let (_, parcel) = self.parcels.pop_front()?;
        self.datagrams -= parcel.datagrams();
        Some(parcel)
    }

    fn is_behind(&self, now: Time) -> bool {
        self.datagrams > MAX_DATAGRAMS
            || self.parcels.front().is_some_and(|&(at, _)| now - at > MAX_WAIT)
    }
}

impl Outlet {
    pub fn new(socket: Sender) -> Self {
        Self { socket, turn: Mutex::default(), queue: Mutex::default(), pushed: Condvar::new() }
    }

    /// Sends what the mesh has ready on this thread, and returns how many datagrams that was.
    pub fn send(&self, now: Time, mesh: &mut Mesh) -> usize {
        let (out, mut datagrams) = (&mut *self.turn.lock(), 0);
        while self.send_next(out) {}
        while let Some(transmit) = mesh.poll_transmit(now, out) {
            datagrams += out.len() / transmit.segment_size;
            self.socket.send(&transmit.sending(), out);
        }
        datagrams
    }

    /// Like [`send`](Self::send), but leaves the work to the sender.
    pub fn hand_over(&self, now: Time, mesh: &mut Mesh) -> usize {
        let mut datagrams = 0;
        mesh.drain_parcels(now, |parcel| {
            datagrams += parcel.datagrams();
            self.push(now, parcel);
        });
        datagrams
    }

    fn push(&self, now: Time, parcel: Parcel<Ristretto>) {
        let mut queue = self.queue.lock();
        queue.datagrams += parcel.datagrams();
        queue.parcels.push_back((now, parcel));
        let is_behind = queue.is_behind(now);
        drop(queue);
        if is_behind {
            let out = &mut *self.turn.lock();
            while self.queue.lock().is_behind(now) {
                self.send_next(out);
            }
        }
        self.pushed.notify_one();
    }

    /// Returns whether there was a parcel. The caller holds the turn.
    fn send_next(&self, out: &mut Vec<u8>) -> bool {
        let Some(parcel) = self.queue.lock().pop() else { return false };
        let transmit = parcel.finish(out);
        self.socket.send(&transmit.sending(), out);
        true
    }

    /// The sender's loop.
    pub fn run(&self) {
        loop {
            let mut queue = self.queue.lock();
            self.pushed
                .wait_while(&mut queue, |queue| queue.parcels.is_empty() && !queue.is_closed);
            if queue.is_closed {
                return;
            }
            drop(queue);
            self.send_next(&mut self.turn.lock());
        }
    }

    /// Ends the sender.
    pub fn close(&self) {
        self.queue.lock().is_closed = true;
        self.pushed.notify_one();
    }
}
