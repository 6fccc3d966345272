//! A small chain: Commonware's simplex, with its blocks and votes carried by Rhizome alone.
//!
//! Its keys are fixed, so it is for trying things out and nothing else.

mod app;
mod attacks;
mod committee;
mod network;
mod past;
mod roll_call;
mod store;
mod sync;
mod validator;

use std::time::{Duration, Instant};

use clap::Parser;

use self::network::Network;

/// Starts validator processes on this machine, and shows them finalising blocks.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Args {
    /// How many validators to start.
    #[arg(long, default_value_t = 4)]
    validators: usize,
    /// Stop once all have executed so many blocks.
    #[arg(long, default_value_t = 50)]
    blocks: usize,
    /// Options for every validator, after `--`. See `chain validator --help`.
    #[arg(last = true)]
    options: Vec<String>,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Runs one validator, until its standard input is closed.
    Validator(validator::Args),
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    if let Some(Command::Validator(args)) = args.command {
        return validator::run(args);
    }
    let mut network = Network::new(std::env::current_exe()?, args.validators, args.options)?;
    (0..args.validators).try_for_each(|index| network.start(index, &[]))?;
    println!("Started {} validators. They need a few seconds to find each other.", args.validators);
    let mut times = Vec::new();
    for count in 1..=args.blocks {
        network
            .wait("the next block", |logs| logs.iter().all(|log| log.executed.len() >= count))?;
        times.push(Instant::now());
        println!("{}: executed by all", network.logs()[0].executed[count - 1]);
    }
    network.check_agreement()?;
    let mean = match times[..] {
        [first, .., last] => (last - first) / (times.len() as u32 - 1),
        _ => Duration::ZERO,
    };
    println!("All executed the same {} blocks, one every {mean:.0?} on average.", args.blocks);
    Ok(())
}
