//! What has arrived and is not yet verified: manifests and pieces.
//!
//! Pieces are verified against a homomorphic hash (Krohn, Freedman and Mazières, 2004), many at once
//! by a random linear combination (Bellare, Garay and Rabin, 1998). A batch has a high fixed cost, so
//! pieces that nobody waits for wait a while to share one.
//!
//! Invariants:
//! - A sender is in one batch at a time, with at most [`MAX_PER_SENDER`] pieces, and its first bad
//!   piece cuts it off. So no more than that many of its bad pieces are ever examined. A job may hold
//!   several batches, but goes on to a sender's next one only if its last has passed.
//! - A neighbour whose pieces have gone unverified for [`MAX_UNVERIFIED`] is sent none. So however
//!   short of CPU the node is, a polluter gets nothing for longer than that after its first bad piece.
//! - A piece is verified only against the manifest that its sender meant, which the piece names by
//!   a short keyed hash, its [`Binding`].
//! - A piece that names a manifest which this node has in memory is verified, even if the piece is a
//!   *stray*: its link has ended, or the transfer that had the manifest. Otherwise a peer could send
//!   bad pieces and keep a clean record. Only a full queue drops a piece unverified.
//! - Senders that are due lead a batch in turn, and so do the blocks of each. So no backlog holds up
//!   another sender's pieces, or another block's, for more than a round.
//! - Any member can sign a block that is not listed. So a neighbour has only a ration of such
//!   manifests checked, beyond those that pieces pay for.

mod backlog;
mod inbox;
mod strays;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngExt;
use rand::rngs::StdRng;
use rhizome_link::{Budget, PeerId, Time};
use rhizome_overlay::{MAX_NEIGHBOURS, Roster};
use rhizome_wire::manifest::Manifest;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Binding, PieceHead};

use self::inbox::Inbox;
pub use self::inbox::Unverified;
use self::strays::Strays;
use crate::backend::{Backend, Shape};
use crate::job::{
    BlockId, Challenge, Commitments, LazyGenerators, Origin, SuspectRun, Suspects, Task,
};
use crate::neighbourhood::Neighbourhood;
use crate::report::CutOff;
use crate::slot::{Slot, SlotSet, Slots};
use crate::transfer::{Assembly, Stage, Transfer};
use crate::transfers::Transfers;

/// The most pieces of one sender that may be in a batch.
const MAX_PER_SENDER: usize = 20;
/// Half of the 100 ms in which a polluter must be cut off. The rest is for the host's own queues.
const MAX_UNVERIFIED: Duration = Duration::from_millis(50);
/// With this many batches running, pieces wait, and so the next batch is larger and cheaper.
const MAX_BATCHES: usize = 2;
/// The most jobs under [heavy load](Verifier::set_heavy_load).
const MAX_HEAVY_JOBS: usize = 4;
/// Such a job takes further batches until it has so many pieces, which is about 5 ms of work.
const HEAVY_JOB_PIECES: usize = 64 * MAX_PER_SENDER;
/// A job is as large while the node catches up or is slow, if its leader has a [backlog](Verifier::backlog) of more pieces.
const LONG_BACKLOG: usize = 4 * MAX_PER_SENDER;
/// Under a flow, packets take about so many cores. Checks get half of the rest, and decoding and manifests the other half.
const CORES_BESIDE_CHECKS: usize = 2;
/// Each slot has a turn to lead a batch, and then the strays have this one.
const STRAYS_TURN: usize = MAX_NEIGHBOURS;
/// How many ended transfers' manifests are kept for strays: 5 MB, for blocks of 8 MiB.
const MAX_ENDED: usize = 16;
/// The most manifests from one neighbour that workers verify at once.
const MAX_MANIFESTS: usize = 512;
/// How many manifests of blocks that are not listed are checked in a second for one neighbour, unless pieces
/// pay for them. For twelve neighbours that is a fifth of a core.
const UNPAID_PER_SECOND: u32 = 200;
/// How many of those are checked at once: more than are requested of a neighbour for five blocks.
const UNPAID_AT_ONCE: u32 = 256;
/// The most producers whose generators are kept decompressed.
const MAX_GENERATORS: usize = 16;

