//! Finding the heights at which neighbours go by different blocks.
//!
//! Two headers that are live at once meet as they flood. Those that took different sides of a partition
//! never do, and inventories name only heights. So each node keeps sending a random neighbour fingerprints
//! of some of its blocks. A neighbour that has another block asks for the header, which is the proof.
//! Known rivals are among those blocks, for a neighbour that has missed the dispute, and so are pruned blocks.

use std::time::Duration;

use rand::seq::IteratorRandom;
use rhizome_link::Time;
use rhizome_multicast::Links;
use rhizome_multicast::neighbours::Neighbour;
use rhizome_multicast::slot::Sender;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::wire::{Fingerprint, Frame, MAX_ASKED};

use crate::disputes::Disputes;
use crate::table::{Dispute, Table};

/// The places in a frame for rivals, and for pruned blocks.
const EXTRA_PLACES: usize = MAX_ASKED / 4;
/// With the default window, two nodes that have only each other compare a given height every 3 s on average.
const SEND_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Comparisons {
    send_at: Time,
    frames_sent: usize,
    /// The pruned blocks take turns, downwards from this height.
    next_pruned: Height,
}

impl Comparisons {
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        (table, disputes): (&Table, &Disputes),
        links: &mut Links<'_>,
    ) {
        if now < self.send_at || table.newest().is_none() {
            return;
        }
        self.send_at = now + SEND_EVERY;
        let Some((_, to)) = links.neighbours.iter().choose(links.rng) else { return };
        let listed =
            table.newest_first().map(|entry| entry.header.name()).sample(links.rng, MAX_ASKED);
        let mut names = disputes.rivals(table).sample(links.rng, EXTRA_PLACES);
        names.extend(self.next_pruned(table.floor(), disputes));
        // A sample's order is not random, so those that find no place must not always be the last.
        let first = self.frames_sent.checked_rem(listed.len()).unwrap_or(0);
        names.extend(listed[first..].iter().chain(&listed[..first]).take(MAX_ASKED - names.len()));
        self.frames_sent = self.frames_sent.wrapping_add(1);
        let fingerprints = names.iter().map(|name| (name.height, fingerprint(to, name.hash)));
        links.send(to.id, &Frame::Fingerprints(fingerprints.collect()));
    }

    fn next_pruned(&mut self, floor: Height, disputes: &Disputes) -> Vec<BlockName> {
        let pruned = disputes.delivered_up_to(self.next_pruned.min(floor)).take(EXTRA_PLACES);
        let names = Vec::from_iter(pruned.map(|header| header.name()));
        self.next_pruned = names.get(EXTRA_PLACES - 1).map_or(floor, |last| last.height.below());
        names
    }
}

/// Asks a neighbour for its headers at the heights where it has another block, unless a rival is known there.
/// At a pruned height the neighbour gets this node's header instead, since it may have pruned its own.
pub fn handle_fingerprints(
    now: Time,
    from: Sender,
    fingerprints: &[(Height, Fingerprint)],
    (table, disputes): (&Table, &Disputes),
    links: &mut Links<'_>,
) {
    let Some(sender) =
        links.neighbours.get(from.slot).filter(|_| links.allow_reply(now, from.slot))
    else {
        return;
    };
    let mut heights = Vec::new();
    for &(height, theirs) in fingerprints {
        let chosen = disputes.chosen(height, table);
        let Some(ours) = chosen.filter(|ours| fingerprint(sender, ours.hash()) != theirs) else {
            continue;
        };
        if let Some(entry) = table.listed(height) {
            heights.extend((entry.dispute < Dispute::Rival).then_some(height));
        } else if links.allow_reply(now, from.slot) {
            links.send(from.id, &Frame::Header { age: None, header: ours.as_bytes() });
        }
    }
    if !heights.is_empty() {
        links.send(from.id, &Frame::HeaderRequest(heights));
    }
}

/// The link's secret is the key, so no producer can make two blocks that look alike.
fn fingerprint(link: &Neighbour, hash: BlockHash) -> Fingerprint {
    let keyed = blake3::Hasher::new_keyed(&link.binding_key)
        .update(b"fingerprint")
        .update(&hash.0)
        .finalize();
    std::array::from_fn(|at| keyed.as_bytes()[at])
}
