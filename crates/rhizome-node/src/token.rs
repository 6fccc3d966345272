//! The token that a node makes for its API when it is given none, and how a client on the same machine finds it.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Read, Write};
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

const FILE_NAME: &str = "api-token";
const HEX_DIGITS: usize = 64;
const SPARE_NAMES: u32 = 8;

/// The file in a data directory that holds the token which the node has made.
#[derive(Clone, Debug)]
pub struct TokenFile(pub PathBuf);

/// What a 401 says of the node's [`TokenFile`], so that a client which knows only the address can find it.
///
/// The proof shows only that a node with this token has listened at that address. A program that takes the port later can
/// repeat it, which it cannot do with an [`Introduction`](crate::Introduction).
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct TokenHint {
    /// The file's absolute path.
    pub token_file: PathBuf,
    /// The SHA-256 of `TOKEN@ADDRESS`, in hex.
    pub token_proof: String,
}

impl TokenFile {
    /// The file of the node with this data directory.
    pub fn in_data_dir(data_dir: &Path) -> Self {
        Self(data_dir.join(FILE_NAME))
    }

    /// The file that a listener has named, unless no node would keep its token there.
    pub fn named(path: &Path) -> Option<Self> {
        (path.file_stem()? == FILE_NAME).then(|| Self(path.into()))
    }

    /// This file, or `api-token.spare1` and so on while the name is damaged, so that it can be neither read nor replaced.
    pub fn or_spare(self) -> Self {
        let is_usable = |path: &PathBuf| match fs::symlink_metadata(path) {
            Ok(found) => !found.is_dir(),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        let usable = std::iter::once(self.0.clone()).chain(self.spares()).find(is_usable);
        usable.map_or(self, Self)
    }

    /// Removes the spares that are out of use, or the next damage would bring an old token back.
    #[cfg_attr(not(feature = "http"), expect(dead_code, reason = "only the API makes a token"))]
    pub(crate) fn remove_other_spares(&self) {
        for spare in self.spares().filter(|spare| *spare != self.0) {
            // Most are absent, and one that is damaged cannot be removed.
            let _ = fs::remove_file(spare);
        }
    }

    fn spares(&self) -> impl Iterator<Item = PathBuf> {
        (1..=SPARE_NAMES).map(|number| self.0.with_extension(format!("spare{number}")))
    }

    /// The token. A file with anything else is an error.
    pub fn read(&self) -> io::Result<String> {
        let no_token = || io::Error::new(io::ErrorKind::InvalidData, "the file holds no token");
        // Opening a pipe would wait for a writer.
        if !fs::metadata(&self.0)?.is_file() {
            return Err(no_token());
        }
        let (file, mut text) = (File::open(&self.0)?, String::new());
        file.take(2 * HEX_DIGITS as u64).read_to_string(&mut text)?;
        let token = text.trim();
        if token.len() == HEX_DIGITS && token.bytes().all(|byte| byte.is_ascii_hexdigit()) {
            Ok(token.to_owned())
        } else {
            Err(no_token())
        }
    }

    /// Replaces the file with one that only its owner can read. A client never sees half a token.
    #[cfg_attr(not(feature = "http"), expect(dead_code, reason = "only the API makes a token"))]
    pub(crate) fn write(&self, token: &str) -> io::Result<()> {
        let folder = self.0.parent().unwrap_or(Path::new("."));
        let draft = self.0.with_extension("draft");
        fs::create_dir_all(folder)?;
        // A draft that was left behind may have another mode.
        let _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&draft)?;
        writeln!(file, "{token}")?;
        file.sync_all()?;
        fs::rename(draft, &self.0)?;
        File::open(folder)?.sync_all()
    }
}

impl TokenHint {
    /// The hint of the node that has this token and listens at this address.
    pub fn new(token_file: PathBuf, token: &str, address: SocketAddr) -> Self {
        Self { token_file, token_proof: proof(token, address) }
    }

    /// The token to send to `address`. `None` if this user cannot read it, or the hint is not that of a node which
    /// listens there.
    pub fn token_for(&self, address: SocketAddr) -> Option<String> {
        let file = TokenFile::named(&self.token_file).filter(|_| address.ip().is_loopback())?;
        let token = file.read().ok()?;
        (proof(&token, address) == self.token_proof).then_some(token)
    }
}

fn proof(token: &str, address: SocketAddr) -> String {
    hex::encode(Sha256::digest(format!("{token}@{address}")))
}
