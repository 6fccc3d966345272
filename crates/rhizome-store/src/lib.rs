//! What a node keeps on disk, and the order of writes that makes a delivery happen exactly once.
//!
//! ```text
//! deliveries.log, deliveries.mirror   what was delivered, missed, signed, disputed, pruned and cut off, and the last roster
//! deliveries.counted                  a hint at how far both copies reach
//! reserve                             space for rewriting the log on a full disk
//! blocks/HEIGHT                       a block's bytes and manifests; the time of its last write gives the block's age
//! blocks/HEIGHT-HASH                  the same for a block that was asked for by hash, or inherited
//! blocks/HEIGHT-HASH.*                an unconfirmed block that is kept beside the window, or its mark
//! evidence/PRODUCER-HEIGHT            a copy of two conflicting headers in the log
//! neighbours                          whom to dial first
//! rates                               how fast the node's line was
//! given-position                      empty; the node's host gives it the position
//! unproven                            empty; the directory began with no block, and has yet to catch up
//! entered                             the blocks whose heights the consensus has entered
//! bulletins                           what the keepers have last signed of the position
//! leaders                             the leaders that the host has named
//! formats                             the formats that the host has chosen for this node's blocks
//! skips                               which skipped heights are proven to have no block
//! epoch                               the witnesses in office, as this node knows them
//! claims                              the newest start of each producer
//! segments                            what was signed of blocks whose streams have not ended
//! roster, roster.mirror               the last roster that a client gave
//! roster.narrow                       which roster file is still read as 0.5.0 read it
//! ```
//!
//! A node runs without `neighbours`, `rates`, `entered` and `bulletins`. It asks other nodes again for what `skips` and
//! `claims` held, and writes a lost file of `evidence/` again from the log. A producer that has lost `segments` is
//! outdated, and a witness that has lost both copies of the log counts as one with an empty disk.
//!
//! A block's bytes are synced before its record is written, and the record is synced before it
//! enters the [`Ledger`], which is all that readers see. Every call blocks, and may come from any
//! thread.
//!
//! So a delivery waits for two syncs in a row. All others overlap with those: its directory's and
//! those of its early chunks, the mirror's, and other blocks'. Calls that reach the log at about the
//! same time share its sync.
//!
//! Programs use `rhizome-node`. Whatever that does not export may change in any release.

#![expect(missing_docs, reason = "most items are public only for `rhizome-node`")]
#![allow(rustdoc::private_intra_doc_links, reason = "the comments are for those who read the code")]

mod abandoned;
mod blocks;
mod changes;
mod claims;
mod copies;
mod crew;
mod disk;
mod disowned;
mod entry;
mod epoch;
mod evidence;
mod given_roster;
mod group_commit;
mod later_formats;
mod ledger;
mod log;
mod lookup;
mod migration;
pub mod narrow_roster;
mod newest;
mod outline;
mod parts;
mod reading;
mod record;
mod rehearsal;
#[cfg(test)]
#[path = "../../../fuzz/replay.rs"]
mod replay;
mod reserve;
mod rivals;
mod segments;
mod set_aside;
mod side_files;
mod spare_names;
mod syncs;
#[cfg(test)]
mod tests;
#[cfg(all(fuzzing, not(test)))]
#[allow(unused, reason = "the fuzz target needs only some of it")]
pub mod tests;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rhizome_mesh::{BlockName, Height, PublicKey};
use tokio::sync::watch;
use tracing::{error, info, warn};

use self::blocks::{Draft, Drafts};
pub use self::claims::MAX_CLAIMS_LEN;
pub use self::crew::{Crew, Ending};
use self::disk::NEW;
pub use self::disk::{Directory, Disk, Writable, Written, is_full};
pub use self::entry::{Cursor, CursorError, Delivery, Disputed, Entry, Gap};
pub use self::given_roster::{Edition, GivenRoster, SaveError};
use self::group_commit::{GroupCommit, Staged};
use self::ledger::Conflict;
pub use self::ledger::{Accounts, Found, Ledger, RECORDS_KEPT};
use self::log::{Log, Opened};
pub use self::migration::Opening;
use self::newest::Newest;
pub use self::outline::Outline;
use self::parts::KnownParts;
pub use self::reading::{Condition, ReadError};
use self::record::Record;
pub use self::record::{Fact, Header, Label, Segment, Start};
use self::reserve::Reserve;
use self::segments::Segments;
use self::syncs::Namings;
pub use self::turn::{Turn, Turns};

