//! Blocks that are sought or cancelled by hash.

use std::collections::BTreeSet;

use bytes::Bytes;
use rhizome_link::{PeerId, Time};
use rhizome_multicast::backend::Backend;
use rhizome_multicast::block::Block;
use rhizome_multicast::messages::ReplyPath;
use rhizome_multicast::slot::Sender;
use rhizome_multicast::transfer::{Stage, Transfer};
use rhizome_overlay::Standing;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{Canvass, Frame, Query, Tallies};

use super::Mesh;
use crate::answers;
use crate::canvass::Own;
use crate::epochs::Epochs;
use crate::event::{Event, Fetched, NoBlock};
use crate::rechecks::ASK_AGAIN_AFTER;
use crate::search::{self, Dropped, Forged, Purpose};
use crate::table::Table;
use crate::word::polls::{Holdings, OWN_TURN};

impl<B: Backend> Mesh<B> {
    /// Starts to look for one particular block: in the host's store, at the neighbours and then
    /// anywhere in the mesh. Within 5 s [`poll_fetched`](Mesh::poll_fetched) answers the call. Calls for one
    /// block share a search, but none gets the denial of an earlier one.
    ///
    /// Many searches take turns, and one that is begun again within a
    /// second keeps its place in line and what has come. This undoes a cancel, except of this node's own stored block.
    pub fn fetch(&mut self, now: Time, name: BlockName) {
        self.table.record_request(name);
        // A producer reads its own cancelled block without sending it.
        if let Some(entry) = self.table.listed(name.height).filter(|entry| entry.is_delivered)
            && entry.header.name() == name
            && !self.table.is_own(&entry.header)
        {
            let header = entry.header.clone();
            self.table.resume(now, &header, &mut self.multicast);
        }
        self.searches.begin(now, (name, Purpose::Order), self.multicast.transfers());
        self.search(now, name);
    }

    /// Like [`fetch`](Mesh::fetch), but only the caller gets the block. This delivers nothing, and undoes no cancel.
    pub fn peek(&mut self, now: Time, name: BlockName) {
        self.searches.begin(now, (name, Purpose::Read), self.multicast.transfers());
        self.search(now, name);
    }

    /// Says that nobody waits for the answers to [`fetch`](Mesh::fetch) for this block any more. They do not come.
    pub fn abandon_fetch(&mut self, now: Time, name: BlockName) {
        self.searches.abandon(now, name);
    }

    /// The disk's answer to an [`Event::Load`] for a block that it cannot supply, where the host may yet have that block.
    /// The load lasts until [`handle_archived`](Mesh::handle_archived) or [`handle_unanswered`](Mesh::handle_unanswered).
    pub fn handle_unread(&mut self, now: Time, name: BlockName) {
        self.table.check_held(now, name, None, &mut self.multicast);
        self.producer.handle_loaded(name);
        self.search(now, name);
    }

    /// An archive's answer to an [`Event::Load`]. The host may never have delivered the block, so it goes the way of one
    /// that has come from a neighbour.
    pub fn handle_archived(&mut self, now: Time, name: BlockName, block: Option<Block>) {
        let len = block.as_ref().map(|block| block.header.block_len());
        if let Some(block) = block.filter(|block| block.name() == name && block.is_whole()) {
            if name.height <= self.table.floor() || self.table.held(name) == Some(&block.header) {
                return self.handle_loaded(now, name, Some(block));
            }
            let is_wanted = self.table.wants(&block.header);
            let is_arriving = (self.multicast.transfers().named(name))
                .any(|transfer| transfer.has_holder() || transfer.block().is_live(now));
            if is_wanted && !is_arriving {
                self.table.close_listed(now, name.height, &mut self.multicast);
            }
            if is_wanted || self.searches.contains(name) {
                self.table.load(now, block, self.searches.reader(name), &mut self.multicast);
            }
        }
        self.loads.end(name, len);
        self.searches.handle_loaded(now, name, None);
        self.search(now, name);
    }

