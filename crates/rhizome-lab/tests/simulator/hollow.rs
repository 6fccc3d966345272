//! The hollow backend must treat a polluted piece as the real one would.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rhizome_codec::{Coefficients, Combination, Rank};
use rhizome_lab::hostile::LabBackend;
use rhizome_lab::sim::{Hollow, HollowPiece};
use rhizome_mesh::backend::{Claim, Shape, Verdict};
use rhizome_mesh::{Backend, Ristretto};

type Checked = Hollow<true>;
type Unchecked = Hollow<false>;

const SHAPE: Shape =
    Shape { format: rhizome_codec::Format::Dense, pieces: 32, width: 42, bytes: 40_000 };
const CHUNK: Bytes = Bytes::from_static(b"four");

fn rng() -> StdRng {
    StdRng::seed_from_u64(1)
}

/// Independent pieces, enough to decode.
fn pieces() -> Vec<HollowPiece> {
    let mut rank = Rank::new(SHAPE.pieces);
    let mut pieces = Checked::encode(&CHUNK, SHAPE, 64, &mut rng());
    pieces.retain(|piece| rank.insert(Checked::coefficients(piece)));
    pieces
}

fn wire<B: LabBackend>(piece: &B::Piece) -> Vec<u8> {
    let mut bytes = Vec::new();
    B::write(piece, SHAPE.format, Coefficients::MAX_BITS, &mut bytes);
    bytes
}

fn pollute(piece: &mut HollowPiece, error: i64) {
    let mut bytes = wire::<Checked>(piece);
    let payload = bytes.last_chunk_mut().expect("a payload");
    *payload = (i64::from_le_bytes(*payload) + error).to_le_bytes();
    *piece = Checked::parse(&bytes, SHAPE).expect("a piece");
}

/// One letter for each verdict, with pieces dealt between two senders.
fn verdicts<const CHECKED: bool>(pieces: &[HollowPiece]) -> String {
    let manifest = Checked::commit(&(), &CHUNK, SHAPE);
    let commitments = &Checked::commitments(&manifest, SHAPE).expect("commitments");
    let claims = pieces.iter().zip([0, 1].into_iter().cycle());
    let claims = claims.map(|(&piece, sender)| Claim { sender, commitments, piece }).collect();
    let letter = |verdict| match verdict {
        Verdict::Valid(_) => 'v',
        Verdict::Invalid => 'I',
        Verdict::Dropped => 'd',
    };
    Hollow::<CHECKED>::verify(&(), claims, &mut rng()).into_iter().map(letter).collect()
}

/// How many of 400 mixes of some rows are valid.
fn valid_mixes(rows: Vec<HollowPiece>) -> usize {
    let mut rng = rng();
    let held = Vec::from_iter(rows.iter().map(Unchecked::row_coefficients).copied());
    let mixes = (0..400).filter_map(|_| Combination::draw(&held, &mut rng));
    let pieces = mixes.filter_map(|mix| {
        let (mut bytes, mut payload) = (Vec::new(), [0; size_of::<i64>()]);
        mix.coefficients.write(SHAPE.pieces, Coefficients::MAX_BITS, &mut bytes);
        Unchecked::recode(&rows, &[mix], &mut [&mut payload]);
        bytes.extend(payload);
        Checked::parse(&bytes, SHAPE)
    });
    pieces.filter(|piece| Checked::explained(&CHUNK, SHAPE, &[piece]) == [true]).count()
}

#[test]
fn mixes_of_honest_pieces_are_valid_and_a_full_set_decodes() {
    assert_eq!(valid_mixes(pieces()), 400);
    assert_eq!(Checked::decode(&pieces(), SHAPE).unwrap(), CHUNK);
}

#[test]
fn a_changed_payload_convicts_its_sender_alone() {
    let mut pieces = pieces();
    pollute(&mut pieces[3], 1);
    assert_eq!(verdicts::<true>(&pieces[..6]), "vdvIvd");
    assert_eq!(verdicts::<false>(&pieces[..6]), "vvvvvv");
}

#[test]
fn changed_coefficients_and_pieces_of_another_generation_are_invalid() {
    let mut bytes = wire::<Checked>(&pieces()[0]);
    bytes[1] ^= 2;
    let stranger = Checked::encode(&Bytes::from_static(b"five"), SHAPE, 1, &mut rng())[0];
    assert_eq!(verdicts::<true>(&[Checked::parse(&bytes, SHAPE).unwrap(), stranger]), "II");
}

#[test]
fn an_unchecked_error_spreads_to_every_mix_and_ruins_the_decode() {
    let mut rows = pieces();
    // The newest row takes part in every mix.
    pollute(&mut rows[SHAPE.pieces - 1], 1);
    assert_ne!(Unchecked::decode(&rows, SHAPE).unwrap(), CHUNK);
    assert_eq!(valid_mixes(rows), 0);
}

#[test]
fn opposite_errors_cancel_in_some_mixes_but_not_in_the_check() {
    let mut rows = pieces();
    pollute(&mut rows[SHAPE.pieces - 2], 7);
    pollute(&mut rows[SHAPE.pieces - 1], -7);
    assert_eq!(verdicts::<true>(&rows[SHAPE.pieces - 2..]), "II");
    assert!((50..350).contains(&valid_mixes(rows)));
}

#[test]
fn the_omitted_bytes_make_up_the_real_sizes() {
    let chunk = Bytes::from(vec![7; SHAPE.bytes]);
    let real = wire::<Ristretto>(&Ristretto::encode(&chunk, SHAPE, 1, &mut rng())[0]);
    assert_eq!(
        wire::<Checked>(&pieces()[0]).len() + Checked::omitted_from_piece(SHAPE),
        real.len()
    );

    let real = Ristretto::commit(&Ristretto::trapdoor(&[1; 32], SHAPE.width), &chunk, SHAPE);
    let hollow = Checked::commit(&(), &CHUNK, SHAPE);
    assert_eq!(hollow.len() + Checked::omitted_from_manifest(SHAPE), real.len());
}
