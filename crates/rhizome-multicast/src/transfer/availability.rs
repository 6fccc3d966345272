//! What each peer has of one block, by its own feedback and by what this node has sent it.
//!
//! This is BitTorrent's bitfield with a rank in place of each bit. A rank says all there is to
//! know, because with random linear coding any piece from a node of higher rank is almost surely
//! useful.
//!
//! Invariant: a peer's entries come from its newest feedback, however packets are reordered.

use rhizome_codec::Geometry;
use rhizome_wire::wire::RankReport;

use crate::slot::{PerSlot, Slot, SlotSet};

#[derive(Clone, Copy)]
struct Holders {
    /// The generation's full rank.
    pieces: usize,
    reports: PerSlot<RankReport>,
    requested_by: SlotSet,
    sent_to: SlotSet,
    /// The peer that the generation is pushed to on its climb to the root, if it climbs by way of this
    /// node.
    climbs_to: Option<Slot>,
}

impl Holders {
    fn new(pieces: usize) -> Holders {
        let (reports, requested_by, sent_to, climbs_to) = Default::default();
        Holders { pieces, reports, requested_by, sent_to, climbs_to }
    }
}

pub(crate) struct Availability {
    /// The neighbours that take part in the block.
    peers: SlotSet,
    /// Those that are sure to have a place for this node among their own peers.
    expecting: SlotSet,
    /// Those whose offer of the block a search has taken. Even a follower is then a source of it.
    offerers: SlotSet,
    /// Those whose newest feedback on a stream declines its segments.
    decliners: SlotSet,
    /// Those that were [expected](Self::expecting) to take a stream, and have declined it from the first.
    awaiting_last: SlotSet,
    generations: Vec<Holders>,
    sources: usize,
    /// The packet number of each peer's newest feedback.
    newest: PerSlot<Option<u64>>,
    /// How many generations each peer has complete.
    complete: PerSlot<usize>,
    /// How many generations each peer's feedback has covered.
    known: PerSlot<usize>,
}

impl Availability {
    pub fn new(geometry: Geometry) -> Availability {
        let holders = |generation| Holders::new(geometry.pieces(generation));
        Availability {
            peers: SlotSet::default(),
            expecting: SlotSet::default(),
            offerers: SlotSet::default(),
            decliners: SlotSet::default(),
            awaiting_last: SlotSet::default(),
            generations: (0..geometry.generations()).map(holders).collect(),
            sources: geometry.sources(),
            newest: PerSlot::default(),
            complete: PerSlot::default(),
            known: PerSlot::default(),
        }
    }

    pub fn grow(&mut self, geometry: Geometry) {
        let added = self.generations.len()..geometry.generations();
        self.generations.extend(added.map(|generation| Holders::new(geometry.pieces(generation))));
        self.sources = geometry.sources();
    }

    pub fn record_known(&mut self, slot: Slot, generations: usize) {
        self.known[slot] = self.known[slot].max(generations);
    }

    /// Whether a peer's feedback has covered every source, which shows that it has a stream's newest header.
    pub fn knows_all(&self, slot: Slot) -> bool {
        self.known[slot] >= self.sources
    }

    /// Takes in whether a peer's feedback declines a stream's segments, before [`Self::stop_pushing`].
    pub fn record_declining(&mut self, slot: Slot, is_declining: bool) {
        let is_first = self.expecting.contains(slot) && self.known[slot] == 0;
        let is_awaiting = is_declining && (is_first || self.awaiting_last.contains(slot));
        self.decliners.set(slot, is_declining);
        self.awaiting_last.set(slot, is_awaiting);
    }

    pub fn is_declining(&self, slot: Slot) -> bool {
        self.decliners.contains(slot)
    }

    /// The peers that take a streamed block as they would a whole one, under its last header.
    pub fn awaiting_last(&self) -> SlotSet {
        self.awaiting_last
    }

    /// Treats one of [those](Self::awaiting_last) as it would at the start of a block.
    pub fn begin_anew(&mut self, slot: Slot) {
        self.leave(slot);
        self.join(slot);
        self.expecting.insert(slot);
        self.awaiting_last.insert(slot);
    }

    pub fn peers(&self) -> SlotSet {
        self.peers
    }

    /// The only peers that may be pushed pieces which they have not requested.
    pub fn expecting(&self) -> SlotSet {
        self.expecting
    }

    pub fn set_expecting(&mut self, peers: SlotSet) {
        self.expecting = peers;
    }

    pub fn has_offered(&self, slot: Slot) -> bool {
        self.offerers.contains(slot)
    }

    pub fn record_offer(&mut self, slot: Slot) {
        if self.peers.contains(slot) {
            self.offerers.insert(slot);
        }
    }

    pub fn report(&self, slot: Slot, generation: usize) -> RankReport {
        self.generations[generation].reports[slot]
    }

    pub fn is_complete(&self, slot: Slot, generation: usize) -> bool {
        self.report(slot, generation).is_complete(self.generations[generation].pieces)
    }

    /// Whether a peer says that it has over three quarters of a generation.
    pub fn has_most(&self, slot: Slot, generation: usize) -> bool {
        self.report(slot, generation).rank() * 4 > self.generations[generation].pieces * 3
    }

    /// The peers that request a generation from this node.
    pub fn requested_by(&self, generation: usize) -> SlotSet {
        self.generations[generation].requested_by
    }

