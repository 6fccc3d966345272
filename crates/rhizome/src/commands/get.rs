//! `rhizome get`

use std::fs;
use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use rhizome_node::BlockHash;

use crate::client::Client;
use crate::output::stdout;

/// Fetch a delivered block's bytes.
#[derive(clap::Args)]
pub struct Args {
    /// The block's height.
    height: u64,
    /// Get the block with this hash, from any node that holds it, even if this node has delivered
    /// another for the height.
    #[arg(long, value_name = "HEX")]
    hash: Option<BlockHash>,
    /// Where to write the bytes [default: standard output].
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { height, hash, out, client }: Args) -> anyhow::Result<ExitCode> {
    ensure!(
        out.is_some() || !io::stdout().is_terminal(),
        "a block is binary: give --out, or redirect the output"
    );
    // All of it is read first, so that a broken connection leaves no half of a block behind.
    let bytes = client.block(height, hash)?;
    match out {
        Some(file) => {
            fs::write(&file, bytes).with_context(|| format!("cannot write {}", file.display()))?
        }
        None => stdout().write_all(&bytes).and_then(|()| stdout().flush())?,
    }
    Ok(ExitCode::SUCCESS)
}
