//! `rhizome explain`

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use rhizome_explain::{Picture, Traces, write_perfetto};

use crate::client::Client;
use crate::output::{printable, stdout};

/// Say why a block took as long as it did: at a running node, or from traces.
#[derive(clap::Args)]
pub struct Args {
    /// The block's height.
    height: u64,
    /// Read the traces in this directory, and ask no node: a run's --out, or files that nodes saved.
    #[arg(long, value_name = "DIR")]
    from: Option<PathBuf>,
    /// Explain the delivery to the node at this position in the roster [default: the slowest].
    #[arg(long, value_name = "NUMBER", requires = "from")]
    node: Option<u32>,
    /// Print JSON.
    #[arg(long)]
    json: bool,
    /// Also write a page with a waterfall, and with rates and penalties over time.
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Also write the traces in Chrome's JSON format, which ui.perfetto.dev opens.
    #[arg(long, value_name = "FILE")]
    perfetto: Option<PathBuf>,
    #[command(flatten)]
    client: Client,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { height, from, node, json, html, perfetto, client } = args;
    let traces = match from {
        Some(directory) => Traces::load(&directory)?,
        None => client.traces(&format!("/v1/trace/{height}"))?,
    };
    let explanation = traces.explain(height, node)?;
    if json {
        writeln!(stdout(), "{}", serde_json::to_string_pretty(&explanation)?)?;
    } else {
        write!(stdout(), "{}", printable(&explanation.to_string()))?;
    }
    if let Some(file) = html {
        fs::write(&file, Picture::new(&traces, &explanation).to_page())
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    if let Some(file) = perfetto {
        File::create(&file)
            .and_then(|out| write_perfetto(&traces, &explanation, BufWriter::new(out)))
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(ExitCode::SUCCESS)
}
