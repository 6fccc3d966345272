//! The file `claims`: the highest claim of each producer that this node has heard, after a hash of them all.

use std::io;

use bytes::Bytes;
use rhizome_mesh::BlockHash;

use super::Store;
use super::lookup::{Lookup, unreadable};

const CLAIMS: &str = "claims";
/// The most bytes of claims that the file holds.
pub const MAX_CLAIMS_LEN: usize = 8 << 20;

impl Store {
    /// Replaces the claims durably. After an error, a restart may find the old ones or the new.
    pub fn save_claims(&self, bytes: &[u8]) -> io::Result<()> {
        self.replace_durably(CLAIMS, &[&BlockHash::of(bytes).0[..], bytes].concat())
    }

    /// The claims that were saved last. If the file is damaged there are none, and neighbours tell them again.
    pub fn saved_claims(&self) -> io::Result<Bytes> {
        let parse = |file: Vec<u8>| {
            let (hash, claims) = file.split_first_chunk()?;
            (BlockHash::of(claims).0 == *hash).then(|| Bytes::copy_from_slice(claims))
        };
        match self.read_patiently(CLAIMS, 32 + MAX_CLAIMS_LEN).parse(parse) {
            // The last process may have ended before the file's name was durable.
            Lookup::Found(claims) => return self.disk.sync_dir("").map(|()| claims),
            Lookup::Absent => {}
            Lookup::Damaged(error) => self.report_lacking(CLAIMS, &error),
            Lookup::Unknown(error) => return Err(unreadable(CLAIMS, &error)),
        }
        Ok(Bytes::new())
    }
}
