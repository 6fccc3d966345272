//! Unconfirmed blocks that are kept beside the window, so that their producer can go on. They are served by hash.
//!
//! The log has no record of them, so each file stands alone, and the operator may delete it:
//!
//! ```text
//! checksum 32 | previous 8 | length 4 | signed header | length 4 | bytes | { length 4 | manifest }
//! ```
//!
//! Invariant: the node removes such a file only if most witnesses had stored the block, and another needs its place.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use rhizome_mesh::BlockName;

use super::lookup::Lookup;
use super::{BLOCKS, Header, ReadError, Store, rivals};

pub(super) const PLACES: usize = 16;
/// How a file's name ends if most witnesses have stored its block, and otherwise.
const SPREAD: &str = ".spread";
const UNCONFIRMED: &str = ".unconfirmed";

impl Store {
    /// Copies a delivered block to a file that no pruning removes. With no place left, that fails unless the
    /// block `is_spread`. Only one thread may call this.
    pub fn set_aside(&self, name: BlockName, is_spread: bool) -> io::Result<()> {
        let files = self.disk.list(BLOCKS)?;
        let others = |ending| {
            let stems = files.iter().filter_map(move |(file, _)| file.strip_suffix(ending));
            stems.filter_map(rivals::parse_file_name).filter(|&other| other != name)
        };
        let Some(free) = (PLACES - 1).checked_sub(others(UNCONFIRMED).count()) else {
            let full = format!(
                "all {PLACES} places are taken; move the files `{BLOCKS}/*{UNCONFIRMED}` away"
            );
            return if is_spread { Ok(()) } else { Err(io::Error::other(full)) };
        };
        let (header, bytes, manifests) =
            self.read_named(name).map_err(|_| io::Error::other("the block cannot be read"))?;
        let file = encode(header, bytes, &manifests);
        let [ending, stale] = if is_spread { [SPREAD, UNCONFIRMED] } else { [UNCONFIRMED, SPREAD] };
        let _reserve = self.reserve.keep(&*self.disk)?;
        self.disk.replace(&(rivals::file_name(name) + ending), &file)?;
        self.disk.sync_dir(BLOCKS)?;
        self.disk.remove(&(rivals::file_name(name) + stale))?;
        let mut spread = Vec::from_iter(others(SPREAD));
        spread.sort_unstable();
        let mut oldest = spread.into_iter().rev().skip(free);
        oldest.try_for_each(|other| self.disk.remove(&(rivals::file_name(other) + SPREAD)))
    }

    /// Like [`Self::read_named`], for a height that has been pruned.
    pub(super) fn read_set_aside(
        &self,
        name: BlockName,
    ) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        if self.is_abandoned(name) {
            return self.read_abandoned(name);
        }
        for ending in [UNCONFIRMED, SPREAD] {
            let file = self.disk.read(&(rivals::file_name(name) + ending), u32::MAX as usize);
            match Lookup::from(file).parse(|file| parse(name, file.into())) {
                Lookup::Found(block) => return Ok(block),
                Lookup::Absent => {}
                Lookup::Damaged(error) | Lookup::Unknown(error) => return Err(error.into()),
            }
        }
        Err(ReadError::NotHeld)
    }
}

fn checksum_of(name: BlockName, body: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&name.hash.0, body)
}

pub(super) fn encode(header: Header, bytes: Bytes, manifests: &[Bytes]) -> Vec<u8> {
    let (name, mut file) = (header.name(), vec![0; blake3::OUT_LEN]);
    file.put_u64_le(header.previous);
    for part in [header.signed, bytes].iter().chain(manifests) {
        file.put_u32_le(part.len() as u32);
        file.put_slice(part);
    }
    let (checksum, body) = file.split_at_mut(blake3::OUT_LEN);
    checksum.copy_from_slice(checksum_of(name, body).as_bytes());
    file
}

pub(super) fn parse(name: BlockName, mut file: Bytes) -> Option<(Header, Bytes, Vec<Bytes>)> {
    let mut checksum = [0; blake3::OUT_LEN];
    file.try_copy_to_slice(&mut checksum).ok().filter(|()| checksum_of(name, &file) == checksum)?;
    let previous = file.try_get_u64_le().ok()?;
    let mut parts = std::iter::from_fn(|| {
        let len = file.try_get_u32_le().ok()? as usize;
        (len <= file.len()).then(|| file.split_to(len))
    });
    let (signed, bytes) = (parts.next()?, parts.next()?);
    let header =
        Header { height: name.height.0, previous, size: bytes.len(), hash: name.hash, signed };
    Some((header, bytes, parts.collect()))
}
