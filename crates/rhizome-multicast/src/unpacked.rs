//! A piece that another thread has read off the wire, so that the packet thread need not touch its payload.

use rhizome_codec::{Format, GENERATION_PIECES, prefetch};
use rhizome_link::Decrypted;
use rhizome_wire::wire::{Frame, is_piece};

use crate::backend::{Backend, Shape};

/// It was read as a piece of a full generation in the compact format, which nearly all are.
pub struct Unpacked<B: Backend> {
    width: usize,
    piece: B::Piece,
}

impl<B: Backend> Unpacked<B> {
    /// Reads the piece in a datagram that a keyring has decrypted, if there is one.
    pub fn of(datagram: &[u8], decrypted: Decrypted) -> Option<Self> {
        let frame = Some(decrypted.payload(datagram)?).filter(|frame| is_piece(frame))?;
        let Ok(Frame::Piece(_, bytes)) = Frame::parse(frame) else { return None };
        let (format, pieces) = (Format::Compact, GENERATION_PIECES);
        let width = format.width_for(bytes.len());
        let piece = B::parse(bytes, Shape { format, pieces, width, bytes: 0 })?;
        Some(Unpacked { width, piece })
    }

    /// Asks for the memory that the mesh will read.
    #[inline]
    pub fn prefetch(&self) {
        prefetch(std::slice::from_ref(B::coefficients(&self.piece)));
    }

    /// The piece, if its generation has the shape that was presumed.
    pub(crate) fn into_piece(self, shape: Shape) -> Option<B::Piece> {
        let presumed = (Format::Compact, GENERATION_PIECES, self.width);
        ((shape.format, shape.pieces, shape.width) == presumed).then_some(self.piece)
    }
}
