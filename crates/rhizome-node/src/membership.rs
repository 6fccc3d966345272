//! Changing the roster of a running node.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use rhizome_mesh::{Identity, Roster};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tracing::{error, info, warn};

use crate::config::{own_entry, read_roster};
use crate::runtime::{Driver, Storage};
use crate::{Config, ConfigError, Node, ReloadError, Stopped};

/// What a new roster changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reloaded {
    /// Its [digest](Roster::digest).
    pub roster: String,
    /// How many members it has.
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
}

/// What the handle needs to take a new roster.
pub(crate) struct Membership {
    identity: Identity,
    /// Locked for a whole reload, so that the file read last is the one in force.
    file: tokio::sync::Mutex<Option<PathBuf>>,
}

impl Membership {
    pub fn new(config: &Config) -> Self {
        Self { identity: config.identity.clone(), file: config.roster_file.clone().into() }
    }
}

impl Node {
    /// The roster in force.
    pub fn roster(&self) -> Arc<Roster> {
        self.0.shared.engine.roster.lock().clone()
    }

    /// Reads the roster file again, and goes on as [`Self::set_roster`] does.
    pub async fn reload_roster(&self) -> Result<Reloaded, ReloadError> {
        let file = self.0.membership.file.lock().await;
        let path = file.clone().ok_or(ReloadError::NoFile)?;
        // Thousands of keys take a while to check, and the caller's executor has deliveries to pass on.
        let (reply, answer) = oneshot::channel();
        let read = thread::Builder::new().name("roster".into()).spawn({
            let path = path.clone();
            move || drop(reply.send(read_roster(&path)))
        });
        let roster = match read {
            Ok(_) => answer.await.map_err(|_| Stopped)?,
            Err(error) => Err(ConfigError::Read(path, error)),
        };
        self.install(roster).await
    }

    /// Changes to another roster of the same network. Blocks go on flowing, and cut-offs stay with
    /// their keys. Other nodes need not change at the same moment.
    pub async fn set_roster(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        self.install(Ok(roster)).await
    }

    async fn install(&self, roster: Result<Roster, ConfigError>) -> Result<Reloaded, ReloadError> {
        let roster = roster.and_then(|roster| {
            own_entry(&self.0.membership.identity, &roster)?;
            Ok(roster)
        });
        self.ask(|driver| {
            let outcome = roster.map_err(ReloadError::from).and_then(|next| change(driver, &next));
            driver.roster_error = outcome.as_ref().err().map(ToString::to_string);
            outcome.inspect_err(|error| error!(%error, "refused a roster; the old one stays"))
        })
        .await?
    }
}

pub(crate) fn change<S: Storage>(
    driver: &mut Driver<S>,
    next: &Roster,
) -> Result<Reloaded, ReloadError> {
    let old = driver.mesh.roster().clone();
    let disowned = driver.mesh.set_roster(driver.now(), next)?;
    let new = driver.mesh.roster();
    *driver.shared.engine().roster.lock() = new.clone();
    driver.resolver.set_contacts(driver.mesh.config().contacts());
    driver.socket.warn_of_unreachable(driver.mesh.config());

    let stayed: Vec<_> = old.ids().filter(|&id| new.find(&old.member(id).key).is_some()).collect();
    let has_moved = |id| old.member(id).address != new.member(id).address;
    let change = Reloaded {
        roster: new.digest(),
        members: new.len(),
        joined: new.len() - stayed.len(),
        left: old.len() - stayed.len(),
        moved: stayed.iter().filter(|&&id| has_moved(id)).count(),
        disowned,
    };
    let Reloaded { ref roster, members, joined, left, moved, .. } = change;
    info!(roster, members, joined, left, moved, "took a roster");
    if disowned > 0 {
        warn!(
            disowned,
            "the roster disowns recent blocks; nodes that missed them cannot fetch them"
        );
    }
    if new.find(&driver.key).is_some_and(has_moved) {
        warn!(
            "the roster gives this node another address; it listens where it did until it restarts"
        );
    }
    Ok(change)
}
