//! What this node has of one block, and how far that is on its way to the disk.
//!
//! A block is cut into *source* generations, each coded on its own by random linear network coding
//! (Chou, Wu and Jain, "Practical Network Coding", 2003). *Parity* generations follow, a
//! Reed-Solomon code across the sources. Each generation comes by its own tree, and a node that
//! needed them all would wait for the slowest. With parity, a block of `k` source generations can
//! be restored from any `k` generations.
//!
//! Invariants:
//! - A rank counts pieces as they arrive, but only verified ones are recoded or decoded.
//! - Every method that can complete a generation, or undo that, returns the [`Completion`].
//! - [`Stage`] reaches `Storing` only after the whole block has matched its signed hash.

mod generation;

use std::time::Duration;

use bytes::Bytes;
use rhizome_codec::{Coefficients, GENERATION_PIECES, Geometry};
use rhizome_link::{PeerId, Time};
use rhizome_wire::header::SignedHeader;
use rhizome_wire::manifest::Manifest;
use rhizome_wire::wire::{RankReport, STRIPES};

pub use self::generation::{Arrival, Generation};
use crate::backend::{Backend, Shape, Undecodable};
use crate::block::Block;
use crate::job::{BlockId, Challenge, CheckedGroups, Opened, Restore, Restored, Task, Ticket};
use crate::time::{LIVE_FOR, ms};
use crate::trees::{ForestId, Size, USUAL_TREE_DELAY_MS};

/// The [setback](Assembly::setback) for each MiB of a block: the time that a MiB takes on the slowest promised line, 200
/// Mbit/s at 30 % loss.
const SETBACK_PER_MIB: Duration = Duration::from_millis(60);
/// Blocks within so many bytes of the position count as being at it.
const CONCURRENT_BYTES: usize = 2 << 20;
/// How often a generation may decode to malformed bytes before the attempt at a block is given up.
const MAX_FAULTS: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Signed here, and not to be sent until the disk has saved the block.
    Saving,
    Gathering,
    Hashing,
    Storing,
    /// The disk refused the block, which is offered again at this time.
    Refused(Time),
    Stored,
}

/// What a block's parity generations are good for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Parity {
    Usable,
    /// A worker is restoring the missing sources from them.
    Restoring,
    /// The producer made the parity generations wrongly, so every source generation has to come.
    False,
}

/// What a step did to one generation.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Completion {
    Unchanged,
    /// The generation has its manifest and full rank now. `is_last` says that no more generations are
    /// needed.
    Completed {
        is_last: bool,
    },
    /// The generation was complete, but a piece or manifest that had been counted has been dropped.
    Undone,
}

pub struct Assembly<B: Backend> {
    id: BlockId,
    header: SignedHeader,
    groups: CheckedGroups,
    producer: PeerId,
    /// The generators that the block's header names. They are empty only for a block from the disk.
    generators: Bytes,
    /// The member whose trees the block goes down.
    root: PeerId,
    /// When the block was published, by this node's clock. None for a block that is being caught up on.
    born: Option<Time>,
    /// The block has been given a second time of publication.
    is_reborn: bool,
    /// How many heights the block was from the position when this attempt began.
    distance: u64,
    size: Size,
    /// This node makes the generations from the block's bytes, and receives none.
    is_own: bool,
    stage: Stage,
    parity: Parity,
    sources: usize,
    /// The sources, then all the parity that the header names, of which most is never sent.
    generations: Vec<Generation<B>>,
    /// What feedback says of each generation, kept together because it is sent so often.
    reports: Vec<RankReport>,
    decoded: usize,
    /// How often a generation has decoded to malformed bytes.
    faults: usize,
    opened_at: Time,
    progress_at: Time,
    /// When a stream's newest header came, unless that is its first.
    grew_at: Option<Time>,
    /// When each complete generation became so, in that order.
    completions: Vec<Time>,
    starved_for: Duration,
}

