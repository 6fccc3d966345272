//! What the host has said, on its way to the disk, and the callers who wait for that.
//!
//! A chain may name an epoch's leaders or a format once, hours ahead. So nothing is acknowledged that a restart could lose.

use std::io;

use bytes::Bytes;
use tokio::sync::watch;

use crate::Stopped;

#[derive(Clone, Default)]
struct State {
    /// All of it, as of the last call.
    newest: Bytes,
    /// How many calls have brought news, and how many of those the disk has.
    given: u64,
    saved: u64,
    is_closed: bool,
}

#[derive(Default)]
pub struct Saved(watch::Sender<State>);

impl Saved {
    pub fn handle_given(&self, newest: Bytes) {
        self.0.send_modify(|state| (state.newest, state.given) = (newest, state.given + 1));
    }

    pub fn is_due(&self) -> bool {
        let state = self.0.borrow();
        state.saved < state.given
    }

    /// Writes it if that is due. After a failure, which the store reports, it still is.
    pub fn save(&self, write: impl FnOnce(&[u8]) -> io::Result<()>) {
        let State { newest, given, saved, .. } = self.0.borrow().clone();
        if saved < given && write(&newest).is_ok() {
            self.0.send_modify(|state| state.saved = given);
        }
    }

    /// Nothing will call [`save`](Self::save) again.
    pub fn close(&self) {
        self.0.send_modify(|state| state.is_closed = true);
    }

    /// Waits until the disk has all that was given so far.
    pub async fn durable(&self) -> Result<(), Stopped> {
        let given = self.0.borrow().given;
        let mut states = self.0.subscribe();
        let last = states.wait_for(|state| state.saved >= given || state.is_closed).await;
        if last.is_ok_and(|state| state.saved >= given) { Ok(()) } else { Err(Stopped) }
    }
}
