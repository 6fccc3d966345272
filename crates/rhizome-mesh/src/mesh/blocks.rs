//! A block's way between the table, its transfer and the disk.

use std::time::Duration;

use rhizome_link::{PeerId, Time};
use rhizome_multicast::Observation;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::block::Block;
use rhizome_multicast::job::BlockId;
use rhizome_multicast::slot::Sender;
use rhizome_multicast::time::{LIVE_FOR, Timer};
use rhizome_multicast::transfer::{Stage, Transfer};
use rhizome_wire::header::{SignedHeader, UnknownFormat};
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{Feedback, PieceHead};

use super::Mesh;
use crate::answers;
use crate::event::Event;
use crate::table::{self, Entry, Role};
use crate::word::polls::Holdings;

impl<B: Backend> Mesh<B> {
    /// Passes the table's changes on to the components that they concern.
    pub(super) fn follow_table(&mut self, now: Time) {
        while let Some(change) = self.table.poll_change() {
            match change {
                table::Change::Opened(id) => {
                    // The pruning that a block causes reaches the disk before the block does.
                    self.table.trim(now, &self.inventories, &mut self.multicast);
                    self.read_early_frames(now, id.height);
                }
                table::Change::Grown(id) => self.read_early_frames(now, id.height),
                table::Change::Missed(heights) => {
                    let (from, to) = (heights.start().0, heights.end().0);
                    tracing::warn!(from, to, "the watermark has passed these heights undelivered");
                    self.multicast.counters_mut().misses += 1;
                }
                table::Change::LeftWindow(len) => self.loads.handle_left_window(len),
                table::Change::Live(id, born) => self.go_live(now, id, born),
                table::Change::Conflict(first, second) => self.handle_rival_header(&first, &second),
                table::Change::Event(Event::Rival(block)) => {
                    let height = block.header.height();
                    self.events.push_back(Event::Rival(block));
                    self.cancel_second(now, height);
                }
                table::Change::Event(event) => self.events.push_back(event),
            }
        }
    }

    pub(super) fn handle_header(
        &mut self,
        now: Time,
        from: Sender,
        age: Option<Duration>,
        bytes: &[u8],
    ) {
        let Ok(header) = SignedHeader::parse_any(bytes) else {
            return self.refuse_headers(now, from, &[bytes]);
        };
        self.compare_header(now, from, &header);
        self.record_answer(from.slot, header.height());
        let Mesh { table, multicast, .. } = self;
        let born =
            multicast.neighbours().get(from.slot).and_then(|sender| sender.date_header(now, age));
        if header.is_segment() {
            self.handle_segment(now, from, header, born);
        } else {
            if let (Some(age), Some(sender)) = (age, multicast.neighbours().get(from.slot))
                && born.is_some()
                && table.listed(header.height()).is_none()
            {
                let arrived = multicast.arrived_at(now);
                self.send_times.record(header.name(), arrived - (age + sender.one_way()));
            }
            // Nothing of a stream has set out for a node that takes no segments, however old it is elsewhere.
            let has_waited = header.fields().stream.is_some()
                && table.lacks(header.height())
                && !self.gate.may_stream(&header, table);
            let born = born.map(|born| if has_waited { now } else { born });
            self.gate.handle_header(
                now,
                from,
                (header, born),
                (table, &self.inventories),
                multicast,
            );
        }
    }

    /// Deals with headers that do not parse. One of a later format counts against nobody, and is declined, so that
    /// its sender neither pushes the block nor takes this node for deaf.
    pub(super) fn refuse_headers(&mut self, now: Time, from: Sender, headers: &[&[u8]]) {
        let Some(unknown) = headers.iter().find_map(|header| UnknownFormat::of(header)) else {
            return self.multicast.blame(now, from.id, Observation::Malformed);
        };
        self.multicast.counters_mut().headers_of_unknown_formats += 1;
        self.multicast.links().decline_tag(now, from.slot, (unknown.height, unknown.tag));
    }

