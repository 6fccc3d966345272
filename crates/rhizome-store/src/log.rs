//! The log's two files.
//!
//! A record counts once it is synced in the first. The second is a mirror, synced off the critical
//! path. With one copy, damage to the newest record would look just like a write that was torn
//! before anyone heard of it, and a block would be delivered twice.
//!
//! Several records may share a sync, and a loss of power during it can keep any of them. Each says
//! how many of its batch come before it, so that such a hole is not taken for damage.
//!
//! A copy over an open file keeps its inode. So a batch counts only if the slots around it still hold what
//! this process wrote. If they do not, both files are written anew from memory.
//!
//! A file that cannot be read is done without, but only if the other is known to have every record.

use std::collections::BTreeMap;
use std::io;
use std::slice;
use std::sync::Arc;

use tracing::warn;

use super::OpenError;
use super::disk::{Disk, Writable};
pub use super::disk::{LOG, MIRROR, STOPPED};
use super::record::{Label, LogId, Record, SLOT};

/// More than a log grows to, with a cut-off and evidence for every member of the largest roster.
const MAX_LOG_BYTES: usize = 1 << 30;

/// Writes records to both files.
pub struct Log {
    label: Label,
    spare_slots: usize,
    /// The length of each file when it was last read or written whole.
    len: usize,
    /// `None` while the files may differ from what is in memory, until they are written afresh.
    files: Option<Files>,
}

/// What a start finds in the files.
pub struct Opened {
    pub log: Log,
    /// Every record that either file still has, in order.
    pub records: Vec<Record>,
    /// Why the records may not be durable. None may then be shown before the log is rewritten.
    pub doubt: Option<io::Error>,
}

/// How many spare slots a rewrite leaves.
#[derive(Clone, Copy)]
pub enum Spare {
    Usual,
    /// So few that [`Log::reserve_needed`] is enough for the rewrite.
    Few,
}

struct Files {
    log: Box<dyn Writable>,
    mirror: Arc<dyn Writable>,
    /// Where the next record goes. From here on the files are zeros, written in advance so
    /// that an append changes no metadata and needs no free space.
    end: usize,
    /// The slot before `end`.
    last_slot: Vec<u8>,
    mirror_synced: bool,
}

impl Files {
    /// Both files hold `bytes`, durably.
    fn holding(log: Box<dyn Writable>, mirror: Box<dyn Writable>, bytes: &[u8]) -> Self {
        let end = end_of(bytes);
        let last_slot = bytes[end - SLOT..end].to_vec();
        Self { log, mirror: mirror.into(), end, last_slot, mirror_synced: true }
    }
}

impl Log {
    /// The files' labels that are intact: none if there is no log. It is an error if the directory is
    /// not for the node with `ours`, or is from a later release. It writes nothing.
    pub fn labels(disk: &dyn Disk, ours: Label) -> Result<Vec<Label>, OpenError> {
        let labels =
            [MIRROR, LOG].map(|name| read(disk, name, SLOT).map(|slot| Label::decode(&slot)));
        let intact = labels.iter().flatten().flatten().map(|found| match found {
            _ if found.format > ours.format => Err(OpenError::Format(found.format)),
            _ if found.network != ours.network => Err(OpenError::OtherNetwork),
            _ if found.key != ours.key => Err(OpenError::OtherNode(found.key)),
            _ => Ok(*found),
        });
        let intact = intact.collect::<Result<Vec<_>, _>>()?;
        match labels.into_iter().find_map(Result::err) {
            Some(error) if intact.is_empty() => Err(error.into()),
            _ => Ok(intact),
        }
    }

    pub fn label(&self) -> Label {
        self.label
    }

    /// Sets the label that both files get before the next record.
    pub fn relabel(&mut self, label: Label) {
        self.label = label;
        self.distrust();
    }

