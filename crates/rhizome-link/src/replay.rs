//! Which packet numbers have been seen, as a ring of bits (after RFC 6479).

/// A packet may fall behind by all of the words but one: 80 ms of full-sized packets at 300 Mbit/s.
const WORDS: usize = 32;
/// In a [wide](ReplayWindow::widen) window that is 200 ms at 1,900 Mbit/s.
const WIDE_WORDS: usize = 512;

/// Tells fresh numbers from repeated ones, among the last two thousand or so.
pub struct ReplayWindow {
    /// One more than the highest number seen.
    end: u64,
    /// Their count is a power of two.
    bits: Box<[u64]>,
}

impl Default for ReplayWindow {
    fn default() -> ReplayWindow {
        ReplayWindow { end: 0, bits: Box::new([0; WORDS]) }
    }
}

impl ReplayWindow {
    /// How far a packet may fall behind.
    #[inline]
    pub(crate) fn reach(&self) -> u64 {
        (self.bits.len() as u64 - 1) * 64
    }

    /// Remembers more from now on. What is forgotten already counts as seen.
    pub(crate) fn widen(&mut self) {
        if self.bits.len() < WIDE_WORDS {
            let mut wide = ReplayWindow { end: self.end, bits: Box::new([u64::MAX; WIDE_WORDS]) };
            for word in self.start() / 64..self.end.div_ceil(64) {
                wide.bits[wide.word(word * 64)] = self.bits[self.word(word * 64)];
            }
            *self = wide;
        }
    }

    /// The lowest number that is still remembered.
    #[inline]
    pub(crate) fn start(&self) -> u64 {
        self.end.saturating_sub(self.reach())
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
        self.bits[self.word(number)] & bit(number) != 0
    }

    /// Call only once the packet has proved authentic.
    #[inline]
    pub fn insert(&mut self, number: u64) {
        if number >= self.end {
            for entered in (self.end.div_ceil(64)..=number / 64).take(self.bits.len()) {
                self.bits[self.word(entered * 64)] = 0;
            }
            self.end = number + 1;
        }
        self.bits[self.word(number)] |= bit(number);
    }

    #[inline]
    fn word(&self, number: u64) -> usize {
        (number / 64) as usize & (self.bits.len() - 1)
    }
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
            let expected = number + window.reach() >= window.end() && seen.insert(number);
            assert_eq!(window.unseen(number as u32), expected.then_some(number));
            if expected {
                window.insert(number);
            }
        }
        assert!(window.end() > 1 << 32);
    }

    #[test]
    fn a_window_that_is_widened_takes_older_packets_and_none_twice() {
        let mut window = ReplayWindow::default();
        (0..5001).step_by(2).for_each(|number| window.insert(number));
        window.widen();
        window.insert(20_000);
        assert!((0..5001).step_by(2).all(|number| window.unseen(number).is_none()));
        assert!((3101..20_000).step_by(2).all(|number| window.unseen(number).is_some()));
    }
}
