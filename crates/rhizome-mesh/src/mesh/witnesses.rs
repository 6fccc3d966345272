//! The witnesses in office.

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::event::Event;
use rhizome_multicast::report::EpochStatus;
use rhizome_overlay::WitnessSet;
use rhizome_wire::names::Height;
use rhizome_wire::spans::{self, Span};
use rhizome_wire::wire::Post;

use super::Mesh;
use crate::epochs::Epoch;
use crate::polls::Holdings;

impl<B: Backend> Mesh<B> {
    /// This node's epoch. It has none at first, nor if it has no disk, is neither public nor a producer, or is in a
    /// roster that [cannot form one](crate::Roster::has_epochs).
    pub fn epoch(&self) -> Option<&Epoch> {
        self.epochs.epoch()
    }

    /// The epoch's witnesses. With no epoch, those that the roster wishes for.
    pub fn witnesses(&self) -> &WitnessSet {
        self.epochs.office().witnesses
    }

    /// What this node tells others of its epoch.
    pub fn post(&self) -> Post {
        self.epochs.post()
    }

    /// The epoch, and which of its witnesses are up.
    pub fn epoch_status(&self) -> Option<EpochStatus> {
        self.epochs.status()
    }

    /// Asks the witnesses for their epochs, since others may be in office.
    pub fn call_roll(&mut self, now: Time) {
        self.epochs.call_roll(now);
    }

    /// Says whether this producer is still asking the witnesses what it has signed. Until they have told it, no
    /// handover counts on it as a newcomer, since the next witnesses might be too few to tell it.
    pub fn set_recalling(&mut self, is_recalling: bool) {
        self.epochs.is_recalling = is_recalling;
    }

    /// Whether this node may give a receipt at a height. It may not where an earlier epoch may have confirmed a block
    /// that it lacks, or under the skip of a block that it has delivered.
    pub fn may_vouch(&self, height: Height) -> bool {
        !self.epochs.closed().contains(height) && !self.table.is_skipped(height)
    }

    /// At most so many spans that cover the heights at which this node gives no receipt for a new block, although
    /// its inventories do not show that.
    pub fn unusable_heights(&self, most: usize) -> Vec<Span> {
        let disowned = self
            .table
            .disowned()
            .map(|entry| self.table.promised_previous(entry).plus(1)..=entry.height());
        spans::cover(disowned.chain(self.epochs.closed().highest_first()).collect(), most)
    }

    pub(super) fn review_epoch(&mut self, now: Time) {
        // Another survey may begin at the same time, and must have another stamp.
        let (own, stamp) =
            (Holdings { table: &self.table, gate: &self.gate }, self.polls.stamp(now).swap_bytes());
        for (member, request) in self.epochs.handle_upkeep(now, stamp, self.polls.cut_off(), &own) {
            self.multicast.ask(now, member, &request);
        }
        self.multicast.out.events.extend(self.epochs.poll_save(now).map(Event::Epoch));
    }
}
