//! Editing a roster file, with its comments kept.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use rhizome_mesh::{Member, Roster};
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table, Value};

use crate::output::stdout;

pub struct RosterFile {
    path: PathBuf,
    /// As it was read.
    pub roster: Roster,
    pub document: DocumentMut,
}

impl RosterFile {
    pub fn read(path: PathBuf) -> anyhow::Result<RosterFile> {
        let name = path.display();
        let text = fs::read_to_string(&path).with_context(|| format!("cannot read {name}"))?;
        let roster = Roster::parse(&text).with_context(|| format!("{name} is no valid roster"))?;
        Ok(RosterFile { roster, document: text.parse()?, path })
    }

    /// The place in the file of the one member with this key, or with this address as the file has it.
    pub fn find(&self, name: &str) -> anyhow::Result<usize> {
        let is_it = |member: &Member| {
            member.key.to_string().eq_ignore_ascii_case(name)
                || !member.address.is_none() && member.address.to_string() == name
        };
        match self.roster.ids().position(|id| is_it(self.roster.member(id))) {
            Some(at) => Ok(at),
            None => bail!("{} has no member with the key or address {name}", self.path.display()),
        }
    }

    pub fn entries(&mut self) -> anyhow::Result<&mut ArrayOfTables> {
        let entries = self.document["member"].as_array_of_tables_mut();
        entries.context("this command edits only entries that begin with `[[member]]`")
    }

    /// Writes the edited document if that is a valid roster, and prints its digest.
    pub fn save(self) -> anyhow::Result<()> {
        let (name, text) = (self.path.display(), self.document.to_string());
        let roster = parse_edited(&text)
            .with_context(|| format!("{name} is unchanged, as it would not be valid"))?;
        replace(&self.path, &text).with_context(|| format!("cannot write {name}"))?;
        Ok(writeln!(stdout(), "roster {}: {} members", roster.digest(), roster.len())?)
    }
}

/// Reads a text that is about to be written, which nodes must be able to run with.
pub fn parse_edited(text: &str) -> anyhow::Result<Roster> {
    let roster = Roster::parse(text)?;
    roster.check_schedule()?;
    Ok(roster)
}

/// Sets a value, and keeps the comments around an old one.
pub fn set(table: &mut Table, key: &str, mut value: Value) {
    if let Some(Item::Value(old)) = table.get_mut(key) {
        *value.decor_mut() = old.decor().clone();
        *old = value;
    } else {
        table.remove(key);
        table.insert(key, Item::Value(value));
    }
}

/// Replaces a file in one step, with the same owner and mode.
fn replace(path: &Path, text: &str) -> io::Result<()> {
    let path = path.canonicalize()?;
    let (old, folder) = (fs::metadata(&path)?, path.parent().unwrap_or(&path));
    let mut new = tempfile::NamedTempFile::new_in(folder)?;
    fchown(new.as_file(), Some(old.uid()), Some(old.gid()))?;
    new.as_file().set_permissions(old.permissions())?;
    new.write_all(text.as_bytes())?;
    new.as_file().sync_all()?;
    new.persist(&path)?;
    File::open(folder)?.sync_all()
}
