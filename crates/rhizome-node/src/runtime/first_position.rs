//! The mark that the host gives positions, and the callers who wait until it is durable.
//!
//! Without the mark, a restarted node would prune by the producers' word. So no position is acknowledged before it.

use tokio::sync::watch;

use crate::Stopped;
use crate::store::Store;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    Unneeded,
    Due,
    /// The node has stopped without it.
    Unwritten,
    Durable,
}

pub struct FirstPosition(watch::Sender<Mark>);

impl FirstPosition {
    pub fn new(is_on_disk: bool) -> Self {
        Self(watch::Sender::new(if is_on_disk { Mark::Durable } else { Mark::Unneeded }))
    }

    pub fn handle_given(&self) {
        self.advance(Mark::Due);
    }

    pub fn is_due(&self) -> bool {
        *self.0.borrow() == Mark::Due
    }

    /// Writes the mark if it is due. After a failure, which the store reports, it still is.
    pub fn save(&self, store: &Store) {
        if self.is_due() && store.remember_given_position().is_ok() {
            self.advance(Mark::Durable);
        }
    }

    /// Nothing will call [`save`](Self::save) again.
    pub fn close(&self) {
        self.advance(Mark::Unwritten);
    }

    pub async fn durable(&self) -> Result<(), Stopped> {
        match self.0.subscribe().wait_for(|&mark| mark > Mark::Due).await.as_deref() {
            Ok(Mark::Durable) => Ok(()),
            _ => Err(Stopped),
        }
    }

    fn advance(&self, to: Mark) {
        self.0.send_modify(|mark| *mark = to.max(*mark));
    }
}
