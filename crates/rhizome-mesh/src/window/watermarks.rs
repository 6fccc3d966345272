//! The heights that have left the window, and must never be delivered again.
//!
//! What a disk remembers of them names the [`Seat`] and not the producer, so it means the same under
//! every later roster. Only an embedder's schedule has no seats.

use std::collections::BTreeMap;

use crate::names::PublicKey;
use crate::roster::{Owner, Roster, Rotation, Seat};

/// The highest of one producer's heights that have left the window.
#[derive(Clone, Copy, Default)]
struct Watermark {
    /// Of those whose blocks never came.
    dropped: u64,
    /// Of those that had been delivered or signed here.
    on_disk: u64,
    /// Of those, the ones that no seat accounts for.
    unseated: u64,
}

#[derive(Default)]
pub(super) struct Watermarks {
    /// No height up to this one is listed again, whoever signs it.
    pub shared: u64,
    producers: BTreeMap<PublicKey, Watermark>,
    seats: BTreeMap<Rotation, BTreeMap<u32, u64>>,
}

impl Watermarks {
    /// Whether a block at this height may have been on the disk.
    pub fn has_pruned(&self, roster: &Roster, height: u64) -> bool {
        let is_below_seat = |(rotation, watermarks): (&Rotation, &BTreeMap<u32, u64>)| {
            let watermark = rotation.seat_at(height).and_then(|seat| watermarks.get(&seat.index));
            watermark.is_some_and(|&watermark| height <= watermark)
        };
        height <= self.shared.max(self.of_producer(roster, height).unseated)
            || self.seats.iter().any(is_below_seat)
    }

    /// Whether this height's producer has had so high a header leave the window.
    pub fn has_dropped(&self, roster: &Roster, height: u64) -> bool {
        height <= self.of_producer(roster, height).dropped
    }

    /// The highest block of this height's producer that has been pruned from the disk, or 0.
    pub fn last_pruned(&self, roster: &Roster, height: u64) -> u64 {
        self.of_producer(roster, height).on_disk.max(self.shared)
    }

    fn of_producer(&self, roster: &Roster, height: u64) -> Watermark {
        match roster.owner_of(height) {
            Owner::Producer(key) => self.producers.get(&key).copied().unwrap_or_default(),
            _ => Watermark::default(),
        }
    }

    /// Whether a producer's headers have come so fast that some left before their blocks came.
    pub fn has_overflowed(&self, producer: &PublicKey) -> bool {
        self.producers.get(producer).is_some_and(|watermark| watermark.dropped > watermark.on_disk)
    }

    /// Notes that a header has left whose block was never on the disk.
    pub fn drop_header(&mut self, owner: Owner, height: u64) {
        match owner {
            Owner::Producer(key) => {
                let watermark = self.producers.entry(key).or_default();
                watermark.dropped = watermark.dropped.max(height);
            }
            Owner::Anyone => self.shared = self.shared.max(height),
            Owner::Seat(_) => {}
        }
    }

    /// Refuses an owner's heights up to this one from now on.
    pub fn prune(&mut self, roster: &Roster, owner: Owner, height: u64) {
        let producer = match owner {
            Owner::Seat(seat @ Seat { rotation, index }) => {
                let watermark = self.seats.entry(rotation).or_default().entry(index).or_default();
                *watermark = height.max(*watermark);
                if roster.seat_of(height) != Some(seat) {
                    return;
                }
                roster.owner_of(height)
            }
            owner => owner,
        };
        if owner == Owner::Anyone {
            self.shared = self.shared.max(height);
        } else if let Owner::Producer(key) = producer {
            let watermark = self.producers.entry(key).or_default();
            watermark.on_disk = watermark.on_disk.max(height);
            watermark.unseated = watermark.unseated.max(if owner == producer { height } else { 0 });
        }
    }

    /// Starts each producer's watermark afresh from the seats that it has in a new roster.
    ///
    /// Heights without seats may have been dealt to others, who must not get them delivered again,
    /// so then the shared watermark rises. A watermark's own height may have stayed with its producer by
    /// chance, so the delivered blocks that are still `kept` are witnesses too.
    pub fn follow(&mut self, roster: &Roster, kept: impl Iterator<Item = (u64, PublicKey)>) {
        self.producers.retain(|_, watermark| watermark.unseated > 0);
        let pruned = self.producers.iter().map(|(&key, watermark)| (watermark.unseated, key));
        let redealt = (pruned.clone().chain(kept))
            .filter(|&(height, key)| roster.owner_of(height) != Owner::Producer(key));
        let up_to = redealt.max().min(pruned.max());
        self.shared = self.shared.max(up_to.map_or(0, |(height, _)| height));

        for (rotation, watermarks) in std::mem::take(&mut self.seats) {
            for (index, height) in watermarks {
                self.prune(roster, Owner::Seat(Seat { rotation, index }), height);
            }
        }
    }

    /// Once past rosters have left many watermarks, raises the shared one to a height that most
    /// producers have had pruned, forgets those below it, and gives that height.
    pub fn fold(&mut self, roster: &Roster, at_most: u64) -> Option<u64> {
        let producers = roster.producers();
        if self.seats.values().map(BTreeMap::len).sum::<usize>() <= 2 * producers.len() {
            return None;
        }
        let watermark_of =
            |&id| self.producers.get(&roster.member(id).key).map_or(0, |it| it.on_disk);
        let mut watermarks: Vec<_> = producers.iter().map(watermark_of).collect();
        watermarks.sort_unstable();
        let height = at_most.min(*watermarks.get(watermarks.len().checked_sub(1)? / 2)?);
        let frees = |watermarks: &BTreeMap<u32, u64>| {
            watermarks.values().any(|&watermark| watermark <= height)
        };
        if height <= self.shared || !self.seats.values().any(frees) {
            return None;
        }
        self.shared = height;
        self.seats.retain(|_, watermarks| {
            watermarks.retain(|_, watermark| *watermark > height);
            !watermarks.is_empty()
        });
        Some(height)
    }
}
