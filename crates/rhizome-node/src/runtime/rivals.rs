//! The writes of blocks that were asked for by hash, for the callers who wait for them.
//!
//! The mesh answers a call as soon as the block is whole. So the caller learns of a failure here, and calls again.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rhizome_mesh::BlockName;
use tokio::sync::watch;

/// How long a failure is kept for a caller that has yet to look.
const FAILURE_KEPT: Duration = Duration::from_secs(60);

/// A block that is stored, or that needs no storing, has no entry.
#[derive(Default)]
pub struct Rivals(watch::Sender<BTreeMap<BlockName, Progress>>);

#[derive(Clone, Copy, PartialEq)]
enum Progress {
    Writing,
    Failed(Instant),
}

impl Rivals {
    pub fn begin(&self, name: BlockName) {
        self.0.send_modify(|all| {
            all.retain(
                |_, progress| !matches!(progress, Progress::Failed(at) if at.elapsed() > FAILURE_KEPT),
            );
            all.insert(name, Progress::Writing);
        });
    }

    pub fn end(&self, name: BlockName, is_stored: bool) {
        self.0.send_modify(|all| {
            all.remove(&name);
            all.extend((!is_stored).then(|| (name, Progress::Failed(Instant::now()))));
        });
    }

    /// Waits for the write of a block, if there is one. Returns whether one has failed `since` a time.
    pub async fn has_failed(&self, name: BlockName, since: Instant) -> bool {
        let mut all = self.0.subscribe();
        let ended = all.wait_for(|all| all.get(&name) != Some(&Progress::Writing)).await;
        ended.is_ok_and(|all| matches!(all.get(&name), Some(&Progress::Failed(at)) if at >= since))
    }
}
