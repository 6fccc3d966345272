//! The `rhizome` command.
#![warn(clippy::print_stdout, reason = "it panics on a closed pipe; use `output::stdout`")]

mod client;
mod commands;
mod heap;
mod log;
mod options;
mod output;
mod systemd;
mod usage;

use std::process::ExitCode;

use clap::Parser;

/// Carries large signed blocks to every validator, over lossy links and past hostile peers.
#[derive(Parser)]
#[command(name = "rhizome", version)]
enum Command {
    Keygen(commands::keygen::Args),
    Init(commands::init::Args),
    Roster(commands::roster::Args),
    Config(commands::config::Args),
    Run(commands::run::Args),
    Signer(commands::signer::Args),
    Publish(commands::publish::Args),
    Get(commands::get::Args),
    Watch(commands::watch::Args),
    Status(commands::status::Args),
    Network(commands::network::Args),
    Explain(commands::explain::Args),
    Evidence(commands::evidence::Args),
    Reload(commands::reload::Args),
    Lift(commands::lift::Args),
    Format(commands::format::Args),
    Migrate(commands::migrate::Args),
    #[cfg(feature = "lab")]
    #[command(flatten)]
    Lab(Box<commands::lab::Command>),
    Completions(commands::completions::Args),
}

/// A command that ran and has a verdict returns its own exit code. Whatever stops it from running,
/// such as bad input, exits with 2, as a bad flag does.
fn main() -> ExitCode {
    run(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {}", output::printable(&format!("{error:#}")));
        ExitCode::from(2)
    })
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    rhizome_mesh::KernelCeiling::from_environment()?;
    match command {
        Command::Keygen(args) => commands::keygen::run(args),
        Command::Init(args) => commands::init::run(args),
        Command::Roster(args) => commands::roster::run(args),
        Command::Config(args) => commands::config::run(args),
        Command::Run(args) => commands::run::run(args),
        Command::Signer(args) => commands::signer::run(args),
        Command::Publish(args) => commands::publish::run(args),
        Command::Get(args) => commands::get::run(args),
        Command::Watch(args) => commands::watch::run(args),
        Command::Status(args) => commands::status::run(args),
        Command::Network(args) => commands::network::run(args),
        Command::Explain(args) => commands::explain::run(args),
        Command::Evidence(args) => commands::evidence::run(args),
        Command::Reload(args) => commands::reload::run(args),
        Command::Lift(args) => commands::lift::run(args),
        Command::Format(args) => commands::format::run(args),
        Command::Migrate(args) => commands::migrate::run(args),
        #[cfg(feature = "lab")]
        Command::Lab(command) => commands::lab::run(*command),
        Command::Completions(args) => commands::completions::run(args),
    }
}
