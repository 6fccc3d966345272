//! Batching pieces for the homomorphic check, and acting on its verdicts.
//!
//! A check has a high fixed cost, so pieces that nobody waits for sit a while to share one. A
//! sender is in one check at a time, with at most 20 pieces, and its first bad piece cuts it off.
//! That is why no more than 20 of its bad pieces are ever examined.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::RngExt;
use rhizome_link::{PeerId, Time};

use super::{Mesh, find, supplier};
use crate::block::Stock;
use crate::config::ms;
use crate::job::{LazyGenerators, Origin, Suspect, Task};
use crate::suite::Verdict;
use crate::{SignedHeader, Suite};

/// The most pieces of one sender that may be in a check.
const MAX_UNPROVEN: usize = 20;
/// With this many checks running, pieces wait, and so the next check is larger and cheaper.
const MAX_CHECKS: usize = 2;
/// The most producers whose generators are kept decompressed.
const MAX_GENERATORS: usize = 8;

pub(super) struct Checking<S: Suite> {
    running: usize,
    /// Who has pieces in a running check. By roster id, so that a new link changes nothing.
    senders: Vec<PeerId>,
    pub generators: BTreeMap<PeerId, Arc<LazyGenerators<S>>>,
    /// Headers whose signatures workers are checking, and who sent them.
    pub headers: Vec<(PeerId, SignedHeader)>,
}

impl<S: Suite> Default for Checking<S> {
    fn default() -> Self {
        Checking {
            running: 0,
            senders: Vec::new(),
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
            .filter(|(peer, _)| !self.checking.senders.contains(&peer.id))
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
            if self.checking.senders.contains(&peer.id)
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
                let state = &block.generations[origin.generation];
                suspects.extend(state.commitments.clone().map(|commitments| Suspect {
                    origin,
                    piece: unchecked.piece,
                    commitments,
                    decoded: state.chunk().map(|chunk| (chunk.clone(), state.shape)),
                }));
            }
            if suspects.len() > before {
                self.checking.senders.push(peer.id);
            }
        }

        self.checking.running += 1;
        self.counters.checks += 1;
        let generators = self.generators_of(producer);
        Some(Task::Check { generators, suspects, seed: self.secret_rng.random() })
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
        self.checking.senders.retain(|sender| !senders.contains(sender));
        for (origin, _) in
            verdicts.iter().filter(|(_, verdict)| matches!(verdict, Verdict::Invalid))
        {
            self.counters.bad_pieces += 1;
            self.cut_off(now, origin);
        }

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
