//! Threads that wait for the disk, and are kept for the next job.
//!
//! Making and ending a thread costs more than the rest of a small block's delivery. So a thread stays for a while,
//! and the one that has rested least gets the next job.

use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Longer than the usual time between two blocks.
const LINGER: Duration = Duration::from_secs(3);

type Job = Box<dyn FnOnce() + Send>;

/// As many threads as there are jobs at once. The callers bound those.
pub struct Crew {
    name: &'static str,
    idle: Mutex<Vec<Arc<Seat>>>,
}

/// Where one thread finds its next job.
#[derive(Default)]
struct Seat {
    job: Mutex<Option<Job>>,
    given: Condvar,
}

/// A job's result, for all who wait for it. `None` stands for a panic.
pub struct Ending<T>(Arc<OnceLock<Option<T>>>);

impl Crew {
    pub const fn new(name: &'static str) -> Self {
        Self { name, idle: Mutex::new(Vec::new()) }
    }

    /// Begins a job at once. Without a thread to be had, it does the job on the spot.
    pub fn run<T: Send + Sync + 'static>(
        &'static self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Ending<T> {
        let ending = Ending::default();
        let own = ending.clone();
        self.give(Box::new(move || own.fulfil(job)));
        ending
    }

    fn give(&'static self, job: Job) {
        let idle = self.idle.lock().pop();
        if let Some(seat) = idle {
            *seat.job.lock() = Some(job);
            seat.given.notify_one();
            return;
        }
        let seat = Arc::new(Seat { job: Some(job).into(), given: Condvar::new() });
        let own = Arc::clone(&seat);
        if thread::Builder::new().name(self.name.into()).spawn(move || self.work(&own)).is_err() {
            let job = seat.job.lock().take();
            job.expect("no thread has taken the job")();
        }
    }

    fn work(&self, seat: &Arc<Seat>) {
        loop {
            let mut given = seat.job.lock();
            seat.given.wait_while_for(&mut given, |job| job.is_none(), LINGER);
            let job = given.take();
            drop(given);
            if let Some(job) = job {
                job();
                self.idle.lock().push(Arc::clone(seat));
            } else if self.idle.lock().extract_if(.., |idle| Arc::ptr_eq(idle, seat)).count() > 0 {
                return;
            }
        }
    }
}

impl<T> Ending<T> {
    /// Does the job on this thread. All that the job owns is dropped before anybody sees its result.
    pub fn fulfil(&self, job: impl FnOnce() -> T) {
        let _ = self.0.set(panic::catch_unwind(AssertUnwindSafe(job)).ok());
    }

    pub fn has_come(&self) -> bool {
        self.0.get().is_some()
    }

    /// `None` if the job has panicked.
    pub fn wait(&self) -> Option<&T> {
        self.0.wait().as_ref()
    }
}

impl<T> Default for Ending<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T> Clone for Ending<T> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn jobs_overlap_and_their_threads_serve_again_even_after_a_panic() {
        static CREW: Crew = Crew::new("test");
        let run_three = || {
            let barrier = Arc::new(Barrier::new(3));
            let job = move || (barrier.wait(), thread::current().id()).1;
            let endings = [job.clone(), job.clone(), job].map(|job| CREW.run(job));
            endings.map(|ending| *ending.wait().unwrap())
        };
        let rest = || {
            while CREW.idle.lock().len() < 3 {
                thread::yield_now();
            }
        };
        let first = run_three();
        rest();
        assert_eq!(CREW.run(|| -> u8 { panic!("on purpose") }).wait(), None);
        rest();
        assert!(run_three().iter().all(|thread| first.contains(thread)));
    }
}
