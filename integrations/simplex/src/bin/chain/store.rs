//! The chain's own store of executed blocks, from which Rhizome serves validators that were away.

use std::path::PathBuf;
use std::{fs, io};

use rhizome_transport::{Archive, Block, BlockName};

/// It survives a killed process. A real chain's would sync, and take each block before it is certified.
pub struct Store(PathBuf);

impl Store {
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        fs::create_dir_all(&dir).map(|()| Self(dir))
    }

    pub fn keep(&self, block: &Block) -> io::Result<()> {
        fs::write(self.path(block.name(), "block"), block.bytes())?;
        fs::write(self.path(block.name(), "proof"), block.proof())
    }

    /// The view of the last block that was executed, and how many there have been.
    pub fn progress(&self) -> (u64, u64) {
        let text = fs::read_to_string(self.0.join("progress")).unwrap_or_default();
        let parse = |(view, count): (&str, &str)| Some((view.parse().ok()?, count.parse().ok()?));
        text.split_once(' ').and_then(parse).unwrap_or_default()
    }

    pub fn set_progress(&self, view: u64, count: u64) -> io::Result<()> {
        fs::write(self.0.join("next"), format!("{view} {count}"))?;
        fs::rename(self.0.join("next"), self.0.join("progress"))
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
