//! The file `members`: the [`Outline`] of the last roster in force, with which a start compares its roster.

use std::io;

use rhizome_mesh::Roster;

use super::{Disk, Store};
use crate::succession::Outline;

const MEMBERS: &str = "members";
const MAX_BYTES: usize = 16 << 20;

impl Outline {
    /// A directory of an earlier release has none.
    pub(crate) fn saved(disk: &dyn Disk) -> Option<Outline> {
        toml::from_slice(&disk.read(MEMBERS, MAX_BYTES).ok()?).ok()
    }
}

impl Store {
    /// The caller syncs the directory.
    pub(super) fn remember_outline(&self, roster: &Roster) -> io::Result<()> {
        let text = toml::to_string(&Outline::of(roster)).map_err(io::Error::other)?;
        if self.disk.read(MEMBERS, MAX_BYTES).is_ok_and(|file| file == text.as_bytes()) {
            return Ok(());
        }
        self.disk.replace(MEMBERS, text.as_bytes())
    }
}
