//! Neighbours that misbehave, and messages between hosts.

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_overlay::PublicKey;
use rhizome_wire::wire::Frame;

use super::Mesh;
use crate::event::Message;

impl<B: Backend> Mesh<B> {
    /// Scores what the neighbours have done in live blocks.
    pub(super) fn review_conduct(&mut self, now: Time) {
        let table = &self.table;
        self.multicast.review_conduct(now, |block| {
            // Honest neighbours seem silent or late if they have another block, or are waiting.
            let is_disputed =
                table.listed(block.id().height).is_some_and(|entry| entry.is_disputed());
            !is_disputed && table.position().is_near(block.distance())
        });
        self.settle(now);
    }

    /// Sends another member's host one datagram, which it gets as an [`Event::Message`](crate::Event::Message) unless it is
    /// lost. Any node reaches its neighbours, and a producer reaches every public member. Messages
    /// are rationed at both ends, and those beyond the ration are dropped.
    pub fn send_message(&mut self, now: Time, to: &PublicKey, bytes: &[u8]) {
        let config = &self.config;
        let around = self.multicast.around();
        let Some(peer) = config.roster.id(to) else { return };
        let is_linked = around.neighbours.slot_of(peer).is_some();
        if is_linked || (config.roster.member(around.me).producer && !around.is_cut_off(peer)) {
            self.multicast.ask(now, peer, &Frame::Message(bytes));
        }
    }

    /// Answers a message, once. Unless the two are neighbours, an answer that is longer than the
    /// message is dropped.
    pub fn reply(&mut self, now: Time, message: &Message, bytes: &[u8]) {
        if let Some(peer) = self.config.roster.id(&message.from) {
            self.multicast.answer(now, (peer, message.path), &Frame::Message(bytes));
        }
    }

    /// The neighbours whose messages this node hears, each with whether it has fallen silent.
    pub fn sources(&self, now: Time) -> impl Iterator<Item = (PublicKey, bool)> + Clone {
        let sources = self.multicast.neighbours().sources().map(|(_, neighbour)| neighbour);
        sources.map(move |source| (self.config.roster.member(source.id).key, source.is_silent(now)))
    }
}
