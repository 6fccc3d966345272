//! What the lab needs of a backend: making blocks and pieces, and altering pieces as they are on the wire.

use bytes::Bytes;
use curve25519_dalek::Scalar;
use rand::Rng;
use rhizome_codec::{ELEMENT_BYTES, Format, Piece, Source, edit_payload, payload_len};
use rhizome_mesh::backend::Shape;
use rhizome_mesh::{Backend, Ristretto};

use crate::plan::BlockPlan;

/// A backend that the lab can run. A `payload` is all that follows a piece's coefficients.
pub trait LabBackend: Backend {
    /// Whether blocks and pieces carry their real bytes.
    const PAYLOADS: bool;

    /// The bytes that stand for a planned block.
    fn block(plan: &BlockPlan, seed: u64) -> Bytes;
    /// Fresh mixes of a chunk.
    fn encode(chunk: &Bytes, shape: Shape, count: usize, rng: &mut impl Rng) -> Vec<Self::Piece>;
    /// Appends a piece, with `bits` to a coefficient. Its length depends on nothing else.
    fn write(piece: &Self::Piece, format: Format, bits: u8, out: &mut Vec<u8>);
    /// Adds a small error to the piece that `bytes` ends in. Opposite errors cancel in a sum.
    fn shift(bytes: &mut [u8], width: usize, error: i16);
    /// Multiplies a payload, as a valid piece with so many times the coefficients would have it.
    fn scale(payload: &mut [u8], width: usize, factor: i16);
    /// Changes the piece that `bytes` ends in so that it still passes the check, which takes the
    /// producer's trapdoor.
    fn forge(bytes: &mut [u8], trapdoor_seed: &[u8; 32], width: usize);
}

impl LabBackend for Ristretto {
    const PAYLOADS: bool = true;

    fn block(plan: &BlockPlan, seed: u64) -> Bytes {
        plan.bytes(seed).into()
    }

    fn encode(chunk: &Bytes, shape: Shape, count: usize, rng: &mut impl Rng) -> Vec<Piece> {
        let source = Source::from_bytes(chunk, shape.pieces, shape.width);
        (0..count).map(|_| source.recode(rng)).collect()
    }

    fn write(piece: &Piece, format: Format, bits: u8, out: &mut Vec<u8>) {
        piece.write_in(format, bits, out);
    }

    fn shift(bytes: &mut [u8], width: usize, error: i16) {
        edit(bytes, width, |elements| {
            change(&mut elements[width - 1], |element| element + scalar(error))
        });
    }

    fn scale(payload: &mut [u8], width: usize, factor: i16) {
        edit(payload, width, |elements| {
            elements.iter_mut().for_each(|bytes| change(bytes, |element| element * scalar(factor)));
        });
    }

    /// With `G₀ = r₀B` and `G₁ = r₁B`, adding `(r₁, -r₀)` to two elements changes no commitment. The
    /// codec keeps the logarithms to itself, so they are derived again as a hostile producer would.
    fn forge(bytes: &mut [u8], trapdoor_seed: &[u8; 32], width: usize) {
        let mut hasher = blake3::Hasher::new_derive_key("rhizome trapdoor v1");
        let mut stream = hasher.update(trapdoor_seed).finalize_xof();
        let [r0, r1] = [(); 2].map(|()| {
            let mut wide = [0; 64];
            stream.fill(&mut wide);
            Scalar::from_bytes_mod_order_wide(&wide)
        });
        edit(bytes, width, |elements| {
            if let [first, second, ..] = elements {
                change(first, |element| element + r1);
                change(second, |element| element - r0);
            }
        });
    }
}

/// Edits the elements of the piece that `bytes` ends in.
fn edit(bytes: &mut [u8], width: usize, how: impl FnOnce(&mut [[u8; ELEMENT_BYTES]])) {
    let start = bytes.len() - payload_len(width);
    edit_payload(&mut bytes[start..], width, how);
}

fn change(bytes: &mut [u8; ELEMENT_BYTES], how: impl FnOnce(Scalar) -> Scalar) {
    *bytes = how(Scalar::from_bytes_mod_order(*bytes)).to_bytes();
}

fn scalar(value: i16) -> Scalar {
    let size = Scalar::from(value.unsigned_abs());
    if value < 0 { -size } else { size }
}
