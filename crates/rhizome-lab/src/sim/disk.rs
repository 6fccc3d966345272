//! How long a node's reads and writes take, and which of them survive when it is cut short.
//!
//! As on a real node, syncs overlap with each other and with writes, except those of the log: it
//! has one at a time, shared by all the records that were ready when it began.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, RngExt};
use rhizome_link::Time;
use rhizome_node::sans_io::{CHECK_A_BLOCK_EVERY, Request, Save, Write};

use super::costs::{self, SYNC};
use super::store::Store;
use crate::plan::Ending;

/// The thread that reads comes after the two that write.
const READER: usize = 2;

/// The work that a running node has given its disk.
#[derive(Default)]
pub(super) struct Disk {
    /// When each of a real node's threads is free: live writes, catch-up writes and reads.
    threads: [Time; 3],
    /// Requests that need a record, with the time when that can be written.
    unlogged: Timed,
    log_free_at: Time,
    /// Requests with the time when they will have been carried out.
    finishing: Timed,
    /// For each block that is not whole yet, the bytes written ahead.
    written: BTreeMap<u64, usize>,
    /// How long a sync takes.
    sync: Duration,
    pub cpu: Duration,
}

/// In order of time, and then of arrival.
#[derive(Default)]
struct Timed(VecDeque<(Time, Request)>);

impl Timed {
    fn insert(&mut self, at: Time, request: Request) {
        self.0.insert(self.0.partition_point(|(other, _)| *other <= at), (at, request));
    }

    fn first(&self) -> Option<Time> {
        self.0.front().map(|(at, _)| *at)
    }

    fn pop_until(&mut self, until: Time) -> Option<Request> {
        self.0.pop_front_if(|(at, _)| *at <= until).map(|(_, request)| request)
    }
}

impl Disk {
    /// A disk whose syncs take this much longer than a good one's.
    pub fn new(sync_delay: Duration) -> Self {
        Self { sync: SYNC + sync_delay, ..Self::default() }
    }

    /// Plans the check of every block that follows a start. Only the reads that find damage are
    /// played, since the others change nothing.
    pub fn begin_check(&mut self, now: Time, store: &Store) {
        for (turn, name) in store.rotten() {
            self.finishing.insert(now + CHECK_A_BLOCK_EVERY * turn, Request::Load { name });
        }
    }

    /// Queues a request.
    pub fn submit(&mut self, now: Time, request: Request, store: &Store) {
        let (thread, write) = match &request {
            &Request::Load { name } => {
                let read = self.transfer(now, READER, store.block_len(name));
                return self.finishing.insert(read, request);
            }
            Request::Write(priority, write) => (*priority as usize, write),
        };
        match write {
            Write::Ahead(batch) => {
                *self.written.entry(batch.height).or_default() += batch.len;
                self.transfer(now, thread, batch.len);
            }
            Write::Discard { height } => _ = self.written.remove(height),
            // The bytes are synced first, and then the record. A writer waits for that only when
            // it signs.
            Write::Sign { header, .. } => {
                let written = self.written.insert(header.height().0, header.block_len());
                let rest = header.block_len().saturating_sub(written.unwrap_or(0));
                let synced = self.transfer(now, thread, rest) + self.sync;
                self.threads[thread] = synced + self.sync;
                self.unlogged.insert(synced, request);
            }
            // It has a file of its own, whose two copies are synced in turn.
            Write::Segment(segment) => {
                self.threads[thread] =
                    self.transfer(now, thread, segment.signed.len()) + 2 * self.sync;
                self.finishing.insert(self.threads[thread], request);
            }
            Write::Deliver(block) | Write::Rival(block) | Write::Inherit { block, .. } => {
                let written = self.written.remove(&block.header.height().0).unwrap_or(0);
                let rest = block.header.block_len().saturating_sub(written);
                let synced = self.transfer(now, thread, rest) + self.sync;
                self.unlogged.insert(synced, request);
            }
            // The file is synced first. Its name then takes a sync as a record does.
            Write::Epoch(_) | Write::Chain(Save::Claims(_)) | Write::Abandon { .. } => {
                self.unlogged.insert(now + self.sync, request)
            }
            Write::Note(_) | Write::Chain(Save::Start(_)) => self.unlogged.insert(now, request),
            Write::Neighbours(_)
            | Write::Rates(_)
            | Write::Released(_)
            | Write::GivenPosition
            | Write::Unproven(_)
            | Write::Entered(_)
            | Write::Skips(_)
            | Write::Bulletins(_) => self.finishing.insert(self.threads[thread].max(now), request),
        }
    }

