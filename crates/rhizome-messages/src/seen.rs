//! Tells a message's first copy from its later ones.

/// The highest number that has arrived, for each remainder modulo the length. A message is refused
/// only if it has arrived before, or one that is a whole number of lengths ahead of it has.
pub struct Seen(Box<[u32]>);

impl Seen {
    /// Has room for at least so many numbers in flight, counted from 0.
    pub fn new(in_flight: u32) -> Self {
        // A power of two, so that the remainders go on in order when the numbers wrap.
        let len = in_flight.next_power_of_two();
        Self((0..len).map(|remainder| remainder.wrapping_sub(len)).collect())
    }

    /// Returns whether the number is new.
    pub fn insert(&mut self, number: u32) -> bool {
        let highest = &mut self.0[number as usize % self.0.len()];
        let is_new = number.wrapping_sub(*highest).cast_signed() > 0;
        if is_new {
            *highest = number;
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_is_new_once_in_any_order_and_across_the_wrap() {
        let mut seen = Seen::new(6);
        for first in [0, 1 << 30, 2 << 30, 3 << 30, u32::MAX - 3, 4] {
            let numbers = || (0..8).rev().map(|step| first.wrapping_add(step));
            assert!(numbers().all(|number| seen.insert(number)));
            assert!(!numbers().any(|number| seen.insert(number)));
            assert!(!seen.insert(first.wrapping_sub(1)));
        }
    }
}
