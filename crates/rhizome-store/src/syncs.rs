//! Syncs that run beside their caller.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::BLOCKS;
use super::crew::{Crew, Ending};
use super::disk::{Disk, copy_of};

static SYNCERS: Crew = Crew::new("sync");

/// With a single one, a block on a slow disk would often wait for two syncs of the directory in a row.
const MAX_DIRECTORY_SYNCS: usize = 2;

/// A sync that nobody waits for yet, if there is one.
#[derive(Default)]
pub struct Pending(Option<Ending<io::Result<()>>>);

impl Pending {
    /// On a disk that allows no threads, it syncs on the spot.
    pub fn start(disk: &dyn Disk, sync: impl FnOnce() -> io::Result<()> + Send + 'static) -> Self {
        if disk.allows_threads() {
            return Self(Some(SYNCERS.run(sync)));
        }
        let ending = Ending::default();
        ending.fulfil(sync);
        Self(Some(ending))
    }

    pub fn is_running(&self) -> bool {
        self.0.as_ref().is_some_and(|ending| !ending.has_come())
    }

    /// Waits for the sync's result, which is given only once.
    pub fn finish(&mut self) -> io::Result<()> {
        let Some(ending) = self.0.take() else { return Ok(()) };
        ending.wait().expect("a sync has panicked").as_ref().copied().map_err(copy_of)
    }
}

/// The syncs of the blocks' directory. The files that are made while the disk is busy with those share the next.
#[derive(Clone, Default)]
pub struct Namings(Arc<Mutex<NamingsState>>);

#[derive(Default)]
struct NamingsState {
    running: usize,
    /// The sync that has callers and has not begun.
    next: Option<Ending<io::Result<()>>>,
}

impl Namings {
    /// A sync that begins after this call, and so covers every name that was made before.
    pub fn start(&self, disk: &Arc<dyn Disk>) -> Pending {
        let (own, directory) = (self.clone(), Arc::clone(disk));
        if !disk.allows_threads() {
            return Pending::start(&**disk, move || directory.sync_dir(BLOCKS));
        }
        let mut state = self.0.lock();
        let needs_thread = state.next.is_none() && state.running < MAX_DIRECTORY_SYNCS;
        let ending = state.next.get_or_insert_default().clone();
        state.running += usize::from(needs_thread);
        drop(state);
        if needs_thread {
            SYNCERS.run(move || {
                while let Some(ending) = own.take_next() {
                    ending.fulfil(|| directory.sync_dir(BLOCKS));
                }
            });
        }
        Pending(Some(ending))
    }

    /// Gives a thread its next sync, or counts the thread out.
    fn take_next(&self) -> Option<Ending<io::Result<()>>> {
        let mut state = self.0.lock();
        let next = state.next.take();
        state.running -= usize::from(next.is_none());
        next
    }
}
