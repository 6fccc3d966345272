//! Every kernel against curve25519-dalek, on random values and on those most likely to overflow.

use curve25519_dalek::Scalar;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::limbs::ORDER;
use super::*;
use crate::field::{self, Element};

type Form = fn(&Scalar) -> Limbs;

/// Values around zero, ℓ and every word and limb boundary.
fn extremes() -> Vec<Scalar> {
    let power = |bits| (0..bits).fold(Scalar::ONE, |value, _| value + value);
    [0, 26, 32, 51, 52, 64, 104, 125, 128, 156, 192, 204, 208, 251, 252]
        .into_iter()
        .flat_map(|bits| [power(bits) - Scalar::ONE, power(bits), -power(bits)])
        .collect()
}

/// Lists of `len` values: each extreme repeated, then extremes shuffled, then random ones.
fn cases(len: usize, rng: &mut StdRng) -> Vec<Vec<Scalar>> {
    let extremes = extremes();
    let mut cases: Vec<_> = extremes.iter().map(|&value| vec![value; len]).collect();
    for _ in 0..20 {
        cases.push((0..len).map(|_| extremes[rng.random_range(0..extremes.len())]).collect());
        cases.push((0..len).map(|_| Scalar::from_bytes_mod_order(rng.random())).collect());
    }
    cases
}

/// The value plus ℓ: the largest form that kernels must accept.
fn unreduced(value: &Scalar) -> Limbs {
    let (Limbs(limbs), mut carry) = (Limbs::from_scalar(value), 0);
    Limbs(std::array::from_fn(|limb| {
        let sum = limbs[limb] + ORDER[limb] + carry;
        carry = sum >> limbs::LIMB_BITS;
        sum & limbs::LIMB_MASK
    }))
}

fn factors(values: &[Scalar], form: Form) -> Factors {
    let mut factors = Factors::default();
    values.iter().enumerate().for_each(|(place, value)| factors.set(place, form(value)));
    factors
}

/// A random part of `0..len` for reduced numbers, and all of it for the largest.
fn forms(len: usize, rng: &mut StdRng) -> [(Form, Range<usize>); 2] {
    let start = rng.random_range(0..len);
    [(Limbs::from_scalar, start..rng.random_range(start + 1..=len)), (unreduced, 0..len)]
}

fn assert_is(actual: Limbs, expected: Scalar, kernel: Kernel) {
    assert_eq!(actual.to_element(), field::from_scalar(&expected), "{kernel:?}");
    assert_eq!(actual.is_zero(), expected == Scalar::ZERO, "{kernel:?}");
    let bound = unreduced(&-Scalar::ONE);
    assert!(actual.0.iter().rev().le(bound.0.iter().rev()), "{kernel:?} left 2ℓ or more");
}

fn r() -> Scalar {
    (0..260).fold(Scalar::ONE, |value, _| value + value)
}

fn elements(values: &[Scalar]) -> Vec<Element> {
    values.iter().map(field::from_scalar).collect()
}

#[test]
fn constants_are_what_they_say() {
    assert_eq!(Limbs::ONE.to_scalar(), r());
    assert_eq!(Limbs::MINUS_ONE.to_scalar(), -r());
    for value in [-1_i64 << 62, -1, 0, 1, 1 << 62] {
        let magnitude = Scalar::from(value.unsigned_abs());
        let expected = if value < 0 { -magnitude } else { magnitude };
        assert_eq!(field::from_integer(value), field::from_scalar(&expected));
    }
}

#[test]
fn inverses_of_integers_match_dalek() {
    let rng = &mut StdRng::seed_from_u64(10);
    let random = (0..2000).map(|_| rng.random::<i64>() >> rng.random_range(1..64));
    for value in random.chain([-1 << 62, -2, -1, 1, 2, 1 << 62]).filter(|&value| value != 0) {
        let scalar = field::to_scalar(&field::from_integer(value));
        assert_eq!(field::invert_integer(value) * scalar, Scalar::ONE, "{value}");
    }
}