impl<B: Backend> Assembly<B> {
    pub(crate) fn new(now: Time, id: BlockId, header: SignedHeader, producer: PeerId) -> Self {
        let geometry = header.fields().geometry;
        let count = geometry.generations();
        Assembly {
            size: Size::of(header.fields()),
            id,
            header,
            groups: CheckedGroups::default(),
            producer,
            generators: Bytes::new(),
            root: producer,
            born: None,
            is_reborn: false,
            distance: 0,
            is_own: false,
            stage: Stage::Gathering,
            parity: Parity::Usable,
            sources: geometry.sources(),
            generations: (0..count).map(|g| Generation::new(Shape::of(geometry, g))).collect(),
            reports: vec![RankReport::default(); count],
            decoded: 0,
            faults: 0,
            opened_at: now,
            progress_at: now,
            grew_at: None,
            completions: Vec::new(),
            starved_for: Duration::ZERO,
        }
    }

    /// Goes on under a header that [continues](SignedHeader::continues) this one. Its generations cannot have left
    /// before `not_before`, so the time for which the producer had nothing to send is taken off the block's age.
    pub(super) fn grow(&mut self, now: Time, header: SignedHeader, not_before: Time) {
        let (geometry, known) = (header.fields().geometry, self.generations.len());
        let resumed = not_before - header.fields().pace * known as u32;
        self.born = self.born.map(|born| born.max(resumed));
        let added = (known..geometry.generations()).map(|index| Shape::of(geometry, index));
        self.generations.extend(added.map(Generation::new));
        self.reports.resize(geometry.generations(), RankReport::default());
        (self.header, self.sources, self.progress_at) = (header, geometry.sources(), now);
        self.grew_at = Some(now);
    }

    /// The stream's generations have yet to leave, so it is as new as a block that is put whole.
    pub(super) fn begin_anew(&mut self, now: Time) {
        (self.born, self.starved_for) = (Some(now), Duration::ZERO);
    }

    /// Whether a stream has just grown. One that has had over [`LIVE_FOR`] of its producer's uplink is no longer live then.
    pub fn has_just_grown(&self, now: Time) -> bool {
        self.grew_at.is_some_and(|at| now - at < LIVE_FOR / 2)
    }

    /// Whether the newest header is a segment, so that more generations will follow.
    pub fn is_growing(&self) -> bool {
        self.header.is_segment()
    }

    /// Whether a generation may belong to a segment whose header has yet to come.
    pub(crate) fn awaits(&self, generation: usize) -> bool {
        generation >= self.generations.len() && self.is_growing()
    }

    pub fn with_generators(self, generators: Bytes) -> Self {
        Assembly { generators, ..self }
    }

    pub fn generators(&self) -> &Bytes {
        &self.generators
    }

    /// How many more generations must be verified and decoded before the block can be restored.
    pub fn undecoded(&self) -> usize {
        self.sources.saturating_sub(self.decoded)
    }

    /// Whether any generation has been verified and decoded.
    pub fn has_decoded(&self) -> bool {
        self.decoded > 0
    }

    pub fn at_distance(self, distance: u64) -> Self {
        Assembly { distance, ..self }
    }

    pub(super) fn set_distance(&mut self, distance: u64) {
        self.distance = distance;
    }

    /// Somebody waits for this very block, so it counts as being at the position. A live block keeps its
    /// distance, or a neighbour could put an early one first by asking for it.
    pub fn record_sought(&mut self) {
        if self.born.is_none() {
            self.distance = 0;
        }
    }

    /// The forest that the block goes down.
    pub(crate) fn root(&self) -> ForestId {
        (self.root, self.size)
    }

    pub fn set_root(&mut self, root: PeerId) {
        self.root = root;
    }

    /// Gives the producer the id that a new roster has for it.
    pub fn set_producer(&mut self, producer: PeerId) {
        if self.producer != producer {
            (self.producer, self.root) = (producer, producer);
        }
    }

    /// Whether the block goes down the trees of a hub, not its producer's own.
    pub fn is_borrowing(&self) -> bool {
        self.root != self.producer
    }

    pub fn distance(&self) -> u64 {
        self.distance
    }