    /// Reads the records, and makes them durable if it can do so in place.
    pub fn open(disk: &dyn Disk, label: Label, spare_slots: usize) -> io::Result<Opened> {
        let ([mirror, log], unreadable) = read_both(disk)?;
        let (records, sound) = merge(&mirror, &log, label);
        // Without one of the files, the next start needs the note too, unless a rewrite comes first.
        if unreadable.is_none() {
            disk.remove(STOPPED)?;
        }
        let files = unreadable.map_or_else(|| settle(disk, &log, &mirror, sound), Err);
        disk.sync_dir("")?;
        let (files, doubt) = match files {
            Ok(files) => (files, None),
            Err(error) => (None, Some(error)),
        };
        let log = Self { label, spare_slots, len: log.len().max(mirror.len()), files };
        Ok(Opened { log, records, doubt })
    }

    /// The records that a start would find. It writes nothing.
    pub fn peek(disk: &dyn Disk, label: Label) -> io::Result<Vec<Record>> {
        let ([mirror, log], _) = read_both(disk)?;
        Ok(merge(&mirror, &log, label).0)
    }

    /// Whether [`Self::rewrite`] must come before the next record.
    pub fn needs_rewrite(&self) -> bool {
        self.room() == 0
    }

    /// How many records the next batch may have.
    pub fn room(&self) -> usize {
        let slots =
            self.files.as_ref().map_or(0, |files| self.len.saturating_sub(files.end) / SLOT);
        slots.min(u16::MAX.into())
    }

    /// The length of each file, or 0 before the first rewrite of a new log.
    pub fn file_len(&self) -> usize {
        self.len
    }

    /// The free bytes with which every rewrite succeeds that leaves [`Spare::Few`] slots, for as long as
    /// no more blocks are stored. Both files may grow, and a new one stands beside them.
    pub fn reserve_needed(&self, most_records: usize) -> usize {
        // The margin is for cut-offs and for the blocks that are being stored, and it rises in steps.
        let few = self.slots(Spare::Few);
        let longest = (1 + (most_records / few + 3) * few) * SLOT;
        longest + 2 * longest.saturating_sub(self.len)
    }

    fn slots(&self, spare: Spare) -> usize {
        match spare {
            Spare::Usual => self.spare_slots,
            Spare::Few => self.spare_slots.div_ceil(8),
        }
    }

    /// Replaces both files with ones that hold `records` and spare slots.
    pub fn rewrite(&mut self, disk: &dyn Disk, records: &[Record], spare: Spare) -> io::Result<()> {
        self.files = None;
        let owner = self.label.owner();
        let mut bytes = self.label.encode();
        bytes.extend(records.iter().flat_map(|record| record.encode(&owner)));
        bytes.resize(bytes.len() + self.slots(spare) * SLOT, 0);
        disk.replace(LOG, &bytes)?;
        disk.replace(MIRROR, &bytes)?;
        let (log, mirror) = (disk.open(LOG)?, disk.open(MIRROR)?);
        disk.remove(STOPPED)?;
        disk.sync_dir("")?;
        self.len = bytes.len();
        self.files = Some(Files::holding(log, mirror, &bytes));
        Ok(())
    }

    /// Makes records durable with one sync. After an error any of them may be in the file.
    pub fn append(&mut self, disk: &dyn Disk, batch: &[Record]) -> io::Result<()> {
        let files =
            self.files.take().ok_or_else(|| io::Error::other("the log must be rewritten first"))?;
        let (owner, places) = (self.label.owner(), batch.iter().zip(0..));
        let slots = Vec::from_iter(
            places.flat_map(|(record, before)| record.encode_in_batch(&owner, before)),
        );
        let (start, end) = (files.end - SLOT, files.end + slots.len());
        // An older copy differs in the slot before the batch, and a longer one in the slot after it.
        let spare = &[0; SLOT][..SLOT.min(self.len.saturating_sub(end))];
        let expected = [&files.last_slot, &slots, spare].concat();
        let check = |name| check_unchanged(disk, name, start, &expected);
        files.log.write_at(files.end, &slots)?;
        files.log.sync()?;
        check(LOG)?;
        match files.mirror.write_at(files.end, &slots).and_then(|()| check(MIRROR)) {
            Ok(()) => {
                let last_slot = expected[slots.len()..][..SLOT].to_vec();
                self.files = Some(Files { end, last_slot, mirror_synced: false, ..files })
            }
            Err(error) => warn!(%error, "cannot write the log's mirror"),
        }
        Ok(())
    }

