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
    // This takes a roster from which a stolen key has been struck out. It is off because one deleted entry shifts the
    // turns, and loses other producers' confirmed blocks for every node that lacks them. Give it for the one reload
    // after such a change. There is no gain to measure. See journal/bugs/roster-disowns-blocks.md.
    /// Reload although the roster disowns blocks that the node holds. Nodes that lack those can never fetch them.
    #[arg(long)]
    disown: bool,
}

pub fn run(Args { client, disown }: Args) -> anyhow::Result<ExitCode> {
    let query = if disown { "?disown=true" } else { "" };
    let answer = client.send(Method::POST, &format!("/v1/roster/reload{query}"), &[])?;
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
        writeln!(
            stdout(),
            "it disowns {disowned} recent blocks, which no node can fetch any more"
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
