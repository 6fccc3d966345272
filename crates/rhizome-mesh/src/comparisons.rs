//! Finding the heights at which neighbours go by different blocks.
//!
//! Two headers that are live at once meet as they flood. Those that took different sides of a partition
//! never do, and inventories name only heights. So each node keeps sending a random neighbour fingerprints
//! of some of its blocks. A neighbour that has another block asks for the header, which is the proof.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use rhizome_link::Time;
use rhizome_multicast::neighbours::{Neighbour, Neighbours};
use rhizome_multicast::slot::Sender;
use rhizome_multicast::uplink::Uplink;
use rhizome_wire::names::{BlockHash, Height};
use rhizome_wire::wire::{Fingerprint, Frame, MAX_ASKED};

use crate::table::{Dispute, Table};

/// With the default window, two nodes that have only each other compare a given height every 2 s on average.
const SEND_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Comparisons {
    send_at: Time,
}

impl Comparisons {
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        table: &Table,
        neighbours: &Neighbours,
        uplink: &mut Uplink,
        rng: &mut impl Rng,
    ) {
        if now < self.send_at || table.newest().is_none() {
            return;
        }
        self.send_at = now + SEND_EVERY;
        let Some((_, to)) = neighbours.iter().choose(rng) else { return };
        let names = table.newest_first().map(|entry| entry.header.name()).sample(rng, MAX_ASKED);
        let fingerprints = names.iter().map(|name| (name.height, fingerprint(to, name.hash)));
        uplink.queue_control(to.id, &Frame::Fingerprints(fingerprints.collect()));
    }
}

/// Asks a neighbour for its headers at the heights where it has another block, unless a rival is known there.
pub fn handle_fingerprints(
    now: Time,
    from: Sender,
    fingerprints: &[(Height, Fingerprint)],
    table: &Table,
    neighbours: &Neighbours,
    uplink: &mut Uplink,
) {
    let Some(sender) = neighbours.get(from.slot).filter(|_| uplink.allow_reply(now, from.slot))
    else {
        return;
    };
    let differing = fingerprints.iter().filter(|&&(height, theirs)| {
        table.listed(height).is_some_and(|entry| {
            entry.dispute < Dispute::Rival && fingerprint(sender, entry.header.hash()) != theirs
        })
    });
    let heights: Vec<_> = differing.map(|&(height, _)| height).collect();
    if !heights.is_empty() {
        uplink.queue_control(from.id, &Frame::HeaderRequest(heights));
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
