//! Batches of simulations, and the comparison of two batches.
//!
//! Any change in behaviour reshuffles a simulation, so one run says little about a change. A batch
//! plays each [`Case`] with many seeds and keeps a [`Sample`] of each run. A [`Comparison`] pairs
//! the samples of two batches by case and seed, and tells real differences from noise.

mod compare;

use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Mutex;
use std::{fs, io, iter, thread};

use clap::Parser;
use rhizome_mesh::Tuning;
use serde::{Deserialize, Serialize};

pub use self::compare::{CompareError, Comparison};
use crate::report::{Report, Verdict};
use crate::scenario::{Options, ScenarioError};
use crate::sim::{self, Arithmetic, Settings, SimError};
use crate::{check, lock};

/// A scenario, and the seeds to play it with.
#[derive(Clone, Debug, Parser)]
#[command(about = None, long_about = None)]
#[command(mut_arg("seed", |arg| arg.hide(true)), mut_arg("json", |arg| arg.hide(true)))]
#[command(mut_arg("out", |arg| arg.hide(true)), mut_arg("html", |arg| arg.hide(true)))]
pub struct Case {
    /// What to play.
    #[command(flatten)]
    pub options: Options,
    /// The seeds to play, as FIRST..LAST
    #[arg(long, value_parser = parse_seeds, default_value = "1..16")]
    #[arg(conflicts_with_all = ["seed", "json", "out", "html"])]
    pub seeds: RangeInclusive<u64>,
    /// Cities for the first producer, which the seeds take in turn
    #[arg(long, value_name = "CITIES", value_delimiter = ',', conflicts_with = "producer_city")]
    pub producer_cities: Vec<String>,
    /// What to call the case; by default the name of the scenario's file
    #[arg(long)]
    pub name: Option<String>,
}

/// The figures of one run. `None` is a figure that is infinite or was not measured.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    /// The name of the case.
    pub case: String,
    /// The seed of the run.
    pub seed: u64,
    /// The median time from publish to delivery.
    pub p50_ms: Option<f64>,
    /// Its 99th percentile.
    pub p99_ms: Option<f64>,
    /// The bytes that the median node received, over the sum of block sizes.
    pub received: Option<f64>,
    /// The same for the bytes that it sent.
    pub sent: Option<f64>,
    /// The promises and limits that the run broke.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub broken: Vec<String>,
}

/// Why a batch cannot be played or read.
#[derive(Debug, thiserror::Error)]
pub enum BatchError {
    /// A file cannot be read or written.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// A line of a suite is not a list of flags.
    #[error("line {0}: {1}")]
    Suite(usize, clap::Error),
    /// A line of results is not a sample.
    #[error("line {0}: {1}")]
    Sample(usize, serde_json::Error),
    /// A case does not resolve to a plan.
    #[error(transparent)]
    Scenario(#[from] ScenarioError),
    /// A plan cannot be simulated.
    #[error(transparent)]
    Sim(#[from] SimError),
}

/// Parses one seed, or `FIRST..LAST` with both ends included.
pub fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>, String> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("expected a seed, or FIRST..LAST".into()),
    }
}

impl Case {
    /// Reads a suite: a file with the flags of one case on each line. Paths in it are relative to
    /// the file, and `#` starts a comment.
    pub fn read_suite(path: &Path) -> Result<Vec<Case>, BatchError> {
        let directory = path.parent().unwrap_or(Path::new(""));
        let mut cases = Vec::new();
        for (line, number) in fs::read_to_string(path)?.lines().zip(1..) {
            let mut words = line.split_whitespace().take_while(|word| !word.starts_with('#'));
            let Some(first) = words.next() else { continue };
            let mut case = Case::try_parse_from(["case", first].into_iter().chain(words))
                .map_err(|error| BatchError::Suite(number, error))?;
            for file in case.options.scenario.iter_mut().chain(&mut case.options.cities) {
                *file = directory.join(&file);
            }
            cases.push(case);
        }
        Ok(cases)
    }

    /// The name under which its samples are kept.
    pub fn name(&self) -> String {
        let file = self.options.scenario.as_deref().and_then(Path::file_stem);
        let default = file.map_or("default".into(), |stem| stem.to_string_lossy().into());
        self.name.clone().unwrap_or(default)
    }

    /// Plays one seed, without payloads. A panic is recorded, so that it does not cost the batch.
    fn play(&self, seed: u64, tuning: &Tuning) -> Result<Sample, BatchError> {
        let mut options = Options { seed: Some(seed), ..self.options.clone() };
        if let Some(turn) = seed.checked_rem(self.producer_cities.len() as u64) {
            options.producer_city = Some(self.producer_cities[turn as usize].clone());
        }
        let plan = options.plan()?;
        let settings = Settings { tuning: *tuning, ..Settings::default() };
        let simulate = || sim::simulate(&plan, Arithmetic::Hollow, &settings);
        let figures = match catch_unwind(AssertUnwindSafe(simulate)) {
            Ok(run) => Sample::of(&check::judge(run?.records)),
            Err(_) => Sample { broken: vec!["panic".into()], ..Sample::default() },
        };
        Ok(Sample { case: self.name(), seed, ..figures })
    }
}

impl Sample {
    fn of(report: &Report) -> Sample {
        let round = |value: f64| value.is_finite().then(|| (value * 1e4).round() / 1e4);
        let latency = report.latency_ms.overall;
        let findings = report.promises.iter().chain(&report.limits);
        Sample {
            p50_ms: latency.and_then(|spread| round(spread.p50)),
            p99_ms: latency.and_then(|spread| round(spread.p99)),
            received: report.received_ratio.and_then(|spread| round(spread.p50)),
            sent: report.sent_ratio.and_then(|spread| round(spread.p50)),
            broken: findings
                .filter(|(_, finding)| finding.verdict == Verdict::Broken)
                .map(|(name, _)| (*name).into())
                .collect(),
            ..Sample::default()
        }
    }
}

/// Plays each case with the seed beside it, one run to a thread, and returns the samples in the
/// same order. `progress` is told how many runs have ended.
pub fn play(
    runs: &[(&Case, u64)],
    tuning: &Tuning,
    threads: usize,
    progress: &(dyn Fn(usize) + Sync),
) -> Result<Vec<Sample>, BatchError> {
    let (waiting, ended) = (Mutex::new(runs.iter().enumerate()), Mutex::new(Vec::new()));
    let work = || {
        for (index, (case, seed)) in iter::from_fn(|| lock(&waiting).next()) {
            let outcome = case.play(*seed, tuning);
            if outcome.is_err() {
                lock(&waiting).by_ref().for_each(drop);
            }
            let mut ended = lock(&ended);
            ended.push((index, outcome));
            progress(ended.len());
        }
    };
    thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut ended = std::mem::take(&mut *lock(&ended));
    ended.sort_by_key(|&(index, _)| index);
    ended.into_iter().map(|(_, outcome)| outcome).collect()
}

/// Writes samples as lines of JSON, so that the parts of a batch can be joined with `cat`.
pub fn save(path: &Path, samples: &[Sample]) -> io::Result<()> {
    let line = |sample| serde_json::to_string(sample).expect("samples are plain data") + "\n";
    fs::write(path, samples.iter().map(line).collect::<String>())
}

/// Reads what [`save`] wrote.
pub fn load(path: &Path) -> Result<Vec<Sample>, BatchError> {
    let parse = |(line, at)| serde_json::from_str(line).map_err(|why| BatchError::Sample(at, why));
    fs::read_to_string(path)?.lines().zip(1..).map(parse).collect()
}
