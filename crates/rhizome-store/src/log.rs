//! The log's two files.
//!
//! A record counts once it is synced in both, so either can stand in for the other. The two syncs overlap. With one copy,
//! damage to the newest record would look just like a write that was torn before anyone heard of it, and a block would be
//! delivered twice.
//!
//! Several records may share a sync, and a loss of power during it can keep any of them. Each says
//! how many of its batch come before it, so that such a hole is not taken for damage. A third file notes the last record
//! that has counted, so that damage is not taken for such a hole. That note is never synced, and may be behind.
//!
//! A copy over an open file keeps its inode. So a batch counts only if the slots around it still hold what
//! this process wrote. If they do not, both files are written anew from memory.
//!
//! A file that cannot be read is done without, but only if the other is whole.

use std::collections::BTreeMap;
use std::io;
use std::slice;
use std::sync::Arc;

use tracing::warn;

use super::OpenError;
use super::disk::{Disk, Writable};
pub use super::disk::{LOG, MIRROR};
use super::record::{Fact, Label, LogId, Record, SLOT};
use super::syncs::Pending;

/// More than a log grows to, with a cut-off and evidence for every member of the largest roster.
const MAX_LOG_BYTES: usize = 1 << 30;

/// Only a fast chain makes a log of this many records.
pub const LONG_LOG: usize = 6144;

/// Holds the index of a record that has counted, and its complement.
const COUNTED: &str = "deliveries.counted";
/// In earlier formats a record counted before it went to the mirror.
const BOTH_SYNCED_FROM: u32 = 10;
/// In those formats, a clean stop noted here where the mirror's records end.
const STOPPED: &str = "deliveries.stopped";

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
    log: Arc<dyn Writable>,
    mirror: Box<dyn Writable>,
    /// Where the next record goes. From here on the files are zeros, written in advance so
    /// that an append changes no metadata and needs no free space.
    end: usize,
    /// The slot before `end`.
    last_slot: Vec<u8>,
}

