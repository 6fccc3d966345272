//! Votes, and who is about to produce. Votes go before every piece, and count against the same pacer.

use rhizome_link::{PeerId, Sending, Time};
use rhizome_overlay::{PublicKey, Schedule};
use rhizome_wire::names::Height;

use super::Multicast;
use crate::backend::Backend;
use crate::messages::votes::{
    LEADERS_GREETED, Surroundings, Topic, Vote, VoteCounters, VoteError, Votes,
};
use crate::trees::MAX_EXPECTED;

impl<B: Backend> Multicast<B> {
    pub fn send_vote(
        &mut self,
        now: Time,
        to: Option<&PublicKey>,
        vote: (&Topic, &[u8]),
    ) -> Result<(), VoteError> {
        self.with_votes(|votes, node| votes.send(now, to, vote, node))
    }

    pub fn poll_vote(&mut self) -> Option<Vote> {
        self.votes.poll_vote()
    }

    pub fn vote_counters(&self) -> VoteCounters {
        self.votes.counters
    }

    /// Takes the host's hint at the next few producers, soonest first.
    pub fn expect(&mut self, producers: &[PublicKey]) {
        self.around.trees.expect(producers.iter().filter_map(|key| self.config.roster.find(key)));
    }

    /// Tells the trees and the votes who is about to produce. `upcoming` gives up to so many producers from a height on.
    pub fn review_leaders(
        &mut self,
        now: Time,
        (position, newest): (Option<Height>, Height),
        upcoming: impl Fn(Height, usize) -> Vec<PeerId>,
    ) {
        let height = self.around.trees.height(position, newest);
        if self.votes.greets_leaders(now, &self.config.roster) {
            // Hosts differ in whether a position is a height that has begun or one that has ended.
            let mut leaders = Vec::from(self.around.trees.named());
            if leaders.is_empty() {
                leaders = upcoming(height.below(), LEADERS_GREETED);
            }
            self.with_votes(|votes, node| votes.expect(now, &leaders, node));
        }
        let is_given = self.config.roster.schedule() == Schedule::Given;
        self.around.trees.set_leaders(is_given.then(|| upcoming(height, MAX_EXPECTED)));
    }

    pub(super) fn with_votes<T>(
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
