//! What a node keeps on disk, and the order of writes that makes a delivery happen exactly once.
//!
//! ```text
//! deliveries.log, deliveries.mirror   what was delivered, missed, signed, pruned and cut off
//! blocks/HEIGHT                       a block's bytes and manifests
//! evidence/PRODUCER-HEIGHT            two conflicting things that one producer signed
//! neighbours                          whom to dial first
//! ```
//!
//! A block's bytes are synced before its record is written, and the record is synced before it
//! enters the [`Ledger`], which is all that readers see. Every call blocks, and may come from any
//! thread.

mod blocks;
mod disk;
mod ledger;
mod log;
mod record;
mod side_files;
#[cfg(test)]
mod tests;
#[cfg(all(fuzzing, not(test)))]
#[allow(unused, reason = "the fuzz target needs only some of it")]
pub mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rhizome_mesh::{CutOff, Pruned};
use tokio::sync::watch;
use tracing::{error, warn};

use self::blocks::{Draft, Drafts};
pub use self::disk::{Directory, Disk, Writable};
use self::ledger::{Conflict, Pruning};
pub use self::ledger::{Found, Ledger, RECORDS_KEPT};
use self::log::Log;
pub use self::record::{Fact, Header, Label};
pub use self::side_files::{EVIDENCE_PER_PRODUCER, Evidence};

const BLOCKS: &str = "blocks";
const EVIDENCE: &str = "evidence";
/// A draft holds on to its chunks, so this bounds memory if a block is neither finished nor discarded.
const MAX_DRAFTS: usize = 16;
/// How many of the newest blocks stay in the system's cache, beside the one being written. That one
/// gets the pages of an older block: in a virtual machine, fresh ones can cost 25 ms a block.
const CACHED_BLOCKS: usize = 2;

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another node is running on it.
    #[error("another process is using it")]
    Locked,
    /// It holds the blocks of a network with another name or MTU.
    #[error("it belongs to another network")]
    OtherNetwork,
    /// It was written by the node with this key.
    #[error("it belongs to the node with key {}", hex::encode(.0))]
    OtherNode([u8; 32]),
    /// It was written in a format that this version does not know.
    #[error("it is in format {0}, which this version cannot read")]
    Format(u32),
    /// The file system refused.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Why a block cannot be read.
#[derive(Debug, PartialEq, Eq)]
pub enum ReadError {
    /// It is not delivered, or has been pruned.
    NotHeld,
    /// It was delivered, but its file is missing or wrong. Storing it again repairs it.
    Damaged,
}

/// One node's durable state.
///
/// Locks are taken in this order: a height's draft, `log`, `ledger`, `damaged`.
pub struct Store {
    disk: Box<dyn Disk>,
    drafts: Drafts,
    log: Mutex<Log>,
    /// Never held across I/O, so a reader does not wait for the disk.
    ledger: Mutex<Ledger>,
    damaged: Mutex<BTreeSet<u64>>,
    /// An append failed, so the log file may hold a record that the ledger does not. Until the log
    /// is rewritten no block file is removed, because a restart would bring that record to life.
    log_in_doubt: AtomicBool,
    gaps: AtomicU64,
    appended: watch::Sender<()>,
}

impl Store {
    /// Recovers whatever `disk` holds. The newest `history` records are kept for clients to resume
    /// from. `salt` must be fresh randomness.
    pub fn open(
        disk: impl Disk + 'static,
        label: Label,
        history: u64,
        salt: [u8; 32],
    ) -> Result<(Self, Found), OpenError> {
        let (mut log, records) = Log::open(&disk, label, history.div_ceil(2) as usize)?;
        let (ledger, changed) = Ledger::replay(records, history, salt);
        // A node whose disk is full must still start and relay. The next append tries again.
        if (changed || log.needs_rewrite())
            && let Err(error) = log.rewrite(&disk, &ledger.records())
        {
            warn!(%error, "cannot rewrite the log");
        }
        let store = Self {
            disk: Box::new(disk),
            drafts: Drafts::default(),
            log: Mutex::new(log),
            ledger: Mutex::new(ledger),
            damaged: Mutex::default(),
            log_in_doubt: AtomicBool::new(false),
            gaps: AtomicU64::new(0),
            appended: watch::Sender::new(()),
        };
        let found = store.take_stock()?;
        Ok((store, found))
    }

