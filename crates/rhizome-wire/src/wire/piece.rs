//! The head of a piece's frame, in its long and its short form.

use bytes::{Buf, BufMut};
use rhizome_codec::Format;

use super::{Binding, Malformed, PIECE, SHORT_PIECE, take};
use crate::names::Height;

/// The bytes in which a short head has the height, and below it the generation.
const PLACE_BYTES: usize = 4;
/// Enough for the generations of the largest block at an MTU of 1,500.
const GENERATION_BITS: u32 = 12;
/// The flag of a short head's first byte for [`PieceHead::last_run`]. The bits below it are [`PieceHead::left`].
const LAST_RUN: u8 = 0x40;

/// What a receiver needs in order to place a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceHead {
    /// The block's height.
    pub height: Height,
    /// The generation that the piece is a combination of.
    pub generation: u16,
    /// Names the manifest against which the sender vouches for the piece.
    pub binding: Binding,
    /// How many more pieces of this generation follow back to back. Such a series is a *run*.
    pub left: u8,
    /// The sender has full rank, and sends nothing after this run until it hears of a shortfall.
    pub last_run: bool,
    /// The head takes its short form, if its fields fit that.
    pub is_short: bool,
}

impl PieceHead {
    /// The head that a sender gives a piece that is alone in its run, and not the last.
    pub fn new(format: Format, height: Height, generation: u16, binding: Binding) -> PieceHead {
        let is_short = format != Format::Dense;
        PieceHead { height, generation, binding, left: 0, last_run: false, is_short }
    }

    /// The bytes of the frame before the piece itself: 11 in the short form, and otherwise 12 to 19, as the height needs.
    pub fn encoded_len(self) -> usize {
        if self.place().is_some() {
            1 + PLACE_BYTES + size_of::<Binding>()
        } else {
            5 + self.height_bytes() + size_of::<Binding>()
        }
    }

    fn height_bytes(self) -> usize {
        1 + self.height.0.max(1).ilog2() as usize / 8
    }

    /// The height and the generation as one number, if the head is short.
    fn place(self) -> Option<u64> {
        let fits = self.left < LAST_RUN
            && self.generation >> GENERATION_BITS == 0
            && self.height.0 >> (8 * PLACE_BYTES as u32 - GENERATION_BITS) == 0;
        (self.is_short && fits)
            .then(|| self.height.0 << GENERATION_BITS | u64::from(self.generation))
    }

    /// Reads what follows the frame's `kind`.
    #[inline]
    pub(super) fn parse(kind: u8, rest: &mut &[u8]) -> Result<PieceHead, Malformed> {
        if kind == PIECE {
            let flags = rest.try_get_u8()?;
            return Ok(PieceHead {
                height: Height(rest.try_get_uint(usize::from(flags >> 1 & 7) + 1)?),
                generation: rest.try_get_u16()?,
                binding: take(rest)?,
                left: rest.try_get_u8()?,
                last_run: flags & 1 == 1,
                is_short: false,
            });
        }
        let place = rest.try_get_uint(PLACE_BYTES)?;
        Ok(PieceHead {
            height: Height(place >> GENERATION_BITS),
            generation: (place % (1 << GENERATION_BITS)) as u16,
            binding: take(rest)?,
            left: kind % LAST_RUN,
            last_run: kind & LAST_RUN != 0,
            is_short: true,
        })
    }

    /// Appends the head, with the frame's kind.
    #[inline]
    pub(super) fn write(self, out: &mut Vec<u8>) {
        if let Some(place) = self.place() {
            out.put_u8(SHORT_PIECE | if self.last_run { LAST_RUN } else { 0 } | self.left);
            out.put_uint(place, PLACE_BYTES);
            out.put_slice(&self.binding);
        } else {
            out.put_u8(PIECE);
            out.put_u8((self.height_bytes() as u8 - 1) << 1 | u8::from(self.last_run));
            out.put_uint(self.height.0, self.height_bytes());
            out.put_u16(self.generation);
            out.put_slice(&self.binding);
            out.put_u8(self.left);
        }
    }
}
