//! Solving `A X = Y` in the field, for any `A`.
//!
//! Two things are dear in this field: an inversion, and the reduction after a product. So this is
//! Crout's form of elimination, in which each entry is one long sum of products reduced once, and it
//! never divides until the end. With pivot row `U`, pivot column `L` and pivot `p`, a step turns the
//! matrix `M` into `p M − L ⊗ U`. After `s` steps that is
//!
//! ```text
//! M = P · [A | Y] + Σ w_t · L_t ⊗ U_t      P = p_0 ⋯ p_(s−1)      w_t = −p_(t+1) ⋯ p_(s−1)
//! ```
//!
//! of which step `s` works out just one row and one column. One inversion of the final `P` yields
//! the inverses of all pivots for the back substitution.

use curve25519_dalek::Scalar;

use crate::kernel::{Factors, Limbs, Lines, Weights, inner_product};
use crate::{Kernel, field};

pub(super) struct Elimination<'a> {
    kernel: Kernel,
    rows: &'a [Weights],
    width: usize,
    /// The rows `U_t`, left and right of the bar, and the columns `L_t`.
    upper: &'a mut Lines,
    payloads: &'a mut Lines,
    lower: &'a mut Lines,
    /// The `w_t`.
    weights: Factors,
    /// `P`.
    product: Limbs,
    steps: Vec<Step>,
    /// A bit for each column that has had its pivot.
    eliminated: u32,
}

struct Step {
    column: usize,
    pivot: Limbs,
    /// `P` before this step.
    product: Limbs,
}

impl<'a> Elimination<'a> {
    /// Brings a square matrix and its `payloads` into triangular form, or names the rows that depend
    /// on earlier ones.
    pub fn new(
        rows: &'a [Weights],
        payloads: &'a mut Lines,
        width: usize,
        [upper, lower]: &'a mut [Lines; 2],
    ) -> Result<Self, Vec<usize>> {
        upper.extend_to(rows.len());
        lower.extend_to(rows.len());
        let mut elimination = Self {
            kernel: Kernel::current(),
            rows,
            width,
            upper,
            payloads,
            lower,
            weights: Factors::default(),
            product: Limbs::ONE,
            steps: Vec::with_capacity(rows.len()),
            eliminated: 0,
        };
        let redundant: Vec<_> = (0..rows.len()).filter(|&row| !elimination.take_row(row)).collect();
        if redundant.is_empty() { Ok(elimination) } else { Err(redundant) }
    }

    /// The number whose inverse [`solve`](Self::solve) needs.
    pub fn product(&self) -> Scalar {
        self.product.to_scalar()
    }

    /// Makes the row the next pivot row, unless it depends on those before it.
    fn take_row(&mut self, row: usize) -> bool {
        let (kernel, rows, step) = (self.kernel, self.rows, self.steps.len());
        let entry = |row: usize, column: usize| {
            Limbs::from_element(&field::from_integer(rows[row][column]))
        };
        let factors = &mut Factors::default();

        // The new line starts as the input, which is the last term of its own sum.
        self.weigh(self.lower, row, factors);
        let open = self.eliminated.trailing_ones() as usize..rows.len();
        open.clone().for_each(|column| self.upper.set(step, column, entry(row, column)));
        kernel.combine(factors, 0..step + 1, self.upper, step, open.clone());
        let is_pivot = |&column: &usize| {
            self.eliminated & 1 << column == 0 && !self.upper.get(step, column).is_zero()
        };
        let Some(column) = open.into_iter().find(is_pivot) else { return false };
        kernel.combine(factors, 0..step + 1, self.payloads, step, 0..self.width);

        self.weigh(self.upper, column, factors);
        let below = row + 1..rows.len();
        below.clone().for_each(|row| self.lower.set(step, row, entry(row, column)));
        kernel.combine(factors, 0..step + 1, self.lower, step, below);

        let pivot = self.upper.get(step, column);
        factors.fill(pivot);
        kernel.multiply(&mut self.weights, factors, 0..step);
        self.weights.set(step, Limbs::MINUS_ONE);
        self.steps.push(Step { column, pivot, product: self.product });
        self.product = inner_product([(self.product, pivot)]);
        self.eliminated |= 1 << column;
        true
    }

    /// Writes `w_t · lines_t[position]` for each step so far, then `P`.
    fn weigh(&self, lines: &Lines, position: usize, factors: &mut Factors) {
        let steps = self.steps.len();
        (0..steps).for_each(|t| factors.set(t, lines.get(t, position)));
        self.kernel.multiply(factors, &self.weights, 0..steps);
        factors.set(steps, self.product);
    }

    /// Back substitution: `X_s = (U_s[Y] − Σ U_s[column t] · X_t) / p_s`, last step first.
    ///
    /// The payloads become the unknowns times R. Returns which unknown each line then is.
    pub fn solve(self, inverse: Scalar) -> Vec<usize> {
        let (pieces, width) = (self.steps.len(), self.width);
        let r = Limbs::ONE.to_scalar();
        // −1/P. Multiplied by P as it was before the last step, it gives −1/p for that step.
        let mut inverse = Limbs::from_scalar(&(-inverse * r * r));

        let (factors, scale) = (&mut Factors::default(), &mut Factors::default());
        for (s, step) in self.steps.iter().enumerate().rev() {
            scale.fill(inner_product([(inverse, step.product)]));
            inverse = inner_product([(inverse, step.pivot)]);

            factors.set(s, Limbs::MINUS_ONE);
            (s + 1..pieces).for_each(|t| factors.set(t, self.upper.get(s, self.steps[t].column)));
            self.kernel.multiply(factors, scale, s..pieces);
            self.kernel.combine(factors, s..pieces, self.payloads, s, 0..width);
        }
        self.steps.iter().map(|step| step.column).collect()
    }
}
