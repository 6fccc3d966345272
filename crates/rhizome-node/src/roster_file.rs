//! Which roster a start or a reload takes: the file's, or one that a client has given since the file was last edited.

use std::fs;
use std::path::{Path, PathBuf};

use rhizome_mesh::Roster;

use crate::ConfigError;
use crate::store::{Directory, Edition, GivenRoster, Store};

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
        let parse = |path: &Path, bytes: &[u8]| {
            Roster::from_bytes(bytes).map_err(|error| ConfigError::Roster(path.into(), error))
        };
        let (bytes, given_path) = (self.bytes()?, self.data_dir.join(GivenRoster::FILE));
        match GivenRoster::read(&Directory::unlocked(&self.data_dir)) {
            Ok(Some(given)) if given.replaces.is_of(&bytes) => {
                Ok((parse(&given_path, given.text.as_bytes())?, RosterSource::Client))
            }
            Ok(Some(_)) => Ok((parse(&self.file, &bytes)?, RosterSource::EditedFile)),
            Ok(None) => Ok((parse(&self.file, &bytes)?, RosterSource::Operator)),
            Err(error) => Err(ConfigError::GivenRoster(given_path, error)),
        }
    }

    pub fn edition(&self) -> Result<Edition, ConfigError> {
        Ok(Edition::of(&self.bytes()?))
    }

    fn bytes(&self) -> Result<Vec<u8>, ConfigError> {
        fs::read(&self.file).map_err(|error| ConfigError::Read(self.file.clone(), error))
    }
}

pub(crate) fn forget_given_roster(store: &Store) {
    tracing::warn!("the roster file has been edited, so it replaces the roster that a client gave");
    if let Err(error) = GivenRoster::remove(store.disk()) {
        tracing::error!(%error, "cannot remove the file `roster` from the data directory");
    }
}
