//! `rhizome roster`

mod admit;
mod file;
mod refound;
mod remove;
mod stake;

use std::process::ExitCode;

/// Work with a network's roster.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Admit(admit::Args),
    Stake(stake::Args),
    Remove(remove::Args),
    Refound(refound::Args),
}

pub fn run(Args { action }: Args) -> anyhow::Result<ExitCode> {
    match action {
        Action::Admit(args) => admit::run(args),
        Action::Stake(args) => stake::run(args),
        Action::Remove(args) => remove::run(args),
        Action::Refound(args) => refound::run(args),
    }
}
