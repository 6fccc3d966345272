//! What a driver on a real host tells the mesh about its network, and learns from it.

use rhizome_link::{Addresses, Dropped, Lines, PeerId, Time};

use super::Mesh;
use crate::backend::Backend;

impl<B: Backend> Mesh<B> {
    /// Says where a [contact](crate::Config::contacts) with host names is now, its IP addresses included. Links that
    /// are up stay as they are.
    pub fn set_addresses(&mut self, peer: PeerId, addresses: Addresses) {
        self.overlay.set_addresses(peer, addresses);
        self.messages.silences.watch(peer);
    }

    /// The contacts with host names that have left a probe or a direct request unanswered for a second.
    /// Look their names up again.
    pub fn take_silent(&mut self, now: Time) -> Vec<PeerId> {
        self.overlay.take_silent(now).chain(self.messages.silences.take(now)).collect()
    }

    /// Names those of the node's listed addresses that its host has. Requests try each as their source.
    pub fn set_lines(&mut self, lines: Lines) {
        self.overlay.set_lines(lines);
        self.messages.lines = lines;
    }

    /// Says that the socket can send a run in one piece. Each link tests that before it allows it.
    pub fn enable_offload(&mut self) {
        self.overlay.enable_offload();
    }

    /// Starts to look out for another process with this node's key. `process` is random and new at every start.
    pub fn watch_for_twins(&mut self, process: [u8; 8]) {
        self.overlay.watch_for_twins(&self.config.identity, process);
    }

    /// How many datagrams were dropped for this reason, on links or outside them.
    pub fn dropped(&self, reason: Dropped) -> u64 {
        self.overlay.counters().dropped(reason) + self.messages.counters.dropped(reason)
    }
}