    /// Ends an [`Event::Load`] whose read has failed, or that an archive has not answered in time. The host may hold the
    /// block, so nobody denies that.
    pub fn handle_unanswered(&mut self, now: Time, name: BlockName) {
        self.searches.give_up_lookup(name);
        self.handle_archived(now, name, None);
    }

    /// Shows the gate the header of a block that the host has by hash, as a neighbour would, unless its
    /// height has a header. The gate keeps no such header waiting, so the host calls this again later.
    pub fn propose_header(&mut self, header: SignedHeader) {
        if self.table.lacks(header.height()) && self.table.fits(&header) {
            self.multicast.check_header(self.multicast.around().me, header, None);
        }
    }

    /// The next call to [`fetch`](Mesh::fetch) that has ended, with or without the block.
    pub fn poll_fetched(&mut self) -> Option<Fetched> {
        self.searches.poll_fetched()
    }

    /// Stops sending and receiving a block at once. From now on it moves only if it is asked for by hash,
    /// even if its header has yet to come. A block of this node's own still reaches the host, which may be
    /// its only holder.
    pub fn cancel(&mut self, now: Time, name: BlockName) {
        self.searches.end(now, name, Err(NoBlock::Unknown));
        let unfinished = self.unfinished(name);
        if let Some(header) = self.table.cancel(now, name, &mut self.multicast) {
            let mut links = self.multicast.links();
            links.neighbours.iter().for_each(|(slot, _)| links.decline(now, slot, &header));
            self.producer.handle_cancelled(now, name.height, &self.table);
        } else {
            self.producer.handle_early_cancel(name.height);
        }
        if let Some((header, generators, bytes)) = unfinished {
            let id = self.table.open(now, header, generators, &mut self.multicast);
            self.table.alter(id, &mut self.multicast, |multicast| {
                multicast.produce_withheld(now, id, bytes)
            });
        }
        self.follow_table(now);
    }

    /// The header, generators and bytes of an own block that has been saved, and has yet to reach the host whole.
    fn unfinished(&self, name: BlockName) -> Option<(SignedHeader, Bytes, Bytes)> {
        let mut blocks = self.multicast.transfers().named(name).map(Transfer::block);
        let block = blocks.find(|block| {
            block.is_own()
                && !matches!(block.stage(), Stage::Saving | Stage::Storing | Stage::Stored)
        })?;
        let bytes = self.multicast.own_bytes(block.id())?.clone();
        Some((block.header().clone(), block.generators().clone(), bytes))
    }

    pub(super) fn handle_query(&mut self, now: Time, from: Sender, query: Query) {
        let (name, holds) = (query.name, search::held(query.name, &self.table).is_some());
        match self.searches.handle_query::<B>(now, self.multicast.settings(), from, query, holds) {
            Ok(dropped) => {
                let mut links = self.multicast.links();
                if let Some(Dropped { expected_ms }) = dropped
                    && links.allow_reply(now, from.slot)
                {
                    links.send(from.id, &Frame::Doubt { name, expected_ms });
                }
                self.search(now, name);
            }
            Err(Forged) => self.multicast.cut_off_forger(now, from.id),
        }
    }

    pub(super) fn handle_offer(&mut self, now: Time, from: Sender, hops: u8, header: &[u8]) {
        let Ok(header) = SignedHeader::parse(header) else {
            return self.refuse_headers(now, from, &[header]);
        };
        let offerer = (from.slot, self.multicast.neighbours().is_source(from.slot));
        for name in [header.name(), header.exact_name()] {
            match self.searches.handle_offer::<B>(
                now,
                &self.table,
                offerer,
                hops,
                (name, header.clone()),
            ) {
                Ok(Some(name)) => self.search(now, name),
                Ok(None) => {}
                Err(Forged) => return self.multicast.cut_off_forger(now, from.id),
            }
        }
    }

