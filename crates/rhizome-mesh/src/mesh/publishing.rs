//! This node's own blocks: signing them, and keeping them until others have them.

use bytes::Bytes;
use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::job::BlockId;
use rhizome_trace::Stage;
use rhizome_wire::header::{Header, SignedHeader};
use rhizome_wire::names::{BlockName, Height};

use super::Mesh;
use crate::event::Event;
use crate::report::{NotReady, PublishError};
use crate::table::{Dispute, Role, retention};

impl<B: Backend> Mesh<B> {
    /// Starts to publish a block. [`Event::Signed`] follows.
    pub fn publish(&mut self, now: Time, height: Height, bytes: Bytes) -> Result<(), PublishError> {
        self.publish_with_note(now, height, Bytes::new(), bytes)
    }

    /// Like [`publish`](Mesh::publish), with a [note](crate::Header::note) for the other nodes'
    /// judges.
    pub fn publish_with_note(
        &mut self,
        now: Time,
        height: Height,
        note: Bytes,
        bytes: Bytes,
    ) -> Result<(), PublishError> {
        self.review_width();
        let draft = self.producer.draft(height, (note, B::block_len(&bytes)), &self.multicast)?;
        self.check_leader(height)?;
        // An earlier epoch may have confirmed a block at a height that this node has closed.
        let previous = self.epochs.closed().highest_up_to(height.below()).unwrap_or(Height::ZERO);
        let draft = Header { previous, ..draft };
        self.review_lapse(now);
        let Mesh { table, inventories, multicast, .. } = self;
        let result =
            self.producer.sign(now, (draft, bytes), (&self.config, table), inventories, multicast);
        let refused = |error: PublishError| Stage::Refused(error.to_string().into());
        self.multicast.recorder().stage(
            now,
            height.0,
            result.map_or_else(refused, |()| Stage::Accepted),
        );
        result
    }

    /// The highest height in the window that this node has signed.
    pub fn newest_signed(&self) -> Option<Height> {
        self.table.newest_signed()
    }

    /// Whether the disk or the signer has failed a block of this node's at this height, since the start.
    pub fn has_failed_to_sign(&self, height: Height) -> bool {
        self.producer.has_failed(height)
    }

    /// Takes in a header that this node is said to have signed before its start. Returns whether it
    /// did. The header is listed whatever the position or the judge say, if the roster admits it.
    pub fn recall_header(&mut self, now: Time, header: SignedHeader) -> bool {
        let (fields, roster) = (header.fields(), &self.config.roster);
        let is_own = self.table.is_own(&header) && fields.network == roster.network_id();
        let is_signed = is_own && fields.producer_in(roster).is_some() && header.is_signed::<B>();
        let fits = fields.fits(roster);
        if is_signed {
            self.producer.recall(header.height());
        }
        if is_signed && fits {
            self.list(now, header, None);
        }
        is_signed
    }

    /// Says that this node may have signed blocks up to this height before its start, so that no later
    /// header of its claims that there was none. It replaces the last such word.
    pub fn set_word(&mut self, highest: Height) {
        self.producer.word = highest;
    }

    /// Whether this node may produce a block of this size at this height, whenever that is.
    pub fn check_block(
        &self,
        height: Height,
        note: &Bytes,
        bytes: &Bytes,
    ) -> Result<(), PublishError> {
        self.producer.draft(height, (note.clone(), B::block_len(bytes)), &self.multicast)?;
        self.check_leader(height)
    }

    /// Whether the schedule gives a height to this node, or may yet.
    pub fn may_lead(&self, height: Height) -> bool {
        self.roster().may_produce(self.multicast.around().me, height.0)
            && self.check_leader(height) != Err(PublishError::NotProducer)
    }

    /// The highest height up to this one that is listed, reached or being signed, or else the one below the chain's first.
    pub fn step_from(&self, height: Height) -> Height {
        self.producer.step_from(&self.table, height)
    }

    /// Whether enough neighbours have listed their heights, since the start or the last absence,
    /// and this node has the headers.
    pub fn synced(&self, now: Time) -> Result<(), NotReady> {
        self.inventories.synced(now)
    }

