//! A running node's log. One thread of its own writes it, so a reader that stalls holds up no other.
//!
//! Invariant: a line is written whole or counted as dropped, unless the process ends first.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{panic, thread};

use rhizome_node::prometheus_client::metrics::counter::Counter;
use rhizome_node::prometheus_client::registry::Registry;
use tracing::level_filters::LevelFilter;
use tracing::warn;

/// Some ten thousand lines. Beyond this, new lines are dropped.
const MAX_WAITING_BYTES: usize = 1 << 20;
/// How long a process that is ending waits for the log's reader.
const FLUSH_PATIENCE: Duration = Duration::from_secs(2);

pub struct Log {
    queue: mpsc::Sender<Message>,
    waiting_bytes: AtomicUsize,
    dropped: Counter,
}

enum Message {
    Line(Vec<u8>),
    Flush(mpsc::Sender<()>),
}

impl Log {
    /// Sends all events and panics to standard error.
    pub fn start(level: LevelFilter, is_json: bool) -> io::Result<Arc<Self>> {
        let (queue, messages) = mpsc::channel();
        let log = Arc::new(Self { queue, waiting_bytes: 0.into(), dropped: Counter::default() });
        let writer = Arc::clone(&log);
        thread::Builder::new().name("log".into()).spawn(move || writer.run(messages))?;
        let events = tracing_subscriber::fmt()
            .with_max_level(level)
            .with_target(false)
            .with_writer(Arc::clone(&log))
            .with_ansi(io::stderr().is_terminal())
            // Those would go to standard error at once.
            .log_internal_errors(false);
        if is_json {
            events.json().init()
        } else {
            events.init()
        }
        let panics = Arc::clone(&log);
        panic::set_hook(Box::new(move |panic| {
            let (thread, trace) = (thread::current(), std::backtrace::Backtrace::capture());
            panics.push(
                format!("thread '{}' {panic}\n{trace}\n", thread.name().unwrap_or("?")).into(),
            );
        }));
        Ok(log)
    }

    /// Never waits.
    pub fn push(&self, line: Vec<u8>) {
        if self.waiting_bytes.load(Ordering::Relaxed) < MAX_WAITING_BYTES {
            self.waiting_bytes.fetch_add(line.len(), Ordering::Relaxed);
            // The writer never ends.
            let _ = self.queue.send(Message::Line(line));
        } else {
            self.dropped.inc();
        }
    }

    /// Waits a short while for the lines so far to be written.
    pub fn drain(&self) {
        let (done, flushed) = mpsc::channel();
        let _ = self.queue.send(Message::Flush(done));
        let _ = flushed.recv_timeout(FLUSH_PATIENCE);
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        let help = "Log lines that were lost, because their reader had stalled or a write failed";
        registry.register("rhizome_log_lines_dropped", help, self.dropped.clone());
    }

    fn run(&self, messages: mpsc::Receiver<Message>) {
        let mut reported = 0;
        for message in messages {
            let line = match message {
                Message::Line(line) => line,
                Message::Flush(done) => {
                    let _ = done.send(());
                    continue;
                }
            };
            let written = io::stderr().write_all(&line);
            let waiting = self.waiting_bytes.fetch_sub(line.len(), Ordering::Relaxed) - line.len();
            let dropped = self.dropped.get();
            if written.is_err() {
                self.dropped.inc();
            } else if dropped > reported && waiting < MAX_WAITING_BYTES / 2 {
                warn!(lines = dropped - reported, "dropped lines of this log");
                reported = dropped;
            }
        }
    }
}

/// The subscriber writes each event with one call.
impl Write for &Log {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.push(line.to_vec());
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