/// Why a piece is dropped unverified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The piece is not needed, and too many of its sender's are waiting.
    NoRoom,
    /// The piece names another manifest than this node has for its generation.
    OtherManifest,
}

struct Inbound<B: Backend> {
    inbox: Inbox<B>,
    binding_key: [u8; 32],
    /// The binding that was last computed, with its block and generation. A sender's pieces of one
    /// generation come back to back, so this nearly always saves a hash.
    last_binding: Option<(BlockId, usize, Binding)>,
}

/// One sender's pieces in a running job.
struct Examining {
    /// The most in any one batch.
    pieces: u32,
    /// Since when the first of these pieces could have been verified.
    since: Time,
}

/// What the strays of a transfer that has ended are verified against.
struct Ended {
    id: BlockId,
    generators: Bytes,
    manifests: Vec<Option<(Manifest, Shape)>>,
}

pub struct Verifier<B: Backend> {
    roster: Arc<Roster>,
    /// The most pieces of one sender in a batch.
    batch: usize,
    /// See [`Self::set_patience`].
    patience: Duration,
    senders: Slots<Inbound<B>>,
    strays: Strays<B>,
    /// The transfers that ended last, newest first.
    ended: VecDeque<Ended>,
    /// How many jobs have batches.
    running: usize,
    has_heavy_load: bool,
    /// Who chose the generators of the last batch: a slot, or [`STRAYS_TURN`].
    last_turn: usize,
    /// By roster id, so that a new link changes nothing.
    busy: BTreeMap<PeerId, Examining>,
    /// How many manifests each sender has with the workers, also by roster id.
    manifests: BTreeMap<PeerId, usize>,
    /// Each sender's ration of manifests of blocks that are not listed, also by roster id.
    unpaid: BTreeMap<PeerId, Budget>,
    /// The most recently used first.
    generators: VecDeque<Arc<LazyGenerators<B>>>,
    /// For the weights of the linear combinations, which must stay secret.
    secret_rng: StdRng,
}

impl<B: Backend> Verifier<B> {
    pub fn new(roster: Arc<Roster>, batch: usize, secret_rng: StdRng) -> Self {
        Verifier {
            roster,
            batch: batch.clamp(1, MAX_PER_SENDER),
            patience: Duration::ZERO,
            senders: Slots::default(),
            strays: Strays::default(),
            ended: VecDeque::new(),
            running: 0,
            has_heavy_load: false,
            last_turn: STRAYS_TURN,
            busy: BTreeMap::new(),
            manifests: BTreeMap::new(),
            unpaid: BTreeMap::new(),
            generators: VecDeque::new(),
            secret_rng,
        }
    }

    pub fn set_roster(&mut self, roster: Arc<Roster>) {
        self.roster = roster;
    }

    /// The neighbours that may have a piece which has waited too long for its verdict: in the socket,
    /// in an inbox, in a running batch or as a stray.
    pub fn overdue(&self, now: Time, around: &Neighbourhood) -> SlotSet {
        let is_old = |since: Time| now - since > MAX_UNVERIFIED;
        let queued = self.senders.iter().filter_map(|(slot, sender)| {
            is_old(sender.inbox.oldest().min(around.socket.read_through(now))).then_some(slot)
        });
        let running = self.busy.iter().map(|(&sender, batch)| (sender, batch.since));
        let others = running.chain(self.strays.senders()).filter(|&(_, since)| is_old(since));
        queued.chain(others.filter_map(|(sender, _)| around.neighbours.slot_of(sender))).collect()
    }

