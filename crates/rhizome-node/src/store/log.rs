//! The log's two files.
//!
//! A record counts once it is synced in the first. The second is a mirror, synced off the critical
//! path. With one copy, damage to the newest record would look just like a write that was torn
//! before anyone heard of it, and a block would be delivered twice.

use std::collections::BTreeMap;
use std::io;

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
    mirror: Box<dyn Writable>,
    /// Where the next record goes. From here to `len` the files are zeros, written in advance so
    /// that an append changes no metadata and needs no free space.
    end: usize,
    len: usize,
    mirror_synced: bool,
}

impl Log {
    /// Reads every record that either file still has, in order, and makes sure that they are durable.
    pub fn open(
        disk: &dyn Disk,
        label: Label,
        spare_slots: usize,
    ) -> Result<(Self, Vec<Record>), OpenError> {
        let (mirror, log) = (read(disk, MIRROR, label)?, read(disk, LOG, label)?);
        let owner = label.owner();
        let mut records = BTreeMap::new();
        let mut sound = log == mirror && log.starts_with(&label.encode());
        for (name, bytes) in [(MIRROR, &mirror), (LOG, &log)] {
            let used = bytes.chunks(SLOT).skip(1).filter(|slot| slot.iter().any(|&byte| byte != 0));
            let (read, unreadable): (Vec<_>, Vec<_>) =
                used.map(|slot| Record::decode(slot, &owner)).partition(Option::is_some);
            if !unreadable.is_empty() {
                warn!(file = name, records = unreadable.len(), "found torn or damaged records");
                sound = false;
            }
            records.extend(read.into_iter().flatten().map(|record| (record.index, record)));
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
            mirror,
            end,
            len,
            mirror_synced: true,
        });
        Ok((Self { label, spare_slots, files }, records.into_values().collect()))
    }

    /// Whether [`Self::rewrite`] must come before the next record.
    pub fn needs_rewrite(&self) -> bool {
        self.files.as_ref().is_none_or(|files| files.end + SLOT > files.len)
    }

    /// Replaces both files with ones that hold `records` and spare slots.
    pub fn rewrite(&mut self, disk: &dyn Disk, records: &[Record]) -> io::Result<()> {
        self.files = None;
        let owner = self.label.owner();
        let mut bytes = self.label.encode();
        bytes.extend(records.iter().flat_map(|record| record.encode(&owner)));
        let end = bytes.len();
        bytes.resize(end + self.spare_slots * SLOT, 0);
        let (log, mirror) = (disk.replace(LOG, &bytes)?, disk.replace(MIRROR, &bytes)?);
        disk.sync_dir("")?;
        self.files = Some(Files { log, mirror, end, len: bytes.len(), mirror_synced: true });
        Ok(())
    }

    /// Makes a record durable. After an error it may or may not be in the file.
    pub fn append(&mut self, record: &Record) -> io::Result<()> {
        let files =
            self.files.take().ok_or_else(|| io::Error::other("the log must be rewritten first"))?;
        let slot = record.encode(&self.label.owner());
        files.log.write_at(files.end, &slot)?;
        files.log.sync()?;
        match files.mirror.write_at(files.end, &slot) {
            Ok(()) => {
                self.files = Some(Files { end: files.end + SLOT, mirror_synced: false, ..files })
            }
            Err(error) => warn!(%error, "cannot write the log's mirror"),
        }
        Ok(())
    }

    pub fn sync_mirror(&mut self) -> io::Result<()> {
        if let Some(files) = self.files.take_if(|files| !files.mirror_synced) {
            files.mirror.sync()?;
            self.files = Some(Files { mirror_synced: true, ..files });
        }
        Ok(())
    }
}

/// A file that is there but cannot be read stops the node: it may hold the only copy of a record.
fn read(disk: &dyn Disk, name: &str, ours: Label) -> Result<Vec<u8>, OpenError> {
    let bytes = match disk.read(name, MAX_LOG_BYTES) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        Err(error) => {
            return Err(io::Error::new(error.kind(), format!("cannot read {name}: {error}")).into());
        }
        Ok(bytes) => bytes,
    };
    match bytes.get(..SLOT).and_then(Label::decode) {
        Some(found) if found.format != ours.format => Err(OpenError::Format(found.format)),
        Some(found) if found.network != ours.network => Err(OpenError::OtherNetwork),
        Some(found) if found.key != ours.key => Err(OpenError::OtherNode(found.key)),
        _ => Ok(bytes),
    }
}
