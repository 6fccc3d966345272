//! Blocks that this producer no longer tries to get confirmed. They outlast their pruning, and are served by hash.
//!
//! The block's file stays where it is, and a mark `blocks/HEIGHT-HASH.abandoned` keeps it from being removed. The
//! watermark waits for that mark, which therefore needs no read of the block and next to no space. A mark is laid out
//! like a [copy](super::set_aside), with the block's length in place of its bytes.
//!
//! A block is *spare* if most witnesses have stored it, or have seen it and turned it down. Its mark ends in `.spare`.
//!
//! Invariant: the node removes only spare blocks, and those that are confirmed before their pruning. Once the others [fill their room](Store::has_room_to_abandon), it
//! accepts no new block.

use std::collections::BTreeMap;
use std::io;

use bytes::{Buf, Bytes};
use rhizome_mesh::BlockName;

use super::{BLOCKS, Header, ReadError, Store, blocks, set_aside};

/// Bounds the number of files, however small the blocks are.
const MAX_BLOCKS: usize = 16_384;
/// The same for spare blocks.
const MAX_SPARE: usize = 1024;
const MAX_MARK_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
pub(super) struct Mark {
    name: BlockName,
    is_spare: bool,
    /// The block's length.
    bytes: u64,
}

impl Mark {
    fn file_name(&self) -> String {
        blocks::rival_file_name(self.name) + ending(self.is_spare)
    }
}

fn ending(is_spare: bool) -> &'static str {
    if is_spare { ".spare" } else { ".abandoned" }
}

/// The marks among these files, by height, each with the length of its block's file.
fn marks(files: &[(String, u64)]) -> BTreeMap<u64, Mark> {
    let lengths = BTreeMap::from_iter(files.iter().map(|(file, len)| (file.as_str(), *len)));
    let mark = |file: &str, is_spare| {
        let name = blocks::parse_rival_file_name(file.strip_suffix(ending(is_spare))?)?;
        let bytes = lengths.get(name.height.to_string().as_str()).copied().unwrap_or(0);
        Some((name.height.0, Mark { name, is_spare, bytes }))
    };
    lengths.keys().filter_map(|file| mark(file, false).or_else(|| mark(file, true))).collect()
}

impl Store {
    /// Takes in the marks among the files that a start finds. A block counts as it did when it was abandoned.
    pub(super) fn recover_abandoned(&self, files: &[(String, u64)]) {
        let mut marks = marks(files);
        for mark in marks.values_mut() {
            mark.bytes = self.read_mark(*mark).map_or(mark.bytes, |header| header.size as u64);
        }
        *self.abandoned.lock() = marks;
    }

    /// Makes sure that no pruning removes a block, if the log has it. The lowest spare blocks give way once all take
    /// more than `room` bytes. Only one thread may call this.
    pub fn keep_abandoned(&self, name: BlockName, is_spare: bool, room: usize) -> io::Result<()> {
        let header = self.ledger().own(name.height.0).cloned();
        let Some(header) = header.filter(|header| header.hash == name.hash) else { return Ok(()) };
        let bytes = header.size as u64;
        // A block may be abandoned again after a restart.
        let mark = self.mark_of(name).unwrap_or(Mark { name, is_spare, bytes });
        let size = Bytes::copy_from_slice(&bytes.to_le_bytes());
        self.disk.replace(&mark.file_name(), &set_aside::encode(header, size, &[]))?;
        self.abandoned.lock().insert(name.height.0, mark);
        self.disk.sync_dir(BLOCKS)?;
        self.limit_spare(room as u64)
    }

    fn limit_spare(&self, room: u64) -> io::Result<()> {
        let (spare, kept): (Vec<Mark>, Vec<Mark>) =
            self.abandoned.lock().values().partition(|mark| mark.is_spare);
        let mut taken: u64 = kept.iter().map(|mark| mark.bytes).sum();
        for (higher, mark) in spare.into_iter().rev().enumerate() {
            taken += mark.bytes;
            if taken > room || higher >= MAX_SPARE {
                self.disk.remove(&mark.file_name())?;
                self.forget_abandoned(mark.name.height.0);
            }
        }
        Ok(())
    }

    /// Whether the blocks that are not spare take less than `room` bytes. This does no I/O.
    pub fn has_room_to_abandon(&self, room: usize) -> bool {
        let marks = self.abandoned.lock();
        let kept = marks.values().filter(|mark| !mark.is_spare).map(|mark| mark.bytes);
        kept.clone().count() < MAX_BLOCKS && kept.sum::<u64>() < room as u64
    }

    /// Lets go of the blocks whose marks the operator has deleted.
    pub fn review_abandoned(&self) -> io::Result<()> {
        let known = self.abandoned.lock().clone();
        if known.is_empty() {
            return Ok(());
        }
        let listed = marks(&self.disk.list(BLOCKS)?);
        for (height, mark) in known.into_iter().filter(|(height, _)| !listed.contains_key(height)) {
            // A listing can miss a file that is being replaced.
            let read = self.disk.read(&mark.file_name(), MAX_MARK_BYTES);
            if read.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                self.forget_abandoned(height);
            }
        }
        Ok(())
    }

    /// Lets a block be pruned like any other, since it has been confirmed after all.
    pub(super) fn unmark(&self, name: BlockName) {
        if self.mark_of(name).is_some_and(|mark| self.disk.remove(&mark.file_name()).is_ok()) {
            self.forget_abandoned(name.height.0);
        }
    }

    fn forget_abandoned(&self, height: u64) {
        self.abandoned.lock().remove(&height);
        self.discard(height);
    }

    pub(super) fn mark_of(&self, name: BlockName) -> Option<Mark> {
        self.abandoned.lock().get(&name.height.0).copied().filter(|mark| mark.name == name)
    }

    /// The header in each mark that can be read, with the mark's file.
    pub(super) fn abandoned_headers(&self) -> impl Iterator<Item = (String, Header)> {
        let marks = Vec::from_iter(self.abandoned.lock().values().copied());
        marks.into_iter().filter_map(|mark| Some((mark.file_name(), self.read_mark(mark).ok()?)))
    }

    fn read_mark(&self, mark: Mark) -> Result<Header, ReadError> {
        let file = self.disk.read(&mark.file_name(), MAX_MARK_BYTES)?;
        let (header, mut size, _) =
            set_aside::parse(mark.name, file.into()).ok_or(ReadError::Damaged)?;
        let size = size.try_get_u64_le().map_err(|_| ReadError::Damaged)? as usize;
        Ok(Header { size, ..header })
    }

    pub(super) fn read_abandoned(
        &self,
        mark: Mark,
    ) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        let header = self.read_mark(mark)?;
        let (bytes, manifests) = blocks::read_either(&*self.disk, &header)?;
        Ok((header, bytes, manifests))
    }
}