    /// When a thread will have read or written so many bytes.
    fn transfer(&mut self, now: Time, thread: usize, bytes: usize) -> Time {
        let (time, cpu) = costs::transfer(bytes);
        self.cpu += cpu;
        self.threads[thread] = self.threads[thread].max(now) + time;
        self.threads[thread]
    }

    /// When the log's next sync begins.
    fn next_batch(&self) -> Option<Time> {
        Some(self.unlogged.first()?.max(self.log_free_at))
    }

    /// Begins each sync of the log that is due by `now`.
    fn commit(&mut self, now: Time) {
        while let Some(begins) = self.next_batch().filter(|&begins| begins <= now) {
            self.log_free_at = begins + self.sync;
            while let Some(request) = self.unlogged.pop_until(begins) {
                self.finishing.insert(self.log_free_at, request);
            }
        }
    }

    /// When the next request will have been carried out.
    pub fn due(&self) -> Time {
        let logged = self.next_batch().map(|begins| begins + self.sync);
        logged.into_iter().chain(self.finishing.first()).min().unwrap_or(Time::MAX)
    }

    pub fn take_finished(&mut self, now: Time) -> Option<Request> {
        self.commit(now);
        self.finishing.pop_until(now)
    }

    /// The requests that take effect although the process ends now and never hears of it.
    ///
    /// Records that are written but not yet synced outlive a kill. How many of them outlive a loss
    /// of power is luck.
    pub fn interrupt(mut self, now: Time, ending: Ending, rng: &mut impl Rng) -> Vec<Request> {
        self.commit(now);
        let written = self.finishing.0.into_iter().take_while(|(done, _)| match ending {
            Ending::PowerLoss if *done > now => *done - self.sync <= now && rng.random(),
            _ => *done - self.sync <= now,
        });
        let notes = self.unlogged.0.into_iter().filter(|(_, request)| {
            ending == Ending::Clean && matches!(request, Request::Write(_, Write::Note(_)))
        });
        written.chain(notes).map(|(_, request)| request).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;
    use rhizome_node::sans_io::{Note, Priority};

    use super::*;

    fn gap() -> Request {
        Request::Write(Priority::Live, Write::Note(Note::Prune { height: 1, last_block: 1 }))
    }

    #[test]
    fn records_that_come_during_a_sync_share_the_next() {
        let mut disk = Disk::new(Duration::ZERO);
        for quarter in 0..4 {
            disk.submit(Time::ZERO + SYNC * quarter / 4, gap(), &Store::new(0));
        }
        for (syncs, records) in [(1, 1), (2, 3)] {
            let due = disk.due();
            assert_eq!(due, Time::ZERO + SYNC * syncs);
            assert_eq!(std::iter::from_fn(|| disk.take_finished(due)).count(), records);
        }
    }

    /// In how many of 100 tries a record survives an ending, so long after it was handed in.
    fn survivals(ending: Ending, after: Duration) -> usize {
        let mut rng = StdRng::seed_from_u64(1);
        let survives = |_| {
            let mut disk = Disk::new(Duration::ZERO);
            // The record waits behind another, so that it is written only after one sync.
            disk.log_free_at = Time::ZERO + SYNC;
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
