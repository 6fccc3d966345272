//! Bad input gets a typed error.

use curve25519_dalek::ristretto::{CompressedRistretto, RistrettoPoint};

use super::*;

#[test]
fn impossible_geometries_are_refused() {
    assert_eq!(Geometry::new(0, WIDTH), Err(GeometryError::BlockLen(0)));
    assert_eq!(
        Geometry::new(MAX_BLOCK_LEN + 1, WIDTH),
        Err(GeometryError::BlockLen(MAX_BLOCK_LEN + 1))
    );
    assert_eq!(
        Geometry::new(1, rhizome_codec::Format::Dense.width_for(96)),
        Err(GeometryError::Width(0))
    );
    assert_eq!(Geometry::new(1, MAX_WIDTH + 1), Err(GeometryError::Width(MAX_WIDTH + 1)));
    for (pieces, width) in [(0, 1), (33, 1), (1, 0), (1, usize::MAX), (usize::MAX, 1)] {
        assert_eq!(Piece::parse(&[2; 34], pieces, width), Err(ParseError::Shape));
    }
}

#[test]
fn a_piece_cut_short_or_run_on_is_refused() {
    let generation = Generation::random(32, WIDTH, &mut rng(1));
    let mut bytes = wire(&generation.source.recode(&mut rng(1)));
    for len in 0..bytes.len() {
        assert_eq!(generation.parse(&bytes[..len]), Err(ParseError::Length));
    }
    bytes.push(0);
    assert_eq!(generation.parse(&bytes), Err(ParseError::Length));
}

#[test]
fn malformed_coefficients_are_refused() {
    assert_eq!(Coefficients::parse(&[0, 1], 1), Err(ParseError::CoefficientBits(0)));
    assert_eq!(Coefficients::parse(&[17, 1, 0, 0], 1), Err(ParseError::CoefficientBits(17)));
    assert_eq!(Coefficients::parse(&[2, 0b0100_0001], 3), Err(ParseError::Padding));
    assert_eq!(Coefficients::parse(&[2, 0], 3), Err(ParseError::ZeroVector));
}

#[test]
fn an_element_of_the_group_order_or_more_is_refused() {
    let piece = |element: [u8; 32]| Piece::parse(&[&[2, 1][..], &[0; 32], &element].concat(), 1, 2);
    let mut element = (-Scalar::ONE).to_bytes();
    assert!(piece(element).is_ok());
    element[0] += 1;
    assert_eq!(piece(element), Err(ParseError::NonCanonicalElement));
    assert_eq!(piece([0xff; 32]), Err(ParseError::NonCanonicalElement));
}

#[test]
fn invalid_points_and_impossible_counts_are_refused() {
    let good = Trapdoor::from_seed(&[1; 32], 1).generators().to_bytes();
    for (bytes, error) in [
        (Vec::new(), ParseError::Shape),
        (good.repeat(MAX_WIDTH + 1), ParseError::Shape),
        (good[1..].to_vec(), ParseError::Length),
        ([&good[..], &[0xff; 32]].concat(), ParseError::InvalidPoint),
        ([&good[..], &Scalar::ONE.to_bytes()].concat(), ParseError::InvalidPoint),
    ] {
        assert_eq!(Commitments::parse(&bytes).unwrap_err(), error);
        assert_eq!(Generators::parse(&bytes).unwrap_err(), error);
        assert!(!Generators::are_valid(&bytes));
    }
    assert_eq!(Commitments::parse(&good.repeat(33)).unwrap_err(), ParseError::Shape);
}

#[test]
fn rows_that_do_not_fit_together_do_not_decode() {
    let rng = &mut rng(2);
    let [first, narrower] = [4, 3].map(|width| {
        let generation = Generation::random(2, width, rng);
        generation
            .verify_valid([0, 1].map(|index| generation.piece(&Coefficients::unit(index))), rng)
    });
    assert_eq!(decode(&[], 1), Err(DecodeError::TooFewRows));
    assert_eq!(decode(&first[..1], 1), Err(DecodeError::TooFewRows));
    assert_eq!(decode(&first, 2 * 126 + 1), Err(DecodeError::Shape));
    assert_eq!(decode(&[first[0].clone(), narrower[1].clone()], 1), Err(DecodeError::Shape));
}

#[test]
fn every_dependent_row_is_named() {
    let rng = &mut rng(3);
    let generation = Generation::random(5, 3, rng);
    let rows = [&[0, 1, 2][..], &[0, -2, -4], &[7, 0, 0, 0, 1], &[7, 1, 2, 0, 1], &[0, 0, 0, 1]];
    let rows = generation.verify_valid(rows.map(|row| generation.piece(&coefficients(row))), rng);
    assert_eq!(decode(&rows, 1), Err(DecodeError::Singular { redundant: vec![1, 3] }));
}

