//! What the driver knows of its socket, its clock and its cores. `Mesh` documents each call of the same name.

use std::time::Duration;

use rhizome_link::{Addresses, Decrypted, Dropped, Lines, PeerId, Time};
use rhizome_overlay::Overlay;

use super::Multicast;
use crate::backend::Backend;

impl<B: Backend> Multicast<B> {
    pub fn set_read_through(&mut self, at: Time) {
        self.around.socket.set_read_through(at);
    }

    pub fn handle_clock(&mut self, unix_time: Duration) {
        self.messages.handle_clock(unix_time);
    }

    pub fn set_entropy(&mut self, entropy: &[u8; 32]) {
        self.overlay.set_entropy(entropy);
    }

    pub fn set_addresses(&mut self, peer: PeerId, addresses: Addresses) {
        self.overlay.set_addresses(peer, addresses);
        self.messages.silences.watch(peer);
    }

    /// See [`Overlay::set_advertised`].
    pub fn set_advertised(&mut self, now: Time, peer: PeerId, addresses: Addresses) {
        self.votes.handle_move(now, peer, addresses);
        self.overlay.set_advertised(peer, addresses);
    }

    pub fn take_silent(&mut self, now: Time) -> Vec<PeerId> {
        self.overlay.take_silent(now).chain(self.messages.silences.take(now)).collect()
    }

    pub fn set_lines(&mut self, lines: Lines) {
        self.overlay.set_lines(lines);
        self.messages.lines = lines;
    }

    #[inline]
    pub fn set_decrypted(&mut self, decrypted: Option<Decrypted>) {
        self.overlay.set_decrypted(decrypted);
    }

    pub fn enable_offload(&mut self) {
        self.overlay.enable_offload();
    }

    pub fn set_heavy_load(&mut self, is_heavy: bool) {
        self.intake.set_heavy_load(is_heavy);
    }

    pub fn set_flow(&mut self, cores: Option<usize>) {
        self.around.flow_cores = cores;
    }

    pub fn watch_for_twins(&mut self, process: [u8; 8]) {
        self.overlay.watch_for_twins(&self.config.identity, process);
    }

    pub fn dropped(&self, reason: Dropped) -> u64 {
        self.overlay.counters().dropped(reason) + self.messages.counters.dropped(reason)
    }

    pub fn overlay(&self) -> &Overlay {
        &self.overlay
    }
}

#[cfg(feature = "hostile")]
impl<B: Backend> Multicast<B> {
    /// For the lab's hostile peers, which falsify their links' reports.
    pub fn overlay_mut(&mut self) -> &mut Overlay {
        &mut self.overlay
    }

    pub fn grant_everything(&mut self) {
        self.around.congestion.grant_everything();
    }
}
