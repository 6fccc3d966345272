//! Who leads which height, and who is about to.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_overlay::{PublicKey, Schedule};
use rhizome_wire::names::Height;

use super::Mesh;
use crate::report::{LeadersError, NotReady, PublishError};

impl<B: Backend> Mesh<B> {
    /// Names the leaders of the heights from `first` on, in a network with [`Schedule::Given`]. Returns whether any is news.
    pub fn set_leaders(
        &mut self,
        now: Time,
        first: Height,
        leaders: &[PublicKey],
    ) -> Result<bool, LeadersError> {
        if self.roster().schedule() != Schedule::Given {
            return Err(LeadersError::NotGiven);
        }
        let table = &mut self.table;
        let bounds = (table.floor(), table.position().reached());
        if !table.leaders.name((first, leaders), bounds)? {
            return Ok(false);
        }
        // Such a block came under an earlier schedule, or under a list that is lost.
        if table
            .newest_first()
            .any(|entry| entry.is_owned() && table.has_other_leader(&entry.header))
        {
            table.set_roster(now, &self.config.roster, &mut self.multicast);
            self.producer.handle_roster(&self.table);
        }
        self.gate.handle_roster(&self.table);
        let named = first..=first.below().plus(leaders.len() as u64);
        self.requests.renew(named, &self.table, &self.inventories);
        self.reconsider_headers(now);
        self.follow_table(now);
        Ok(true)
    }

    /// The leader that the host has named for a height, unless the height [is closed](Self::is_closed).
    pub fn leader(&self, height: Height) -> Option<PublicKey> {
        self.table.leaders.get(height, self.roster()).filter(|_| !self.is_closed(height))
    }

    /// All named leaders, for [`Recovered::leaders`](crate::Recovered::leaders).
    pub fn encode_leaders(&self) -> Bytes {
        self.table.leaders.encode()
    }

    /// Refuses a height that the host has not given to this node, if the roster leaves that to the host.
    pub(super) fn check_leader(&self, height: Height) -> Result<(), PublishError> {
        match self.leader(height) {
            _ if self.roster().schedule() != Schedule::Given => Ok(()),
            Some(leader) if leader == self.config().identity.key() => Ok(()),
            Some(_) => Err(PublishError::NotProducer),
            None if self.is_closed(height) => Err(PublishError::BadHeight),
            None => Err(PublishError::NoLeader),
        }
    }

    /// The reason to give for not being ready, if a header that is due waits for the name of its leader.
    pub(super) fn awaits_leader(&self) -> Option<NotReady> {
        let (table, limit) = (&self.table, self.table.position().limit());
        let mut due = self.gate.put_off().take_while(|&height| height <= limit);
        let height = due.find(|&height| table.lacks(height) && table.lacks_leader(height))?;
        Some(NotReady::NoLeader { height })
    }

    /// Tells the trees and the votes who is about to produce.
    pub(super) fn review_leaders(&mut self, now: Time) {
        let (table, roster) = (&self.table, &self.config.roster);
        let heights = (table.position().get(), table.newest().unwrap_or_default());
        self.multicast.review_leaders(now, heights, |height, most| match roster.schedule() {
            Schedule::Given => table.leaders.upcoming(height, most, roster),
            Schedule::Any | Schedule::Turns { .. } => roster.upcoming(height.0, most),
        });
    }
}