#[test]
fn products_match_dalek() {
    let (rng, over_r) = (&mut StdRng::seed_from_u64(1), r().invert());
    let (lefts, rights) = (cases(LINES, rng), cases(LINES, rng));
    for (left, right) in lefts.iter().flat_map(|left| rights.iter().map(move |right| (left, right)))
    {
        let expected: Vec<_> = left.iter().zip(right).map(|(a, b)| a * b * over_r).collect();
        for (form, places) in forms(LINES, rng) {
            for kernel in Kernel::available() {
                let mut product = factors(left, form);
                kernel.multiply(&mut product, &factors(right, form), places.clone());
                places
                    .clone()
                    .for_each(|place| assert_is(product.get(place), expected[place], kernel));
            }
        }
    }
}

#[test]
fn sums_of_products_match_dalek() {
    const LEN: usize = 21;
    let (rng, over_r) = (&mut StdRng::seed_from_u64(2), r().invert());
    for terms in [0..1, 31..32, 5..12, 0..LINES] {
        for (scalars, values) in cases(LINES, rng).iter().zip(cases(LINES * LEN, rng)) {
            let expected = |position| {
                let products = terms.clone().map(|t| scalars[t] * values[t * LEN + position]);
                products.sum::<Scalar>() * over_r
            };
            for (form, positions) in forms(LEN, rng) {
                for kernel in Kernel::available() {
                    let (mut lines, line) = (Lines::default(), terms.start);
                    lines.extend_to(LEN);
                    for (index, value) in values.iter().enumerate() {
                        lines.set(index / LEN, index % LEN, form(value));
                    }
                    kernel.combine(
                        &factors(scalars, form),
                        terms.clone(),
                        &mut lines,
                        line,
                        positions.clone(),
                    );
                    for position in positions.clone() {
                        assert_is(lines.get(line, position), expected(position), kernel);
                    }
                }
            }
        }
    }
}

#[test]
fn transforms_match_dalek() {
    const LEN: usize = 13;
    const MOST: i64 = 1 << MAX_WEIGHT_BITS;
    let (rng, over_r) = (&mut StdRng::seed_from_u64(7), r().invert());
    for (values, terms) in cases(LINES * LEN, rng).iter().zip([LINES, 1, 7].into_iter().cycle()) {
        let random =
            std::array::from_fn(|_| rng.random_range(-MOST..=MOST) >> rng.random_range(0..50));
        let opposed = std::array::from_fn(|term| [MOST, -MOST][term % 2]);
        let weights =
            [[MOST; LINES], [MOST - 1; LINES], [-MOST; LINES], [0; LINES], opposed, random];
        let scale = values[rng.random_range(0..values.len())];
        let expected = |weights: &Weights, position: usize| {
            let weight = |t: usize| field::to_scalar(&field::from_integer(weights[t]));
            let sum: Scalar = (0..terms).map(|t| weight(t) * values[t * LEN + position]).sum();
            scale * sum * over_r * over_r
        };
        for (form, _) in forms(LEN, rng) {
            for kernel in Kernel::available() {
                let (mut from, mut to) = (Lines::default(), Lines::default());
                from.extend_to(LEN);
                to.extend_to(LEN);
                for (index, value) in values.iter().enumerate() {
                    from.set(index / LEN, index % LEN, form(value));
                }
                let take = &mut |strip, sums: &[Vector]| to.set_strip(strip, sums);
                kernel.transform(form(&scale), &weights, &from, terms, LEN, take);
                for (line, weights) in weights.iter().enumerate() {
                    (0..LEN)
                        .for_each(|at| assert_is(to.get(line, at), expected(weights, at), kernel));
                }
            }
        }
    }
}

