//! `rhizome get`

use std::fs;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};

use crate::client::Client;
use crate::output::stdout;

/// Fetch a delivered block's bytes.
#[derive(clap::Args)]
pub struct Args {
    /// The block's height.
    height: u64,
    /// Where to write the bytes [default: standard output].
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { height, out, client }: Args) -> anyhow::Result<ExitCode> {
    ensure!(
        out.is_some() || !io::stdout().is_terminal(),
        "a block is binary: give --out, or redirect the output"
    );
    // All of it is read first, so that a broken connection leaves no half of a block behind.
    let bytes = client.get(&format!("/v1/blocks/{height}"))?.into_with_config().read_to_vec()?;
    match out {
        Some(file) => {
            fs::write(&file, bytes).with_context(|| format!("cannot write {}", file.display()))?
        }
        None => stdout().write_all(&bytes).and_then(|()| stdout().flush())?,
    }
    Ok(ExitCode::SUCCESS)
}
