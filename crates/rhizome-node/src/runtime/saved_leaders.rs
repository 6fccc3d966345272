//! The leaders on their way to the disk, and the callers who wait for that.
//!
//! A chain may name an epoch's leaders once, hours ahead. So no list is acknowledged that a restart could lose.

use bytes::Bytes;
use tokio::sync::watch;

use crate::Stopped;
use crate::store::Store;

#[derive(Clone, Default)]
struct State {
    /// All leaders, as of the last list.
    newest: Bytes,
    /// How many lists have brought news, and how many of those the disk has.
    given: u64,
    saved: u64,
    is_closed: bool,
}

#[derive(Default)]
pub struct SavedLeaders(watch::Sender<State>);

impl SavedLeaders {
    pub fn handle_given(&self, newest: Bytes) {
        self.0.send_modify(|state| (state.newest, state.given) = (newest, state.given + 1));
    }

    pub fn is_due(&self) -> bool {
        let state = self.0.borrow();
        state.saved < state.given
    }

    /// Writes the leaders if that is due. After a failure, which the store reports, it still is.
    pub fn save(&self, store: &Store) {
        let State { newest, given, saved, .. } = self.0.borrow().clone();
        if saved < given && store.remember_leaders(&newest).is_ok() {
            self.0.send_modify(|state| state.saved = given);
        }
    }

    /// Nothing will call [`save`](Self::save) again.
    pub fn close(&self) {
        self.0.send_modify(|state| state.is_closed = true);
    }

    /// Waits until the disk has every list so far.
    pub async fn durable(&self) -> Result<(), Stopped> {
        let given = self.0.borrow().given;
        let mut states = self.0.subscribe();
        let last = states.wait_for(|state| state.saved >= given || state.is_closed).await;
        if last.is_ok_and(|state| state.saved >= given) { Ok(()) } else { Err(Stopped) }
    }
}