    pub(super) fn list(&mut self, now: Time, header: SignedHeader, born: Option<Time>) {
        // A height that is being signed here is listed once the disk has saved its block.
        let is_open = self.table.listed(header.height()).is_some()
            || !self.producer.is_signing(header.height());
        // The roster may have changed while the header was being verified, or was waiting.
        if is_open && self.table.fits(&header) {
            if self.table.lacks(header.height()) && self.would_be_second(&header) {
                self.table.cancel(now, header.name(), &mut self.multicast);
            }
            self.note_admitted_twin(&header);
            self.table.list(now, header, born, &mut self.multicast);
            self.follow_table(now);
        }
    }

    /// Sends a block down the trees, as published at `born`.
    pub(super) fn go_live(&mut self, now: Time, id: BlockId, born: Time) {
        let listed =
            self.table.listed(id.height).filter(|_| self.table.attempt(id.height) == Some(id));
        // A block that was listed before it was born is being sent again.
        let is_new = listed.is_some_and(|entry| born <= entry.listed_at)
            || self.table.stream(id.height).is_some();
        self.multicast.go_live(now, id, born, is_new);
    }

    fn read_early_frames(&mut self, now: Time, height: Height) {
        let gained = |slot, is_live| self.fetcher.record_piece(slot, is_live);
        self.multicast.read_early_frames(now, height, &self.table, gained);
    }

    pub(super) fn handle_feedback(
        &mut self,
        now: Time,
        from: Sender,
        number: u64,
        feedback: &Feedback,
    ) {
        let (height, tag) = (feedback.height, feedback.tag);
        let sought = self.searches.handle_feedback(now, from.slot, height, tag);
        if let Some(name) = sought {
            self.search(now, name);
        }
        let Mesh { table, inventories, .. } = self;
        let (transfers, mut links) = self.multicast.transfers_and_links();
        // Whoever asks by hash cannot wait for a stranded block's turn.
        if sought.is_none()
            && self.producer.handle_feedback(
                now,
                height,
                (table, transfers),
                inventories,
                links.neighbours,
            )
        {
            return;
        }
        let transfer = transfers.addressed(height, tag).and_then(|id| transfers.find(id));
        let Some(transfer) = transfer.filter(|transfer| {
            !transfer.block().is_withheld()
                || self.searches.contains(transfer.block().header().name())
        }) else {
            let stored = answers::feedback(now, from, feedback, (table, transfers), &mut links);
            if let Some(header) = stored {
                self.loads.request(now, header.name(), header.block_len(), from);
                self.begin_loads(now);
            } else {
                self.loads.withdraw(from.slot, feedback);
            }
            return;
        };
        let id = transfer.block().id();
        self.multicast.handle_feedback(now, id, (from.slot, number), feedback, sought.is_some());
    }

    /// Reads the blocks that neighbours have requested, as far as their turns have come.
    fn begin_loads(&mut self, now: Time) {
        while let Some(name) = self.loads.poll_begun(now) {
            if name.height > self.table.floor() {
                self.events.push_back(Event::Load { name });
            } else {
                self.loads.end(name, None);
            }
        }
    }

    pub(super) fn hashed(&mut self, now: Time, id: BlockId, matches: bool) {
        let Some(block) = self.multicast.transfers().find(id).map(Transfer::block) else { return };
        let name = block.header().name();
        if !matches {
            // Every piece was verified, so the producer forged some or signed a false hash.
            self.multicast.counters_mut().producer_faults += 1;
        } else if self.table.wants(block.header()) {
            self.multicast.record_delivery(now, id);
        } else if block.is_own() {
            let is_listed = self.table.attempt(id.height) == Some(id);
            if !is_listed {
                self.table.hand_rival(block.to_block(), true);
            }
        } else if !self.searches.is_awaited(name) {
            self.multicast.counters_mut().blocks_relayed_by_hash += 1;
        }
        self.table.handle_hashed(now, id, matches, &mut self.multicast);
        self.search(now, name);
    }

