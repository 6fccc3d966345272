//! The lots that a node draws from a new roster. They take a hash for each member, so another thread draws them before
//! the packet thread gets the roster.
//!
//! Invariant: only a shared roster has them, and a copy has none. So no builder can make them stale.

use rhizome_link::PeerId;

use super::WitnessSet;

#[derive(Debug, Default)]
pub(crate) struct Drawn {
    /// The wish during one [run](super::Terms::run_of) of heights.
    pub wish: Option<(usize, WitnessSet)>,
    /// The members that are eligible for one node, each with its lot.
    pub pool: Option<(PeerId, Vec<(PeerId, f32)>)>,
}

impl Clone for Drawn {
    fn clone(&self) -> Self {
        Drawn::default()
    }
}

/// The lots follow from the rest of a roster.
impl PartialEq for Drawn {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Drawn {}
