//! Solving for as many source pieces as possible by additions alone.
//!
//! A row in which all pieces but one are known gives that piece, if its coefficient is ±1. When no row
//! does, one more piece is declared a *root*, and counts as known. The rows that gave no piece are the
//! *core*: with the other pieces substituted, they are a square system in the roots.
//!
//! Rows `± xᵤ ± xᵥ` leave at most one root for each tree that they form, and even dense rows of
//! −1, 0 and 1 give a quarter of the pieces.

use crate::kernel::{MAX_MULTIPLIER, MAX_SUM_SIZE, Step, bits};
use crate::{Coefficients, GENERATION_PIECES, Kernel};

/// A row's *weight* is the sum of its coefficients' magnitudes, and so the additions that it takes.
/// A heavier row than this gives its piece no more cheaply than the core would.
const MAX_STEP_WEIGHT: u32 = 40;

/// Substituting into a heavier row would take longer than it saves, so such a row stops all peeling.
/// So does a coefficient above [`MAX_MULTIPLIER`].
const MAX_WEIGHT: u32 = 127;

/// The most of any root that a piece may contain, so that the core's coefficients fit 16 bits.
const MAX_SHARE: u16 = i16::MAX as u16 / MAX_WEIGHT as u16;

type Values = [i16; GENERATION_PIECES];

/// How many of a generation's independent `rows` a [`decode`](crate::decode) solves by additions
/// alone. Its time grows with the number of the others. Rows past the 32nd are ignored.
pub fn sparse_rows<'a>(rows: impl IntoIterator<Item = &'a Coefficients>) -> usize {
    Peeling::new(&Vec::from_iter(rows.into_iter().take(GENERATION_PIECES))).steps.len()
}

/// A row that gives a piece from the roots and the pieces of earlier steps.
struct Pivot {
    row: usize,
    piece: usize,
}

pub(super) struct Peeling<'a> {
    rows: &'a [&'a Coefficients],
    /// A bit for each coefficient of a row that is not zero.
    supports: [u32; GENERATION_PIECES],
    /// The piece of each of the core's unknowns.
    pub roots: Vec<usize>,
    steps: Vec<Pivot>,
    /// A bit for each row of the core, and one for each piece that a step gives.
    core: u32,
    peeled: u32,
    /// The greatest weight of a row.
    heaviest: u32,
    /// How much of each root is in each piece.
    shares: [Values; GENERATION_PIECES],
}

