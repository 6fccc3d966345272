//! Parity generations: any of a block's generations stand in for any others.

use rand::RngExt;
use rand::seq::index::sample;

use super::*;

/// The commitments to 31 pieces, and a signature.
const MANIFEST_BYTES: usize = 31 * POINT_BYTES + 64;

/// A block's generations of both kinds.
struct Coded {
    geometry: Geometry,
    all: Vec<Share>,
}

impl Coded {
    /// A block of so many source generations, of which the last holds `last` bytes or is full.
    fn new(width: usize, sources: usize, last: usize, parity: usize, rng: &mut StdRng) -> Coded {
        let full = 31 * (width * 63 / 2);
        let block = random_bytes((sources - 1) * full + last.min(full), rng);
        let geometry = Geometry::new(block.len(), width).and_then(|it| it.with_parity(parity));
        let geometry = geometry.expect("a valid geometry");
        assert_eq!(geometry.sources(), sources);
        let share = |generation| {
            let note_len = [MANIFEST_BYTES, 0, 97][generation % 3];
            Share {
                chunk: block[geometry.bytes(generation)].into(),
                note: random_bytes(note_len, rng),
            }
        };
        let mut all: Vec<_> = (0..sources).map(share).collect();
        let parity = make_parity(geometry, &all).expect("sound sources");
        all.extend(parity.into_iter().map(|chunk| Share { chunk, note: Vec::new() }));
        Coded { geometry, all }
    }

    fn without(&self, lost: &[usize]) -> Vec<Option<Share>> {
        let kept = |(index, share): (_, &Share<_>)| (!lost.contains(&index)).then(|| share.clone());
        self.all.iter().enumerate().map(kept).collect()
    }

    #[track_caller]
    fn assert_restores(&self, lost: &[usize]) {
        let missing = (0..self.geometry.sources()).filter(|source| lost.contains(source));
        let expected = missing.map(|source| (source, self.all[source].clone())).collect();
        let restored = restore(self.geometry, &self.without(lost));
        assert!(restored == Ok(expected), "{:?} without {lost:?}", self.geometry);
    }

    /// A source generation as `docs/protocol.md` says that it is coded.
    fn shard(&self, source: usize) -> Vec<u8> {
        let Share { chunk, note } = &self.all[source];
        let mut shard = chunk.clone();
        shard.resize(self.geometry.chunk_len(0), 0);
        shard.extend((note.len() as u16).to_be_bytes().iter().chain(note));
        shard.resize(self.geometry.chunk_len(self.geometry.sources()), 0);
        shard
    }
}

#[test]
fn every_choice_of_as_many_generations_as_there_are_sources_gives_the_block() {
    let coded = Coded::new(35, 14, 5000, 3, &mut rng(1));
    let lost = (0..1_u32 << 17).filter(|set| set.count_ones() <= 3);
    for set in lost {
        coded.assert_restores(&(0..17).filter(|bit| set >> bit & 1 == 1).collect::<Vec<_>>());
    }
}

#[test]
fn blocks_of_any_width_and_ending_are_restored_with_their_notes() {
    let rng = &mut rng(2);
    for width in [35, 36, 37, 38, WIDTH, 139, MAX_WIDTH] {
        for last in [1, 4095, 4096, 4097, usize::MAX] {
            let coded = Coded::new(width, 10, last, 2, rng);
            assert!((10..12).all(|shard| coded.geometry.pieces(shard) == GENERATION_PIECES));
            assert!((0..12).all(|it| coded.geometry.chunk_len(it) == coded.all[it].chunk.len()));
            [[0, 9], [9, 10], [3, 11]].iter().for_each(|lost| coded.assert_restores(lost));
        }
    }
}

#[test]
fn the_most_parity_stand_in_for_as_many_sources() {
    let rng = &mut rng(3);
    for parity in [15, 17, MAX_PARITY] {
        let coded = Coded::new(WIDTH, 205, rng.random_range(1..40_000), parity, rng);
        coded.assert_restores(&sample(rng, 205, parity).into_vec());
        coded.assert_restores(&sample(rng, 205 + parity, parity).into_vec());
    }
}

#[test]
fn every_kernel_restores_from_the_parity_of_every_other() {
    let rng = &mut rng(7);
    for producer in Kernel::available() {
        producer.select();
        let coded = Coded::new(35, 90, 777, 20, rng);
        for relay in Kernel::available() {
            relay.select();
            coded.assert_restores(&sample(rng, 110, 20).into_vec());
        }
    }
}

#[test]
fn any_number_of_parity_generations_restores_blocks_of_any_length() {
    let rng = &mut rng(6);
    for parity in 1..=MAX_PARITY {
        let sources = 4 * parity + rng.random_range(1..40);
        let coded = Coded::new(35, sources, rng.random_range(1..30_000), parity, rng);
        let lost = rng.random_range(1..=parity);
        coded.assert_restores(&sample(rng, sources + parity, lost).into_vec());
        coded.assert_restores(&Vec::from_iter(sources - lost..sources));
    }
}

