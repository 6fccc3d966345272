//! `rhizome sim disturb`

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::process::ExitCode;
use std::sync::{Mutex, mpsc};
use std::thread;

use anyhow::Context;
use rhizome_lab::batch::parse_seeds;
use rhizome_lab::check;
use rhizome_lab::map::Map;
use rhizome_lab::report::{Report, Verdict};
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::{self, Arithmetic, Draw, Settings, SimError};
use rhizome_mesh::Tuning;

use crate::output::stdout;

/// A queue overflows when its line dips, whatever the nodes do. So this promise is only tallied.
const ONLY_TALLIED: &str = "polite";
/// The tally always has these columns, and one for any other promise that broke.
const COLUMNS: [&str; 3] = ["recovers", "on-time", "stable"];

#[derive(clap::Args)]
pub struct Args {
    /// One seed, or FIRST..LAST
    #[arg(value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// How many nodes each draw has, in place of the 12 to 40 that it draws
    #[arg(long)]
    nodes: Option<usize>,
    /// Print each draw as a scenario file, and play nothing
    #[arg(long)]
    print: bool,
    /// How many draws to play at once; by default one for each core
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Change one of the protocol's parameters in every draw
    #[arg(long, value_name = "NAME=VALUE", value_delimiter = ',')]
    tune: Vec<String>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let draws = args.seeds.map(|seed| Draw::new(seed, args.nodes));
    if args.print {
        for draw in draws {
            write!(stdout(), "{}", draw.text)?;
        }
        return Ok(ExitCode::SUCCESS);
    }
    let tuning: Tuning = toml::from_str(&args.tune.join("\n")).context("bad --tune")?;
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);

    let mut tally = Tally::default();
    let (mut played, mut broken) = (0, 0);
    sweep(draws, Draw::scenario, Arithmetic::Hollow, tuning, threads, |draw, outcome| {
        let problems = match outcome {
            Ok(report) => {
                tally.add(&draw, &report);
                first_breaches(&report)
            }
            Err(error) => vec![error.to_string()],
        };
        played += 1;
        if problems.is_empty() {
            return Ok(());
        }
        broken += 1;
        writeln!(stdout(), "seed {} ({draw}): {}", draw.seed, problems.join("; "))
    })?;
    tally.write(&mut stdout())?;
    writeln!(stdout(), "{broken} of {played} draws broke a promise other than {ONLY_TALLIED}")?;
    Ok(if broken == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Simulates cases, one to a thread, and hands each outcome to `conclude` as it comes.
pub fn sweep<T: Send>(
    cases: impl Iterator<Item = T> + Send,
    scenario: impl Fn(&T) -> Scenario + Sync,
    arithmetic: Arithmetic,
    tuning: Tuning,
    threads: usize,
    mut conclude: impl FnMut(T, anyhow::Result<Report>) -> io::Result<()>,
) -> io::Result<()> {
    let judge = |scenario: Scenario| {
        let plan = scenario.resolve(Map::built_in())?;
        let settings = Settings { tuning, ..Settings::default() };
        let run = match sim::simulate(&plan, arithmetic, &settings) {
            Err(SimError::NeedsPayloads) => sim::simulate(&plan, Arithmetic::Full, &settings),
            run => run,
        };
        Ok(check::judge(run?.records))
    };
    let cases = Mutex::new(cases);
    let work = |outcomes: mpsc::Sender<_>| {
        while let Some(case) = cases.lock().ok().and_then(|mut cases| cases.next()) {
            let scenario = scenario(&case);
            let outcome = std::panic::catch_unwind(|| judge(scenario));
            if outcomes.send((case, outcome.unwrap_or(Err(anyhow::anyhow!("panicked"))))).is_err() {
                return;
            }
        }
    };
    thread::scope(|scope| {
        let (sender, outcomes) = mpsc::channel();
        for sender in std::iter::repeat_n(sender, threads) {
            scope.spawn(|| work(sender));
        }
        outcomes.into_iter().try_for_each(|(case, outcome)| conclude(case, outcome))
    })
}

fn first_breaches(report: &Report) -> Vec<String> {
    let findings = report.promises.iter().chain(&report.limits);
    findings
        .filter(|(name, finding)| finding.verdict == Verdict::Broken && *name != ONLY_TALLIED)
        .map(|(name, finding)| format!("{name}: {}", finding.reasons[0]))
        .collect()
}

/// For each kind of disturbance and each promise: how many draws broke it, and how many judged it.
#[derive(Default)]
struct Tally(BTreeMap<String, BTreeMap<&'static str, (usize, usize)>>);

impl Tally {
    fn add(&mut self, draw: &Draw, report: &Report) {
        let mut rows = Vec::from_iter(draw.disturbances.iter().map(|kind| format!("with {kind}")));
        if let [kind] = draw.disturbances[..] {
            rows.push(format!("only {kind}"));
        }
        rows.push("all".into());
        rows.extend(draw.inside_envelope.then(|| "inside the envelope".into()));
        for row in rows {
            let row = self.0.entry(row).or_default();
            for (name, finding) in report.promises.iter().chain(&report.limits) {
                let (broken, judged) = row.entry(name).or_default();
                *broken += usize::from(finding.verdict == Verdict::Broken);
                *judged += usize::from(finding.verdict != Verdict::NotExercised);
            }
        }
    }

    fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let broken = self.0.get("all").into_iter().flatten().filter(|(_, (broken, _))| *broken > 0);
        let others = broken.map(|(name, _)| *name).filter(|name| !COLUMNS.contains(name));
        let columns = Vec::from_iter(COLUMNS.into_iter().chain(others));
        write!(out, "\n{:20}", "broken/judged")?;
        columns.iter().try_for_each(|name| write!(out, "{name:>12}"))?;
        for (title, row) in &self.0 {
            write!(out, "\n{title:20}")?;
            for (broken, judged) in columns.iter().map(|name| row[name]) {
                write!(out, "{:>12}", format!("{broken}/{judged}"))?;
            }
        }
        writeln!(out, "\n")
    }
}
