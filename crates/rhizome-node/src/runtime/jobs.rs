//! The writes that a [writer](super::writer) does not wait for.

use std::sync::Arc;
use std::thread;

use rhizome_mesh::Height;

use super::{OnDrop, Shared};
use crate::store::{Crew, Ending, Turn, Turns};

static CREW: Crew = Crew::new("deliver");

/// Enough for ten blocks a second at a second for each sync.
pub const MAX_JOBS: usize = 32;

/// The jobs that may be under way, oldest first. Dropping this waits for them.
#[derive(Default)]
pub struct Jobs(Vec<Ending<()>>);

impl Jobs {
    /// Begins a job once there is room. At a limit on threads, jobs are done one after the other.
    pub fn begin(&mut self, shared: &Arc<Shared>, job: impl FnOnce(&Shared) + Send + 'static) {
        self.make_room(MAX_JOBS);
        let shared = Arc::clone(shared);
        self.0.push(CREW.run(move || {
            let _alarm = OnDrop(|| {
                if thread::panicking() {
                    shared.packets.stop()
                }
            });
            job(&shared);
        }));
    }

    /// Waits until fewer than `most` jobs are under way, and returns how many are.
    pub fn make_room(&mut self, most: usize) -> usize {
        self.0.retain(|ending| !ending.has_come());
        while self.0.len() >= most {
            self.0.remove(0).wait();
        }
        self.0.len()
    }

    fn finish(&mut self) {
        self.0.drain(..).for_each(|ending| _ = ending.wait());
    }
}

impl Drop for Jobs {
    fn drop(&mut self) {
        self.finish();
    }
}

/// The jobs that save blocks which were signed here.
#[derive(Default)]
pub struct Signings {
    jobs: Jobs,
    last: Height,
    records: Turns,
    reports: Turns,
}

/// Heights must become durable in the order in which they were signed, and the mesh must hear of them in that order.
#[derive(Default)]
pub struct SigningTurns {
    pub record: Turn,
    pub report: Turn,
}

impl Signings {
    pub fn begin(
        &mut self,
        shared: &Arc<Shared>,
        height: Height,
        job: impl FnOnce(&Shared, SigningTurns) + Send + 'static,
    ) {
        // Of two jobs for one height, the later could take the file and then wait for the earlier.
        if height <= std::mem::replace(&mut self.last, height) {
            self.finish();
        }
        let turns = SigningTurns { record: self.records.take(), report: self.reports.take() };
        self.jobs.begin(shared, move |shared| job(shared, turns));
    }

    pub fn finish(&mut self) {
        self.jobs.finish();
    }
}
