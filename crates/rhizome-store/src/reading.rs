//! Reading blocks, and what the reads have shown about their files.
//!
//! No failed read is final. A damaged file is read again whenever its block is wanted, and a read
//! that succeeds clears the mark.
//!
//! Invariant: a file that a record names holds only synced bytes, because a repair goes through
//! [another file](super::Store::repair). So a block that can be read whole is durable too.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use rhizome_mesh::BlockName;
use tracing::{info, warn};

use super::{BLOCKS, Header, Store, blocks};

/// Why a block cannot be read.
#[derive(Debug, PartialEq, Eq)]
pub enum ReadError {
    /// The block is not delivered, or has been pruned.
    NotHeld,
    /// The block was delivered, but its file is missing or wrong. Storing it again repairs it.
    Damaged,
    /// The read failed for this reason, which says nothing about the file.
    Failed(String),
}

/// What is known of the file of a height's [own](super::Ledger::own) block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// The file is synced, and has been written or read whole since the start.
    Sound,
    /// The start found the file, and nothing has read it yet.
    Unread,
    /// The file is missing, or the last read of it failed.
    Damaged,
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::InvalidData => ReadError::Damaged,
            _ => ReadError::Failed(error.to_string()),
        }
    }
}

impl Store {
    /// The condition of a block's file, if the log has that block as its height's own, delivered or
    /// signed here. This does no I/O.
    pub fn condition(&self, name: BlockName) -> Option<Condition> {
        let (ledger, height) = (self.ledger(), name.height.0);
        ledger.own(height).filter(|header| header.hash == name.hash)?;
        Some(self.unsound.lock().get(&height).copied().unwrap_or(Condition::Sound))
    }

    /// The delivered heights whose files await repair.
    pub fn damaged(&self) -> Vec<u64> {
        let (ledger, unsound) = (self.ledger(), self.unsound.lock());
        let damaged = unsound.iter().filter(|(_, condition)| **condition == Condition::Damaged);
        damaged.map(|(&height, _)| height).filter(|&at| ledger.delivered(at).is_some()).collect()
    }

    /// So many of the newest blocks that have not been read since the start, with their sizes.
    pub fn newest_unread(&self, most: usize) -> Vec<(BlockName, usize)> {
        let (ledger, unsound) = (self.ledger(), self.unsound.lock());
        let unread = unsound.iter().rev().filter(|(_, condition)| **condition == Condition::Unread);
        let headers = unread.filter_map(|(&height, _)| ledger.own(height));
        headers.take(most).map(|header| (header.name(), header.size)).collect()
    }

    /// The blocks that count as held, although the folder shows no whole file of theirs. This is only a
    /// hint, since the listing may be overtaken: a read decides.
    pub fn vanished(&self) -> io::Result<Vec<BlockName>> {
        let stored = Vec::from_iter(self.ledger().stored().cloned());
        let files = match self.disk.list(BLOCKS) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            files => files.unwrap_or_default(),
        };
        let lengths = BTreeMap::from_iter(
            files.into_iter().map(|(name, len)| (format!("{BLOCKS}/{name}"), len)),
        );
        let has_vanished = |header: &&Header| {
            let lacks = |file| lengths.get(&file).is_none_or(|&len| len <= header.size as u64);
            match self.condition(header.name()) {
                Some(condition) => {
                    condition != Condition::Damaged && lacks(blocks::file_name(header.height))
                }
                None => lacks(blocks::rival_file_name(header.name())),
            }
        };
        Ok(stored.iter().filter(has_vanished).map(Header::name).collect())
    }

    /// Whether the file of a delivered block is there up to its end. This reads only its trailer.
    pub fn has_file(&self, height: u64) -> bool {
        let Some(header) = self.ledger().delivered(height).cloned() else { return false };
        blocks::read_trailer(&*self.disk, &blocks::file_name(height), &header).is_ok()
    }

    /// Drops a block's file from the system's cache, which would hide damage from a check, and which the check would fill.
    pub fn uncache(&self, name: BlockName) {
        let is_by_hash = self.ledger().by_hash(name).is_some();
        let file = if is_by_hash {
            blocks::rival_file_name(name)
        } else {
            blocks::file_name(name.height.0)
        };
        self.disk.uncache(&file);
    }

    /// The chunks of a delivered block, if it is so new that they are still in memory.
    pub fn in_memory(&self, height: u64) -> Option<Vec<Bytes>> {
        self.newest.get(self.ledger().delivered(height)?)
    }

    /// A delivered block's header, bytes and manifests, checked against their hashes.
    pub fn read(&self, height: u64) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        let header = self.ledger().delivered(height).cloned().ok_or(ReadError::NotHeld)?;
        let read = blocks::read(&*self.disk, &blocks::file_name(height), &header);
        let was_damaged = self.condition(header.name()) == Some(Condition::Damaged);
        // A repair may have failed between the rename and the directory's sync.
        let read = read.and_then(|read| {
            if was_damaged {
                self.disk.sync_dir(BLOCKS)?;
            }
            Ok(read)
        });
        let ledger = self.ledger();
        match read {
            Ok((bytes, manifests)) => {
                if self.unsound.lock().remove(&height) == Some(Condition::Damaged) {
                    info!(height, "a stored block can be read again");
                }
                Ok((header, bytes, manifests))
            }
            Err(error) => {
                ledger.delivered(height).ok_or(ReadError::NotHeld)?;
                self.unsound.lock().insert(height, Condition::Damaged);
                if !was_damaged {
                    warn!(height, %error, "a stored block is damaged, and will be fetched again");
                }
                Err(error.into())
            }
        }
    }

    /// The bytes of a [retired](super::Fact::Retired) block. No other node can repair its file.
    pub(super) fn read_retired(&self, header: &Header) -> Result<Bytes, ReadError> {
        // Formats 1 and 2 kept the bytes in order, as the file of a signed block does.
        blocks::read_either(&*self.disk, header).map(|(bytes, _)| bytes).map_err(|error| {
            if self.ledger().retired(header.height).is_some() {
                error.into()
            } else {
                ReadError::NotHeld
            }
        })
    }

    /// The bytes of a block that this node has signed and not delivered.
    pub fn read_signed(&self, name: BlockName) -> Result<Bytes, ReadError> {
        let header = self.ledger().signed(name.height.0).cloned();
        let header = header.filter(|header| header.hash == name.hash).ok_or(ReadError::NotHeld)?;
        Ok(blocks::read_signed(&*self.disk, &header)?)
    }
}
