//! `rhizome reload`

use std::io::Write;
use std::process::ExitCode;

use rhizome_node::{Reloaded, Standing};
use ureq::http::Method;

use crate::client::{Client, parse};
use crate::output::stdout;

/// Have a node read its roster file and its pins again, as SIGHUP does, and say what came of it.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { client }: Args) -> anyhow::Result<ExitCode> {
    let answer = client.send(Method::POST, "/v1/roster/reload", &[])?;
    let Reloaded { roster, members, joined, left, moved, disowned, pins, standing } =
        parse(answer)?;
    writeln!(
        stdout(),
        "roster {roster}: {members} members, {joined} joined, {left} left, {moved} moved"
    )?;
    if standing == Standing::Follower {
        writeln!(stdout(), "this node is not a member, and follows through {pins} pins")?;
    } else if pins > 0 {
        writeln!(stdout(), "this node has {pins} pins")?;
    }
    if disowned > 0 {
        eprintln!(
            "warning: it disowns {disowned} recent blocks, which nodes that missed them can no longer \
             fetch; to retire a producer without this, keep its entry and give it a `last_height`"
        );
    }
    Ok(ExitCode::SUCCESS)
}
