//! `rhizome migrate`

use std::fs;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::ExitCode;

use anyhow::{bail, ensure};
use rhizome_node::{OpenError, Opening, StartError};

use crate::options::Options;
use crate::output::stdout;

/// Say whether a node can still go back to the release before, or give that up.
///
/// After an upgrade, a node keeps its data directory in the earlier release's format until you commit.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    options: Options,
    // This lets a node use what the new format adds. It is off because the node can then go back only with an empty disk.
    // Give it once the release has proved itself. There is no gain to measure. See journal/upgrades.md.
    /// Bring the directory to this release's format. Stop the node first.
    #[arg(long)]
    commit: bool,
}

pub fn run(Args { options, commit }: Args) -> anyhow::Result<ExitCode> {
    let config = options.settings()?.resolve()?;
    let unusable = |error| StartError::DataDir(config.data_dir.clone(), error);
    let opening = config.opening().map_err(unusable)?;
    if !commit || matches!(opening, Opening::Create | Opening::Use) {
        writeln!(stdout(), "The data directory {opening}.")?;
        return Ok(ExitCode::SUCCESS);
    }
    let owner = fs::metadata(&config.data_dir)?.uid();
    ensure!(
        owner == rustix::process::geteuid().as_raw() || owner == 0,
        "{} belongs to user {owner}, who could not write the new files; run this as that user",
        config.data_dir.display()
    );
    match config.migrate() {
        Err(OpenError::Locked) => bail!("the node is running; stop it, commit, and start it again"),
        migrated => migrated.map_err(unusable)?,
    }
    writeln!(stdout(), "The data directory is migrated. Earlier releases can no longer use it.")?;
    Ok(ExitCode::SUCCESS)
}
