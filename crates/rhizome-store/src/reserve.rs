//! Space that is set aside for rewriting the log on a full disk.
//!
//! Only pruning frees space, pruning needs a record, and a record may need a rewrite. So the store keeps
//! a file that is large enough for that, and gives it up when a rewrite finds no space.
//!
//! Invariant: no block is written unless the reserve is whole, so blocks never take the log's space.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{RwLock, RwLockWriteGuard};
use tracing::warn;

use super::disk::{Disk, is_full};
use super::ledger::Ledger;
use super::log::{LONG_LOG, Log, Spare};

const RESERVE: &str = "reserve";

pub struct Reserve {
    needed: AtomicUsize,
    /// The file's length. Whoever writes a block holds this for reading.
    held: RwLock<usize>,
}

impl Reserve {
    pub fn open(disk: &dyn Disk, log: &Log, ledger: &Ledger) -> io::Result<Self> {
        let found = disk.list("")?.into_iter().find(|(name, _)| name == RESERVE);
        let held = found.map_or(0, |(_, len)| len as usize);
        Ok(Self { needed: log.reserve_needed(ledger.most_records()).into(), held: held.into() })
    }

    /// Follows a ledger that has gained records. The reserve shrinks only at the rewrite of a short log.
    pub fn follow(&self, log: &Log, ledger: &Ledger) {
        self.needed.fetch_max(log.reserve_needed(ledger.most_records()), Ordering::SeqCst);
    }

    /// Rewrites the log, with the reserve's space if there is no other.
    pub fn rewrite(&self, disk: &dyn Disk, log: &mut Log, ledger: &Ledger) -> io::Result<()> {
        let records = ledger.records();
        // The usual spare slots must not take the space of a reserve that has been given up.
        let is_spent = *self.held.read() == 0 && log.file_len() > 0;
        match (!is_spent).then(|| log.rewrite(disk, &records, Spare::Usual)) {
            Some(Ok(())) => {}
            Some(Err(error)) if !is_full(&error) => {
                return Err(error);
            }
            _ => {
                let mut held = self.held.write();
                disk.remove(RESERVE)?;
                if std::mem::take(&mut *held) > 0 {
                    warn!("the disk is full, so the log takes the space that was reserved for it");
                }
                log.rewrite(disk, &records, Spare::Few)?;
            }
        }
        if ledger.most_records() < LONG_LOG {
            self.needed.store(log.reserve_needed(ledger.most_records()), Ordering::SeqCst);
        } else {
            // A log that still grows would soon need it all again.
            self.follow(log, ledger);
        }
        Ok(())
    }

    /// Makes the reserve whole, and keeps it so until the result is dropped. The holder must not use the log.
    pub fn keep(&self, disk: &dyn Disk) -> io::Result<impl Sized + '_> {
        let held = self.held.read();
        if *held == self.needed.load(Ordering::SeqCst) {
            return Ok(held);
        }
        drop(held);
        let (mut held, needed) = (self.held.write(), self.needed.load(Ordering::SeqCst));
        if *held != needed {
            disk.remove(RESERVE)?;
            *held = 0;
            // A file system that compresses would give zeros no space.
            let mut noise = vec![0; needed];
            blake3::Hasher::new().finalize_xof().fill(&mut noise);
            disk.replace(RESERVE, &noise)?;
            *held = needed;
        }
        Ok(RwLockWriteGuard::downgrade(held))
    }
}
