//! Group commit: the records that are made while the log is being synced share the next sync.
//!
//! There is no thread of its own. Whoever finds no sync under way writes all that is staged, for
//! itself and for the others, so on an idle disk a record waits for nothing but its own sync.

use std::sync::{Arc, OnceLock};
use std::{io, mem};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::disk::copy_of;
use super::ledger::Ledger;
use super::record::{Fact, Record};

pub struct GroupCommit {
    state: Mutex<State>,
    flushed: Condvar,
}

struct State {
    staged: Staged,
    /// What becomes of the staged records, and of those that are being written.
    next: Outcome,
    flushing: Option<Outcome>,
}

type Outcome = Arc<OnceLock<io::Result<()>>>;

/// The records that wait for the next sync.
pub struct Staged {
    ledger: Ledger,
    records: Vec<Record>,
}

impl Staged {
    /// The ledger as it will be once all that is staged is durable. No client may be told of it.
    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn push(&mut self, fact: Fact) {
        let record = self.ledger.next(fact);
        self.ledger.push(record.clone());
        self.records.push(record);
    }
}

impl GroupCommit {
    pub fn new(ledger: Ledger) -> Self {
        let staged = Staged { ledger, records: Vec::new() };
        let state = State { staged, next: Outcome::default(), flushing: None };
        Self { state: Mutex::new(state), flushed: Condvar::new() }
    }

    /// Lets `decide` stage records, and returns once they are durable, along with all earlier ones
    /// that its decision may rest on.
    ///
    /// `flush` makes records durable and adds them to the `durable` ledger.
    pub fn commit<T>(
        &self,
        decide: impl FnOnce(&mut Staged) -> T,
        flush: impl FnOnce(Vec<Record>) -> io::Result<()>,
        durable: &Mutex<Ledger>,
    ) -> io::Result<T> {
        let mut state = self.state.lock();
        let decision = decide(&mut state.staged);
        let outcome = match (&state.flushing, state.staged.records.is_empty()) {
            (None, true) => return Ok(decision),
            (Some(flushing), true) => flushing.clone(),
            (_, false) => state.next.clone(),
        };
        self.flushed
            .wait_while(&mut state, |state| state.flushing.is_some() && outcome.get().is_none());

        let result = outcome.get_or_init(|| {
            let records = mem::take(&mut state.staged.records);
            state.flushing = Some(mem::take(&mut state.next));
            // Those who wait look at the outcome only under the lock, so they never block on it.
            let result = MutexGuard::unlocked(&mut state, || flush(records));
            if let Err(error) = &result {
                // What was staged meanwhile follows from the records that failed.
                mem::take(&mut state.next).get_or_init(|| Err(copy_of(error)));
                state.staged = Staged { ledger: durable.lock().clone(), records: Vec::new() };
            }
            state.flushing = None;
            self.flushed.notify_all();
            result
        });
        result.as_ref().map(|()| decision).map_err(copy_of)
    }

    #[cfg(test)]
    pub fn waiting_records(&self) -> usize {
        self.state.lock().staged.records.len()
    }
}
