//! `rhizome check`

use std::path::PathBuf;
use std::process::ExitCode;

use rhizome_lab::check;

/// Judge the promises from records that clients took, on one machine or many.
#[derive(clap::Args)]
pub struct Args {
    /// Files of records, or directories to search for `.jsonl` files.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Write the report as one HTML page, with charts and a replay on a map.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let report = check::judge(check::load(&args.records)?);
    let verdict = report.print(args.json)?;
    if let Some(path) = &args.html {
        report.write_page(path)?;
    }
    Ok(verdict)
}
