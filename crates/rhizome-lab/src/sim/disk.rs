//! How long a node's reads and writes take, and which of them survive when it is cut short.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::{Rng, RngExt};
use rhizome_link::Time;
use rhizome_mesh::Event;

use super::costs::{self, SYNC};
use super::store::Store;
use crate::plan::Ending;

/// Decoded chunks are written, and synced, in batches of this size.
const WRITE_AHEAD_BYTES: usize = 1 << 20;

/// A real node has a thread for each of these.
#[derive(Clone, Copy)]
enum Lane {
    Live,
    CatchUp,
    Reads,
}

/// The work that a running node has given its disk.
#[derive(Default)]
pub(super) struct Disk {
    lanes: [Queue; 3],
    /// For each block that is arriving, how far into it the mesh has decoded and the disk written.
    drafts: BTreeMap<u64, Draft>,
    /// How long a sync takes.
    sync: Duration,
    pub cpu: Duration,
}

#[derive(Default)]
struct Queue {
    free_at: Time,
    /// Each event with the time when it will have been carried out.
    waiting: VecDeque<(Time, Event)>,
}

#[derive(Default)]
struct Draft {
    chunks: usize,
    written_bytes: usize,
}

impl Disk {
    /// A disk whose syncs take this much longer than a good one's.
    pub fn new(sync_delay: Duration) -> Self {
        Self { sync: SYNC + sync_delay, ..Self::default() }
    }

    /// A producer writes a block while it is still being hashed and signed.
    pub fn write_ahead(&mut self, now: Time, height: u64, bytes: usize) {
        self.drafts.entry(height).or_default().written_bytes += bytes;
        self.occupy(now, Lane::Live, bytes, 1);
    }

    /// Queues what the mesh asked for. A full chunk stands for `chunk_bytes`.
    pub fn submit(&mut self, now: Time, event: Event, chunk_bytes: usize, store: &Store) {
        let lane_for = |live: bool| if live { Lane::Live } else { Lane::CatchUp };
        let (lane, bytes, syncs) = match &event {
            &Event::Chunk { height, live, .. } => {
                let draft = self.drafts.entry(height).or_default();
                draft.chunks += 1;
                let batch = (draft.chunks * chunk_bytes).saturating_sub(draft.written_bytes);
                if batch >= WRITE_AHEAD_BYTES {
                    draft.written_bytes += batch;
                    self.occupy(now, lane_for(live), batch, 1);
                }
                return;
            }
            Event::Discard { height } => {
                self.drafts.remove(height);
                return;
            }
            // The bytes are synced first, and then the record.
            Event::Signed { .. } => (Lane::Live, 0, 2),
            Event::Complete { block, live } => {
                let draft = self.drafts.remove(&block.header.height()).unwrap_or_default();
                (lane_for(*live), block.header.block_len().saturating_sub(draft.written_bytes), 2)
            }
            &Event::Load { height } => (Lane::Reads, store.block_len(height), 0),
            Event::Gap { .. } | Event::Skipped { .. } | Event::Prune(_) | Event::CutOff(_) => {
                (Lane::Live, 0, 1)
            }
            Event::Evidence { .. } => (Lane::CatchUp, 0, 1),
            Event::Neighbours(_) => (Lane::CatchUp, 0, 0),
        };
        let done = self.occupy(now, lane, bytes, syncs);
        self.lanes[lane as usize].waiting.push_back((done, event));
    }

    fn occupy(&mut self, now: Time, lane: Lane, bytes: usize, syncs: u32) -> Time {
        let (time, cpu) = costs::transfer(bytes);
        self.cpu += cpu;
        let queue = &mut self.lanes[lane as usize];
        queue.free_at = queue.free_at.max(now) + time + self.sync * syncs;
        queue.free_at
    }

    /// When the next event will have been carried out.
    pub fn due(&self) -> Time {
        let fronts = self.lanes.iter().filter_map(|queue| queue.waiting.front());
        fronts.map(|(done, _)| *done).min().unwrap_or(Time::MAX)
    }

    pub fn take_finished(&mut self, now: Time) -> Option<Event> {
        let mut queues = self.lanes.iter_mut();
        queues
            .find_map(|queue| queue.waiting.pop_front_if(|(done, _)| *done <= now))
            .map(|(_, e)| e)
    }

    /// The events that take effect although the process ends now and never hears of it.
    ///
    /// A record that is written but not yet synced outlives a kill. Whether it outlives a loss of
    /// power is luck.
    pub fn interrupt(self, now: Time, ending: Ending, rng: &mut impl Rng) -> Vec<Event> {
        let waiting = self.lanes.into_iter().flat_map(|queue| queue.waiting);
        let survivors = waiting.filter(|(done, event)| match ending {
            Ending::Clean
                if matches!(
                    event,
                    Event::Gap { .. } | Event::Skipped { .. } | Event::Prune(_) | Event::CutOff(_)
                ) =>
            {
                true
            }
            Ending::PowerLoss if *done > now => *done - self.sync <= now && rng.random(),
            _ => *done - self.sync <= now,
        });
        survivors.map(|(_, event)| event).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// In how many of 100 tries a record survives an ending, so long after it was handed in.
    fn survivals(ending: Ending, after: Duration) -> usize {
        let mut rng = StdRng::seed_from_u64(1);
        let survives = |_| {
            let mut disk = Disk::new(Duration::ZERO);
            // The record waits behind another, so that it is written only after one sync.
            disk.write_ahead(Time::ZERO, 1, 0);
            disk.submit(Time::ZERO, Event::Gap { from: 1, to: 1 }, 0, &Store::new(0));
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
