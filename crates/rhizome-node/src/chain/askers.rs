//! Sending a receipt as soon as its block is stored, to the producers that have asked for it before.
//!
//! A direct request allows one reply, which finds its way through NATs and sentries. So a witness keeps the requests
//! that it cannot answer yet, and replies to them later. A producer that expects loss asks more than once.
//!
//! Invariant: all that is kept here may be lost, since a producer goes on asking.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rhizome_mesh::{Backend, Height, Mesh, Message, PublicKey, Time};

use super::claims::Claims;
use super::wire::{Giver, MAX_NAMES, Said, Seeker};
use super::witnesses::office_of;

/// A receipt is sent as often as it was asked for, up to this.
const MAX_COPIES: u8 = 2;
/// The copies are this far apart, so that they share no datagram and no burst of loss.
const COPY_EVERY: Duration = Duration::from_millis(10);
/// The most requests, and the most heights, that are kept for one producer.
const MAX_REQUESTS: usize = 16;
const MAX_HEIGHTS: usize = 64;
/// A producer that still waits has asked again long before.
const FORGET_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Asker {
    /// How many copies of each receipt are to be sent once its block is stored.
    awaited: BTreeMap<Height, u8>,
    /// The same for the blocks that have been.
    due: BTreeMap<Height, u8>,
    /// The unanswered requests, oldest first, each with the number of names that its reply has room for.
    requests: VecDeque<(Message, usize)>,
    used_at: Time,
}

pub(super) struct Askers {
    incarnation: u32,
    by_key: BTreeMap<PublicKey, Asker>,
    /// The producers whose last request has said that they [read calms](Seeker::reads_calms).
    calm_readers: BTreeSet<PublicKey>,
    copy_at: Option<Time>,
}

impl Askers {
    pub fn new(incarnation: u32) -> Askers {
        Askers {
            incarnation,
            by_key: BTreeMap::new(),
            calm_readers: BTreeSet::new(),
            copy_at: None,
        }
    }

    /// Notes which kind of receipts a producer reads.
    pub fn handle_seeker<B: Backend>(&mut self, mesh: &Mesh<B>, from: PublicKey, seeker: Seeker) {
        let roster = mesh.roster();
        let is_producer =
            |key: &PublicKey| roster.find(key).is_some_and(|id| roster.member(id).producer);
        if !seeker.reads_calms || !is_producer(&from) {
            self.calm_readers.remove(&from);
        } else if self.calm_readers.insert(from) && self.calm_readers.len() > roster.len() {
            self.calm_readers.retain(is_producer);
        }
    }

    /// What goes with this node's receipts for an asker.
    pub fn giver<B: Backend>(&self, mesh: &Mesh<B>, claims: &Claims, asker: &PublicKey) -> Giver {
        Giver {
            office: office_of(mesh),
            claim: claims.of(asker).claim.number as u16,
            incarnation: self.incarnation.wrapping_add((mesh.calm() >> u16::BITS) as u32),
            calm: self.calm_readers.contains(asker).then_some(mesh.calm() as u16),
        }
    }

    /// Takes in a request with heights for which this node has nothing to say yet. It `is_answered` if it had others.
    pub fn handle_request(
        &mut self,
        now: Time,
        request: &Message,
        heights: &[Height],
        is_answered: bool,
    ) {
        let asker = self.by_key.entry(request.from).or_default();
        asker.used_at = now;
        for &height in heights {
            let copies = asker.awaited.entry(height).or_default();
            *copies = MAX_COPIES.min(*copies + 1);
            if asker.awaited.len() > MAX_HEIGHTS {
                asker.awaited.pop_first();
            }
        }
        if !is_answered {
            if asker.requests.len() == MAX_REQUESTS {
                asker.requests.pop_front();
            }
            asker.requests.push_back((Message { bytes: Bytes::new(), ..*request }, heights.len()));
        }
    }

    /// Sends the receipts for a block that the disk has synced. Its producer need not have asked, if it is a neighbour.
    pub fn handle_stored<B: Backend>(
        &mut self,
        now: Time,
        mesh: &mut Mesh<B>,
        claims: &Claims,
        height: Height,
    ) {
        let Some(header) = mesh.header(height).filter(|header| mesh.holds(header.name())) else {
            return;
        };
        self.by_key.retain(|_, asker| now - asker.used_at < FORGET_AFTER);
        let producer = header.fields().producer;
        if is_neighbour(now, mesh, &producer) {
            let asker = self.by_key.entry(producer).or_default();
            asker.used_at = now;
            asker.awaited.entry(height).or_insert(1);
        }
        for asker in self.by_key.values_mut() {
            asker.due.extend(asker.awaited.remove_entry(&height));
        }
        self.send(now, mesh, claims);
    }

    pub fn handle_timeout<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, claims: &Claims) {
        if self.poll_timeout() <= now {
            self.send(now, mesh, claims);
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.copy_at.unwrap_or(Time::MAX)
    }

    /// Sends one copy of the receipts that are due.
    fn send<B: Backend>(&mut self, now: Time, mesh: &mut Mesh<B>, claims: &Claims) {
        self.copy_at = None;
        let mut by_key = std::mem::take(&mut self.by_key);
        for (key, asker) in by_key.iter_mut().filter(|(_, asker)| !asker.due.is_empty()) {
            let is_linked = is_neighbour(now, mesh, key);
            let request = asker.requests.pop_back().filter(|_| !is_linked);
            if request.is_none() && !is_linked {
                asker.due.clear();
                continue;
            }
            let room = request.as_ref().map_or(MAX_NAMES, |&(_, room)| room);
            let mut names = Vec::new();
            for (&height, copies) in asker.due.iter_mut().rev().take(room) {
                names.extend(mesh.vouched(height));
                *copies -= 1;
            }
            asker.due.retain(|_, copies| *copies > 0);
            if !asker.due.is_empty() {
                self.copy_at = Some(now + COPY_EVERY);
            }
            if !names.is_empty() {
                let receipts = Said::Receipts(self.giver(mesh, claims, key), None, names).to_vec();
                match request {
                    Some((request, _)) => mesh.reply(now, &request, &receipts),
                    None => mesh.send_message(now, key, &receipts),
                }
            }
        }
        self.by_key = by_key;
    }
}

fn is_neighbour<B: Backend>(now: Time, mesh: &Mesh<B>, node: &PublicKey) -> bool {
    mesh.sources(now).any(|(neighbour, _)| neighbour == *node)
}