#[test]
fn source_pieces_go_back_to_their_bytes_unless_any_element_has_a_bit_too_many() {
    let rng = &mut StdRng::seed_from_u64(9);
    for (width, kernel) in (1..=crate::MAX_WIDTH)
        .flat_map(|width| Kernel::available().map(move |kernel| (width, kernel)))
    {
        kernel.select();
        let bytes = Vec::from_iter(
            (0..2 * crate::geometry::piece_capacity(width)).map(|_| rng.random::<u8>()),
        );
        let mut lines = Lines::default();
        lines.extend_to(width);
        lines.load_source(&bytes, 0b11, width);
        // A decode leaves any numbers past the width.
        (width..width.next_multiple_of(8))
            .for_each(|at| lines.set(0, at, unreduced(&-Scalar::ONE)));
        let store = |lines: &Lines| {
            let mut out = vec![0xff; bytes.len()];
            let fits = |strip| store_source(&lines.strip(strip)[..2], strip, width, &mut out);
            (0..width.div_ceil(8)).all(fits).then_some(out)
        };
        assert_eq!(store(&lines).as_ref(), Some(&bytes), "width {width}, {kernel:?}");
        for at in 0..width {
            let (kept, has_nibble) = (lines.get(0, at), at < width / 2 * 2);
            lines.set(
                0,
                at,
                Limbs::from_element(&[0, 0, 0, 1 << if has_nibble { 60 } else { 56 }]),
            );
            assert_eq!(store(&lines), None, "element {at} of {width}, {kernel:?}");
            lines.set(0, at, kept);
        }
    }
}

#[test]
fn lines_give_back_their_elements_reduced() {
    let rng = &mut StdRng::seed_from_u64(8);
    for (values, kernel) in
        cases(21, rng).iter().flat_map(|v| Kernel::available().map(move |k| (v, k)))
    {
        kernel.select();
        let (mut lines, mut out) = (Lines::default(), vec![[0; 4]; values.len()]);
        lines.extend_to(values.len());
        lines.load(0, &elements(values));
        values.iter().enumerate().for_each(|(at, value)| lines.set(1, at, unreduced(value)));
        for line in [0, 1] {
            lines.store(line, &mut out);
            assert_eq!(out, elements(values), "{kernel:?}");
        }
    }
}

#[test]
fn the_widest_inner_product_matches_dalek() {
    let (rng, over_r) = (&mut StdRng::seed_from_u64(3), r().invert());
    for (left, right) in cases(crate::MAX_WIDTH, rng).iter().zip(cases(crate::MAX_WIDTH, rng)) {
        let pairs = || left.iter().zip(&right);
        let actual =
            inner_product(pairs().map(|(a, b)| (Limbs::from_scalar(a), Limbs::from_scalar(b))));
        assert_eq!(actual.to_scalar(), pairs().map(|(a, b)| a * b).sum::<Scalar>() * over_r);
    }
}

#[test]
fn signed_sums_match_dalek() {
    let rng = &mut StdRng::seed_from_u64(4);
    for (added, subtracted, width) in
        [(1, 0, 1), (0, 1, 6), (1, 1, 7), (32, 0, 13), (0, 32, 5), (15, 17, 42)]
    {
        for values in cases((added + subtracted) * width, rng) {
            let (plus, minus) = values.split_at(added * width);
            let column = |rows: &[Scalar], j| rows.chunks(width).map(|row| row[j]).sum::<Scalar>();
            let expected: Vec<_> = (0..width).map(|j| column(plus, j) - column(minus, j)).collect();
            let all = elements(&values);
            let mut combination = crate::Combination::of_source(1, rng);
            combination.multipliers[..added].fill(1);
            combination.multipliers[added..][..subtracted].fill(-1);
            for kernel in Kernel::available() {
                kernel.select();
                let (mut lines, mut sum) = (Lines::default(), vec![0; 32 * width]);
                lines.extend_to(width);
                all.chunks(width).enumerate().for_each(|(line, row)| lines.load(line, row));
                lines.write_combinations(
                    &[combination],
                    width,
                    &mut [&mut sum],
                    &mut [Default::default()],
                );
                assert!(
                    sum.into_iter().eq(expected.iter().flat_map(Scalar::to_bytes)),
                    "{kernel:?}"
                );
            }
        }
    }
}

