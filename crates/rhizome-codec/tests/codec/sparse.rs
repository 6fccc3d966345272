//! Decoding and mixing rows that take few of the source pieces.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::*;

type Values = [i16; 32];

fn sign(rng: &mut StdRng) -> i16 {
    if rng.random() { 1 } else { -1 }
}

/// `± xᵤ ± xᵥ` along a random path.
fn path(pieces: usize, rng: &mut StdRng) -> Vec<Values> {
    let mut order = Vec::from_iter(0..pieces);
    order.shuffle(rng);
    let pair = |ends: &[usize]| {
        let mut values = [0; 32];
        ends.iter().for_each(|&end| values[end] = sign(rng));
        values
    };
    order.windows(2).map(pair).collect()
}

/// A row of about `taken` pieces, each up to `most` times.
fn scattered(pieces: usize, taken: usize, most: i16, rng: &mut StdRng) -> Values {
    let mut values = [0; 32];
    for _ in 0..taken {
        values[rng.random_range(0..pieces)] = sign(rng) * rng.random_range(1..=most);
    }
    values
}

/// The independent ones of the `rows`, and then dense rows up to full rank.
fn completed(rows: &[Values], pieces: usize, rng: &mut StdRng) -> Vec<Coefficients> {
    let (mut rank, mut rows) = (Rank::new(pieces), Vec::from(rows));
    rows.retain(|row| rank.insert(&coefficients(row)));
    let mut rows = Vec::from_iter(rows.into_iter().map(Coefficients::from_array));
    while !rank.is_full() {
        let dense = Combination::of_source(pieces, rng).coefficients;
        rows.extend(rank.insert(&dense).then_some(dense));
    }
    rows
}

fn assert_decodes(rows: &[Coefficients], width: usize, rng: &mut StdRng) {
    let len = rows.len() * (width * 63 / 2);
    let bytes = if rng.random() {
        random_bytes(len, rng)
    } else {
        vec![[0, 255][rng.random_range(0..2)]; len]
    };
    let generation = Generation::new(bytes, rows.len(), width);
    let held = generation.verify_valid(rows.iter().map(|row| generation.piece(row)), rng);
    for kernel in Kernel::available() {
        kernel.select();
        assert_eq!(decode(&held, len).as_ref(), Ok(&generation.bytes), "{kernel:?}, {rows:?}");
    }
}

#[test]
fn any_mix_of_singles_pairs_stairs_and_heavier_rows_decodes() {
    for seed in 0..400 {
        let rng = &mut rng(seed);
        let (pieces, width) =
            (rng.random_range(1..=48).min(32), [1, 4, 5, 9, 44, 45][seed as usize % 6]);
        let (mut rows, loss) = (path(pieces, rng), rng.random_range(0.0..1.0));
        rows.retain(|_| !rng.random_bool(loss));
        let (taken, most) = (rng.random_range(1..=40), [1, 1, 2, 7, 100][rng.random_range(0..5)]);
        for _ in 0..rng.random_range(0..32) {
            rows.push(scattered(pieces, rng.random_range(1..=taken), most, rng));
        }
        for _ in 0..rng.random_range(0..4) {
            rows.shuffle(rng);
            for row in (1..rows.len()).rev() {
                let (earlier, sign) = (rows[rng.random_range(0..row)], sign(rng));
                rows[row].iter_mut().zip(earlier).for_each(|(value, other)| *value += sign * other);
            }
        }
        assert_decodes(&completed(&rows, pieces, rng), width, rng);
    }
}

#[test]
fn chains_that_multiply_a_root_at_each_step_and_the_heaviest_rows_decode() {
    let rng = &mut rng(1);
    for (factor, last) in
        [1, -1, 2, -2, 8, 9].into_iter().flat_map(|by| [(by, 1), (by, -4), (by, 8), (by, 128)])
    {
        let mut rows = vec![[0; 32]; 32];
        for (at, row) in rows[..31].iter_mut().enumerate() {
            (row[at], row[at + 1]) = (factor, 1);
        }
        rows[31][1..].fill(last);
        assert_decodes(&completed(&rows, 32, rng), 5, rng);
    }
}

#[test]
fn a_cycle_of_pairs_is_singular() {
    let rng = &mut rng(2);
    let generation = Generation::random(4, 3, rng);
    let rows = [[1, 1, 0, 0], [0, 1, 1, 0], [1, 0, -1, 0], [0, 0, 1, 1]];
    let held = generation.verify_valid(rows.map(|row| generation.piece(&coefficients(&row))), rng);
    assert_eq!(decode(&held, 1), Err(DecodeError::Singular { redundant: vec![2] }));
}

#[test]
fn each_pair_of_a_path_counts_as_sparse_and_no_large_row_does() {
    let rng = &mut rng(3);
    for pairs in 0..32 {
        let mut rows = path(32, rng);
        rows.shuffle(rng);
        assert!(sparse_rows(&completed(&rows[..pairs], 32, rng)) >= pairs);
    }
    assert_eq!(sparse_rows(&Vec::from_iter((0..32).map(Coefficients::unit))), 32);
    assert_eq!(sparse_rows(&[coefficients(&[300, 1]), coefficients(&[1, -200])]), 0);
    assert_eq!(sparse_rows(&[]), 0);
}

#[test]
fn a_run_of_few_rows_takes_nothing_from_the_run_before() {
    let rng = &mut rng(4);
    let generations = [(); 2].map(|()| Generation::random(32, 45, rng));
    let recoders = generations.each_ref().map(|generation| {
        let mut recoder = Recoder::new();
        let rows = generation.verify_valid(generation.source.systematic(), rng);
        rows.into_iter().for_each(|row| recoder.push(row));
        recoder
    });
    for turn in 0..100 {
        let (generation, multipliers) = (&generations[turn % 2], scattered(32, 2, 4, rng));
        let run = [Combination { multipliers, coefficients: coefficients(&multipliers) }];
        let mut payload = vec![0; payload_len(45)];
        if rng.random() {
            Source::write_payloads(&generation.bytes, 32, 45, &run, &mut [&mut payload]);
        } else {
            recoders[turn % 2].write_payloads(&run, &mut [&mut payload]);
        }
        assert!(wire(&generation.piece(&run[0].coefficients)).ends_with(&payload));
    }
}
