//! How long a node's reads and writes take, and which of them survive when it is cut short.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, RngExt};
use rhizome_link::Time;
use rhizome_node::sans_io::{Priority, Request, Write};

use super::costs::{self, SYNC};
use super::store::Store;
use crate::plan::Ending;

/// The work that a running node has given its disk.
#[derive(Default)]
pub(super) struct Disk {
    /// One for each of a real node's threads: live writes, catch-up writes and reads.
    queues: [Queue; 3],
    /// For each block that is not whole yet, the bytes written ahead.
    written: BTreeMap<u64, usize>,
    /// How long a sync takes.
    sync: Duration,
    pub cpu: Duration,
}

#[derive(Default)]
struct Queue {
    free_at: Time,
    /// When the last write is one ahead: the start of its sync, which a real writer leaves out if
    /// other work is waiting by then.
    optional_sync_at: Option<Time>,
    /// Each request with the time when it will have been carried out.
    waiting: VecDeque<(Time, Request)>,
}

impl Disk {
    /// A disk whose syncs take this much longer than a good one's.
    pub fn new(sync_delay: Duration) -> Self {
        Self { sync: SYNC + sync_delay, ..Self::default() }
    }

    fn write_ahead(&mut self, now: Time, priority: Priority, height: u64, bytes: usize) {
        *self.written.entry(height).or_default() += bytes;
        let sync_at = self.occupy(now, priority as usize, bytes, 1) - self.sync;
        self.queues[priority as usize].optional_sync_at = Some(sync_at);
    }

    /// Queues a request.
    pub fn submit(&mut self, now: Time, request: Request, store: &Store) {
        let (queue, bytes, syncs) = match &request {
            &Request::Load { height } => (2, store.block_len(height), 0),
            Request::Write(priority, write) => {
                let (bytes, syncs) = match write {
                    Write::Ahead(batch) => {
                        return self.write_ahead(now, *priority, batch.height, batch.len);
                    }
                    Write::Discard { height } => {
                        self.written.remove(height);
                        return;
                    }
                    // The bytes are synced first, and then the record.
                    Write::Sign { header, .. } => {
                        let written = self.written.insert(header.height(), header.block_len());
                        (header.block_len().saturating_sub(written.unwrap_or(0)), 2)
                    }
                    Write::Deliver(block) => {
                        let written = self.written.remove(&block.header.height()).unwrap_or(0);
                        (block.header.block_len().saturating_sub(written), 2)
                    }
                    Write::Note(_) => (0, 1),
                    Write::Neighbours(_) => (0, 0),
                };
                (*priority as usize, bytes, syncs)
            }
        };
        let done = self.occupy(now, queue, bytes, syncs);
        self.queues[queue].waiting.push_back((done, request));
    }

    fn occupy(&mut self, now: Time, queue: usize, bytes: usize, syncs: u32) -> Time {
        let (time, cpu) = costs::transfer(bytes);
        self.cpu += cpu;
        let queue = &mut self.queues[queue];
        let free_at = queue.optional_sync_at.take().filter(|&at| now < at).unwrap_or(queue.free_at);
        queue.free_at = free_at.max(now) + time + self.sync * syncs;
        queue.free_at
    }

    /// When the next request will have been carried out.
    pub fn due(&self) -> Time {
        let fronts = self.queues.iter().filter_map(|queue| queue.waiting.front());
        fronts.map(|(done, _)| *done).min().unwrap_or(Time::MAX)
    }

    pub fn take_finished(&mut self, now: Time) -> Option<Request> {
        let mut queues = self.queues.iter_mut();
        Some(queues.find_map(|queue| queue.waiting.pop_front_if(|(done, _)| *done <= now))?.1)
    }

    /// The requests that take effect although the process ends now and never hears of it.
    ///
    /// A record that is written but not yet synced outlives a kill. Whether it outlives a loss of
    /// power is luck.
    pub fn interrupt(self, now: Time, ending: Ending, rng: &mut impl Rng) -> Vec<Request> {
        let waiting = self.queues.into_iter().flat_map(|queue| queue.waiting);
        let survivors = waiting.filter(|(done, request)| match ending {
            Ending::Clean if matches!(request, Request::Write(_, Write::Note(_))) => true,
            Ending::PowerLoss if *done > now => *done - self.sync <= now && rng.random(),
            _ => *done - self.sync <= now,
        });
        survivors.map(|(_, request)| request).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use rhizome_node::sans_io::Note;

    use super::*;

    fn gap() -> Request {
        Request::Write(Priority::Live, Write::Note(Note::Gap { from: 1, to: 1 }))
    }

    #[test]
    fn a_write_ahead_is_synced_only_if_nothing_waits_behind_it() {
        let writing = costs::transfer(1 << 20).0;
        for (gap_at, syncs) in [(writing / 2, 1), (writing + SYNC / 2, 2)] {
            let mut disk = Disk::new(Duration::ZERO);
            disk.write_ahead(Time::ZERO, Priority::Live, 1, 1 << 20);
            disk.submit(Time::ZERO + gap_at, gap(), &Store::new(0));
            assert_eq!(disk.due(), Time::ZERO + writing + SYNC * syncs);
        }
    }

    /// In how many of 100 tries a record survives an ending, so long after it was handed in.
    fn survivals(ending: Ending, after: Duration) -> usize {
        let mut rng = StdRng::seed_from_u64(1);
        let survives = |_| {
            let mut disk = Disk::new(Duration::ZERO);
            // The record waits behind another, so that it is written only after one sync.
            disk.occupy(Time::ZERO, Priority::Live as usize, 0, 1);
            disk.submit(Time::ZERO, gap(), &Store::new(0));
            disk.interrupt(Time::ZERO + after, ending, &mut rng).len()
        };
        (0..100).map(survives).sum()
    }

    #[test]
    fn an_unsynced_record_outlives_a_kill_but_not_always_a_loss_of_power() {
        let (queued, written, synced) = (SYNC / 2, SYNC * 3 / 2, SYNC * 2);
        assert_eq!([queued, written, synced].map(|at| survivals(Ending::Kill, at)), [0, 100, 100]);
        assert_eq!([queued, synced].map(|at| survivals(Ending::PowerLoss, at)), [0, 100]);
        assert!((20..80).contains(&survivals(Ending::PowerLoss, written)));
    }
}
