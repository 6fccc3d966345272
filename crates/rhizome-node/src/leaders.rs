//! The chain's own leader schedule.

use std::sync::Arc;

use rhizome_mesh::Height;

use crate::{LeadersError, Node, PublicKey, Stopped};

impl Node {
    /// Like [`Transport::set_leaders`](rhizome_transport::Transport::set_leaders), but the data directory keeps the leaders.
    /// They count at once. The call returns only when the disk has them, so it waits for as long as the disk fails.
    pub async fn set_leaders(
        &self,
        first: u64,
        leaders: Vec<PublicKey>,
    ) -> Result<(), LeadersError> {
        let shared = Arc::clone(&self.0.shared);
        let named = self.0.transport.ask(move |driver| {
            if driver.mesh.set_leaders(driver.now(), Height(first), &leaders)? {
                shared.notes.remember_leaders(driver.mesh.encode_leaders());
            }
            Ok(())
        });
        named.await.or(Err(LeadersError::Stopped))??;
        self.0.shared.notes.leaders.durable().await.or(Err(LeadersError::Stopped))
    }

    /// See [`Transport::leader`](rhizome_transport::Transport::leader).
    pub async fn leader(&self, height: u64) -> Result<Option<PublicKey>, Stopped> {
        self.0.transport.leader(height).await
    }
}
