//! Learning that other nodes have a block on their disks, before its producer's client is told.
//!
//! A producer's neighbours send it a receipt as soon as they have stored a block of its. It also
//! asks, which makes up for loss and serves a client that puts an old block again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use super::Mesh;
use crate::catalogue::State;
use crate::peer::Slot;
use crate::wire::{Frame, Receipt};
use crate::{Confirmation, Suite};

/// The most blocks that wait for receipts at once.
const MAX_WAITING: usize = 256;
/// The most that neighbours are asked about at one upkeep, well within what they will answer.
const MAX_ASKED_AT_ONCE: usize = 8;
/// How long a producer with too few neighbours waits for more to come.
const SETTLE_AFTER: Duration = Duration::from_millis(1500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Receipts {
    waiting: BTreeMap<u64, Wait>,
    ended: VecDeque<Confirmation>,
}

struct Wait {
    digest: [u8; 32],
    since: Time,
    asked_at: Time,
    holders: Vec<PeerId>,
}

impl<S: Suite> Mesh<S> {
    /// Starts to wait until [`Config::publish_copies`](crate::Config::publish_copies) other nodes
    /// have stored the block at a height. Within 10 s [`poll_confirmation`](Mesh::poll_confirmation)
    /// gives one answer for all the calls that were made meanwhile.
    pub fn confirm(&mut self, now: Time, height: u64) {
        let needed = self.copies_wanted();
        let Receipts { waiting, ended } = &mut self.receipts;
        match self.catalogue.get(height) {
            _ if waiting.contains_key(&height) => {}
            Some(listing) if needed > 0 && waiting.len() < MAX_WAITING => {
                let digest = *listing.header.digest();
                waiting.insert(height, Wait { digest, since: now, asked_at: now, holders: vec![] });
            }
            _ => ended.push_back(Confirmation { height, copies: 0, needed }),
        }
    }

    /// The next wait that has ended, well or badly.
    pub fn poll_confirmation(&mut self) -> Option<Confirmation> {
        self.receipts.ended.pop_front()
    }

    fn copies_wanted(&self) -> usize {
        self.config.publish_copies.min(self.config.roster.len() - 1)
    }

    /// Tells a block's producer, if it is a neighbour, that the block is on this disk.
    pub(super) fn send_receipt(&mut self, height: u64) {
        let Some(header) = self.header(height) else { return };
        let receipt = Receipt { height, digest: *header.digest() };
        let producer = self.config.roster.find(&header.fields().producer);
        if let Some(producer) = producer.filter(|&id| self.peers.slot_of(id).is_some()) {
            self.note(producer, &Frame::Receipt(receipt));
        }
    }

    pub(super) fn hear_receipt_wanted(&mut self, now: Time, slot: Slot, receipt: Receipt) {
        let is_held = self.catalogue.get(receipt.height).is_some_and(|listing| {
            listing.state == State::Held && *listing.header.digest() == receipt.digest
        });
        if let Some(peer) = self.peers.get_mut(slot)
            && is_held
            && peer.replies.take(now)
        {
            let id = peer.id;
            self.note(id, &Frame::Receipt(receipt));
        }
    }

    pub(super) fn hear_receipt(&mut self, now: Time, from: PeerId, receipt: Receipt) {
        if let Some(wait) = self.receipts.waiting.get_mut(&receipt.height)
            && wait.digest == receipt.digest
            && !wait.holders.contains(&from)
        {
            wait.holders.push(from);
            self.end_waits(now);
        }
    }

    pub(super) fn chase_receipts(&mut self, now: Time) {
        self.end_waits(now);
        let mut waits: Vec<_> = self.receipts.waiting.iter_mut().collect();
        waits.sort_by_key(|(_, wait)| wait.asked_at);
        let mut asks = Vec::new();
        for (&height, wait) in waits.into_iter().take(MAX_ASKED_AT_ONCE) {
            wait.asked_at = now;
            let silent = self.peers.iter().filter(|(_, peer)| !wait.holders.contains(&peer.id));
            asks.extend(silent.map(|(_, peer)| (peer.id, Receipt { height, digest: wait.digest })));
        }
        for (peer, receipt) in asks {
            self.note(peer, &Frame::ReceiptWanted(receipt));
        }
    }

    fn end_waits(&mut self, now: Time) {
        let (wanted, neighbours) = (self.copies_wanted(), self.peers.len());
        let Receipts { waiting, ended } = &mut self.receipts;
        waiting.retain(|&height, wait| {
            let (waited, copies) = (now - wait.since, wait.holders.len());
            let needed = if waited < SETTLE_AFTER { wanted } else { wanted.min(neighbours.max(1)) };
            let is_over = copies >= needed || waited >= GIVE_UP_AFTER;
            ended.extend(is_over.then_some(Confirmation { height, copies, needed }));
            !is_over
        });
    }
}
