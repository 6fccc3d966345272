//! Which roster a start or a reload takes: the file's, or one that a client has given since the file was last edited.

use std::path::{Path, PathBuf};
use std::{fs, io};

use rhizome_mesh::Roster;

use crate::ConfigError;
use crate::store::{Directory, Edition, GivenRoster, SaveError, Store};

/// Where a node's roster comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RosterSource {
    /// The roster file, or the program that embeds the node.
    #[default]
    Operator,
    /// A client gave it, and the data directory keeps it.
    Client,
    /// The roster file, which has been edited since a client gave another roster.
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
        match GivenRoster::read(&Directory::unlocked(&self.data_dir)) {
            Ok(Some(given)) if given.replaces.is_of(&bytes) => {
                Ok((parse_given(&given_path, &given.text)?, RosterSource::Client))
            }
            Ok(Some(_)) => Ok((parse(&self.file, &bytes)?, RosterSource::EditedFile)),
            Ok(None) => Ok((parse(&self.file, &bytes)?, RosterSource::Operator)),
            Err(error) => Err(ConfigError::GivenRoster(given_path, error)),
        }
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

/// The edited file may come into force only after this. Otherwise undoing the edit would bring the given roster back.
pub(crate) fn forget_given_roster(store: &Store) -> Result<(), SaveError> {
    GivenRoster::remove(store.disk())?;
    tracing::warn!("the roster file has been edited, so it replaces the roster that a client gave");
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
