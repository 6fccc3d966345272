//! Votes, and a consensus's other messages.

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::messages::votes::{Topic, Vote, VoteCounters, VoteError};
use rhizome_overlay::PublicKey;

use super::Mesh;

impl<B: Backend> Mesh<B> {
    /// Sends a vote to one member, or with `None` to all the others. Each gets it at most once. It is repeated
    /// until it has arrived, for up to ten seconds.
    pub fn send_vote(
        &mut self,
        now: Time,
        to: Option<&PublicKey>,
        topic: &Topic,
        data: &[u8],
    ) -> Result<(), VoteError> {
        self.multicast.send_vote(now, to, (topic, data))
    }

    /// The next vote that has arrived.
    pub fn poll_vote(&mut self) -> Option<Vote> {
        self.multicast.poll_vote()
    }

    /// The votes' totals since the start.
    pub fn vote_counters(&self) -> VoteCounters {
        self.multicast.vote_counters()
    }
}