    /// The disk's answer to [`Event::Complete`]. A refused block is offered again later.
    pub fn handle_stored(&mut self, now: Time, height: Height, stored: bool) {
        if let Some(entry) = self.table.listed(height).filter(|_| stored) {
            self.disputes.record_delivered(&entry.header);
            self.arrears.record_stored(now, entry, &self.table, &self.inventories);
        }
        self.table.handle_stored(now, height, stored, &mut self.multicast);
        self.polls.review(now, &Holdings { table: &self.table, gate: &self.gate });
    }

    /// The disk's answer to [`Event::Rival`]. If the height has no other block, a refused one is sought again.
    pub fn handle_rival_stored(&mut self, now: Time, name: BlockName, stored: bool) {
        self.table.handle_rival_stored(now, name, stored);
        self.polls.review(now, &Holdings { table: &self.table, gate: &self.gate });
    }

    /// The disk's answer to [`Event::Epoch`]. After a failure, a restart may find the new record or the old.
    pub fn handle_epoch_saved(&mut self, now: Time, saved: bool) {
        self.epochs.handle_saved(now, saved);
        self.multicast.make_due(now, Timer::Upkeep);
    }

    /// Says, after a read of a block that the log has, whether its file is missing or wrong. A read that only fails shows
    /// neither. Other members do not count on this node for a lost block, and it needs no [release](Self::release).
    pub fn set_lost(&mut self, name: BlockName, is_lost: bool) {
        self.table.set_lost(name, is_lost);
    }

    /// The disk's answer to [`Event::Load`]. A block that could not be read is fetched again.
    pub fn handle_loaded(&mut self, now: Time, name: BlockName, stored: Option<Block>) {
        let stored = stored.filter(|block| block.name() == name && block.is_whole());
        let asker = self.loads.end(name, stored.as_ref().map(|block| block.header.block_len()));
        let asker = asker.and_then(|id| self.multicast.neighbours().slot_of(id));
        // A block that is kept for no peer would be the first to be evicted, before its offer is answered.
        let asker = asker.or(self.searches.reader(name));
        if let Some(block) = &stored {
            self.table.inherited.set_lost(name, false);
            if self.searches.is_own(name) && self.heir.takes(&block.header, &self.table) {
                self.events.push_back(self.heir.hand(block.clone()));
            }
        }
        // An inherited block has not been delivered, so it goes the way of one that has come from a neighbour.
        let is_new = self.searches.is_own(name) && self.table.is_only_inherited(name);
        let delivered = stored.as_ref().filter(|_| !is_new);
        if let Some(block) = delivered.filter(|_| self.searches.is_own(name)) {
            self.table.record_rival(&block.header);
            self.table.handle_rival_stored(now, name, true);
        }
        let is_sought = self.searches.handle_loaded(now, name, delivered) || is_new;
        let is_held = self.table.check_held(now, name, stored.as_ref(), &mut self.multicast);
        let is_resent = self.producer.handle_loaded(name);
        match stored {
            Some(block) if is_held && is_resent => {
                self.open_own(now, block.header.clone(), block.bytes());
                self.handle_saved(now, name.height, true);
            }
            // A wanted block that the host has after all goes through `Event::Complete`, and is held.
            Some(block) if is_held || is_sought || self.table.wants(&block.header) => {
                self.table.load(now, block, asker, &mut self.multicast)
            }
            _ => {}
        }
        self.begin_loads(now);
        self.search(now, name);
    }

    /// Reviews each transfer, and drops what is no longer needed.
    pub(super) fn review_blocks(&mut self, now: Time) {
        self.multicast.review_uploads(now);
        self.settle(now);
        self.multicast.expire_pieces(now);
        let Mesh { table, multicast, .. } = self;
        table.expire(now, |name| self.searches.needs_transfer(now, name), multicast);
        table.trim(now, &self.inventories, multicast);
        self.events.extend(table.poll_mark().map(Event::Released));
        self.loads.handle_upkeep(now, table);
        self.begin_loads(now);
        self.follow_table(now);
    }

    /// The header that this node goes by for a height.
    pub fn header(&self, height: Height) -> Option<&SignedHeader> {
        self.table.listed(height).map(|entry| &entry.header)
    }