    fn take_stock(&self) -> io::Result<Found> {
        let mut found = Found { neighbours: self.remembered_neighbours(), ..Found::default() };
        let files = self.disk.list(BLOCKS)?.into_iter();
        let lengths: BTreeMap<u64, u64> =
            files.filter_map(|(name, len)| Some((name.parse().ok()?, len))).collect();
        let (delivered, signed): (Vec<Header>, Vec<Header>) = {
            let ledger = self.ledger();
            let delivered = ledger.heights().filter_map(|height| ledger.delivered(height));
            (delivered.cloned().collect(), ledger.unfinished().cloned().collect())
        };
        (found.held, found.lost) = delivered.into_iter().partition(|header| {
            lengths.get(&header.height).is_some_and(|&len| len > header.size as u64)
        });
        self.damaged.lock().extend(found.lost.iter().map(|header| header.height));
        for header in signed {
            match blocks::read_signed(&*self.disk, &header) {
                Ok(bytes) => found.unfinished.push((header, bytes)),
                Err(error) => {
                    error!(header.height, %error, "a signed block is lost; publish the same bytes again")
                }
            }
        }
        lengths.into_keys().for_each(|height| self.discard(height));
        Ok(found)
    }

    /// What is durable. Hold it only briefly.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// Changes whenever the ledger gains a record.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.appended.subscribe()
    }

    /// The delivered heights whose files await repair.
    pub fn damaged(&self) -> Vec<u64> {
        self.damaged.lock().iter().copied().collect()
    }

    /// Writes parts of a block that is still arriving, so that little is left for its final sync.
    /// Failure costs only that head start.
    pub fn write_ahead(
        &self,
        height: u64,
        chunks: &[(usize, Bytes)],
        time_to_sync: impl FnOnce() -> bool,
    ) {
        self.drafts.with(height, |draft| {
            if !self.file_is_needed(height) {
                let _ = self.edit(height, draft, |draft| {
                    chunks.iter().try_for_each(|(at, chunk)| draft.write_ahead(*at, chunk))?;
                    if time_to_sync() { draft.sync() } else { Ok(()) }
                });
            }
        });
        self.drafts.beyond(MAX_DRAFTS).into_iter().for_each(|height| self.discard(height));
    }

    /// Forgets what was written ahead for a height.
    pub fn discard(&self, height: u64) {
        self.drafts.with(height, |draft| self.abandon(height, draft));
    }

    /// Makes a block that this node has signed durable. Only then may it be sent.
    /// It refuses a second header for a height, whatever the caller believes.
    pub fn sign(&self, header: &Header, bytes: &Bytes) -> io::Result<()> {
        let height = header.height;
        let check = |ledger: &Ledger| {
            ledger
                .check_signing(header)
                .map_err(refusal("another header was signed for this height"))
        };
        self.drafts.with(height, |draft| {
            check(&self.ledger())?;
            if !self.is_intact(height) {
                self.edit(height, draft, |draft| {
                    draft.complete(std::slice::from_ref(bytes))?;
                    draft.sync()
                })?;
            }
            let mut log = self.log.lock();
            let is_new = check(&self.ledger())?;
            if is_new { self.append(&mut log, Fact::Signed(header.clone())) } else { Ok(()) }
        })
    }

    /// Stores a verified block and delivers it, unless its height was delivered before: then this
    /// only repairs its file. A block that has been pruned is not stored again.
    pub fn deliver(
        &self,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
    ) -> io::Result<()> {
        let height = header.height;
        self.drafts.with(height, |draft| {
            let is_new = self.ledger().check_delivery(header);
            let is_new = is_new.map_err(refusal("another block was delivered at this height"))?;
            if !self.is_intact(height) {
                self.edit(height, draft, |draft| {
                    draft.complete(chunks)?;
                    draft.write_trailer(header, manifests)?;
                    draft.sync()
                })?;
                self.damaged.lock().remove(&height);
            }
            *draft = None;
            let mut log = self.log.lock();
            if self.ledger().is_pruned(height) {
                drop(log);
                self.abandon(height, draft);
            } else if is_new {
                self.append(&mut log, Fact::Delivered(header.clone()))?;
            }
            Ok(())
        })
    }

    /// Lets go of a block, and of all below it if its height was anyone's.
    pub fn prune(&self, pruned: Pruned) -> io::Result<()> {
        let mut log = self.log.lock();
        let Pruning { missed, released } = self.ledger().plan_pruning(pruned);
        missed.into_iter().try_for_each(|(from, to)| self.append_gaps(&mut log, from, to))?;
        self.append(&mut log, Fact::Pruned(pruned))?;
        drop(log);
        released.into_iter().for_each(|height| self.discard(height));
        Ok(())
    }

    /// A delivered block's header, bytes and manifests, checked against their hashes.
    pub fn read(&self, height: u64) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        let header = self.ledger().delivered(height).cloned().ok_or(ReadError::NotHeld)?;
        if self.damaged.lock().contains(&height) {
            return Err(ReadError::Damaged);
        }
        match blocks::read(&*self.disk, &header) {
            Ok((bytes, manifests)) => Ok((header, bytes, manifests)),
            Err(error) => {
                let ledger = self.ledger();
                ledger.delivered(height).ok_or(ReadError::NotHeld)?;
                warn!(height, %error, "a stored block is damaged, and will be fetched again");
                self.damaged.lock().insert(height);
                Err(ReadError::Damaged)
            }
        }
    }

    /// Records those heights of `from..=to` that are not yet reported as delivered or missed.
    pub fn record_gap(&self, from: u64, to: u64) -> io::Result<()> {
        self.append_gaps(&mut self.log.lock(), from, to)
    }

    /// Records heights without a block, unless that was done before a restart.
    pub fn record_skipped(&self, from: u64, to: u64) -> io::Result<()> {
        let (mut log, fact) = (self.log.lock(), Fact::Skipped { from, to });
        if self.ledger().has(&fact) {
            return Ok(());
        }
        self.append(&mut log, fact)
    }

    /// How many gaps have been recorded since the store was opened.
    pub fn gaps(&self) -> u64 {
        self.gaps.load(Ordering::Relaxed)
    }

    pub fn record_cut_off(&self, cut_off: &CutOff) -> io::Result<()> {
        self.append(&mut self.log.lock(), Fact::CutOff(cut_off.clone()))
    }

    pub fn lift_cut_off(&self, key: [u8; 32]) -> io::Result<()> {
        self.append(&mut self.log.lock(), Fact::Lifted { key })
    }

    /// The work on the log that nobody waits for: syncing its mirror, and making room in it.
    pub fn tidy(&self) -> io::Result<()> {
        let mut log = self.log.lock();
        log.sync_mirror()?;
        self.make_room(&mut log)
    }

    fn append_gaps(&self, log: &mut Log, from: u64, to: u64) -> io::Result<()> {
        let missed = self.ledger().unreported(from, to);
        missed.into_iter().try_for_each(|(from, to)| {
            warn!(from, to, "these heights can no longer be had");
            self.gaps.fetch_add(1, Ordering::Relaxed);
            self.append(log, Fact::Gap { from, to })
        })
    }

    fn append(&self, log: &mut Log, fact: Fact) -> io::Result<()> {
        self.make_room(log)?;
        let record = self.ledger().next(fact);
        log.append(&record).inspect_err(|_| self.log_in_doubt.store(true, Ordering::SeqCst))?;
        let mut ledger = self.ledger();
        ledger.push(record);
        self.damaged.lock().retain(|&height| ledger.delivered(height).is_some());
        drop(ledger);
        self.appended.send_replace(());
        Ok(())
    }

    fn make_room(&self, log: &mut Log) -> io::Result<()> {
        if log.needs_rewrite() {
            let records = self.ledger().records();
            log.rewrite(&*self.disk, &records)?;
            self.log_in_doubt.store(false, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Works on a height's draft, which is created if there is none and abandoned if the work fails.
    fn edit(
        &self,
        height: u64,
        draft: &mut Option<Draft>,
        work: impl FnOnce(&mut Draft) -> io::Result<()>,
    ) -> io::Result<()> {
        // A record in doubt may rely on the file, whose bytes this work may put in another order.
        if self.log_in_doubt.load(Ordering::SeqCst) {
            self.make_room(&mut self.log.lock())?;
        }
        let opened = draft.take().map_or_else(|| self.new_draft(height), Ok);
        opened
            .and_then(|opened| work(draft.insert(opened)))
            .inspect_err(|_| self.abandon(height, draft))
    }

    fn new_draft(&self, height: u64) -> io::Result<Draft> {
        let older = self.ledger().heights().rev().filter(|&held| held < height).nth(CACHED_BLOCKS);
        older.inspect(|&older| self.disk.uncache(&blocks::file_name(older)));
        Draft::create(&*self.disk, height)
    }

    fn abandon(&self, height: u64, draft: &mut Option<Draft>) {
        *draft = None;
        if !self.file_is_needed(height)
            && let Err(error) = self.disk.remove(&blocks::file_name(height))
        {
            warn!(height, %error, "cannot remove a block file");
        }
    }

    /// Whether a record relies on the height's file, which then only a whole block may replace.
    /// That goes for a damaged one too: perhaps it was only the read that failed.
    fn file_is_needed(&self, height: u64) -> bool {
        self.ledger().delivered(height).is_some()
            || self.ledger().signed(height).is_some()
            || self.log_in_doubt.load(Ordering::SeqCst)
    }

    fn is_intact(&self, height: u64) -> bool {
        let ledger = self.ledger();
        ledger.delivered(height).is_some() && !self.damaged.lock().contains(&height)
    }
}

fn refusal(message: &'static str) -> impl FnOnce(Conflict) -> io::Error {
    move |Conflict| io::Error::new(io::ErrorKind::AlreadyExists, message)
}