    /// Sends the generators of a block that this node has offered, or reads them from the disk
    /// for when the neighbour asks again.
    pub(super) fn handle_generators_request(&mut self, now: Time, from: Sender, name: BlockName) {
        let (transfers, mut links) = self.multicast.transfers_and_links();
        let in_memory = transfers.named(name).map(|entry| entry.block().generators());
        let mut known = in_memory
            .chain(self.searches.generators(name))
            .filter(|generators| !generators.is_empty())
            .peekable();
        let len = self.table.held(name).map(SignedHeader::block_len);
        if known.peek().is_none() && self.loads.begin(now, name, len, from) {
            self.events.push_back(Event::Load { name });
        }
        for generators in known.collect::<BTreeSet<_>>() {
            if links.allow_reply(now, from.slot) {
                links.send(from.id, &Frame::Generators(name, generators));
            }
        }
    }

    pub(super) fn review_inquiries(&mut self, now: Time) {
        if self.inquiries.poll_lapse(now, &self.polls) {
            self.table.revoke_excuses();
            self.gate.revoke_excuses();
        }
        let mut stuck = self.stuck(now);
        let own = Holdings { table: &self.table, gate: &self.gate };
        self.inquiries.unheard.review(now, (&own, &self.inventories), &self.polls);
        stuck.extend(self.inquiries.unheard.overdue(now));
        self.inquiries.rechecks.review_unoffered(now, (&own, &self.inventories), &self.polls);
        self.inquiries.handle_upkeep(now, (&stuck, &own), &mut self.polls, &self.searches);
        let screened = stuck.iter().filter_map(|&height| self.screened(now, height));
        let screened = Vec::from_iter(screened.map(|name| (name.height, vec![name.hash])));
        let Mesh { inquiries, table, gate, .. } = self;
        let mut sought = inquiries.poll_sought(now, &mut self.polls, table, gate);
        sought.extend(inquiries.follow_leads(now, &self.polls, table, gate));
        let named = |&height: &Height| {
            let inherited = table.inherited.at(height).iter().map(|block| block.header.hash());
            (height, inherited.chain(self.epochs.names_to_copy(height)).collect())
        };
        sought.extend(inquiries.seek(now, stuck.iter().map(named).collect(), table, gate));
        sought.extend(inquiries.seek(now, screened, table, gate));
        self.heir.review(now, &self.epochs, table);
        sought.extend(
            self.heir.poll_sought(now, (table, gate, &stuck), |name| self.searches.is_own(name)),
        );
        sought.extend(self.inherited_to_deliver());
        sought.extend(self.poll_contenders(now, &stuck));
        sought.extend(self.table.poll_unstored_rivals(now));
        for name in sought {
            self.searches.begin_unasked(now, self.sought_as(name), self.multicast.transfers());
        }
        for (member, request) in self.inquiries.poll_round(now, &self.polls) {
            self.multicast.ask(now, member, &Frame::NamesRequest(request));
        }
        self.send_canvasses(now);
    }

    /// What to search for if the listed block does not come, because the neighbours hold one whose header the judge has
    /// refused. Nobody else need hold it yet, as when its producer is behind those neighbours.
    fn screened(&self, now: Time, height: Height) -> Option<BlockName> {
        let entry = self.table.listed(height).filter(|entry| entry.is_lacking())?;
        let is_coming = entry
            .transfer(self.multicast.transfers())
            .is_some_and(|transfer| transfer.is_arriving(now));
        let is_screened = self.gate.ignored_at(height).next().is_some()
            && self.inventories.is_on_offer(height)
            && now - entry.listed_at >= ASK_AGAIN_AFTER
            && !is_coming;
        is_screened.then(|| entry.header.name())
    }

    /// The name by which to seek a block. Holders would offer the listed one under its twin, if the judge has refused such.
    fn sought_as(&self, name: BlockName) -> BlockName {
        let has_twin = || self.gate.ignored_at(name.height).any(|hash| hash == name.hash);
        let listed = self.header(name.height).filter(|header| header.name() == name);
        listed.filter(|_| has_twin()).map_or(name, SignedHeader::exact_name)
    }

    fn send_canvasses(&mut self, now: Time) {
        for canvasses in [&mut self.inquiries.canvasses, &mut self.denials] {
            for (member, canvass) in canvasses.poll_round(now, &self.polls) {
                self.multicast.ask(now, member, &Frame::Canvass(canvass));
            }
        }
    }

