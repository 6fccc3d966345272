//! Being up to date: "ready", denials, and the polls that they rest on.

use rhizome_link::{PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::messages::ReplyPath;
use rhizome_multicast::slot::Sender;
use rhizome_overlay::Standing;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Frame, MAX_HEIGHTS, Phase, Poll, Vouchers};

use super::Mesh;
use crate::config::READY_WINDOW;
use crate::event::Event;
use crate::report::NotReady;
use crate::table::Entry;
use crate::word::polls::Holdings;

impl<B: Backend> Mesh<B> {
    /// Whether the node has neighbours, and has the newest blocks that were confirmed anywhere up to 5 s ago,
    /// and before its start or last freeze.
    pub fn readiness(&self, now: Time) -> Result<(), NotReady> {
        self.has_its_position()?;
        let word = self.polls.word(now);
        // One of several producers could otherwise keep its neighbours waiting for blocks that never come.
        let is_proven =
            word.is_ok_and(|word| word.is_settled) && self.config.roster.producers().len() > 1;
        // A live block that is on its way makes no node unready, and so its header must not.
        let lagging = usize::from(self.inventories.may_lag_by_loss(now));
        self.is_level_with_neighbours(now, (READY_WINDOW, lagging), |entry| {
            !is_proven || entry.is_delivered
        })?;
        let own = Holdings { table: &self.table, gate: &self.gate };
        word.map_err(|why| self.awaits_verdicts(self.polls.needed(&own)).unwrap_or(why))?;
        if self.table.inherited.newest_first().next().is_none() {
            return Ok(());
        }
        // This node's own vote lists the inherited blocks too.
        let held = self.table.held_heights();
        let missing = Vec::from_iter(own.newest(&held).filter(|&height| {
            let inherited = self.table.inherited.first(height);
            inherited
                .is_some_and(|block| !own.is_settled(height) && !own.refuses(block.header.name()))
        }));
        match missing.len() {
            0 => Ok(()),
            count => Err(self
                .awaits_verdicts(missing)
                .unwrap_or(NotReady::CatchingUp { missing: count })),
        }
    }

    /// The reason to give if headers wait for their leaders, or the judge has put off those at some of these heights.
    fn awaits_verdicts(&self, heights: impl IntoIterator<Item = Height>) -> Option<NotReady> {
        let Mesh { table, gate, .. } = self;
        let put_off = heights
            .into_iter()
            .filter(|&height| table.lacks(height) && gate.awaits_verdict(height, table));
        let waiting = put_off.count();
        self.awaits_leader().or((waiting > 0).then_some(NotReady::Verdicts { waiting }))
    }

    /// Whether the node has caught up since its start. Only then do others that have count its word.
    pub fn has_caught_up(&self) -> bool {
        self.polls.is_settled()
    }

    /// Asks other members anew which blocks they hold, for [`is_absent`](Self::is_absent) since `now`.
    pub fn poll_members(&mut self, now: Time) {
        if self.may_deny() {
            self.polls.begin_denial(now);
            self.send_polls(now);
        }
    }

    /// Whether no block that this node would take was confirmed at a height before `since`, when
    /// [`poll_members`](Self::poll_members) was called. That takes a round trip, and the error says what is
    /// still missing. The caller has found that the block is neither stored nor [coming](Self::is_coming).
    pub fn is_absent(&self, height: Height, since: Time) -> Result<(), NotReady> {
        let lacking = self.table.listed(height).filter(|entry| entry.is_lacking());
        if !self.may_deny() {
            return Err(NotReady::Undeniable);
        } else if lacking
            .and_then(|entry| entry.transfer(self.multicast.transfers()))
            .is_some_and(|transfer| transfer.is_arriving(since))
        {
            return Err(NotReady::Parts);
        } else if self.is_before_refounding(height) && !self.table.is_excluded(height) {
            return Err(NotReady::Pruned);
        }
        let own = Holdings { table: &self.table, gate: &self.gate };
        let has_closed =
            self.epochs.closed().contains(height) || self.table.inherited.first(height).is_some();
        self.polls.is_absent((height, has_closed), since, &own)
    }

    pub(super) fn review_polls(&mut self, now: Time) {
        self.review_lapse(now);
        let own = Holdings { table: &self.table, gate: &self.gate };
        self.polls.handle_upkeep(
            now,
            (&self.config, self.multicast.around()),
            self.epochs.office(),
            &own,
        );
        if self.polls.is_unanswered(now) {
            self.epochs.call_roll(now);
        }
        self.inventories.is_up_to_date = self.config.publish_quorum.is_none()
            && (self.epochs.epoch().is_some() || self.polls.is_of_sample())
            && !self.polls.is_stale(now);
        // Blocks that were listed later do not count, or one producer's duds could keep all from settling.
        let was_missed = |entry: &Entry| Some(entry.listed_at) <= self.inventories.synced_at();
        if !self.polls.is_settled()
            && self.polls.word(now).is_ok()
            && self.is_level_with_neighbours(now, (READY_WINDOW, 0), was_missed).is_ok()
        {
            self.polls.settle();
        }
        // A newcomer fetches its window and its tail while the old witnesses serve: they may be gone after the handover.
        if self.polls.is_settled()
            && self.epochs.is_newcomer()
            && self.is_level_with_neighbours(now, (self.table.retain(), 0), |_| true).is_ok()
            && self.older_blocks_lacked() == 0
        {
            self.epochs.handle_caught_up(now);
        }
        self.send_polls(now);
        self.send_vouchers(now);
        self.send_contacts(now);
        self.events
            .extend(self.polls.poll_mark(self.config.roster.finality()).map(Event::Unproven));
    }

