//! The compact format: its widths, its coefficients, and the combinations that keep those small.

use rand::RngExt;
use rhizome_codec::*;

use crate::{Generation, coefficients, rng};

const BITS: u8 = 3;

fn rank_of(pieces: usize, rows: impl IntoIterator<Item = Coefficients>) -> usize {
    let mut rank = Rank::new(pieces);
    rows.into_iter().filter(|row| rank.insert(row)).count()
}

/// The multipliers applied to the rows, without the arithmetic under test.
fn sum(rows: &[Coefficients], combination: &Combination) -> Coefficients {
    let terms = || rows.iter().zip(combination.multipliers);
    let column = |at: usize| terms().map(|(row, by)| row.as_array()[at] * by).sum();
    Coefficients::from_array(std::array::from_fn(column))
}

#[test]
fn the_width_is_the_greatest_that_fits_its_room() {
    for room in 45..9000 {
        let width = Format::Compact.width_for(room);
        assert!(12 + payload_len(width) <= room, "{room}");
        assert!(width == MAX_WIDTH || 12 + payload_len(width + 1) > room, "{room}");
    }
    assert_eq!(Format::Compact.width_for(43), 0);
    assert_eq!(Format::Compact.width_for(1500 - 28 - 24 - 11), 45);
}

#[test]
fn any_coefficients_that_fit_come_back_from_twelve_bytes() {
    let rng = &mut rng(1);
    for pieces in 1..=GENERATION_PIECES {
        let bits = Format::Compact.most_bits(pieces);
        let range = -(1 << (bits - 1))..1 << (bits - 1);
        let mut values = Vec::from_iter((0..pieces).map(|_| rng.random_range(range.clone())));
        values[0] = range.start;
        let (row, mut bytes) = (coefficients(&values), Vec::new());
        Format::Compact.write_coefficients(&row, pieces, row.bits(), &mut bytes);
        assert!(bytes.len() <= 12 && bytes.len() == Format::Compact.coefficients_len(pieces, 1));
        bytes.push(0xff);
        assert_eq!(Format::Compact.parse_coefficients(&bytes, pieces), Ok((row, &[0xff][..])));
    }
}

#[test]
fn short_zero_or_padded_coefficients_are_refused() {
    let parse = |bytes: &[u8]| Format::Compact.parse_coefficients(bytes, 31).map(|_| ());
    assert_eq!(parse(&[1; 11]), Err(ParseError::Length));
    assert_eq!(parse(&[0; 12]), Err(ParseError::ZeroVector));
    assert_eq!(parse(&[0x80; 12]), Err(ParseError::Padding));
}

#[test]
fn a_sources_dense_combinations_fit_the_format() {
    let rng = &mut rng(2);
    for pieces in (1..=GENERATION_PIECES).cycle().take(10_000) {
        let bits = Combination::of_source(pieces, rng).coefficients.bits();
        assert!(bits <= Format::Compact.most_bits(pieces), "{pieces}");
    }
}

#[test]
fn a_whole_ring_has_full_rank_and_no_two_are_alike() {
    let rng = &mut rng(3);
    assert_eq!(Combination::ring(1, rng).count(), 0);
    for pieces in (2..=GENERATION_PIECES).cycle().take(3000) {
        let ring = Vec::from_iter(Combination::ring(pieces, rng));
        assert!(ring.iter().all(|pair| pair.rows_combined() == 2));
        assert_eq!(rank_of(pieces, ring.iter().map(|pair| pair.coefficients)), pieces);
        assert!(pieces < 8 || Combination::ring(pieces, rng).ne(ring));
    }
}

#[test]
fn stairs_stay_independent_small_and_mixed_over_twelve_hops() {
    let rng = &mut rng(4);
    for _ in 0..100 {
        let (mut rows, mut rank) = (Vec::new(), Rank::new(32));
        let ring = Vec::from_iter(Combination::ring(32, rng)).into_iter().take(22);
        let dense = std::iter::repeat_with(|| Combination::of_source(32, rng));
        let drawn = ring.chain(dense).map(|piece| piece.coefficients);
        rows.extend(drawn.filter(|row| rank.insert(row)).take(30));
        for hop in 0..12 {
            let stair = |step| Combination::stair(&rows[..=step], BITS, rng);
            let stairs = Vec::from_iter((0..rows.len()).map(stair));
            assert!(stairs.iter().all(|stair| stair.coefficients == sum(&rows, stair)));
            let mixed = stairs.iter().filter(|stair| stair.rows_combined() == 2).count();
            assert!(hop > 2 || mixed >= 25, "{mixed} at hop {hop}");
            rows = stairs.iter().map(|stair| stair.coefficients).collect();
            assert!(rows.iter().all(|row| row.bits() <= BITS));
            assert_eq!(rank_of(32, rows.iter().copied()), 30);
        }
    }
}

#[test]
fn rows_that_fit_no_sum_are_still_all_sent() {
    let rng = &mut rng(5);
    let rows = [[3, 3, 3], [3, -3, 3], [3, 3, -3]].map(|row| coefficients(&row));
    let stairs = (0..3).map(|step| Combination::stair(&rows[..=step], BITS, rng).coefficients);
    assert!(stairs.eq(rows));
    let within = (0..40).map(|_| Combination::within(&rows, BITS, rng).coefficients);
    assert_eq!(rank_of(3, within), 3);
}

#[test]
fn combinations_within_the_bits_soon_span_their_rows() {
    let (rng, mut needed) = (&mut rng(6), 0);
    for _ in 0..100 {
        let rows =
            Vec::from_iter(Combination::ring(32, rng).take(20).map(|pair| pair.coefficients));
        let mut rank = Rank::new(32);
        while rank.rank() < rows.len() {
            let drawn = Combination::within(&rows, BITS, rng);
            assert!(drawn.coefficients == sum(&rows, &drawn) && drawn.coefficients.bits() <= BITS);
            rank.insert(&drawn.coefficients);
            needed += 1;
        }
    }
    assert!(needed < 2050, "{needed}");
}

#[test]
fn a_generation_of_45_elements_decodes_from_a_ring_with_losses() {
    let rng = &mut rng(7);
    for lost in [0, 1, 10, 31] {
        let (generation, mut rank) = (Generation::random(32, 45, rng), Rank::new(32));
        let ring = Vec::from_iter(Combination::ring(32, rng)).into_iter().skip(lost);
        let drawn = ring.chain(std::iter::repeat_with(|| Combination::of_source(32, rng)));
        let over_the_wire = |drawn: Combination| {
            let mut bytes = Vec::new();
            generation.piece(&drawn.coefficients).write_in(Format::Compact, BITS, &mut bytes);
            assert_eq!(bytes.len(), 1437);
            Piece::parse_in(Format::Compact, &bytes, 32, 45).unwrap()
        };
        let useful = drawn.filter(|drawn| rank.insert(&drawn.coefficients)).take(32);
        let pieces = Vec::from_iter(useful.map(over_the_wire));
        let rows = generation.verify_valid(pieces, rng);
        assert_eq!(decode(&rows, generation.bytes.len()).unwrap(), generation.bytes);
    }
}
