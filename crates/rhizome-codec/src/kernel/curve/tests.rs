//! The lanes of each kernel against dalek and against plain big integers.

use crypto_bigint::{NonZero, U256};
use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT as BASE;
use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::coordinate::{Coordinate, Triple};
use super::edwards::Point;
use super::lanes::{Lanes, MAX_LANES as LANES};
use super::*;
use crate::{MAX_WIDTH, field};

const P: NonZero<U256> = NonZero::<U256>::new_unwrap(U256::from_be_hex(
    "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed",
));

/// RFC 9496, appendix A.2.
const BAD_ENCODINGS: [&str; 29] = [
    // Not canonical.
    "00ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
    "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "f3ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    // Negative.
    "0100000000000000000000000000000000000000000000000000000000000000",
    "01ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "ed57ffd8c914fb201471d1c3d245ce3c746fcbe63a3679d51b6a516ebebe0e20",
    "c34c4e1826e5d403b78e246e88aa051c36ccf0aafebffe137d148a2bf9104562",
    "c940e5a4404157cfb1628b108db051a8d439e1a421394ec4ebccb9ec92a8ac78",
    "47cfc5497c53dc8e61c91d17fd626ffb1c49e2bca94eed052281b510b1117a24",
    "f1c6165d33367351b0da8f6e4511010c68174a03b6581212c71c0e1d026c3c72",
    "87260f7a2f12495118360f02c26a470f450dadf34a413d21042b43b9d93e1309",
    // x² is not a square.
    "26948d35ca62e643e26a83177332e6b6afeb9d08e4268b650f1f5bbd8d81d371",
    "4eac077a713c57b4f4397629a4145982c661f48044dd3f96427d40b147d9742f",
    "de6a7b00deadc788eb6b6c8d20c0ae96c2f2019078fa604fee5b87d6e989ad7b",
    "bcab477be20861e01e4a0e295284146a510150d9817763caf1a6f4b422d67042",
    "2a292df7e32cababbd9de088d1d1abec9fc0440f637ed2fba145094dc14bea08",
    "f4a9e534fc0d216c44b218fa0c42d99635a0127ee2e53c712f70609649fdff22",
    "8268436f8c4126196cf64b3c7ddbda90746a378625f9813dd9b8457077256731",
    "2810e5cbc2cc4d4eece54f61c6f69758e289aa7ab440b3cbeaa21995c2f4232b",
    // x y is negative.
    "3eb858e78f5a7254d8c9731174a94f76755fd3941c0ac93735c07ba14579630e",
    "a45fdc55c76448c049a1ab33f17023edfb2be3581e9c7aade8a6125215e04220",
    "d483fe813c6ba647ebbfd3ec41adca1c6130c2beeee9d9bf065c8d151c5f396e",
    "8a2e1d30050198c65a54483123960ccc38aef6848e1ec8f5f780e8523769ba32",
    "32888462f8b486c68ad7dd9610be5192bbeaf3b443951ac1a8118419d9fa097b",
    "227142501b9d4355ccba290404bde41575b037693cef1f438c47f8fbf35d1165",
    "5c37cc491da847cfeb9281d407efc41e15144c876e0170b499a96a22ed31e01e",
    "445425117cb8c90edcbc7c1cc0e74f747f2c1efa5630a967c64f287792a48a4b",
    // y is zero.
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn with_each_kernel(test: fn(&mut StdRng)) {
    for kernel in Kernel::available().filter(|&kernel| kernel != Kernel::PORTABLE) {
        kernel.select();
        test(&mut StdRng::seed_from_u64(1));
    }
}

fn tables(points: &Points) -> Generators {
    Generators::new(points).expect("a kernel with lanes")
}

fn sums_of(points: &Points) -> Commitments {
    Commitments::new(points).expect("a kernel with lanes")
}

fn random_scalar(rng: &mut StdRng) -> Scalar {
    Scalar::from_bytes_mod_order(rng.random())
}

fn decoded(points: &[RistrettoPoint]) -> Points {
    let encoded: Vec<_> = points.iter().map(|point| point.compress().to_bytes()).collect();
    Points::decode(&encoded).expect("dalek's own encodings")
}

/// Mostly random, with the identity, repeats and negations among them.
fn awkward_points(count: usize, rng: &mut StdRng) -> Vec<RistrettoPoint> {
    let common = RistrettoPoint::mul_base(&random_scalar(rng));
    let point = |_| match rng.random_range(0..10) {
        0 => RistrettoPoint::identity(),
        1 => common,
        2 => -common,
        _ => RistrettoPoint::mul_base(&random_scalar(rng)),
    };
    (0..count).map(point).collect()
}

fn times(multiplier: i128, point: &RistrettoPoint) -> RistrettoPoint {
    Scalar::from(multiplier.unsigned_abs()) * if multiplier < 0 { -point } else { *point }
}

#[test]
fn coordinates_match_big_integers_up_to_the_limb_bound() {
    fn test<V: Lanes>(rng: &mut StdRng) {
        const FULL: u64 = (1 << 51) - 1;
        const BOUND: u64 = FULL + (1 << 18);
        let mut number = || {
            let edges = [0, 1, FULL - 19, FULL - 18, FULL - 17, FULL, FULL + 1, BOUND];
            let limbs = match rng.random_range(0..4) {
                0 => [(); 5].map(|()| rng.random_range(0..=BOUND)),
                1 => [(); 5].map(|()| edges[rng.random_range(0..8)]),
                2 => [edges[rng.random_range(0..8)], FULL, FULL, FULL, FULL],
                _ => [edges[rng.random_range(0..8)]; 5],
            };
            let shifted = |sum: U256, &limb| sum.shl(51).wrapping_add(&U256::from_u64(limb));
            (Coordinate::<V>::constant(limbs), limbs.iter().rev().fold(U256::ZERO, shifted).rem(&P))
        };
        let check = |ours: Coordinate<V>, expected: U256| {
            let (read, is_canonical) =
                Coordinate::from_bytes(&[expected.to_le_bytes().into(); LANES]);
            assert_eq!(is_canonical & ours.equals(read), V::ALL, "{expected}");
            assert_eq!(ours.equals(read.add(Coordinate::one())), 0);
            assert_eq!(ours.is_negative() != 0, expected.bit_vartime(0));
        };
        for round in 0..20_000 {
            let ((a, big_a), (b, big_b)) = (number(), number());
            check(a, big_a);
            check(a.add(b), big_a.add_mod(&big_b, &P));
            check(a.sub(b), big_a.sub_mod(&big_b, &P));
            check(a.mul(b), big_a.mul_mod(&big_b, &P));
            check(a.square(), big_a.mul_mod(&big_a, &P));
            let (ab, bb) = (big_a.mul_mod(&big_b, &P), big_b.mul_mod(&big_b, &P));
            check(a.wide_mul(b).add(b.wide_square()), ab.add_mod(&bb, &P));
            check(a.wide_mul(b).sub(b.wide_square()), ab.sub_mod(&bb, &P));
            check(Coordinate::zero().wide().sub(a.wide_mul(b)), ab.neg_mod(&P));
            check(a.twice().sub(b.wide_square()), big_a.double_mod(&P).sub_mod(&bb, &P));
            // Results must be fit to go in again.
            check(a.mul(b).sub(b.square()).sub(a.sub(b).mul(b)), U256::ZERO);
            if round % 20 == 0 {
                check(a.invert().mul(a), U256::from_u8((big_a != U256::ZERO).into()));
            }
        }
    }
    with_each_kernel(|rng| with_lanes!(V => test::<V>(rng)).expect("a kernel with lanes"));
}

#[test]
fn decoding_accepts_just_what_dalek_accepts_in_every_lane() {
    with_each_kernel(|rng| {
        let agrees = |bytes: [u8; 32], lane: usize| {
            let mut encoded = [BASE.compress().to_bytes(); LANES];
            encoded[lane % LANES] = bytes;
            let is_valid = CompressedRistretto(bytes).decompress().is_some();
            assert_eq!(Points::decode(&encoded).is_some(), is_valid, "{bytes:02x?}");
            is_valid
        };
        for hex in BAD_ENCODINGS {
            assert!(
                (0..LANES).all(|lane| !agrees(U256::from_le_hex(hex).to_le_bytes().into(), lane))
            );
        }
        for centre in [U256::ZERO, *P, U256::ONE.shl(255), U256::ONE.shl(204), U256::ONE.shl(51)] {
            for step in 0..80 {
                let near =
                    centre.wrapping_add(&U256::from_u8(step)).wrapping_sub(&U256::from_u8(40));
                agrees(near.to_le_bytes().into(), step.into());
            }
        }
        let valid = (0..10_000).filter(|&lane| agrees(rng.random(), lane)).count();
        assert!(valid > 500, "one string in 16 is valid");
    });
}

#[test]
fn the_fixed_side_matches_dalek_at_any_width() {
    with_each_kernel(|rng| {
        let power = |bits| (0..bits).fold(Scalar::ONE, |power, _| power + power);
        let mut edges = vec![Scalar::ZERO, -Scalar::ONE, -power(1)];
        for bits in [0, 1, 31, 32, 51, 52, 63, 64, 102, 103, 128, 154, 205, 224, 252] {
            edges.extend([power(bits), power(bits) - Scalar::ONE]);
        }
        for width in [1, 2, 7, 8, 9, 17, 42, 44, 45, MAX_WIDTH] {
            let points = awkward_points(width, rng);
            let generators = tables(&decoded(&points));
            for round in 0..3 * edges.len() {
                let len = if round % 2 == 0 { width } else { rng.random_range(1..=width) };
                let scalar = |_| match round / edges.len() {
                    0 => edges[round],
                    1 => edges[rng.random_range(0..edges.len())],
                    _ => random_scalar(rng),
                };
                let scalars: Vec<_> = (0..len).map(scalar).collect();
                let row: Vec<_> = scalars.iter().map(field::from_scalar).collect();
                let sum: RistrettoPoint = scalars.iter().zip(&points).map(|(s, p)| s * p).sum();
                for (claimed, holds) in [(sum, true), (sum + BASE, false), (-sum, sum == -sum)] {
                    let terms = [(&sums_of(&decoded(&[claimed])), &[1; GENERATION_PIECES])];
                    assert_eq!(generators.vartime_equals(&row, &terms, &[]), Some(holds));
                }
            }
        }
    });
}

#[test]
fn the_short_side_matches_dalek_at_any_length() {
    with_each_kernel(|rng| {
        for bits in 0..=95 {
            let (mut sum, mut generations) = (RistrettoPoint::identity(), Vec::new());
            for _ in 0..if bits % 16 == 0 { 20 } else { 2 } {
                let points = awkward_points(rng.random_range(1..=GENERATION_PIECES), rng);
                let most = (1_i128 << bits) - 1;
                let by = [(); GENERATION_PIECES].map(|()| {
                    [0, most, -most, rng.random_range(-most..=most)][rng.random_range(0..4)]
                });
                sum += by.iter().zip(&points).map(|(&by, p)| times(by, p)).sum::<RistrettoPoint>();
                generations.push((sums_of(&decoded(&points)), by));
            }
            let terms: Vec<_> = generations.iter().map(|(points, by)| (points, by)).collect();
            let generators = tables(&decoded(&[sum, BASE]));
            let one = field::from_integer(1);
            assert_eq!(generators.vartime_equals(&[one], &terms, &[]), Some(true), "{bits} bits");
            assert_eq!(
                generators.vartime_equals(&[one, one], &terms, &[]),
                Some(false),
                "{bits} bits"
            );
        }
    });
}

#[test]
fn pieces_one_by_one_match_dalek_beside_any_other_terms() {
    with_each_kernel(|rng| {
        for count in 0..60 {
            let generations = [(); 3].map(|()| awkward_points(rng.random_range(1..=32), rng));
            let lanes = generations.each_ref().map(|points| sums_of(&decoded(points)));
            let by = [(); GENERATION_PIECES].map(|()| i128::from(rng.random::<i64>() >> count));
            let terms = &[(&lanes[0], &by)][..count % 2];
            let products = by.iter().zip(&generations[0]).map(|(&by, point)| times(by, point));
            let mut sum: RistrettoPoint = products.filter(|_| !terms.is_empty()).sum();
            let mut pieces = Vec::new();
            for _ in 0..count {
                let (generation, mut values) = (rng.random_range(0..3), [0; GENERATION_PIECES]);
                let points = &generations[generation];
                for _ in 0..rng.random_range(0..30) >> rng.random_range(0..4) {
                    values[rng.random_range(0..points.len())] += rng.random_range(-2..=2);
                }
                let (sparse, any) =
                    (crate::weights::sparse(rng.random()), rng.random::<i64>() >> 2);
                let weight = [sparse, sparse, any, 0, 1, -1 << 62][rng.random_range(0..6)];
                let own =
                    values.iter().zip(points).map(|(&value, point)| times(value.into(), point));
                sum += times(weight.into(), &own.sum());
                pieces.push((&lanes[generation], Coefficients::from_array(values), weight));
            }
            let pieces = Vec::from_iter(pieces.iter().map(|(points, row, by)| (*points, row, *by)));
            let (generators, one) = (tables(&decoded(&[sum, BASE])), field::from_integer(1));
            assert_eq!(generators.vartime_equals(&[one], terms, &pieces), Some(true), "{count}");
            assert_eq!(generators.vartime_equals(&[one, one], terms, &pieces), Some(false));
        }
    });
}

#[test]
fn all_four_representatives_of_an_element_are_equal() {
    fn test<V: Lanes>(rng: &mut StdRng) {
        let (zero, one, i) = (
            Coordinate::<V>::zero(),
            Coordinate::one(),
            Coordinate::<V>::constant(edwards::ROOT_OF_MINUS_ONE),
        );
        assert_eq!(i.square().equals(zero.sub(one)), V::ALL);
        let points = decoded(&awkward_points(V::COUNT, rng));
        let [x, y, ..] = Point::<V>::gather(|lane| points.0.get(lane)).coordinates();
        // The point plus each of the points of order 1, 2 and 4.
        let (ix, iy) = (i.mul(x), i.mul(y));
        let coset = [(x, y), (zero.sub(x), zero.sub(y)), (iy, ix), (zero.sub(iy), zero.sub(ix))];
        let in_lane = |lane: usize, (other_x, other_y)| {
            let (x, y) = (x.replace(1 << lane, other_x), y.replace(1 << lane, other_y));
            Points(Triple::split([x, y, x.mul(y)]).map(Affine)[..V::COUNT].to_vec())
        };
        for (lane, left, right) in
            (0..16 * V::COUNT).map(|n| (n / 16, coset[n / 4 % 4], coset[n % 4]))
        {
            let generators = tables(&in_lane(lane, left));
            let small = [(); GENERATION_PIECES].map(|()| rng.random::<i16>());
            let (row, by) = (small.map(i64::from).map(field::from_integer), small.map(i128::from));
            let terms = [(&sums_of(&in_lane(lane, right)), &by)];
            assert_eq!(generators.vartime_equals(&row[..V::COUNT], &terms, &[]), Some(true));
            assert_eq!(generators.vartime_equals(&row[1..=V::COUNT], &terms, &[]), Some(false));
        }
    }
    with_each_kernel(|rng| with_lanes!(V => test::<V>(rng)).expect("a kernel with lanes"));
}

#[test]
fn a_sum_that_is_no_point_never_passes() {
    with_each_kernel(|_| {
        // A table entry of zeros leaves (0, 0), whose z is not zero until it is doubled.
        let origin = Affine(Triple::small(0, 0, 0));
        let cancels = with_lanes!(V => Point::<V>::gather(|_| Some(&origin)).lanes_cancel());
        assert_eq!(cancels, Some(false));
        // Doubling (0, 0), which is not on the curve, gives all zeros for ever.
        let broken = Points(vec![Affine(Triple::small(0, 0, 0))]);
        let terms = [(&sums_of(&broken), &[1 << 40; GENERATION_PIECES])];
        let generators = tables(&decoded(&[BASE]));
        assert_eq!(generators.vartime_equals(&[], &terms, &[]), Some(false));
        let pieces = [(terms[0].0, &Coefficients::unit(0), 1 << 40)];
        assert_eq!(generators.vartime_equals(&[], &[], &pieces), Some(false));
    });
}

#[test]
fn multiples_of_the_base_point_are_encoded_as_dalek_encodes_them() {
    with_each_kernel(|rng| {
        // Zero is what a piece of padding commits to. The powers put every digit in every window.
        let mut scalars = vec![Scalar::ZERO, -Scalar::ONE, Scalar::ZERO];
        let powers = std::iter::successors(Some(Scalar::ONE), |k| Some(k * Scalar::from(32_u8)));
        scalars.extend(powers.take(51).flat_map(|k| (1..32_u8).map(move |w| k * Scalar::from(w))));
        scalars.extend((0..500).map(|_| Scalar::from_bytes_mod_order(rng.random())));
        let table = with_lanes!(V => base::Table::new::<V>()).unwrap();
        let mut rest = scalars.as_slice();
        while !rest.is_empty() {
            let batch = rest.split_off(..rng.random_range(1..=32).min(rest.len())).unwrap();
            let expected = batch.iter().map(|k| (BASE * (k + k)).compress().to_bytes());
            let encoded = with_lanes!(V => table.encode_doubles::<V>(batch));
            assert_eq!(encoded, Some(expected.collect()));
        }
    });
}
