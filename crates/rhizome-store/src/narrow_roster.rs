//! The file `roster.narrow`: the roster file has not changed since a release up to 0.5.0 read it.
//!
//! Those releases kept fewer of a producer's generators than later ones do, also in the rosters that they saved and served.
//! So a node goes on reading that very file as they did, or nodes that had one roster would have two after the upgrade.
//!
//! The file has the [`Edition`] of the roster file.

use std::io;

use super::log::Log;
use super::lookup::{Lookup, unreadable};
use super::{Disk, Edition};

const FILE: &str = "roster.narrow";
/// The format of the first release that kept further generators.
const WIDE_FROM: u32 = 11;

/// Whether a roster file with these bytes is to be [narrowed](rhizome_mesh::Roster::narrowed).
pub fn is_narrow(disk: &dyn Disk, file: &[u8]) -> io::Result<bool> {
    match Lookup::from(disk.read(FILE, 32)) {
        _ if is_of_earlier_release(disk) => Ok(true),
        Lookup::Found(edition) => Ok(edition == Edition::of(file).as_bytes()),
        Lookup::Absent | Lookup::Damaged(_) => Ok(false),
        Lookup::Unknown(error) => Err(unreadable(FILE, &error)),
    }
}

/// Notes that the roster `file` stays narrow, in a directory that is about to be migrated.
pub fn keep_narrow(disk: &dyn Disk, file: &[u8]) -> io::Result<()> {
    disk.replace(FILE, Edition::of(file).as_bytes())?;
    disk.sync_dir("")
}

/// Whether a release up to 0.5.0 was the last to use the directory.
pub fn is_of_earlier_release(disk: &dyn Disk) -> bool {
    Log::format(disk).is_some_and(|format| format < WIDE_FROM)
}
