//! The file `roster`: the last roster that a client gave the node, which outranks the roster file until that is edited.
//!
//! The node never writes the operator's file, which may be read-only or shared with other nodes.
//!
//! Invariant: while `roster` exists, `roster.mirror` is either missing or a copy of it. So the mirror can stand in for it.
//!
//! ```text
//! # checksum BLAKE3 OF ALL LATER LINES
//! # replaces EDITION OF THE ROSTER FILE
//! THE ROSTER
//! ```

use std::io;

use super::Disk;
use super::lookup::Lookup;

const MIRROR: &str = "roster.mirror";
const MAX_BYTES: usize = 64 << 20;

/// A hash of what a roster file says. Comments, spacing and line ends do not count, so that saving the file anew does not
/// take a node back to the validators of long ago.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition(blake3::Hash);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GivenRoster {
    /// The roster file as it was when the client gave this roster.
    pub replaces: Edition,
    pub text: String,
}

pub enum SaveError {
    /// A start finds what it would have found before.
    NotSaved(io::Error),
    /// A start may find the new roster or the old.
    InDoubt(io::Error),
}

impl Edition {
    pub fn of(file: &[u8]) -> Self {
        // A `toml::Table` holds no number over `i64::MAX`, which a roster may have.
        let Ok(mut value) = toml::from_slice::<serde_json::Value>(file) else {
            return Self(blake3::hash(file));
        };
        // Another crate in the build may make maps keep their order.
        value.sort_all_objects();
        Self(blake3::hash(value.to_string().as_bytes()))
    }

    pub(super) fn as_bytes(&self) -> &[u8; 32] {
        self.0.as_bytes()
    }

    /// Whether the file says what it did. Release 0.4.0 took the hash of some valid files' bytes for their edition.
    pub fn is_of(self, file: &[u8]) -> bool {
        self == Self::of(file) || self.0 == blake3::hash(file)
    }
}

impl GivenRoster {
    pub const FILE: &str = "roster";

    /// Damage to both copies is an error, because the roster file in their place may be far out of date.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        Self::read_copy(disk, Self::FILE).or_else(|error| {
            // The operator may have deleted the file, and left the mirror.
            let exists =
                disk.list("").is_ok_and(|all| all.iter().any(|(name, _)| name == Self::FILE));
            match Self::read_copy(disk, MIRROR) {
                Ok(Some(roster)) if exists => Ok(Some(roster)),
                _ => Err(error),
            }
        })
    }

    /// Writes a copy again that is damaged, or that an earlier release or a crash has left out.
    pub fn mend(disk: &dyn Disk) -> io::Result<()> {
        let Some(roster) = Self::read(disk)? else { return Ok(()) };
        for name in [Self::FILE, MIRROR] {
            if !Self::read_copy(disk, name).is_ok_and(|found| found.as_ref() == Some(&roster)) {
                disk.replace(name, &roster.to_bytes())?;
                disk.sync_dir("")?;
            }
        }
        Ok(())
    }

    fn read_copy(disk: &dyn Disk, name: &str) -> io::Result<Option<Self>> {
        match Lookup::from(disk.read(name, MAX_BYTES)).parse(|file| Self::parse(&file)) {
            Lookup::Found(roster) => Ok(Some(roster)),
            Lookup::Absent => Ok(None),
            Lookup::Damaged(error) | Lookup::Unknown(error) => Err(error),
        }
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let (checksum, rest) = hash_line(str::from_utf8(bytes).ok()?, "# checksum ")?;
        let (edition, text) = hash_line(rest, "# replaces ")?;
        let is_whole = checksum == blake3::hash(rest.as_bytes());
        is_whole.then(|| Self { replaces: Edition(edition), text: text.into() })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let rest = format!("# replaces {}\n{}", self.replaces.0, self.text);
        format!("# checksum {}\n{rest}", blake3::hash(rest.as_bytes())).into()
    }

    pub fn save(&self, disk: &dyn Disk) -> Result<(), SaveError> {
        disk.remove(MIRROR).and_then(|()| disk.sync_dir("")).map_err(SaveError::NotSaved)?;
        if let Err(error) = disk.replace(Self::FILE, &self.to_bytes()) {
            // A rename that fails may have taken place.
            return Err(match Self::read(disk) {
                Ok(found) if found.as_ref() != Some(self) => SaveError::NotSaved(error),
                _ => SaveError::InDoubt(error),
            });
        }
        disk.sync_dir("").map_err(SaveError::InDoubt)?;
        if let Err(error) = Self::mend(disk) {
            tracing::warn!(%error, "cannot write the file `{MIRROR}`; the next start tries again");
        }
        Ok(())
    }

    /// Removes a roster that an edit of the file has outranked. Otherwise undoing that edit would bring it back.
    pub fn remove(disk: &dyn Disk) -> Result<(), SaveError> {
        let named = |error: io::Error| {
            io::Error::new(
                error.kind(),
                format!("cannot remove the file `{}`: {error}", Self::FILE),
            )
        };
        [MIRROR, Self::FILE]
            .iter()
            .try_for_each(|name| disk.remove(name))
            .map_err(named)
            .map_err(SaveError::NotSaved)?;
        disk.sync_dir("").map_err(named).map_err(SaveError::InDoubt)
    }
}

/// The hash on the first line, and the other lines.
fn hash_line<'a>(text: &'a str, prefix: &str) -> Option<(blake3::Hash, &'a str)> {
    let (hash, rest) = text.strip_prefix(prefix)?.split_once('\n')?;
    Some((hash.parse().ok()?, rest))
}
