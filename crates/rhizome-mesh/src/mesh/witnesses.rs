//! The witnesses in office.

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::transfer::{Stage, Transfer};
use rhizome_overlay::WitnessSet;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::spans::{self, Span};
use rhizome_wire::wire::Post;

use super::Mesh;
use crate::epochs::Epoch;
use crate::event::Event;
use crate::report::{EpochStatus, NotReady};
use crate::word::polls::Holdings;

/// The most inherited blocks that are read back and delivered at once.
const MAX_DELIVERING: usize = 8;

impl<B: Backend> Mesh<B> {
    /// This node's epoch. It has none at first, nor if it has no disk, is neither public nor a producer, or is in a
    /// roster that [cannot form one](crate::Roster::has_epochs).
    pub fn epoch(&self) -> Option<&Epoch> {
        self.epochs.epoch().filter(|_| !self.epochs.is_watching())
    }

    /// The same, or the one that it was in when finality went to the host.
    pub fn last_epoch(&self) -> Option<&Epoch> {
        self.epochs.epoch().or(self.epochs.dormant()).filter(|_| !self.epochs.is_watching())
    }

    /// The epoch's witnesses. With no epoch, those that the roster wishes for.
    pub fn witnesses(&self) -> &WitnessSet {
        self.epochs.office().witnesses
    }

    /// What this node tells others of its epoch.
    pub fn post(&self) -> Post {
        self.epochs.post()
    }

    /// The number of this process's *calm*: a time in which it has denied no block to a witness that may have been back
    /// with another disk. Each such answer begins the next.
    pub fn calm(&self) -> u64 {
        self.epochs.calm
    }

    /// Whether this node has been in office since its start, if it is a witness. Until then its disk may lack blocks that it
    /// has vouched for. That matters to an operator, and not to the node's client.
    pub fn has_resumed(&self) -> Result<(), NotReady> {
        self.epochs.has_resumed(&self.table)
    }

    /// The epoch, and which of its witnesses are up.
    pub fn epoch_status(&self) -> Option<EpochStatus> {
        self.epochs.status()
    }

