//! Catching up, and being up to date.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::{PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::messages::ReplyPath;
use rhizome_multicast::slot::Sender;
use rhizome_multicast::time::LIVE_FOR;
use rhizome_overlay::Standing;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Frame, Inventory, MAX_ASKED, MAX_HEIGHTS, Phase, Poll, Vouchers};

use super::Mesh;
use crate::config::READY_WINDOW;
use crate::event::Event;
use crate::polls::{Holdings, Word};
use crate::report::NotReady;
use crate::table::{Entry, Role, retention};

/// A neighbour that holds a block has said so within this time of the block's header.
const OFFERED_WITHIN: Duration = Duration::from_secs(1);

impl<B: Backend> Mesh<B> {
    /// Whether the node has neighbours, and has the newest blocks that were confirmed anywhere up to 5 s ago,
    /// and before its start or last freeze.
    pub fn readiness(&self, now: Time) -> Result<(), NotReady> {
        self.has_its_position()?;
        let word = self.polls.word(now);
        // One of several producers could otherwise keep its neighbours waiting for blocks that never come.
        let is_proven = word == Ok(Word::Settled) && self.config.roster.producers().len() > 1;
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

    /// An error while neighbours may hold a block at this height whose header has yet to come.
    pub fn has_heard_of(&self, height: Height) -> Result<(), NotReady> {
        let is_coming = self.awaits_header(height) && self.inventories.may_be_widely_held(height);
        if is_coming { Err(NotReady::CatchingUp { missing: 1 }) } else { Ok(()) }
    }

    fn awaits_header(&self, height: Height) -> bool {
        self.table.lacks(height)
            && height > self.table.floor()
            && self.gate.may_admit(height).is_none()
    }

    /// At a node with no epoch: about how many blocks of its window it has yet to fetch. The newest are left out, since
    /// "ready" speaks of those. A witness counts what it lacks in its [status](Self::epoch_status).
    pub fn older_blocks_lacked(&self) -> usize {
        if self.epoch().is_some() {
            return 0;
        }
        // The height below a listed one stands for any page that is missing there.
        let listed = self.inventories.all_listed().flat_map(|height| [height, height.below()]);
        let heights = BTreeSet::from_iter(listed).into_iter().rev();
        let held = heights.filter(|&height| self.inventories.may_be_widely_kept(height));
        let is_lacked = |&height: &Height| match self.table.listed(height) {
            Some(entry) => entry.is_lacking() && entry.is_awaited(),
            None => self.awaits_header(height),
        };
        let offered = held.take(self.table.retain()).skip(READY_WINDOW).filter(is_lacked);
        BTreeSet::from_iter(offered.chain(self.inquiries.rechecks.omissions.awaited())).len()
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

    /// Whether the node has so many of the `newest` blocks that its neighbours offer. A block that only few offer counts if it `may_matter`.
    fn is_level_with_neighbours(
        &self,
        now: Time,
        (newest, lagging): (usize, usize),
        may_matter: impl Fn(&Entry) -> bool,
    ) -> Result<(), NotReady> {
        let neighbours = self.multicast.neighbours().sources().count();
        if neighbours == 0 && self.config.possible_sources() > 0 {
            return Err(NotReady::NoNeighbours);
        }
        if retention::is_host_behind(&self.table) {
            return Err(NotReady::HostBehind);
        }
        let lacking =
            |slot, inventory: &_| self.gate.lacking(slot, inventory, &self.table, &self.config);
        let is_abreast = self.inventories.is_abreast(lagging, lacking);
        // A node that waits for the position does not sync either, and the position is the better reason.
        if is_abreast != Err(NotReady::NoPosition) {
            self.inventories.is_informed(now, neighbours)?;
        }
        is_abreast?;
        self.has_newest(now, (neighbours, newest), may_matter)
    }

    /// Whether a synced node has the newest blocks that are to be had from so many neighbours. Unless most of
    /// them offer a block, it counts only if it `may_matter`.
    fn has_newest(
        &self,
        now: Time,
        (neighbours, newest): (usize, usize),
        may_matter: impl Fn(&Entry) -> bool,
    ) -> Result<(), NotReady> {
        let (table, inventories, transfers) =
            (&self.table, &self.inventories, self.multicast.transfers());
        let wanted = table.newest_first().filter(|entry| entry.role == Role::Wanted);
        let to_be_had = wanted.filter(|entry| {
            let (holders, block) = (inventories.holders(entry.height()), entry.block(transfers));
            let is_missed = match block.filter(|block| block.is_live(now)) {
                // A live block counts as missed only if it was opened before this node had synced.
                // Its age cannot tell, because the ages that neighbours give are not trusted that far.
                Some(block) => {
                    entry.is_delivered || Some(block.opened_at()) <= inventories.synced_at()
                }
                None => !holders.is_empty(),
            };
            // A block that nobody can supply must not keep a node unready for ever, nor take the
            // place of one that somebody can. But a hostile few cannot fake the offers of most
            // neighbours: if such a block does not come, the trouble is this node's own.
            let fails = entry.failures >= 2
                || self.fetcher.is_overdue(now, entry, transfers)
                || !may_matter(entry);
            // An offer names only a height, so it may be of another block where members are known to have one.
            let has_other = entry.is_spoilt() || !entry.refused.is_empty();
            // A block that came too early to be live spreads by pulls, and some nodes are always its last.
            let is_spreading = self.polls.is_settled()
                && !may_matter(entry)
                && entry.height() > table.position().reached()
                && entry.failures == 0
                && block.is_some_and(|block| now - block.opened_at() < LIVE_FOR);
            let do_most_offer = holders.len() * 2 > neighbours && !has_other && !is_spreading;
            if entry.is_held() {
                entry.counts()
            } else {
                entry.is_awaited() && is_missed && (!fails || do_most_offer)
            }
        });
        match to_be_had.take(newest).filter(|entry| !entry.is_held()).count() {
            0 => Ok(()),
            missing => Err(NotReady::CatchingUp { missing }),
        }
    }

    /// The heights whose blocks the neighbours seem unable to supply, highest first.
    pub(super) fn stuck(&self, now: Time) -> Vec<Height> {
        let Mesh { table, inventories, gate, .. } = self;
        let transfers = self.multicast.transfers();
        let stuck = table.working().rev().filter(|entry| entry.is_out_of_reach(transfers)).filter(
            |entry| {
                let is_unoffered = now - entry.listed_at >= OFFERED_WITHIN
                    && !inventories.is_on_offer(entry.height())
                    && !entry.transfer(transfers).is_some_and(|transfer| transfer.is_arriving(now));
                is_unoffered
                    || entry.role == Role::Cancelled
                    || entry.is_spoilt()
                    || entry.is_disputed()
                    || entry.failures >= 2
                    || self.fetcher.is_overdue(now, entry, transfers)
                    || gate.has_turned_down(entry.height(), table)
            },
        );
        let stuck = BTreeSet::from_iter(stuck.map(Entry::height).chain(gate.in_doubt(table)));
        stuck.into_iter().rev().collect()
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
        // A newcomer fetches its whole window while the old witnesses serve, so that the handover's pause is short.
        if self.polls.is_settled()
            && self.epochs.is_newcomer()
            && self.is_level_with_neighbours(now, (self.table.retain(), 0), |_| true).is_ok()
        {
            self.epochs.handle_caught_up(now);
        }
        self.send_polls(now);
        self.send_vouchers(now);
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

    pub(super) fn review_catch_up(&mut self, now: Time) {
        let Mesh { table, inventories, .. } = self;
        let config = &self.config;
        let links = &mut self.multicast.links();
        inventories.send(now, table.position().get(), (table.heights(), table.is_filling()), links);
        let lacking = |slot, inventory: &_| self.gate.lacking(slot, inventory, table, config);
        inventories.request_headers(now, lacking, links);
        self.comparisons.handle_upkeep(now, (table, &self.disputes), links);
        self.disputes.handle_upkeep(now, table.floor(), links);
        let resent = self.producer.poll_resend(now, table, inventories, &self.multicast);
        self.events.extend(resent.map(|name| Event::Load { name }));
        self.fetcher.handle_upkeep(now, table, inventories, &mut self.multicast);
        self.review_backlists(now);
        self.follow_table(now);
    }

    fn review_backlists(&mut self, now: Time) {
        let Mesh { table, gate, inventories, .. } = self;
        let mut links = self.multicast.links();
        if (Inventory { heights: table.heights(), ..Inventory::default() }).is_full() {
            let heights_from = |first| table.heights_from(first);
            inventories.backlists().send(now, (heights_from, table.is_filling()), &mut links);
        }
        // The newest headers come first, and show how many older ones the window has room for.
        if inventories.synced(now).is_err() {
            return;
        }
        let takes_tail = !table.has_enough_to_fetch(inventories);
        let waits_for_host = retention::waits_for_host(table);
        for (slot, neighbour) in links.neighbours.sources() {
            let Some(lowest) = inventories.lowest(slot) else { continue };
            let is_news = |&height: &Height| {
                height < lowest && table.lacks(height) && !gate.has_shown(slot, height)
            };
            let listed = inventories.backlists().heights(slot);
            let next = Vec::from_iter(retention::next_early(table, listed).filter(is_news));
            let heights = if waits_for_host {
                // Any other header would only wait in the gate.
                retention::around_host(table, inventories.backlists().heights(slot))
                    .filter(is_news)
                    .sample(links.rng, MAX_ASKED)
            } else if !next.is_empty() {
                next
            } else {
                // Early headers that wait for a place must not keep out those that the position has passed.
                let passed = lowest.min(table.position().reached().plus(1));
                let takes_passed = LazyCell::new(|| gate.takes_older(slot, passed, table));
                let takes_others = LazyCell::new(|| gate.takes_older(slot, lowest, table));
                let wants = |height| {
                    is_news(&height) && if height < passed { *takes_passed } else { *takes_others }
                };
                let above = if takes_tail { Height::ZERO } else { table.edge() };
                inventories.backlists().poll_request(slot, (above, wants), links.rng)
            };
            if !heights.is_empty() {
                links.send(neighbour.id, &Frame::HeaderRequest(heights));
            }
        }
    }
}
