//! Bytes in, the same bytes out.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::*;

/// The room for a piece in an IPv6 packet of that size.
fn width_at(mtu: usize) -> usize {
    rhizome_codec::Format::Dense.width_for(mtu - 48 - 24 - 19)
}

/// Sends a generation down a line of relays that lose 30 % of pieces and never decode.
fn relay(generation: &Generation, relays: usize, rng: &mut StdRng) -> Vec<u8> {
    let pieces = generation.source.pieces();
    let mut nodes = vec![(Rank::new(pieces), Recoder::new()); relays + 1];
    for _ in 0..50 * GENERATION_PIECES {
        for node in 0..nodes.len() {
            let sent = match node.checked_sub(1) {
                None => Some(generation.source.recode(rng)),
                Some(upstream) => nodes[upstream].1.recode(rng).map(|(piece, _)| piece),
            };
            let Some(sent) = sent.filter(|_| !rng.random_bool(0.3)) else { continue };
            let piece = generation.parse(&wire(&sent)).expect("an honest piece parses");
            assert_eq!(piece, sent);
            assert!(generation.source.matches(&piece));
            let (rank, held) = &mut nodes[node];
            if rank.insert(piece.coefficients()) {
                generation.verify_valid([piece], rng).into_iter().for_each(|row| held.push(row));
            }
        }
        if nodes[relays].0.is_full() {
            let bytes = decode(nodes[relays].1.rows(), generation.bytes.len()).expect("full rank");
            let (pieces, width) = (generation.source.pieces(), generation.source.width());
            assert_eq!(Source::from_bytes(&bytes, pieces, width), generation.source);
            return bytes;
        }
    }
    panic!("the receiver never reached full rank");
}

#[test]
fn a_generation_crosses_eight_lossy_relays_that_never_decode_on_every_kernel() {
    let rng = &mut rng(1);
    for kernel in Kernel::available() {
        kernel.select();
        for (pieces, mtu) in [(32, 1280), (32, 1500), (17, 1500), (3, 9000), (1, 1500)] {
            let generation = Generation::random(pieces, width_at(mtu), rng);
            assert_eq!(relay(&generation, 8, rng), generation.bytes, "{kernel:?}, {pieces} pieces");
        }
    }
}

#[test]
fn blocks_round_trip_at_every_boundary() {
    let rng = &mut rng(2);
    for width in [1, width_at(1280), WIDTH, width_at(9000)] {
        let piece = width * 63 / 2;
        for len in [1, piece - 1, piece, piece + 1, 32 * piece, 32 * piece + 1] {
            let (block, geometry) = (random_bytes(len, rng), Geometry::new(len, width).unwrap());
            let carry = |g| {
                let generation =
                    Generation::new(block[geometry.bytes(g)].to_vec(), geometry.pieces(g), width);
                relay(&generation, 0, rng)
            };
            let received: Vec<_> = (0..geometry.generations()).flat_map(carry).collect();
            assert_eq!(received, block, "{len} bytes at width {width}");
        }
    }
}

#[test]
fn all_zeros_and_all_ones_round_trip() {
    for byte in [0, 0xff] {
        let generation = Generation::new(vec![byte; 32 * 1323], 32, WIDTH);
        assert_eq!(relay(&generation, 2, &mut rng(3)), generation.bytes);
    }
}

#[test]
fn generations_tile_the_largest_block_at_every_mtu() {
    assert_eq!([1280, 1500, 9000].map(width_at), [35, 42, 276]);
    for mtu in [1280, 1500, 4000, 9000] {
        let width = width_at(mtu);
        assert!(48 + 24 + 19 + Piece::encoded_len(32, width, Coefficients::MAX_BITS) <= mtu);
        let geometry = Geometry::new(MAX_BLOCK_LEN, width).unwrap();
        let mut end = 0;
        for generation in 0..geometry.generations() {
            assert_eq!(geometry.bytes(generation).start, end);
            assert!((1..=32).contains(&geometry.pieces(generation)));
            end = geometry.bytes(generation).end;
        }
        assert_eq!(end, MAX_BLOCK_LEN);
        assert_eq!((geometry.pieces(geometry.generations()), geometry.pieces(usize::MAX)), (0, 0));
    }
}

#[test]
fn sparse_rows_in_any_order_and_the_largest_coefficients_decode_on_every_kernel() {
    let rng = &mut rng(4);
    let generation = Generation::random(32, 9, rng);
    for density in [0.0, 0.05, 0.3, 1.0] {
        let mut rank = Rank::new(32);
        let mut rows = Vec::new();
        while !rank.is_full() {
            let mut values = [i16::MIN, i16::MAX].repeat(16);
            values[1..].iter_mut().for_each(|value| *value *= i16::from(rng.random_bool(density)));
            values.shuffle(rng);
            let row = coefficients(&values);
            rows.extend(rank.insert(&row).then(|| generation.piece(&row)));
        }
        let rows = generation.verify_valid(rows, rng);
        for kernel in Kernel::available() {
            kernel.select();
            assert_eq!(
                decode(&rows, generation.bytes.len()).unwrap(),
                generation.bytes,
                "{kernel:?}"
            );
        }
    }
}

#[test]
fn a_narrower_trapdoor_is_a_prefix_and_wider_generators_check_its_pieces() {
    let wide = Trapdoor::from_seed(&[1; 32], MAX_WIDTH).generators();
    let rng = &mut rng(5);
    let mut generation = Generation::random(4, WIDTH, rng);
    assert!(wide.to_bytes().starts_with(&generation.generators.to_bytes()));
    assert!(
        !wide.to_bytes().starts_with(&Trapdoor::from_seed(&[2; 32], 1).generators().to_bytes())
    );
    generation.generators = wide;
    assert_eq!(relay(&generation, 0, rng), generation.bytes);
}

/// Stored blocks and rosters outlive a release, so none of this may change by accident.
#[test]
fn the_formats_are_stable() {
    let generation = Generation::new((0..=200).collect(), 3, 3);
    let mut bytes = generation.generators.to_bytes();
    bytes.extend(Trapdoor::from_seed(&[1; 32], 3).commit(&generation.source));
    bytes.extend(wire(&generation.piece(&coefficients(&[-5, 0, 3]))));
    assert_eq!(&bytes[6 * POINT_BYTES..][..3], [4, 0x0b, 0x03]);
    assert_eq!(
        blake3::hash(&bytes).to_hex().as_str(),
        "23ce83ade9da486b5a9a9dd97f40db94df1e34bd1d73a618cf13d99b1430263f"
    );
}
