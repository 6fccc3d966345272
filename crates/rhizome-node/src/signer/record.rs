//! What a signer has signed: the 64 highest heights, each with its block's hash, and the newest start of its node.
//!
//! ```text
//! twice, 64 slots of: height 8, big-endian | hash 32 | checksum 24
//! twice, a page with: start 8, big-endian | checksum 32
//! ```
//!
//! Invariants:
//! - Every height that was ever signed is in a slot, or below all of them. So a new height takes the lowest's slot.
//! - A block is synced here before it is signed.
//! - The two copies lie in different pages and are synced in turn, so a loss of power tears at most one.
//! - One bad slot fails its whole copy, since it may have held any height. Earlier releases wrote only the first copy.
//! - A start is synced before its first block. A record without a sound copy of one is new, or from an earlier release.

use std::fs::{File, Metadata, OpenOptions, TryLockError};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{self, Path, PathBuf};

use rhizome_mesh::BlockHash;

use crate::{Asker, SignError};

/// Four times the blocks that a node may have in hand, and so may ask for again after a crash.
const SLOTS: usize = 64;
const SLOT_BYTES: usize = 64;
const COPY_BYTES: usize = SLOTS * SLOT_BYTES;
const COPIES: [u64; 2] = [0, COPY_BYTES as u64];
const STARTS: [u64; 2] = [2 * COPY_BYTES as u64, 3 * COPY_BYTES as u64];
const START_BYTES: usize = 8 + 32;
/// Stands for the unknown block at the height that the operator gave.
const NO_BLOCK: BlockHash = BlockHash([0; 32]);

type Slots = [(u64, BlockHash); SLOTS];

/// A signer's file against signing two blocks for one height. It is locked while it is open.
#[derive(Debug)]
pub struct SignerRecord {
    file: File,
    /// Where the next start will look for the file.
    path: PathBuf,
    network: [u8; 32],
    slots: Slots,
    /// The newest start for which the signer has been asked, or 0.
    start: u64,
    /// The last write failed, so the disk may lack one of the slots.
    is_unsynced: bool,
}

/// Why a signer cannot use its record.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// There is no such file, or it fails its checksums.
    #[error(
        "it is missing, damaged or of another network, so the signer cannot tell what it has signed; find the highest height that its keys may ever have signed, or 0 for new keys, and run it once with `--init HEIGHT`"
    )]
    Lost,
    /// A new record would replace a file.
    #[error("it exists; leave `--init` out, or if the record is damaged, move it away first")]
    Exists,
    /// Another process has the record open.
    #[error("another signer is using it")]
    Locked,
    /// The file cannot be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl SignerRecord {
    /// Makes a record that allows only heights above `highest_signed`, for the network with this
    /// [id](crate::Roster::network_id). It replaces no file.
    pub fn create(
        path: &Path,
        network: [u8; 32],
        highest_signed: u64,
    ) -> Result<Self, RecordError> {
        let file = match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                return Err(RecordError::Exists);
            }
            file => lock(file?)?,
        };
        let record = Self::synced((file, path), network, [(highest_signed, NO_BLOCK); SLOTS])?;
        File::open(record.path.with_file_name(""))?.sync_all()?;
        Ok(record)
    }

    /// Opens a record that [`create`](Self::create) has made.
    pub fn open(path: &Path, network: [u8; 32]) -> Result<Self, RecordError> {
        let file = match OpenOptions::new().read(true).write(true).open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Err(RecordError::Lost),
            file => lock(file?)?,
        };
        let read = |start| {
            let mut bytes = [0; COPY_BYTES];
            match file.read_exact_at(&mut bytes, start) {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
                read => read.ok().and_then(|()| parse(&bytes, &network)).ok_or(RecordError::Lost),
            }
        };
        match COPIES.map(read) {
            [Ok(slots), _] | [_, Ok(slots)] => {
                let start = read_start(&file, &network)?;
                Ok(Self { start, ..Self::synced((file, path), network, slots)? })
            }
            [Err(RecordError::Lost), Err(error)] | [Err(error), _] => Err(error),
        }
    }

    /// A signer that was killed may have left its last slot in the system's cache alone.
    fn synced(
        (file, path): (File, &Path),
        network: [u8; 32],
        slots: Slots,
    ) -> Result<Self, RecordError> {
        let path = path::absolute(path)?;
        let mut record = Self { file, path, network, slots, start: 0, is_unsynced: true };
        record.sync()?;
        Ok(record)
    }

    pub(super) fn network(&self) -> [u8; 32] {
        self.network
    }

    /// Succeeds unless a node that has lost its disk knows of a start or a block that this record lacks.
    pub(super) fn note_asker(&mut self, asker: Asker) -> Result<(), SignError> {
        if asker.is_outdated {
            let is_behind = (1..asker.start).contains(&self.start) || self.lacks(asker.signed);
            return if is_behind { Err(SignError::Outdated) } else { Ok(()) };
        }
        if asker.start > self.start {
            for at in STARTS {
                let written = self.file.write_all_at(&encode_start(asker.start, &self.network), at);
                written.and_then(|()| self.file.sync_data()).map_err(unwritable)?;
            }
            self.start = asker.start;
        }
        Ok(())
    }

    /// Whether no block was signed at this height. A higher slot says nothing, since it may be a leap's.
    fn lacks(&self, height: u64) -> bool {
        let heights = self.slots.map(|(signed, _)| signed);
        !heights.contains(&height) && heights.iter().any(|&signed| signed < height)
    }

    /// Succeeds if this block may be signed, and then no other ever may at its height.
    pub(super) fn note(&mut self, height: u64, hash: BlockHash) -> Result<(), SignError> {
        self.sync().map_err(unwritable)?;
        match self.slots.iter().find(|&&(signed, _)| signed == height) {
            Some(&(_, NO_BLOCK)) => return Err(SignError::TooOld),
            Some(&(_, signed)) if signed == hash => return Ok(()),
            Some(&(_, signed)) => return Err(SignError::Conflict(signed)),
            None => {}
        }
        let lowest = self.slots.iter_mut().min().filter(|lowest| lowest.0 < height);
        *lowest.ok_or(SignError::TooOld)? = (height, hash);
        self.is_unsynced = true;
        self.sync().map_err(unwritable)
    }

    fn sync(&mut self) -> io::Result<()> {
        if self.is_unsynced {
            for start in COPIES {
                self.file.write_all_at(&encode(&self.slots, &self.network), start)?;
                self.file.sync_data()?;
            }
            // A file that has been deleted, moved or replaced takes writes which no start will find.
            if !self.is_at_its_path()? {
                return Err(io::Error::other(
                    "the file has been removed or replaced; put it back, or restart the signer with a record of all that it has signed",
                ));
            }
            self.is_unsynced = false;
        }
        Ok(())
    }

    fn is_at_its_path(&self) -> io::Result<bool> {
        let identity = |metadata: Metadata| (metadata.dev(), metadata.ino());
        Ok(self.path.try_exists()?
            && identity(self.path.metadata()?) == identity(self.file.metadata()?))
    }
}

