//! Batching pieces for the homomorphic check, and acting on its verdicts.
//!
//! A check has a high fixed cost, so pieces that nobody waits for sit a while to share one. A
//! sender is in one check at a time, with at most 20 pieces, and its first bad piece cuts it off.
//! That is why no more than 20 of its bad pieces are ever examined.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::RngExt;
use rhizome_link::{PeerId, Time};

use super::{Mesh, find, supplier};
use crate::block::{Stock, Transfer};
use crate::config::ms;
use crate::inbox::{Inbox, Unchecked};
use crate::job::{LazyGenerators, Origin, Suspect, Task};
use crate::suite::Verdict;
use crate::{SignedHeader, Suite};

/// The most pieces of one sender that may be in a check.
const MAX_UNPROVEN: usize = 20;
/// With this many checks running, pieces wait, and so the next check is larger and cheaper.
const MAX_CHECKS: usize = 2;
/// The most pieces of former neighbours that wait for a check.
const MAX_PARTING: usize = 2048;
/// The most producers whose generators are kept decompressed.
const MAX_GENERATORS: usize = 8;

pub(super) struct Checking<S: Suite> {
    running: usize,
    /// How many pieces each sender has in running checks. By roster id, so that a new link changes
    /// nothing.
    senders: BTreeMap<PeerId, u32>,
    /// What neighbours left unchecked when they went.
    parting: VecDeque<Unchecked<S>>,
    pub generators: BTreeMap<PeerId, Arc<LazyGenerators<S>>>,
    /// Headers whose signatures workers are checking, and who sent them.
    pub headers: Vec<(PeerId, SignedHeader)>,
}

impl<S: Suite> Default for Checking<S> {
    fn default() -> Self {
        Checking {
            running: 0,
            senders: BTreeMap::new(),
            parting: VecDeque::new(),
            generators: BTreeMap::new(),
            headers: Vec::new(),
        }
    }
}

impl<S: Suite> Mesh<S> {
    fn batch(&self) -> usize {
        self.config.tuning.check_batch.clamp(1, MAX_UNPROVEN)
    }

    /// When the next check is due, and the height of the piece that makes it so.
    fn most_pressing(&self) -> Option<(Time, u64)> {
        if self.checking.running >= MAX_CHECKS {
            return None;
        }
        let laziness = ms(self.config.tuning.lazy_check_ms);
        let waiting = self.peers.iter().filter_map(|(_, peer)| Some((peer, peer.inbox.front()?)));
        waiting
            .filter(|(peer, _)| !self.checking.senders.contains_key(&peer.id))
            .map(|(peer, first)| {
                (peer.inbox.check_at(self.batch(), laziness), first.origin.block.height)
            })
            .min()
    }

    pub(super) fn next_check(&self) -> Time {
        self.most_pressing().map_or(Time::MAX, |(at, _)| at)
    }

    pub(super) fn start_check(&mut self, now: Time) -> Option<Task<S>> {
        let (_, height) = self.most_pressing().filter(|&(at, _)| at <= now)?;
        let producer = self.blocks.get(&height)?.producer;
        let (batch, laziness) = (self.batch(), ms(self.config.tuning.lazy_check_ms));

        let mut suspects = Vec::new();
        for (_, peer) in self.peers.iter_mut() {
            let due = peer.inbox.check_at(batch, laziness) <= now;
            if self.checking.senders.contains_key(&peer.id)
                || !(due || peer.inbox.would_join(now, batch))
            {
                continue;
            }
            let before = suspects.len();
            while suspects.len() < before + batch
                && let Some(origin) = peer.inbox.front().map(|piece| piece.origin)
                && let Some(block) = self.blocks.get(&origin.block.height)
                // One check is against one producer's generators.
                && block.producer == producer
                && let Some(unchecked) = peer.inbox.pop()
            {
                suspects.extend(suspect(block, unchecked));
            }
        }

        Some(self.check_task(producer, suspects))
    }

    /// Keeps what a neighbour leaves behind for a check. Else it could send bad pieces, go before
    /// they are looked at, and come back with a clean record.
    pub(super) fn check_after_parting(&mut self, now: Time, mut inbox: Inbox<S>) {
        while let Some(mut piece) = inbox.pop() {
            self.take_back(now, piece.origin);
            piece.origin.ticket = None;
            if self.checking.parting.len() < MAX_PARTING {
                self.checking.parting.push_back(piece);
            }
        }
        inbox.into_origins().for_each(|origin| self.take_back(now, origin));
    }

