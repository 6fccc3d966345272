//! Packing, rank and recoding: the part that needs no payload.

use rand::RngExt;

use super::*;

fn random_row(pieces: usize, bits: u8, density: f64, rng: &mut StdRng) -> Coefficients {
    let mut value = |_| (rng.random::<i16>() >> (16 - bits)) * i16::from(rng.random_bool(density));
    coefficients(&(0..pieces).map(&mut value).collect::<Vec<_>>())
}

#[test]
fn coefficients_round_trip_at_every_width_that_holds_them() {
    let rng = &mut rng(1);
    for (pieces, bits) in (1..=32).flat_map(|pieces| (1..=16).map(move |bits| (pieces, bits))) {
        let mut values = *random_row(pieces, bits, 1.0, rng).as_array();
        values[rng.random_range(0..pieces)] = i16::MIN >> (16 - bits);
        let row = Coefficients::from_array(values);
        assert_eq!(row.bits(), bits);
        for wider in bits..=16 {
            let mut bytes = Vec::new();
            row.write(pieces, wider, &mut bytes);
            assert_eq!(bytes.len(), Coefficients::encoded_len(pieces, wider));
            bytes.push(0xff);
            assert_eq!(Coefficients::parse(&bytes, pieces), Ok((row, &[0xff][..])));
        }
    }
}

/// Schoolbook elimination modulo the tracker's prime.
#[derive(Default)]
struct Model(Vec<(usize, [i64; 32])>);

impl Model {
    fn insert(&mut self, row: &Coefficients) -> bool {
        let mut row = row.as_array().map(|value| i64::from(value) % 8191);
        for &(pivot, known) in &self.0 {
            row = std::array::from_fn(|j| (row[j] * known[pivot] - known[j] * row[pivot]) % 8191);
        }
        row.iter().position(|&value| value != 0).map(|pivot| self.0.push((pivot, row))).is_some()
    }
}

#[test]
fn rank_agrees_with_schoolbook_elimination_on_every_kernel() {
    let rng = &mut rng(2);
    for kernel in Kernel::available() {
        kernel.select();
        for _ in 0..1000 {
            let pieces = rng.random_range(1..=48).min(32);
            let (bits, density) =
                (rng.random_range(1..=16), [0.05, 0.2, 1.0][rng.random_range(0..3)]);
            let (mut rank, mut model, mut rows) = (Rank::new(pieces), Model::default(), Vec::new());
            for _ in 0..100 {
                let dependent = Combination::draw(&rows, rng).filter(|_| rng.random_bool(0.4));
                let row = dependent.map_or_else(
                    || random_row(pieces, bits, density, rng),
                    |combination| combination.coefficients,
                );
                let innovative = rank.insert(&row);
                assert_eq!(innovative, model.insert(&row), "{kernel:?}");
                assert!(
                    !(innovative && dependent.is_some()),
                    "a combination of known rows was called new"
                );
                assert_eq!((rank.rank(), rank.is_full()), (model.0.len(), model.0.len() == pieces));
                rows.extend(innovative.then_some(row));
            }
        }
    }
}

#[test]
fn a_mix_is_exactly_the_sum_that_it_states_and_never_zero() {
    let rng = &mut rng(3);
    for kernel in Kernel::available() {
        kernel.select();
        for _ in 0..5000 {
            let (count, pieces, bits) =
                (rng.random_range(0..=32), rng.random_range(1..=32), rng.random_range(1..=16));
            let rows: Vec<_> = (0..count).map(|_| random_row(pieces, bits, 0.8, rng)).collect();
            let Some(combination) = Combination::draw(&rows, rng) else {
                assert!(
                    rows.iter().all(|row| *row == coefficients(&[])),
                    "there was something to send"
                );
                continue;
            };
            let term = |(row, &times): (&Coefficients, &i16), j: usize| {
                i32::from(row.as_array()[j]) * i32::from(times)
            };
            let sum = std::array::from_fn(|j| {
                rows.iter().zip(&combination.multipliers).map(|t| term(t, j)).sum()
            });
            assert_eq!(combination.coefficients.as_array().map(i32::from), sum);
            assert_ne!(sum, [0; 32]);
            assert!(combination.multipliers[count..].iter().all(|&times| times == 0));
        }
    }
}

#[test]
fn a_receiver_that_lacks_only_the_newest_row_gets_it_from_any_mix() {
    let rng = &mut rng(4);
    for _ in 0..100 {
        let (mut sender, mut receiver, mut rows) = (Rank::new(32), Rank::new(32), Vec::new());
        while !sender.is_full() {
            let row = Combination::of_source(32, rng).coefficients;
            if sender.insert(&row) {
                rows.push(row);
                assert!(receiver.insert(&Combination::draw(&rows, rng).unwrap().coefficients));
            }
        }
    }
}

/// With multipliers of −1, 0 and 1 alone, a third or more of these would fall short.
#[test]
fn a_few_mixes_of_a_few_rows_are_nearly_always_independent() {
    let rng = &mut rng(5);
    let units: Vec<_> = (0..3).map(Coefficients::unit).collect();
    for (count, from_source) in
        [(1, false), (2, false), (3, false), (1, true), (2, true), (5, true), (12, true)]
    {
        let mut combination = || {
            if from_source {
                Some(Combination::of_source(count, rng))
            } else {
                Combination::draw(&units[..count], rng)
            }
        };
        let falls_short = |_: &u32| {
            let mut rank = Rank::new(count);
            !(0..count).all(|_| rank.insert(&combination().unwrap().coefficients))
        };
        let short = (0..2000).filter(falls_short).count();
        assert!(short < 200, "{short} of 2,000 at rank {count}");
    }
}
