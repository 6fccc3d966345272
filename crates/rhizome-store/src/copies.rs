//! The files that keep what a host may say only once: `leaders` and `formats`. No other node could tell it again.
//!
//! ```text
//! the head | the whole | the whole again, which ends with its own offset 8
//! ```
//!
//! Each part is a hash, a length and bytes, and begins a page. Release 0.6.0 reads and writes only the head, which has as
//! much as it would keep. The head's length leads to the first copy and the file's length to the second, so one bad
//! sector loses nothing. One rename replaces all parts, so none is ever older than another.

use std::{io, slice};

use bytes::Bytes;
use rhizome_mesh::BlockHash;
use tracing::warn;

use super::disk::patiently;
use super::lookup::{Lookup, unreadable};
use super::{Disk, Store};

const PAGE: usize = 4096;
/// A hash and a length.
const PREFIX_LEN: usize = 32 + 4;

/// One such file.
pub(super) struct Copies {
    pub name: &'static str,
    /// The head that goes with the whole.
    pub head: fn(&[u8]) -> Vec<u8>,
}

/// What a file holds, and whether each of its parts is sound.
struct Contents {
    bytes: Bytes,
    is_complete: bool,
}

impl Copies {
    pub fn save(&self, store: &Store, whole: &[u8]) -> io::Result<()> {
        store.replace_durably(self.name, &self.encode(whole))
    }

    /// No bytes if the file is missing or all of it is damaged. One that cannot be read may be intact, so that is an error.
    pub fn recover(&self, store: &Store) -> io::Result<Bytes> {
        match patiently(&*store.disk, || self.look_up(&*store.disk)) {
            Lookup::Found(Contents { bytes, is_complete }) => {
                if !is_complete
                    && let Err(error) = store.disk.replace(self.name, &self.encode(&bytes))
                {
                    warn!(%error, "cannot give the file `{}` a second copy", self.name);
                }
                return Ok(bytes);
            }
            Lookup::Absent => {}
            Lookup::Damaged(error) => store.report_lacking(self.name, &error),
            Lookup::Unknown(error) => return Err(unreadable(self.name, &error)),
        }
        Ok(Bytes::new())
    }

    fn encode(&self, whole: &[u8]) -> Vec<u8> {
        let (mut file, mut start) = (Vec::new(), 0);
        let (head, hash) = ((self.head)(whole), BlockHash::of(whole));
        for (hash, bytes) in [(BlockHash::of(&head), &head[..]), (hash, whole), (hash, whole)] {
            start = file.len().next_multiple_of(PAGE);
            file.resize(start, 0);
            file.extend_from_slice(&hash.0);
            file.extend((bytes.len() as u32).to_le_bytes());
            file.extend_from_slice(bytes);
        }
        file.extend((start as u64).to_le_bytes());
        file
    }

    fn look_up(&self, disk: &dyn Disk) -> Lookup<Contents> {
        use Lookup::{Absent, Damaged, Found, Unknown};
        let after_head =
            self.prefix(disk, 0).map(|(_, len)| (PREFIX_LEN + len).next_multiple_of(PAGE));
        let parts = [Ok(0), after_head, self.last_offset(disk)];
        let [head, first, second] =
            parts.map(|start| Lookup::from(start.and_then(|start| self.part(disk, start))));
        let is_complete = matches!([&head, &first, &second], [Found(_), Found(_), Found(_)]);
        match [head, first, second] {
            [Absent, ..] => Absent,
            [_, Found(bytes), _] | [_, _, Found(bytes)] => Found(Contents { bytes, is_complete }),
            [Unknown(error), ..] | [_, Unknown(error), _] | [_, _, Unknown(error)] => {
                Unknown(error)
            }
            [Found(bytes), ..] => Found(Contents { bytes, is_complete }),
            [Damaged(error), ..] => Damaged(error),
        }
    }

    fn last_offset(&self, disk: &dyn Disk) -> io::Result<usize> {
        let len =
            disk.list("")?.into_iter().find(|(name, _)| name == self.name).map(|(_, len)| len);
        let at =
            len.and_then(|len| usize::try_from(len).ok()?.checked_sub(8)).ok_or_else(damaged)?;
        let offset = u64::from_le_bytes(self.read(disk, at, 8)?.try_into().map_err(|_| damaged())?);
        usize::try_from(offset)
            .ok()
            .filter(|offset| (PAGE..at).contains(offset))
            .ok_or_else(damaged)
    }

    fn prefix(&self, disk: &dyn Disk, start: usize) -> io::Result<(BlockHash, usize)> {
        let prefix = self.read(disk, start, PREFIX_LEN)?;
        let (hash, len) = prefix.split_first_chunk().ok_or_else(damaged)?;
        Ok((BlockHash(*hash), u32::from_le_bytes(*len.first_chunk().ok_or_else(damaged)?) as usize))
    }

    fn part(&self, disk: &dyn Disk, start: usize) -> io::Result<Bytes> {
        let (hash, len) = self.prefix(disk, start)?;
        let bytes = self.read(disk, start + PREFIX_LEN, len)?;
        (bytes.len() == len && BlockHash::of(&bytes) == hash)
            .then(|| bytes.into())
            .ok_or_else(damaged)
    }

    fn read(&self, disk: &dyn Disk, start: usize, len: usize) -> io::Result<Vec<u8>> {
        disk.read_parts(self.name, slice::from_ref(&(start..start + len)))
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "it is damaged")
}
