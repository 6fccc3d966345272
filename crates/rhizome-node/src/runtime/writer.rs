//! A thread that writes to the store, and the packet thread's end of its queue.
//!
//! A node has two: one for live blocks and one for catch-up, so that a live block's sync never
//! stands in line behind old blocks.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use rhizome_mesh::{CutOff, Pruned};
use tokio::sync::oneshot;
use tracing::{error, info, warn};

use super::queue::Queue;
use super::{Message, Shared};
use crate::store::{Header, Store};

/// Beyond this many waiting bytes the disk is too slow, and blocks are refused until it catches up.
const MAX_WAITING_BYTES: usize = 96 << 20;
/// Writing ahead only saves time, so it gives way much sooner.
const MAX_WAITING_BYTES_FOR_AHEAD: usize = 32 << 20;
const MAX_UNRECORDED_NOTES: usize = 4096;
const RETRY_NOTES_EVERY: Duration = Duration::from_secs(1);

pub enum Write {
    Ahead { height: u64, chunks: Vec<(usize, Bytes)> },
    Discard { height: u64 },
    Sign { header: Header, bytes: Bytes },
    Deliver { header: Header, chunks: Vec<Bytes>, manifests: Vec<Bytes> },
    Note(Note),
    Lift { key: [u8; 32], reply: oneshot::Sender<io::Result<()>> },
    Evidence { height: u64, first: Bytes, second: Bytes },
    Neighbours(Vec<[u8; 32]>),
}

/// What the mesh says only once, so that it is retried here until it is on disk.
pub enum Note {
    Gap { from: u64, to: u64 },
    Skipped { from: u64, to: u64 },
    Prune(Pruned),
    CutOff(CutOff),
}

#[derive(Default)]
pub struct Writer {
    queue: Queue<Write>,
    waiting_bytes: AtomicUsize,
    busy_since: Mutex<Option<Instant>>,
}

impl Write {
    /// Roughly the memory that it holds on to while it waits.
    fn weight(&self) -> usize {
        4096 + match self {
            Self::Ahead { chunks, .. } => chunks.iter().map(|(_, chunk)| chunk.len()).sum(),
            Self::Sign { header, .. } | Self::Deliver { header, .. } => header.size,
            _ => 0,
        }
    }
}

impl Writer {
    /// Queues `write`, or drops it if too much is waiting. A dropped block is answered as a failure.
    pub fn push(&self, shared: &Shared, write: Write) {
        let limit = match write {
            Write::Ahead { .. } => MAX_WAITING_BYTES_FOR_AHEAD,
            Write::Note(_) => MAX_WAITING_BYTES * 2,
            _ => MAX_WAITING_BYTES,
        };
        if self.waiting_bytes.load(Ordering::Relaxed) < limit {
            self.waiting_bytes.fetch_add(write.weight(), Ordering::Relaxed);
            return self.queue.push(write);
        }
        let too_slow = io::Error::other("the disk is too slow to keep up");
        match write {
            Write::Sign { header, .. } => report_signed(shared, &header, Err(too_slow)),
            Write::Deliver { header, .. } => report_stored(shared, &header, Err(too_slow)),
            Write::Lift { reply, .. } => drop(reply.send(Err(too_slow))),
            _ => {}
        }
    }

    /// Blocks that are still waiting are dropped: nobody was told of them, and they can be had again.
    pub fn close(&self) {
        self.queue.close(|write| matches!(write, Write::Note(_) | Write::Evidence { .. }));
    }

    pub fn waiting_bytes(&self) -> usize {
        self.waiting_bytes.load(Ordering::Relaxed)
    }

    /// How long the thread has been at its present write.
    pub fn busy_for(&self) -> Duration {
        self.busy_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    pub fn run(&self, shared: &Shared) {
        let mut notes = VecDeque::new();
        while let Ok(write) = self.queue.pop((!notes.is_empty()).then_some(RETRY_NOTES_EVERY)) {
            *self.busy_since.lock() = Some(Instant::now());
            if let Some(write) = write {
                let weight = write.weight();
                self.write(shared, write, &mut notes);
                self.waiting_bytes.fetch_sub(weight, Ordering::Relaxed);
            }
            if let Err(error) = record(&shared.store, &mut notes) {
                error!(%error, waiting = notes.len(), "cannot record a gap, a pruning or a cut-off");
            }
            *self.busy_since.lock() = None;
        }
    }

    fn write(&self, shared: &Shared, write: Write, notes: &mut VecDeque<Note>) {
        let store = &shared.store;
        match write {
            // A sync now leaves less for the final one, but it must not hold up what is waiting.
            Write::Ahead { height, chunks } => {
                store.write_ahead(height, &chunks, || self.queue.is_empty())
            }
            Write::Discard { height } => store.discard(height),
            Write::Sign { header, bytes } => {
                report_signed(shared, &header, store.sign(&header, &bytes));
                tidy(store);
            }
            Write::Deliver { header, chunks, manifests } => {
                let began = Instant::now();
                let result = store.deliver(&header, &chunks, &manifests);
                if result.is_ok() {
                    info!(height = header.height, size = header.size, took = ?began.elapsed(), "stored a block");
                }
                report_stored(shared, &header, result);
                tidy(store);
            }
            Write::Note(note) => notes.extend((notes.len() < MAX_UNRECORDED_NOTES).then_some(note)),
            Write::Lift { key, reply } => {
                let result = record(store, notes).and_then(|()| store.lift_cut_off(key));
                if result.is_ok() {
                    info!(key = hex::encode(key), "lifted a cut-off");
                    shared.packets.send(Message::Lifted { key });
                }
                let _ = reply.send(result);
                tidy(store);
            }
            Write::Evidence { height, first, second } => {
                if let Err(error) = store.keep_evidence(height, &first, &second) {
                    error!(height, %error, "cannot keep the evidence against a producer");
                }
            }
            // Without the hint a restart only takes a little longer to find neighbours.
            Write::Neighbours(keys) => drop(store.remember_neighbours(&keys)),
        }
    }
}

fn record(store: &Store, notes: &mut VecDeque<Note>) -> io::Result<()> {
    while let Some(note) = notes.front() {
        match note {
            Note::Gap { from, to } => store.record_gap(*from, *to)?,
            Note::Skipped { from, to } => store.record_skipped(*from, *to)?,
            Note::Prune(pruned) => store.prune(*pruned)?,
            Note::CutOff(cut_off) => store.record_cut_off(cut_off)?,
        }
        notes.pop_front();
        tidy(store);
    }
    Ok(())
}

fn tidy(store: &Store) {
    if let Err(error) = store.tidy() {
        warn!(%error, "cannot sync or compact the log");
    }
}

fn report_signed(shared: &Shared, header: &Header, result: io::Result<()>) {
    note_health(shared, header, result.as_ref().err());
    shared.packets.send(Message::Saved { height: header.height, result });
}

fn report_stored(shared: &Shared, header: &Header, result: io::Result<()>) {
    note_health(shared, header, result.as_ref().err());

    shared.packets.send(Message::Stored { height: header.height, stored: result.is_ok() });
}

fn note_health(shared: &Shared, header: &Header, error: Option<&io::Error>) {
    if let Some(error) = error {
        error!(height = header.height, %error, "cannot store a block");
    }
    // A refusal to replace one block with another says nothing about the disk.
    if error.is_none_or(|error| error.kind() != io::ErrorKind::AlreadyExists) {
        *shared.disk_error.lock() = error.map(io::Error::to_string);
    }
}
