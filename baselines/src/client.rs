//! The application on each node, the same for every system: it publishes the plan's blocks, hashes
//! those that arrive, and tells the driver on standard output.

use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use rhizome_lab::plan::{BlockPlan, NodeId, Plan};
use rhizome_lab::record::{Fact, Hash, Outcome, Record};
use tokio::sync::mpsc;

use crate::chunks::{Assembler, Cut};

/// More messages than a run has, so that the application never holds up the system under test.
const INBOX: usize = 1 << 16;
/// The height of a block that goes out before the plan's and is not timed. It fills the system's
/// tables and heap, and lets TCP find its rate.
const REHEARSAL: u64 = 0;
const REHEARSAL_TAKES: Duration = Duration::from_secs(2);

/// One node's view of the run.
pub struct Client {
    pub plan: Plan,
    pub node: NodeId,
    zero_us: u64,
}

/// The application's two ends.
pub struct Channels {
    /// The messages of each block that this node produces, when it is due.
    pub to_publish: mpsc::Receiver<Vec<Vec<u8>>>,
    /// Takes the messages that arrive.
    pub arrived: mpsc::Sender<Vec<u8>>,
}

impl Client {
    pub fn new(plan: Plan, node: NodeId, zero_us: u64) -> Self {
        // The driver holds our standard input, so however it ends, no node or namespace is left.
        thread::spawn(|| {
            let _ = std::io::stdin().read_line(&mut String::new());
            std::process::exit(0);
        });
        Self { plan, node, zero_us }
    }

    /// How long it is until a time of the plan.
    pub fn until(&self, at: Duration) -> Duration {
        until(self.zero_us, at)
    }

    /// When the first message is sent.
    pub fn rehearsal_at(&self) -> Duration {
        self.plan.blocks[0].at.saturating_sub(REHEARSAL_TAKES)
    }

    /// Starts publishing and collecting, each on a thread of its own.
    pub fn start(&self, cut: Cut) -> Channels {
        let (node, seed, zero_us) = (self.node, self.plan.seed, self.zero_us);
        let mut blocks = self.plan.blocks.clone();
        let (height, at) = (REHEARSAL, self.rehearsal_at());
        blocks.insert(0, BlockPlan { height, at, ..blocks[0] });
        blocks.retain(|block| block.producer == node);
        let (due, to_publish) = mpsc::channel(1);
        spawn_or_die(move || {
            for block in blocks {
                let (height, bytes) = (block.height, block.bytes(seed));
                let (size, hash) = (bytes.len() as u64, Hash::of(&bytes));
                thread::sleep(until(zero_us, block.at));
                let outcome = Outcome::Accepted;
                if height != REHEARSAL {
                    tell(unix_us(), Fact::Published { node, height, size, hash, outcome })?;
                }
                due.blocking_send(cut.split(height, bytes)?)?;
            }
            Ok(())
        });

        let (arrived, mut inbox) = mpsc::channel::<Vec<u8>>(INBOX);
        spawn_or_die(move || {
            let (mut assembler, mut seq) = (Assembler::new(cut), 0);
            while let Some(message) = inbox.blocking_recv() {
                if let Some((height, block)) = assembler.add(&message)?
                    && height != REHEARSAL
                {
                    seq += 1;
                    // This hash checks the harness, and is no part of the system's time.
                    let (at_us, size, hash) = (unix_us(), block.len() as u64, Hash::of(&block));
                    tell(at_us, Fact::Delivered { node, seq, height, size, hash })?;
                }
            }
            Ok(())
        });
        Channels { to_publish, arrived }
    }
}

/// The records' clock, which all processes of a run share.
pub fn unix_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

/// How long it is until a time of the plan that began at `zero_us`.
pub fn until(zero_us: u64, at: Duration) -> Duration {
    (Duration::from_micros(zero_us) + at).saturating_sub(Duration::from_micros(unix_us()))
}

fn tell(at_us: u64, fact: Fact) -> Result<()> {
    println!("{}", serde_json::to_string(&Record { at_us, fact })?);
    Ok(())
}

/// A broken client must fail the run, or it would pass for a slow network.
pub fn spawn_or_die(work: impl FnOnce() -> Result<()> + Send + 'static) {
    thread::spawn(|| {
        if let Err(error) = work() {
            eprintln!("client failed: {error:#}");
            std::process::exit(2);
        }
    });
}
