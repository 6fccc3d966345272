//! `rhizome roster stake`

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;

use super::file::{RosterFile, set};

/// Set members' stakes in a roster file.
///
/// The new weights count once over two thirds of the old stake, and of the new, run with the file. With
/// `finality = "host"` they count at once.
#[derive(clap::Args)]
pub struct Args {
    /// The roster file.
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// Each member by its key or its address, with its stake. With 0 it is no witness.
    #[arg(value_name = "MEMBER=STAKE", required = true, value_parser = parse)]
    stakes: Vec<(String, i64)>,
}

pub fn run(Args { roster, stakes }: Args) -> anyhow::Result<ExitCode> {
    let mut file = RosterFile::read(roster)?;
    for (member, stake) in stakes {
        let at = file.find(&member)?;
        set(file.entries()?.get_mut(at).context("the entry is missing")?, "stake", stake.into());
    }
    file.save().map(|()| ExitCode::SUCCESS)
}

fn parse(text: &str) -> Result<(String, i64), String> {
    let parts = text.split_once('=');
    let parsed = parts.and_then(|(member, stake)| Some((member.to_owned(), stake.parse().ok()?)));
    let expected =
        || format!("expected a key or an address, `=`, and a number from 0 to {}", i64::MAX);
    parsed.filter(|(_, stake)| *stake >= 0).ok_or_else(expected)
}
