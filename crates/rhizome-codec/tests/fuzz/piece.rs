//! The piece parser. Two bytes pick the shape, and the rest is the piece.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rhizome_codec::{Combination, Piece, Rank};

/// Whatever parses is written back to the same bytes, and is safe to rank and to recode.
pub fn check(input: &[u8]) {
    let &[pieces, width, ref bytes @ ..] = input else { return };
    let Ok(piece) = Piece::parse(bytes, pieces.into(), width.into()) else { return };

    let mut written = Vec::new();
    piece.write(bytes[0], &mut written);
    assert_eq!(written, bytes);

    let (row, mut rank) = (*piece.coefficients(), Rank::new(pieces.into()));
    rank.insert(&row);
    let rng = &mut SmallRng::seed_from_u64(bytes.len() as u64);
    let combination = Combination::draw(&[row; 3], rng).expect("a parsed row is not zero");
    assert!(!rank.insert(&combination.coefficients), "a multiple of a row is not new");
}
