//! The file `epoch`: the mesh's record of the witnesses in office.
//!
//! The file holds the record twice, in different pages. One rename replaces both copies, so neither is
//! ever older than the other. Numbers are little-endian.
//!
//! ```text
//! checksum 32 | index of the log's last record 8 | length 4 | bytes
//! ```
//!
//! A witness in office vouches for the blocks in its log. So an epoch counts only beside a log that
//! reaches the index.
//!
//! A node that has lost its epoch must count as one with an empty disk, and not as one that comes from an earlier
//! release. So a directory that has had an epoch is labelled [`Origin::Own`].

use std::{io, slice};

use bytes::Bytes;
use rhizome_mesh::{MAX_EPOCH_LEN, Origin};
use tracing::error;

use super::{Disk, Label, Store};

const EPOCH: &str = "epoch";
/// The room for each copy: the longest record, and a page for what precedes its bytes.
const COPY_LEN: usize = MAX_EPOCH_LEN + 4096;

impl Store {
    /// Replaces the epoch durably. After an error, a restart may find either epoch.
    pub fn save_epoch(&self, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() > MAX_EPOCH_LEN {
            return Err(io::Error::new(io::ErrorKind::InvalidInput, "the epoch is too long"));
        }
        // A full disk may have delayed the migration. An earlier release would ignore the epoch, so the
        // log's label must shut that release out first.
        self.make_room(&mut self.log.lock())?;
        let (index, len) = (self.ledger().last_index(), bytes.len() as u32);
        let body = [&index.to_le_bytes()[..], &len.to_le_bytes(), bytes].concat();
        let copy = [blake3::keyed_hash(&self.owner, &body).as_bytes(), &body[..]].concat();
        let padding = vec![0; COPY_LEN - copy.len()];
        self.disk.replace(EPOCH, &[&copy[..], &padding, &copy].concat())?;
        self.disk.sync_dir("")?;
        self.label_as_own()
    }

    /// After an error, the log gets the label before its next record.
    fn label_as_own(&self) -> io::Result<()> {
        let mut log = self.log.lock();
        let label = log.label();
        if label.origin == Origin::Own {
            return Ok(());
        }
        log.relabel(Label { origin: Origin::Own, ..label });
        self.make_room(&mut log)
    }

    /// The last epoch that was saved, or no bytes if there is none to rely on.
    pub(super) fn recover_epoch(&self) -> io::Result<Bytes> {
        const AFRESH: &str = "this node is no witness until it has learnt the epoch from others";
        let copies = read_copies(&*self.disk, &self.owner);
        let is_missing = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
        if copies[0].as_ref().is_err_and(is_missing) {
            return Ok(Bytes::new());
        }
        // The last process may have ended before the new label. If the disk is full, the next start tries again.
        let labelled = self.label_as_own();
        let (copy, damage) = match copies {
            [Ok(copy), other] | [other, Ok(copy)] => (copy, other.err()),
            [Err(error), _] => {
                error!(%error, "cannot use the file `epoch`; {AFRESH}");
                return Ok(Bytes::new());
            }
        };
        if copy.index > self.ledger().last_index() {
            error!("the log has lost records that the file `epoch` relies on; {AFRESH}");
            labelled?;
            // The file would count again once the log has grown.
            self.disk.remove(EPOCH)?;
            self.disk.sync_dir("")?;
            return Ok(Bytes::new());
        }
        if let Some(error) = damage {
            let is_repaired = self.save_epoch(&copy.bytes).is_ok();
            error!(%error, is_repaired, "one of the two copies in the file `epoch` is unusable");
        }
        Ok(copy.bytes)
    }

    /// The epoch that is saved on a disk, or no bytes. It writes nothing, and is safe beside a running node.
    pub fn peek_epoch(disk: &dyn Disk, label: Label) -> Bytes {
        let mut copies = read_copies(disk, &label.owner()).into_iter().flatten();
        copies.next().map(|copy| copy.bytes).unwrap_or_default()
    }
}

fn read_copies(disk: &dyn Disk, owner: &[u8; 32]) -> [io::Result<Saved>; 2] {
    [0, COPY_LEN].map(|start| {
        let read = disk.read_parts(EPOCH, slice::from_ref(&(start..start + COPY_LEN)))?;
        Saved::parse(&read, owner)
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidData, "its checksum is wrong"))
    })
}

/// One of the file's copies.
struct Saved {
    index: u64,
    bytes: Bytes,
}

impl Saved {
    fn parse(copy: &[u8], owner: &[u8; 32]) -> Option<Saved> {
        let (checksum, body) = copy.split_first_chunk::<32>()?;
        let (index, rest) = body.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let bytes = rest.get(..u32::from_le_bytes(*len) as usize)?;
        let body = &body[..index.len() + len.len() + bytes.len()];
        (blake3::keyed_hash(owner, body) == *checksum).then(|| Saved {
            index: u64::from_le_bytes(*index),
            bytes: Bytes::copy_from_slice(bytes),
        })
    }
}
