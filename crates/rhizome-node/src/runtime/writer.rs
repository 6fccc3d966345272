//! A thread that writes to the store, and the packet thread's end of its queue.
//!
//! A node has two: one for live blocks and one for catch-up, so that a live block's sync never
//! stands in line behind old blocks.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rhizome_mesh::{Block, SignedHeader};
use tokio::sync::oneshot;
use tracing::{error, info, warn};

use super::backlog::Backlog;
use super::queue::Queue;
use super::{Message, Shared};
use crate::sans_io::{Batch, Note, Write};
use crate::store::Store;

/// Beyond this many waiting bytes the disk is too slow, and blocks are refused until it catches up.
const MAX_WAITING_BYTES: usize = 96 << 20;
/// Writing ahead only saves time, so it gives way much sooner.
const MAX_WAITING_BYTES_FOR_AHEAD: usize = 32 << 20;
const RETRY_NOTES_EVERY: Duration = Duration::from_secs(1);

/// What a write counts as beside its bytes, so that the queue is bounded in length too.
const OVERHEAD_BYTES: usize = 4096;

type LiftReply = oneshot::Sender<io::Result<()>>;

#[expect(clippy::large_enum_variant, reason = "nearly all tasks are writes")]
enum Task {
    Write(Write),
    Lift { key: [u8; 32], reply: LiftReply },
}

#[derive(Default)]
pub struct Writer {
    /// `None` only wakes the thread, which looks at the backlog after every item.
    queue: Queue<Option<Task>>,
    backlog: Mutex<Backlog>,
    waiting_bytes: AtomicUsize,
    busy_since: Mutex<Option<Instant>>,
}

impl Task {
    /// Roughly the memory that it holds on to while it waits.
    fn weight(&self) -> usize {
        OVERHEAD_BYTES
            + match self {
                Self::Write(Write::Ahead(batch)) => batch.len,
                Self::Write(Write::Sign { header, .. } | Write::Deliver(Block { header, .. })) => {
                    header.block_len()
                }
                _ => 0,
            }
    }
}

impl Writer {
    /// Queues `write`. If too much is waiting, a block is refused as a failure; a note never is.
    pub fn push(&self, shared: &Shared, write: Write) {
        let limit = match write {
            Write::Note(note) => return self.push_note(note),
            Write::Ahead(_) => MAX_WAITING_BYTES_FOR_AHEAD,
            _ => MAX_WAITING_BYTES,
        };
        self.push_task(shared, Task::Write(write), limit);
    }

    /// Lifts a cut-off, after recording all that the mesh has reported so far.
    pub fn lift(&self, shared: &Shared, key: [u8; 32], reply: LiftReply) {
        self.push_task(shared, Task::Lift { key, reply }, MAX_WAITING_BYTES);
    }

    fn push_task(&self, shared: &Shared, task: Task, limit: usize) {
        if self.waiting_bytes.load(Ordering::Relaxed) < limit {
            self.waiting_bytes.fetch_add(task.weight(), Ordering::Relaxed);
            return self.queue.push(Some(task));
        }
        let too_slow = Err(io::Error::other("the disk is too slow to keep up"));
        match task {
            Task::Write(Write::Sign { header, .. }) => report_signed(shared, &header, too_slow),
            Task::Write(Write::Deliver(block)) => report_stored(shared, &block.header, too_slow),
            Task::Write(_) => {}
            Task::Lift { reply, .. } => drop(reply.send(too_slow)),
        }
    }

    fn push_note(&self, note: Note) {
        let mut backlog = self.backlog.lock();
        if backlog.is_empty() {
            self.queue.push(None);
        }
        backlog.push(note);
    }

    /// Blocks that are still waiting are dropped: nobody was told of them, and they can be had again.
    pub fn close(&self) {
        self.queue.close(Option::is_none);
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
        while let Ok(task) = self.queue.pop((!notes.is_empty()).then_some(RETRY_NOTES_EVERY)) {
            *self.busy_since.lock() = Some(Instant::now());
            if let Some(task) = task.flatten() {
                let weight = task.weight();
                match task {
                    Task::Write(write) => self.write(shared, write),
                    Task::Lift { key, reply } => {
                        drop(reply.send(self.record_lift(shared, key, &mut notes)))
                    }
                }
                self.waiting_bytes.fetch_sub(weight, Ordering::Relaxed);
            }
            if let Err(error) = self.record_backlog(&shared.store, &mut notes) {
                error!(%error, waiting = notes.len(), "cannot record a gap, a pruning or a cut-off");
            }
            *self.busy_since.lock() = None;
        }
    }

