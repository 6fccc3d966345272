//! No forged piece passes, and only its sender is blamed.

use std::convert::Infallible;

use rand::{CryptoRng, RngExt, TryCryptoRng, TryRng};

use super::*;

/// One letter for each verdict: valid, invalid or dropped.
fn verdicts(generators: &Generators, claims: Vec<Claim<'_>>, rng: &mut impl CryptoRng) -> String {
    let letter = |verdict: &Verdict| match verdict {
        Verdict::Valid(_) => 'v',
        Verdict::Invalid => 'I',
        Verdict::Dropped => 'd',
    };
    verify(generators, claims, rng).iter().map(letter).collect()
}

/// The verdicts, on which all kernels must agree.
fn judge(generators: &Generators, claims: Vec<Claim<'_>>, rng: &mut StdRng) -> String {
    let on = |kernel: Kernel| {
        kernel.select();
        verdicts(generators, claims.clone(), rng)
    };
    let mut all: Vec<_> = Kernel::available().map(on).collect();
    all.dedup();
    assert_eq!(all.len(), 1, "{all:?}");
    all.remove(0)
}

/// A valid piece, but for `error` added to one element.
fn spoiled(generation: &Generation, coefficients: &Coefficients, error: Scalar) -> Piece {
    let mut payload = generation.payload(coefficients);
    payload[1] += error;
    generation.assemble(coefficients, &payload)
}

#[test]
fn one_flipped_bit_anywhere_is_caught() {
    let rng = &mut rng(1);
    let generation = Generation::random(32, WIDTH, rng);
    let bytes = wire(&generation.source.recode(rng));
    let mut examined = 0;
    for bit in 0..8 * bytes.len() {
        let mut flipped = bytes.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        if let Ok(piece) = generation.parse(&flipped) {
            assert!(!generation.source.matches(&piece), "bit {bit}");
            assert_eq!(
                verdicts(&generation.generators, vec![generation.claim(0, piece)], rng),
                "I",
                "bit {bit}"
            );
            examined += 1;
        }
    }
    assert!(examined >= 32 * 2 + WIDTH * 252, "the parser must leave these to the check");
}

#[test]
fn the_right_payload_with_wrong_coefficients_is_caught() {
    let rng = &mut rng(2);
    let generation = Generation::random(3, WIDTH, rng);
    let payload = generation.payload(&coefficients(&[1, -2, 3]));
    for (claimed, verdict) in [
        ([1, -2, 3], "v"),
        ([-1, 2, -3], "I"),
        ([2, -4, 6], "I"),
        ([3, -2, 1], "I"),
        ([1, -2, 3 + 8191], "I"),
    ] {
        let claim = generation.claim(0, generation.assemble(&coefficients(&claimed), &payload));
        assert_eq!(judge(&generation.generators, vec![claim], rng), verdict, "{claimed:?}");
    }
}

#[test]
fn errors_that_cancel_are_caught_from_one_sender_or_two() {
    let rng = &mut rng(3);
    let generation = Generation::random(32, WIDTH, rng);
    let [a, b] = [(); 2].map(|()| Combination::of_source(32, rng).coefficients);
    let error = Scalar::from_bytes_mod_order(rng.random());
    let opposite = [spoiled(&generation, &a, error), spoiled(&generation, &b, -error)];
    let swapped = [
        generation.assemble(&a, &generation.payload(&b)),
        generation.assemble(&b, &generation.payload(&a)),
    ];
    for [first, second] in [opposite, swapped] {
        for (other, verdicts) in [(0, "Id"), (1, "II")] {
            let claims =
                vec![generation.claim(0, first.clone()), generation.claim(other, second.clone())];
            assert_eq!(judge(&generation.generators, claims, rng), verdicts);
        }
    }
}

/// Gives these two words in turn, and counts them.
struct Scripted([u64; 2], usize);

impl TryRng for Scripted {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        self.try_next_u64().map(|word| word as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        self.0.swap(0, 1);
        self.1 += 1;
        Ok(self.0[1])
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        rand::rand_core::utils::fill_bytes_via_next_word(bytes, || self.try_next_u64())
    }
}

impl TryCryptoRng for Scripted {}

/// Opposite errors pass only if their weights are equal. So each random bit whose change gets them
/// caught is a bit that a forger has to guess.
#[test]
fn a_forger_has_to_guess_40_bits_and_no_weight_is_zero() {
    let generation = Generation::random(2, WIDTH, &mut rng(8));
    // Small coefficients get sparse weights, and large ones get short weights.
    for row in [[1, 1], [300, -7]].map(|values| coefficients(&values)) {
        let forged = [Scalar::ONE, -Scalar::ONE]
            .map(|error| generation.claim(0, spoiled(&generation, &row, error)));
        let judged = |claims: &[Claim<'_>], words: [u64; 2]| {
            verdicts(&generation.generators, claims.to_vec(), &mut Scripted(words, 0))
        };
        assert_eq!(judged(&forged, [5, 5]), "vv", "the script must decide the weights");
        let bits = (0..64).filter(|bit| judged(&forged, [0, 1 << bit]) == "Id").count();
        assert!(bits >= 40, "only {bits} bits");
        for word in [0, 1 << 24, u64::MAX] {
            assert_eq!(judged(&forged[..1], [word; 2]), "I");
        }
    }
}