#[test]
fn parity_and_what_is_restored_are_what_the_plain_code_gives_even_from_false_parity() {
    let rng = &mut rng(4);
    let mut coded = Coded::new(WIDTH, 30, 777, 5, rng);
    let shards: Vec<_> = (0..30).map(|source| coded.shard(source)).collect();
    let parity: Vec<_> = coded.all[30..].iter().map(|shard| shard.chunk.clone()).collect();
    assert!(reed_solomon_simd::encode(30, 5, &shards) == Ok(parity));

    let lost = [2, 16, 17, 30, 33];
    rng.fill_bytes(&mut coded.all[32].chunk[..20_000]);
    let sources = shards.iter().enumerate().filter(|(source, _)| !lost.contains(source));
    let parity = [1, 2, 4].map(|shard| (shard, &coded.all[30 + shard].chunk));
    let plain = reed_solomon_simd::decode(30, 5, sources, parity).unwrap();
    let restored = restore(coded.geometry, &coded.without(&lost)).unwrap();
    assert_eq!(restored.len(), 3);
    for (source, Share { chunk, .. }) in restored {
        assert!(plain[&source].starts_with(&chunk) && chunk != coded.all[source].chunk);
    }
}

#[test]
fn generations_that_do_not_fit_are_refused() {
    let coded = Coded::new(WIDTH, 10, 100, 2, &mut rng(5));
    let geometry = coded.geometry;
    let spoilt = |spoil: fn(&mut Vec<Share>)| {
        let mut all = coded.all.clone();
        spoil(&mut all);
        restore(geometry, &Coded { geometry, all }.without(&[4])).err()
    };
    assert_eq!(spoilt(|_| ()), None);
    assert_eq!(spoilt(|all| all.truncate(11)), Some(ParityError::Shape));
    assert_eq!(spoilt(|all| all.push(Share::default())), Some(ParityError::Shape));
    assert_eq!(spoilt(|all| all[10].chunk.truncate(64)), Some(ParityError::Shape));
    assert_eq!(spoilt(|all| all[10].chunk.push(0)), Some(ParityError::Shape));
    assert_eq!(spoilt(|all| all[0].chunk.push(0)), Some(ParityError::Shape));
    assert_eq!(spoilt(|all| all[0].note.resize(1323, 0)), Some(ParityError::Shape));
    assert_eq!(spoilt(|all| all[10].chunk.fill(0xa5)), Some(ParityError::Inconsistent));

    assert!(matches!(restore(geometry, &coded.without(&[0, 1, 11])), Err(ParityError::Code(_))));
    assert!(matches!(make_parity(geometry, &coded.all[..9]), Err(ParityError::Code(_))));
    assert_eq!(make_parity(geometry, &coded.all).err(), Some(ParityError::Shape));
    let plain = geometry.with_parity(0).unwrap();
    assert!(make_parity(plain, &coded.all[..plain.sources()]).is_err());
}

#[test]
fn a_header_cannot_ask_for_parity_out_of_proportion() {
    let most = |len, width| {
        let geometry = Geometry::new(len, width).unwrap();
        let most = geometry.max_parity();
        assert_eq!(geometry.with_parity(most + 1), Err(GeometryError::Parity(most + 1)));
        geometry.with_parity(most).unwrap().parity_count()
    };
    assert_eq!([1, 3 * 42_304 - 1, 3 * 42_304].map(|len| most(len, WIDTH)), [0, 0, 1]);
    assert_eq!([34, 35].map(|width| most(MAX_BLOCK_LEN, width)), [0, 16 * MAX_PARITY]);
    assert_eq!([8 << 20, (9 << 20) - 1, 9 << 20].map(|len| most(len, 35)), [64, 64, 72]);
}

#[test]
fn every_number_of_parity_generations_fits_a_byte() {
    let largest = Geometry::new(MAX_BLOCK_LEN, WIDTH).unwrap();
    for parity in 0..=largest.max_parity() {
        let geometry = largest.with_parity(parity).unwrap();
        assert!((parity..parity + 8).contains(&geometry.parity_count()));
        assert_eq!(largest.with_parity_byte(geometry.parity_byte()), Ok(geometry));
        assert!(parity > MAX_PARITY || usize::from(geometry.parity_byte()) == parity);
    }
}

#[test]
fn the_parity_of_the_largest_block_stands_in_for_as_many_sources() {
    let rng = &mut rng(8);
    let coded = Coded::new(WIDTH, 3272, 777, 1016, rng);
    coded.assert_restores(&sample(rng, 3272, 1016).into_vec());
    coded.assert_restores(&[3271]);
}
