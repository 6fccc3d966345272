//! Reading a streamed block before it is whole.
//!
//! Invariant: what a reader holds when it is told [`Early::Whole`] is a beginning of the delivered block.

use bytes::Bytes;
use rhizome_mesh::Height;
use tokio::sync::watch;

use crate::sans_io::Priority;
use crate::{BlockError, BlockName, Node, Stopped};

/// The most bytes in one [`Early::Undelivered`], so that a stalled reader holds little. A chunk can have over 1 MB.
const MAX_PART_LEN: usize = 64 << 10;

/// What a [`Beginning`] says next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Early {
    /// The next bytes of a beginning that the producer has signed. They are not on disk, and the block may never be finished.
    Undelivered {
        /// Their place in the block.
        offset: usize,
        /// The bytes.
        bytes: Bytes,
    },
    /// Forget all the bytes so far.
    Withdrawn,
    /// The block is delivered, and begins with the bytes that were not withdrawn. [`Node::block`] has all of it.
    Whole {
        /// The block's height and hash.
        name: BlockName,
        /// Its length in bytes.
        size: usize,
    },
}

/// A block's verified beginning, as it arrives.
pub struct Beginning {
    node: Node,
    height: u64,
    newest: watch::Receiver<Option<rhizome_mesh::Beginning>>,
    verified: Verified,
}

/// How far a reader is. It keeps no chunk, or a slow reader would keep a block in memory after the mesh has let it go.
#[derive(Default)]
struct Verified {
    /// Within one of the mesh's attempts, chunks are only added.
    attempt: u32,
    /// The chunks that have matched a signed hash.
    signed: Prefix,
    /// Those of them that the reader has had. The hasher has had `given_of_next` too.
    given: Prefix,
    /// How many bytes of the next chunk the reader has had.
    given_of_next: usize,
}

#[derive(Clone, Default)]
struct Prefix {
    chunks: usize,
    hasher: blake3::Hasher,
}

impl Node {
    /// Follows the block at a height while it is [streamed](Self::publish_stream), so that the caller can execute it before
    /// it is delivered. Drop the reader if the consensus passes the height, which may never get a block.
    pub async fn beginning(&self, height: u64) -> Result<Beginning, Stopped> {
        let newest = self.ask(move |driver| driver.host.beginnings.watch(Height(height))).await?;
        Ok(Beginning { node: self.clone(), height, newest, verified: Verified::default() })
    }
}

impl Beginning {
    /// Waits for news of the block. [`Early::Whole`] is the last, and further calls repeat it. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Result<Early, BlockError> {
        loop {
            if self.node.0.shared.store.ledger().has_settled(self.height) {
                return self.conclude().await;
            }
            // The packet thread must not wait for the hashing.
            let newest = self.newest.borrow_and_update().clone();
            if let Some(rhizome_mesh::Beginning { attempt, segment, chunks }) = newest
                && let Some(early) = self.verified.next(attempt, &chunks, segment.hash().0)
            {
                return Ok(early);
            }
            tokio::select! {
                changed = self.newest.changed() => changed.map_err(|_| Stopped)?,
                delivered = self.node.delivered(self.height) => delivered?,
            }
        }
    }

    async fn conclude(&mut self) -> Result<Early, BlockError> {
        if self.verified.given.hasher.count() > 0
            && !self.verified.begins(&self.node.block_parts(self.height, Priority::Live).await?)
        {
            self.verified = Verified::default();
            return Ok(Early::Withdrawn);
        }
        let (name, size) = self.node.name_and_size(self.height)?;
        Ok(Early::Whole { name, size })
    }
}

impl Prefix {
    fn push(&mut self, chunk: &[u8]) {
        self.chunks += 1;
        self.hasher.update(chunk);
    }
}

impl Verified {
    /// What the reader gets next of a beginning. Its chunks count only if they have the hash that is signed for them.
    fn next(&mut self, attempt: u32, chunks: &[Bytes], signed: [u8; 32]) -> Option<Early> {
        if attempt != self.attempt {
            let earlier = std::mem::replace(self, Verified { attempt, ..Verified::default() });
            if earlier.given.hasher.count() > 0 {
                return Some(Early::Withdrawn);
            }
        }
        if self.given.chunks == self.signed.chunks {
            let mut longer = self.signed.clone();
            chunks.iter().skip(longer.chunks).for_each(|chunk| longer.push(chunk));
            if longer.hasher.finalize() == signed {
                self.signed = longer;
            }
        }
        let chunk = chunks.get(..self.signed.chunks)?.get(self.given.chunks)?;
        let end = chunk.len().min(self.given_of_next + MAX_PART_LEN);
        let (offset, bytes) =
            (self.given.hasher.count() as usize, chunk.slice(self.given_of_next..end));
        self.given.hasher.update(&bytes);
        self.given_of_next = end;
        if end == chunk.len() {
            (self.given.chunks, self.given_of_next) = (self.given.chunks + 1, 0);
        }
        Some(Early::Undelivered { offset, bytes })
    }

    fn begins(&self, block: &[Bytes]) -> bool {
        let mut hasher = blake3::Hasher::new();
        for part in block {
            let lacking = (self.given.hasher.count() - hasher.count()) as usize;
            hasher.update(&part[..part.len().min(lacking)]);
        }
        hasher.finalize() == self.given.hasher.finalize()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn extend(
        verified: &mut Verified,
        attempt: u32,
        chunks: &[&'static str],
        signed: &str,
    ) -> Vec<Early> {
        let chunks = Vec::from_iter(chunks.iter().map(|&chunk| Bytes::from(chunk)));
        let signed = blake3::hash(signed.as_bytes()).into();
        std::iter::from_fn(|| verified.next(attempt, &chunks, signed)).collect()
    }

    fn part(offset: usize, text: &'static str) -> Early {
        Early::Undelivered { offset, bytes: text.into() }
    }

    #[test]
    fn a_reader_gets_only_bytes_that_have_the_signed_hash() {
        let verified = &mut Verified::default();
        assert_eq!(extend(verified, 1, &["ab"], "ab"), [part(0, "ab")]);
        assert_eq!(extend(verified, 1, &["ab", "cd"], "abXX"), []);
        assert!(verified.begins(&["a".into(), "bXX".into()]));
        assert_eq!(extend(verified, 1, &["ab", "cd", "e"], "abcde"), [part(2, "cd"), part(4, "e")]);
        assert!(!verified.begins(&["abXXe".into()]) && !verified.begins(&["abcd".into()]));
    }

    #[test]
    fn a_long_chunk_comes_in_parts() {
        let chunks = [Bytes::from_iter((0..150_000).map(|at| (at % 251) as u8)), "end".into()];
        let (mut verified, whole, mut got) = (Verified::default(), chunks.concat(), Vec::new());
        while let Some(Early::Undelivered { offset, bytes }) =
            verified.next(0, &chunks, blake3::hash(&whole).into())
        {
            assert!(offset == got.len() && bytes.len() <= MAX_PART_LEN && verified.begins(&chunks));
            got.extend(bytes);
        }
        assert!(got == whole);
    }

    #[test]
    fn two_streams_are_never_spliced() {
        let verified = &mut Verified::default();
        extend(verified, 1, &["ab"], "ab");
        assert_eq!(extend(verified, 2, &["XX", "cd"], "abcd"), [Early::Withdrawn]);
        assert_eq!(extend(verified, 3, &["YY"], "YY"), [part(0, "YY")]);
    }
}