fn unwritable(error: io::Error) -> SignError {
    SignError::Unavailable(format!("it cannot write its record: {error}"))
}

fn encode_start(start: u64, network: &[u8; 32]) -> Vec<u8> {
    let start = start.to_be_bytes();
    [&start[..], blake3::keyed_hash(network, &start).as_bytes()].concat()
}

fn read_start(file: &File, network: &[u8; 32]) -> io::Result<u64> {
    let read = |at| {
        let mut bytes = [0; START_BYTES];
        match file.read_exact_at(&mut bytes, at) {
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => return Err(error),
            _ => {}
        }
        let start = u64::from_be_bytes(*bytes.first_chunk().expect("a start is longer"));
        Ok(Some(start).filter(|&start| encode_start(start, network) == bytes))
    };
    match STARTS.map(read) {
        [Ok(Some(start)), _] | [_, Ok(Some(start))] => Ok(start),
        [Err(error), _] | [_, Err(error)] => Err(error),
        _ => Ok(0),
    }
}

fn lock(file: File) -> Result<File, RecordError> {
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => Err(RecordError::Locked),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn encode(slots: &Slots, network: &[u8; 32]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(SLOTS * SLOT_BYTES);
    for (place, (height, hash)) in (0u8..).zip(slots) {
        let fields = [&height.to_be_bytes()[..], &hash.0].concat();
        let checksum =
            blake3::Hasher::new_keyed(network).update(&[place]).update(&fields).finalize();
        bytes.extend(fields.iter().chain(checksum.as_bytes()).take(SLOT_BYTES));
    }
    bytes
}

pub(crate) fn parse(bytes: &[u8], network: &[u8; 32]) -> Option<Slots> {
    let slots = bytes.chunks(SLOT_BYTES).filter_map(|slot| {
        let (height, rest) = slot.split_first_chunk()?;
        Some((u64::from_be_bytes(*height), BlockHash(*rest.first_chunk()?)))
    });
    Vec::from_iter(slots).try_into().ok().filter(|slots| encode(slots, network) == bytes)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn no_order_of_requests_and_restarts_gets_two_blocks_for_a_height() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(1));
        let path = dir.path().join("record");
        let mut record = SignerRecord::create(&path, [1; 32], 10).unwrap();
        let mut signed = BTreeMap::new();
        for step in 0..1500 {
            if step % 50 == 0 {
                drop(record);
                record = SignerRecord::open(&path, [1; 32]).unwrap();
            }
            let height = rng.random_range(step / 10..step / 5 + 20);
            let hash = BlockHash::of(&[rng.random_range(0..2)]);
            let expected = match signed.get(&height) {
                _ if height <= 10 || signed.range(height + 1..).count() >= SLOTS => {
                    Err(SignError::TooOld)
                }
                Some(&first) if first != hash => Err(SignError::Conflict(first)),
                _ => Ok(()),
            };
            assert_eq!(record.note(height, hash), expected, "step {step}");
            signed.extend(expected.map(|()| (height, hash)));
        }
        assert!(signed.len() > 3 * SLOTS);
    }

    #[test]
    fn either_copy_stands_in_for_the_other_and_a_record_with_only_the_first_opens() {
        let dir = tempfile::tempdir().unwrap();
        let (path, signed) = (dir.path().join("record"), BlockHash::of(b"signed"));
        SignerRecord::create(&path, [1; 32], 0).unwrap().note(1, signed).unwrap();
        let file = OpenOptions::new().write(true).open(&path).unwrap();
        let tear = |sector: u64| file.write_all_at(&[7; 100], sector * 512).unwrap();
        let answer = || SignerRecord::open(&path, [1; 32]).unwrap().note(1, BlockHash::of(b""));
        file.set_len(COPIES[1]).unwrap();
        assert_eq!(answer(), Err(SignError::Conflict(signed)));
        for sector in 0..16 {
            tear(sector);
            assert_eq!(answer(), Err(SignError::Conflict(signed)));
        }
        [0, 8].into_iter().for_each(tear);
        assert!(matches!(SignerRecord::open(&path, [1; 32]), Err(RecordError::Lost)));
    }

    #[test]
    fn an_outdated_node_gets_no_signature_from_a_record_that_lacks_a_start_or_a_block() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        let mut record = SignerRecord::create(&path, [1; 32], 7).unwrap();
        let outdated = |start, signed| Asker { start, signed, is_outdated: true };
        // So far it has the very bytes that 0.5.0 wrote.
        assert_eq!(std::fs::read(&path).unwrap().len(), 2 * COPY_BYTES);
        assert_eq!(record.note_asker(outdated(4, 7)), Ok(()));
        record.note_asker(Asker { start: 4, ..Asker::default() }).unwrap();
        drop(record);
        let file = OpenOptions::new().write(true).open(&path).unwrap();
        file.write_all_at(&[7; 20], STARTS[0]).unwrap();
        let mut record = SignerRecord::open(&path, [1; 32]).unwrap();
        assert_eq!(record.note_asker(outdated(6, 7)), Err(SignError::Outdated));
        assert_eq!(record.note_asker(outdated(4, 8)), Err(SignError::Outdated));
        assert_eq!(record.note_asker(outdated(4, 7)), Ok(()));
    }

    #[test]
    fn a_leap_in_the_record_hides_no_block_that_the_record_lacks() {
        let dir = tempfile::tempdir().unwrap();
        let mut record = SignerRecord::create(&dir.path().join("record"), [1; 32], 7).unwrap();
        for height in [8, 1 << 30, 9] {
            record.note(height, BlockHash::of(b"")).unwrap();
        }
        let mut ask = |signed| record.note_asker(Asker { start: 0, signed, is_outdated: true });
        assert_eq!([0, 7, 9, 10].map(&mut ask), [Ok(()), Ok(()), Ok(()), Err(SignError::Outdated)]);
    }

    #[test]
    fn every_changed_byte_every_shortening_and_another_network_fail_the_record() {
        let file = encode(&[(7, BlockHash::of(b"")); SLOTS], &[1; 32]);
        assert!(parse(&file, &[1; 32]).is_some() && parse(&file, &[2; 32]).is_none());
        for place in 0..file.len() {
            let mut changed = file.clone();
            changed[place] ^= 1;
            assert_eq!([parse(&changed, &[1; 32]), parse(&file[..place], &[1; 32])], [None, None]);
        }
    }

    #[test]
    fn nothing_is_signed_while_a_copy_has_taken_the_place_of_the_records_folder() {
        let dir = tempfile::tempdir().unwrap();
        let [folder, moved] = ["folder", "moved"].map(|name| dir.path().join(name));
        std::fs::create_dir(&folder).unwrap();
        let mut record = SignerRecord::create(&folder.join("record"), [1; 32], 0).unwrap();
        std::fs::rename(&folder, &moved).unwrap();
        std::fs::create_dir(&folder).unwrap();
        std::fs::copy(moved.join("record"), folder.join("record")).unwrap();
        for _ in 0..2 {
            assert!(matches!(record.note(1, BlockHash::of(b"")), Err(SignError::Unavailable(_))));
        }
        std::fs::remove_dir_all(&folder).unwrap();
        std::fs::rename(moved, folder).unwrap();
        assert_eq!(record.note(1, BlockHash::of(b"")), Ok(()));
    }

    #[test]
    fn nothing_is_signed_that_a_start_would_not_find() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("record");
        let mut record = SignerRecord::create(&path, [1; 32], 0).unwrap();
        std::fs::remove_file(path).unwrap();
        for _ in 0..2 {
            assert!(matches!(record.note(1, BlockHash::of(b"")), Err(SignError::Unavailable(_))));
        }
    }
}
