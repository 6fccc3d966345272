//! Sums of lines with small signed multipliers, by additions alone.

use super::bits;
use super::limbs::{LANES, LINES, Vector};
use super::numbers::Numbers;
use super::words::{Words, with_words};

/// The greatest magnitude of a multiplier.
pub(crate) const MAX_MULTIPLIER: u16 = 8;

/// The most numbers below ℓ in a sum that has not been reduced.
pub(crate) const MAX_SUM_SIZE: u32 = 512;

static ZERO: Vector = Vector([[0; LANES]; 5]);

/// A line and its sign, or no line.
#[derive(Clone, Copy)]
pub(super) struct Term {
    line: u8,
    /// All ones to subtract.
    flip: i8,
}

impl Term {
    pub(super) const NONE: Self = Self { line: u8::MAX, flip: 0 };

    #[inline(always)]
    pub(super) fn of(self, strip: &[Vector; LINES]) -> (&Vector, i8) {
        (strip.get(usize::from(self.line)).unwrap_or(&ZERO), self.flip)
    }
}

/// The lines to add and the lines to subtract, a bit for each. A line that is taken `n` times is in `n` pairs.
#[derive(Clone, Copy, Default)]
pub(super) struct Terms([[u32; 2]; MAX_MULTIPLIER as usize]);

impl Terms {
    /// Takes the multipliers that have a bit in `among`.
    #[inline(always)]
    pub(super) fn new(multipliers: &[i16; LINES], among: u32) -> Self {
        let mut terms = Self::default();
        for ([plus, minus], times) in terms.0.iter_mut().zip(0_i16..) {
            for (line, &multiplier) in multipliers.iter().enumerate() {
                *plus |= u32::from(multiplier > times) << line;
                *minus |= u32::from(multiplier < -times) << line;
            }
            (*plus, *minus) = (*plus & among, *minus & among);
            if *plus | *minus == 0 {
                break;
            }
        }
        terms
    }

    /// Takes one term out. [`sum`](Self::sum) adds two such without a branch on their signs, which
    /// the processor could not guess, and many sums have no more.
    #[inline(always)]
    pub(super) fn pop(&mut self) -> Term {
        let last = self.0.iter_mut().take_while(|pair| **pair != [0; 2]).last();
        let Some([plus, minus]) = last else { return Term::NONE };
        let line = (*plus | *minus).trailing_zeros();
        let flip = -((*minus >> line & 1) as i8);
        (*plus, *minus) = (*plus & !(1 << line), *minus & !(1 << line));
        Term { line: line as u8, flip }
    }

    /// The `first` two terms and these, not reduced. Entry `n` is for the lanes from `n · W::COUNT` on.
    #[inline(always)]
    pub(super) fn sum<W: Words>(
        &self,
        first: [(&Vector, i8); 2],
        strip: &[Vector; LINES],
    ) -> [Numbers<W>; LANES] {
        // A flipped limb is one less than its negation.
        let mut sums = [Numbers([W::splat(-(first[0].1 + first[1].1) as u64); 5]); LANES];
        macro_rules! take {
            ($vector:expr, |$sum:ident, $limb:ident| $new:expr) => {
                for (part, Numbers(sums)) in sums[..LANES / W::COUNT].iter_mut().enumerate() {
                    let Numbers(limbs) = Numbers::<W>::load($vector, part * W::COUNT);
                    unroll!(i in limbs {
                        let ($sum, $limb) = (sums[i], limbs[i]);
                        sums[i] = $new;
                    });
                }
            };
        }
        for (vector, flip) in first {
            take!(vector, |sum, limb| sum.add(limb.xor(W::splat(flip as u64))));
        }
        for &[plus, minus] in self.0.iter().take_while(|pair| **pair != [0; 2]) {
            for line in bits(plus) {
                take!(&strip[line], |sum, limb| sum.add(limb));
            }
            for line in bits(minus) {
                take!(&strip[line], |sum, limb| sum.sub(limb));
            }
        }
        sums
    }
}

/// One step of a substitution: `piece = ± line − Σ ± multiplier · piece`, with the same sign twice.
pub(crate) struct Step {
    piece: u8,
    /// Whether the result is left for a later step to reduce.
    is_lazy: bool,
    first: [Term; 2],
    others: Terms,
}

impl Step {
    /// Takes a `sign` of ±1, and the multipliers that have a bit in `among`.
    #[inline(always)]
    pub(crate) fn new(
        piece: usize,
        (line, sign): (usize, i16),
        multipliers: &[i16; LINES],
        among: u32,
        is_lazy: bool,
    ) -> Self {
        let mut others = Terms::new(&multipliers.map(|value| value.wrapping_mul(-sign)), among);
        let first = [Term { line: line as u8, flip: (sign >> 15) as i8 }, others.pop()];
        Self { piece: piece as u8, is_lazy, first, others }
    }
}

/// Makes the steps in the first `lanes` positions of a strip. Those that are not lazy give numbers below ℓ.
pub(crate) fn substitute(
    steps: &[Step],
    lines: &[Vector; LINES],
    pieces: &mut [Vector; LINES],
    lanes: usize,
) {
    with_words!(W => for step in steps {
        let sums = step.others.sum::<W>([step.first[0].of(lines), step.first[1].of(pieces)], pieces);
        let piece = &mut pieces[usize::from(step.piece) % LINES];
        unroll!(part in [0, 1, 2, 3, 4, 5, 6, 7] { if part * W::COUNT < lanes.min(LANES) {
            if step.is_lazy { sums[part] } else { sums[part].reduce() }.store(piece, part * W::COUNT);
        } });
    });
}

/// Copies the first `lanes` numbers of each vector to its place among the `pieces`, and brings them below ℓ.
pub(crate) fn place_reduced<'a>(
    vectors: impl Iterator<Item = (usize, &'a Vector)>,
    pieces: &mut [Vector; LINES],
    lanes: usize,
) {
    with_words!(W => for (piece, vector) in vectors {
        for lane in (0..lanes.min(LANES)).step_by(W::COUNT) {
            Numbers::<W>::load(vector, lane).below_order().store(&mut pieces[piece], lane);
        }
    });
}
