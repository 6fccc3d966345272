//! `rhizome roster`

mod admit;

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
}

pub fn run(Args { action }: Args) -> anyhow::Result<ExitCode> {
    match action {
        Action::Admit(args) => admit::run(args),
    }
}
