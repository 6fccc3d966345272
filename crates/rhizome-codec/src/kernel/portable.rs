//! The kernel for any processor, and the model for the others: one lane at a time, in `u128`.

use std::ops::Range;

use super::limbs::{
    Factors, LANES, LIMB_BITS, LIMB_MASK, Limbs, Lines, ORDER, ORDER_NEGATED_INVERSE, Vector,
    Weights,
};
use crate::field;

pub(super) fn combine(
    factors: &Factors,
    terms: Range<usize>,
    lines: &mut Lines,
    line: usize,
    positions: Range<usize>,
) {
    for position in positions {
        let sum =
            inner_product(terms.clone().map(|term| (factors.get(term), lines.get(term, position))));
        lines.set(line, position, sum);
    }
}

pub(super) fn transform(
    scale: Limbs,
    weights: &[Weights],
    from: &Lines,
    terms: usize,
    width: usize,
    take: &mut dyn FnMut(usize, &[Vector]),
) {
    let short = |value| Limbs([value, 0, 0, 0, 0]);
    let mut sums = vec![Vector::default(); weights.len()];
    for position in 0..width {
        let both = |term| {
            let value = from.get(term, position);
            [value, Limbs::from_element(&field::negate(&value.to_element()))]
        };
        let values: Vec<_> = (0..terms).map(both).collect();
        for (sum, weights) in sums.iter_mut().zip(weights) {
            let products = weights.iter().zip(&values).map(|(&weight, both)| {
                (short(weight.unsigned_abs()), both[usize::from(weight < 0)])
            });
            sum.set(position % LANES, inner_product([(scale, inner_product(products))]));
        }
        if position % LANES == LANES - 1 || position == width - 1 {
            take(position / LANES, &sums);
        }
    }
}

pub(super) fn multiply(product: &mut Factors, by: &Factors, places: Range<usize>) {
    for place in places {
        product.set(place, inner_product([(product.get(place), by.get(place))]));
    }
}

/// `Σ a · b / R`, in constant time. Each term adds less than ℓ/63 to a result that starts below ℓ.
#[inline(always)]
pub(crate) fn inner_product(terms: impl IntoIterator<Item = (Limbs, Limbs)>) -> Limbs {
    let product = |a: u64, b: u64| u128::from(a) * u128::from(b);
    let mut columns = [0_u128; 10];
    for (Limbs(left), Limbs(right)) in terms {
        unroll!(i in limbs {
            unroll!(j in limbs {
                columns[i + j] += product(left[i], right[j]);
            });
        });
    }
    // Add the multiple of ℓ that clears the low five limbs; the high five are then the quotient.
    unroll!(i in limbs {
        let multiple = (columns[i] as u64).wrapping_mul(ORDER_NEGATED_INVERSE) & LIMB_MASK;
        unroll!(j in limbs {
            columns[i + j] += product(multiple, ORDER[j]);
        });
        columns[i + 1] += columns[i] >> LIMB_BITS;
    });
    for i in 5..9 {
        columns[i + 1] += columns[i] >> LIMB_BITS;
    }
    Limbs(std::array::from_fn(|limb| columns[5 + limb] as u64 & LIMB_MASK))
}
