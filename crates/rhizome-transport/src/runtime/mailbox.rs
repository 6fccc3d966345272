//! A channel whose receiver can wait for a message, a socket and a deadline at once.
//!
//! The receiver waits in `ppoll`, whose timeout has nanoseconds. Those of `epoll` and of async
//! runtimes have milliseconds, and a millisecond is 25 datagrams at 300 Mbit/s.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

/// The sending side. Whoever sends bounds how many of its messages are outstanding.
pub struct Address<T>(Arc<Shared<T>>);

/// The receiving side.
pub struct Mailbox<T> {
    shared: Arc<Shared<T>>,
    bell: UnixDatagram,
}

struct Shared<T> {
    state: Mutex<State<T>>,
    bell: UnixDatagram,
}

struct State<T> {
    messages: Vec<T>,
    /// The bell costs a system call on each side, so it is rung only for a receiver that is waiting.
    waiting: bool,
    closed: bool,
}

pub fn mailbox<T>() -> io::Result<(Address<T>, Mailbox<T>)> {
    let (ring, bell) = UnixDatagram::pair()?;
    ring.set_nonblocking(true)?;
    bell.set_nonblocking(true)?;
    let state = Mutex::new(State { messages: Vec::new(), waiting: false, closed: false });
    let shared = Arc::new(Shared { state, bell: ring });
    Ok((Address(shared.clone()), Mailbox { shared, bell }))
}

impl<T> Address<T> {
    /// Drops the message if the receiver is gone.
    pub fn send(&self, message: T) {
        let mut state = self.0.state.lock();
        if state.closed {
            return;
        }
        state.messages.push(message);
        if std::mem::take(&mut state.waiting) {
            drop(state);
            // This fails only if the bell is already full of rings, or the receiver has just gone.
            let _ = self.0.bell.send(&[0]);
        }
    }
}

impl<T> Clone for Address<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Mailbox<T> {
    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.shared.state.lock().messages)
    }

    /// Returns when there is a message, one of the `sockets` is readable or `timeout` has passed, or sooner.
    pub fn wait(&self, sockets: [Option<BorrowedFd<'_>>; 2], timeout: Duration) {
        let mut state = self.shared.state.lock();
        if !state.messages.is_empty() || timeout.is_zero() {
            return;
        }
        state.waiting = true;
        drop(state);

        let bell = self.bell.as_fd();
        let watched = std::iter::once(bell).chain(sockets.into_iter().flatten());
        let fds =
            &mut Vec::from_iter(watched.map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN)));
        if poll(fds, Timespec::try_from(timeout).ok().as_ref()).is_ok()
            && !fds[0].revents().is_empty()
        {
            let _ = self.bell.recv(&mut [0]);
        }
        self.shared.state.lock().waiting = false;
    }
}

impl<T> Drop for Mailbox<T> {
    /// Drops the unread messages, which tells whoever awaits an answer to one that none will come.
    fn drop(&mut self) {
        self.shared.state.lock().closed = true;
        self.take();
    }
}