    /// The distance, in units of [`CONCURRENT_BYTES`] if blocks of this size are smaller. So small blocks that are
    /// proposed together are equally pressing, and all that pass for pressing add up to little.
    pub fn remoteness(&self) -> u64 {
        let len = self.header.block_len().min(CONCURRENT_BYTES);
        self.distance.saturating_mul(len as u64) / CONCURRENT_BYTES as u64
    }

    /// Live blocks are served in order of publication time plus this delay. It grows with the
    /// distance from the consensus position, so that the block that the consensus waits for comes
    /// first. It also grows with size, so that a large block that was published just too late holds
    /// up the next block only for about as long as that next block takes to send.
    ///
    /// The first height costs only a tree delay, because a leader knows of its turn before the others do.
    /// Each further one costs half a block's life, so that the block stays behind nearer ones that come later.
    pub fn setback(&self) -> Duration {
        let by_size = SETBACK_PER_MIB * (self.header.block_len() >> 20) as u32;
        match self.remoteness().min(u16::MAX.into()) as u32 {
            0 => by_size,
            heights => by_size + ms(USUAL_TREE_DELAY_MS.into()) + LIVE_FOR / 2 * (heights - 1),
        }
    }

    pub fn id(&self) -> BlockId {
        self.id
    }

    pub fn header(&self) -> &SignedHeader {
        &self.header
    }

    pub(crate) fn groups(&self) -> &CheckedGroups {
        &self.groups
    }

    pub fn geometry(&self) -> Geometry {
        self.header.fields().geometry
    }

    pub fn producer(&self) -> PeerId {
        self.producer
    }

