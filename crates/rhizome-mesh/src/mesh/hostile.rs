//! What the lab's hostile peers need.

use std::time::Duration;

use rhizome_link::PeerId;
use rhizome_multicast::backend::Backend;

use super::Mesh;

impl<B: Backend> Mesh<B> {
    /// For the lab's hostile peers: makes every neighbour measure about this round trip.
    pub fn feign_rtt(&mut self, rtt: Duration) {
        self.multicast.overlay_mut().feign_rtt(rtt);
    }

    /// For the lab's hostile peers: falsifies one link's reports.
    pub fn lie(&mut self, peer: PeerId, lies: rhizome_link::Lies) {
        self.multicast.overlay_mut().lie(peer, lies);
    }

    /// For the lab's hostile peers: lifts a cut-off, so that the attack on that peer goes on.
    pub fn forgive(&mut self, peer: PeerId) {
        self.lift_cut_off(self.config.roster.member(peer).key);
    }

    /// For the lab's hostile peers: lets every neighbour send at any rate, whatever is lost.
    pub fn grant_everything(&mut self) {
        self.multicast.grant_everything();
    }
}
