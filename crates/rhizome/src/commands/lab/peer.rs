//! `rhizome peer`

use std::fs::File;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rhizome_lab::hostile::{Kind, Part, run_live};
use rhizome_node::Config;

/// Run one of the lab's hostile or observing peers in a node's place. The devnet starts them this way.
#[derive(clap::Args)]
pub struct Args {
    /// The settings of the node whose place it takes
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// How it behaves
    #[arg(long)]
    kind: Kind,
    /// The position in the roster of the node that it tries to sit next to
    #[arg(long, value_name = "NODE")]
    target: Option<u32>,
    /// The scenario's seed, from which a `prophet` works out the blocks
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Where it appends what it testifies to, for `rhizome check`
    #[arg(long, value_name = "FILE")]
    records: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let config = Config::load(&args.config)?;
    let records = File::options().create(true).append(true).open(&args.records);
    let records = records.with_context(|| format!("cannot open {}", args.records.display()))?;
    match run_live(&config, &Part::alone(args.kind, args.target, args.seed), records)? {}
}
