//! Changing the roster and the pins of a running node.

use std::sync::Arc;
use std::thread;

use rhizome_mesh::{Pin, Roster};
use tokio::sync::oneshot;
use tracing::error;

use crate::config::{check_first_height, check_none_disowned, check_sentries, read_roster};
use crate::succession::{Descent, Occasion, Outline, newest_block};
use crate::{ConfigError, Node, ReloadError, Reloaded, Settings, Stopped};

type Change = (Option<Roster>, Option<Vec<Pin>>);

impl Node {
    /// The roster in force.
    pub fn roster(&self) -> Arc<Roster> {
        self.0.transport.roster()
    }

    /// Reads the roster file and the pins of the settings file again, and changes to both or neither.
    /// It refuses a roster that [disowns](ConfigError::Disowning) blocks which the node holds.
    pub async fn reload(&self) -> Result<Reloaded, ReloadError> {
        self.reload_files(false).await
    }

    /// Like [`reload`](Self::reload), even if the roster disowns blocks. Nodes that lack those report gaps.
    pub async fn reload_disowning(&self) -> Result<Reloaded, ReloadError> {
        self.reload_files(true).await
    }

    pub(crate) async fn reload_files(&self, may_disown: bool) -> Result<Reloaded, ReloadError> {
        let file = self.0.roster_file.lock().await;
        let roster_file = file.clone().ok_or(ReloadError::NoFile)?;
        let pins_file = self.0.pins_file.clone();
        let read = move || {
            let pins = pins_file.map(Settings::read).transpose()?.map(|settings| settings.pins);
            Ok((Some(read_roster(&roster_file)?), pins))
        };
        // Thousands of keys take a while to check, and the caller's executor has deliveries to pass on.
        let (reply, answer) = oneshot::channel();
        let reader = thread::Builder::new().name("roster".into());
        let read_there = read.clone();
        let change = match reader.spawn(move || drop(reply.send(read_there()))) {
            Ok(_) => answer.await.map_err(|_| rhizome_transport::ReloadError::from(Stopped))?,
            // At a limit on threads a pause is better than an old roster.
            Err(_) => read(),
        };
        self.install(change, may_disown).await
    }

    /// Changes to another roster of the same network. Blocks go on flowing, and cut-offs stay with
    /// their keys. Other nodes need not change at the same moment. It refuses a roster that
    /// [disowns](ConfigError::Disowning) blocks which the node holds, or that [needs](ConfigError::GenesisNeeded)
    /// a [`genesis`](Roster::with_genesis).
    pub async fn set_roster(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        let _one_at_a_time = self.0.roster_file.lock().await;
        self.install(Ok((Some(roster), None)), false).await
    }

    /// Like [`set_roster`](Self::set_roster), even if the roster disowns blocks. Nodes that lack those report gaps.
    pub async fn set_roster_disowning(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        let _one_at_a_time = self.0.roster_file.lock().await;
        self.install(Ok((Some(roster), None)), true).await
    }

    /// Replaces the [pins](crate::Config::pins). Links whose pins are the same stay up.
    pub async fn set_pins(&self, pins: Vec<Pin>) -> Result<Reloaded, ReloadError> {
        let _one_at_a_time = self.0.roster_file.lock().await;
        self.install(Ok((None, Some(pins))), false).await
    }

    async fn install(
        &self,
        change: Result<Change, ConfigError>,
        may_disown: bool,
    ) -> Result<Reloaded, ReloadError> {
        let outcome = match change {
            Ok(change) => self.set_peers(change, may_disown).await,
            Err(error) => Err(ReloadError::from(error)),
        };
        let error = outcome.as_ref().err().map(ToString::to_string);
        self.0.shared.packets.tell(|driver| driver.roster_error = error);
        outcome.inspect_err(|error| error!(%error, "refused a roster or pins; the old ones stay"))
    }

    async fn set_peers(
        &self,
        (roster, pins): Change,
        may_disown: bool,
    ) -> Result<Reloaded, ReloadError> {
        let transport = &self.0.transport;
        let in_force = transport
            .ask(|driver| (driver.mesh.config().clone(), driver.mesh.epoch().map(Descent::of)))
            .await;
        let (mut next, epoch) = in_force.map_err(rhizome_transport::ReloadError::from)?;
        if let Some(roster) = &roster
            && roster.first_height() > next.roster.first_height()
        {
            let ledger = self.0.shared.store.ledger();
            check_first_height(roster, &ledger)?;
            if !ledger.is_whole() {
                return Err(ConfigError::FirstHeightRaised.into());
            }
        }
        if let Some(roster) = roster.as_ref().filter(|_| !may_disown) {
            let ledger = self.0.shared.store.ledger();
            let new =
                ledger.disowned_by(roster).filter(|block| !block.is_disowned_by(&next.roster));
            check_none_disowned(&Vec::from_iter(new.map(|block| block.height)))?;
        }
        if let Some(roster) =
            roster.as_ref().filter(|roster| roster.network_id() == next.roster.network_id())
        {
            let newest = newest_block(&self.0.shared.store.ledger());
            Outline::of(&next.roster).check(roster, epoch, newest, Occasion::Edit)?;
        }
        next.roster = roster.clone().map_or(next.roster, Arc::new);
        next.pins = pins.clone().unwrap_or(next.pins);
        check_sentries(&next)?;
        let reloaded = transport.set_peers(roster, pins).await?;
        self.0.shared.notes.remember_roster(next.roster);
        Ok(reloaded)
    }
}