    /// The mirror, if it needs a sync. The caller does that, so that the log is free meanwhile, and
    /// must [`distrust`](Self::distrust) the files if it fails.
    pub fn take_unsynced_mirror(&mut self) -> Option<Arc<dyn Writable>> {
        let files = self.files.as_mut().filter(|files| !files.mirror_synced)?;
        files.mirror_synced = true;
        Some(files.mirror.clone())
    }

    /// Marks both files as unreliable, so that the log rewrites them before the next record.
    pub fn distrust(&mut self) {
        self.files = None;
    }

    /// Notes that the mirror has every record, if it has. No record may follow.
    pub fn close(&mut self, disk: &dyn Disk) -> io::Result<()> {
        let Some(files) = self.files.take() else { return Ok(()) };
        files.mirror.sync()?;
        disk.replace(STOPPED, &(files.end as u64).to_le_bytes())
    }
}

/// The id of the log with these labels, unless they are none or are of two logs.
pub fn id_of(labels: &[Label]) -> Option<LogId> {
    let id = labels.first()?.log_id;
    labels.iter().all(|label| label.log_id == id).then_some(id)
}

/// Every record that either file has, in order, and whether the files are free of damage.
fn merge(mirror: &[u8], log: &[u8], label: Label) -> (Vec<Record>, bool) {
    let owner = label.owner();
    let mut records = BTreeMap::new();
    let mut sound = log.starts_with(&label.encode());
    let (mut mirrored, mut last_batch) = (0, 0..0);
    for (name, bytes) in [(MIRROR, mirror), (LOG, log)] {
        let used = bytes.chunks(SLOT).skip(1).filter(|slot| slot.iter().any(|&byte| byte != 0));
        let (read, unreadable): (Vec<_>, Vec<_>) =
            used.map(|slot| Record::decode_in_batch(slot, &owner)).partition(Option::is_some);
        if !unreadable.is_empty() {
            warn!(file = name, records = unreadable.len(), "found torn or damaged records");
            sound = false;
        }
        for (record, before) in read.into_iter().flatten() {
            let index = record.index;
            match name {
                MIRROR => mirrored = index,
                _ => last_batch = index.saturating_sub(before.into())..index,
            }
            records.insert(index, record);
        }
    }
    // A batch goes to the mirror only after its sync. So if the last one has a hole, and the
    // mirror has nothing beyond that, nobody has heard of what follows the hole.
    let hole = last_batch.find(|index| *index > mirrored && !records.contains_key(index));
    if let Some(hole) = hole {
        let dropped = records.split_off(&hole);
        warn!(records = dropped.len(), "dropped the rest of a torn batch");
        sound = false;
    }
    (records.into_values().collect(), sound)
}

/// Makes what both files seem to hold durable, without any free space. Gives the files if they are
/// then alike.
///
/// A killed process may have left writes that are not durable yet. Worse, what a failed sync did not write
/// stays readable, and no later sync writes it. Only one file can have such a record, so whatever the
/// files differ in is written again.
fn settle(disk: &dyn Disk, log: &[u8], mirror: &[u8], is_sound: bool) -> io::Result<Option<Files>> {
    let same = log.chunks(SLOT).zip(mirror.chunks(SLOT)).take_while(|(a, b)| a == b).count() * SLOT;
    let write_again = |name, bytes: &[u8]| -> io::Result<_> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let (file, end) = (disk.open(name)?, end_of(bytes));
        if same < end {
            file.write_at(same, &bytes[same..end])?;
        }
        file.sync()?;
        Ok(Some(file))
    };
    // A torn batch must not reach the mirror, where it would look like damage.
    let is_behind = is_sound && mirror.len() == log.len() && end_of(mirror) <= same;
    let log_file = write_again(LOG, log)?;
    let mirror_file = write_again(MIRROR, if is_behind { log } else { mirror })?;
    let files = log_file.zip(mirror_file).filter(|_| is_behind);
    Ok(files.map(|(log_file, mirror_file)| Files::holding(log_file, mirror_file, log)))
}

