//! The way of a [`Conflict`] between the links, the table and the module `disputes`.

use rhizome_link::Time;
use rhizome_multicast::backend::Backend;
use rhizome_multicast::slot::Sender;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::wire::Frame;

use super::Mesh;
use crate::conflicts::Conflict;
use crate::twins::are_twins;

impl<B: Backend> Mesh<B> {
    /// Compares a neighbour's header with the others of its height. The gate deals with a false signature.
    pub(super) fn compare_header(&mut self, now: Time, from: Sender, header: &SignedHeader) {
        if self.disputes.has_use_for(header, &self.table)
            && self.disputes.allow_check(now, from.slot)
            && header.is_signed::<B>()
        {
            self.disputes.handle_signed(now, header, &self.table, &mut self.events);
        }
        // The gate has no use for a further header at a disputed height, but a neighbour's judge may.
        let is_further_twin = self
            .table
            .listed(header.height())
            .is_some_and(|entry| entry.is_disputed() && are_twins(&entry.header, header));
        if is_further_twin
            && !self.twins.has(header)
            && !self.gate.has(header)
            && self.table.fits(header)
            && self.disputes.allow_check(now, from.slot)
        {
            self.gate.verify(from.id, header.clone(), None, &mut self.multicast);
        }
    }

    /// Whoever holds a signed header's twin is to hear of the listed one, whatever the verdict here.
    pub(super) fn note_twin_of(&mut self, signed: &SignedHeader) {
        let listed = self.table.listed(signed.height()).map(|entry| &entry.header);
        if let Some(listed) = listed.filter(|listed| are_twins(listed, signed)) {
            self.twins.record(listed);
        }
    }

    /// Passes a header on that the gate has admitted, if its twin is listed or has been refused.
    pub(super) fn note_admitted_twin(&mut self, header: &SignedHeader) {
        let listed = self.table.listed(header.height()).map(|entry| &entry.header);
        if listed.is_some_and(|listed| are_twins(listed, header))
            || self.gate.ignored_at(header.height()).any(|hash| hash == header.hash())
        {
            self.twins.record(header);
        }
    }

    /// The table has found a rival of a listed header. Both go to all neighbours at once, since most nodes have only
    /// neighbours that heard the same header first.
    pub(super) fn handle_rival_header(&mut self, first: &SignedHeader, second: &SignedHeader) {
        let Some(conflict) = Conflict::of(first, second) else { return };
        self.disputes.record(conflict, &mut self.events);
        for header in [first, second].map(SignedHeader::as_bytes) {
            self.multicast.links().send_to_all(&Frame::Header { age: None, header });
        }
    }

    pub(super) fn handle_conflict(&mut self, now: Time, from: Sender, [first, second]: [&[u8]; 2]) {
        if !self.disputes.allow_check(now, from.slot) {
            return;
        }
        let Some(conflict) = Conflict::parse(first, second) else {
            return self.refuse_headers(now, from, &[first, second]);
        };
        let Mesh { disputes, gate, table, multicast, .. } = self;
        if !disputes.handle_conflict::<B>(now, &conflict, table, &mut self.events) {
            return self.multicast.cut_off_forger(now, from.id);
        }
        let (height, tag) = conflict.name();
        disputes.handle_heard(from.slot, (height, tag));
        multicast.links().send(from.id, &Frame::ConflictHeard(height, tag));
        // Neither header may become its height's first, since the sender may not have that block.
        for header in conflict.headers() {
            if conflict.disputed().is_some()
                && multicast.neighbours().is_source(from.slot)
                && table.listed(height).is_some_and(|entry| entry.header.hash() != header.hash())
            {
                gate.handle_header(
                    now,
                    from,
                    (header.clone(), None),
                    (table, &self.inventories),
                    multicast,
                );
            }
        }
    }
}
