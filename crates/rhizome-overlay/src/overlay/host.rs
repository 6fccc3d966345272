//! What a driver on a real host tells the overlay about its network, and learns from it.
//!
//! A simulator calls none of the setters, and its links then send no tests of offload and no cards.

use rhizome_link::{Lines, Mismatch, Offload, PeerId, Route, Time};

use super::Overlay;
use crate::identity::Identity;

impl Overlay {
    /// See [`Endpoint::set_lines`](rhizome_link::Endpoint::set_lines).
    pub fn set_lines(&mut self, lines: Lines) {
        self.endpoint.set_lines(lines);
    }

    /// See [`Endpoint::enable_offload`](rhizome_link::Endpoint::enable_offload).
    pub fn enable_offload(&mut self) {
        self.endpoint.enable_offload();
    }

    /// See [`Endpoint::watch_for_twins`](rhizome_link::Endpoint::watch_for_twins).
    pub fn watch_for_twins(&mut self, identity: &Identity, process: [u8; 8]) {
        self.endpoint.watch_for_twins(&identity.twin_key(), process);
    }

    /// How to send what was sealed for this neighbour.
    #[inline]
    pub fn way(&self, peer: PeerId) -> Option<(Route, Offload)> {
        self.endpoint.way(peer)
    }

    /// The peers with host names that have left a probe unanswered since the last call.
    pub fn take_silent(&mut self, now: Time) -> impl Iterator<Item = PeerId> {
        self.silences.take(now)
    }

    /// How many links have found that their segmented sends are lost, and do without.
    pub fn links_with_broken_offload(&self) -> usize {
        self.endpoint.links_with_broken_offload()
    }

    /// When a neighbour last proved that another process runs with this node's key.
    pub fn twin_sighted(&self) -> Option<Time> {
        self.endpoint.twin_sighted()
    }

    /// See [`Endpoint::mismatch`](rhizome_link::Endpoint::mismatch).
    pub fn mismatch(&self) -> Option<&(Time, Mismatch)> {
        self.endpoint.mismatch()
    }
}