/// Fails if a file has other bytes than `expected` at `offset`. A read that fails shows nothing.
fn check_unchanged(disk: &dyn Disk, name: &str, offset: usize, expected: &[u8]) -> io::Result<()> {
    let found = disk.read_parts(name, slice::from_ref(&(offset..offset + expected.len())));
    if found.is_ok_and(|found| found != expected) {
        return Err(io::Error::other(format!("{name} was overwritten under the running node")));
    }
    Ok(())
}

/// The mirror and the log, and the error if one of them had to be done without.
fn read_both(disk: &dyn Disk) -> io::Result<([Vec<u8>; 2], Option<io::Error>)> {
    let (both, error) = match [MIRROR, LOG].map(|name| read(disk, name, MAX_LOG_BYTES)) {
        [Ok(mirror), Ok(log)] => return Ok(([mirror, log], None)),
        // The mirror has no record before the log has it.
        [Err(error), Ok(log)] if is_whole(&log) => ([Vec::new(), log], error),
        [Ok(mirror), Err(error)] if is_whole(&mirror) => {
            let records = &mirror[..end_of(&mirror)];
            let Some(later) = read_later(disk, records) else {
                let why = format!("{error}, and {MIRROR} may lack its last records");
                return Err(io::Error::new(error.kind(), why));
            };
            let log = [records, &later].concat();
            ([mirror, log], error)
        }
        [Err(error), _] | [_, Err(error)] => return Err(error),
    };
    warn!(%error, "the other copy of the log has every record");
    Ok((both, Some(error)))
}

/// The slots that follow the mirror's in a log that cannot be read whole, if they can be known.
fn read_later(disk: &dyn Disk, mirrored: &[u8]) -> Option<Vec<u8>> {
    let end = mirrored.len();
    if disk.read(STOPPED, SLOT).is_ok_and(|noted| noted == (end as u64).to_le_bytes()) {
        return Some(Vec::new());
    }
    let slot_at = |at: usize| disk.read_parts(LOG, slice::from_ref(&(at..at + SLOT))).ok();
    // The files differ in where their records are if a rewrite was cut short.
    slot_at(end - SLOT).filter(|last| mirrored.ends_with(last) && last.len() == SLOT)?;
    let mut later = Vec::new();
    loop {
        let slot = slot_at(end + later.len())?;
        if end_of(&slot) == 0 {
            return Some(later);
        }
        later.extend(slot);
    }
}

/// Whether a file has a label, and intact records in all the slots that it uses.
fn is_whole(bytes: &[u8]) -> bool {
    let mut slots = bytes[..end_of(bytes)].chunks(SLOT);
    let Some(owner) = slots.next().and_then(Label::decode).map(|label| label.owner()) else {
        return false;
    };
    slots.all(|slot| Record::decode_in_batch(slot, &owner).is_some())
}

/// Where the last slot that is in use ends.
fn end_of(bytes: &[u8]) -> usize {
    let last = bytes.iter().rposition(|&byte| byte != 0);
    last.map_or(0, |last| (last + 1).next_multiple_of(SLOT)).min(bytes.len())
}

/// A missing file is empty. One that cannot be read is not: it may hold the only copy of a record.
fn read(disk: &dyn Disk, name: &str, most: usize) -> io::Result<Vec<u8>> {
    match disk.read(name, most) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {name}: {error}"))),
        Ok(bytes) => Ok(bytes),
    }
}
