//! The roster of an open follower whose settings name only its digest.
//!
//! The node fetches it once, into its data directory. From then on that copy is the node's roster file, so a roster that
//! a client gives replaces it like any other.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use rhizome_mesh::{MemberAddress, Openness};
use rhizome_transport::{fetch_roster, look_up};

use crate::store::{Directory, OpenError};
use crate::{ConfigError, Settings};

const FETCHED_ROSTER: &str = "fetched-roster.toml";
const MAX_CONTACTS: usize = 16;

impl Settings {
    /// Looks up the names in `bootstrap`, and fetches the roster that `roster_digest` names unless the data directory has
    /// it. It blocks, for 20 s or more if nobody answers. Other settings stay as they are.
    pub fn fetch(self) -> Result<Settings, ConfigError> {
        let contacts = look_up(self.bootstrap.as_deref().unwrap_or_default());
        if let Some(digest) = &self.roster_digest
            && let Err(ConfigError::NotFetched) = self.roster_file()
        {
            // A mistake in the other files should not cost a wait.
            self.check_without_roster()?;
            let text = fetch_roster(&contacts, digest)?.to_toml();
            self.save_roster(&text)
                .map_err(|error| ConfigError::Fetched(self.data_dir.clone(), error))?;
        }
        let contacts = contacts.into_iter().map(MemberAddress::from).collect();
        Ok(Settings { bootstrap: self.bootstrap.as_ref().map(|_| contacts), ..self })
    }

    /// Checks the key file and the API's settings, which need no roster.
    pub fn check_without_roster(&self) -> Result<(), ConfigError> {
        self.identity()?;
        self.usual_api()?.check()
    }

    /// A file that is torn lacks the digest, and is fetched again.
    fn save_roster(&self, text: &str) -> Result<(), OpenError> {
        let _lock = Directory::lock(&self.data_dir)?;
        let mut file = File::create(self.data_dir.join(FETCHED_ROSTER))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        Ok(File::open(&self.data_dir)?.sync_all()?)
    }

    /// The file that `roster` names, or else the one that has been fetched.
    pub(crate) fn roster_file(&self) -> Result<PathBuf, ConfigError> {
        let Some(digest) = &self.roster_digest else { return Ok(self.roster.clone()) };
        let file = self.data_dir.join(FETCHED_ROSTER);
        match fs::read(&file) {
            Ok(text) if digest.is_of(&text) => Ok(file),
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                Err(ConfigError::Read(file, error))
            }
            _ => Err(ConfigError::NotFetched),
        }
    }

    /// Says what is wrong if the settings do not name one source for the roster.
    pub(crate) fn check_roster_source(&self) -> Result<(), String> {
        let contacts = self.bootstrap.as_ref().map_or(0, Vec::len);
        match (self.roster.as_os_str().is_empty(), &self.roster_digest) {
            _ if contacts > MAX_CONTACTS => Err(format!(
                "`bootstrap` has {contacts} entries, but at most {MAX_CONTACTS} are supported"
            )),
            (true, None) if contacts > 0 => {
                Err("`bootstrap` needs `roster_digest`, or a `roster` file".into())
            }
            (true, None) => Err("missing field `roster`".into()),
            (true, Some(_)) if contacts == 0 => {
                Err("`roster_digest` needs an address in `bootstrap` to fetch the roster from"
                    .into())
            }
            (false, Some(_)) => Err("give `roster` or `roster_digest`, but not both".into()),
            _ => Ok(()),
        }
    }

    /// Names count only once they have been [looked up](Self::fetch).
    pub(crate) fn openness(&self) -> Openness {
        let literal =
            |all: &Vec<MemberAddress>| all.iter().flat_map(|it| it.literal().iter()).collect();
        Openness { bootstrap: self.bootstrap.as_ref().map(literal), followers: self.open_followers }
    }
}