    /// Whether other producers are so far beyond a height that neighbours may have forgotten it.
    pub fn is_left_behind(&self, height: Height) -> bool {
        retention::is_left_behind((&self.table, &self.inventories), height, self.gate.put_off())
    }

    /// Whether that can be told. Until its host has given the position again, a node may count too few of the blocks
    /// beyond a height. So it waits if a neighbour seems to have pruned it.
    pub fn knows_if_left_behind(&self, now: Time, height: Height) -> Result<(), NotReady> {
        let is_in_doubt =
            self.table.position().is_awaited() && self.inventories.is_any_past(now, height);
        if is_in_doubt { Err(NotReady::NoPosition) } else { Ok(()) }
    }

    /// Whether most neighbours seem to have pruned a height. Their windows may be smaller than this node's.
    pub fn is_pruned_by_most(&self, height: Height) -> bool {
        self.inventories.are_most_past(height)
    }

    /// Takes back the bytes of a block that this node signed and no longer has or has cancelled, and sends it under
    /// the same header: it may have lost its disk before a whole copy was out. The caller has
    /// compared their hash with that of [`PublishError::Taken`]. If they were needed, the answer is
    /// `true`, and [`Event::Signed`] or [`Event::Overtaken`] follows.
    pub fn publish_again(
        &mut self,
        now: Time,
        height: Height,
        bytes: Bytes,
    ) -> Result<bool, PublishError> {
        let len = B::block_len(&bytes);
        let Some(header) =
            self.producer.lost_header(height, len, (&self.table, self.multicast.transfers()))?
        else {
            return Ok(false);
        };
        match self.table.overtaken_by(header.name()) {
            Some(by) => self.events.push_back(Event::Overtaken { by }),
            None => self.signed(now, header, bytes),
        }
        Ok(true)
    }

    /// Signs and sends a block for a height that has another, which [`publish`](Self::publish) refuses
    /// to do. Nodes that have the other take this one only if they ask for it by hash, and if both are
    /// this node's they keep the evidence. Nothing is saved first. [`Event::Rival`] follows.
    pub fn publish_rival(
        &mut self,
        height: Height,
        note: Bytes,
        bytes: Bytes,
    ) -> Result<(), PublishError> {
        self.review_width();
        let draft = self.producer.draft(height, (note, B::block_len(&bytes)), &self.multicast)?;
        self.check_leader(height)?;
        let signing =
            self.producer.sign_rival(draft, bytes, (&self.table, self.multicast.transfers()))?;
        self.multicast.sign_first(signing);
        Ok(())
    }

    pub(super) fn signed_rival(&mut self, now: Time, header: SignedHeader, bytes: Bytes) {
        self.table.dispute(header.height(), Dispute::Rival);
        if self.multicast.transfers().named(header.name()).next().is_none()
            && let Some(id) = self.open_own(now, header, bytes)
        {
            self.go_live(now, id, now);
        }
    }

    /// The disk's answer to [`Event::Signed`]. An unsaved block is dropped unseen.
    pub fn handle_saved(&mut self, now: Time, height: Height, saved: bool) {
        self.finish_stream(now, height, saved);
        let may_be_cancelled = saved && self.producer.handle_saved(height);
        if !saved {
            self.producer.handle_failed(height);
        }
        self.table.handle_saved(now, height, saved, &mut self.multicast);
        self.follow_table(now);
        if may_be_cancelled
            && let Some(name) = self.header(height).map(SignedHeader::name)
            && self.table.forget_cancel(name)
        {
            self.cancel(now, name);
        }
        self.follow_signatures(now);
    }

    /// Hands the host the signed blocks that wait for no earlier one.
    pub(super) fn follow_signatures(&mut self, now: Time) {
        while let Some((header, bytes)) = self.producer.signatures.poll() {
            match self.table.handed_instead_of(header.name()) {
                Some(by) => self.overtaken(now, by),
                None => self.signed(now, header, bytes),
            }
        }
    }

    pub(super) fn signed(&mut self, now: Time, header: SignedHeader, bytes: Bytes) {
        self.multicast.recorder().stage(now, header.height().0, Stage::Saving);
        self.events.push_back(Event::Signed { header: header.clone(), bytes: bytes.clone() });
        if !self.producer.streams.hold_last(&header, &bytes) {
            self.open_own(now, header, bytes);
        }
    }

