//! A run: the part of a burst that goes out in one system call, by UDP segmentation offload.

use rhizome_codec::{Combination, payload_len};
use rhizome_wire::wire::{Frame, PieceHead, piece_wire_bytes};

use crate::backend::Backend;
use crate::run_buffer;
use crate::transfer::assembly::{Assembly, Generation};

/// The most datagrams that Linux takes in one such call.
const MAX_DATAGRAMS: usize = 64;
/// The most bytes that the kernel takes in one call.
const MAX_BYTES: usize = 65_000;
/// The longest that one run may hold the uplink, in milliseconds.
const MAX_MS: u64 = 6;
/// How many bytes longer than usual a piece with wide coefficients may be.
const WIDE_COEFFICIENTS: usize = 16;

/// Splits a burst of `pieces` into even runs, and returns how many pieces the first has.
pub(super) fn length(pieces: usize, width: usize, bits_per_s: u64) -> usize {
    let room = MAX_BYTES.min((bits_per_s * MAX_MS / 8000) as usize);
    let most = (room / (piece_wire_bytes(width) + WIDE_COEFFICIENTS)).clamp(1, MAX_DATAGRAMS);
    pieces.div_ceil(pieces.div_ceil(most))
}

pub(super) fn manifest_frame<B: Backend>(
    block: &Assembly<B>,
    generation: usize,
) -> Option<Vec<u8>> {
    let manifest = block.generation(generation).manifest()?.bytes();
    let (height, tag) = (block.id().height, block.header().tag());
    Some(Frame::Manifest { height, tag, generation: generation as u16, manifest }.to_vec())
}

/// Writes the frames of a run. Every coefficient gets as many bits as the largest needs, because a
/// run's datagrams must be of one size. [Bare](super::Link::is_bare) frames end before their payloads.
pub(super) fn piece_frames<B: Backend>(
    head: PieceHead,
    state: &Generation<B>,
    drawn: &[Combination],
    is_bare: bool,
) -> Option<Vec<u8>> {
    let bits = drawn.iter().map(|piece| piece.coefficients.bits()).max()?;
    let shape = state.shape();
    let payload_at = head.encoded_len() + shape.format.coefficients_len(shape.pieces, bits);
    let write_front = |index: usize, out: &mut Vec<u8>| {
        let left = (drawn.len() - 1 - index) as u8;
        Frame::Piece(PieceHead { left, ..head }, &[]).write(out);
        shape.format.write_coefficients(&drawn[index].coefficients, shape.pieces, bits, out);
    };
    if is_bare {
        let mut fronts = Vec::with_capacity(drawn.len() * payload_at);
        (0..drawn.len()).for_each(|index| write_front(index, &mut fronts));
        return Some(fronts);
    }
    let frame_len = payload_at + payload_len(shape.width) - B::omitted_from_piece(shape);
    let (mut frames, mut front) =
        (run_buffer::take(drawn.len() * frame_len), Vec::with_capacity(payload_at));
    let mut payloads: [&mut [u8]; MAX_DATAGRAMS] = std::array::from_fn(|_| Default::default());
    for (index, frame) in frames.chunks_mut(frame_len).enumerate() {
        front.clear();
        write_front(index, &mut front);
        frame[..payload_at].copy_from_slice(&front);
        payloads[index] = &mut frame[payload_at..];
    }
    state.write_payloads(drawn, &mut payloads[..drawn.len()]);
    Some(frames)
}
