//! `rhizome check`

use std::path::PathBuf;
use std::process::ExitCode;

use rhizome_explain::{ExplainError, Traces};
use rhizome_lab::check;

/// Judge the promises from records that clients took, on one machine or many.
#[derive(clap::Args)]
pub struct Args {
    /// Files of records, or directories to search for `.jsonl` files.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// The nodes' traces, which explain a late block [default: the first directory of records].
    #[arg(long, value_name = "DIR")]
    traces: Option<PathBuf>,
    /// Write the report as one HTML page, with charts and a replay on a map.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print the report as JSON.
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut report = check::judge(check::load(&args.records)?);
    if report.was_late() || args.html.is_some() {
        let directory = args.records.iter().find(|path| path.is_dir());
        match args.traces.as_ref().or(directory).map(|path| Traces::load(path)) {
            // Records need not come with traces.
            Some(Err(ExplainError::NoTraces(_))) if args.traces.is_none() => {}
            Some(traces) => report.explain(traces.as_ref()),
            None => {}
        }
    }
    let verdict = report.print(args.json)?;
    if let Some(path) = &args.html {
        report.write_page(path)?;
    }
    Ok(verdict)
}
