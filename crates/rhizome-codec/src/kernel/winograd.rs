//! What the vector kernels share of [`Kernel::transform`](super::Kernel::transform).
//!
//! Processors add faster than they multiply, so the kernels halve the multiplications by Winograd's
//! identity for an inner product:
//!
//! ```text
//! w y + w' y' = (w + y')(w' + y) − w w' − y y'
//! ```
//!
//! Here `w` and `w'` are the weights of two lines, and `y` and `y'` one limb of each. A multiplier has
//! its own range, so each weight has an offset added. The sum for a row of zero weights holds all
//! that depends on the lines alone: `y y'` and the offset's share. [`Row::constant`] takes off all
//! that depends on the weights alone.

use super::limbs::{LANES, LIMB_BITS, LINES, MAX_WEIGHT_BITS, ORDER, Vector, Weights};
use super::words::{Words, with_words};

/// A limb this wide leaves room to add a weight.
pub(super) const NARROW_BITS: u32 = MAX_WEIGHT_BITS + 1;
pub(super) const NARROW_MASK: u64 = (1 << NARROW_BITS) - 1;

/// The weights of one sum.
pub(super) struct Row<T> {
    /// With the offset, in the form in which the kernel multiplies.
    pub weights: [[T; 2]; LINES / 2],
    /// What to add to the six columns of the sum, which are 51 bits apart. They are then positive and
    /// below 2^61, and the last is below 2^55.
    pub constant: [u64; 6],
}

impl<T> Row<T> {
    /// Weights past the first `terms` count as zero.
    #[inline(always)]
    pub fn new(weights: &Weights, terms: usize, offset: i64, form: impl Fn(i64) -> T) -> Self {
        let weights: Weights =
            std::array::from_fn(|at| if at < terms { weights[at] } else { 0 } + offset);
        let mut excess = -i128::from(offset).pow(2) * (LINES / 2) as i128;
        for &[first, second] in weights.as_chunks().0 {
            excess += i128::from(first) * i128::from(second);
        }
        let (low, high) = (excess as u64 & NARROW_MASK, (excess >> NARROW_BITS) as u64);

        // A sum is within ±2^56 ℓ, so 2^57 ℓ makes it positive. Its columns are then within ±2^59, and
        // each borrows 2^60 from the next.
        let mut constant = [0_u64; 6];
        for (at, order) in narrow(ORDER).into_iter().enumerate() {
            constant[at] = constant[at].wrapping_add((1 << 60) - low);
            constant[at + 1] = (order << (57 - NARROW_BITS))
                .wrapping_sub(high)
                .wrapping_sub(1 << (60 - NARROW_BITS));
        }
        Self {
            weights: std::array::from_fn(|at| [form(weights[2 * at]), form(weights[2 * at + 1])]),
            constant,
        }
    }
}

/// Writes lines in narrow limbs, each with `bias` added.
pub(super) fn narrow_lines(from: &[Vector], to: &mut [Vector], bias: u64) {
    with_words!(W => for (Vector(from), Vector(to)) in from.iter().zip(to) {
        for lane in (0..LANES).step_by(W::COUNT) {
            let mut limbs = [W::splat(0); 5];
            unroll!(i in limbs { limbs[i] = W::load(&from[i][lane..]) });
            let limbs = narrow(limbs);
            unroll!(i in limbs { limbs[i].add(W::splat(bias)).store(&mut to[i][lane..]) });
        }
    });
}

/// For a number below 2^255.
#[inline(always)]
fn narrow<W: Words>(wide: [W; 5]) -> [W; 5] {
    let mask = W::splat(NARROW_MASK);
    let mut limbs = [wide[0].and(mask); 5];
    unroll!(i in [1, 2, 3, 4] {
        limbs[i] = wide[i - 1].right(LIMB_BITS - i as u32).add(wide[i].left(i as u32)).and(mask);
    });
    limbs
}
