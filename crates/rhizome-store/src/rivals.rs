//! Blocks that were delivered because a client asked for them by hash, beside their heights' own.
//!
//! Rivals come whole and seldom, so they need no drafts. Each is kept for as long as its height is,
//! or until it is *promoted*: [`Store::deliver`] then stores it like any other block.

use std::io;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use rhizome_mesh::{BlockName, Height};
use tracing::warn;

use super::blocks::{self, Draft};
use super::{BLOCKS, Fact, Header, ReadError, Store};

pub(super) fn file_name(BlockName { height, hash }: BlockName) -> String {
    format!("{BLOCKS}/{height}-{hash}")
}

/// The block that a file of the blocks' directory holds, if it is a rival.
pub(super) fn parse_file_name(name: &str) -> Option<BlockName> {
    let (height, hash) = name.split_once('-')?;
    Some(BlockName { height: Height(height.parse().ok()?), hash: hash.parse().ok()? })
}

impl Store {
    /// Stores a verified block and delivers it, if the ledger [admits](super::Ledger::admits_rival)
    /// it. If it was delivered before, this only repairs its file.
    pub fn deliver_rival(
        &self,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
    ) -> io::Result<()> {
        self.drafts.with(header.height, |_| {
            let (name, mut files) = (header.name(), self.rival_files.lock());
            let is_known = self.ledger().rival(name) == Some(header);
            if is_known && self.read_named(name).is_err() {
                return self.repair(&file_name(name), header, chunks, manifests);
            }
            if !self.ledger().admits_rival(header) {
                return Ok(());
            }
            // A record whose sync failed may be durable all the same, and may rely on the file.
            self.make_room(&mut self.log.lock())?;
            files.insert(name);
            self.reserve.keep(&*self.disk).and_then(|_reserve| {
                Draft::create(&self.disk, &file_name(name))?.finish(header, chunks, manifests)
            })?;
            self.commit(|staged| {
                if staged.ledger().admits_rival(header) {
                    staged.push(Fact::Rival(header.clone()));
                }
            })
        })
    }

    /// One particular block's header, bytes and manifests, checked against their hashes.
    pub fn read_named(&self, name: BlockName) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        let rival = self.ledger().rival(name).cloned();
        if let Some(header) = rival {
            match blocks::read(&*self.disk, &file_name(name), &header) {
                Ok((bytes, manifests)) => return Ok((header, bytes, manifests)),
                Err(error) if self.ledger().rival(name).is_some() => return Err(error.into()),
                // The block has been promoted or pruned meanwhile.
                Err(_) => {}
            }
        }
        let retired = self.ledger().retired(name.height.0).cloned();
        if let Some(header) = retired.filter(|header| header.hash == name.hash) {
            return self.read_retired(&header).map(|bytes| (header, bytes, Vec::new()));
        }
        if name.height.0 <= self.ledger().floor() {
            return self.read_set_aside(name);
        }
        self.ledger().find(name).ok_or(ReadError::NotHeld)?;
        self.read(name.height.0)
    }

    /// Removes the files that no record relies on. If one is being written, the next call does it.
    pub(super) fn remove_spent_rivals(&self) {
        let is_certain = |_: &_| !self.log_in_doubt.load(Ordering::SeqCst);
        let Some(mut files) = self.rival_files.try_lock().filter(is_certain) else { return };
        for name in files.extract_if(.., |&name| self.ledger().rival(name).is_none()) {
            if let Err(error) = self.disk.remove(&file_name(name)) {
                warn!(height = name.height.0, %error, "cannot remove a block file");
            }
        }
    }
}
