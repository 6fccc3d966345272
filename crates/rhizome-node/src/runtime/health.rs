//! Whether the disk takes blocks.
//!
//! An error stands until a block is stored or a probe succeeds. Without the probe a sole producer whose
//! client waits for readiness would never try its disk again.

use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::store::Store;

/// The mesh offers a refused block again sooner than this, and then no probe is needed.
const PROBE_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Health(Mutex<Option<Failure>>);

#[derive(Clone, PartialEq)]
struct Failure {
    at: Instant,
    why: String,
    /// The length of the block that could not be stored.
    len: usize,
}

impl Health {
    /// Takes in the result of storing a block of `len` bytes.
    pub fn record(&self, len: usize, error: Option<&io::Error>) {
        *self.0.lock() = error.map(|error| Failure::new(len, error));
    }

    /// Why the last block could not be stored, if that still stands.
    pub fn error(&self) -> Option<String> {
        self.0.lock().as_ref().map(|failure| failure.why.clone())
    }

    /// Tests an error again that no block has tested for a while. This blocks.
    pub fn probe(&self, store: &Store) {
        let stale = self.0.lock().clone().filter(|failure| failure.at.elapsed() >= PROBE_AFTER);
        let Some(stale) = stale else { return };
        let error = store.probe(stale.len).err();
        let mut current = self.0.lock();
        if current.as_ref() == Some(&stale) {
            *current = error.map(|error| Failure::new(stale.len, &error));
        }
    }
}

impl Failure {
    fn new(len: usize, error: &io::Error) -> Self {
        Self { at: Instant::now(), why: error.to_string(), len }
    }
}