/// The most copies of blocks that an earlier format has left beside the window.
pub const MAX_EXTRA_BLOCKS: usize = set_aside::PLACES;

const BLOCKS: &str = "blocks";
const EVIDENCE: &str = "evidence";
/// A draft holds on to its chunks, so this bounds memory if a block is neither finished nor discarded.
const MAX_DRAFTS: usize = 16;

/// Why a data directory cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// Another node is running on the directory.
    #[error("another process is using it")]
    Locked,
    /// The directory holds the blocks of a network with another name or MTU.
    #[error("it belongs to another network")]
    OtherNetwork,
    /// The node with this key wrote the directory.
    #[error("it belongs to the node with key {}", hex::encode(.0))]
    OtherNode(PublicKey),
    /// A later release has migrated the directory.
    #[error("it is in format {0}, of a later release; run that, or start with an empty directory")]
    Format(u32),
    /// The directory holds blocks, or signed beginnings of blocks, that only a later release can read.
    #[error(
        "it holds blocks up to height {height} in format {number}, of a later release; run that until they are pruned, or start with an empty directory"
    )]
    BlockFormat {
        /// The format of the highest such block.
        number: u8,
        /// Its height.
        height: u64,
    },
    /// The directory holds an abandoned block that only a later release can read. No pruning removes it.
    #[error(
        "it holds an abandoned block in format {number}, of a later release; run that, or give the block up by removing `{file}`"
    )]
    AbandonedFormat {
        /// The block's format.
        number: u8,
        /// The block's mark.
        file: String,
    },
    /// The file system refused.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// One node's durable state.
