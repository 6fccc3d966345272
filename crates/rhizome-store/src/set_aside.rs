//! The copies of unconfirmed blocks that formats up to 9 kept beside the window. They are served by hash.
//!
//! The log has no record of them, so each file stands alone, and the operator may delete it:
//!
//! ```text
//! checksum 32 | previous 8 | length 4 | signed header | length 4 | bytes | { length 4 | manifest }
//! ```
//!
//! Invariant: the node never removes such a file.

use bytes::{Buf, BufMut, Bytes};
use rhizome_mesh::BlockName;

use super::lookup::Lookup;
use super::{Header, ReadError, Store, blocks};

pub(super) const PLACES: usize = 16;
/// How a file's name ends if most witnesses have stored its block, and otherwise.
const SPREAD: &str = ".spread";
const UNCONFIRMED: &str = ".unconfirmed";

impl Store {
    /// Like [`Self::read_named`], for a height that has been pruned.
    pub(super) fn read_set_aside(
        &self,
        name: BlockName,
    ) -> Result<(Header, Bytes, Vec<Bytes>), ReadError> {
        if let Some(mark) = self.mark_of(name) {
            return self.read_abandoned(mark);
        }
        for ending in [UNCONFIRMED, SPREAD] {
            let file = self.disk.read(&(blocks::rival_file_name(name) + ending), u32::MAX as usize);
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

pub(crate) fn encode(header: Header, bytes: Bytes, manifests: &[Bytes]) -> Vec<u8> {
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
