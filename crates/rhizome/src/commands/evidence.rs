//! `rhizome evidence verify`

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use rhizome_node::{Case, Roster};

use super::status::named;
use crate::output::stdout;

/// Work with evidence that a producer has signed two blocks for one height.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Check evidence against a roster. It needs no node. Exits with 1 if a case fails, or there is none.
    Verify {
        /// What `GET /v1/evidence` gave, or one case of it. `-` is standard input.
        #[arg(default_value = "-")]
        file: PathBuf,
        /// A roster of the network that has the producers.
        #[arg(long, value_name = "FILE")]
        roster: PathBuf,
    },
}

pub fn run(Args { action: Action::Verify { file, roster } }: Args) -> anyhow::Result<ExitCode> {
    let read_roster = || anyhow::Ok(Roster::from_bytes(&fs::read(&roster)?)?);
    let roster = read_roster().with_context(|| format!("cannot use {}", roster.display()))?;
    let cases =
        read(&file).with_context(|| format!("cannot read evidence from {}", file.display()))?;
    if cases.is_empty() {
        writeln!(stdout(), "there is no case in this evidence")?;
        return Ok(ExitCode::FAILURE);
    }
    let mut verdict = ExitCode::SUCCESS;
    for case in cases {
        let Case { producer, height, hashes: [first, second], .. } = case;
        let who = named(producer, roster.name_of(&producer));
        match case.verify(&roster) {
            Ok(()) => {
                writeln!(stdout(), "valid    {who} signed {first} and {second} at height {height}")?
            }
            Err(error) => {
                writeln!(stdout(), "REFUSED  the case against {who} at height {height}: {error}")?;
                verdict = ExitCode::FAILURE;
            }
        }
    }
    Ok(verdict)
}

fn read(file: &Path) -> anyhow::Result<Vec<Case>> {
    let text =
        if file == "-" { io::read_to_string(io::stdin())? } else { fs::read_to_string(file)? };
    let text = text.trim_start_matches('\u{feff}');
    if text.trim_start().starts_with('{') {
        Ok(vec![serde_json::from_str(text)?])
    } else {
        Ok(serde_json::from_str(text)?)
    }
}
