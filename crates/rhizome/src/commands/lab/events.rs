//! `rhizome events`

use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use rhizome_explain::{ExplainError, Traces};
use serde_json::json;

use crate::output::stdout;

/// Print the events of traces for a script: one line of JSON each, with the node's number and the Unix time.
#[derive(clap::Args)]
pub struct Args {
    /// A trace file, or a directory to search for them.
    traces: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let mut out = BufWriter::new(stdout());
    for (node, trace) in Traces::load(&args.traces)?.iter() {
        for record in trace.records() {
            let record = record.map_err(ExplainError::from)?;
            let at_us = trace.zero_us.saturating_add_unsigned(record.at_us);
            writeln!(out, "{}", json!({ "node": node, "at_us": at_us, "event": record.event }))?;
        }
    }
    out.flush()?;
    Ok(ExitCode::SUCCESS)
}