    /// `taken` is what an earlier call took from the backlog and failed to record.
    fn record_backlog(&self, store: &Store, taken: &mut VecDeque<Note>) -> io::Result<()> {
        record(store, taken)?;
        *taken = self.backlog.lock().take();
        record(store, taken)
    }

    fn record_lift(
        &self,
        shared: &Shared,
        key: [u8; 32],
        taken: &mut VecDeque<Note>,
    ) -> io::Result<()> {
        self.record_backlog(&shared.store, taken)?;
        shared.store.lift_cut_off(key)?;
        info!(key = hex::encode(key), "lifted a cut-off");
        shared.packets.send(Message::Lifted { key });
        tidy(&shared.store);
        Ok(())
    }

    fn write(&self, shared: &Shared, write: Write) {
        let store = &shared.store;
        match write {
            // A sync now leaves less for the final one, but it must not hold up what is waiting.
            Write::Ahead(Batch { height, chunks, .. }) => {
                store.write_ahead(height, &chunks, || self.queue.is_empty())
            }
            Write::Discard { height } => store.discard(height),
            Write::Sign { header, bytes } => {
                report_signed(shared, &header, store.sign(&(&header).into(), &bytes));
                tidy(store);
            }
            Write::Deliver(Block { header, chunks, manifests }) => {
                let began = Instant::now();
                let result = store.deliver(&(&header).into(), &chunks, &manifests);
                if result.is_ok() {
                    info!(height = header.height(), size = header.block_len(), took = ?began.elapsed(), "stored a block");
                }
                report_stored(shared, &header, result);
                tidy(store);
            }
            Write::Note(note) => self.push_note(note),
            // Without the hint a restart only takes a little longer to find neighbours.
            Write::Neighbours(keys) => drop(store.remember_neighbours(&keys)),
        }
    }
}

/// Records notes in order, and leaves in `notes` the one that fails and those after it.
fn record(store: &Store, notes: &mut VecDeque<Note>) -> io::Result<()> {
    while let Some(note) = notes.front() {
        match note {
            Note::Gap { from, to } => store.record_gap(*from, *to)?,
            Note::Skipped { from, to } => store.record_skipped(*from, *to)?,
            Note::Prune(pruned) => store.prune(*pruned)?,
            Note::CutOff(cut_off) => store.record_cut_off(cut_off)?,
            // It has a directory of its own, whose troubles must not hold up the log.
            Note::Evidence(evidence) => store.keep_evidence(evidence).unwrap_or_else(|error| {
                error!(evidence.height, %error, "cannot keep the evidence against a producer");
            }),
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

fn report_signed(shared: &Shared, header: &SignedHeader, result: io::Result<()>) {
    note_health(shared, header, result.as_ref().err());
    shared.packets.send(Message::Saved { height: header.height(), result });
}

fn report_stored(shared: &Shared, header: &SignedHeader, result: io::Result<()>) {
    note_health(shared, header, result.as_ref().err());

    shared.packets.send(Message::Stored { height: header.height(), stored: result.is_ok() });
}

fn note_health(shared: &Shared, header: &SignedHeader, error: Option<&io::Error>) {
    if let Some(error) = error {
        error!(height = header.height(), %error, "cannot store a block");
    }
    // A refusal to replace one block with another says nothing about the disk.
    if error.is_none_or(|error| error.kind() != io::ErrorKind::AlreadyExists) {
        *shared.disk_error.lock() = error.map(io::Error::to_string);
    }
}

#[cfg(test)]
mod tests {
    use rhizome_mesh::CutOff;

    use super::*;
    use crate::{Config, Layout, Node};

    #[tokio::test]
    async fn what_the_mesh_reports_while_the_disk_hangs_is_recorded_once_it_answers() {
        let dir = tempfile::tempdir().unwrap();
        let address = ([127, 123, rand::random(), 1], rand::random_range(20_000..30_000));
        let files = Layout::new([address.into()], 1).write(dir.path()).unwrap();
        let node = Node::start(Config::load(&files[0].config).unwrap()).unwrap();
        let shared = &node.0.shared;
        let report = |note| shared.live.push(shared, Write::Note(note));
        let cut_off = CutOff { key: [7; 32], reason: "bad piece".into(), bad_pieces: 1 };

        // The writer needs the ledger for its first write, so this stalls it as a hung disk would.
        let stall = shared.store.ledger();
        (1..=50_000).for_each(|height| report(Note::Gap { from: height, to: height }));
        report(Note::CutOff(cut_off.clone()));
        drop(stall);
        node.stop().await;

        let ledger = shared.store.ledger();
        assert_eq!(Vec::from_iter(ledger.cut_offs()), [&cut_off]);
        assert_eq!(ledger.unreported(1, 50_001), [(50_001, 50_001)]);
    }
}
