//! The chain's own store of executed blocks, from which Rhizome serves validators that were away.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use bytes::Buf;
use commonware_cryptography::blake3::Digest;
use rhizome_transport::{Archive, Block, BlockName};
use tempfile::NamedTempFile;

use crate::committee::Committee;

/// The chain's whole state.
#[derive(Clone, Copy)]
pub struct Progress {
    pub epoch: u64,
    pub committee: Committee,
    /// The block that ended the previous epoch.
    pub origin: Digest,
    /// The view of this epoch's last executed block, or 0.
    pub view: u64,
    /// How many blocks have been executed since genesis.
    pub count: u64,
}

/// What it has taken survives a loss of power.
pub struct Store(PathBuf);

impl Store {
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&dir).map(|()| Self(dir))
    }

    pub fn keep(&self, block: &Block) -> io::Result<()> {
        self.write(self.path(block.name(), "block"), &block.bytes())?;
        self.write(self.path(block.name(), "proof"), &block.proof())
    }

    /// `None` if no block has been executed. A file that cannot be read is an error, not genesis.
    pub fn progress(&self) -> io::Result<Option<Progress>> {
        let file = match fs::read(self.0.join("progress")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let Some((mut numbers, origin)) =
            file.split_last_chunk().filter(|(numbers, _)| numbers.len() == size_of::<[u64; 4]>())
        else {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it has the wrong length"));
        };
        let [epoch, committee, view, count] = [(); 4].map(|()| numbers.get_u64());
        let (committee, origin) = (Committee(committee), Digest(*origin));
        Ok(Some(Progress { epoch, committee, origin, view, count }))
    }

    pub fn set_progress(&self, progress: Progress) -> io::Result<()> {
        let Progress { epoch, committee, origin, view, count } = progress;
        let numbers = [epoch, committee.0, view, count].map(u64::to_be_bytes);
        self.write(self.0.join("progress"), &[numbers.as_flattened(), &origin.0].concat())
    }

    /// A certificate that makes an epoch's last executed block final.
    pub fn certificate(&self, epoch: u64) -> Option<Vec<u8>> {
        fs::read(self.0.join(format!("{epoch}.certificate"))).ok()
    }

    pub fn keep_certificate(&self, epoch: u64, certificate: &[u8]) -> io::Result<()> {
        self.write(self.0.join(format!("{epoch}.certificate")), certificate)
    }

    /// Replaces a file at once, and durably.
    fn write(&self, path: PathBuf, bytes: &[u8]) -> io::Result<()> {
        let mut file = NamedTempFile::new_in(&self.0)?;
        file.write_all(bytes)?;
        file.as_file().sync_data()?;
        file.persist(path)?;
        File::open(&self.0)?.sync_all()
    }

    fn path(&self, BlockName { height, hash }: BlockName, kind: &str) -> PathBuf {
        self.0.join(format!("{height}-{hash}.{kind}"))
    }
}

impl Archive for Store {
    fn load(&self, name: BlockName) -> Option<Block> {
        let proof = fs::read(self.path(name, "proof")).ok()?;
        Block::from_parts(&proof, fs::read(self.path(name, "block")).ok()?.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_missing_progress_file_means_genesis() {
        let dir = tempfile::tempdir().unwrap();
        let (store, file) = (Store::open(dir.path().into()).unwrap(), dir.path().join("progress"));
        assert!(store.progress().unwrap().is_none());

        let (committee, origin) = (Committee(15), Digest([7; 32]));
        store.set_progress(Progress { epoch: 1, committee, origin, view: 2, count: 3 }).unwrap();
        assert_eq!(store.progress().unwrap().unwrap().count, 3);
        let whole = fs::read(&file).unwrap();
        for len in (0..whole.len()).rev() {
            fs::write(&file, &whole[..len]).unwrap();
            assert!(store.progress().is_err(), "a file of {len} bytes is no error");
        }
        fs::remove_file(&file).unwrap();
        fs::create_dir(&file).unwrap();
        assert!(store.progress().is_err());
    }
}