    /// How many of a neighbour's pieces wait for a batch, if this node is short of CPU. Any other soon gets to them.
    pub fn backlog(&self, now: Time, slot: Slot, around: &Neighbourhood) -> usize {
        let ready = self.senders.get(slot).map_or(0, |sender| sender.inbox.ready());
        if ready > 0 && around.congestion.is_starved(now) { ready } else { 0 }
    }

    pub fn join(&mut self, slot: Slot, binding_key: [u8; 32]) {
        let sender = Inbound { inbox: Inbox::default(), binding_key, last_binding: None };
        self.senders.insert(slot, sender);
    }

    /// Frees a slot, and returns the origins of all its waiting pieces, so that the ranks that they
    /// raised can be taken back. Those that have a manifest become strays.
    pub fn leave(&mut self, slot: Slot) -> Vec<Origin> {
        let Some(Inbound { mut inbox, .. }) = self.senders.remove(slot) else { return Vec::new() };
        let ready = inbox.take(usize::MAX, |_| true);
        let unused = ready.iter().map(|piece| piece.origin).chain(inbox.into_origins()).collect();
        self.queue_strays(ready);
        unused
    }

    /// Keeps the manifests of a transfer that has ended. Its waiting pieces become strays.
    pub fn end_transfer(&mut self, block: &Assembly<B>) {
        let (id, generators) = (block.id(), block.generators().clone());
        let inboxes = self.senders.values_mut();
        let ready: Vec<_> = inboxes.flat_map(|sender| sender.inbox.take_block(id)).collect();
        self.queue_strays(ready);
        let manifests: Vec<_> = (block.generations().iter())
            .map(|state| Some((state.manifest()?.clone(), state.shape())))
            .collect();
        if manifests.iter().any(Option::is_some) {
            self.ended.push_front(Ended { id, generators, manifests });
            self.ended.truncate(MAX_ENDED);
        }
    }

    /// Queues a piece as a stray, if its binding under the link's `key` names a known manifest.
    pub fn push_stray(
        &mut self,
        arrived: Time,
        (sender, key): (PeerId, &[u8; 32]),
        head: PieceHead,
        bytes: &[u8],
        transfers: &Transfers<B>,
    ) {
        let (generation, binding) = (usize::from(head.generation), head.binding);
        let open = transfers.for_piece(head).filter_map(|transfer| {
            let state = transfer.block().generations().get(generation)?;
            Some((transfer.block().id(), state.manifest()?, state.shape()))
        });
        let ended = self.ended.iter().filter(|ended| head.may_be_at(ended.id.height));
        let ended = ended.filter_map(|ended| {
            let (manifest, shape) = ended.manifests.get(generation)?.as_ref()?;
            Some((ended.id, manifest, *shape))
        });
        let named = open.chain(ended).find(|(_, manifest, _)| manifest.binding(key) == binding);
        if let Some((block, _, shape)) = named
            && let Some(piece) = B::parse(bytes, shape)
        {
            let origin = Origin { sender, block, generation, ticket: None };
            self.queue_strays([Unverified {
                origin,
                binding,
                piece,
                arrived,
                checkable_since: arrived,
            }]);
        }
    }

    fn queue_strays(&mut self, pieces: impl IntoIterator<Item = Unverified<B>>) {
        for piece in pieces {
            self.strays.push(piece);
        }
    }

    /// Drops what has waited too long for its header or manifest, and gives the pieces among that.
    pub fn expire(&mut self, now: Time) -> Vec<Origin> {
        self.senders.values_mut().flat_map(|sender| sender.inbox.expire(now)).collect()
    }

    /// Whether a neighbour's manifest for a block that is not listed may be checked. If so, it is counted.
    ///
    /// An honest neighbour's ration can be used up by what it relays for others. Its pieces then come
    /// first, and the next copy of the manifest is checked for their sake.
    pub fn affords_manifest(
        &mut self,
        now: Time,
        from: PeerId,
        block: &Assembly<B>,
        (generation, bytes): (usize, &[u8]),
    ) -> bool {
        let full = Budget::per_second(UNPAID_PER_SECOND, UNPAID_AT_ONCE);
        block.generations().get(generation).is_none_or(|state| {
            let is_new = state.manifest().is_none() && state.admits_manifest(bytes);
            !is_new || self.unpaid.entry(from).or_insert(full).take(now) || state.is_half_full()
        })
    }

