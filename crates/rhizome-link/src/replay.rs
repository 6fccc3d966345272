//! Which packet numbers have been seen, as a ring of bits (after RFC 6479).

const WORDS: u64 = 32;
/// How far a packet may fall behind: 80 ms of full-sized packets at 300 Mbit/s.
const REACH: u64 = (WORDS - 1) * 64;

/// Tells fresh numbers from repeated ones, among the last two thousand or so.
#[derive(Default)]
pub struct ReplayWindow {
    /// One more than the highest number seen.
    end: u64,
    bits: [u64; WORDS as usize],
}

impl ReplayWindow {
    /// The lowest number that is still remembered.
    #[inline]
    pub(crate) fn start(&self) -> u64 {
        self.end.saturating_sub(REACH)
    }

    #[inline]
    pub(crate) fn end(&self) -> u64 {
        self.end
    }

    /// The full number closest to the expected one that has these low bits, unless it was seen
    /// before or is too old to tell.
    #[inline]
    pub fn unseen(&self, low_bits: u32) -> Option<u64> {
        let ahead = low_bits.wrapping_sub(self.end as u32).cast_signed();
        let number = self.end.checked_add_signed(ahead.into())?;
        let fresh = number >= self.end || (number >= self.start() && !self.contains(number));
        fresh.then_some(number)
    }

    /// Meaningful only from `start` up to `end`.
    #[inline]
    pub(crate) fn contains(&self, number: u64) -> bool {
        self.bits[word(number)] & bit(number) != 0
    }

    /// Call only once the packet has proved authentic.
    #[inline]
    pub fn insert(&mut self, number: u64) {
        if number >= self.end {
            for entered in (self.end.div_ceil(64)..=number / 64).take(WORDS as usize) {
                self.bits[word(entered * 64)] = 0;
            }
            self.end = number + 1;
        }
        self.bits[word(number)] |= bit(number);
    }
}

#[inline]
fn word(number: u64) -> usize {
    (number / 64 % WORDS) as usize
}

#[inline]
fn bit(number: u64) -> u64 {
    1 << (number % 64)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn agrees_with_a_set_across_the_wrap_of_the_low_bits() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut window = ReplayWindow { end: (1 << 32) - 50_000, ..Default::default() };
        let mut seen = BTreeSet::new();
        for step in 0..200_000 {
            let ahead = if step % 500 == 0 { 5000 } else { 70 };
            let number = window.end() - 2500 + rng.random_range(0..2500 + ahead);
            let expected = number + REACH >= window.end() && seen.insert(number);
            assert_eq!(window.unseen(number as u32), expected.then_some(number));
            if expected {
                window.insert(number);
            }
        }
        assert!(window.end() > 1 << 32);
    }
}
