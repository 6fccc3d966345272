//! `rhizome reload`

use std::io::Write;
use std::process::ExitCode;

use rhizome_node::Reloaded;
use ureq::http::Method;

use crate::client::{Client, parse};
use crate::output::stdout;

/// Have a node read its roster file again, as SIGHUP does, and say what came of it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { client }: Args) -> anyhow::Result<ExitCode> {
    let answer = client.send(Method::POST, "/v1/roster/reload", &[])?;
    let Reloaded { roster, members, joined, left, moved, disowned } = parse(answer)?;
    writeln!(
        stdout(),
        "roster {roster}: {members} members, {joined} joined, {left} left, {moved} moved"
    )?;
    if disowned > 0 {
        eprintln!(
            "warning: it disowns {disowned} recent blocks, which nodes that missed them can no longer \
             fetch; to retire a producer without this, keep its entry and give it a `last_height`"
        );
    }
    Ok(ExitCode::SUCCESS)
}
