//! The log's two files.
//!
//! A record counts once it is synced in the first. The second is a mirror, synced off the critical
//! path. With one copy, damage to the newest record would look just like a write that was torn
//! before anyone heard of it, and a block would be delivered twice.
//!
//! Several records may share a sync, and a loss of power during it can keep any of them. Each says
//! how many of its batch come before it, so that such a hole is not taken for damage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tracing::warn;

use super::OpenError;
use super::disk::{Disk, Writable};
use super::record::{Label, Record, SLOT};

pub const LOG: &str = "deliveries.log";
pub const MIRROR: &str = "deliveries.mirror";
/// Far more than a log grows to, with a cut-off for every member of the largest roster.
const MAX_LOG_BYTES: usize = 64 << 20;

/// Writes records to both files.
pub struct Log {
    label: Label,
    spare_slots: usize,
    /// `None` while the files may differ from what is in memory, until they are written afresh.
    files: Option<Files>,
}

struct Files {
    log: Box<dyn Writable>,
    mirror: Arc<dyn Writable>,
    /// Where the next record goes. From here to `len` the files are zeros, written in advance so
    /// that an append changes no metadata and needs no free space.
    end: usize,
    len: usize,
    mirror_synced: bool,
}

impl Log {
    /// The format of the older of the two files, or `None` if there is no log. It is an error if
    /// the directory is not for the node with this label, or is from a later release. It writes nothing.
    pub fn format(disk: &dyn Disk, ours: Label) -> Result<Option<u32>, OpenError> {
        let format = |name| match Label::decode(&read(disk, name, SLOT)?) {
            Some(found) if found.format > ours.format => Err(OpenError::Format(found.format)),
            Some(found) if found.network != ours.network => Err(OpenError::OtherNetwork),
            Some(found) if found.key != ours.key => Err(OpenError::OtherNode(found.key)),
            found => Ok(found.map(|found| found.format)),
        };
        Ok([format(MIRROR)?, format(LOG)?].into_iter().flatten().min())
    }

    /// Reads every record that either file still has, in order, and makes sure that they are durable.
    pub fn open(
        disk: &dyn Disk,
        label: Label,
        spare_slots: usize,
    ) -> Result<(Self, Vec<Record>), OpenError> {
        let (mirror, log) = (read(disk, MIRROR, MAX_LOG_BYTES)?, read(disk, LOG, MAX_LOG_BYTES)?);
        let owner = label.owner();
        let mut records = BTreeMap::new();
        let mut sound = log == mirror && log.starts_with(&label.encode());
        let (mut mirrored, mut last_batch) = (0, 0..0);
        for (name, bytes) in [(MIRROR, &mirror), (LOG, &log)] {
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

        // A process that was killed may have left writes that the kernel has not made durable yet.
        let open = |name, bytes: &[u8]| -> io::Result<_> {
            let file = if bytes.is_empty() { None } else { Some(disk.open(name)?) };
            file.as_ref().map_or(Ok(()), |file| file.sync())?;
            Ok(file)
        };
        let files = open(LOG, &log)?.zip(open(MIRROR, &mirror)?);
        disk.sync_dir("")?;

        let end = log
            .iter()
            .rposition(|&byte| byte != 0)
            .map_or(0, |last| (last + 1).next_multiple_of(SLOT));
        let len = log.len();
        let files = files.filter(|_| sound).map(|(log, mirror)| Files {
            log,
            mirror: mirror.into(),
            end,
            len,
            mirror_synced: true,
        });
        Ok((Self { label, spare_slots, files }, records.into_values().collect()))
    }

    /// Whether [`Self::rewrite`] must come before the next record.
    pub fn needs_rewrite(&self) -> bool {
        self.room() == 0
    }

    /// How many records the next batch may have.
    pub fn room(&self) -> usize {
        let slots =
            self.files.as_ref().map_or(0, |files| files.len.saturating_sub(files.end) / SLOT);
        slots.min(u16::MAX.into())
    }

    /// Replaces both files with ones that hold `records` and spare slots.
    pub fn rewrite(&mut self, disk: &dyn Disk, records: &[Record]) -> io::Result<()> {
        self.files = None;
        let owner = self.label.owner();
        let mut bytes = self.label.encode();
        bytes.extend(records.iter().flat_map(|record| record.encode(&owner)));
        let end = bytes.len();
        bytes.resize(end + self.spare_slots * SLOT, 0);
        let (log, mirror) = (disk.replace(LOG, &bytes)?, disk.replace(MIRROR, &bytes)?.into());
        disk.sync_dir("")?;
        self.files = Some(Files { log, mirror, end, len: bytes.len(), mirror_synced: true });
        Ok(())
    }

    /// Makes records durable with one sync. After an error any of them may be in the file.
    pub fn append(&mut self, batch: &[Record]) -> io::Result<()> {
        let files =
            self.files.take().ok_or_else(|| io::Error::other("the log must be rewritten first"))?;
        let (owner, places) = (self.label.owner(), batch.iter().zip(0..));
        let slots = Vec::from_iter(
            places.flat_map(|(record, before)| record.encode_in_batch(&owner, before)),
        );
        files.log.write_at(files.end, &slots)?;
        files.log.sync()?;
        match files.mirror.write_at(files.end, &slots) {
            Ok(()) => {
                self.files =
                    Some(Files { end: files.end + slots.len(), mirror_synced: false, ..files })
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
}

/// A file that is there but cannot be read stops the node: it may hold the only copy of a record.
fn read(disk: &dyn Disk, name: &str, most: usize) -> io::Result<Vec<u8>> {
    match disk.read(name, most) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(io::Error::new(error.kind(), format!("cannot read {name}: {error}"))),
        Ok(bytes) => Ok(bytes),
    }
}