    /// At a node with no [epoch's status](Self::epoch_status): whether its pins say that other witnesses are in office
    /// than its roster wishes for.
    pub fn awaits_handover(&self) -> bool {
        !self.witnesses().is_empty()
            && self.epoch_status().is_none()
            && self.polls.awaits_handover_to(self.epochs.filed_wish())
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

    /// Whether this node may give a receipt for a new block at a height. It may not where an earlier epoch may have
    /// confirmed another, or under the skip of a block that it has delivered.
    pub fn may_vouch(&self, height: Height) -> bool {
        !self.epochs.closed().contains(height) && !self.table.is_skipped(height)
    }

    /// Whether it never gives a receipt for this block. A closed height may be bound to one that it has inherited.
    pub fn rules_out(&self, name: BlockName) -> bool {
        let bound = self.epochs.limits().bound_to(name.height, &self.table).map(SignedHeader::name);
        let is_contested =
            self.table.is_contested(name.height) && !self.epochs.may_refute(name.height);
        (self.epochs.closed().contains(name.height) || is_contested) && bound != Some(name)
            || self.table.is_skipped(name.height)
    }

    /// Whether the roster's refounding says that witnesses who are gone may have confirmed a block at this height.
    pub fn is_before_refounding(&self, height: Height) -> bool {
        self.roster().genesis().is_some_and(|line| height.0 <= line.above)
    }

    /// The one block at a height that gets this node's receipt now. That is its [choice](Self::chosen), unless the
    /// node would not name the block to other witnesses.
    pub fn vouched(&self, height: Height) -> Option<BlockName> {
        self.chosen(height).filter(|&name| !self.table.is_premature(name))
    }

    /// The one block at a height for which this node counts itself as a witness. It is stored, and the host has a use
    /// for it. A rival that the host has fetched is not.
    pub fn chosen(&self, height: Height) -> Option<BlockName> {
        // With an old disk, this node may have vouched for another producer's block.
        let roster = self.roster();
        let mut producers =
            roster.producers().iter().filter(|&&id| roster.may_produce(id, height.0));
        if self.epochs.is_unsure() && producers.nth(1).is_some() {
            return None;
        }
        let header = match self.epochs.limits().bound_to(height, &self.table) {
            Some(header) => Some(header).filter(|header| {
                self.holds(header.name())
                    || !self.table.is_cancelled(header.name())
                        && self.gate.admits(header, &self.table)
            }),
            None if self.table.is_contested(height) => None,
            None if self.epochs.doubted(&self.table).any(|doubted| doubted == height) => None,
            None => self.header(height).filter(|header| self.holds(header.name())),
        };
        header.map(SignedHeader::name).filter(|&name| !self.rules_out(name))
    }

    /// Whether the log has this very block, delivered or not, and its file is not known to be missing or wrong.
    pub fn has_stored(&self, name: BlockName) -> bool {
        self.table.is_stored(name)
    }

    /// Says that other nodes' receipts have confirmed the block at a height. This node may have counted towards that
    /// quorum, so it now tells others of the block even if that is beyond its own horizon.
    pub fn handle_confirmed(&mut self, height: Height) {
        self.table.handle_confirmed(height);
    }

    /// The disk's answer to [`Event::Inherit`]: whether its log has the block.
    pub fn handle_inherited(&mut self, now: Time, header: SignedHeader, stored: bool) {
        self.heir.handle_inherited(now, header, stored, &mut self.table);
    }

    /// Hands the host a block that has come by hash, if this node owes it to its office.
    pub(super) fn inherit_if_whole(&mut self, name: BlockName) {
        let mut blocks = self.multicast.transfers().named(name).map(Transfer::block);
        let whole = blocks.find(|block| {
            block.stage() == Stage::Stored && self.heir.takes(block.header(), &self.table)
        });
        if let Some(block) = whole.filter(|_| self.searches.is_own(name)) {
            self.events.push_back(self.heir.hand(block.to_block()));
        }
    }

    /// The inherited blocks that are to be delivered after all, a few at a time.
    pub(super) fn inherited_to_deliver(&self) -> Vec<BlockName> {
        let names = self
            .table
            .inherited
            .iter()
            .filter(|block| !block.is_lost)
            .map(|block| block.header.name());
        let entries = names.filter_map(|name| {
            self.table.listed(name.height).filter(|entry| entry.header.name() == name)
        });
        let lacking =
            entries.filter(|entry| entry.is_lacking() && !entry.is_delivered).take(MAX_DELIVERING);
        lacking.filter(|entry| entry.attempt().is_none()).map(|entry| entry.header.name()).collect()
    }

    /// At most so many spans that cover the heights at which this node gives no receipt for a new block, although
    /// its inventories do not show that.
    pub fn unusable_heights(&self, most: usize) -> Vec<Span> {
        let disowned = self
            .table
            .disowned()
            .map(|entry| self.table.promised_previous(entry).plus(1)..=entry.height());
        let all = disowned.chain(self.epochs.closed().highest_first()).collect();
        spans::cover_around(
            all,
            most,
            Holdings { table: &self.table, gate: &self.gate }.next_height(),
        )
    }

    pub(super) fn review_epoch(&mut self, now: Time) {
        self.epochs.is_objecting = !self.polls.defended.is_empty();
        if self.has_caught_up() {
            self.epochs.review_resumption();
        }
        // Another survey may begin at the same time, and must have another stamp.
        let (own, stamp) =
            (Holdings { table: &self.table, gate: &self.gate }, self.polls.stamp(now).swap_bytes());
        for (member, request) in self.epochs.handle_upkeep(now, stamp, self.polls.cut_off(), &own) {
            self.multicast.ask(now, member, &request);
        }
        self.epochs.refuted.drain(..).for_each(|name| self.table.inherited.forget(name));
        self.events.extend(self.epochs.poll_save(now).map(Event::Epoch));
    }
}