impl<'a> Peeling<'a> {
    /// Takes as many rows as the generation has pieces.
    pub fn new(rows: &'a [&'a Coefficients]) -> Self {
        let mut peeling = Self {
            rows,
            supports: [0; GENERATION_PIECES],
            roots: Vec::with_capacity(rows.len()),
            steps: Vec::with_capacity(rows.len()),
            core: first_bits(rows.len()),
            peeled: 0,
            heaviest: 0,
            shares: [[0; GENERATION_PIECES]; GENERATION_PIECES],
        };
        Kernel::current().narrow().vectorise(
            #[inline(always)]
            |_| peeling.peel(),
        );
        peeling
    }

    /// The rows in the order in which the [`substitutions`](Self::substitutions) expect their payloads:
    /// the core, and then the steps.
    pub fn lines(&self) -> impl Iterator<Item = usize> {
        bits(self.core).chain(self.steps.iter().map(|step| step.row))
    }

    /// The core's coefficients, over the roots.
    pub fn core(&self) -> Vec<Coefficients> {
        let mut core = Vec::with_capacity(self.roots.len());
        Kernel::current().narrow().vectorise(
            #[inline(always)]
            |_| {
                for row in bits(self.core) {
                    core.push(Coefficients::from_array(self.shares_in(row, u32::MAX)));
                }
            },
        );
        core
    }

    /// Two substitutions. The first works out the payloads of the [`core`](Self::core), each in the
    /// place of one root. The second works out the other pieces from the roots.
    pub fn substitutions(&self) -> [Vec<Step>; 2] {
        if self.steps.is_empty() {
            return Default::default();
        }
        let [mut to_core, mut from_roots] = [(); 2].map(|()| Vec::with_capacity(self.rows.len()));
        // How many reduced numbers each piece is the sum of. Any row may then take it in.
        let (mut sizes, most) = ([0; GENERATION_PIECES], (MAX_SUM_SIZE - 1) / self.heaviest);
        Kernel::current().narrow().vectorise(
            #[inline(always)]
            |_| {
                for (line, &Pivot { row, piece }) in (self.roots.len()..).zip(&self.steps) {
                    let (values, others) = (self.rows[row].as_array(), !(1 << piece));
                    let line = (line, values[piece]);
                    from_roots.push(Step::new(piece, line, values, others, false));

                    // On the way to the core, the piece is as it would be if the roots were zero.
                    let taken = self.supports[row] & self.peeled & others;
                    let size_of =
                        |piece: usize| u32::from(values[piece].unsigned_abs()) * sizes[piece];
                    let size = 1 + bits(taken).map(size_of).sum::<u32>();
                    sizes[piece] = if size <= most { size } else { 1 };
                    to_core.push(Step::new(piece, line, values, taken, size <= most));
                }
                for (line, (row, &root)) in bits(self.core).zip(&self.roots).enumerate() {
                    let values = self.rows[row].as_array();
                    to_core.push(Step::new(root, (line, 1), values, self.peeled, false));
                }
            },
        );
        [to_core, from_roots]
    }

    #[inline(always)]
    fn peel(&mut self) {
        // The next row is the one with the least key: the fewest unknown pieces, and then the lightest.
        // A row that has none left wraps around to the end.
        const UNKNOWN: u32 = 1 << 24;
        let (mut keys, mut largest) = ([u32::MAX; GENERATION_PIECES], [0; GENERATION_PIECES]);
        let mut unknown = first_bits(self.rows.len());
        for (row, coefficients) in self.rows.iter().enumerate() {
            let (support, weight) = (coefficients.support(), coefficients.norm());
            (self.supports[row], self.heaviest) = (support & unknown, self.heaviest.max(weight));
            for (largest, value) in largest.iter_mut().zip(coefficients.as_array()) {
                *largest = value.unsigned_abs().max(*largest);
            }
            if weight <= MAX_STEP_WEIGHT {
                let count = self.supports[row].count_ones();
                keys[row] = (count * UNKNOWN + (weight << 8) + row as u32).wrapping_sub(UNKNOWN);
            }
        }
        let may_peel =
            self.heaviest <= MAX_WEIGHT && largest.iter().all(|&size| size <= MAX_MULTIPLIER);
        while unknown != 0 {
            let key = keys.iter().fold(u32::MAX, |least, &key| least.min(key));
            let piece = if may_peel && key < GENERATION_PIECES as u32 * UNKNOWN {
                let row = key as usize % GENERATION_PIECES;
                let piece = (self.supports[row] & unknown).trailing_zeros() as usize;
                if key >= UNKNOWN || !self.try_step(row, piece) {
                    self.add_root(piece);
                }
                piece
            } else {
                let piece = unknown.trailing_zeros() as usize;
                self.add_root(piece);
                piece
            };
            unknown ^= 1 << piece;
            for (key, support) in keys.iter_mut().zip(&self.supports) {
                *key = key.wrapping_sub((support >> piece & 1) * UNKNOWN);
            }
        }
    }

    #[inline(always)]
    fn add_root(&mut self, piece: usize) {
        self.shares[piece][self.roots.len()] = 1;
        self.roots.push(piece);
    }

    /// Solves the row for its last unknown piece, unless that takes a division or too much of a root.
    #[inline(always)]
    fn try_step(&mut self, row: usize, piece: usize) -> bool {
        let sign = self.rows[row].as_array()[piece];
        let shares = self.shares_in(row, !(1 << piece));
        let most = shares.iter().fold(0, |most, share| share.unsigned_abs().max(most));
        if sign.abs() != 1 || most > MAX_SHARE {
            return false;
        }
        for (place, share) in self.shares[piece].iter_mut().zip(shares) {
            *place = share.wrapping_mul(-sign);
        }
        self.steps.push(Pivot { row, piece });
        (self.core, self.peeled) = (self.core ^ 1 << row, self.peeled | 1 << piece);
        true
    }

    /// How much of each root is in a row's pieces `among` those given. `MAX_SHARE` keeps it in range.
    #[inline(always)]
    fn shares_in(&self, row: usize, among: u32) -> Values {
        let (mut sum, values) = ([0_i16; GENERATION_PIECES], self.rows[row].as_array());
        for piece in bits(self.supports[row] & among) {
            for (sum, share) in sum.iter_mut().zip(&self.shares[piece]) {
                *sum = sum.wrapping_add(share.wrapping_mul(values[piece]));
            }
        }
        sum
    }
}

fn first_bits(count: usize) -> u32 {
    ((1_u64 << count) - 1) as u32
}
