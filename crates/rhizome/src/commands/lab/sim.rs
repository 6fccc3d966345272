//! `rhizome sim`

mod batch;
mod disturb;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::io::{self, BufWriter, IsTerminal};
use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use rhizome_lab::batch::parse_seeds;
use rhizome_lab::map::Map;
use rhizome_lab::report::Verdict;
use rhizome_lab::scenario::{Options, Scenario};
use rhizome_lab::sim::{self, Arithmetic, Edition, Settings, trace};
use rhizome_mesh::Tuning;
use tracing::Level;

use crate::output::stdout;

/// Play a scenario in deterministic virtual time with the real protocol code, and judge the promises.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    options: Options,
    /// How many threads to use; by default one for each core. The run is the same on any number
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    // This can show a trapdoor forgery or wrong bytes, which a hollow run cannot. It is off because real arithmetic
    // costs each node a tenth of a second a block. Give it to judge `right-bytes` and `clean` on a large mesh. The gain
    // was not measured as a figure. See journal/simulator.md.
    /// Use real payloads and cryptography, as small runs do by default
    #[arg(long, group = "arithmetic")]
    full_crypto: bool,
    // This saves a tenth of a second for each node and block, and among honest nodes gives the same run. It is off
    // because small runs can afford to judge `right-bytes` and `clean`. Give it for sweeps of many small runs. See
    // journal/simulator.md.
    /// Leave payloads and cryptography out and charge their time, as large runs do by default
    #[arg(long, group = "arithmetic")]
    hollow: bool,
    // This shows what the check is worth: without it, six polluters among 300 nodes made 63 % of deliveries late. It is
    // off because no real node runs so. Give it only for that comparison. See journal/hostile-peers.md.
    /// As --hollow, and let every piece pass its check, to see what the check prevents
    #[arg(long, group = "arithmetic")]
    unchecked: bool,
    /// Change one of the protocol's parameters, such as feedback_ms=10 or overlay.target=12
    #[arg(long, value_name = "NAME=VALUE", value_delimiter = ',')]
    tune: Vec<String>,
    /// Write a CSV table with a row for each node and block
    #[arg(long, value_name = "FILE")]
    trace: Option<PathBuf>,
    /// Print the nodes' logs from this level up, with the run's time. They are in order with
    /// --threads 1
    #[arg(long, value_name = "LEVEL")]
    log: Option<Level>,
    /// Print the protocol's counters, as the mean for a node and a block
    #[arg(long)]
    counters: bool,
    /// In place of a scenario, draw a small mesh and its faults from a seed, or from each of
    /// FIRST..LAST
    #[arg(long, value_name = "SEEDS", value_parser = parse_seeds, conflicts_with_all = [
        "scenario", "nodes", "blocks", "block_size", "loss", "mbit", "hostile", "cities",
        "producer_city", "seed", "hostile_kinds", "attacker", "queue_ms", "policer_kb", "told",
    ])]
    fault_mix: Option<RangeInclusive<u64>>,
    /// What the fault mixes may draw. An edition never changes, so a seed keeps its meaning
    #[arg(long, value_name = "NUMBER", default_value = "1", requires = "fault_mix")]
    edition: Edition,
}

#[derive(clap::Subcommand)]
enum Command {
    #[command(flatten)]
    Batch(batch::Command),
    /// Draw disturbances from seeds, play each draw without payloads, and tally what broke.
    Disturb(disturb::Args),
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.command {
        Some(Command::Batch(command)) => return batch::run(command),
        Some(Command::Disturb(args)) => return disturb::run(args),
        None => {}
    }
    if let Some(level) = args.log {
        let logs = tracing_subscriber::fmt().with_max_level(level).with_writer(io::stderr);
        logs.without_time().with_target(false).with_ansi(false).init();
    }
    let tuning: Tuning = toml::from_str(&args.tune.join("\n")).context("bad --tune")?;
    let threads = args.threads.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let chosen = [
        (args.full_crypto, Arithmetic::Full),
        (args.hollow, Arithmetic::Hollow),
        (args.unchecked, Arithmetic::Unchecked),
    ];
    let chosen = chosen.into_iter().find_map(|(flag, arithmetic)| flag.then_some(arithmetic));