/// Rows `(.., 2^14, −1, ..)` above a row of the base 2^14 digits of ℓ have the determinant ±ℓ.
#[test]
fn a_matrix_that_is_singular_only_in_the_field_is_reported_and_mended_by_one_more_row() {
    const PIECES: usize = 19;
    let rng = &mut rng(4);
    let generation = Generation::random(PIECES, 3, rng);
    let below_order = (-Scalar::ONE).to_bytes();
    let bit = |index: usize| {
        i16::from(below_order.get(index / 8).map_or(0, |byte| byte >> (index % 8) & 1))
    };
    let mut digits: [i16; PIECES] =
        std::array::from_fn(|digit| (0..14).map(|b| bit(14 * digit + b) << b).sum());
    digits[0] += 1;

    let step = |row| coefficients(&[vec![0; row], vec![1 << 14, -1]].concat());
    let mut rows: Vec<_> = (0..PIECES - 1).map(step).collect();
    rows.push(coefficients(&digits));
    let mut rank = Rank::new(PIECES);
    assert!(rows.iter().all(|row| rank.insert(row)), "the tracker sees full rank");

    let mut rows = generation.verify_valid(rows.iter().map(|row| generation.piece(row)), rng);
    for kernel in Kernel::available() {
        kernel.select();
        let singular = DecodeError::Singular { redundant: vec![PIECES - 1] };
        assert_eq!(decode(&rows, generation.bytes.len()), Err(singular));
    }
    rows.pop();
    rows.extend(generation.verify_valid([generation.source.recode(rng)], rng));
    assert_eq!(decode(&rows, generation.bytes.len()).unwrap(), generation.bytes);
}

#[test]
fn a_source_that_no_bytes_encode_to_does_not_decode() {
    let rng = &mut rng(5);
    let power = |bits| (0..bits).fold(Scalar::ONE, |value, _| value + value);
    // At width 3 a piece holds 94 bytes: three times 31, and the top bits of the first two elements.
    for (element, value, byte_len, expected) in [
        (0, power(251), 94, Ok(94)),
        (0, power(251), 93, Err(DecodeError::NotCanonical)),
        (1, power(0), 32, Ok(32)),
        (1, power(0), 31, Err(DecodeError::NotCanonical)),
        (1, power(252), 94, Err(DecodeError::NotCanonical)),
        (2, power(248), 94, Err(DecodeError::NotCanonical)),
    ] {
        let mut generation = Generation::new(vec![0], 1, 3);
        generation.rows[0][element] = value;
        let generator =
            CompressedRistretto(generation.generators.to_bytes().as_chunks().0[element]);
        let commitment: RistrettoPoint = generator.decompress().unwrap() * value;
        generation.commitments = Commitments::parse(commitment.compress().as_bytes()).unwrap();

        let piece = generation.piece(&coefficients(&[3]));
        let rows = generation.verify_valid([piece.clone()], rng);
        let decoded = decode(&rows, byte_len).map(|bytes| {
            assert!(Source::from_bytes(&bytes, 1, 3).matches(&piece));
            bytes.len()
        });
        assert_eq!(decoded, expected, "element {element}, {byte_len} bytes");
    }
}

#[test]
fn valid_pieces_too_large_to_mix_are_still_relayed() {
    let rng = &mut rng(6);
    let generation = Generation::random(8, 3, rng);
    // Any sum or difference of two of these overflows in one of its columns.
    let huge = |row: usize| {
        let sign = |column: usize| (row & column).count_ones().is_multiple_of(2);
        coefficients(&std::array::from_fn::<_, 8, _>(|column| {
            if sign(column) { i16::MAX } else { i16::MIN }
        }))
    };
    let mut relay = Recoder::new();
    let rows = generation.verify_valid((0..8).map(|row| generation.piece(&huge(row))), rng);
    rows.into_iter().for_each(|row| relay.push(row));

    let mut rank = Rank::new(8);
    let sent = (0..200).flat_map(|_| relay.recode(rng)).map(|(piece, _)| piece);
    let innovative: Vec<_> = sent.filter(|piece| rank.insert(piece.coefficients())).collect();
    let rows = generation.verify_valid(innovative, rng);
    assert_eq!(decode(&rows, generation.bytes.len()).unwrap(), generation.bytes);
}
