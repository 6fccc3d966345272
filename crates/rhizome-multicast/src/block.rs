//! A whole block, as it is stored.

use bytes::{Buf, BufMut, Bytes};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockHash, BlockName};

/// A whole block, with all that is needed to serve it to another node.
#[derive(Clone, Debug)]
pub struct Block {
    /// The block's signed header.
    pub header: SignedHeader,
    /// One signed manifest for each source generation.
    pub manifests: Vec<Bytes>,
    /// The producer's generators, for nodes whose rosters lack them. They may be empty.
    pub generators: Bytes,
    /// The block's bytes, split anywhere.
    pub chunks: Vec<Bytes>,
}

impl Block {
    /// The block's bytes as one buffer. They are copied if there are several chunks.
    pub fn bytes(&self) -> Bytes {
        match &self.chunks[..] {
            [whole] => whole.clone(),
            chunks => chunks.concat().into(),
        }
    }

    /// The block's height and hash.
    pub fn name(&self) -> BlockName {
        self.header.name()
    }

    /// All but the block's bytes, for a host that stores blocks itself: what the producer signed,
    /// without which no other node could verify the pieces. That is about 3 % of a large block.
    pub fn proof(&self) -> Vec<u8> {
        let mut proof = Vec::new();
        for part in [Bytes::copy_from_slice(self.header.as_bytes())].iter().chain(&self.trailer()) {
            proof.put_u32(part.len() as u32);
            proof.put_slice(part);
        }
        proof.extend(blake3::hash(&proof).as_bytes());
        proof
    }

    /// Puts a block together from its [proof](Self::proof) and its bytes, unless either is damaged.
    pub fn from_parts(proof: &[u8], bytes: Bytes) -> Option<Block> {
        let (body, checksum) = proof.split_last_chunk::<32>()?;
        let mut rest = Bytes::copy_from_slice(body);
        let mut parts = std::iter::from_fn(|| {
            let len = rest.try_get_u32().ok()? as usize;
            (len <= rest.len()).then(|| rest.split_to(len))
        });
        let header = SignedHeader::parse(&parts.next()?).ok()?;
        let is_intact = blake3::hash(body) == *checksum && BlockHash::of(&bytes) == header.hash();
        is_intact.then(|| Block::from_trailer(header, parts.collect(), bytes))
    }

    /// What a store keeps of a block besides the header and the bytes: the manifests, then the
    /// generators.
    pub fn trailer(&self) -> Vec<Bytes> {
        self.manifests.iter().chain([&self.generators]).cloned().collect()
    }

    /// Puts a block together from its [trailer](Self::trailer), which 0.2.0 wrote without generators.
    pub fn from_trailer(header: SignedHeader, mut trailer: Vec<Bytes>, bytes: Bytes) -> Block {
        let has_generators = trailer.len() > header.fields().geometry.sources();
        let generators = trailer.pop_if(|_| has_generators).unwrap_or_default();
        Block { header, manifests: trailer, generators, chunks: vec![bytes] }
    }

    pub fn is_whole(&self) -> bool {
        self.manifests.len() == self.header.fields().geometry.sources()
    }
}
