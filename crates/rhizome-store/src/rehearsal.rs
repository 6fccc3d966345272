//! A start that writes nothing, so that `config check` reads the very files that a real one insists on.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use super::ledger::RECORDS_KEPT;
use super::lookup::{Lookup, unreadable};
use super::{Disk, EVIDENCE, Label, OpenError, Store, Writable};

/// Passes reads on, and drops every change.
struct Rehearsal<D> {
    disk: D,
    has_failed: Arc<AtomicBool>,
}

struct Sink;

impl Store {
    /// Fails if a start would for a file that it cannot read. It is safe beside a running node.
    pub fn rehearse(disk: impl Disk + 'static, label: Label) -> Result<(), OpenError> {
        if let Lookup::Unknown(error) = disk.list(EVIDENCE).into() {
            return Err(unreadable(EVIDENCE, &error).into());
        }
        let has_failed = Arc::<AtomicBool>::default();
        let disk = Rehearsal { disk, has_failed: Arc::clone(&has_failed) };
        let opened = Self::open(disk, label, RECORDS_KEPT, [0; 32]);
        match opened.and_then(|(store, _)| Ok(store.saved_claims()?)) {
            Err(error) if has_failed.load(Ordering::Relaxed) => Err(error),
            Err(error @ (OpenError::BlockFormat { .. } | OpenError::AbandonedFormat { .. })) => {
                Err(error)
            }
            // Any other error may come of a dropped write, or of a running node's.
            _ => Ok(()),
        }
    }
}

impl<D> Rehearsal<D> {
    fn note(&self, error: &io::Error) {
        self.has_failed.fetch_or(error.kind() != io::ErrorKind::NotFound, Ordering::Relaxed);
    }
}

impl<D: Disk> Disk for Rehearsal<D> {
    fn open(&self, _: &str) -> io::Result<Box<dyn Writable>> {
        Ok(Box::new(Sink))
    }

    fn read_parts(&self, name: &str, parts: &[Range<usize>]) -> io::Result<Vec<u8>> {
        self.disk.read_parts(name, parts).inspect_err(|error| self.note(error))
    }

    fn list(&self, dir: &str) -> io::Result<Vec<(String, u64)>> {
        self.disk.list(dir).inspect_err(|error| self.note(error))
    }

    fn rename(&self, _: &str, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync_dir(&self, _: &str) -> io::Result<()> {
        Ok(())
    }
}

impl Writable for Sink {
    fn write_at(&self, _: usize, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
