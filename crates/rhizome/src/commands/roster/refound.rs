//! `rhizome roster refound`

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use rhizome_mesh::{Finality, Genesis, Standing};

use super::file::{RosterFile, set};
use crate::client::Client;
use crate::output::stdout;

/// Put a roster's witnesses in office without a handover, as when a third of the stake is gone for good.
///
/// This is safe only if no height above --above has been signed, and the witnesses that are gone never run with the
/// old roster again. Otherwise two blocks can be confirmed at one height. So stop publishing first.
///
/// Make all other edits to the roster before. Run this once, beside a running public node, and give the resulting
/// file to every node.
#[derive(clap::Args)]
pub struct Args {
    /// The roster file, in which the line `genesis` is written.
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The highest height that any producer may have signed. The new witnesses confirm only higher ones.
    #[arg(long, value_name = "HEIGHT")]
    above: u64,
    #[command(flatten)]
    client: Client,
}

pub fn run(Args { roster: path, above, client }: Args) -> anyhow::Result<ExitCode> {
    let mut file = RosterFile::read(path)?;
    let old = &file.roster;
    ensure!(
        old.finality() == Finality::Witnesses,
        "this roster leaves finality to the host, and has no witnesses; to get some, delete its line `finality` first"
    );
    let status = client.status().context("cannot ask a node for its epoch and heights")?;
    ensure!(
        status.network == old.network(),
        "the node is in the network {}, and the roster is of {}",
        status.network,
        old.network()
    );
    ensure!(
        status.epoch.is_some() || status.standing == Standing::Public || status.public_members < 2,
        "this node follows no epoch, as it is not public; ask a public member with `--api`"
    );
    let newest = status.newest_height.unwrap_or(0);
    ensure!(
        above >= newest,
        "the node knows of a block at height {newest}, so --above must be at least that"
    );

    let known = status
        .epoch
        .map(|epoch| epoch.number)
        .or(status.last_epoch)
        .max(old.genesis().map(|line| line.epoch));
    let (next, witnesses) = (above.saturating_add(1), old.wish(above.saturating_add(1)));
    let genesis = Genesis::after(known.unwrap_or(0), &witnesses, above);
    let value =
        genesis.to_string().parse().ok().context("--above is more than a roster can hold")?;
    set(&mut file.document, "genesis", value);
    file.save()?;
    writeln!(
        stdout(),
        "genesis = {genesis}
Load this file only if both are true, or two blocks can be confirmed at one height:
- No height above {above} has been signed, by any producer.
- The witnesses that are gone will never run with an older roster again.
Then reload it on every node, and go on publishing from height {next}.
Once `rhizome status` is healthy, take `open = true` out of that line, and reload again."
    )?;
    if above < status.refounded_above {
        writeln!(
            stdout(),
            "The last refounding named height {}. This one opens the heights up to that again, so be sure that none was signed.",
            status.refounded_above
        )?;
    }
    Ok(ExitCode::SUCCESS)
}
