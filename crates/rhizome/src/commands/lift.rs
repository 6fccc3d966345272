//! `rhizome lift`

use std::io::Write;
use std::process::ExitCode;

use crate::client::Client;
use crate::output::stdout;

/// Let a peer that was cut off be a neighbour again.
#[derive(clap::Args)]
pub struct Args {
    /// The peer's key, as `rhizome status` shows it.
    key: String,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { key, client }: Args) -> anyhow::Result<ExitCode> {
    client.delete(&format!("/v1/peers/{key}/cut-off"))?;
    writeln!(stdout(), "{key} is no longer cut off")?;
    Ok(ExitCode::SUCCESS)
}
