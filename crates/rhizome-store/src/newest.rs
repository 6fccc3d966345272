//! The newest delivered blocks, kept in memory.
//!
//! A client asks for a block just after its delivery, while the mesh still holds the same chunks.
//! Reading it back and hashing it again would be work for nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use parking_lot::Mutex;
use rhizome_mesh::BlockHash;

use super::Header;

/// The block that a client is busy with, and the next.
const BLOCKS: usize = 2;

/// Each block's chunks, by height and hash.
#[derive(Default)]
pub struct Newest(Mutex<BTreeMap<(u64, BlockHash), Vec<Bytes>>>);

impl Newest {
    pub fn insert(&self, header: &Header, chunks: &[Bytes]) {
        let mut blocks = self.0.lock();
        blocks.insert((header.height, header.hash), chunks.to_vec());
        if blocks.len() > BLOCKS {
            blocks.pop_first();
        }
    }

    pub fn get(&self, header: &Header) -> Option<Vec<Bytes>> {
        self.0.lock().get(&(header.height, header.hash)).cloned()
    }
}