    pub(super) fn handle_tallies(&mut self, now: Time, from: PeerId, tallies: Tallies) {
        let canvasses =
            if tallies.is_for_denial { &mut self.denials } else { &mut self.inquiries.canvasses };
        canvasses.handle_tallies(now, from, tallies, &self.polls);
    }

    pub(super) fn handle_canvass(
        &mut self,
        now: Time,
        from: (PeerId, ReplyPath),
        canvass: &Canvass,
    ) {
        let canvasses =
            if canvass.is_for_denial { &mut self.denials } else { &mut self.inquiries.canvasses };
        // A public member asks the witnesses itself.
        let is_taken_up = self.config.roster.standing(from.0) != Standing::Public
            && self.multicast.neighbours().slot_of(from.0).is_some();
        if is_taken_up {
            canvasses.take_up(now, from.0, canvass);
        }
        let own = (self.epochs.post(), own_word(&self.epochs, &self.table, canvass.is_for_denial));
        let tallies = canvasses.answer(now, canvass, own, &self.polls);
        if is_taken_up {
            self.send_canvasses(now);
        }
        if !tallies.tallies.is_empty() {
            self.multicast.answer(now, from, &Frame::Tallies(tallies));
        }
    }

    pub(super) fn review_searches(&mut self, now: Time) {
        if self.searches.has_own() && self.readiness(now).is_err() {
            self.searches.record_doubt();
        }
        let may_deny = self.may_deny();
        let Mesh { searches, denials, polls, epochs, table, .. } = self;
        let asked = Vec::from_iter(searches.to_deny().filter(|_| may_deny));
        denials.handle_upkeep(now, |height| asked.iter().any(|asked| asked.0 == height), polls);
        asked.into_iter().for_each(|(height, since)| denials.want(now, height, (since, OWN_TURN)));
        let unoffered = |name: BlockName, called_at| {
            let own = own_word(epochs, table, true)(name.height);
            if !may_deny {
                NoBlock::NotHere
            } else if denials.denied_at(now, name, own, polls) >= Some(called_at) {
                NoBlock::NotFound
            } else {
                NoBlock::Unknown
            }
        };
        let (transfers, mut links) = self.multicast.transfers_and_links();
        for name in searches.handle_upkeep(now, transfers, &mut links, unoffered) {
            self.search(now, name);
        }
    }

    pub(super) fn search(&mut self, now: Time, name: BlockName) {
        let is_owed = self.heir.owes(name);
        if is_owed {
            self.inherit_if_whole(name);
        }
        self.searches.advance(
            now,
            (name, is_owed),
            &self.gate,
            &mut self.table,
            &mut self.multicast,
            &mut self.events,
        );
        self.follow_table(now);
    }

    /// The host is handed a rival, so the height's listed block need not come any further.
    pub(super) fn cancel_second(&mut self, now: Time, height: Height) {
        if let Some(entry) = self.table.listed(height)
            && entry.is_lacking()
            && !entry.is_delivered
            && self.would_be_second(&entry.header)
        {
            self.cancel(now, entry.header.name());
        }
    }

    /// Whether the host has a rival of this block, and has neither published this one nor asked for it.
    pub(super) fn would_be_second(&self, header: &SignedHeader) -> bool {
        self.table.follows_rival(header) && !self.searches.is_ordered(header.name())
    }
}

/// What this node says of a height in a canvass. For a denial it also names a block that it has delivered and cannot
/// supply, and has no say where it has closed the height.
fn own_word(epochs: &Epochs, table: &Table, is_for_denial: bool) -> impl Fn(Height) -> Own {
    move |height| {
        let delivered = table.listed(height).filter(|entry| is_for_denial && entry.is_delivered);
        let held = answers::held_at(height, epochs.limits(), table);
        match held.or(delivered.map(|entry| entry.header.hash())) {
            _ if is_for_denial && height > table.floor() && epochs.closed().contains(height) => {
                Own::CannotTell
            }
            Some(hash) => Own::Holds(hash),
            None => Own::Nothing,
        }
    }
}
