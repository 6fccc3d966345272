//! The commands that test Rhizome, hostile peers among them. They are the cargo feature `lab`, which
//! a binary for production leaves out.

mod check;
mod devnet;
mod events;
mod peer;
mod record;
mod sim;
mod tether;

use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use signal_hook::consts::{SIGINT, SIGTERM};

#[derive(clap::Subcommand)]
pub enum Command {
    Devnet(devnet::Args),
    Sim(sim::Args),
    Record(record::Args),
    Check(check::Args),
    Events(events::Args),
    #[command(hide = true)]
    Tether(tether::Args),
    #[command(hide = true)]
    Peer(peer::Args),
}

pub fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Devnet(args) => devnet::run(args),
        Command::Sim(args) => sim::run(args),
        Command::Record(args) => record::run(args),
        Command::Check(args) => check::run(args),
        Command::Events(args) => events::run(args),
        Command::Tether(args) => tether::run(args),
        Command::Peer(args) => peer::run(args),
    }
}

/// A flag that Ctrl-C and SIGTERM raise, in place of ending the process.
fn interruption() -> std::io::Result<Arc<AtomicBool>> {
    let flag = Arc::default();
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::clone(&flag))?;
    }
    Ok(flag)
}
