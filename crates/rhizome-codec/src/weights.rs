//! The secret weights of the pieces in a check.
//!
//! A batch with an invalid piece passes for at most one value of that piece's weight. So any way of
//! drawing weights will do in which no value is likelier than 2^-40. Neither way here gives zero, so
//! the check of a single piece is exact.

/// A batch with an invalid piece passes with probability at most 2^-40. A sender gets one try: it
/// cannot test a forgery beforehand, and a failure proves it bad.
const SECRET_BITS: u32 = 40;

/// A sparse weight is `Σ ± 2^i` for so many places `i`, no two of them adjacent. No other such sum
/// has the same value.
pub(crate) const SPARSE_DIGITS: u32 = 10;
/// The places are below this. A check makes as many doublings anyway, for the generators.
pub(crate) const SPARSE_PLACES: u32 = 51;
/// Without the gap after each digit, the digits' places are any choice among so many slots.
const SLOTS: u32 = SPARSE_PLACES - (SPARSE_DIGITS - 1);

// Each choice of slots comes from equally many of the `draws`, and each draw from the same number of
// random values, or from one fewer.
const _: () = {
    let (mut draws, mut draws_of_a_choice, mut digit) = (1_u64, 1, 0);
    while digit < SPARSE_DIGITS as u64 {
        draws *= SLOTS as u64 - digit;
        digit += 1;
        draws_of_a_choice *= digit;
    }
    let values_of_a_weight = (1_u64 << (64 - SPARSE_DIGITS)).div_ceil(draws) * draws_of_a_choice;
    assert!(values_of_a_weight <= 1 << (64 - SECRET_BITS));
};

/// The shortest weight that 64 random bits give: 1 to 2^40.
pub(crate) fn short(random: u64) -> i64 {
    (random >> (64 - SECRET_BITS)) as i64 + 1
}

/// The weight with the fewest digits that 64 random bits give. It is within ±2^51, and multiplies a
/// point in ten additions.
pub(crate) fn sparse(random: u64) -> i64 {
    // Floyd's algorithm gives each choice of slots the same chance. Its draws are the digits of a
    // fraction, which the upper bits are. The lower bits are the signs.
    let (mut fraction, mut slots) = (random >> SPARSE_DIGITS << SPARSE_DIGITS, 0_u64);
    for last in SLOTS - SPARSE_DIGITS..SLOTS {
        let drawn;
        (fraction, drawn) = fraction.carrying_mul(u64::from(last) + 1, 0);
        slots |= std::hint::select_unpredictable(slots & 1 << drawn == 0, 1 << drawn, 1 << last);
    }
    let mut weight = 0;
    for digit in 0..SPARSE_DIGITS {
        let sign = 1 - 2 * (random >> digit & 1) as i64;
        weight += sign << (slots.trailing_zeros() + digit);
        slots &= slots - 1;
    }
    weight
}

/// The places of the digits +1 and of the digits −1 in a weight's non-adjacent form.
#[cfg(any(test, target_arch = "x86_64"))]
pub(crate) fn digits(weight: i64) -> [u64; 2] {
    let half = weight >> 1;
    let (triple, changed) = (weight + half, (weight + half) ^ half);
    [(triple & changed) as u64, (half & changed) as u64]
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_sparse_weight_has_ten_digits_apart_and_the_signs_that_were_drawn() {
        let rng = &mut StdRng::seed_from_u64(1);
        for random in (0..100_000).map(|_| rng.next_u64()).chain([0, u64::MAX]) {
            let [plus, minus] = digits(sparse(random));
            let places = plus | minus;
            assert_eq!(plus as i64 - minus as i64, sparse(random));
            assert_eq!((places.count_ones(), places & places << 1, places >> 51), (10, 0, 0));
            assert_eq!(minus.count_ones(), (random % 1024).count_ones());
        }
    }

    /// Among `n` draws from `m` equally likely values, `n² / 2 m` pairs are the same. Any bias adds to that.
    #[test]
    fn the_places_of_sparse_weights_repeat_no_more_than_chance_has_it() {
        const DRAWS: usize = 1 << 21;
        let rng = &mut StdRng::seed_from_u64(2);
        let mut weights = Vec::from_iter((0..DRAWS).map(|_| sparse(rng.next_u64() << 10)));
        weights.sort_unstable();
        let runs = weights.chunk_by(|a, b| a == b).map(<[i64]>::len);
        let pairs: usize = runs.map(|run| run * (run - 1) / 2).sum();
        // There are 1,471,442,973 choices of places, and so 1,494 pairs. 2^30 choices would give 2,048.
        assert!((1350..1700).contains(&pairs), "{pairs}");
    }
}
