//! Multiples of the base point by secret scalars, one in each lane, as a producer's commitments need.
//!
//! Nothing here branches on a scalar or reads from an address that depends on one: every entry of a
//! table is read, and masks pick from them.

use curve25519_dalek::{RistrettoPoint, Scalar};

use super::coordinate::{Coordinate, Triple};
use super::edwards::{Addend, Affine, Point, double_and_encode};
use super::lanes::{Lanes, MAX_LANES};
use crate::POINT_BYTES;
use crate::field::{self, Element};

/// A scalar `k` below 2^255 is read in 51 windows of five bits `wᵢ`. With the odd digits
/// `dᵢ = 2 wᵢ − 31`, from −31 to 31,
///
/// ```text
/// k B = (2^255 − 1) B/2 + Σ dᵢ 32^i B/2
/// ```
///
/// so a multiple takes one addition for each window and no doubling, and no digit is zero.
const WINDOW_BITS: usize = 5;
const WINDOWS: usize = 51;
const MAGNITUDES: usize = 1 << (WINDOW_BITS - 1);

/// The terms of that sum, in 104 KB.
pub(super) struct Table {
    offset: Affine,
    /// For each window, `1, 3, … 31` times `32^i B/2`, ready to be added.
    windows: Vec<[Triple; MAGNITUDES]>,
}

impl Table {
    pub(super) fn new<V: Lanes>() -> Self {
        let to_lanes = |points: &[RistrettoPoint]| {
            let encoded: Vec<_> = points.iter().map(|point| point.compress().to_bytes()).collect();
            Affine::decode::<V>(&encoded).expect("dalek's encodings are valid")
        };
        let half = RistrettoPoint::mul_base(&Scalar::from(2_u8).invert());
        let (mut power, mut windows) = (half, Vec::with_capacity(WINDOWS));
        for _ in 0..WINDOWS {
            let (twice, mut odd) = (power + power, [power; MAGNITUDES]);
            (1..MAGNITUDES).for_each(|index| odd[index] = odd[index - 1] + twice);
            power += odd[MAGNITUDES - 1];
            let mut entries = [Triple::small(0, 0, 0); MAGNITUDES];
            for (points, entries) in odd.chunks(V::COUNT).zip(entries.chunks_mut(V::COUNT)) {
                let points = to_lanes(points);
                let addend = Point::<V>::gather(|lane| points.get(lane)).addend();
                entries.copy_from_slice(&compiled_for!(V, Triple::split(addend))[..V::COUNT]);
            }
            windows.push(entries);
        }
        Self { offset: to_lanes(&[power - half])[0], windows }
    }

    /// The encoding of `2 k B` for each scalar `k`.
    pub(super) fn encode_doubles<V: Lanes>(&self, scalars: &[Scalar]) -> Vec<[u8; POINT_BYTES]> {
        let multiply = |group| compiled_for!(V, self.multiply::<V>(group));
        let mut encoded =
            double_and_encode(&Vec::from_iter(scalars.chunks(V::COUNT).map(multiply)));
        encoded.truncate(scalars.len());
        encoded
    }

    #[inline(always)]
    fn multiply<V: Lanes>(&self, scalars: &[Scalar]) -> Point<V> {
        let mut words = [[0; 4]; MAX_LANES];
        words.iter_mut().zip(scalars).for_each(|(words, k)| *words = field::from_scalar(k));
        let mut sum = Point::gather(|_| Some(&self.offset));
        for (index, entries) in self.windows.iter().enumerate() {
            let mut bits = [0; MAX_LANES];
            for (bits, k) in bits.iter_mut().zip(&words).take(V::COUNT) {
                *bits = window(k, index);
            }
            let bits = V::load(&bits);
            let minus = bits.and(V::splat(MAGNITUDES as u64)).equals(V::splat(0));
            // The digits ±(2 m + 1) are the windows 16 + m and 15 − m.
            let above = bits.sub(V::splat(MAGNITUDES as u64));
            let magnitude = above.replace(minus, V::splat(MAGNITUDES as u64 - 1).sub(bits));
            sum = sum.add_signed(&select(entries, magnitude), None, minus);
        }
        sum
    }
}

#[inline(always)]
fn window(k: &Element, index: usize) -> u64 {
    let (word, shift) = (index * WINDOW_BITS / 64, index * WINDOW_BITS % 64);
    let both = u128::from(k[word]) | u128::from(k.get(word + 1).copied().unwrap_or(0)) << 64;
    (both >> shift) as u64 % (1 << WINDOW_BITS)
}

#[inline(always)]
fn select<V: Lanes>(entries: &[Triple; MAGNITUDES], index: V) -> Addend<V> {
    let mut chosen = [Coordinate::zero(); 3];
    for (number, entry) in (0..).zip(entries) {
        let (lanes, entry) = (index.equals(V::splat(number)), entry.in_every_lane());
        unroll!(i in [0, 1, 2] { chosen[i] = chosen[i].replace(lanes, entry[i]) });
    }
    chosen
}
