//! The real arithmetic, with a record of the randomness that each check is given.

use std::cell::RefCell;

use bytes::Bytes;
use ed25519_dalek::SigningKey;
use rand::{CryptoRng, Rng};
use rhizome_codec::{Coefficients, Combination, Format, Geometry};
use rhizome_lab::{hostile::LabBackend, plan::BlockPlan};
use rhizome_mesh::backend::{Claim, Shape, Share, Signatures, Undecodable, Verdict};
use rhizome_mesh::{Backend, BlockHash, PublicKey, Ristretto, SignedHeader};

thread_local! {
    /// The first random word of every check on this thread.
    pub static DRAWS: RefCell<Vec<u64>> = const { RefCell::new(Vec::new()) };
}

pub struct Spy;

macro_rules! delegate {
    ($(fn $name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {
        $(fn $name($($argument: $type),*) $(-> $result)? { Ristretto::$name($($argument),*) })*
    };
}

impl Signatures for Spy {
    delegate! {
        fn sign(key: &SigningKey, digest: &[u8; 32]) -> [u8; 64];
        fn is_signed(key: &PublicKey, digest: &[u8; 32], signature: &[u8; 64]) -> bool;
    }
}

impl Backend for Spy {
    type Generators = <Ristretto as Backend>::Generators;
    type Trapdoor = <Ristretto as Backend>::Trapdoor;
    type Commitments = <Ristretto as Backend>::Commitments;
    type Piece = <Ristretto as Backend>::Piece;
    type Verified = <Ristretto as Backend>::Verified;
    type Recoder = <Ristretto as Backend>::Recoder;

    fn verify(
        generators: &Self::Generators,
        claims: Vec<Claim<'_, Self>>,
        rng: &mut impl CryptoRng,
    ) -> Vec<Verdict<Self>> {
        DRAWS.with_borrow_mut(|draws| draws.push(rng.next_u64()));
        let claims = claims.into_iter();
        let claims =
            claims.map(|Claim { sender, commitments, piece }| Claim { sender, commitments, piece });
        let verdicts = Ristretto::verify(generators, claims.collect(), rng).into_iter();
        let verdicts = verdicts.map(|verdict| match verdict {
            Verdict::Valid(piece) => Verdict::Valid(piece),
            Verdict::Invalid => Verdict::Invalid,
            Verdict::Dropped => Verdict::Dropped,
        });
        verdicts.collect()
    }

    delegate! {
        fn block_len(block: &Bytes) -> usize;
        fn hash(block: &Bytes) -> BlockHash;
        fn matches(chunks: &[Bytes], hash: &BlockHash) -> bool;
        fn chunk(block: &Bytes, geometry: Geometry, generation: usize) -> Bytes;
        fn generators(bytes: &[u8], width: usize) -> Option<Self::Generators>;
        fn trapdoor(seed: &[u8; 32], width: usize) -> Self::Trapdoor;
        fn commit(trapdoor: &Self::Trapdoor, chunk: &Bytes, shape: Shape) -> Vec<u8>;
        fn commitments(bytes: &[u8], shape: Shape) -> Option<Self::Commitments>;
        fn parse(bytes: &[u8], shape: Shape) -> Option<Self::Piece>;
        fn coefficients(piece: &Self::Piece) -> &Coefficients;
        fn explained(chunk: &Bytes, shape: Shape, run: &[&Self::Piece]) -> Vec<bool>;
        fn push(recoder: &mut Self::Recoder, piece: Self::Verified);
        fn rows(recoder: &Self::Recoder) -> &[Self::Verified];
        fn row_coefficients(row: &Self::Verified) -> &Coefficients;
        fn recode(recoder: &Self::Recoder, mixes: &[Combination], payloads: &mut [&mut [u8]]);
        fn encode_chunk(chunk: &Bytes, shape: Shape, mixes: &[Combination], payloads: &mut [&mut [u8]]);
        fn decode(rows: &[Self::Verified], shape: Shape) -> Result<Bytes, Undecodable>;
        fn make_parity(geometry: Geometry, sources: &[Share]) -> Vec<Bytes>;
        fn restore(header: &SignedHeader, held: &[Option<Share>]) -> Option<Vec<(usize, Share)>>;
        fn systematic(chunk: &Bytes, shape: Shape) -> Vec<Self::Piece>;
    }
}

impl LabBackend for Spy {
    const PAYLOADS: bool = true;

    delegate! {
        fn block(plan: &BlockPlan, seed: u64) -> Bytes;
        fn encode(chunk: &Bytes, shape: Shape, count: usize, rng: &mut impl Rng) -> Vec<Self::Piece>;
        fn write(piece: &Self::Piece, format: Format, bits: u8, out: &mut Vec<u8>);
        fn shift(bytes: &mut [u8], width: usize, error: i16);
        fn scale(payload: &mut [u8], width: usize, factor: i16);
        fn forge(bytes: &mut [u8], trapdoor_seed: &[u8; 32], width: usize);
    }
}
