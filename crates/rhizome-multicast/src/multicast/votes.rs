//! The votes' place on the uplink: before every piece, and counted by the same pacer.

use rhizome_link::{Sending, Time};

use super::Multicast;
use crate::backend::Backend;
use crate::messages::votes::{Surroundings, Votes};

impl<B: Backend> Multicast<B> {
    pub fn with_votes<T>(
        &mut self,
        call: impl FnOnce(&mut Votes, &mut Surroundings<'_>) -> T,
    ) -> T {
        let Multicast { votes, messages, config, around, overlay, .. } = self;
        let locate = &|member| overlay.addresses(member);
        call(votes, &mut Surroundings { config, around, messages, locate })
    }

    #[inline]
    pub(super) fn votes_at(&self) -> Time {
        if self.votes.has_work() {
            self.votes.poll_timeout().max(self.out.uplink.padding_at())
        } else {
            Time::MAX
        }
    }

    /// Appends the votes' next datagram. They have room whenever a piece would.
    #[inline]
    pub(super) fn poll_votes(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Sending> {
        if !self.votes.has_work() {
            return None;
        }
        let has_room = self.out.uplink.padding_at() <= now + self.lead(now);
        let (sending, datagram) =
            self.with_votes(|votes, node| votes.poll_transmit(now, has_room, node))?;
        out.extend_from_slice(&datagram);
        Some(sending)
    }
}
