//! The file in which a [`Memory`](crate::Memory) keeps what it has signed. Each line has a height and a hash.
//!
//! Lines are appended, several with one sync, and the file is replaced once it is twice as long as it need be.
//!
//! Invariants:
//! - A block is synced here before it is sent. One that may be a rival is sent even if that fails.
//! - Every height that was ever synced is in the file, or the file is full of higher ones.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use rhizome_mesh::{BlockHash, BlockName, Height};
use tracing::warn;

use crate::{PublishError, StartError, text_file};

const MAX_KEPT: usize = 256;

pub struct Proposals {
    file: PathBuf,
    signed: BTreeSet<BlockName>,
    /// The lines and the bytes that this process has made durable, unless the file may have others.
    written: Option<(usize, u64)>,
}

impl Proposals {
    /// Reads the file that lies beside this one.
    pub fn beside(cut_off_file: &Path) -> Result<Proposals, StartError> {
        let file = cut_off_file.with_added_extension("signed");
        let parse = |line: &str| {
            let (height, hash) = line.split_once(' ')?;
            Some(BlockName { height: Height(height.parse().ok()?), hash: hash.parse().ok()? })
        };
        let may_be_torn = |line: &str| {
            let (height, hash) = line.split_once(' ').unwrap_or((line, ""));
            height.bytes().all(|byte| byte.is_ascii_digit())
                && hash.bytes().all(|byte| byte.is_ascii_hexdigit())
                && hash.len() < 2 * size_of::<BlockHash>()
        };
        match text_file::read_appended(&file, parse, may_be_torn) {
            Ok(lines) => {
                // A rival may have been appended below heights that the file has lost.
                let mut signed = BTreeSet::from_iter(lines);
                keep_highest(&mut signed);
                Ok(Proposals { file, signed, written: None })
            }
            Err(error) => Err(StartError::Signed(file, error)),
        }
    }

    /// Says for each block whether it may be sent. Only one with the flag may follow another at its height.
    pub fn note(&mut self, blocks: &[(BlockName, bool)]) -> Vec<Result<(), PublishError>> {
        let (mut signed, mut admitted) = (self.signed.clone(), Vec::new());
        let mut results = Vec::from_iter(blocks.iter().map(|&(name, may_rival)| {
            admit(&mut signed, name, may_rival).inspect(|()| admitted.push(name))
        }));
        if !admitted.is_empty()
            && let Err(error) = self.save(&signed, &admitted)
        {
            let advice = "put `cut_off_file` in a folder that can be written";
            let why = format!("cannot write {}: {error}; {advice}", self.file.display());
            warn!("{why}");
            signed = self.signed.clone();
            for (result, &(name, may_rival)) in results.iter_mut().zip(blocks) {
                if may_rival {
                    *result = admit(&mut signed, name, true);
                } else if result.is_ok() {
                    *result = Err(PublishError::Disk(io::Error::new(error.kind(), why.clone())));
                }
            }
        }
        self.signed = signed;
        results
    }

    fn save(&mut self, all: &BTreeSet<BlockName>, new: &[BlockName]) -> io::Result<()> {
        let line = |name: &BlockName| format!("{} {}", name.height, name.hash);
        let has_room = |&(lines, _): &(usize, u64)| lines + new.len() <= 2 * MAX_KEPT;
        if let Some((lines, len)) = self.written.take().filter(has_room)
            && let Ok(len) = text_file::append(&self.file, len, new.iter().map(line))
        {
            self.written = Some((lines + new.len(), len));
        } else {
            self.written = Some((all.len(), text_file::write(&self.file, all.iter().map(line))?));
        }
        Ok(())
    }
}

/// Adds a block to those that are `signed`, if it may follow them.
fn admit(
    signed: &mut BTreeSet<BlockName>,
    name: BlockName,
    may_rival: bool,
) -> Result<(), PublishError> {
    if !may_rival && !signed.contains(&name) {
        if let Some(first) = signed.iter().find(|other| other.height == name.height) {
            return Err(PublishError::Conflict { hash: first.hash });
        } else if signed.len() >= MAX_KEPT && Some(&name) < signed.first() {
            return Err(PublishError::TooOld);
        }
    }
    signed.insert(name);
    keep_highest(signed);
    Ok(())
}