    /// A neighbour's piece has completed a generation, which pays for one manifest.
    pub fn record_completion(&mut self, sender: PeerId) {
        self.unpaid.entry(sender).and_modify(Budget::give_back);
    }

    /// The job that verifies a manifest from a neighbour, if it is new and the neighbour
    /// may have one more verified. A second one for a generation is of interest only `as_evidence`.
    pub fn manifest_task(
        &mut self,
        from: PeerId,
        block: &Assembly<B>,
        generation: usize,
        bytes: &[u8],
        as_evidence: bool,
    ) -> Option<(Task<B>, Bytes)> {
        let state = block.generations().get(generation)?;
        let is_new = state
            .manifest()
            .map_or(!block.is_own(), |known| as_evidence && !known.is_repeated_by(bytes));
        (is_new && state.admits_manifest(bytes) && self.begin_manifest(from)).then(|| {
            let (header, bytes) = (block.header().clone(), Bytes::copy_from_slice(bytes));
            (
                Task::Manifest {
                    from,
                    block: block.id(),
                    header,
                    groups: block.groups().clone(),
                    generation,
                    bytes: bytes.clone(),
                },
                bytes,
            )
        })
    }

    /// The case against the sender of a piece that has failed.
    pub fn cut_off(&self, &Origin { sender, block, generation, .. }: &Origin) -> CutOff {
        CutOff {
            key: self.roster.member(sender).key,
            reason: format!(
                "sent a piece of height {}, generation {generation}, that fails the homomorphic check",
                block.height
            ),
            bad_pieces: self.examining(sender),
        }
    }

    /// Whether one more of a neighbour's manifests may go to a worker.
    fn begin_manifest(&mut self, from: PeerId) -> bool {
        let running = self.manifests.entry(from).or_default();
        (*running < MAX_MANIFESTS).then(|| *running += 1).is_some()
    }

    pub fn end_manifest(&mut self, from: PeerId) {
        self.manifests.entry(from).and_modify(|running| *running -= 1);
        self.manifests.retain(|_, running| *running > 0);
    }

    /// Keeps a frame that has overtaken its block's header.
    pub fn await_header(
        &mut self,
        now: Time,
        slot: Slot,
        (height, frame): (Height, &[u8]),
        around: &Neighbourhood,
    ) {
        if let Some(sender) = self.senders.get_mut(slot) {
            sender.inbox.await_header(now, height, frame, around.flow_cores.is_some());
        }
    }

    pub fn take_early_frames(&mut self, slot: Slot, height: Height) -> Vec<Vec<u8>> {
        self.senders
            .get_mut(slot)
            .map_or(Vec::new(), |sender| sender.inbox.take_early_frames(height))
    }

