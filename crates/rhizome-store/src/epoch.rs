//! The file `epoch`: the mesh's record of the witnesses in office.
//!
//! The file holds the record twice, in different pages. One rename replaces both copies, so neither is
//! ever older than the other. Numbers are little-endian.
//!
//! ```text
//! checksum 32 | index of the log's last record 8 | length 4 | bytes
//! ```
//!
//! A witness in office vouches for the blocks in its log. So an epoch counts only beside the log with which it
//! was saved, and only if that reaches the index. The checksum's key depends on the log's id.
//!
//! A node that has lost its epoch must count as one with an empty disk, and not as one that comes from an earlier
//! release. So a directory that has had an epoch is labelled [`Origin::Own`].

use std::{io, slice};

use bytes::Bytes;
use rhizome_mesh::{MAX_EPOCH_LEN, Origin};
use tracing::error;

use super::log::{self, Log};
use super::lookup::{Lookup, unreadable};
use super::{Disk, Label, OpenError, Store};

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
        let (index, len) = (self.ledger().last_kept_index(), bytes.len() as u32);
        let body = [&index.to_le_bytes()[..], &len.to_le_bytes(), bytes].concat();
        let key = checksum_key(self.log.lock().label());
        let copy = [blake3::keyed_hash(&key, &body).as_bytes(), &body[..]].concat();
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
        let label = self.log.lock().label();
        let found = match look_up(&*self.disk, label) {
            Lookup::Found(found) => Ok(found),
            Lookup::Damaged(error) => Err(error),
            Lookup::Absent => return Ok(Bytes::new()),
            Lookup::Unknown(error) => return Err(unreadable(EPOCH, &error)),
        };
        // The last process may have ended before the new label. If the disk is full, the next start tries again.
        let labelled = self.label_as_own();
        let (copy, damage) = match found {
            Ok(found) => found,
            Err(error) => {
                error!(%error, "cannot use the file `epoch`; {AFRESH}");
                return Ok(Bytes::new());
            }
        };
        if copy.index > self.ledger().last_kept_index() {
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
    pub fn peek_epoch(disk: &dyn Disk, label: Label) -> Result<Bytes, OpenError> {
        let Some(log_id) = log::id_of(&Log::labels(disk, label)?) else { return Ok(Bytes::new()) };
        match look_up(disk, Label { log_id, ..label }) {
            Lookup::Found((copy, _)) => Ok(copy.bytes),
            Lookup::Absent | Lookup::Damaged(_) => Ok(Bytes::new()),
            Lookup::Unknown(error) => Err(unreadable(EPOCH, &error).into()),
        }
    }
}

/// An id of zeros gives the key that format 8 used.
fn checksum_key(label: Label) -> [u8; 32] {
    let mut key = label.owner();
    key.iter_mut().zip(label.log_id).for_each(|(byte, of_id)| *byte ^= of_id);
    key
}

/// A sound copy, and what is wrong with the other.
fn look_up(disk: &dyn Disk, label: Label) -> Lookup<(Saved, Option<io::Error>)> {
    use Lookup::{Absent, Damaged, Found, Unknown};
    let read = |start| {
        let copy = disk.read_parts(EPOCH, slice::from_ref(&(start..start + COPY_LEN)))?;
        Saved::parse(&copy, &checksum_key(label)).ok_or_else(|| {
            io::Error::new(io::ErrorKind::InvalidData, "it is damaged, or its log has been lost")
        })
    };
    match [0, COPY_LEN].map(read).map(Lookup::from) {
        [Found(copy), Damaged(error) | Unknown(error)]
        | [Damaged(error) | Unknown(error), Found(copy)] => Found((copy, Some(error))),
        [Found(copy), _] | [_, Found(copy)] => Found((copy, None)),
        [Absent, _] | [_, Absent] => Absent,
        [Unknown(error), _] | [_, Unknown(error)] => Unknown(error),
        [Damaged(error), Damaged(_)] => Damaged(error),
    }
}

/// One of the file's copies.
struct Saved {
    index: u64,
    bytes: Bytes,
}

impl Saved {
    fn parse(copy: &[u8], key: &[u8; 32]) -> Option<Saved> {
        let (checksum, body) = copy.split_first_chunk::<32>()?;
        let (index, rest) = body.split_first_chunk()?;
        let (len, rest) = rest.split_first_chunk()?;
        let bytes = rest.get(..u32::from_le_bytes(*len) as usize)?;
        let body = &body[..index.len() + len.len() + bytes.len()];
        (blake3::keyed_hash(key, body) == *checksum).then(|| Saved {
            index: u64::from_le_bytes(*index),
            bytes: Bytes::copy_from_slice(bytes),
        })
    }
}
