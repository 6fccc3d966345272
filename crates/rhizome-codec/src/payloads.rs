//! Doing to payloads what a [`Combination`] did to their coefficients.
//!
//! A sender makes pieces in runs. The rows are put into vector form once for a run, and each sum is
//! written where it is sealed from.

use std::cell::RefCell;

use crate::Combination;
use crate::kernel::Lines;
use crate::packing::{Tail, carry, payload_len};

/// So many pieces of a run are made together. Their sums and one strip of rows fit the nearest cache.
const AT_ONCE: usize = 24;

thread_local! {
    /// Kept between runs, so that it stays in the cache. It is 60 KB at an MTU of 1,500.
    static ROWS: RefCell<Lines> = RefCell::default();
}

/// Writes each combination of the rows that `load` fills in to its place among the `payloads`.
pub(crate) fn write(
    width: usize,
    load: impl FnOnce(&mut Lines),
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
        load(rows);
        let mut tails = [Tail::default(); AT_ONCE];
        for (some, payloads) in combinations.chunks(AT_ONCE).zip(payloads.chunks_mut(AT_ONCE)) {
            rows.write_combinations(some, width, payloads, &mut tails);
            for (payload, tail) in payloads.iter_mut().zip(&tails) {
                carry(payload, tail, width);
            }
        }
    });
}
