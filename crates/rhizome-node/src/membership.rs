//! Changing the roster of a running node.

use std::sync::Arc;
use std::thread;

use rhizome_mesh::Roster;
use tokio::sync::oneshot;
use tracing::error;

use crate::config::read_roster;
use crate::{ConfigError, Node, ReloadError, Reloaded, Stopped};

impl Node {
    /// The roster in force.
    pub fn roster(&self) -> Arc<Roster> {
        self.0.transport.roster()
    }

    /// Reads the roster file again, and goes on as [`Self::set_roster`] does.
    pub async fn reload_roster(&self) -> Result<Reloaded, ReloadError> {
        let file = self.0.roster_file.lock().await;
        let path = file.clone().ok_or(ReloadError::NoFile)?;
        // Thousands of keys take a while to check, and the caller's executor has deliveries to pass on.
        let (reply, answer) = oneshot::channel();
        let read = thread::Builder::new().name("roster".into()).spawn({
            let path = path.clone();
            move || drop(reply.send(read_roster(&path)))
        });
        let roster = match read {
            Ok(_) => answer.await.map_err(|_| rhizome_transport::ReloadError::from(Stopped))?,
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
        let outcome =
            async { Ok::<_, ReloadError>(self.0.transport.set_roster(roster?).await?) }.await;
        let error = outcome.as_ref().err().map(ToString::to_string);
        self.0.shared.packets.tell(|driver| driver.host.roster_error = error);
        outcome.inspect_err(|error| error!(%error, "refused a roster; the old one stays"))
    }
}
