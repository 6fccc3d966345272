//! The record beside a node's key which says that the key has had a block of a network. It outlasts the data directory.
//!
//! Empty disks look like a new network, and only something outside them can tell the two apart. The file has a line for
//! each network and key, both in hex.
//!
//! Invariant: a line only makes a node more careful. So a node runs without one where the key's folder is read-only.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::path::{self, Path, PathBuf};
use std::sync::Once;

use tracing::{info, warn};

use crate::Config;

pub struct UsedKey {
    /// Nothing if the node has no key file, or the file has the line.
    file_to_write: Option<PathBuf>,
    line: String,
    written: Once,
    /// Whether the file had the line at the start, or may have had.
    pub was_used: bool,
}

impl UsedKey {
    pub fn read(config: &Config) -> Self {
        let line = format!("{} {}", hex::encode(config.roster.network_id()), config.identity.key());
        let file = config.key_file.as_ref().map(|key| key.with_added_extension("used"));
        let was_used = file.as_ref().is_some_and(|file| match fs::read(file) {
            Ok(text) => String::from_utf8_lossy(&text).contains(&line),
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            Err(error) => {
                warn!(%error, file = %file.display(), "cannot tell whether this key has had a block");
                true
            }
        });
        Self { file_to_write: file.filter(|_| !was_used), line, written: Once::new(), was_used }
    }

    /// The node has stored a block. The first call waits for the disk, so that no receipt precedes the line.
    pub fn handle_block(&self) {
        let Some(file) = &self.file_to_write else { return };
        self.written.call_once(|| {
            if let Err(error) = append(file, &self.line) {
                info!(
                    %error,
                    file = %file.display(),
                    "cannot note that this key has had a block; only the roster's `genesis` line keeps empty disks from beginning the chain again"
                );
            }
        });
    }
}

fn append(path: &Path, line: &str) -> io::Result<()> {
    let mut file = OpenOptions::new().append(true).create(true).open(path)?;
    file.write_all(format!("{line}\n").as_bytes())?;
    file.sync_all()?;
    File::open(path::absolute(path)?.with_file_name(""))?.sync_all()
}
