//! The flight recorder: a ring of encoded events, in chunks that a snapshot shares without copying.
//!
//! Invariant: beyond the ring, it keeps one name for each member that the node has met, and one
//! decision for each quantity and member. So a limit that was set hours ago still has its reason.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

use parking_lot::Mutex;
use rhizome_link::{PeerId, Time};

use crate::event::{Decision, Event, Quantity, Stage};
use crate::file::{Chunk, Member, Record, Trace};

/// The ring drops this many bytes at a time.
const CHUNK_BYTES: usize = 8 << 10;

/// A handle to one node's ring, which each component that records holds a clone of. The default
/// keeps next to nothing.
#[derive(Clone, Default)]
pub struct Recorder(Arc<Mutex<Ring>>);

#[derive(Default)]
struct Ring {
    capacity: usize,
    full: VecDeque<Chunk>,
    /// The chunk that is being filled, and the time that its first record counts from.
    open: Vec<u8>,
    open_from_us: u64,
    newest_us: u64,
    decisions: BTreeMap<(Quantity, Option<u32>), Record>,
    /// The node itself comes first.
    members: Vec<Member>,
}

impl Recorder {
    /// Keeps about the last `capacity` bytes of events.
    pub fn new(capacity: usize) -> Self {
        Recorder(Arc::new(Mutex::new(Ring { capacity, ..Ring::default() })))
    }

    /// Keeps no more than `capacity` bytes of events from now on.
    pub fn limit_to(&self, capacity: usize) {
        let mut ring = self.0.lock();
        ring.capacity = ring.capacity.min(capacity);
    }

    /// Names a member that events may mention. The first must be the node itself.
    pub fn introduce(&self, member: Member) {
        let members = &mut self.0.lock().members;
        match members.iter_mut().find(|known| known.id == member.id) {
            Some(known) => *known = member,
            None => members.push(member),
        }
    }

    /// Records an event, and logs it: decisions and stages at the level `debug`, the rest at `trace`.
    pub fn record(&self, now: Time, event: Event) {
        match event {
            Event::Decided { .. } | Event::Block { .. } => tracing::debug!("{event:?}"),
            _ => tracing::trace!("{event:?}"),
        }
        self.0.lock().push(now.as_nanos() / 1000, event);
    }

    /// Records an [`Event::Block`].
    pub fn stage(&self, now: Time, height: u64, stage: Stage) {
        self.record(now, Event::Block { height, stage });
    }

    /// Records an [`Event::Decided`].
    pub fn decide(&self, now: Time, quantity: Quantity, peer: Option<PeerId>, decision: Decision) {
        self.record(now, Event::Decided { quantity, peer: peer.map(|id| id.0), decision });
    }

    /// Records an [`Event::State`]. `None` stands for a limit that is not in force.
    pub fn state(&self, now: Time, peer: Option<PeerId>, values: &[(Quantity, Option<f32>)]) {
        let values = values.iter().filter_map(|&(quantity, value)| {
            let value = value?.round() as u32;
            match quantity {
                Quantity::UplinkLimit
                | Quantity::DownlinkLimit
                | Quantity::PathLimit
                | Quantity::Grant => Some((quantity, value.max(1))),
                _ => (value > 0).then_some((quantity, value)),
            }
        });
        self.record(now, Event::State { peer: peer.map(|id| id.0), values: values.collect() });
    }

    /// Copies what is kept. `zero_us` is the time of day at which the node's clock showed zero, in
    /// microseconds, by which several nodes' traces are lined up.
    pub fn snapshot(&self, zero_us: i64) -> Trace {
        let ring = self.0.lock();
        let open = Chunk { from_us: ring.open_from_us, bytes: ring.open.clone().into() };
        let chunks: Vec<_> = ring.full.iter().cloned().chain([open]).collect();
        let older = ring.decisions.values().filter(|record| record.at_us < chunks[0].from_us);
        let mut older: Vec<_> = older.cloned().collect();
        older.sort_by_key(|record| record.at_us);
        Trace { zero_us, members: ring.members.clone(), older, chunks }
    }
}

impl fmt::Debug for Recorder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Recorder")
    }
}

impl Ring {
    fn push(&mut self, at_us: u64, event: Event) {
        if self.newest_us == 0 && self.open.is_empty() {
            (self.open_from_us, self.newest_us) = (at_us, at_us);
        }
        let at_us = at_us.max(self.newest_us);
        let entry = (at_us - std::mem::replace(&mut self.newest_us, at_us), &event);
        self.open = postcard::to_extend(&entry, std::mem::take(&mut self.open))
            .expect("events are plain data");
        if let Event::Decided { quantity, peer, .. } = event {
            self.decisions.insert((quantity, peer), Record { at_us, event });
        }
        if self.open.len() >= CHUNK_BYTES {
            let from_us = std::mem::replace(&mut self.open_from_us, at_us);
            self.full.push_back(Chunk { from_us, bytes: self.open.to_vec().into() });
            self.open.clear();
            while self.full.len() * CHUNK_BYTES > self.capacity {
                self.full.pop_front();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_the_newest_events_within_its_bound_and_the_last_decision_for_ever() {
        let recorder = Recorder::new(64 << 10);
        for (at, to) in [(1, 100.0), (2, 50.0)] {
            let decision = Decision::new(300.0, to, "cut", &[("loss_pct", 40.0)]);
            recorder.decide(Time::from_nanos(at * 1000), Quantity::UplinkLimit, None, decision);
        }
        for height in 10..100_000 {
            recorder.stage(Time::from_nanos(height * 1000), height, Stage::Stored);
        }
        let trace = recorder.snapshot(0);
        assert!((64 << 10..73 << 10).contains(&trace.to_bytes().len()));

        let records: Vec<_> = trace.records().map(Result::unwrap).collect();
        assert!(
            matches!(&records[0].event, Event::Decided { decision, .. } if decision.to == 50.0)
        );
        let stored =
            |height| Record { at_us: height, event: Event::Block { height, stage: Stage::Stored } };
        let newest: Vec<_> = (records[1].at_us..100_000).map(stored).collect();
        assert!(records[1..] == newest && newest.len() > 10_000);
    }
}