/// Each generation has few pieces, so that all get sparse weights, which these words make as large as can be.
#[test]
fn a_batch_of_several_equations_holds_with_the_largest_weights_and_hides_no_forgery() {
    let generation = Generation::new(vec![0xff; 32 * 63], 32, 2);
    let (row, copies) = (coefficients(&[1, -1, 1]), vec![generation.commitments.clone(); 1000]);
    let piece = generation.piece(&row);
    let claim = |commitments| Claim { sender: 0, commitments, piece: piece.clone() };
    let mut claims = Vec::from_iter(copies.iter().flat_map(|copy| [copy; 9]).map(claim));
    for word in [u64::MAX, u64::MAX << 10] {
        let mut script = Scripted([word; 2], 0);
        let judged = verdicts(&generation.generators, claims.clone(), &mut script);
        assert_eq!((judged, script.1), ("v".repeat(claims.len()), claims.len()));
    }
    claims.push(generation.claim(1, spoiled(&generation, &row, Scalar::ONE)));
    assert!(verdicts(&generation.generators, claims, &mut rng(1)).ends_with("vI"));
}

/// A check that failed valid pieces would still end in the right verdicts, only far more slowly.
#[test]
fn a_valid_batch_takes_one_equation() {
    let generation = Generation::random(32, WIDTH, &mut rng(9));
    let claim =
        |sender| generation.claim(sender, generation.source.recode(&mut rng(sender.into())));
    for kernel in Kernel::available() {
        kernel.select();
        let (mut used, mut expected) = (rng(10), rng(10));
        assert_eq!(
            verdicts(&generation.generators, (0..5).map(claim).collect(), &mut used),
            "vvvvv"
        );
        let _weights: [u64; 5] = std::array::from_fn(|_| expected.next_u64());
        assert_eq!(used.next_u64(), expected.next_u64());
    }
}

#[test]
fn pieces_of_another_generation_are_caught() {
    let rng = &mut rng(4);
    let [ours, theirs, shorter] = [32, 32, 31].map(|pieces| Generation::random(pieces, WIDTH, rng));
    let same = Combination::of_source(32, rng).coefficients;
    // Each piece is valid for the other's generation, so the two would pass if generations were pooled.
    let claims = vec![ours.claim(0, theirs.piece(&same)), theirs.claim(1, ours.piece(&same))];
    assert_eq!(judge(&ours.generators, claims, rng), "II");
    assert_eq!(judge(&ours.generators, vec![ours.claim(0, shorter.source.recode(rng))], rng), "I");
}

#[test]
fn a_piece_is_valid_only_under_its_own_producers_generators() {
    let rng = &mut rng(5);
    let generation = Generation::random(8, WIDTH, rng);
    for (seed, width) in [(2, WIDTH), (1, WIDTH - 1)] {
        let generators = Trapdoor::from_seed(&[seed; 32], width).generators();
        assert_eq!(
            judge(&generators, vec![generation.claim(0, generation.source.recode(rng))], rng),
            "I"
        );
    }
}

#[test]
fn a_batch_across_generations_names_the_first_bad_piece_of_each_bad_sender_and_nobody_else() {
    let rng = &mut rng(6);
    let generations = [32, 32, 5].map(|pieces| Generation::random(pieces, 4, rng));
    for bad_share in [0.0, 0.02, 0.1, 1.0].repeat(5) {
        let (mut claims, mut bad) = (Vec::new(), Vec::new());
        for _ in 0..80 {
            let (generation, sender) =
                (&generations[rng.random_range(0..3)], rng.random_range(0..4));
            let combination = Combination::of_source(generation.source.pieces(), rng).coefficients;
            let forged = sender != 0 && rng.random_bool(bad_share);
            claims.push(
                generation
                    .claim(sender, spoiled(generation, &combination, u8::from(forged).into())),
            );
            bad.push((sender, forged));
        }
        let expected =
            |(position, &(sender, _))| match bad.iter().position(|&b| b == (sender, true)) {
                None => 'v',
                Some(first) if first == position => 'I',
                Some(_) => 'd',
            };
        let expected: String = bad.iter().enumerate().map(expected).collect();
        assert_eq!(judge(&generations[0].generators, claims, rng), expected);
    }
    assert_eq!(judge(&generations[0].generators, Vec::new(), rng), "");
}

/// What `docs/security.md` says a producer can do. Its generators here are B and 2B.
#[test]
fn whoever_knows_the_logarithms_can_forge_and_a_decoded_source_exposes_it() {
    let rng = &mut rng(7);
    let mut generation = Generation::random(2, 2, rng);
    let point =
        |logarithm| curve25519_dalek::RistrettoPoint::mul_base(&logarithm).compress().to_bytes();
    let two = Scalar::from(2_u8);
    generation.generators =
        Generators::parse([Scalar::ONE, two].map(point).as_flattened()).unwrap();
    let commitments: Vec<_> =
        generation.rows.iter().flat_map(|row| point(row[0] + two * row[1])).collect();
    generation.commitments = Commitments::parse(&commitments).unwrap();

    let combination = coefficients(&[1, 1]);
    let honest = generation.payload(&combination);
    let forged = generation.assemble(&combination, &[honest[0] + two, honest[1] - Scalar::ONE]);
    assert!(!generation.source.matches(&forged));
    assert_eq!(judge(&generation.generators, vec![generation.claim(0, forged)], rng), "v");
}