    pub(super) fn start_parting_check(&mut self) -> Option<Task<S>> {
        let (batch, parting) = (self.batch(), &mut self.checking.parting);
        let (sender, block) = loop {
            let Origin { sender, block, .. } = parting.front()?.origin;
            match find(&mut self.blocks, block) {
                Some(block) if !self.trust.is_cut_off(sender) => break (sender, &*block),
                _ => drop(parting.pop_front()),
            }
        };
        if self.checking.running >= MAX_CHECKS || self.checking.senders.contains_key(&sender) {
            return None;
        }
        let alike =
            |next: &mut Unchecked<S>| (next.origin.sender, next.origin.block) == (sender, block.id);
        let pieces = std::iter::from_fn(|| parting.pop_front_if(alike)).take(batch);
        let suspects: Vec<_> = pieces.filter_map(|piece| suspect(block, piece)).collect();
        let producer = block.producer;
        Some(self.check_task(producer, suspects))
    }

    fn check_task(&mut self, producer: PeerId, suspects: Vec<Suspect<S>>) -> Task<S> {
        self.checking.running += 1;
        self.counters.checks += 1;
        for suspect in &suspects {
            *self.checking.senders.entry(suspect.origin.sender).or_default() += 1;
        }
        let generators = self.generators_of(producer);
        Task::Check { generators, suspects, seed: self.secret_rng.random() }
    }

    pub(super) fn generators_of(&mut self, producer: PeerId) -> Arc<LazyGenerators<S>> {
        let kept = &mut self.checking.generators;
        if kept.len() >= MAX_GENERATORS && !kept.contains_key(&producer) {
            kept.retain(|&producer, _| self.routes.contains_key(&producer));
        }
        let new = || Arc::new(LazyGenerators::new(Arc::clone(&self.config.roster), producer));
        Arc::clone(kept.entry(producer).or_insert_with(new))
    }

    pub(super) fn checked(
        &mut self,
        now: Time,
        senders: &[PeerId],
        verdicts: Vec<(Origin, Verdict<S>)>,
    ) {
        self.checking.running -= 1;
        for (origin, _) in
            verdicts.iter().filter(|(_, verdict)| matches!(verdict, Verdict::Invalid))
        {
            self.counters.bad_pieces += 1;
            let examined = self.checking.senders.get(&origin.sender).copied().unwrap_or(1);
            self.cut_off(now, origin, examined);
        }
        self.checking.senders.retain(|sender, _| !senders.contains(sender));

        let mut risen = Vec::new();
        for (origin, verdict) in verdicts {
            let piece = match verdict {
                Verdict::Valid(piece) if !self.trust.is_cut_off(origin.sender) => piece,
                _ => {
                    self.take_back(now, origin);
                    continue;
                }
            };
            let Some(block) = find(&mut self.blocks, origin.block) else { continue };
            let slot = self.peers.slot_of(origin.sender);
            if origin.ticket.is_none() && slot.is_some_and(|slot| block.shuts_out(now, slot)) {
                continue;
            }
            let state = &mut block.generations[origin.generation];
            // What seemed surplus is not, if false pieces had taken its place and are gone now.
            let ticket = origin.ticket.or_else(|| state.count(S::row_coefficients(&piece)));
            let Some(ticket) = ticket else { continue };
            state.settle(ticket, Some(piece));
            if origin.ticket.is_none() {
                block.recount(now, origin.generation);
            }
            if !risen.contains(&(origin.block, origin.generation)) {
                risen.push((origin.block, origin.generation));
            }
        }

        for (id, generation) in risen {
            let Some(block) = find(&mut self.blocks, id) else { continue };
            let state = &block.generations[generation];
            match &state.stock {
                Stock::Partial(rows) if state.proven_rank() == state.shape.pieces => {
                    let (shape, rows) = (state.shape, S::rows(&rows.proven).to_vec());
                    let task = Task::Decode { block: id, generation, shape, rows };
                    if state.wanted_by.is_empty() {
                        self.tasks.push_back(task);
                    } else {
                        self.tasks.push_front(task);
                    }
                }
                _ => supplier!(self, now, block).offer_all(block, generation, &mut self.peers),
            }
        }
    }
}

fn suspect<S: Suite>(block: &Transfer<S>, unchecked: Unchecked<S>) -> Option<Suspect<S>> {
    let Unchecked { origin, piece, .. } = unchecked;
    let state = &block.generations[origin.generation];
    let decoded = state.chunk().map(|chunk| (chunk.clone(), state.shape));
    Some(Suspect { origin, piece, commitments: state.commitments.clone()?, decoded })
}
