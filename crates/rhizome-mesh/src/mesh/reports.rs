//! Takes each of the multicast's reports to the component that it concerns.

use rhizome_link::{PeerId, Time};
use rhizome_multicast::Report;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::Sender;
use rhizome_multicast::transfer::Transfer;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::wire::Frame;

use super::Mesh;
use crate::event::Event;

impl<B: Backend> Mesh<B> {
    /// Follows what the last input did to the table, and scores what neighbours were seen to do.
    #[inline]
    pub(super) fn settle(&mut self, now: Time) {
        self.follow_multicast(now);
        self.follow_table(now);
        self.multicast.score(now);
        self.follow_multicast(now);
    }

    #[inline]
    pub(super) fn follow_multicast(&mut self, now: Time) {
        while let Some(report) = self.multicast.poll_report() {
            self.handle_report(now, report);
        }
    }

    fn handle_report(&mut self, now: Time, report: Report) {
        match report {
            Report::Joined(slot, role) => {
                self.inventories.join(slot);
                self.bulletins.join(slot);
                self.disputes.join(slot);
                self.twins.join(slot);
                self.loads.join(slot);
                self.requests.join(slot);
                self.searches.join(slot);
                if let Some(neighbour) = self.multicast.neighbours().get(slot) {
                    self.view.join(slot, neighbour.id, neighbour.is_source());
                }
                if let Some(relay) =
                    self.strangers.relay.as_mut().filter(|_| role.is_open() || role.is_pinned())
                {
                    relay.join(slot);
                }
            }
            Report::Left { from: Sender { slot, id }, failed } => {
                self.table.leave(now, slot, &self.inventories);
                self.inventories.leave(slot);
                self.requests.leave(slot);
                self.searches.leave(slot);
                self.view.leave(slot);
                self.disputes.leave(slot);
                self.twins.leave(slot);
                self.gate.leave(slot);
                if let Some(relay) = &mut self.strangers.relay {
                    relay.leave(slot);
                }
                if failed {
                    self.table.neighbour_failed(id);
                }
            }
            Report::Neighbours(keys) => self.events.push_back(Event::Neighbours(keys)),
            Report::CutOff(record) => self.events.push_back(Event::CutOff(record)),
            Report::Line { uplink, downlink } => {
                self.producer.set_uplink_rate(now, uplink);
                self.fetcher.set_downlink_rate(downlink);
            }
            Report::Rates(rates) => self.events.push_back(Event::Rates(rates)),
            Report::Direct(direct) => {
                if let Ok(frame) = Frame::parse(&direct.frame) {
                    self.handle_members_frame(now, (direct.from, direct.path), frame);
                }
            }
            Report::HeaderChecked { from, header, born, signed } => {
                self.header_checked(now, from, (header, born), signed)
            }
            Report::Signed { header, bytes } if self.producer.is_signing(header.height()) => {
                self.producer.signatures.handle_signed(header, bytes);
                self.follow_signatures(now);
            }
            Report::Signed { header, bytes } => self.signed_rival(now, header, bytes),
            Report::Contradicted(segment) => {
                self.overtaken(now, segment);
                self.follow_signatures(now);
            }
            Report::SegmentSigned { header, hasher } => {
                if self.producer.streams.handle_signed(&header, hasher) {
                    self.events.push_back(Event::Segment(header));
                }
            }
            Report::MayCommit => _ = self.commit_ahead(now),
            Report::Decoded { block: id, offset, bytes, lacking, live } => {
                let block = self.multicast.transfers().find(id).map(Transfer::block);
                if block.is_some_and(|block| self.table.wants(block.header()) || block.is_growing())
                {
                    let chunk = Event::Chunk { height: id.height, offset, bytes, lacking, live };
                    self.events.push_back(chunk);
                }
            }
            Report::Hashed { block, matches } => self.hashed(now, block, matches),
            Report::SecondManifest(id) => {
                // Any member can sign a header that is not listed, so its manifests dispute nothing.
                let is_listed = self.table.attempt(id.height) == Some(id);
                if is_listed && self.table.record_second_manifest(id.height) {
                    self.multicast.counters_mut().producer_faults += 1;
                }
            }
            Report::Hopeless(id) => self.table.close(now, id, &mut self.multicast),
        }
    }

    fn header_checked(
        &mut self,
        now: Time,
        from: PeerId,
        (header, born): (SignedHeader, Option<Time>),
        signed: bool,
    ) {
        if signed {
            self.disputes.handle_signed(now, &header, &self.table, &mut self.events);
            self.note_twin_of(&header);
        }
        if self.gate.handle_verified(
            from,
            (&header, born),
            signed,
            (&self.table, &self.inventories),
            &mut self.multicast,
        ) {
            if header.is_segment() {
                self.handle_signed_segment(now, from, header, born);
            } else {
                self.list(now, header, born);
            }
        }
    }
}
