//! The way from the socket to the mesh. Under a [flow](super::flow), the *reader* thread reads, decrypts and unpacks.
//!
//! The packet thread reads the socket itself whenever the reader has nothing for it, so it never depends on the reader.
//!
//! Invariants:
//! - Datagrams reach the mesh in the order of their arrival, whichever thread reads.
//! - The reader is only so far ahead. The rest waits in the socket, which counts what it drops.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex, MutexGuard};
use rhizome_link::{Decrypted, Keyring, Route};
use rhizome_mesh::{FreeRows, Ristretto, Unpacked, prefetch};
use rhizome_net::Socket;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::mailbox::Mailbox;

/// The reader rests while so many bytes wait, or so many batches. A batch has up to 2 MiB.
const MAX_BYTES: usize = 12 << 20;
const MAX_BATCHES: usize = 256;
/// The most memory in the batches that are kept for their next use.
const MAX_SPARE_BYTES: usize = 8 << 20;
/// The mesh reads only so much of a datagram whose piece is unpacked.
const FRONT_BYTES: usize = 65;
/// How soon a reader that waits for a datagram notices that it should stop.
const PATIENCE: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };

/// What is known of a datagram beside its bytes.
pub(super) struct Arrival {
    pub from: Route,
    /// The Unix time, if the kernel gives that.
    pub at: Option<Duration>,
    pub decrypted: Option<Decrypted>,
    pub unpacked: Option<Unpacked<Ristretto>>,
}

/// What a call to [`Inlet::receive`] has left.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Left {
    Nothing,
    /// More may be waiting.
    More,
    /// The reader is at work, and will end a [wait](Inlet::wait) if it finds anything.
    Reading,
}

#[derive(Default)]
struct Batch {
    /// Only the first `len` are of this batch.
    bytes: Vec<u8>,
    len: usize,
    /// Each with its length.
    datagrams: Vec<(Arrival, usize)>,
}

#[derive(Default)]
struct State {
    batches: VecDeque<Batch>,
    spare: Vec<Batch>,
    /// The reader makes pieces, and the packet thread drops them.
    free_rows: FreeRows,
    /// The reader runs only while it has keys.
    keyring: Option<Arc<Keyring>>,
    /// The packet thread sleeps until the next batch.
    is_awaited: bool,
    is_closed: bool,
}

impl State {
    fn has_room(&self) -> bool {
        self.batches.len() < MAX_BATCHES
            && self.batches.iter().map(|batch| batch.len).sum::<usize>() < MAX_BYTES
    }
}

pub(super) struct Inlet {
    /// Whoever holds it reads next. It is locked before `state`.
    socket: Mutex<Socket>,
    state: Mutex<State>,
    changed: Condvar,
}

impl Inlet {
    pub fn new(socket: Socket) -> Self {
        Self { socket: Mutex::new(socket), state: Mutex::default(), changed: Condvar::new() }
    }

    pub fn socket(&self) -> MutexGuard<'_, Socket> {
        self.socket.lock()
    }

    /// Starts the reader, or gives it newer keys. With none it stops.
    pub fn set_keyring(&self, keyring: Option<Keyring>) {
        let mut state = self.state.lock();
        if state.keyring.as_deref() != keyring.as_ref() {
            state.keyring = keyring.map(Arc::new);
            state.spare.clear();
            self.changed.notify_one();
        }
    }

    /// Hands over one batch of datagrams.
    pub fn receive(&self, mut handle: impl FnMut(Arrival, &mut [u8])) -> Left {
        let batch = self.state.lock().batches.pop_front();
        if let Some(mut batch) = batch {
            self.changed.notify_one();
            batch.drain(handle);
            let State { spare, free_rows, .. } = &mut *self.state.lock();
            let kept: usize = spare.iter().map(|batch| batch.bytes.len()).sum();
            spare.extend((kept < MAX_SPARE_BYTES).then_some(batch));
            free_rows.collect();
            return Left::More;
        }
        let Some(mut socket) = self.socket.try_lock() else { return Left::Reading };
        if !self.state.lock().batches.is_empty() {
            return Left::More;
        }
        let has_more = socket.receive(|from, at, datagram| {
            handle(Arrival { from, at, decrypted: None, unpacked: None }, datagram)
        });
        if has_more { Left::More } else { Left::Nothing }
    }

    /// Returns when there is a datagram or a message, or `timeout` has passed, or sooner.
    pub fn wait<T>(&self, mailbox: &Mailbox<T>, timeout: Duration) {
        let mut state = self.state.lock();
        if !state.batches.is_empty() {
            return;
        }
        state.is_awaited = true;
        let has_reader = state.keyring.is_some();
        drop(state);
        if has_reader {
            mailbox.wait([None; 2], timeout);
        } else {
            let socket = self.socket.lock();
            mailbox.wait([Some(socket.as_fd()), socket.flooded_queue()], timeout);
        }
        self.state.lock().is_awaited = false;
    }

    /// The reader's loop. `wake` must end the packet thread's wait for its mailbox.
    pub fn run(&self, wake: impl Fn()) {
        let watched = self.socket.lock().sender();
        loop {
            let _ = poll(&mut [PollFd::new(&watched, PollFlags::IN)], Some(&PATIENCE));
            let mut state = self.state.lock();
            let may_read = |state: &State| state.keyring.is_some() && state.has_room();
            self.changed.wait_while(&mut state, |state| !state.is_closed && !may_read(state));
            let Some(keyring) = state.keyring.clone().filter(|_| !state.is_closed) else { return };
            state.free_rows.hand_out();
            let mut batch = state.spare.pop().unwrap_or_default();
            drop(state);

            let mut socket = self.socket.lock();
            socket.receive(|from, at, datagram| batch.push(from, at, datagram, &keyring));
            let mut state = self.state.lock();
            drop(socket);
            if batch.datagrams.is_empty() {
                state.spare.push(batch);
                continue;
            }
            state.batches.push_back(batch);
            if std::mem::take(&mut state.is_awaited) {
                drop(state);
                wake();
            }
        }
    }

    /// Ends the reader.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
        self.changed.notify_one();
    }
}

impl Batch {
    fn push(&mut self, from: Route, at: Option<Duration>, datagram: &[u8], keyring: &Keyring) {
        let place = self.len..self.len + datagram.len();
        self.len = place.end;
        if self.bytes.len() < place.end {
            self.bytes.resize(place.end, 0);
        }
        let decrypted = keyring.decrypt(datagram, &mut self.bytes[place.clone()]);
        let unpacked = decrypted.and_then(|decrypted| Unpacked::of(&self.bytes[place], decrypted));
        self.datagrams.push((Arrival { from, at, decrypted, unpacked }, datagram.len()));
    }

    fn drain(&mut self, mut handle: impl FnMut(Arrival, &mut [u8])) {
        let (mut datagrams, mut bytes) = (self.datagrams.drain(..), &mut self.bytes[..self.len]);
        while let Some((arrival, len)) = datagrams.next() {
            let (datagram, rest) = bytes.split_at_mut(len);
            // All of this is in another core's cache.
            if let [(next, _), later @ ..] = datagrams.as_slice() {
                prefetch(&rest[..rest.len().min(FRONT_BYTES)]);
                prefetch(later.get(..1).unwrap_or_default());
                if let Some(unpacked) = &next.unpacked {
                    unpacked.prefetch();
                }
            }
            handle(arrival, datagram);
            bytes = rest;
        }
        self.len = 0;
    }
}
