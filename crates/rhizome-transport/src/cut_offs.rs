//! The file in which a [`Memory`](crate::Memory) keeps its cut-offs. Each line has a key, the count of
//! bad pieces and the reason.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{env, io};

use rhizome_mesh::{CutOff, PublicKey, Roster};
use tracing::error;

use crate::text_file;

const RETRY_EVERY: Duration = Duration::from_secs(5);

/// See [`TransportConfig::cut_off_file`](crate::TransportConfig::cut_off_file).
pub fn default_file(key: PublicKey, roster: &Roster) -> PathBuf {
    let variable =
        |name| env::split_paths(&env::var_os(name)?).next().filter(|dir| dir.is_absolute());
    let dir = (variable("STATE_DIRECTORY").or_else(|| variable("XDG_STATE_HOME")))
        .or_else(|| Some(env::home_dir()?.join(".local/state")))
        .unwrap_or_default();
    dir.join("rhizome").join(format!("{}-{key}.cut-offs", hex::encode(&roster.network_id()[..8])))
}

/// A file that is missing has no cut-offs.
pub fn read(file: &Path) -> io::Result<Vec<CutOff>> {
    text_file::read(file, |line| {
        let mut fields = line.splitn(3, ' ');
        let (key, bad_pieces) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        Some(CutOff { key, bad_pieces, reason: fields.next()?.to_owned() })
    })
}

/// Writes the newest of the `lists`, until the sender is dropped. A write that fails is tried again.
pub fn keep(file: &Path, lists: Receiver<Vec<CutOff>>) {
    let mut unwritten = None;
    loop {
        let next = lists.recv_timeout(RETRY_EVERY);
        let is_last = next == Err(RecvTimeoutError::Disconnected);
        unwritten = lists.try_iter().last().or(next.ok()).or(unwritten);
        match unwritten.as_deref().map(|list| write(file, list)) {
            Some(Err(error)) => {
                error!(file = %file.display(), %error, "cannot save the cut-offs; a restart would lift them");
            }
            _ => unwritten = None,
        }
        if is_last {
            return;
        }
    }
}

fn write(file: &Path, cut_offs: &[CutOff]) -> io::Result<()> {
    let line = |CutOff { key, bad_pieces, reason }: &CutOff| format!("{key} {bad_pieces} {reason}");
    text_file::write(file, cut_offs.iter().map(line)).map(drop)
}