    fn send_contacts(&mut self, now: Time) {
        let (roster, mut links) = (&self.config.roster, self.multicast.links());
        let neighbours = links.neighbours.iter().map(|(_, peer)| (peer.id, peer.link.last_heard));
        let members = neighbours.filter(|&(id, _)| roster.standing(id) != Standing::Follower);
        for (peer, contacts) in self.polls.poll_contacts(now, &self.table, members) {
            links.send(peer, &Frame::Contacts(contacts));
        }
    }

    fn send_vouchers(&mut self, now: Time) {
        let config = &self.config;
        let mut links = self.multicast.links();
        let neighbours = links.neighbours.iter().map(|(slot, neighbour)| (slot, neighbour.id));
        let public = neighbours.filter(|&(_, id)| config.roster.standing(id) == Standing::Public);
        let own = (config, &self.epochs.post(), &self.table);
        for (peer, vouchers) in self.polls.poll_vouchers::<B>(now, own, public) {
            links.send_along(peer, &Frame::Vouchers(vouchers));
        }
    }

    pub(super) fn handle_vouchers(&mut self, now: Time, from: Sender, vouchers: Vouchers) {
        let own = Holdings { table: &self.table, gate: &self.gate };
        let network = self.config.roster.network_id();
        if self.polls.handle_vouchers::<B>(now, (from.slot, vouchers), &network, &own).is_err() {
            self.multicast.cut_off_forger(now, from.id);
        }
    }

    /// While a producer is out of touch, its operator may give another key its place.
    pub(super) fn review_lapse(&mut self, now: Time) {
        if self.polls.is_stale(now) {
            self.producer.handle_lapse(now);
        }
    }

    /// Whether this node's window or the neighbours' would soon pass blocks that it has not taken.
    fn is_outrun(&self) -> bool {
        let (half, mut heights) =
            (self.table.retain() / 2, self.table.newest_first().map(|entry| entry.height()));
        // Half a window of a fast chain passes before a returning node has heard the witnesses.
        let lead = half + if self.table.keeps_by_time() { MAX_HEIGHTS } else { 0 };
        heights.next().is_some_and(|newest| self.inventories.are_most_ahead(newest, lead))
            || heights.nth(half).is_some_and(|recent| self.is_pruned_by_most(recent))
    }

    pub(super) fn review_skips(&mut self, now: Time) {
        let lacked_quorum = self.table.lacks_quorum();
        // The chain may go on without this node. A skip that becomes a gap is then the lesser loss.
        if self.table.is_full() && self.is_outrun() {
            self.table.give_up_skips();
        }
        let needs_quorum = self.table.has_overdue_skip() && self.table.roster().has_epochs();
        // The deciding vote may be this node's own.
        let is_returning = self.epochs.post().phase == Phase::Returning;
        self.table
            .set_lacks_quorum(now, needs_quorum && (is_returning || !self.polls.seek_quorum(now)));
        if lacked_quorum && !self.table.is_full() {
            self.reconsider_headers(now);
        }
        let Mesh { skip_survey, polls, epochs, table, .. } = self;
        for (member, request) in skip_survey.handle_upkeep(now, polls, epochs.closed(), table) {
            self.multicast.ask(now, member, &Frame::NamesRequest(request));
        }
    }

    pub(super) fn send_polls(&mut self, now: Time) {
        for (member, poll) in self.polls.poll_round(now) {
            self.epochs.record_request(now, self.config.roster.member(member).key);
            self.multicast.ask(now, member, &Frame::Poll(poll));
        }
    }

    pub(super) fn handle_poll(&mut self, now: Time, from: (PeerId, ReplyPath), poll: Poll) {
        let Mesh { polls, epochs, table, .. } = self;
        let config = &self.config;
        // A public member polls for itself.
        if poll.hops > 0 && config.roster.standing(from.0) == Standing::Public {
            return;
        }
        let answer = polls.handle_poll(
            now,
            (from.0, poll),
            (epochs.post(), epochs.is_granted(), epochs.closed()),
            table,
        );
        self.multicast.answer(now, from, &Frame::PollAnswer(answer));
        if poll.hops > 0 {
            self.send_polls(now);
        }
    }
}