    let plan = match args.fault_mix {
        None => args.options.plan()?,
        Some(seeds) if seeds.start() == seeds.end() => {
            let scenario = sim::fault_mix(args.edition, *seeds.start());
            let Scenario { nodes, producers, turn, blocks, retain_blocks, links, .. } = &scenario;
            eprintln!("{nodes} nodes, {producers} producers with turns of {turn}");
            eprintln!("{blocks} blocks, of which {retain_blocks} are kept\n{links:?}");
            let Scenario { position, position_skew_s: skew, position_lost_s: lost, .. } = &scenario;
            if let Some(source) = position {
                eprintln!("position from {source:?}, up to {skew} s apart, lost for {lost} s");
                eprintln!("clients give it, if any do, at {}", scenario.position_told);
            }
            scenario.groups.iter().for_each(|group| eprintln!("{group:?}"));
            scenario.faults.iter().for_each(|fault| eprintln!("{fault:?}"));
            scenario.resolve(Map::built_in())?
        }
        Some(seeds) => {
            let arithmetic = chosen.unwrap_or(Arithmetic::Full);
            return sweep(args.edition, seeds, arithmetic, tuning, threads);
        }
    };
    let create = |path| File::create(path).with_context(|| format!("cannot create {path:?}"));
    let trace_file = args.trace.as_ref().map(create).transpose()?;

    let arithmetic = chosen.unwrap_or(Arithmetic::for_size_of(&plan));
    let progress = |reached: Duration| {
        if io::stderr().is_terminal() {
            eprint!("{:.2} of about {:.0} s\r", reached.as_secs_f64(), plan.quiet.as_secs_f64());
        }
    };
    let began = Instant::now();
    let run = sim::simulate(
        &plan,
        arithmetic,
        &Settings { threads, tuning, progress: &progress, ..Settings::default() },
    )?;
    eprintln!(
        "run {:?}: {:.1} s and {} packets, simulated in {:.1} s {} payloads",
        run.hash,
        run.length.as_secs_f64(),
        run.packets,
        began.elapsed().as_secs_f64(),
        if arithmetic == Arithmetic::Full { "with" } else { "without" },
    );
    for (name, &total) in run.counters.iter().filter(|_| args.counters) {
        eprintln!("{name:>28} {:.2}", total as f64 / (plan.nodes.len() * plan.blocks.len()) as f64);
    }
    if let Some(file) = trace_file {
        trace::write_csv(&run.trace, &plan, BufWriter::new(file))?;
    }
    Ok(rhizome_lab::conclude(run.records, run.traces, &args.options)?)
}

/// Runs many fault mixes, one to a thread, and prints those that break a promise.
fn sweep(
    edition: Edition,
    seeds: RangeInclusive<u64>,
    arithmetic: Arithmetic,
    tuning: Tuning,
    threads: usize,
) -> anyhow::Result<ExitCode> {
    let (mut failed, mut tally) = (0, BTreeMap::<_, usize>::new());
    let scenario = |&seed: &u64| sim::fault_mix(edition, seed);
    disturb::sweep(seeds.clone(), scenario, arithmetic, tuning, threads, |seed, outcome| {
        let problems = match outcome {
            Ok(report) if report.held() => return Ok(()),
            Ok(report) => {
                for (name, finding) in report.promises.iter().chain(&report.limits) {
                    if finding.verdict == Verdict::Broken {
                        *tally.entry(*name).or_default() += 1;
                    }
                }
                report.breaches().join("; ")
            }
            Err(error) => error.to_string(),
        };
        failed += 1;
        writeln!(stdout(), "seed {seed}: {problems}")
    })?;
    for (name, count) in tally {
        writeln!(stdout(), "{count} broke {name}")?;
    }
    writeln!(stdout(), "{failed} of {} fault mixes broke a promise", seeds.count())?;
    Ok(if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