///
/// Locks are taken in this order: a height's draft, `rival_files`, `segments` or `evidence`, `commits` or `log`, `reserve`,
/// `parts`, `ledger`, `unsound`.
pub struct Store {
    disk: Arc<dyn Disk>,
    /// The key of this node's checksums.
    owner: [u8; 32],
    drafts: Drafts,
    namings: Namings,
    newest: Newest,
    parts: KnownParts,
    commits: GroupCommit,
    log: Mutex<Log>,
    reserve: Reserve,
    /// Never held across I/O, so a reader does not wait for the disk.
    ledger: Mutex<Ledger>,
    /// The heights whose files are not known to be [`Condition::Sound`].
    unsound: Mutex<BTreeMap<u64, Condition>>,
    rival_files: Mutex<BTreeSet<BlockName>>,
    sound_by_hash: Mutex<BTreeSet<BlockName>>,
    /// The blocks that have marks, by height. No other lock is taken while this is held.
    abandoned: Mutex<BTreeMap<u64, abandoned::Mark>>,
    segments: Mutex<Segments>,
    evidence: Mutex<evidence::Folder>,
    /// The heights whose files may need removing once the floor has passed them.
    leftovers: Mutex<BTreeSet<u64>>,
    /// An append failed, so the log file may hold a record that the ledger does not. Until the log
    /// is rewritten no block file is removed, because a restart would bring that record to life.
    log_in_doubt: AtomicBool,
    /// The heights that such a record may say were signed. No other lock is taken while this is held.
    signed_in_doubt: Mutex<BTreeSet<u64>>,
    /// The last [`Self::record`] failed on a full disk.
    log_lacks_space: AtomicBool,
    /// What is wrong with each of the [`side_files`].
    file_errors: Mutex<BTreeMap<&'static str, String>>,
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
        Self::open_keeping(Label::KEPT_FORMAT, disk, label, history, salt)
    }

    /// Migrates only a directory in a format before `kept_from`.
    fn open_keeping(
        kept_from: u32,
        disk: impl Disk + 'static,
        label: Label,
        history: u64,
        salt: [u8; 32],
    ) -> Result<(Self, Found), OpenError> {
        let labels = Log::labels(&disk, label)?;
        let (opening, noted) =
            (Opening::of_labels(&labels, label, kept_from), migration::noted_origin(&labels));
        let log_id = log::id_of(&labels).unwrap_or(std::array::from_fn(|at| salt[at]));
        let mut label = Label { origin: noted.unwrap_or(label.origin), log_id, ..label };
        if let Opening::Keep { format } = opening {
            info!("the data directory {opening}");
            label.format = format;
        }
        let Opened { mut log, records, doubt } =
            Log::open(&disk, label, history.div_ceil(2) as usize)?;
        let (mut ledger, changed) = Ledger::replay(records, history, salt);
        let may_be_later = matches!(opening, Opening::Use | Opening::Keep { .. });
        if may_be_later {
            later_formats::check_log(&ledger)?;
        }
        if noted.is_none() {
            // A full disk may delay the new label until the first record.
            label.origin = migration::infer_origin(opening, &ledger);
            if migration::is_new(opening, &ledger) {
                label.format = label.format.min(kept_from);
            }
            log.relabel(label);
        }
        let reserve = Reserve::open(&disk, &log, &ledger)?;
        if let Opening::Migrate { from } = opening {
            warn!("the data directory {opening}");
            if migration::migrate(from, &mut ledger) {
                reserve.rewrite(&disk, &mut log, &ledger)?;
            } else {
                log.distrust();
            }
        }
        // A node whose disk is full must still start and relay, unless it would show records that are
        // not durable. The next append tries again.
        if (changed || log.needs_rewrite())
            && let Err(error) = reserve.rewrite(&disk, &mut log, &ledger)
        {
            warn!(%error, "cannot rewrite the log");
            doubt.map_or(Ok(()), Err)?;
        }
        let store = Self {
            disk: Arc::new(disk),
            owner: label.owner(),
            drafts: Drafts::default(),
            namings: Namings::default(),
            newest: Newest::default(),
            parts: KnownParts::default(),
            commits: GroupCommit::new(ledger.clone()),
            log: Mutex::new(log),
            reserve,
            ledger: Mutex::new(ledger),
            unsound: Mutex::default(),
            rival_files: Mutex::default(),
            sound_by_hash: Mutex::default(),
            abandoned: Mutex::default(),
            segments: Mutex::default(),
            evidence: Mutex::default(),
            leftovers: Mutex::default(),
            log_in_doubt: AtomicBool::new(false),
            signed_in_doubt: Mutex::default(),
            log_lacks_space: AtomicBool::new(false),
            file_errors: Mutex::default(),
            gaps: AtomicU64::new(0),
            appended: watch::Sender::new(()),
        };
        let epoch = store.recover_epoch()?;
        let origin = store.log.lock().label().origin;
        let found =
            Found { epoch, origin, segments: store.recover_segments()?, ..store.take_stock()? };
        if may_be_later {
            store.check_formats_beside_log(&found.segments)?;
        }
        if let Err(error) = store.reserve.keep(&*store.disk) {
            warn!(%error, "cannot reserve space for the log; no block is stored until there is some");
        }
        // The store reports a failure, and the node tries again.
        let _ = store.file_evidence();
        Ok((store, found))
    }

    /// The ledger that a start would find. It writes nothing, and is safe beside a running node.
    pub fn peek(disk: &dyn Disk, label: Label) -> io::Result<Ledger> {
        Ok(Ledger::replay(Log::peek(disk, label)?, RECORDS_KEPT, [0; 32]).0)
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    fn take_stock(&self) -> io::Result<Found> {
        let (neighbours, rates) = (self.remembered_neighbours(), self.remembered_rates());
        let (was_given_position, entered) = (self.was_given_position()?, self.remembered_entered());
        let (bulletins, skips) = (self.remembered_bulletins(), self.remembered_skips()?);
        let mut found = Found {
            neighbours,
            rates,
            released: self.remembered_released(),
            was_given_position,
            is_unproven: self.is_unproven()?,
            entered,
            bulletins,
            leaders: self.remembered_leaders()?,
            formats: self.remembered_formats()?,
            skips,
            ..Found::default()
        };
        let files = self.disk.list(BLOCKS)?;
        // The last process may have ended during a repair.
        for (name, _) in files.iter().filter(|(name, _)| name.ends_with(NEW)) {
            let _ = self.disk.remove(&format!("{BLOCKS}/{name}"));
        }
        self.disk.sync_dir(BLOCKS)?;
        let by_hash = files
            .iter()
            .filter_map(|(name, len)| Some((blocks::parse_rival_file_name(name)?, *len)));
        let by_hash = BTreeMap::from_iter(by_hash);
        self.rival_files.lock().extend(by_hash.keys());
        found.lost_inherited = {
            let ledger = self.ledger();
            let inherited =
                ledger.all_inherited().filter_map(|header| ledger.by_hash(header.name()));
            let is_lost = |header: &&Header| {
                by_hash.get(&header.name()).is_none_or(|&len| len <= header.size as u64)
            };
            inherited.filter(is_lost).map(Header::name).collect()
        };
        self.remove_spent_rivals();
        self.recover_abandoned(&files);
        let lengths: BTreeMap<u64, u64> =
            files.into_iter().filter_map(|(name, len)| Some((name.parse().ok()?, len))).collect();
        self.ledger().retain_retired(|height| lengths.contains_key(&height));
        let (delivered, signed): (Vec<Header>, Vec<Header>) = {
            let ledger = self.ledger();
            let delivered = ledger.heights().filter_map(|height| ledger.delivered(height));
            (delivered.cloned().collect(), ledger.unfinished().cloned().collect())
        };
        (found.held, found.lost) = delivered.into_iter().partition(|header| {
            lengths.get(&header.height).is_some_and(|&len| len > header.size as u64)
        });
        let age = |height| Some((Height(height), self.disk.age(&blocks::file_name(height))?));
        found.ages = found.held.iter().filter_map(|header| age(header.height)).collect();
        let unread = found.held.iter().map(|header| (header.height, Condition::Unread));
        let lost = found.lost.iter().map(|header| (header.height, Condition::Damaged));
        self.unsound.lock().extend(unread.chain(lost));
        for header in signed {
            match self.read_signed(header.name()) {
                Ok(bytes) => {
                    found.unfinished.push((header, bytes));
                    continue;
                }
                Err(ReadError::Failed(error)) => {
                    warn!(header.height, error, "cannot read a signed block yet")
                }
                Err(_) => {
                    error!(header.height, "a signed block is lost; publish the same bytes again")
                }
            }
            self.unsound.lock().insert(header.height, Condition::Damaged);
        }
        lengths.into_keys().for_each(|height| self.discard(height));
        Ok(found)
    }

    /// What is durable. Hold the lock only briefly.
    pub fn ledger(&self) -> MutexGuard<'_, Ledger> {
        self.ledger.lock()
    }

    /// Changes whenever the ledger gains a record.
    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.appended.subscribe()
    }

    /// Writes parts of a block that is still arriving, so that little is left for its final sync.
    /// It waits for no sync, and failure costs only that head start.
    pub fn write_ahead(&self, height: u64, chunks: &[(usize, Bytes)]) {
        self.drafts.with(height, |draft| {
            if !self.file_is_needed(height) {
                let _ = self.edit(height, draft, |draft| draft.write_ahead(&*self.disk, chunks));
            }
        });
        self.drafts.beyond(MAX_DRAFTS).into_iter().for_each(|height| self.discard(height));
    }

    /// Forgets what was written ahead for a height.
    pub fn discard(&self, height: u64) {
        self.drafts.with(height, |draft| self.drop_draft(height, draft));
    }

    /// Makes a block that this node has signed durable. Only then may it be sent.
    /// It refuses a second header for a height, whatever the caller believes. After an error, see
    /// [`Self::may_have_signed`].
    pub fn sign(&self, header: &Header, bytes: &Bytes) -> io::Result<()> {
        self.sign_in_turn(header, bytes, Turn::default())
    }

    /// Like [`Self::sign`], beside other such calls. Their files' syncs overlap, and their records enter the log in the
    /// order of their turns, so no loss of power keeps a later one without an earlier. No earlier turn may be for this height.
    pub fn sign_in_turn(&self, header: &Header, bytes: &Bytes, turn: Turn) -> io::Result<()> {
        let height = header.height;
        let check = |ledger: &Ledger| {
            ledger
                .check_signing(header)
                .map_err(refusal("another header was signed for this height"))
        };
        self.drafts.with(height, |draft| {
            check(&self.ledger())?;
            // A delivered block's file is repaired when the mesh has the manifests again.
            if self.ledger().delivered(height).is_none() {
                self.edit(height, draft, |draft| {
                    draft.complete(std::slice::from_ref(bytes))?;
                    draft.sync()
                })?;
                self.unsound.lock().remove(&height);
            }
            turn.wait();
            let recorded = self.commit(|staged| {
                // The next record cannot be staged before this closure has returned.
                drop(turn);
                if check(staged.ledger())? {
                    staged.push(Fact::Signed(header.clone()));
                }
                Ok(())
            });
            recorded.unwrap_or_else(|error| {
                // A rewrite drops the record if it failed. Perhaps only a later one of its batch did.
                let _ = self.make_room(&mut self.log.lock());
                if matches!(check(&self.ledger()), Ok(false)) { Ok(()) } else { Err(error) }
            })
        })
    }

    /// Whether a restart might find a block of this node's own at a height, and send it. This does no I/O.
    pub fn may_have_signed(&self, height: u64) -> bool {
        let is_in_doubt = self.signed_in_doubt.lock().contains(&height);
        is_in_doubt || self.ledger().own(height).is_some()
    }

    /// Stores a verified block as its height's own, and delivers it unless it was delivered as a
    /// rival. If it is the height's own already, this only repairs its file. A block that has been
    /// pruned is not stored again.
    pub fn deliver(
        &self,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
    ) -> io::Result<()> {
        let height = header.height;
        self.drafts.with(height, |draft| {
            let is_new = self.ledger().check_delivery(header);
            if !is_new.map_err(refusal("another block was delivered at this height"))? {
                if self.condition(header.name()) != Some(Condition::Sound) {
                    self.repair(&blocks::file_name(height), header, chunks, manifests)?;
                    self.unsound.lock().remove(&height);
                }
                return Ok(());
            }
            if self.ledger().is_second_header(header) {
                // The file counts as damaged until the record follows, since its checksum covers the header.
                self.repair(&blocks::file_name(height), header, chunks, manifests)?;
                self.commit(|staged| {
                    if staged.ledger().is_second_header(header) {
                        staged.push(Fact::Promoted(header.clone()));
                    }
                })?;
                self.unsound.lock().remove(&height);
                return Ok(());
            }
            self.edit(height, draft, |draft| draft.finish(header, chunks, manifests))?;
            self.unsound.lock().remove(&height);
            *draft = None;
            self.newest.insert(header, chunks);
            let is_pruned = self.commit(|staged| {
                let is_pruned = height <= staged.ledger().floor();
                if !is_pruned {
                    staged.push(staged.ledger().delivery(header.clone()));
                }
                is_pruned
            })?;
            if is_pruned {
                self.drop_draft(height, draft);
            }
            self.remove_spent_rivals();
            Ok(())
        })
    }

    /// Replaces the file of a delivered block, at once and only with synced bytes. The old file may
    /// be the last copy, if only a read of it failed. On a full disk, one whose bytes are wrong is overwritten.
    fn repair(
        &self,
        name: &str,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
    ) -> io::Result<()> {
        let (new, _reserve) = (format!("{name}{NEW}"), self.reserve.keep(&*self.disk)?);
        self.disk.remove(&new)?;
        let replace = || {
            Draft::create(&self.disk, &self.namings, &new)
                .and_then(|mut draft| draft.finish(header, chunks, manifests))
                .and_then(|()| self.disk.rename(&new, name))
                .inspect_err(|_| drop(self.disk.remove(&new)))
        };
        match replace() {
            Err(error) if disk::is_full(&error) && blocks::is_wrong(&*self.disk, name, header) => {
                // Another writer may take space that is given up. A single chunk makes the shortest file.
                let whole = [chunks.concat().into()];
                let overwritten = Draft::create(&self.disk, &self.namings, name)
                    .and_then(|mut draft| draft.finish(header, &whole, manifests));
                // A file system that copies on write has room only once the file is gone.
                overwritten.or_else(|_| self.disk.remove(name).and_then(|()| replace()))?;
            }
            result => result?,
        }
        self.disk.sync_dir(BLOCKS)
    }

    /// How many gaps have been recorded since the store was opened.
    pub fn gaps(&self) -> u64 {
        self.gaps.load(Ordering::Relaxed)
    }

    /// The work on the log that nobody waits for: making room in it.
    pub fn tidy(&self) -> io::Result<()> {
        self.make_room(&mut self.log.lock())?;
        // The next block would have to do this, and reports it if it fails.
        let _ = self.reserve.keep(&*self.disk);
        Ok(())
    }

    /// Whether [`Self::tidy`] would have to wait for another thread.
    pub fn is_log_busy(&self) -> bool {
        self.log.is_locked()
    }

    /// Tests whether a block of `len` bytes could be stored now.
    pub fn probe(&self, len: usize) -> io::Result<()> {
        self.tidy()?;
        let (name, _reserve) = (format!("{BLOCKS}/probe{NEW}"), self.reserve.keep(&*self.disk)?);
        let written = Draft::create(&self.disk, &self.namings, &name).and_then(|mut draft| {
            draft.complete(&[vec![0; len].into()])?;
            draft.sync()
        });
        written.and(self.disk.remove(&name))
    }

    fn commit<T>(&self, decide: impl FnOnce(&mut Staged) -> T) -> io::Result<T> {
        self.commits.commit(decide, |records| self.append(&records), &self.ledger)
    }

    /// Makes records durable, and only then shows them.
    fn append(&self, mut records: &[Record]) -> io::Result<()> {
        let mut log = self.log.lock();
        while !records.is_empty() {
            self.make_room(&mut log)?;
            let batch;
            (batch, records) = records.split_at(records.len().min(log.room()));
            log.append(&*self.disk, batch).inspect_err(|_| self.doubt(batch))?;
            let mut ledger = self.ledger();
            batch.iter().for_each(|record| ledger.push(record.clone()));
            // A height loses its block only to the floor, or when all are retired.
            let has_retired = batch.iter().any(|record| record.fact == Fact::Retired);
            let passed = ..=if has_retired { u64::MAX } else { ledger.floor() };
            let is_spent = |&height: &u64, _: &mut Condition| ledger.own(height).is_none();
            self.unsound.lock().extract_if(passed, is_spent).for_each(drop);
            self.reserve.follow(&log, &ledger);
            drop(ledger);
            let gaps = batch.iter().filter(|record| matches!(record.fact, Fact::Gap { .. }));
            self.gaps.fetch_add(gaps.count() as u64, Ordering::Relaxed);
            self.appended.send_replace(());
        }
        Ok(())
    }

    /// Notes that the log's files may hold these records, although the ledger does not.
    fn doubt(&self, records: &[Record]) {
        self.log_in_doubt.store(true, Ordering::SeqCst);
        for record in records {
            if let Fact::Signed(header) = &record.fact {
                self.signed_in_doubt.lock().insert(header.height);
            }
        }
    }

    fn make_room(&self, log: &mut Log) -> io::Result<()> {
        if log.needs_rewrite() {
            let ledger = self.ledger().clone();
            self.reserve.rewrite(&*self.disk, log, &ledger)?;
            self.log_in_doubt.store(false, Ordering::SeqCst);
            self.signed_in_doubt.lock().clear();
        }
        Ok(())
    }

    /// Works on a height's draft, which is created if there is none and dropped if the work fails.
    fn edit(
        &self,
        height: u64,
        draft: &mut Option<Draft>,
        work: impl FnOnce(&mut Draft) -> io::Result<()>,
    ) -> io::Result<()> {
        // A record whose sync failed may be durable all the same, and may rely on the file, whose bytes
        // this work may put in another order.
        if self.log_in_doubt.load(Ordering::SeqCst) {
            self.make_room(&mut self.log.lock())?;
        }
        let result = self.reserve.keep(&*self.disk).and_then(|_reserve| {
            let create = || Draft::create(&self.disk, &self.namings, &blocks::file_name(height));
            let opened = draft.take().map_or_else(create, Ok)?;
            work(draft.insert(opened))
        });
        result.inspect_err(|_| self.drop_draft(height, draft))
    }

    fn drop_draft(&self, height: u64, draft: &mut Option<Draft>) {
        *draft = None;
        if self.abandoned.lock().contains_key(&height) {
            return;
        }
        if self.file_is_needed(height) {
            self.leftovers.lock().insert(height);
        } else if let Err(error) = self.disk.remove(&blocks::file_name(height)) {
            warn!(height, %error, "cannot remove a block file");
            self.leftovers.lock().insert(height);
        }
    }

    /// Whether a record relies on the height's file, which then only a whole block may replace.
    /// That goes for a damaged one too: perhaps it was only the read that failed.
    fn file_is_needed(&self, height: u64) -> bool {
        let ledger = self.ledger();
        ledger.own(height).or(ledger.retired(height)).is_some()
            || self.abandoned.lock().contains_key(&height)
            || self.log_in_doubt.load(Ordering::SeqCst)
    }
}

fn refusal(message: &'static str) -> impl FnOnce(Conflict) -> io::Error {
    move |Conflict| io::Error::new(io::ErrorKind::AlreadyExists, message)
}
