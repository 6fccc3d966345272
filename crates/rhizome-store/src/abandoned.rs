//! This node's own blocks that will not be confirmed. They outlast their pruning, and are served by hash.
//!
//! The block's file stays where it is, and a mark `blocks/HEIGHT-HASH.abandoned` keeps it from being removed. The
//! watermark waits for that mark, which therefore needs no read of the block and next to no space. A mark is laid out
//! like a block that is [set aside](super::set_aside), with the block's length in place of its bytes.
//!
//! Invariant: the node removes a mark only when higher abandoned blocks need its room.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering;

use bytes::{Buf, Bytes};
use rhizome_mesh::BlockName;
use tracing::warn;

use super::{BLOCKS, Header, ReadError, Store, blocks, rivals, set_aside};

const ENDING: &str = ".abandoned";
/// Bounds the number of files, however small the blocks are.
const MAX_BLOCKS: usize = 4096;
const MAX_MARK_BYTES: usize = 4096;

/// The blocks that are marked among these files, by height.
fn marked(files: &[(String, u64)]) -> BTreeMap<u64, BlockName> {
    let stems = files.iter().filter_map(|(file, _)| file.strip_suffix(ENDING));
    stems.filter_map(rivals::parse_file_name).map(|name| (name.height.0, name)).collect()
}

fn mark_name(name: BlockName) -> String {
    rivals::file_name(name) + ENDING
}

impl Store {
    /// Takes in the marks among the files of a start. The settings may have shrunk, so there stays room for the marked
    /// blocks, or for the window if that is larger. Their sum would grow with every start.
    pub(super) fn find_abandoned(&self, files: &[(String, u64)]) {
        let (marked, mut abandoned, mut window) = (marked(files), 0, 0);
        for (file, len) in files {
            let Ok(height) = file.parse() else { continue };
            abandoned += marked.get(&height).map_or(0, |_| *len);
            window += self.ledger().own(height).map_or(0, |_| *len);
        }
        self.room_found.store(window.max(abandoned), Ordering::SeqCst);
        *self.abandoned.lock() = marked;
    }

    /// Makes sure that no pruning removes a block, if the log has it. The lowest such blocks give way once all take
    /// more than `room` bytes, and more than [the start found](Self::find_abandoned). Only one thread may call this.
    pub fn keep_abandoned(&self, name: BlockName, room: usize) -> io::Result<()> {
        let header = self.ledger().own(name.height.0).cloned();
        let Some(header) = header.filter(|header| header.hash == name.hash) else { return Ok(()) };
        let size = Bytes::copy_from_slice(&(header.size as u64).to_le_bytes());
        self.disk.replace(&mark_name(name), &set_aside::encode(header, size, &[]))?;
        self.abandoned.lock().insert(name.height.0, name);
        self.disk.sync_dir(BLOCKS)?;
        self.limit_abandoned(self.room_found.load(Ordering::SeqCst).max(room as u64))
    }

    fn limit_abandoned(&self, room: u64) -> io::Result<()> {
        let lengths = BTreeMap::from_iter(self.disk.list(BLOCKS)?);
        let (all, mut taken) = (self.abandoned.lock().clone(), 0);
        for (higher, (height, name)) in all.into_iter().rev().enumerate() {
            taken += lengths.get(&height.to_string()).unwrap_or(&0);
            if taken > room || higher >= MAX_BLOCKS {
                self.disk.remove(&mark_name(name))?;
                self.abandoned.lock().remove(&height);
                self.discard(height);
                warn!(height, "an abandoned block has given way to newer ones");
            }
        }
        Ok(())
    }

    pub(super) fn is_abandoned(&self, name: BlockName) -> bool {
        self.abandoned.lock().get(&name.height.0) == Some(&name)
    }

    pub(super) fn read_abandoned(
        &self,
        name: BlockName,
    ) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        let mark = self.disk.read(&mark_name(name), MAX_MARK_BYTES)?;
        let (header, mut size, _) =
            set_aside::parse(name, mark.into()).ok_or(ReadError::Damaged)?;
        let size = size.try_get_u64_le().map_err(|_| ReadError::Damaged)? as usize;
        let header = Header { size, ..header };
        let (bytes, manifests) = blocks::read_either(&*self.disk, &header)?;
        Ok((header, bytes, manifests))
    }
}