impl Files {
    /// Both files hold `bytes`, durably.
    fn holding(log: Box<dyn Writable>, mirror: Box<dyn Writable>, bytes: &[u8]) -> Self {
        let end = end_of(bytes);
        let last_slot = bytes[end - SLOT..end].to_vec();
        Self { log: log.into(), mirror, end, last_slot }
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

    /// The oldest format that a readable label states.
    pub fn format(disk: &dyn Disk) -> Option<u32> {
        let label = |name| Label::decode(&read(disk, name, SLOT).ok()?);
        [MIRROR, LOG].into_iter().filter_map(label).map(|label| label.format).min()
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
        let counted = read_counted(disk);
        let ([mirror, log], unreadable) = read_both(disk, counted)?;
        let (records, sound) = merge(&mirror, &log, label, counted);
        let has_counted = records.last().is_none_or(|last| last.index == counted);
        let files = unreadable.map_or_else(|| settle(disk, &log, &mirror, sound, has_counted), Err);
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
        let counted = read_counted(disk);
        let ([mirror, log], _) = read_both(disk, counted)?;
        Ok(merge(&mirror, &log, label, counted).0)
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
        let few = self.slots(Spare::Few, most_records);
        let longest = (1 + (most_records / few + 3) * few) * SLOT;
        let needed = longest + 2 * longest.saturating_sub(self.len);
        // No block is written while the reserve is, so a long log takes few steps.
        if most_records < LONG_LOG { needed } else { needed.next_power_of_two() }
    }

    /// The spare slots after so many records. They grow with the records that a fast chain keeps in force beyond the
    /// history, so that rewrites cost each new record the same.
    fn slots(&self, spare: Spare, records: usize) -> usize {
        match spare {
            Spare::Usual if records < LONG_LOG => self.spare_slots,
            Spare::Usual => self.spare_slots.max(records / 2),
            Spare::Few => self.spare_slots.div_ceil(8),
        }
    }

    /// Replaces both files with ones that hold `records` and spare slots.
    pub fn rewrite(&mut self, disk: &dyn Disk, records: &[Record], spare: Spare) -> io::Result<()> {
        self.files = None;
        let owner = self.label.owner();
        let mut bytes = self.label.encode();
        bytes.extend(records.iter().flat_map(|record| record.encode(&owner)));
        bytes.resize(bytes.len() + self.slots(spare, records.len()) * SLOT, 0);
        disk.replace(LOG, &bytes)?;
        disk.replace(MIRROR, &bytes)?;
        let (log, mirror) = (disk.open(LOG)?, disk.open(MIRROR)?);
        disk.remove(STOPPED)?;
        disk.sync_dir("")?;
        note_counted(disk, records);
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
        let log = Arc::clone(&files.log);
        let mut log_sync = Pending::start(disk, move || log.sync());
        let mirrored = files.mirror.write_at(files.end, &slots).and_then(|()| files.mirror.sync());
        log_sync.finish().and(mirrored)?;
        [LOG, MIRROR].into_iter().try_for_each(check)?;
        note_counted(disk, batch);
        let last_slot = expected[slots.len()..][..SLOT].to_vec();
        self.files = Some(Files { end, last_slot, ..files });
        Ok(())
    }

    /// Marks both files as unreliable, so that the log rewrites them before the next record.
    pub fn distrust(&mut self) {
        self.files = None;
    }
}

/// The id of the log with these labels, unless they are none or are of two logs.
pub fn id_of(labels: &[Label]) -> Option<LogId> {
    let id = labels.first()?.log_id;
    labels.iter().all(|label| label.log_id == id).then_some(id)
}

/// Every record that either file has, in order, and whether the files are free of damage.
fn merge(mirror: &[u8], log: &[u8], label: Label, mut counted: u64) -> (Vec<Record>, bool) {
    let owner = label.owner();
    let mut records = BTreeMap::new();
    let mut sound = log.starts_with(&label.encode());
    let (follows_the_log, mut last_batch) = (is_of_earlier_format(mirror), 0..0);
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
            if name == MIRROR && follows_the_log {
                counted = index;
            }
            if index >= last_batch.end {
                last_batch = index.saturating_sub(before.into())..index;
            }
            records.insert(index, record);
        }
    }
    // If the last batch has a hole and has not counted, nobody has heard of what follows the hole.
    let hole = last_batch.find(|index| *index > counted && !records.contains_key(index));
    if let Some(hole) = hole {
        let dropped = records.split_off(&hole);
        warn!(records = dropped.len(), "dropped the rest of a torn batch");
        sound = false;
    }
    // Nothing else shows that both files have lost their ends. A record beyond those makes them a hole like any other.
    if let Some(last) = records.values().next_back().filter(|last| last.index < counted) {
        let index = counted.saturating_add(1);
        records.insert(index, Record { index, fact: Fact::Lost, ..last.clone() });
        sound = false;
    }
    (records.into_values().collect(), sound)
}

/// Makes what both files seem to hold durable, without any free space. Gives the files if they are
/// then alike.
///
/// A killed process may have left writes that are not durable yet. Worse, what a failed sync did not write
/// stays readable, and no later sync writes it. Unless the last record `has_counted`, its batch may be such a write in both
/// files. So that is written again, and so is whatever the files differ in.
fn settle(
    disk: &dyn Disk,
    log: &[u8],
    mirror: &[u8],
    is_sound: bool,
    has_counted: bool,
) -> io::Result<Option<Files>> {
    let same = log.chunks(SLOT).zip(mirror.chunks(SLOT)).take_while(|(a, b)| a == b).count() * SLOT;
    let write_again = |name, bytes: &[u8]| -> io::Result<_> {
        if bytes.is_empty() {
            return Ok(None);
        }
        let (file, end) = (disk.open(name)?, end_of(bytes));
        let start = if has_counted { same } else { same.min(start_of_last_batch(&bytes[..end])) };
        if start < end {
            file.write_at(start, &bytes[start..end])?;
        }
        file.sync()?;
        Ok(Some(file))
    };
    let [behind, ahead] = if end_of(mirror) <= end_of(log) { [mirror, log] } else { [log, mirror] };
    let is_behind = is_sound && mirror.len() == log.len() && end_of(behind) <= same;
    let log_file = write_again(LOG, if is_behind { ahead } else { log })?;
    let mirror_file = write_again(MIRROR, if is_behind { ahead } else { mirror })?;
    let files = log_file.zip(mirror_file).filter(|_| is_behind);
    Ok(files.map(|(log_file, mirror_file)| Files::holding(log_file, mirror_file, ahead)))
}

