//! `rhizome roster admit`

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, anyhow, bail};
use rhizome_mesh::Member;
use serde::Deserialize;

use super::file::parse_edited;
use crate::output::{stderr, stdout};

/// Add entries to a roster file, each with a new random salt.
///
/// The salt keeps a key's owner from choosing neighbours with the key, so any salt in an entry is replaced.
/// Run this once, and give the resulting file to every node.
#[derive(clap::Args)]
pub struct Args {
    /// The roster file. It need not have members yet.
    #[arg(long, value_name = "FILE")]
    roster: PathBuf,
    /// The stake of each. With 0 it is no witness. An entry that claims more than the usual 1 is refused without this.
    #[arg(long, value_name = "N")]
    stake: Option<u64>,
    /// Files with entries, as `rhizome keygen` prints them.
    #[arg(value_name = "ENTRY", required = true)]
    entries: Vec<PathBuf>,
}

/// A stranger's file, which may set nothing but its own entries.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entries {
    member: Vec<Member>,
}

pub fn run(Args { roster: path, stake, entries }: Args) -> anyhow::Result<ExitCode> {
    let mut newcomers = Vec::new();
    for file in &entries {
        // The parser's whole message would quote the line, and this may be a key file.
        let Entries { member } = toml::from_str(&read(file)?).map_err(|error| {
            anyhow!("{} is no entry: {}", file.display(), error.message().replace('\n', " "))
        })?;
        if stake.is_none()
            && let Some(entry) = member.iter().find(|entry| entry.stake > Member::DEFAULT_STAKE)
        {
            bail!(
                "{} claims a stake of {} for {}; give the stake that this member is to have with `--stake`",
                file.display(),
                entry.stake,
                entry.key
            );
        }
        newcomers.extend(member.into_iter().map(|entry| Member {
            salt: rand::random(),
            stake: stake.unwrap_or(entry.stake),
            ..entry
        }));
    }
    let added: String = newcomers.iter().map(|entry| format!("\n{}", entry.to_toml())).collect();
    let roster = parse_edited(&(read(&path)? + &added))
        .with_context(|| format!("{} is unchanged, as it would not be valid", path.display()))?;
    append(&path, &added).with_context(|| format!("cannot write {}", path.display()))?;
    for entry in &newcomers {
        // The entry's author has chosen these, so the operator should see them.
        let text = entry.to_toml();
        let is_shown = |line: &&str| {
            !["[[", "key", "link_", "salt", "generators"].iter().any(|name| line.starts_with(name))
        };
        writeln!(stdout(), "admitted {}", entry.key)?;
        text.lines().filter(is_shown).try_for_each(|line| writeln!(stdout(), "    {line}"))?;
    }
    writeln!(stdout(), "roster {}: {} members", roster.digest(), roster.len())?;
    if let Some(warning) = roster.loopback_warning() {
        writeln!(stderr(), "warning: {warning}")?;
    }
    Ok(ExitCode::SUCCESS)
}

fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Appending keeps the file's comments, owner and mode. A failed write is taken back.
fn append(path: &Path, text: &str) -> io::Result<()> {
    let mut file = File::options().append(true).open(path)?;
    let len = file.metadata()?.len();
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.inspect_err(|_| drop(file.set_len(len)))
}
