//! The directory that holds a devnet's keys, logs and disks.

use std::os::unix::fs::DirBuilderExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use super::DevnetError;
use crate::plan::Plan;

/// Waits for its input to close, which it does however the devnet ends. A dying node may still add
/// a file, hence the second try.
const JANITOR: &str = r#"read -r _; rm -rf -- "$0" || { sleep 1; rm -rf -- "$0"; }"#;

/// A directory that goes when the devnet does, even by `kill -9`: it may hold many gigabytes.
pub(super) struct Workspace {
    path: PathBuf,
    janitor: Child,
}

impl Workspace {
    pub(super) fn new(plan: &Plan, parent: &Path) -> Result<Self, DevnetError> {
        let named = |error: std::io::Error| {
            std::io::Error::other(format!("cannot use {}: {error}", parent.display()))
        };
        let space = rustix::fs::statvfs(parent).map_err(|error| named(error.into()))?;
        let end = plan.blocks.last().map_or(Duration::ZERO, |block| block.at);
        let young_from = end.saturating_sub(Duration::from_secs(plan.retain_seconds.into()));
        let sizes = plan.blocks.iter().rev().map(|block| block.size as u64);
        let young = plan.blocks.iter().filter(|block| block.at > young_from).count();
        let young =
            sizes.clone().take(young).sum::<u64>().min((plan.retain_blocks as u64 + 32) << 23);
        let kept = sizes.take(plan.retain_blocks + 1).sum::<u64>().max(young);
        // Manifests and the file system's own records add a few percent.
        let needed_mib = (kept * plan.nodes.len() as u64 * 11 / 10) >> 20;
        let free_mib = (space.f_bavail * space.f_frsize) >> 20;
        if needed_mib > free_mib {
            return Err(DevnetError::NoRoom { directory: parent.into(), needed_mib, free_mib });
        }

        let path = parent.join(format!("rhizome-devnet-{:08x}", rand::random::<u32>()));
        std::fs::DirBuilder::new().mode(0o700).create(&path).map_err(named)?;
        let mut janitor = Command::new("sh");
        janitor
            .args(["-c", JANITOR])
            .arg(&path)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        Ok(Self { janitor: janitor.process_group(0).spawn()?, path })
    }

    pub(super) fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        // This closes its input first.
        self.janitor.wait().ok();
    }
}
