//! A start with a roster that disowns blocks on the disk.
//!
//! The roster may be a mistake, or may have come into force while the node was down. The mesh
//! [defends](rhizome_mesh::Recovered::defended) the blocks until the witnesses show which, or until a reload. Meanwhile
//! the node is unready, and signs and confirms nothing, so that the chain does not go on without those blocks.

use std::io;
use std::sync::Arc;

use rhizome_mesh::{Finality, Height};
use rhizome_transport::Mesh;
use tracing::{info, warn};

use super::Shared;
use crate::sans_io::check_none_disowned;
use crate::store::{Outline, Store};
use crate::{Config, NotReady};

/// Keeps this node's own unconfirmed blocks at these heights beside the window. The mesh guards no disowned block, and
/// the witnesses may close its height without ever having seen it.
pub fn keep_unconfirmed(
    config: &Config,
    store: &Store,
    disowned: &[u64],
    released: u64,
) -> io::Result<()> {
    let names = {
        let (ledger, me) = (store.ledger(), config.identity.key());
        let late = ledger.signed_late();
        let unreleased = disowned.iter().filter(|&&at| at > released || late.contains(&Height(at)));
        let headers = unreleased.filter_map(|&height| ledger.own(height));
        let own = headers.filter(|header| header.producer() == Some(me));
        Vec::from_iter(own.map(|header| header.name()).filter(|&name| !ledger.is_confirmed(name)))
    };
    // Under the host's finality no block is confirmed, and none is guarded.
    let was_hosted = |last: Outline| last.finality == Finality::Host;
    if names.is_empty() || store.ledger().outline(store.disk())?.is_some_and(was_hosted) {
        return Ok(());
    }
    let room = config.for_transport().for_mesh().room_to_abandon();
    names.into_iter().try_for_each(|name| store.keep_abandoned(name, false, room))
}

/// What a reload would have said of the roster, for as long as that holds.
pub struct Objection(Option<String>);

impl Objection {
    /// Against disowning the blocks at these heights, if there are any.
    pub fn to(disowned: &[u64]) -> Objection {
        let Err(error) = check_none_disowned(disowned.iter().copied()) else {
            return Objection(None);
        };
        warn!(%error, "signing and confirming nothing until other members bear the roster out");
        Objection(Some(error.to_string()))
    }

    pub fn readiness(&self) -> Result<(), NotReady> {
        self.0.clone().map_or(Ok(()), |why| Err(NotReady::Roster(why)))
    }

    pub fn review(&mut self, mesh: &Mesh, shared: &Shared) {
        if mesh.defended().is_empty() && self.0.take().is_some() {
            info!("the roster disowns no block that is still needed");
            shared.notes.remember_roster(Arc::clone(mesh.roster()));
        }
    }
}