#[test]
fn the_largest_sums_reduce_to_canonical_numbers() {
    let rng = &mut StdRng::seed_from_u64(11);
    for (values, kernel) in
        cases(LINES * LANES, rng).iter().flat_map(|v| Kernel::available().map(move |k| (v, k)))
    {
        kernel.select();
        let mut lines = Lines::default();
        lines.extend_to(LANES);
        elements(values).chunks(LANES).enumerate().for_each(|(line, row)| lines.load(line, row));
        let most = MAX_MULTIPLIER as i16;
        let random = std::array::from_fn(|_| rng.random_range(-most..=most));
        for (by, sign) in [[most; LINES], [-most; LINES], random].iter().zip([-1, 1, -1]) {
            // Piece 0 becomes a lazy sum of 249 numbers. Piece 1 takes that twice, and then one more.
            let mut twice = [0; LINES];
            twice[0] = 2;
            let steps =
                [Step::new(0, (0, sign), by, !1, true), Step::new(1, (1, -1), &twice, 1, false)];
            let mut pieces = lines.clone();
            substitute(&steps, lines.strip(0), pieces.strip_mut(0), LANES);
            for lane in 0..LANES {
                let term = |line: usize, by: i16| {
                    field::to_scalar(&field::from_integer(by.into())) * values[line * LANES + lane]
                };
                let others: Scalar = (1..LINES).map(|line| term(line, -sign * by[line])).sum();
                let lazy = term(0, sign) + others;
                let expected = Limbs::from_scalar(&(lazy + lazy - term(1, 1)));
                assert_eq!(pieces.get(1, lane).0, expected.0, "{kernel:?}");
            }
        }
    }
}

#[test]
fn weighted_sums_match_dalek() {
    const ROWS: usize = 512;
    const WIDTH: usize = 3;
    let (rng, most) = (&mut StdRng::seed_from_u64(5), (1_i64 << 61) / ROWS as i64 - 1);
    for values in cases(ROWS * WIDTH, rng) {
        let random =
            std::array::from_fn(|_| rng.random_range(-most..=most) >> rng.random_range(0..60));
        for weights in [[most; ROWS], [-most; ROWS], random] {
            let term = |(&weight, row): (&i64, &[Scalar]), j: usize| {
                Scalar::from(weight.unsigned_abs()) * if weight < 0 { -row[j] } else { row[j] }
            };
            let column = |j| weights.iter().zip(values.chunks(WIDTH)).map(|t| term(t, j)).sum();
            let expected: Vec<Scalar> = (0..WIDTH).map(column).collect();
            let all = elements(&values);
            let terms: Vec<_> = weights.into_iter().zip(all.chunks(WIDTH)).collect();
            for kernel in Kernel::available() {
                kernel.select();
                assert_eq!(weighted_sum(WIDTH, &terms), elements(&expected), "{kernel:?}");
            }
        }
    }
}

#[test]
fn a_weighted_sum_has_room_for_the_most_terms_and_pads_short_rows() {
    const TERMS: usize = 1 << 16;
    let full = [[u64::MAX, u64::MAX, u64::MAX, (1 << 60) - 1]; 3];
    for (kernel, weight) in Kernel::available().flat_map(|k| [(k, (1 << 40) - 1), (k, -1)]) {
        kernel.select();
        let times = field::to_scalar(&field::from_integer(weight * TERMS as i64));
        let sum = field::from_scalar(&(times * field::to_scalar(&full[0])));
        let terms = vec![(weight, &full[..]); TERMS];
        assert_eq!(weighted_sum(6, &terms), [[sum; 3], [[0; 4]; 3]].concat(), "{kernel:?}");
    }
}

#[test]
fn small_sums_match_weighted_ones() {
    const ROWS: usize = 32;
    const WIDTH: usize = 5;
    let rng = &mut StdRng::seed_from_u64(6);
    for values in cases(ROWS * WIDTH, rng) {
        for weights in [[i16::MAX; ROWS], [i16::MIN; ROWS], rng.random()] {
            let all = elements(&values);
            let terms = weights.map(i64::from).into_iter().zip(all.chunks(WIDTH));
            let expected = weighted_sum(WIDTH, &terms.collect::<Vec<_>>());
            for kernel in Kernel::available() {
                kernel.select();
                assert_eq!(field::small_sum(&weights, &all, WIDTH), expected);
            }
        }
    }
}

#[test]
fn elements_are_canonical_exactly_when_dalek_says_so() {
    for word in 0..4 {
        for change in [0, 1, u64::MAX, 1 << 63] {
            let mut words = field::ORDER;
            words[word] = words[word].wrapping_add(change);
            let expected = Scalar::from_canonical_bytes(field::to_bytes(&words)).is_some();
            assert_eq!(field::is_canonical(&words), bool::from(expected), "{words:x?}");
        }
    }
}