    /// Opens a block that this node has signed, in place of any attempt to fetch it, and starts on the
    /// first commitments while the disk is still saving the block.
    pub(super) fn open_own(
        &mut self,
        now: Time,
        header: SignedHeader,
        bytes: Bytes,
    ) -> Option<BlockId> {
        let Mesh { table, multicast, .. } = self;
        let generators = Bytes::copy_from_slice(header.fields().generators_in(table.roster())?);
        if let Some(begun) = multicast.transfers().tagged(header.height(), header.tag()) {
            table.close(now, begun, multicast);
        }
        table.close_stream(now, header.height(), multicast);
        let (id, interval) =
            (table.open(now, header, generators, multicast), table.block_interval());
        let is_first = self.producer.is_signing(id.height);
        table.alter(id, multicast, |multicast| multicast.produce(id, bytes, interval, is_first))?;
        self.follow_table(now);
        self.commit_ahead(now);
        Some(id)
    }

    pub(super) fn commit_ahead(&mut self, now: Time) -> bool {
        // A rival waits until its height's block is stored, which takes all of that block's commitments.
        self.multicast.commit_ahead(now, |name| self.table.has_asked_for_rival(name))
    }

    /// Says that the window need not keep the block at `height` for other nodes' sake: enough of them
    /// have stored the block, or never will.
    pub fn release(&mut self, height: Height) {
        self.table.release(height);
    }

    /// Queues an [`Event::Abandon`], in order with the other work for the disk.
    pub fn abandon(&mut self, name: BlockName, is_spare: bool) {
        let room = self.config.room_to_abandon();
        self.events.push_back(Event::Abandon { name, is_spare, room });
    }

    /// Changes [`Recovered::is_guarding`](crate::Recovered::is_guarding).
    pub fn set_guarding(&mut self, is_on: bool) {
        self.table.set_guarding(is_on);
    }

    /// The height up to which this node's blocks must be [released](Self::release) for the window to stay within its bound.
    pub fn overflow(&self, now: Time) -> Option<Height> {
        retention::overflow(&self.table, now)
    }

    /// The blocks that this node may have and has not [released](Self::release), highest first, each
    /// with the time at which it was listed. Cancelled, disowned and lost blocks are left out, and so are other
    /// producers' below the window.
    pub fn unreleased(&self) -> impl Iterator<Item = (&SignedHeader, Time)> {
        let entries = self.table.working().rev().filter(|entry| self.table.needs_guard(entry));
        entries.map(|entry| (&entry.header, entry.listed_at))
    }

    /// The highest height that would leave the window if this node signed a block at `height`, once the
    /// position has reached all that this node has signed. A burst of its own blocks may use the window's slack.
    pub fn pushed_out_by(&self, now: Time, height: Height) -> Option<Height> {
        let above = self.table.within(self.table.position().reached().plus(1)..=Height::MAX);
        let early = above.filter(|entry| self.table.is_own(&entry.header) && entry.is_owned());
        let early = early.map(|entry| entry.height());
        let added = Vec::from_iter(early.chain(self.producer.signing()).chain([height]));
        retention::first_to_leave(&self.table, now, &added)
    }

    /// Whether this node will not store a block unasked, although its height has no other: the height
    /// is closed, the host has cancelled the block, or the judge ignores it.
    pub fn declines(&self, name: BlockName) -> bool {
        match self.table.listed(name.height) {
            Some(entry) => entry.role == Role::Cancelled && entry.header.name() == name,
            None => self.is_closed(name.height) || self.gate.may_admit(name.height) == Some(false),
        }
    }

    /// The mean share of packets that this node's links lose, each in its worse direction.
    pub fn mean_loss(&self) -> f32 {
        let links = self.multicast.neighbours().sources().map(|(_, source)| &source.link);
        let losses = links.map(|link| link.loss_in.max(link.loss_out));
        losses.clone().sum::<f32>() / losses.count().max(1) as f32
    }

    /// Whether most members have not lately shown that this node is up to date, as on the small side of
    /// a partition.
    pub fn is_out_of_touch(&self, now: Time) -> bool {
        self.polls.is_stale(now)
    }
}
