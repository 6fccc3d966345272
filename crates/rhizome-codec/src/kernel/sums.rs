//! Lists of signed sums, which a decode plans once and then runs on each strip.

use super::limbs::{LANES, LINES, Vector};
use super::rows::Numbers;
use super::words::{Words, with_words};

/// The most terms in a sum, counting one that is taken `n` times as `n`.
pub(crate) const MAX_SUM_TERMS: usize = 128;

/// Each sum takes one line and some pieces, and sees what the sums before it wrote.
#[derive(Default)]
pub(crate) struct Sums {
    sums: Vec<Sum>,
    terms: Vec<Term>,
}

struct Sum {
    line: Term,
    /// Where the result goes.
    piece: u8,
    /// How many of `terms` are this sum's, and how many of all its terms are subtracted.
    terms: u8,
    subtracted: u8,
}

#[derive(Clone, Copy)]
struct Term {
    index: u8,
    /// All ones to subtract. The processor could not guess a branch on a sign.
    flip: i8,
}

impl Term {
    fn new(index: usize, sign: i16) -> Self {
        Self { index: index as u8, flip: (sign >> 15) as i8 }
    }
}

impl Sums {
    /// Plans `piece = sign · line + Σ multiplier · piece`, for a `sign` of ±1.
    pub(crate) fn push(
        &mut self,
        piece: usize,
        line: usize,
        sign: i16,
        terms: impl Iterator<Item = (usize, i16)>,
    ) {
        let line = Term::new(line, sign);
        if self.sums.is_empty() {
            self.sums.reserve(LINES);
            self.terms.reserve(LINES * LINES / 2);
        }
        let (start, mut subtracted) = (self.terms.len(), usize::from(line.flip != 0));
        for (index, multiplier) in terms {
            let times = usize::from(multiplier.unsigned_abs());
            self.terms.extend(std::iter::repeat_n(Term::new(index, multiplier), times));
            subtracted += times * usize::from(multiplier < 0);
        }
        let terms = self.terms.len() - start;
        assert!(terms < MAX_SUM_TERMS, "a longer sum would overflow its limbs");
        self.sums.push(Sum {
            line,
            piece: piece as u8,
            terms: terms as u8,
            subtracted: subtracted as u8,
        });
    }

    /// Makes the sums in the first `lanes` positions of a strip. All numbers are below 2ℓ.
    pub(crate) fn run(&self, lines: &[Vector; LINES], pieces: &mut [Vector; LINES], lanes: usize) {
        with_words!(W => {
            let mut rest = &self.terms[..];
            for sum in &self.sums {
                let terms = rest.split_off(..usize::from(sum.terms)).unwrap_or_default();
                let line = usize::from(sum.line.index) % LINES;
                for lane in (0..lanes.min(LANES)).step_by(W::COUNT) {
                    // A flipped limb is one less than its negation.
                    let mut total = Numbers([W::splat(sum.subtracted.into()); 5]);
                    add_term(&mut total, &lines[line], lane, sum.line);
                    for &term in terms {
                        add_term(&mut total, &pieces[usize::from(term.index) % LINES], lane, term);
                    }
                    total.settle().store(&mut pieces[usize::from(sum.piece) % LINES], lane);
                }
            }
        });
    }
}

#[inline(always)]
fn add_term<W: Words>(Numbers(sum): &mut Numbers<W>, vector: &Vector, lane: usize, term: Term) {
    let (Numbers(limbs), flip) = (Numbers::<W>::load(vector, lane), W::splat(term.flip as u64));
    unroll!(i in limbs { sum[i] = sum[i].add(limbs[i].xor(flip)) });
}