    /// The peers that this node has sent pieces of a generation to.
    pub fn sent_to(&self, generation: usize) -> SlotSet {
        self.generations[generation].sent_to
    }

    /// Whether a peer has sent any feedback, which shows that it has the header.
    pub fn has_answered(&self, slot: Slot) -> bool {
        self.newest[slot].is_some()
    }

    /// How many generations a peer has complete.
    pub fn complete(&self, slot: Slot) -> usize {
        self.complete[slot]
    }

    /// How many more generations a peer needs.
    pub fn lacking(&self, slot: Slot) -> usize {
        self.sources.saturating_sub(self.complete[slot])
    }

    pub fn has_enough(&self, slot: Slot) -> bool {
        self.complete[slot] >= self.sources
    }

    /// The block has gone live, which no peer's earlier feedback shows that it knows.
    pub fn forget_answers(&mut self) {
        self.newest = PerSlot::default();
    }

    pub fn join(&mut self, slot: Slot) {
        self.peers.insert(slot);
    }

    pub fn leave(&mut self, slot: Slot) {
        self.peers.remove(slot);
        self.stop_pushing(slot);
        self.offerers.remove(slot);
        self.decliners.remove(slot);
        self.awaiting_last.remove(slot);
        self.known[slot] = 0;
        (self.newest[slot], self.complete[slot]) = (None, 0);
        for holders in &mut self.generations {
            holders.reports[slot] = RankReport::default();
            holders.requested_by.remove(slot);
            holders.sent_to.remove(slot);
        }
    }

    /// From now on a peer is sent only what it requests.
    pub fn stop_pushing(&mut self, slot: Slot) {
        self.expecting.remove(slot);
        for holders in &mut self.generations {
            holders.climbs_to.take_if(|to| *to == slot);
        }
    }

    /// Whether to read the feedback in the packet with this number: only if no newer feedback has
    /// been read.
    pub fn begin_feedback(&mut self, slot: Slot, number: u64) -> bool {
        let is_newest = self.newest[slot].is_none_or(|newest| number >= newest);
        if is_newest {
            self.newest[slot] = Some(number);
        }
        is_newest
    }

    /// The peer that a generation climbs to from here. A small block lacks those of the later stripes.
    pub fn climbs_to(&self, generation: usize) -> Option<Slot> {
        self.generations.get(generation)?.climbs_to
    }

    /// A generation is to climb to this peer, unless it climbs to another already.
    pub fn record_climbs_to(&mut self, slot: Slot, generation: usize) {
        self.generations[generation].climbs_to.get_or_insert(slot);
        let report = self.interpret(slot, generation, self.report(slot, generation));
        self.record_report(slot, generation, report);
    }

    /// A generation has climbed from this peer, so any request of its own is out of date.
    pub fn record_climbed_from(&mut self, slot: Slot, generation: usize) {
        self.record_report(slot, generation, self.report(slot, generation).requesting(false));
    }

    /// What a peer's report means. The peer that a generation climbs to cannot know of that, and so
    /// cannot request it, until the first piece has come.
    pub fn interpret(&self, slot: Slot, generation: usize, report: RankReport) -> RankReport {
        let is_unaware = self.climbs_to(generation) == Some(slot) && report.rank() == 0;
        report.requesting(report.is_requested() || is_unaware)
    }

    /// Whether a report only repeats the peer's last, and means no request.
    #[inline]
    pub fn is_stale(&self, slot: Slot, generation: usize, report: RankReport) -> bool {
        let holders = &self.generations[generation];
        holders.reports[slot] == report && !report.is_requested() && holders.climbs_to.is_none()
    }

    pub fn record_report(&mut self, slot: Slot, generation: usize, report: RankReport) {
        self.complete[slot] -= usize::from(self.is_complete(slot, generation));
        let holders = &mut self.generations[generation];
        holders.reports[slot] = report;
        holders.requested_by.set(slot, report.is_requested());
        self.complete[slot] += usize::from(self.is_complete(slot, generation));
    }

    pub fn record_sent(&mut self, slot: Slot, generation: usize) {
        self.generations[generation].sent_to.insert(slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn two_generations() -> Availability {
        Availability::new(Geometry::new(64 * 1323, 42).unwrap())
    }

    #[test]
    fn a_peer_has_enough_only_while_it_reports_every_generation_with_its_manifest() {
        let mut peers = two_generations();
        peers.record_report(3, 0, RankReport::new(32, true, false));
        peers.record_report(3, 1, RankReport::new(32, false, true));
        assert!(!peers.has_enough(3) && peers.requested_by(1).contains(3));
        peers.record_report(3, 1, RankReport::new(32, true, false));
        assert!(peers.has_enough(3) && peers.requested_by(1).is_empty());
        peers.record_report(3, 0, RankReport::new(20, true, false));
        assert_eq!(peers.complete(3), 1);
    }

    #[test]
    fn feedback_that_was_overtaken_is_not_read_and_a_new_link_starts_afresh() {
        let mut peers = two_generations();
        assert!(peers.begin_feedback(0, 10));
        assert!(!peers.begin_feedback(0, 9));
        peers.leave(0);
        assert!(!peers.has_answered(0) && peers.begin_feedback(0, 1));
    }
}