fn keep_highest(signed: &mut BTreeSet<BlockName>) {
    while signed.len() > MAX_KEPT {
        signed.pop_first();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn name(height: u64, byte: u8) -> BlockName {
        BlockName { height: Height(height), hash: BlockHash([byte; 32]) }
    }

    fn note(proposals: &mut Proposals, height: u64, byte: u8) -> Result<(), PublishError> {
        proposals.note(&[(name(height, byte), false)]).remove(0)
    }

    #[test]
    fn a_height_that_the_file_has_no_more_room_for_is_not_signed_again() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Proposals::beside(&dir.path().join("cut-offs")).unwrap();
        let (mut proposals, last) = (open(), 2 * MAX_KEPT as u64 + 1);
        (1..=last).for_each(|at| note(&mut proposals, at, 5).unwrap());
        let oldest = last + 1 - MAX_KEPT as u64;
        assert!(matches!(note(&mut open(), oldest - 1, 6), Err(PublishError::TooOld)));
        assert!(matches!(note(&mut open(), oldest, 4), Err(PublishError::Conflict { .. })));
        note(&mut open(), oldest, 5).unwrap();
    }

    #[test]
    fn nor_is_it_after_a_rival_below_it() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Proposals::beside(&dir.path().join("cut-offs")).unwrap();
        let mut proposals = open();
        proposals.note(&Vec::from_iter((1..=MAX_KEPT as u64 + 9).map(|at| (name(at, 5), false))));
        proposals.note(&[(name(1, 6), true)]).remove(0).unwrap();
        assert!(matches!(note(&mut open(), 2, 6), Err(PublishError::TooOld)));
    }

    #[test]
    fn blocks_that_share_a_sync_are_judged_in_turn() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Proposals::beside(&dir.path().join("cut-offs")).unwrap();
        let blocks = [(name(1, 5), false), (name(1, 6), false), (name(1, 7), true)];
        assert!(matches!(
            open().note(&blocks)[..],
            [Ok(()), Err(PublishError::Conflict { .. }), Ok(())]
        ));
        assert!(open().signed.into_iter().eq([name(1, 5), name(1, 7)]));
    }

    #[test]
    fn an_append_that_a_loss_of_power_has_torn_costs_no_earlier_line() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Proposals::beside(&dir.path().join("cut-offs"));
        let mut proposals = open().unwrap();
        (1..=2).for_each(|at| note(&mut proposals, at, 5).unwrap());
        let (file, whole) = (&proposals.file, std::fs::read(&proposals.file).unwrap());
        for len in whole.len() / 2..whole.len() {
            for zeros in [0, whole.len() - len] {
                std::fs::write(file, [&whole[..len], &vec![0; zeros]].concat()).unwrap();
                note(&mut open().unwrap(), 3, 5).unwrap();
                let signed = open().unwrap().signed;
                assert!(signed.contains(&name(1, 5)) && signed.contains(&name(3, 5)));
            }
        }
        // Only a line break has gone bad, and the line before it may have been answered.
        for byte in [0, b'0', b'x'] {
            std::fs::write(file, [&whole[..whole.len() - 1], &[byte]].concat()).unwrap();
            assert!(open().map_or(true, |proposals| proposals.signed.contains(&name(2, 5))));
        }
    }

    #[test]
    fn a_file_that_is_removed_or_cut_short_meanwhile_is_written_whole() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Proposals::beside(&dir.path().join("cut-offs")).unwrap();
        let mut proposals = open();
        note(&mut proposals, 1, 5).unwrap();
        std::fs::remove_file(&proposals.file).unwrap();
        note(&mut proposals, 2, 5).unwrap();
        std::fs::write(&proposals.file, "").unwrap();
        note(&mut proposals, 3, 5).unwrap();
        assert!(open().signed.into_iter().eq([1, 2, 3].map(|height| name(height, 5))));
    }
}
