//! The file in which a [`Memory`](crate::Memory) keeps what it has signed. Each line has a height and a hash.
//!
//! Invariants:
//! - A block is synced here before it is sent. One that may be a rival is sent even if that fails.
//! - Every height that was ever synced is in the file, or the file is full of higher ones.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use rhizome_mesh::{BlockName, Height};
use tracing::warn;

use crate::{PublishError, StartError, text_file};

const MAX_KEPT: usize = 256;

pub struct Proposals {
    file: PathBuf,
    signed: BTreeSet<BlockName>,
}

impl Proposals {
    /// Reads the file that lies beside this one.
    pub fn beside(cut_off_file: &Path) -> Result<Proposals, StartError> {
        let file = cut_off_file.with_added_extension("signed");
        let parse = |line: &str| {
            let (height, hash) = line.split_once(' ')?;
            Some(BlockName { height: Height(height.parse().ok()?), hash: hash.parse().ok()? })
        };
        match text_file::read(&file, parse) {
            Ok(signed) => Ok(Proposals { file, signed: signed.into_iter().collect() }),
            Err(error) => Err(StartError::Signed(file, error)),
        }
    }

    /// Succeeds if this block may be sent. Only one that `may_rival` may follow another at its height.
    pub fn note(&mut self, name: BlockName, may_rival: bool) -> Result<(), PublishError> {
        if !may_rival && !self.signed.contains(&name) {
            if let Some(first) = self.signed.iter().find(|other| other.height == name.height) {
                return Err(PublishError::Conflict { hash: first.hash });
            } else if self.signed.len() >= MAX_KEPT && Some(&name) < self.signed.first() {
                return Err(PublishError::TooOld);
            }
        }
        let mut signed = self.signed.clone();
        if signed.insert(name) && signed.len() > MAX_KEPT {
            signed.pop_first();
        }
        let lines = signed.iter().map(|name| format!("{} {}", name.height, name.hash));
        if let Err(error) = text_file::write(&self.file, lines) {
            let advice = "put `cut_off_file` in a folder that can be written";
            let why = format!("cannot write {}: {error}; {advice}", self.file.display());
            if !may_rival {
                return Err(PublishError::Disk(io::Error::new(error.kind(), why)));
            }
            warn!("{why}");
        }
        self.signed = signed;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rhizome_mesh::BlockHash;

    use super::*;

    #[test]
    fn a_height_that_the_file_has_no_more_room_for_is_not_signed_again() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Proposals::beside(&dir.path().join("cut-offs")).unwrap();
        let name = |height, byte| BlockName { height: Height(height), hash: BlockHash([byte; 32]) };
        let mut proposals = open();
        (1..=MAX_KEPT as u64 + 1).for_each(|at| proposals.note(name(at, 5), false).unwrap());
        assert!(matches!(open().note(name(1, 6), false), Err(PublishError::TooOld)));
        assert!(matches!(open().note(name(2, 4), false), Err(PublishError::Conflict { .. })));
        open().note(name(2, 5), false).unwrap();
    }
}
