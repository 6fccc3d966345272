//! Which roster a start or a reload takes: the file's, or one that a client has given.
//!
//! The file of a node whose client gives rosters may be years old, and an edit of one address must not bring its
//! validators back. So a given roster stays until the file says the same, or the operator asks to replace it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rhizome_mesh::Roster;

use crate::ConfigError;
use crate::store::{Directory, Disk, Edition, GivenRoster, SaveError, Store, narrow_roster};

/// Where a node's roster comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RosterSource {
    /// The roster file, or the program that embeds the node.
    #[default]
    Operator,
    /// A client gave it, and the data directory keeps it.
    Client,
    /// The same, although the roster file has been edited since. The edit [waits](ConfigError::EditedFile).
    ClientDespiteEdit,
    /// The roster file, which takes the place of a roster that a client gave.
    EditedFile,
}

#[derive(Clone)]
pub(crate) struct RosterFiles {
    pub file: PathBuf,
    pub data_dir: PathBuf,
}

impl RosterFiles {
    pub fn read(&self) -> Result<(Roster, RosterSource), ConfigError> {
        let (bytes, given_path) = (self.bytes()?, self.data_dir.join(GivenRoster::FILE));
        let given = GivenRoster::read(&Directory::unlocked(&self.data_dir))
            .map_err(|error| ConfigError::GivenRoster(given_path.clone(), error))?;
        let Some(GivenRoster { replaces, text }) = given else {
            return Ok((self.parse(&bytes)?, RosterSource::Operator));
        };
        let given = parse_given(&given_path, &text)?;
        let source = if replaces.is_of(&bytes) {
            RosterSource::Client
        } else if self.parse(&bytes)?.hash() == given.hash() {
            RosterSource::EditedFile
        } else {
            RosterSource::ClientDespiteEdit
        };
        Ok((given, source))
    }

    /// The file's roster, whatever a client has given.
    pub fn read_file(&self) -> Result<Roster, ConfigError> {
        self.parse(&self.bytes()?)
    }

    fn parse(&self, bytes: &[u8]) -> Result<Roster, ConfigError> {
        let roster = parse(&self.file, bytes)?;
        let is_narrow = narrow_roster::is_narrow(&Directory::unlocked(&self.data_dir), bytes)
            .map_err(|error| ConfigError::Read(self.data_dir.clone(), error))?;
        Ok(if is_narrow { roster.narrowed() } else { roster })
    }

    /// Like [`read`](Self::read), but a user who may not enter the data directory gets the file's roster. Such a user
    /// can start no node there, and only looks at the settings.
    pub fn read_as_any_user(&self) -> Result<(Roster, RosterSource), ConfigError> {
        let is_denied = |error: &io::Error| error.kind() == io::ErrorKind::PermissionDenied;
        match self.read() {
            Err(ConfigError::GivenRoster(_, error))
                if is_denied(&error)
                    && fs::read_dir(&self.data_dir).as_ref().is_err_and(is_denied) =>
            {
                Ok((parse(&self.file, &self.bytes()?)?, RosterSource::Operator))
            }
            result => result,
        }
    }

    pub fn edition(&self) -> Result<Edition, ConfigError> {
        Ok(Edition::of(&self.bytes()?))
    }

    fn bytes(&self) -> Result<Vec<u8>, ConfigError> {
        fs::read(&self.file).map_err(|error| ConfigError::Read(self.file.clone(), error))
    }
}

fn parse(path: &Path, bytes: &[u8]) -> Result<Roster, ConfigError> {
    Roster::from_bytes(bytes).map_err(|error| ConfigError::Roster(path.into(), error))
}

/// Up to format 9, a given roster could leave out its `schedule`, which meant "any". Its full text has that line.
fn parse_given(path: &Path, text: &str) -> Result<Roster, ConfigError> {
    let roster = parse(path, text.as_bytes())?;
    if roster.check_schedule().is_ok() {
        Ok(roster)
    } else {
        parse(path, roster.to_toml().as_bytes())
    }
}

/// Has later starts read the roster file as this one has. It must come before the directory is migrated.
pub(crate) fn keep_reading(file: Option<&Path>, disk: &dyn Disk) -> io::Result<()> {
    let file = file.filter(|_| narrow_roster::is_of_earlier_release(disk));
    let Some(bytes) = file.map(fs::read).transpose()? else { return Ok(()) };
    if Roster::from_bytes(&bytes).is_ok_and(|wide| wide.hash() != wide.narrowed().hash()) {
        narrow_roster::keep_narrow(disk, &bytes)?;
    }
    Ok(())
}

/// The edited file may come into force only after this. Otherwise undoing the edit would bring the given roster back.
pub(crate) fn forget_given_roster(store: &Store) -> Result<(), SaveError> {
    GivenRoster::remove(store.disk())?;
    tracing::warn!("the roster file replaces the roster that a client gave");
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use rhizome_mesh::{Identity, Member, Schedule};

    use super::*;

    #[test]
    fn a_saved_roster_without_a_schedule_keeps_its_meaning() {
        let producer = |id: u8| {
            let address = SocketAddr::from(([127, 0, 0, id], 1));
            Member::producer(&Identity::from_secret([id; 32]), address, 1500).unwrap()
        };
        let roster =
            Roster::new("test", 1500, 1, Schedule::Any, [1, 2].map(producer).into()).unwrap();
        let text = roster.to_toml().replace("schedule = \"any\"\n", "");
        assert!(Roster::parse(&text).unwrap().check_schedule().is_err());
        assert_eq!(parse_given(Path::new("roster"), &text).unwrap(), roster);
    }
}
