//! A paired t-test for each case and figure.
//!
//! The test is on `ln(after / before)`, so that cases of different scale can be pooled and one slow
//! run weighs less. `journal/regressions.md` has the measurements behind the limits.

use std::collections::BTreeMap;
use std::fmt;

use super::Sample;

/// A change must be as unlikely as this many standard deviations of a normal distribution. That is
/// one false alarm in 4,300 rows, or one in 50 comparisons of a suite with 80 rows.
const Z: f64 = 3.5;
/// The name of the rows that pool all cases. They catch a loss that is too small to show in any.
const POOLED: &str = "all cases";

/// A figure of a run, for which less is better.
struct Figure {
    name: &'static str,
    of: fn(&Sample) -> Option<f64>,
    decimals: usize,
    /// A relative change below this is accepted, however certain it is.
    tolerance: f64,
}

const FIGURES: [Figure; 4] = [
    Figure { name: "p50, ms", of: |sample| sample.p50_ms, decimals: 1, tolerance: 0.02 },
    Figure { name: "p99, ms", of: |sample| sample.p99_ms, decimals: 1, tolerance: 0.02 },
    Figure { name: "received", of: |sample| sample.received, decimals: 3, tolerance: 0.01 },
    Figure { name: "sent", of: |sample| sample.sent, decimals: 3, tolerance: 0.02 },
];

/// How a batch differs from an earlier one. It displays as a table and a verdict.
pub struct Comparison {
    rows: Vec<Row>,
    /// Runs that broke a promise, or lost a figure, which their twins did not.
    failures: Vec<String>,
    pairs: usize,
    identical: usize,
}

/// Why two batches cannot be compared.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CompareError {
    /// The later batch has no runs.
    #[error("there are no runs to compare")]
    Empty,
    /// A run of the later batch has no twin.
    #[error("the baseline has no run of `{0}` with seed {1}; record it again")]
    Unpaired(String, u64),
    /// A run would count twice, and make the noise seem smaller than it is.
    #[error("a batch has two runs of `{0}` with seed {1}")]
    Repeated(String, u64),
}

/// One figure of one case. All values but `pairs` are means of logarithms, or errors of such means.
struct Row {
    case: String,
    figure: &'static Figure,
    pairs: usize,
    before: f64,
    change: f64,
    standard_error: f64,
}

impl Comparison {
    /// Pairs every run of `after` with the run of `before` that has the same case and seed.
    pub fn new(before: &[Sample], after: &[Sample]) -> Result<Comparison, CompareError> {
        let twins = by_case_and_seed(before)?;
        if by_case_and_seed(after)?.is_empty() {
            return Err(CompareError::Empty);
        }
        let (mut pairs, mut cases) = (Vec::new(), Vec::new());
        for new in after {
            let twin = twins.get(&(new.case.as_str(), new.seed));
            let old = *twin.ok_or_else(|| CompareError::Unpaired(new.case.clone(), new.seed))?;
            pairs.push((old, new));
            if !cases.contains(&&new.case) {
                cases.push(&new.case);
            }
        }

        let mut rows = Vec::new();
        for &case in &cases {
            let own: Vec<_> = pairs.iter().copied().filter(|(_, new)| new.case == *case).collect();
            rows.extend(FIGURES.iter().filter_map(|figure| Row::new(case, figure, &own)));
        }
        if cases.len() > 1 {
            rows.extend(FIGURES.iter().filter_map(|figure| Row::new(POOLED, figure, &pairs)));
        }
        Ok(Comparison {
            rows,
            failures: pairs.iter().filter_map(|(old, new)| failure(old, new)).collect(),
            pairs: pairs.len(),
            identical: pairs.iter().filter(|(old, new)| old == new).count(),
        })
    }

    /// One line for each thing that got worse.
    pub fn regressions(&self) -> Vec<String> {
        let worse = self.rows.iter().filter(|row| row.change > row.limit());
        let describe = |row: &Row| {
            let percent = 100.0 * row.change.exp_m1();
            format!("{}: {} rose by {percent:.1} %", row.case, row.figure.name)
        };
        worse.map(describe).chain(self.failures.iter().cloned()).collect()
    }
}

fn by_case_and_seed(samples: &[Sample]) -> Result<BTreeMap<(&str, u64), &Sample>, CompareError> {
    let mut index = BTreeMap::new();
    for sample in samples {
        if index.insert((sample.case.as_str(), sample.seed), sample).is_some() {
            return Err(CompareError::Repeated(sample.case.clone(), sample.seed));
        }
    }
    Ok(index)
}

/// A t-test cannot see one disastrous run, which raises the standard error as much as the mean.
fn failure(old: &Sample, new: &Sample) -> Option<String> {
    let Sample { case, seed, .. } = new;
    if let Some(promise) = new.broken.iter().find(|promise| !old.broken.contains(promise)) {
        return Some(format!("{case}: seed {seed} now breaks `{promise}`"));
    }
    let lost =
        FIGURES.iter().find(|figure| (figure.of)(old).is_some() && (figure.of)(new).is_none())?;
    Some(format!("{case}: seed {seed} no longer has a finite {}", lost.name))
}

impl Row {
    fn new(case: &str, figure: &'static Figure, pairs: &[(&Sample, &Sample)]) -> Option<Row> {
        let log = |sample| (figure.of)(sample).filter(|&value| value > 0.0).map(f64::ln);
        let logs: Vec<_> = pairs.iter().filter_map(|(old, new)| log(old).zip(log(new))).collect();
        let count = logs.len() as f64;
        let change = logs.iter().map(|(old, new)| new - old).sum::<f64>() / count;
        let squares: f64 = logs.iter().map(|(old, new)| (new - old - change).powi(2)).sum();
        (!logs.is_empty()).then(|| Row {
            case: case.into(),
            figure,
            pairs: logs.len(),
            before: logs.iter().map(|(old, _)| old).sum::<f64>() / count,
            change,
            standard_error: match logs.len() {
                1 => f64::INFINITY,
                _ => (squares / (count - 1.0) / count).sqrt(),
            },
        })
    }