    /// The transfer that a piece is for. A piece names only its height or that height's mark, so among several it goes to
    /// the one whose manifest matches its binding, or else to one that lacks that manifest,
    /// preferably one on which this sender has answered, and then the newest. A wrong guess costs the piece, and never
    /// gets its sender cut off.
    pub fn route<'a>(
        &mut self,
        slot: Slot,
        head: PieceHead,
        transfers: &'a Transfers<B>,
    ) -> Option<&'a Assembly<B>> {
        let (mut candidates, generation) =
            (transfers.for_piece(head), usize::from(head.generation));
        let first = candidates.next()?;
        let Some(second) = candidates.next() else { return Some(first.block()) };
        let sender = self.senders.get_mut(slot)?;
        let best = [first, second].into_iter().chain(candidates).filter_map(|transfer| {
            let block = transfer.block();
            let is_guess = block.generations().get(generation)?.manifest().is_none();
            let rank = (is_guess, !transfer.has_answered(slot), Reverse(block.id().height));
            sender.is_bound(block, generation, head.binding).then_some((rank, block))
        });
        best.min_by_key(|&(rank, block)| (rank, block.id())).map(|(_, block)| block)
    }

    /// Checks that a piece with this binding could be verified, now or when its manifest has come.
    pub fn admit(
        &mut self,
        slot: Slot,
        block: &Assembly<B>,
        generation: usize,
        binding: Binding,
    ) -> Result<(), Refusal> {
        let sender = self.senders.get_mut(slot).ok_or(Refusal::NoRoom)?;
        // A link may be faster than verification. A piece that is needed waits its turn all the
        // same, because dropping it would only bring a replacement into the same queue.
        if sender.inbox.is_full() && !block.generation(generation).needs_pieces() {
            return Err(Refusal::NoRoom);
        }
        sender.is_bound(block, generation, binding).then_some(()).ok_or(Refusal::OtherManifest)
    }

    /// Takes in a piece that the verifier has [admitted](Self::admit). The piece is `urgent` if a peer
    /// waits for it. Returns whether the piece is kept: one that raised no rank is not, if the
    /// inbox is full.
    pub fn push(
        &mut self,
        slot: Slot,
        block: &Assembly<B>,
        piece: Unverified<B>,
        urgent: bool,
    ) -> bool {
        let Some(sender) = self.senders.get_mut(slot) else { return false };
        if piece.origin.ticket.is_none() && sender.inbox.is_full() {
            return false;
        }
        match block.generation(piece.origin.generation).manifest() {
            Some(_) => sender.inbox.push(piece, urgent),
            None => sender.inbox.await_manifest(piece),
        }
        true
    }

    /// Queues the pieces that waited for this generation's manifest. Returns those whose binding
    /// names a different manifest, which are dropped.
    pub fn handle_manifest(
        &mut self,
        arrived: Time,
        block: &Assembly<B>,
        generation: usize,
    ) -> Vec<Origin> {
        let mut misbound = Vec::new();
        for sender in self.senders.values_mut() {
            for piece in sender.inbox.take_waiting(block.id(), generation) {
                if sender.is_bound(block, generation, piece.binding) {
                    sender.inbox.push(Unverified { checkable_since: arrived, ..piece }, true);
                } else {
                    misbound.push(piece.origin);
                }
            }
        }
        misbound
    }

    /// Makes the ready pieces due for verification now, without waiting for more.
    pub fn hurry(&mut self) {
        self.senders.values_mut().for_each(|sender| sender.inbox.hurry());
    }

    /// Lets a sender's urgent pieces wait this long for another's batch, unless they fill their own.
    pub fn set_patience(&mut self, patience: Duration) {
        self.patience = patience;
    }

    /// Under heavy load a job holds a series of batches. A sender's next batch then starts as soon as its last has
    /// passed, with no round trip through the packet thread.
    pub fn set_heavy_load(&mut self, is_heavy: bool) {
        self.has_heavy_load = is_heavy;
    }

    pub fn has_heavy_load(&self) -> bool {
        self.has_heavy_load
    }

    fn has_room_for_job(&self) -> bool {
        self.running < if self.has_heavy_load { MAX_HEAVY_JOBS } else { MAX_BATCHES }
    }

    /// When the next batch is due.
    pub fn poll_timeout(&self, around: &Neighbourhood) -> Time {
        self.due_times(around).map(|(_, at)| at).min().unwrap_or(Time::MAX)
    }

    /// The next batch, if one is due.
    pub fn poll_batch(
        &mut self,
        now: Time,
        transfers: &Transfers<B>,
        around: &Neighbourhood,
    ) -> Option<Task<B>> {
        if !self.has_room_for_job() {
            return None;
        }
        let (generators, batches) = loop {
            self.last_turn = self.next_turn(now, around)?;
            if self.last_turn != STRAYS_TURN {
                break self.batches_of_neighbours(now, self.last_turn, transfers, around)?;
            } else if let Some((generators, batch)) = self.batch_of_strays(transfers, around) {
                break (generators, vec![batch]);
            }
        };
        self.running += 1;
        for runs in
            batches.iter().flat_map(|batch| batch.runs.chunk_by(|a, b| a.sender == b.sender))
        {
            let none = Examining { pieces: 0, since: Time::MAX };
            let Examining { pieces, since } = self.busy.entry(runs[0].sender).or_insert(none);
            *since = runs.iter().map(|run| run.checkable_since).fold(*since, Time::min);
            *pieces = runs.iter().map(|run| run.len as u32).sum::<u32>().max(*pieces);
        }
        Some(Task::Verify { challenge: self.challenge(&generators), batches })
    }

    /// How many of a sender's pieces are being examined.
    pub fn examining(&self, sender: PeerId) -> u32 {
        self.busy.get(&sender).map_or(0, |batch| batch.pieces)
    }

    /// A batch with these senders' pieces has been verified.
    pub fn end_batch(&mut self, senders: &[PeerId]) {
        self.running -= 1;
        self.busy.retain(|sender, _| !senders.contains(sender));
    }

    /// These generators and a fresh secret seed, for verifying one batch.
    pub fn challenge(&mut self, bytes: &Bytes) -> Challenge<B> {
        let kept = self.generators.iter().position(|generators| generators.bytes() == bytes);
        let generators = (kept.and_then(|at| self.generators.remove(at)))
            .unwrap_or_else(|| Arc::new(LazyGenerators::new(bytes.clone())));
        self.generators.push_front(Arc::clone(&generators));
        self.generators.truncate(MAX_GENERATORS);
        Challenge { generators, seed: self.secret_rng.random() }
    }

    /// The neighbours that could lead a batch, and when that is due for each.
    fn due_times(&self, around: &Neighbourhood) -> impl Iterator<Item = (Slot, Time)> {
        let senders = self.senders.iter().filter(|_| self.has_room_for_job());
        senders.filter_map(|(slot, Inbound { inbox, .. })| {
            let waited_at = inbox.first_arrived()? + self.patience;
            let sender = around.neighbours.get(slot)?;
            let is_free = !self.busy.contains_key(&sender.id);
            is_free.then(|| (slot, inbox.due_at(self.batch, sender.run_ends_at.max(waited_at))))
        })
    }

    /// Of those that are due, the first after the last leader. Strays are always due.
    fn next_turn(&self, now: Time, around: &Neighbourhood) -> Option<usize> {
        let due = self.due_times(around).filter(|&(_, at)| at <= now).map(|(slot, _)| slot);
        let has_strays = self.strays.senders().any(|(sender, _)| !self.busy.contains_key(&sender));
        let turns = due.chain(has_strays.then_some(STRAYS_TURN));
        turns.min_by_key(|&turn| (turn <= self.last_turn, turn))
    }

    /// Batches against the generators of the `leader`'s next block, which other neighbours may join.
    fn batches_of_neighbours(
        &mut self,
        now: Time,
        leader: Slot,
        transfers: &Transfers<B>,
        around: &Neighbourhood,
    ) -> Option<(Bytes, Vec<Suspects<B>>)> {
        let id = self.senders.get(leader)?.inbox.next_block()?;
        let first = transfers.find(id)?.block();
        let find = |other| {
            if other == id { Some(first) } else { transfers.find(other).map(Transfer::block) }
        };
        let generators = |block: &Assembly<B>| block.header().fields().generators;
        let accepts =
            |other| find(other).is_some_and(|block| generators(block) == generators(first));
        let (mut batches, mut taken) = (Vec::with_capacity(1), 0);
        // Each trip to a worker and back waits twice for a core, and neither catch-up nor a slow node has time for that.
        let is_missed =
            |block: &Assembly<B>| block.born().is_none() && block.stage() == Stage::Gathering;
        let is_series = self.has_heavy_load
            || (self.backlog(now, leader, around) > LONG_BACKLOG
                && (transfers.blocks().any(is_missed) || around.strain.is_slow()));
        let senders = self.senders_of_job(now, leader, around);
        while batches.is_empty() || (is_series && taken < HEAVY_JOB_PIECES) {
            let mut suspects =
                Suspects { pieces: Vec::with_capacity(4 * self.batch), runs: Vec::new() };
            for (slot, Inbound { inbox, .. }) in self.senders.iter_mut() {
                let Some(neighbour) = around.neighbours.get(slot) else { continue };
                if senders.contains(slot)
                    && !self.busy.contains_key(&neighbour.id)
                    && inbox.joins(now, self.batch, neighbour.run_ends_at)
                {
                    add_runs(&mut suspects, inbox.take(self.batch, accepts), |origin| {
                        grounds(find(origin.block)?, origin.generation)
                    });
                }
            }
            if suspects.pieces.is_empty() {
                break;
            }
            taken += suspects.pieces.len();
            batches.push(suspects);
        }
        Some((first.generators().clone(), batches))
    }

    /// The senders that may join the `leader`'s job. Sharing batches saves CPU, but one job then has them all, and they
    /// wait for one core. So under a flow, a leader with a backlog takes only its share, and other jobs take the rest.
    fn senders_of_job(&self, now: Time, leader: Slot, around: &Neighbourhood) -> SlotSet {
        let spare_cores = around.flow_cores.unwrap_or(0).saturating_sub(CORES_BESIDE_CHECKS);
        let jobs = (spare_cores / 2).min(MAX_HEAVY_JOBS);
        let ready = |slot| self.senders.get(slot).map_or(0, |sender| sender.inbox.ready());
        if jobs < 2 || ready(leader) <= LONG_BACKLOG || around.congestion.is_starved(now) {
            return (0..MAX_NEIGHBOURS).collect();
        }
        let is_free =
            |slot| around.neighbours.get(slot).is_some_and(|to| !self.busy.contains_key(&to.id));
        let in_turn = (leader..MAX_NEIGHBOURS).chain(0..leader);
        let waiting = in_turn.filter(|&slot| ready(slot) > 0 && is_free(slot));
        let share = (waiting.clone().count() + self.busy.len()).div_ceil(jobs);
        waiting.take(share).collect()
    }

    /// Takes one sender's next strays. They make no batch if it is cut off or their manifests are gone.
    fn batch_of_strays(
        &mut self,
        transfers: &Transfers<B>,
        around: &Neighbourhood,
    ) -> Option<(Bytes, Suspects<B>)> {
        let pieces = self.strays.take(self.batch, |sender| !self.busy.contains_key(&sender));
        let Origin { sender, block: id, .. } = pieces.first()?.origin;
        if around.scores.is_cut_off(sender) {
            return None;
        }
        let mut suspects = Suspects { pieces: Vec::new(), runs: Vec::new() };
        if let Some(block) = transfers.find(id).map(Transfer::block) {
            add_runs(&mut suspects, pieces, |origin| grounds(block, origin.generation));
            return Some((block.generators().clone(), suspects));
        }
        let ended = self.ended.iter().find(|ended| ended.id == id)?;
        add_runs(&mut suspects, pieces, |origin| {
            let (manifest, shape) = ended.manifests[origin.generation].clone()?;
            Some((Commitments::Compressed(manifest, shape), None))
        });
        Some((ended.generators.clone(), suspects))
    }
}

