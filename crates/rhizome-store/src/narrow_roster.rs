//! The file `roster.narrow`: the roster file has not changed since a release up to 0.5.0 read it.
//!
//! Those releases kept fewer of a producer's generators than later ones do, also in the rosters that they saved and served.
//! So a node goes on reading that very file as they did, or nodes that had one roster would have two after the upgrade.
//!
//! The file has the [`Edition`] of the roster file, and the hash of the roster as it was read.

use std::io;

use rhizome_mesh::Roster;

use super::log::Log;
use super::lookup::{Lookup, unreadable};
use super::{Disk, Edition};

const FILE: &str = "roster.narrow";
/// The format of the first release that kept further generators.
const WIDE_FROM: u32 = 11;

/// Whether a roster file with these bytes is to be [narrowed](Roster::narrowed).
pub fn is_narrow(disk: &dyn Disk, file: &[u8]) -> io::Result<bool> {
    Ok(is_of_earlier_release(disk)
        || read(disk)?.is_some_and(|(edition, _)| edition == *Edition::of(file).as_bytes()))
}

/// Notes that the roster `file` stays narrow, in a directory that is about to be migrated.
pub fn keep_narrow(disk: &dyn Disk, file: &[u8], roster: &Roster) -> io::Result<()> {
    disk.replace(FILE, [*Edition::of(file).as_bytes(), roster.hash()].as_flattened())?;
    disk.sync_dir("")
}

/// Ends that once another `roster` comes into force, whose wider blocks a return to the old file must not disown.
pub fn end_narrow(disk: &dyn Disk, roster: &Roster) -> io::Result<()> {
    if read(disk)?.is_some_and(|(_, hash)| hash != roster.hash()) {
        disk.remove(FILE)?;
        disk.sync_dir("")?;
    }
    Ok(())
}

/// Whether a release up to 0.5.0 was the last to use the directory.
pub fn is_of_earlier_release(disk: &dyn Disk) -> bool {
    Log::format(disk).is_some_and(|format| format < WIDE_FROM)
}

fn read(disk: &dyn Disk) -> io::Result<Option<([u8; 32], [u8; 32])>> {
    let parse = |file: Vec<u8>| match file.as_chunks() {
        (&[edition, hash], []) => Some((edition, hash)),
        _ => None,
    };
    match Lookup::from(disk.read(FILE, 64)).parse(parse) {
        Lookup::Found(found) => Ok(Some(found)),
        Lookup::Absent | Lookup::Damaged(_) => Ok(None),
        Lookup::Unknown(error) => Err(unreadable(FILE, &error)),
    }
}
