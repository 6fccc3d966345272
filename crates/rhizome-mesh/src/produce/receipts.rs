//! Learning that other nodes have a block on their disks, before its producer's client is told.
//!
//! This is a write quorum, as in Kafka's `min.insync.replicas`. A producer's neighbours send it a
//! receipt as soon as they have stored a block of its. It also asks, which makes up for loss and
//! serves a client that puts an old block again.
//!
//! Invariant: every wait ends with one [`Confirmation`] within [`GIVE_UP_AFTER`].

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rhizome_link::{PeerId, Time};

use crate::header::SignedHeader;
use crate::names::BlockHash;
use crate::names::BlockName;
use crate::neighbours::Neighbours;
use crate::report::Confirmation;
use crate::uplink::Uplink;
use crate::wire::Frame;

/// The most blocks that wait for receipts at once.
const MAX_WAITING: usize = 256;
/// The most blocks whose receipts are asked for at one upkeep, well within a neighbour's limit on
/// replies.
const MAX_ASKED_AT_ONCE: usize = 8;
/// How long a producer with fewer neighbours than the copies it wants waits for more to link. After
/// that, a receipt from every neighbour is enough.
const SETTLE_AFTER: Duration = Duration::from_millis(1500);
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

struct Wait {
    hash: BlockHash,
    since: Time,
    asked_at: Time,
    holders: Vec<PeerId>,
}

/// The blocks that wait for receipts. In each method, `wanted` is how many other nodes should store
/// a block.
#[derive(Default)]
pub(crate) struct Receipts {
    waiting: BTreeMap<u64, Wait>,
    ended: VecDeque<Confirmation>,
}

impl Receipts {
    /// Starts to wait for copies of the block at a height, which has this header if it is known.
    pub fn begin(&mut self, now: Time, height: u64, header: Option<&SignedHeader>, wanted: usize) {
        match header {
            _ if self.waiting.contains_key(&height) => {}
            Some(header) if wanted > 0 && self.waiting.len() < MAX_WAITING => {
                let wait = Wait { hash: header.hash(), since: now, asked_at: now, holders: vec![] };
                self.waiting.insert(height, wait);
            }
            _ => self.ended.push_back(Confirmation { height, copies: 0, needed: wanted }),
        }
    }

    /// Ends the wait for a block whose copy here is damaged. Neighbours can get it only if the client
    /// puts it again, which it does once it has its answer.
    pub fn abandon(&mut self, height: u64, wanted: usize) {
        if let Some(Wait { holders, .. }) = self.waiting.remove(&height) {
            self.ended.push_back(Confirmation { height, copies: holders.len(), needed: wanted });
        }
    }

    /// Since when a client has been waiting for copies of a block, if one is.
    pub fn awaited_since(&self, height: u64) -> Option<Time> {
        self.waiting.get(&height).map(|wait| wait.since)
    }

    pub fn poll_confirmation(&mut self) -> Option<Confirmation> {
        self.ended.pop_front()
    }

    pub fn handle_receipt(
        &mut self,
        now: Time,
        from: PeerId,
        receipt: BlockName,
        wanted: usize,
        neighbours: &Neighbours,
    ) {
        if let Some(wait) = self.waiting.get_mut(&receipt.height)
            && wait.hash == receipt.hash
            && !wait.holders.contains(&from)
        {
            wait.holders.push(from);
            self.end_waits(now, wanted, neighbours);
        }
    }

    /// Ends the waits that are over, and asks again about those that have waited longest.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        wanted: usize,
        neighbours: &Neighbours,
        uplink: &mut Uplink,
    ) {
        self.end_waits(now, wanted, neighbours);
        let mut waits: Vec<_> = self.waiting.iter_mut().collect();
        waits.sort_by_key(|(_, wait)| wait.asked_at);
        for (&height, wait) in waits.into_iter().take(MAX_ASKED_AT_ONCE) {
            wait.asked_at = now;
            let request = Frame::ReceiptRequest(BlockName { height, hash: wait.hash });
            for (_, silent) in neighbours.sources().filter(|(_, it)| !wait.holders.contains(&it.id))
            {
                uplink.queue_control(silent.id, &request);
            }
        }
    }

    fn end_waits(&mut self, now: Time, wanted: usize, neighbours: &Neighbours) {
        self.waiting.retain(|&height, wait| {
            let (waited, copies) = (now - wait.since, wait.holders.len());
            // Settle for fewer copies only if every neighbour has one and is still heard from. A
            // node that is losing its links cannot conclude that there is nobody else.
            let has_all = neighbours.sources().next().is_some()
                && neighbours
                    .sources()
                    .all(|(_, it)| wait.holders.contains(&it.id) && !it.is_silent(now));
            let needed =
                if waited >= SETTLE_AFTER && has_all { wanted.min(copies) } else { wanted };
            let is_over = copies >= needed || waited >= GIVE_UP_AFTER;
            if is_over {
                self.ended.push_back(Confirmation { height, copies, needed });
            }
            !is_over
        });
    }
}