    pub fn is_own(&self) -> bool {
        self.is_own
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn born(&self) -> Option<Time> {
        self.born
    }

    /// When this attempt at the block began.
    pub fn opened_at(&self) -> Time {
        self.opened_at
    }

    /// When a rank last changed, a manifest came or it went live.
    pub fn progress_at(&self) -> Time {
        self.progress_at
    }

    /// Since when the last `count` generations have become complete, or else when the attempt began.
    /// A block that goes live in mid-attempt counts from then.
    pub fn completed_since(&self, count: usize) -> Time {
        let since = self.completions.iter().nth_back(count - 1).copied().unwrap_or(self.opened_at);
        since.max(self.born.unwrap_or(Time::ZERO))
    }

    /// How long the header says that the producer's uplink needs for the block.
    pub fn stated_seeding_time(&self) -> Duration {
        self.header.fields().pace * self.sources as u32
    }

    /// Whether the block needs its producer's uplink for much of [`LIVE_FOR`], or longer.
    pub fn is_long(&self) -> bool {
        self.stated_seeding_time() > LIVE_FOR / 2
    }

    /// The time from one generation to the next, as they have lately come.
    pub fn recent_pace(&self, now: Time) -> Duration {
        let recent = self.complete().clamp(1, 2 * STRIPES);
        (now - self.completed_since(recent)) / recent as u32
    }

    /// How many generations have become complete after this time.
    pub fn completed_after(&self, at: Time) -> usize {
        self.complete() - self.completions.partition_point(|&completed_at| completed_at <= at)
    }

    /// How long the block has waited for its peers without progress. This is zero for a block that
    /// lacks nothing: it waits only for this node's workers, and fetching it again would add to
    /// their work.
    pub fn stalled_for(&self, now: Time) -> Duration {
        if self.lacking() == 0 { Duration::ZERO } else { now - self.progress_at }
    }

    /// How long the node has waited for a core since this attempt began, or the block was sent again. The block's
    /// clock stands still meanwhile, as with Lifeguard's local health (Dadgar et al., 2018): a node that took its
    /// own slowness for its peers' would ask twice, and be slower still.
    pub fn starved_for(&self) -> Duration {
        self.starved_for
    }

    pub fn record_stall(&mut self, stall: Duration) {
        self.starved_for += stall;
    }

    /// How long ago the block was published, less the time that the node was [starved
    /// for](Self::starved_for), if it is live.
    pub fn age(&self, now: Time) -> Option<Duration> {
        self.born.map(|born| now - (born + self.starved_for)).filter(|&age| age < LIVE_FOR)
    }

    /// Whether a header that dates the block to `born` makes it live. That works twice, for a block that its producer
    /// sends again, and no more, or a neighbour could keep it live for ever.
    ///
    /// A producer may be back before the block's first life has ended, with too little of it left. The header then
    /// comes after the last that had an [age](Self::announced_age), and hardly any generations have come of late.
    /// Ranks do not show that, since peers go on exchanging what they have of incomplete ones.
    pub fn may_go_live(&self, now: Time, born: Time) -> bool {
        let is_sent_again = self.born.is_some_and(|first| born - first >= LIVE_FOR / 2)
            && now - self.completed_since(STRIPES) >= LIVE_FOR / 4;
        self.stage == Stage::Gathering && (!self.is_live(now) || is_sent_again) && !self.is_reborn
    }

    pub fn is_live(&self, now: Time) -> bool {
        self.age(now).is_some()
    }

    /// The age to send with the block's header, or `None` in the second half of its time as a live
    /// block. A receiver treats a header that has an age as nearly new, so without this limit,
    /// nodes that come and go would keep making the block live again for everyone.
    pub fn announced_age(&self, now: Time) -> Option<Duration> {
        self.age(now).filter(|&age| age < LIVE_FOR / 2)
    }

    /// How many generations hold the block's bytes. The rest are parity.
    pub fn sources(&self) -> usize {
        self.sources
    }

    /// The decoded bytes of the first generations, as far as none is missing.
    pub fn first_chunks(&self) -> impl Iterator<Item = &Bytes> + Clone {
        self.generations().iter().map_while(|generation| generation.chunk())
    }

    pub(crate) fn generations(&self) -> &[Generation<B>] {
        &self.generations
    }

    pub(crate) fn generation(&self, generation: usize) -> &Generation<B> {
        &self.generations[generation]
    }

    pub(crate) fn reports(&self) -> &[RankReport] {
        &self.reports
    }

    /// Whether a generation needs nothing more, if all that is unverified proves good.
    pub(crate) fn is_complete(&self, generation: usize) -> bool {
        // The reports lie close together, and mostly tell without the generation's shape.
        let report = self.reports[generation];
        report.is_complete(GENERATION_PIECES)
            || (report.rank() > 0
                && report.is_complete(self.generations[generation].shape().pieces))
    }

    /// How many generations are complete.
    pub fn complete(&self) -> usize {
        self.completions.len()
    }

    /// How many more generations must be completed before the block can be restored.
    pub fn lacking(&self) -> usize {
        match self.parity {
            Parity::False => (0..self.sources).filter(|&source| !self.is_complete(source)).count(),
            _ => self.sources.saturating_sub(self.complete()),
        }
    }

    /// About how many bytes the block takes, for what has arrived of it.
    pub fn memory(&self) -> usize {
        self.generations.iter().map(Generation::memory).sum()
    }

    pub fn has_false_parity(&self) -> bool {
        self.parity == Parity::False
    }

    /// Whether verified pieces have decoded to malformed bytes, which only the producer can cause.
    pub fn is_spoilt(&self) -> bool {
        self.faults > 0
    }

    /// Whether so many generations have decoded to malformed bytes that the attempt should end.
    pub fn is_hopeless(&self) -> bool {
        self.faults > MAX_FAULTS
    }

    /// Marks the block as this node's own, and as waiting for the disk.
    pub fn begin_own(&mut self) {
        (self.is_own, self.stage) = (true, Stage::Saving);
    }

    /// Marks the block as one that this node has signed and then cancelled. It is made whole for the
    /// host, and goes only to neighbours that ask for it by hash.
    pub fn begin_withheld(&mut self) {
        self.is_own = true;
    }

    /// See [`Self::begin_withheld`].
    pub fn is_withheld(&self) -> bool {
        self.is_own && self.born.is_none() && self.stage != Stage::Saving
    }

    /// Makes the block live, from this time of publication.
    pub fn set_born(&mut self, now: Time, born: Time) {
        self.is_reborn = self.born.is_some();
        if self.is_reborn {
            // The waits of the first life would hold the new clock at zero, and put off every timeout by twice as much.
            self.starved_for = Duration::ZERO;
        }
        (self.born, self.progress_at) = (Some(born), now);
        if self.stage == Stage::Saving {
            self.stage = Stage::Gathering;
        }
    }

    /// Fills the block with what the disk had.
    pub fn load(&mut self, now: Time, manifests: Vec<Bytes>, bytes: &Bytes) {
        let geometry = self.geometry();
        for (generation, manifest) in manifests.into_iter().enumerate() {
            if let Some(manifest) = Manifest::parse(&self.header, generation, manifest) {
                self.generations[generation].set_manifest(Opened { manifest, commitments: None });
            }
            let _ = self.add_chunk(now, generation, B::chunk(bytes, geometry, generation));
        }
        self.stage = Stage::Stored;
    }

    /// Counts an unverified piece, if it raises the rank. The ticket names the piece in
    /// [`Self::add_piece`] or [`Self::take_back`], once it has been checked.
    pub fn count_piece(
        &mut self,
        generation: usize,
        coefficients: &Coefficients,
        arrival: Arrival,
    ) -> Option<(Ticket, Completion)> {
        let ticket = self.generations[generation].count(coefficients)?;
        self.generations[generation].set_last_arrival(arrival);
        Some((ticket, self.recount(arrival.at, generation)))
    }

    /// Keeps a verified piece, if it raises the rank. A piece without a ticket did not raise it on
    /// arrival, but is tried again: the rank may then have counted false pieces that have since
    /// been dropped.
    pub fn add_piece(
        &mut self,
        now: Time,
        generation: usize,
        ticket: Option<Ticket>,
        piece: B::Verified,
    ) -> Option<Completion> {
        let state = &mut self.generations[generation];
        let counted = ticket.or_else(|| state.count(B::row_coefficients(&piece)))?;
        state.settle(counted, Some(piece));
        Some(if ticket.is_some() { Completion::Unchanged } else { self.recount(now, generation) })
    }

    /// Undoes the count of a piece that will not be used.
    pub fn take_back(&mut self, now: Time, generation: usize, ticket: Ticket) -> Completion {
        self.generations[generation].settle(ticket, None);
        self.recount(now, generation)
    }

    /// Counts a manifest that a worker is about to verify.
    pub fn count_manifest(&mut self, now: Time, generation: usize, bytes: Bytes) -> Completion {
        self.generations[generation].add_unverified_manifest(bytes);
        self.recount(now, generation)
    }

    /// Undoes the count of a manifest whose signature is false.
    pub fn reject_manifest(&mut self, now: Time, generation: usize, bytes: &[u8]) -> Completion {
        self.generations[generation].remove_unverified_manifest(bytes);
        self.recount(now, generation)
    }

    /// Takes in a manifest whose signature holds. The first for a generation stands.
    pub fn add_manifest(&mut self, now: Time, generation: usize, opened: Opened<B>) -> Completion {
        let state = &mut self.generations[generation];
        state.remove_unverified_manifest(opened.manifest.bytes());
        if state.manifest().is_some() {
            return Completion::Unchanged;
        }
        state.set_manifest(opened);
        self.recount(now, generation)
    }

    /// Takes in a generation's decoded bytes. Returns `None` if the block has them already: the
    /// generation may have been restored from parity while a worker decoded it, or the other way
    /// round.
    pub fn add_chunk(&mut self, now: Time, generation: usize, chunk: Bytes) -> Option<Completion> {
        if self.generations[generation].chunk().is_some() {
            return None;
        }
        self.generations[generation].set_chunk(chunk);
        self.decoded += 1;
        Some(self.recount(now, generation))
    }

    /// Drops the rows that kept a generation from decoding.
    pub fn handle_undecodable(
        &mut self,
        now: Time,
        generation: usize,
        why: &Undecodable,
    ) -> Completion {
        let state = &mut self.generations[generation];
        match why {
            Undecodable::Redundant(rows) => state.drop_redundant(rows),
            Undecodable::Malformed => {
                state.drop_rows(|_, _| true);
                self.faults += 1;
            }
        }
        self.recount(now, generation)
    }

    /// The job that makes the parity, at the moment when the producer has every source's manifest.
    pub(crate) fn parity_task(&self) -> Option<Task<B>> {
        let geometry = self.geometry();
        (geometry.parity_count() > 0 && self.decoded == self.sources).then(|| {
            let sources = self.generations.iter().filter_map(Generation::share).collect();
            Task::Parity { block: self.id, geometry, sources }
        })
    }

    /// The next job on the way to a whole block, if enough is decoded: to restore the missing sources
    /// from parity, or to hash them all.
    pub fn poll_finish(
        &mut self,
        challenge: impl FnOnce(&Bytes) -> Challenge<B>,
    ) -> Option<Task<B>> {
        if self.stage != Stage::Gathering || self.decoded < self.sources || self.is_growing() {
            return None;
        }
        let (block, header) = (self.id, self.header.clone());
        if self.generations[..self.sources].iter().all(|source| source.chunk().is_some()) {
            self.stage = Stage::Hashing;
            return Some(Task::Hash { block, header, chunks: self.chunks() });
        }
        if self.parity != Parity::Usable {
            return None;
        }
        self.parity = Parity::Restoring;
        let held = self.generations.iter().map(Generation::share).collect();
        let opened = self.generations.iter().map(Generation::opened).collect();
        let challenge = challenge(&self.generators);
        let sources = self.generations[..self.sources].iter();
        let digests =
            sources.map(|source| source.manifest().map(Manifest::digest).copied()).collect();
        let groups = self.groups.clone();
        Some(Task::Restore(Restore { block, header, groups, digests, held, opened, challenge }))
    }

    /// Returns the generations that a worker restored, or `None` if the parity proved false. It
    /// also counts as false if a different manifest has come meanwhile for one of them, because the
    /// restored bytes were not verified against that manifest.
    pub fn check_restored(&mut self, found: Option<Vec<Restored<B>>>) -> Option<Vec<Restored<B>>> {
        let agrees = |restored: &Restored<B>| {
            let held = self.generations[restored.generation].manifest();
            held.is_none_or(|held| held.digest() == restored.opened.manifest.digest())
        };
        let found = found.filter(|found| found.iter().all(agrees));
        if found.is_none() {
            self.parity = Parity::False;
        }
        found
    }

    /// Gives the block as it is stored, once it has matched its hash.
    pub fn begin_storing(&mut self) -> Block {
        self.stage = Stage::Storing;
        self.to_block()
    }

    /// The block as it is stored. It is whole from [`Stage::Storing`] on.
    pub fn to_block(&self) -> Block {
        let manifests = self.generations[..self.sources].iter().filter_map(Generation::manifest);
        Block {
            header: self.header.clone(),
            manifests: manifests.map(|manifest| manifest.bytes().clone()).collect(),
            generators: self.generators.clone(),
            chunks: self.chunks(),
        }
    }

    /// The disk's answer. A refused block is offered again at `retry_at`.
    pub fn end_storing(&mut self, stored: bool, retry_at: Time) {
        self.stage = if stored { Stage::Stored } else { Stage::Refused(retry_at) };
    }

    fn chunks(&self) -> Vec<Bytes> {
        self.generations[..self.sources]
            .iter()
            .filter_map(|generation| generation.chunk().cloned())
            .collect()
    }

    /// Brings the totals up to date after a generation's rank or manifest changed.
    fn recount(&mut self, now: Time, generation: usize) -> Completion {
        let (was_complete, lacked) = (self.is_complete(generation), self.lacking());
        self.reports[generation] = self.generations[generation].report();
        self.progress_at = now;
        match (was_complete, self.is_complete(generation)) {
            (false, true) => {
                self.completions.push(now);
                Completion::Completed { is_last: lacked > 0 && self.lacking() == 0 }
            }
            (true, false) => {
                self.completions.pop();
                Completion::Undone
            }
            _ => Completion::Unchanged,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::SmallRng;
    use rhizome_codec::Combination;
    use rhizome_wire::names::Height;

    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{PRODUCER, at, header};

    /// A block of one generation of four pieces, with a manifest on its way to a worker.
    fn assembly() -> Assembly<Ristretto> {
        let id = BlockId { height: Height(1), attempt: 1 };
        let mut block = Assembly::new(at(0), id, header(1, 4 * 1323), PRODUCER);
        assert_eq!(block.count_manifest(at(0), 0, Bytes::from("manifest")), Completion::Unchanged);
        block
    }

    /// Counts random pieces up to full rank, and gives the last that raised it.
    fn fill(block: &mut Assembly<Ristretto>) -> (Ticket, Completion) {
        let mut rng = SmallRng::seed_from_u64(1);
        let arrival = Arrival { at: at(1), last_run: false };
        let pieces = (0..50).map(|_| Combination::of_source(4, &mut rng).coefficients);
        pieces.filter_map(|piece| block.count_piece(0, &piece, arrival)).last().unwrap()
    }

    #[test]
    fn unverified_pieces_complete_a_generation_but_nothing_is_sent_or_decoded_from_them() {
        let mut block = assembly();
        assert_eq!(fill(&mut block), (4, Completion::Completed { is_last: true }));
        let generation = block.generation(0);
        assert_eq!((block.lacking(), generation.verified_rank()), (0, 0));
        assert!(generation.verified_coefficients().is_empty());
        assert!(generation.decodable_rows().is_none());
    }

    #[test]
    fn a_false_piece_or_manifest_undoes_a_generation() {
        let mut block = assembly();
        let (ticket, _) = fill(&mut block);
        assert_eq!(block.take_back(at(2), 0, ticket), Completion::Undone);
        assert_eq!((block.lacking(), block.generation(0).rank()), (1, 3));
        let _ = fill(&mut block);
        assert_eq!(block.reject_manifest(at(3), 0, b"manifest"), Completion::Undone);
    }

    #[test]
    fn waiting_for_slow_workers_is_no_stall() {
        let mut block = assembly();
        assert_eq!(block.stalled_for(at(1)), Duration::from_millis(1));
        let (ticket, _) = fill(&mut block);
        assert_eq!(block.stalled_for(at(60_000)), Duration::ZERO);
        let _ = block.take_back(at(60_000), 0, ticket);
        assert_eq!(block.stalled_for(at(65_000)), Duration::from_secs(5));
    }

    #[test]
    fn a_live_block_that_stands_still_is_reborn_once_by_a_much_later_header() {
        let mut block = assembly();
        block.set_born(at(0), at(0));
        assert!(!block.may_go_live(at(3400), at(1900)) && block.may_go_live(at(3400), at(3300)));
        block.completions = vec![at(3000); STRIPES];
        assert!(!block.may_go_live(at(3400), at(3300)), "it is still coming");
        block.set_born(at(3400), at(3300));
        assert!(block.is_live(at(7000)) && !block.may_go_live(at(9000), at(9000)));
    }

    #[test]
    fn the_clock_of_a_reborn_block_starts_anew() {
        let mut block = assembly();
        block.set_born(at(0), at(0));
        block.record_stall(Duration::from_millis(400));
        block.set_born(at(5000), at(5000));
        assert_eq!(block.age(at(5100)), Some(Duration::from_millis(100)));
    }

    #[test]
    fn a_decoded_block_is_hashed_once() {
        let mut block = assembly();
        let no_parity = |_: &Bytes| unreachable!("the block has no parity");
        assert!(block.poll_finish(no_parity).is_none());
        assert!(block.add_chunk(at(1), 0, Bytes::from("chunk")).is_some());
        assert!(block.add_chunk(at(1), 0, Bytes::from("chunk")).is_none());
        assert!(matches!(block.poll_finish(no_parity), Some(Task::Hash { .. })));
        assert!(block.poll_finish(no_parity).is_none());
    }
}