    /// The largest change that passes.
    fn limit(&self) -> f64 {
        let noise = critical_t(self.pairs.max(2) - 1) * self.standard_error;
        noise.max(self.figure.tolerance.ln_1p())
    }
}

/// The value of Student's t that is as rare as [`Z`], by inverting the approximation
/// `z = (8v + 1) / (8v + 3) * sqrt(v ln(1 + t^2 / v))` of Wallace, "Bounds on normal approximations
/// to Student's and the chi-square distributions" (1959), for `v` degrees of freedom.
fn critical_t(degrees_of_freedom: usize) -> f64 {
    let v = degrees_of_freedom as f64;
    let scaled = Z * (8.0 * v + 3.0) / (8.0 * v + 1.0);
    (v * (scaled * scaled / v).exp_m1()).sqrt()
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let width = self.rows.iter().map(|row| row.case.len()).max().unwrap_or(0);
        writeln!(f, "{:width$} seeds  figure     before    after   change ± error   limit", "")?;
        for row in &self.rows {
            let (before, after) = (row.before.exp(), (row.before + row.change).exp());
            let (error, limit) = (after * row.standard_error, before * row.limit().exp_m1());
            let remark = match row.change {
                change if change > row.limit() => "  WORSE",
                change if change < -row.limit() => "  better",
                _ => "",
            };
            let Figure { name, decimals, .. } = *row.figure;
            writeln!(
                f,
                "{:width$} {:5}  {name:8} {before:8.decimals$} {after:8.decimals$} \
                 {:+8.decimals$} ± {error:<6.decimals$} {limit:6.decimals$}{remark}",
                row.case,
                row.pairs,
                after - before,
            )?;
        }
        writeln!(
            f,
            "\nGeometric means over {} pairs of runs, of which {} are identical. The error is the\n\
             standard error of the change, and a rise above the limit is a regression.\n",
            self.pairs, self.identical,
        )?;
        let regressions = self.regressions();
        if regressions.is_empty() {
            return writeln!(f, "No regression.");
        }
        regressions.iter().try_for_each(|line| writeln!(f, "REGRESSION {line}"))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Runs whose p99 differs by up to 300 ms between seeds, and by up to 60 between builds.
    fn batch(cases: usize, seeds: u64, mean_ms: f64, build: u64) -> Vec<Sample> {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(build);
        let runs = (0..cases).flat_map(|case| (0..seeds).map(move |seed| (case, seed)));
        runs.map(|(case, seed)| Sample {
            case: format!("case {case}"),
            seed,
            p99_ms: Some(mean_ms + (seed % 4 * 100) as f64 + rng.random_range(-30.0..30.0)),
            ..Sample::default()
        })
        .collect()
    }

    fn regressions(before: &[Sample], after: &[Sample]) -> Vec<String> {
        Comparison::new(before, after).unwrap().regressions()
    }

    #[test]
    fn critical_values_match_the_tables() {
        for (degrees_of_freedom, exact) in [(5, 8.1), (7, 6.16), (15, 4.46), (63, 3.69)] {
            assert!((critical_t(degrees_of_freedom) / exact - 1.0).abs() < 0.03);
        }
    }

    #[test]
    fn noise_seldom_raises_an_alarm_in_any_of_many_rows() {
        let alarms = (0..200).filter(|build| {
            !regressions(&batch(40, 8, 500.0, 2 * build), &batch(40, 8, 500.0, 2 * build + 1))
                .is_empty()
        });
        assert!(alarms.count() <= 8);
    }

    #[test]
    fn pairing_finds_a_loss_far_smaller_than_the_spread_between_seeds() {
        let (fast, slow) = (batch(1, 32, 500.0, 1), batch(1, 32, 530.0, 2));
        assert!(regressions(&fast, &slow)[0].starts_with("case 0: p99"));
        assert!(regressions(&slow, &fast).is_empty());
    }

    #[test]
    fn a_loss_that_no_case_shows_is_found_in_all_together() {
        let found = regressions(&batch(30, 4, 500.0, 1), &batch(30, 4, 525.0, 2));
        assert!(found.last().unwrap().starts_with(POOLED), "{found:?}");
    }

    #[test]
    fn one_run_that_newly_breaks_a_promise_or_never_ends_is_a_regression() {
        let before = batch(1, 8, 500.0, 1);
        let mut after = before.clone();
        after[2].broken.push("on-time".into());
        after[5].p99_ms = None;
        assert_eq!(regressions(&before, &after).len(), 2);
        assert!(regressions(&after, &after).is_empty());
    }

    #[test]
    fn runs_without_exactly_one_twin_are_refused() {
        let (few, many) = (batch(1, 2, 500.0, 1), batch(1, 3, 500.0, 1));
        let error = |before, after| Comparison::new(before, after).err();
        assert_eq!(error(&few, &many), Some(CompareError::Unpaired("case 0".into(), 2)));
        assert_eq!(error(&many, &few), None);
        assert_eq!(error(&many, &[]), Some(CompareError::Empty));
        let twice = [&few[..], &few[..]].concat();
        assert_eq!(error(&many, &twice), Some(CompareError::Repeated("case 0".into(), 0)));
    }
}