    /// How often the mesh has looked at a listed block. Tests compare work by this, since time is not repeatable.
    #[doc(hidden)]
    pub fn visits(&self) -> u64 {
        self.table.visits.get()
    }

    /// Whether this height has left the window, so that no block is ever taken for it again.
    pub fn is_closed(&self, height: Height) -> bool {
        height <= self.table.floor()
    }

    /// Whether the host has stored this very block, and still has it as far as this node knows.
    pub fn holds(&self, name: BlockName) -> bool {
        self.table.held(name).is_some()
    }

    /// Whether this block goes to the host as its height's own, by [`Event::Complete`], or has done so.
    pub fn wants(&self, header: &SignedHeader) -> bool {
        self.table.wants(header)
    }

    /// Whether this node knows of a block at this height, wants it, and does not hold it.
    pub fn is_fetching(&self, height: Height) -> bool {
        self.table.listed(height).is_some_and(Entry::is_lacking)
    }

    /// The heights of which that is so, lowest first.
    pub fn fetching(&self) -> impl Iterator<Item = Height> {
        self.table.working().filter(|entry| entry.is_lacking()).map(Entry::height)
    }

    /// Whether a block that this node wants is being stored, or a neighbour has all of it.
    /// A block that is still live counts as offered, since inventories lag behind headers. So
    /// does one whose header has yet to come, or waits for the judge.
    pub fn is_coming(&self, now: Time, height: Height) -> bool {
        if self.table.lacks(height) {
            // Beyond the horizon, one hostile producer could offer any height.
            return if height <= self.table.position().limit() {
                self.gate.may_admit(height).unwrap_or_else(|| {
                    !self.table.seems_excluded(height)
                        && self.inventories.may_be_on_offer(now, height)
                })
            } else {
                self.inventories.do_most_offer(height)
            };
        }
        let wanted = self.table.listed(height).filter(|entry| entry.role == Role::Wanted);
        wanted.is_some_and(|entry| {
            (entry.is_lacking()
                && entry.transfer(self.multicast.transfers()).is_some_and(Transfer::has_holder))
                || now - entry.listed_at < LIVE_FOR
                || self.inventories.is_on_offer(height)
        })
    }

    /// Whether a live block is on its way to the disk, which should then be left to that.
    pub fn awaits_live_block(&self, now: Time) -> bool {
        self.multicast
            .transfers()
            .blocks()
            .any(|block| block.is_live(now) && block.stage() != Stage::Stored)
    }

    /// Whether the block that is listed at a height has been delivered, although its file may be lost since.
    pub fn has_delivered(&self, height: Height) -> bool {
        self.table.listed(height).is_some_and(|entry| entry.is_delivered)
    }

    /// How long ago its producer began to send a block that is in memory, going by the ages and
    /// round trips that neighbours reported. `None` for a block that was fetched later.
    pub fn age(&self, now: Time, height: Height) -> Option<Duration> {
        let entry = self.table.listed(height)?;
        let born = entry.block(self.multicast.transfers())?.born()?;
        Some(now - self.send_times.of(entry.header.name()).map_or(born, |sent| sent.min(born)))
    }

    /// The highest height that this node has a signed header for.
    pub fn newest(&self) -> Option<Height> {
        self.table.newest()
    }

    /// The same, without the blocks that the roster disowns.
    pub fn newest_owned(&self) -> Option<Height> {
        self.table.newest_first().find(|entry| entry.is_owned()).map(|entry| entry.height())
    }

    /// The likeliest height of a piece whose head may have only a mark: the highest that is open, or else listed, or else
    /// one near the newest. Among open heights that share a mark, the piece's binding has the last word.
    pub fn height_of(&self, head: PieceHead) -> Height {
        self.multicast.height_of(head, &self.table)
    }

    /// The block that a piece on the link with this neighbour belongs to, if it is in memory. A piece
    /// names only its height or that height's mark, which two blocks may share.
    pub fn block_of(&mut self, peer: PeerId, head: PieceHead) -> Option<BlockName> {
        self.multicast.block_of(peer, head)
    }
}