impl<B: Backend> Inbound<B> {
    /// Whether a piece's sender meant the manifest that this node has, if it has one yet.
    fn is_bound(&mut self, block: &Assembly<B>, generation: usize, claimed: Binding) -> bool {
        let Some(manifest) = block.generation(generation).manifest() else { return true };
        let binding = match self.last_binding {
            Some((id, last, binding)) if (id, last) == (block.id(), generation) => binding,
            _ => manifest.binding(&self.binding_key),
        };
        self.last_binding = Some((block.id(), generation, binding));
        binding == claimed
    }
}

/// What a generation's pieces are verified against: its commitments, and its chunk if it is decoded.
type Grounds<B> = (Commitments<B>, Option<(Bytes, Shape)>);

fn grounds<B: Backend>(block: &Assembly<B>, generation: usize) -> Option<Grounds<B>> {
    let state = block.generation(generation);
    let commitments = match state.commitments() {
        Some(parsed) => Commitments::Parsed(Arc::clone(parsed)),
        None => Commitments::Compressed(state.manifest()?.clone(), state.shape()),
    };
    Some((commitments, state.chunk().map(|chunk| (chunk.clone(), state.shape()))))
}

/// Adds pieces to a batch, and looks their grounds up once for each run. A run without any is dropped.
fn add_runs<B: Backend>(
    suspects: &mut Suspects<B>,
    pieces: Vec<Unverified<B>>,
    grounds: impl Fn(Origin) -> Option<Grounds<B>>,
) {
    let mut pieces = pieces.into_iter();
    while let Some(run) =
        pieces.as_slice().chunk_by(|a, b| a.origin.shares_run_with(&b.origin)).next()
    {
        let (origin @ Origin { sender, block, generation, .. }, len) = (run[0].origin, run.len());
        let checkable_since =
            run.iter().map(|piece| piece.checkable_since).fold(Time::MAX, Time::min);
        let run = pieces.by_ref().take(len);
        let Some((commitments, decoded)) = grounds(origin) else {
            run.for_each(drop);
            continue;
        };
        suspects.pieces.extend(run.map(|unverified| (unverified.origin, unverified.piece)));
        suspects.runs.push(SuspectRun {
            sender,
            block,
            generation,
            len,
            checkable_since,
            commitments,
            decoded,
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::backend::Ristretto;
    use crate::fixtures::{ME, at, config, neighbourhood, peer};

    #[test]
    fn patience_holds_urgent_pieces_back_only_until_they_fill_a_batch() {
        let mut verifier =
            Verifier::<Ristretto>::new(config(ME).roster, 20, StdRng::seed_from_u64(1));
        verifier.join(0, [0; 32]);
        verifier.set_patience(Duration::from_millis(3));
        let (around, block) = (neighbourhood(ME, &[10]), BlockId { height: Height(1), attempt: 0 });
        for pieces in 1..=MAX_PER_SENDER {
            let piece = Unverified {
                origin: Origin { sender: peer(0), block, generation: 0, ticket: None },
                binding: Binding::default(),
                piece: rhizome_codec::Source::from_bytes(&[1], 1, 1).recode(&mut rand::rng()),
                arrived: at(100),
                checkable_since: at(100),
            };
            verifier.senders.get_mut(0).unwrap().inbox.push(piece, true);
            let due = if pieces < MAX_PER_SENDER { at(103) } else { Time::ZERO };
            assert_eq!(verifier.poll_timeout(&around), due);
        }
    }

    #[test]
    fn a_new_link_does_not_let_a_peer_have_more_manifests_verified_at_once() {
        let mut verifier =
            Verifier::<Ristretto>::new(config(ME).roster, 20, StdRng::seed_from_u64(1));
        verifier.join(0, [0; 32]);
        assert!((0..MAX_MANIFESTS).all(|_| verifier.begin_manifest(peer(0))));
        verifier.leave(0);
        verifier.join(0, [1; 32]);
        assert!(!verifier.begin_manifest(peer(0)));
        verifier.end_manifest(peer(0));
        assert!(verifier.begin_manifest(peer(0)));
    }
}
