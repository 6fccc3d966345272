//! Doing to payloads what a [`Combination`] did to their coefficients.
//!
//! A sender makes pieces in runs. The rows are put into vector form once for a run.

use std::cell::RefCell;

use crate::combination::MAX_WEIGHT;
use crate::kernel::Lines;
use crate::packing::{pack, payload_len};
use crate::{Combination, ELEMENT_BYTES};

thread_local! {
    /// Kept between runs, so that it stays in the cache. It is 60 KB at an MTU of 1,500.
    static ROWS: RefCell<Lines> = RefCell::default();
    /// A run's sums, before they are packed.
    static SUMS: RefCell<Vec<u8>> = RefCell::default();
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
    let terms: Vec<_> = combinations.iter().map(Terms::new).collect();
    let terms: Vec<_> = terms.iter().map(Terms::lists).collect();
    SUMS.with_borrow_mut(|room| {
        let len = width * ELEMENT_BYTES;
        room.resize(room.len().max(combinations.len() * len), 0);
        let mut sums: Vec<_> = room.chunks_mut(len).take(combinations.len()).collect();
        ROWS.with_borrow_mut(|rows| {
            rows.extend_to(width);
            load(rows);
            rows.write_signed_sums(&terms, width, &mut sums);
        });
        sums.iter().zip(payloads).for_each(|(sum, payload)| pack(sum, payload));
    });
}

/// The rows to add and the rows to subtract, each listed once for each time that it is taken.
struct Terms {
    rows: [[u8; MAX_WEIGHT + 1]; 2],
    counts: [usize; 2],
}

impl Terms {
    fn new(combination: &Combination) -> Self {
        let mut terms = Self { rows: [[0; MAX_WEIGHT + 1]; 2], counts: [0; 2] };
        let most = combination.multipliers.iter().fold(0, |most, by| by.unsigned_abs().max(most));
        for times in 0..most as i16 {
            for (list, sign) in [1, -1].into_iter().enumerate() {
                // Every row is written, and counted only if it is taken: a branch would be a coin toss.
                let mut count = terms.counts[list];
                for (row, multiplier) in (0..).zip(combination.multipliers) {
                    terms.rows[list][count] = row;
                    count += usize::from(multiplier.wrapping_mul(sign) > times);
                }
                terms.counts[list] = count;
            }
        }
        terms
    }

    fn lists(&self) -> [&[u8]; 2] {
        [0, 1].map(|sign| &self.rows[sign][..self.counts[sign]])
    }
}
