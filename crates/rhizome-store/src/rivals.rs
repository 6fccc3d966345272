//! Blocks that are stored under their hashes, beside their heights' own: *rivals*, which were delivered because a
//! client asked for them, and blocks that a witness has *inherited*, which are not delivered.
//!
//! They come whole and seldom, so they need no drafts. Each is kept for as long as its height is,
//! or until it is *promoted*: [`Store::deliver`] then stores it like any other block.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use rhizome_mesh::BlockName;
use tracing::warn;

use super::blocks::{self, Draft};
use super::{Fact, Header, ReadError, Store};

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
                return self.repair(&blocks::rival_file_name(name), header, chunks, manifests);
            }
            if !self.ledger().admits_rival(header) {
                return Ok(());
            }
            self.write_by_hash(&mut files, header, chunks, manifests)?;
            self.commit(|staged| {
                if staged.ledger().admits_rival(header) {
                    staged.push(Fact::Rival(header.clone()));
                }
            })
        })
    }

    /// Stores a verified block without delivering it. See [`Ledger::inheritance`](super::Ledger::inheritance).
    pub fn inherit(
        &self,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
        spent: u64,
    ) -> io::Result<()> {
        self.drafts.with(header.height, |_| {
            let (name, mut files) = (header.name(), self.rival_files.lock());
            // The same bytes may be here under another header, which their file's checksum covers.
            let known = self.ledger().by_hash(name).cloned();
            let is_own =
                self.ledger().delivered(header.height).is_some_and(|own| own.hash == name.hash);
            if !is_own && known.as_ref().is_none_or(|known| known == header) {
                self.write_by_hash(&mut files, header, chunks, manifests)?;
            }
            self.commit(|staged| {
                let facts = staged.ledger().inheritance(known.as_ref().unwrap_or(header), spent);
                facts.into_iter().for_each(|fact| staged.push(fact));
            })
        })?;
        self.remove_spent_rivals();
        Ok(())
    }

    fn write_by_hash(
        &self,
        files: &mut BTreeSet<BlockName>,
        header: &Header,
        chunks: &[Bytes],
        manifests: &[Bytes],
    ) -> io::Result<()> {
        // A record whose sync failed may be durable all the same, and may rely on the file.
        self.make_room(&mut self.log.lock())?;
        let name = header.name();
        files.insert(name);
        if self.ledger().by_hash(name).is_some() {
            self.repair(&blocks::rival_file_name(name), header, chunks, manifests)?;
        } else {
            let _reserve = self.reserve.keep(&*self.disk)?;
            Draft::create(&self.disk, &self.namings, &blocks::rival_file_name(name))?
                .finish(header, chunks, manifests)?;
        }
        self.sound_by_hash.lock().insert(name);
        Ok(())
    }

    /// Whether a block that is stored under its hash was whole when it was last written or read, since the start.
    pub fn is_sound_by_hash(&self, name: BlockName) -> bool {
        self.sound_by_hash.lock().contains(&name)
    }

    /// One particular block's header, bytes and manifests, checked against their hashes.
    pub fn read_named(&self, name: BlockName) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        let by_hash = self.ledger().by_hash(name).cloned();
        if let Some(header) = by_hash {
            match blocks::read(&*self.disk, &blocks::rival_file_name(name), &header) {
                Ok((bytes, manifests)) => {
                    self.sound_by_hash.lock().insert(name);
                    return Ok((header, bytes, manifests));
                }
                Err(error) if self.ledger().by_hash(name).is_some() => {
                    self.sound_by_hash.lock().remove(&name);
                    return Err(error.into());
                }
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
        for name in files.extract_if(.., |&name| self.ledger().by_hash(name).is_none()) {
            self.sound_by_hash.lock().remove(&name);
            if let Err(error) = self.disk.remove(&blocks::rival_file_name(name)) {
                warn!(height = name.height.0, %error, "cannot remove a block file");
            }
        }
    }
}
