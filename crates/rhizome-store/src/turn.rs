//! Keeps one step of overlapping jobs in the order of those jobs.

use std::sync::{Arc, OnceLock};

/// Hands out turns.
#[derive(Default)]
pub struct Turns {
    last: Option<Arc<OnceLock<()>>>,
}

/// A place in the order. Dropping it waits for the earlier ones, and then lets the next go. The default has none before it.
#[derive(Default)]
pub struct Turn {
    before: Option<Arc<OnceLock<()>>>,
    ended: Arc<OnceLock<()>>,
}

impl Turns {
    pub fn take(&mut self) -> Turn {
        let ended = Arc::default();
        Turn { before: self.last.replace(Arc::clone(&ended)), ended }
    }
}

impl Turn {
    /// Waits until all earlier turns have been dropped.
    pub fn wait(&self) {
        if let Some(before) = &self.before {
            before.wait();
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.wait();
        let _ = self.ended.set(());
    }
}
