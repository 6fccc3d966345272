//! What a new roster or new pins change.

use std::sync::Arc;
use std::thread;

use rhizome_mesh::{
    ChangeKind, Config, Edit, Finality, Height, MemberChange, Pin, Roster, Standing,
};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tracing::{info, warn};

use crate::{ReloadError, Stopped, own_entry};

/// What a new roster or new pins changed, or would change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    /// The change was only tried, and the node goes on as before.
    #[serde(default)]
    pub dry_run: bool,
    /// The roster's [digest](Roster::digest).
    pub roster: String,
    /// How many members the roster has.
    pub members: usize,
    /// How many keys are new.
    pub joined: usize,
    /// How many are gone.
    pub left: usize,
    /// How many have another address.
    pub moved: usize,
    /// How many of the blocks that the node knows it would not admit. Nodes that missed those can no
    /// longer fetch them; a producer's `last_height` avoids this.
    pub disowned: usize,
    /// How many pins the node has now.
    pub pins: usize,
    /// What the roster makes of the node itself.
    pub standing: Standing,
    /// Whether the roster asks for other witnesses or stakes than the last did, for the next height.
    #[serde(default)]
    pub other_witnesses: bool,
    /// Whether the producers that stay come in another order.
    #[serde(default)]
    pub reordered: bool,
    /// The settings above the entries that differ.
    #[serde(default)]
    pub settings: Vec<Edit>,
    /// The entries that differ.
    #[serde(default)]
    pub changes: Vec<MemberChange>,
    /// What is allowed, and likely to be a mistake.
    #[serde(default)]
    pub warnings: Vec<String>,
}

/// Runs work on a thread of its own. Thousands of keys take a while, and the packet thread and the caller's executor have
/// blocks to pass on.
pub async fn aside<T: Send + 'static>(
    work: impl FnOnce() -> T + Clone + Send + 'static,
) -> Result<T, Stopped> {
    let ((reply, answer), work_there) = (oneshot::channel(), work.clone());
    let thread = thread::Builder::new().name("roster".into());
    match thread.spawn(move || drop(reply.send(work_there()))) {
        Ok(_) => {
            // Whoever drops a large roster last frees it.
            drop(work);
            answer.await.or(Err(Stopped))
        }
        // At a limit on threads a pause is better than an old roster.
        Err(_) => Ok(work()),
    }
}

/// The settings that follow the `old` at about this height, given a new roster, new pins or both.
pub(crate) fn successor(
    old: &Config,
    next: Option<&Roster>,
    pins: Option<Vec<Pin>>,
    height: Height,
) -> Result<Config, ReloadError> {
    if let Some(next) = next {
        own_entry(&old.identity, next)?;
    }
    let pins = pins.unwrap_or_else(|| old.pins.clone());
    Ok(old.succeeded_by(next.unwrap_or(&old.roster), pins)?.prepared(height))
}

/// The packet thread's account of a change. Another thread compares the rosters, which may be large.
#[derive(Clone)]
pub(crate) struct Succession {
    pub old: Arc<Roster>,
    pub new: Config,
    pub disowned: usize,
    pub next_height: u64,
}

impl Succession {
    /// Describes a change that was only tried.
    pub fn tried(&self) -> Reloaded {
        let (old, new) = (&*self.old, &*self.new.roster);
        let changes = old.member_changes(new);
        let count = |kind| changes.iter().filter(|member| member.change == kind).count();
        let witnesses = |roster: &Roster| roster.wish(self.next_height).digest();
        Reloaded {
            dry_run: true,
            roster: new.digest(),
            members: new.len(),
            joined: count(ChangeKind::Joined),
            left: count(ChangeKind::Left),
            moved: changes.iter().filter(|member| has_moved(member)).count(),
            disowned: self.disowned,
            pins: self.new.pins.len(),
            standing: new.standing_of(&self.new.identity.key()),
            other_witnesses: witnesses(old) != witnesses(new) && new.finality() != Finality::Host,
            reordered: old.is_reordered_in(new),
            settings: old.edits(new),
            changes,
            warnings: Vec::from_iter(new.loopback_warning()),
        }
    }

    /// Describes a change that was made, and logs it.
    pub fn made(&self) -> Reloaded {
        let change = Reloaded { dry_run: false, ..self.tried() };
        let Reloaded { ref roster, members, joined, left, moved, pins, standing, .. } = change;
        info!(roster, members, joined, left, moved, pins, ?standing, "took a roster");
        if self.disowned > 0 {
            warn!(
                disowned = self.disowned,
                "the roster disowns recent blocks; nodes that missed them cannot fetch them"
            );
        }
        change.warnings.iter().for_each(|warning| warn!("{warning}"));
        let own_key = self.new.identity.key();
        if change.changes.iter().any(|member| member.key == own_key && has_moved(member)) {
            warn!(
                "the roster gives this node another address; it listens where it did until it restarts"
            );
        }
        change
    }
}

fn has_moved(member: &MemberChange) -> bool {
    member.edits.iter().any(|edit| edit.field == "address")
}
