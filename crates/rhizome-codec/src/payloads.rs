//! Doing to payloads what a [`Combination`] did to their coefficients.
//!
//! A sender makes pieces in runs. The rows are put into vector form once for a run, and each sum is
//! written where it is sealed from.

use std::cell::RefCell;

use crate::kernel::Lines;
use crate::packing::{Tail, carry, payload_len};
use crate::{Combination, GENERATION_PIECES};

/// So many pieces of a run are made together. Their sums and one strip of rows fit the nearest cache.
const AT_ONCE: usize = 24;

thread_local! {
    /// Kept between runs, so that it stays in the cache. It is 60 KB at an MTU of 1,500.
    static ROWS: RefCell<Lines> = RefCell::default();
}

/// Writes each combination of the rows to its place among the `payloads`. `load` must fill the
/// lines that have a bit in the mask that it is given.
pub(crate) fn write(
    width: usize,
    load: impl FnOnce(&mut Lines, u32),
    combinations: &[Combination],
    payloads: &mut [&mut [u8]],
) {
    assert!(
        payloads.len() == combinations.len()
            && payloads.iter().all(|payload| payload.len() == payload_len(width)),
        "each combination needs room for one payload"
    );
    assert!(combinations.iter().all(Combination::is_small), "a multiplier is from -4 to 4");
    ROWS.with_borrow_mut(|rows| {
        rows.extend_to(width);
        load(rows, rows_taken(combinations));
        let mut tails = [Tail::default(); AT_ONCE];
        for (some, payloads) in combinations.chunks(AT_ONCE).zip(payloads.chunks_mut(AT_ONCE)) {
            rows.write_combinations(some, width, payloads, &mut tails);
            for (payload, tail) in payloads.iter_mut().zip(&tails) {
                carry(payload, tail, width);
            }
        }
    });
}

/// A bit for each row that takes part in any of the combinations.
pub fn rows_taken(combinations: &[Combination]) -> u32 {
    let mut any = [0; GENERATION_PIECES];
    for combination in combinations {
        any.iter_mut().zip(combination.multipliers).for_each(|(any, by)| *any |= by);
    }
    any.iter().rev().fold(0, |mask, &by| mask << 1 | u32::from(by != 0))
}
