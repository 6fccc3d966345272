//! What a driver on a real host tells the overlay about its network, and learns from it.
//!
//! A simulator names no lines, has no offload and watches for no twins.

use std::time::Duration;

use rhizome_link::{
    Addresses, Decrypted, Keyring, Lines, Mismatch, Offload, PeerId, Reservation, Route, Time,
};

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

    /// See [`Endpoint::set_may_wait`](rhizome_link::Endpoint::set_may_wait).
    pub fn set_may_wait(&mut self, may_wait: fn(&[u8]) -> bool) {
        self.endpoint.set_may_wait(may_wait);
    }

    /// See [`Endpoint::set_behind`](rhizome_link::Endpoint::set_behind).
    pub fn set_behind(&mut self, is_behind: bool) {
        self.endpoint.set_behind(is_behind);
    }

    /// See [`Endpoint::set_left_unread`](rhizome_link::Endpoint::set_left_unread).
    #[inline]
    pub fn set_left_unread(&mut self, time: Duration) {
        self.endpoint.set_left_unread(time);
    }

    /// See [`Endpoint::keyring`](rhizome_link::Endpoint::keyring).
    pub fn keyring(&self) -> Keyring {
        self.endpoint.keyring()
    }

    /// See [`Endpoint::set_decrypted`](rhizome_link::Endpoint::set_decrypted).
    #[inline]
    pub fn set_decrypted(&mut self, decrypted: Option<Decrypted>) {
        self.endpoint.set_decrypted(decrypted);
    }

    /// See [`Endpoint::reserve`](rhizome_link::Endpoint::reserve).
    pub fn reserve(
        &mut self,
        now: Time,
        peer: PeerId,
        count: usize,
        len: usize,
    ) -> Option<Reservation> {
        self.endpoint.reserve(now, peer, count, len)
    }

    /// When the links' keepalives are next due.
    pub fn next_beat(&self) -> Time {
        self.endpoint.poll_timeout()
    }

    /// See [`Endpoint::next_keepalive`](rhizome_link::Endpoint::next_keepalive).
    #[inline]
    pub fn next_keepalive(&self) -> Option<PeerId> {
        self.endpoint.next_keepalive()
    }

    /// How to send what was sealed for this neighbour.
    #[inline]
    pub fn way(&self, peer: PeerId) -> Option<(Route, Offload)> {
        self.endpoint.way(peer)
    }

    /// Says where a member has shown that it is now. With no address, the roster's count again. A pin's come first.
    pub fn set_advertised(&mut self, peer: PeerId, addresses: Addresses) {
        self.pool.set_advertised(peer, addresses);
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
