//! The piece parser of each format. Two bytes pick the shape, and the rest is the piece.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rhizome_codec::{Combination, Format, Piece, Rank};

/// Whatever parses is written back to the same bytes, and is safe to rank and to recode.
pub fn check(input: &[u8]) {
    let &[pieces, width, ref bytes @ ..] = input else { return };
    for format in Format::ALL {
        check_in(format, bytes, pieces.into(), width.into());
    }
}

fn check_in(format: Format, bytes: &[u8], pieces: usize, width: usize) {
    let Ok(piece) = Piece::parse_in(format, bytes, pieces, width) else { return };

    let mut written = Vec::new();
    piece.write_in(format, bytes[0], &mut written);
    assert_eq!(written, bytes);

    let (row, mut rank) = (*piece.coefficients(), Rank::new(pieces));
    rank.insert(&row);
    let (rng, bits) = (&mut SmallRng::seed_from_u64(bytes.len() as u64), format.most_bits(pieces));
    let drawn = Combination::draw(&[row; 3], rng).expect("a parsed row is not zero");
    let sparse =
        [Combination::stair(&[row; 3], bits, rng), Combination::within(&[row; 3], bits, rng)];
    assert!(sparse.iter().all(|combination| combination.coefficients.bits() <= bits));
    for combination in sparse.into_iter().chain([drawn]) {
        assert!(!rank.insert(&combination.coefficients), "a multiple of a row is not new");
    }
}
