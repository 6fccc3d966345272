//! `rhizome roster remove`

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::ExitCode;

use super::file::RosterFile;

/// Delete entries from a roster file.
///
/// A witness that is deleted counts as down until others have taken over. So set its stake to 0 first, and wait until
/// `rhizome status` shows the next epoch. With `finality = "host"` that is needless. A producer needs a `last_height` first.
#[derive(clap::Args)]
pub struct Args {
    /// The roster file.
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// Each member by its key or its address.
    #[arg(value_name = "MEMBER", required = true)]
    members: Vec<String>,
}

pub fn run(Args { roster, members }: Args) -> anyhow::Result<ExitCode> {
    let mut file = RosterFile::read(roster)?;
    let places = members.iter().map(|member| file.find(member));
    for at in places.collect::<anyhow::Result<BTreeSet<_>>>()?.into_iter().rev() {
        file.entries()?.remove(at);
    }
    file.save().map(|()| ExitCode::SUCCESS)
}
