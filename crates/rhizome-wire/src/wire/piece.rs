//! The head of a piece's frame, in its long and its short form.
//!
//! The short form has no room for a height, so it carries a [`Mark`] of 20 bits. A receiver finds the height among the
//! few that it knows. Two of those may share a mark, as two blocks may share a height, and the binding then decides.

use bytes::{Buf, BufMut};
use rhizome_codec::Format;

use super::{Binding, Malformed, PIECE, SHORT_PIECE, take};
use crate::names::Height;

/// The bytes in which a short head has the height's mark, and below it the generation.
const PLACE_BYTES: usize = 4;
/// Enough for the generations of the largest block at an MTU of 1,500.
const GENERATION_BITS: u32 = 12;
const MARK_BITS: u32 = 8 * PLACE_BYTES as u32 - GENERATION_BITS;
/// A piece of a height that its receiver does not know is taken to lie no further than this below the newest.
const MOST_BEHIND: u64 = 1 << 16;
/// The flag of a short head's first byte for [`PieceHead::last_run`]. The bits below it are [`PieceHead::left`].
const LAST_RUN: u8 = 0x40;

/// What a short head says of its height.
///
/// Each *lap* of 2²⁰ heights has every mark once, and the first lap's heights are their own marks. The other laps
/// begin at scattered marks, so that a chain whose heights step by a power of two does not give all blocks one mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark(u64);

impl Mark {
    /// The mark of a height.
    pub fn of(height: Height) -> Mark {
        Mark(height.0.wrapping_add(Self::first_of(height.0 >> MARK_BITS)) % (1 << MARK_BITS))
    }

    /// The mark of a lap's first height, by Fibonacci hashing.
    fn first_of(lap: u64) -> u64 {
        lap.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - MARK_BITS)
    }

    /// The height of a lap that has this mark, if there is such a lap.
    fn in_lap(self, lap: u64) -> Option<Height> {
        let within = self.0.wrapping_sub(Self::first_of(lap)) % (1 << MARK_BITS);
        Some(Height(lap.checked_mul(1 << MARK_BITS)? | within))
    }

    /// The lowest height with this mark at or above `from`.
    pub fn first_from(self, from: Height) -> Option<Height> {
        let lap = from.0 >> MARK_BITS;
        self.in_lap(lap).filter(|&height| height >= from).or_else(|| self.in_lap(lap + 1))
    }

    /// The likeliest height with this mark at a node that knows none, and has got as far as `newest`.
    pub fn near(self, newest: Height) -> Height {
        let lap = newest.0 >> MARK_BITS;
        let around = (lap.saturating_sub(1)..=lap + 1).filter_map(|lap| self.in_lap(lap));
        let oldest = newest.0.saturating_sub(MOST_BEHIND);
        let likeliest =
            around.min_by_key(|height| (height.0 < oldest, height.0.abs_diff(newest.0)));
        likeliest.unwrap_or(newest)
    }
}

/// What a receiver needs in order to place a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PieceHead {
    /// The block's height. A short head that has been parsed has only the lowest height with the same [`Mark`].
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

    /// Whether the piece may be of a block at this height.
    pub fn may_be_at(self, height: Height) -> bool {
        height == self.height || self.is_short && Mark::of(height) == Mark::of(self.height)
    }

    /// The known heights that the piece [may be at](Self::may_be_at), lowest first. `known_from` gives the lowest known
    /// height at or above its argument, and is called about twice for each lap that has any.
    pub fn heights_among(
        self,
        known_from: impl Fn(Height) -> Option<Height> + Clone,
    ) -> impl Iterator<Item = Height> + Clone {
        let mut from = Some(if self.is_short { Height::ZERO } else { self.height });
        std::iter::from_fn(move || {
            loop {
                let known = known_from(from?)?;
                let is_found = self.may_be_at(known);
                let above = known.0.checked_add(1).map(Height).filter(|_| self.is_short);
                from = above.and_then(|above| Mark::of(self.height).first_from(above));
                if is_found {
                    return Some(known);
                }
            }
        })
    }

    /// The height's mark and the generation as one number, if the head is short.
    fn place(self) -> Option<u64> {
        let fits = self.left < LAST_RUN && self.generation >> GENERATION_BITS == 0;
        (self.is_short && fits)
            .then(|| Mark::of(self.height).0 << GENERATION_BITS | u64::from(self.generation))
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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const LAP: u64 = 1 << MARK_BITS;

    fn received(format: Format, height: u64) -> PieceHead {
        let mut bytes = Vec::new();
        PieceHead::new(format, Height(height), 3, [7; 6]).write(&mut bytes);
        PieceHead::parse(bytes[0], &mut &bytes[1..]).unwrap()
    }

    fn among(head: PieceHead, known: &BTreeSet<u64>) -> Vec<u64> {
        let known_from = |from: Height| known.range(from.0..).next().copied().map(Height);
        head.heights_among(known_from).map(|height| height.0).collect()
    }

    #[test]
    fn a_head_finds_exactly_the_known_heights_that_it_may_be_at() {
        let edges = [0, 9, LAP - 1, LAP, LAP + 9, 1 << 40, u64::MAX - LAP, u64::MAX];
        let alike = |height| Mark::of(Height(height)).first_from(Height(5 * LAP)).unwrap().0;
        let known = BTreeSet::from_iter(edges.into_iter().flat_map(|edge| [edge, alike(edge)]));
        for height in edges.into_iter().chain([1, 2 * LAP]) {
            let head = received(Format::Compact, height);
            let all = known.iter().copied().filter(|&other| head.may_be_at(Height(other)));
            assert_eq!(among(head, &known), Vec::from_iter(all));
            let exact = Vec::from_iter(known.get(&height).copied());
            assert_eq!(among(received(Format::Dense, height), &known), exact);
        }
        for height in edges {
            let found = among(received(Format::Compact, height), &known);
            assert!(found.contains(&height) && found.contains(&alike(height)), "{height}");
        }
    }

    #[test]
    fn an_unknown_height_beside_the_newest_is_found_across_the_ends_of_laps() {
        for newest in [100, LAP - 1, LAP, 77 * LAP - 50, 1 << 50, u64::MAX - 100] {
            for height in newest - 100..=newest + 100 {
                let mark = Mark::of(received(Format::Compact, height).height);
                assert_eq!(mark.near(Height(newest)), Height(height));
            }
        }
    }

    #[test]
    fn a_leap_of_any_length_is_seldom_taken_for_a_step_back() {
        let newest = Height(123 * LAP + 456_789);
        let leaps = (1..=1000).map(|leap| Mark::of(Height(newest.0 + leap * 1_000_003)));
        let behind = leaps.filter(|mark| mark.near(newest) < newest).count();
        assert!(behind < 100, "{behind}");
    }

    #[test]
    fn heights_that_step_by_a_power_of_two_get_marks_of_their_own() {
        for shift in 0..=56 {
            let marks =
                BTreeSet::from_iter((1..=128).map(|step| Mark::of(Height(step << shift)).0));
            assert!(marks.len() >= 127, "{} marks at a step of 2^{shift}", marks.len());
        }
    }
}
