//! `rhizome sim batch` and `rhizome sim compare`

use std::io::Write;
use std::io::{self, IsTerminal};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::thread;

use anyhow::{Context, ensure};
use rhizome_lab::batch::{self, Case, Comparison, Sample};
use rhizome_mesh::Tuning;

use crate::output::stdout;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Play many seeds without payloads, and save their figures or compare them with a baseline.
    ///
    /// With neither --save nor --against, exits with 1 if a run breaks a promise.
    Batch(Box<Batch>),
    /// Compare two saved batches, seed by seed. Exits with 1 if the second is worse.
    Compare { before: PathBuf, after: PathBuf },
}

#[derive(clap::Args)]
pub struct Batch {
    #[command(flatten)]
    case: Case,
    /// In place of one scenario, play the cases of a file that has the flags of one on each line
    #[arg(long, value_name = "FILE", conflicts_with_all = ["Options", "seeds", "producer_cities", "name"])]
    suite: Option<PathBuf>,
    /// Play only the cases with these names
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    only: Vec<String>,
    /// Play only the Kth of every N runs, to share a batch among N machines
    #[arg(long, value_name = "K/N", value_parser = parse_part, default_value = "1/1")]
    part: (usize, usize),
    /// Write the figures of each run to this file
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Compare with a saved batch, and exit with 1 if this one is worse
    #[arg(long, value_name = "FILE")]
    against: Option<PathBuf>,
    /// How many runs to play at once; by default one for each core
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Change one of the protocol's parameters in every run
    #[arg(long, value_name = "NAME=VALUE", value_delimiter = ',')]
    tune: Vec<String>,
}

fn parse_part(text: &str) -> Result<(usize, usize), String> {
    match text.split_once('/').map(|(part, parts)| (part.parse(), parts.parse())) {
        Some((Ok(part), Ok(parts))) if (1..=parts).contains(&part) => Ok((part, parts)),
        _ => Err("expected K/N, with K from 1 to N".into()),
    }
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Batch(args) => play(*args),
        Command::Compare { before, after } => compare(&load(&before)?, &load(&after)?),
    }
}

fn play(args: Batch) -> anyhow::Result<ExitCode> {
    let tuning: Tuning = toml::from_str(&args.tune.join("\n")).context("bad --tune")?;
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let baseline = args.against.as_deref().map(load).transpose()?;
    let mut cases = match &args.suite {
        Some(path) => Case::read_suite(path).with_context(|| format!("cannot read {path:?}"))?,
        None => vec![args.case],
    };
    for name in &args.only {
        ensure!(cases.iter().any(|case| case.name() == *name), "no case is called `{name}`");
    }
    cases.retain(|case| args.only.is_empty() || args.only.contains(&case.name()));

    let (part, parts) = args.part;
    let runs = cases.iter().flat_map(|case| case.seeds.clone().map(move |seed| (case, seed)));
    let runs: Vec<_> = runs.skip(part - 1).step_by(parts).collect();
    let progress = |ended| {
        if io::stderr().is_terminal() {
            eprint!("{ended} of {} runs\r", runs.len());
        }
    };
    let samples = batch::play(&runs, &tuning, threads, &progress)?;
    for Sample { case, seed, broken, .. } in
        samples.iter().filter(|sample| !sample.broken.is_empty())
    {
        eprintln!("{case}: seed {seed} broke {}", broken.join(", "));
    }
    if let Some(path) = &args.save {
        batch::save(path, &samples).with_context(|| format!("cannot write {path:?}"))?;
    }
    let all_held = samples.iter().all(|sample| sample.broken.is_empty());
    match baseline {
        Some(baseline) => compare(&baseline, &samples),
        None if all_held || args.save.is_some() => Ok(ExitCode::SUCCESS),
        None => Ok(ExitCode::FAILURE),
    }
}

fn load(path: &Path) -> anyhow::Result<Vec<Sample>> {
    batch::load(path).with_context(|| format!("cannot read {path:?}"))
}

fn compare(before: &[Sample], after: &[Sample]) -> anyhow::Result<ExitCode> {
    let comparison = Comparison::new(before, after)?;
    write!(stdout(), "{comparison}")?;
    Ok(if comparison.regressions().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