/// Where the batch of the last of these slots begins, or 0 if that slot cannot tell.
fn start_of_last_batch(slots: &[u8]) -> usize {
    let len = last_record(slots).map(|(_, before)| (usize::from(before) + 1) * SLOT);
    len.map_or(0, |len| slots.len().saturating_sub(len))
}

/// The record in a file's last used slot, and how many of its batch come before it.
fn last_record(bytes: &[u8]) -> Option<(Record, u16)> {
    let mut slots = bytes[..end_of(bytes)].chunks(SLOT);
    let owner = Label::decode(slots.next()?)?.owner();
    Record::decode_in_batch(slots.next_back()?, &owner)
}

fn is_of_earlier_format(bytes: &[u8]) -> bool {
    bytes.get(..SLOT).and_then(Label::decode).is_some_and(|label| label.format < BOTH_SYNCED_FROM)
}

/// Notes that these records have counted. A failure only leaves the note behind.
fn note_counted(disk: &dyn Disk, records: &[Record]) {
    let index = records.last().map_or(0, |last| last.index);
    let note = [index, !index].map(u64::to_le_bytes);
    let _ = disk.open(COUNTED).and_then(|file| file.write_at(0, note.as_flattened()));
}

fn read_counted(disk: &dyn Disk) -> u64 {
    match *disk.read(COUNTED, 16).unwrap_or_default().as_chunks().0 {
        [index, check] if index == check.map(|byte| !byte) => u64::from_le_bytes(index),
        _ => 0,
    }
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
fn read_both(disk: &dyn Disk, counted: u64) -> io::Result<([Vec<u8>; 2], Option<io::Error>)> {
    let (both, error) = match [MIRROR, LOG].map(|name| read(disk, name, MAX_LOG_BYTES)) {
        [Ok(mirror), Ok(log)] => return Ok(([mirror, log], None)),
        [Err(error), Ok(log)] if is_whole(&log, counted) => ([Vec::new(), log], error),
        [Ok(mirror), Err(error)] if is_whole(&mirror, counted) => {
            let end = (end_of(&mirror) as u64).to_le_bytes();
            if is_of_earlier_format(&mirror)
                && !disk.read(STOPPED, SLOT).is_ok_and(|noted| noted == end)
            {
                let why = format!("{error}, and {MIRROR} may lack its last records");
                return Err(io::Error::new(error.kind(), why));
            }
            ([mirror, Vec::new()], error)
        }
        [Err(error), _] | [_, Err(error)] => return Err(error),
    };
    warn!(%error, "the other copy of the log has every record");
    Ok((both, Some(error)))
}

/// Whether a file has a label, and intact records in all the slots that it uses, up to one that has `counted`.
fn is_whole(bytes: &[u8], counted: u64) -> bool {
    let mut slots = bytes[..end_of(bytes)].chunks(SLOT);
    let Some(owner) = slots.next().and_then(Label::decode).map(|label| label.owner()) else {
        return false;
    };
    slots.all(|slot| Record::decode_in_batch(slot, &owner).is_some())
        && last_record(bytes).map_or(0, |(last, _)| last.index) >= counted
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
