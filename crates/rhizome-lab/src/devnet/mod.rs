//! Plays a plan with real processes on this machine: each node on its own loopback address, with a
//! real socket and a real disk, behind the [shaper](crate::shaper), and watched by the
//! [recorder](crate::recorder). Linux only.
//!
//! Without root, nothing can make a disk forget what was written to it, so a power loss is a kill
//! here.

mod disk;
mod machine;
mod process;
mod progress;
mod slow_disk;
mod workspace;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, UNIX_EPOCH};

use rhizome_node::TokenFile;
use rhizome_node::{Layout, LayoutError};
use rhizome_trace::Trace;

use self::machine::Machine;
pub use self::machine::comfortable_size;
use self::process::Process;
pub use self::process::tether;
use self::progress::Progress;
pub use self::slow_disk::SlowSyncs;
use self::workspace::Workspace;
use crate::check::{self, LoadError};
use crate::network::Tally;
use crate::plan::{Action, Ending, NodeId, NodePlan, Plan, Role, Step};
use crate::record::{Fact, Record, Setting};
use crate::recorder::{Api, Clock, Recorder};
use crate::shaper::{Addresses, Shaper};

/// How often the driver looks for a Ctrl-C, a crashed node or the end of the run.
const HEARTBEAT: Duration = Duration::from_millis(100);
/// How long the counters run on after the last delivery, so that pieces still in flight are
/// counted.
const AFTERMATH: Duration = Duration::from_secs(1);

/// Why a devnet could not be run to its end.
#[derive(Debug, thiserror::Error)]
pub enum DevnetError {
    /// The machine refused something.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The plan does not make a valid network.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// A lab peer's testimony is unreadable.
    #[error(transparent)]
    Testimony(#[from] LoadError),
    /// The nodes' blocks would not fit.
    #[error("the blocks need {needed_mib} MiB under {}, where {free_mib} MiB are free", directory.display())]
    #[expect(missing_docs, reason = "the message explains the fields")]
    NoRoom { directory: PathBuf, needed_mib: u64, free_mib: u64 },
    /// A node ended before the first block.
    #[error("{0}")]
    DidNotStart(String),
    /// A lab peer's process cannot tell which node a stranger is, and so cannot testify.
    #[error("only `rhizome sim` plays hostile nodes or observers together with `open_followers`")]
    OpenFollowers,
    /// The user asked for a stop.
    #[error("interrupted")]
    Interrupted,
}

/// A running devnet. Dropping it ends every process and removes every file that it made.
pub struct Devnet<'a> {
    plan: &'a Plan,
    clock: Clock,
    start: Instant,
    addresses: Vec<Addresses>,
    // In the order in which they must go.
    nodes: Vec<Process>,
    shaper: Shaper,
    _workspace: Workspace,
}

/// What a node has used since the start.
struct Totals {
    sent: Tally,
    received: Tally,
    cpu: Duration,
}

impl<'a> Devnet<'a> {
    /// Lays the network out in a new directory under `parent` and starts it. `program` is the
    /// `rhizome` binary. The nodes die with the calling thread.
    pub fn start(plan: &'a Plan, program: &Path, parent: &Path) -> Result<Self, DevnetError> {
        if plan.nodes.iter().any(|node| node.open_followers.is_some())
            && plan.nodes.iter().any(|node| node.role != crate::plan::Role::Honest)
        {
            return Err(DevnetError::OpenFollowers);
        }
        let workspace = Workspace::new(plan, parent)?;
        let addresses = fresh_addresses(plan);
        let mut layout = Layout::new(addresses.iter().map(|node| node.roster), plan.producers);
        layout.mtu = plan.mtu;
        layout.max_block_size = layout.max_block_size.max(plan.max_block_size());
        layout.schedule = plan.schedule();
        layout.positions = Some(plan.positions());
        layout.finality = plan.finality;
        layout.horizon = plan.position.horizon;
        layout.clock = plan.position.clock(&plan.blocks, UNIX_EPOCH.elapsed().unwrap_or_default());
        for ((node, planned), addresses) in layout.nodes.iter_mut().zip(&plan.nodes).zip(&addresses)
        {
            (node.standing, node.stake) = (planned.standing, planned.stake);
            node.settings.listen = Some(addresses.listen);
            node.settings.uplink_mbit = planned.told.map(|caps| caps.uplink_mbit);
            node.settings.downlink_mbit = planned.told.map(|caps| caps.downlink_mbit);
            node.settings.retain_blocks = Some(plan.retain_blocks);
            node.settings.retain_seconds = Some(plan.retain_seconds);
        }
        for (node, planned) in plan.nodes.iter().enumerate() {
            let contact = planned.first_contact.map(|id| layout.nodes[id as usize].address.clone());
            layout.nodes[node].settings.bootstrap = contact.map(|address| vec![address]);
            layout.nodes[node].settings.open_followers = planned.open_followers;
            planned.upstreams.iter().for_each(|&upstream| layout.pin(node, upstream as usize));
        }
        let laid_out = layout.write(workspace.path())?.into_iter().zip(&plan.nodes);
        let mut nodes: Vec<_> =
            laid_out.map(|(files, node)| Process::new(program, files, node, plan.seed)).collect();

        let (clock, start) = (Clock::start(), Instant::now());
        let shaper = Shaper::start(plan, &addresses, start)?;
        nodes.iter_mut().try_for_each(Process::start)?;
        Ok(Self { plan, clock, start, addresses, nodes, shaper, _workspace: workspace })
    }

    /// Where each node's HTTP API is.
    pub fn apis(&self) -> impl Iterator<Item = SocketAddr> {
        self.nodes.iter().map(|node| node.files.api)
    }

    /// Copies each node's log to `directory/node-I.log`.
    pub fn save_logs(&self, directory: &Path) -> io::Result<()> {
        std::fs::create_dir_all(directory)?;
        for (index, node) in self.nodes.iter().enumerate() {
            std::fs::copy(node.log(), directory.join(format!("node-{index}.log")))?;
        }
        Ok(())
    }

    /// What the flight recorder of each running honest node holds.
    pub fn traces(&self) -> Vec<Trace> {
        let api = |node: NodeId| Api::new(self.nodes[node as usize].files.api, None);
        self.clients_nodes().filter_map(|node| api(node).trace()).collect()
    }

    /// Plays the plan to its end, says how it is going line by line, and gives the records. The
    /// nodes run on.
    pub fn play(
        &mut self,
        interrupted: &AtomicBool,
        say: &dyn Fn(&str),
    ) -> Result<Vec<Record>, DevnetError> {
        let plan = self.plan;
        let recorder = self.recorder();
        let mut records = plan.records(Setting::OneMachine, true, self.clock.micros(self.start));
        if plan.nodes.iter().flat_map(NodePlan::all_cores).any(|cores| cores.count.fract() != 0.0) {
            let text = "on one machine nodes get whole cores, so theirs were rounded up".into();
            recorder.note(Fact::Warning { text });
        }
        if !plan.machines.is_empty() {
            let text =
                "only the simulator has the scenario's `machines`, so they were left out".into();
            recorder.note(Fact::Warning { text });
        }
        let mut progress = Progress::new(plan, say);
        let mut measuring: Option<(Machine, Vec<Totals>)> = None;
        let mut steps = plan.steps.iter().peekable();
        let (mut end, mut next_beat) = (plan.end, Duration::ZERO);

        while let now = self.start.elapsed()
            && now < end
        {
            while let Some(step) = steps.next_if(|step| step.at <= now) {
                progress.step(step);
                self.take(step, &recorder)?;
            }
            if now >= next_beat {
                next_beat = now + HEARTBEAT;
                if interrupted.load(Ordering::Relaxed) {
                    return Err(DevnetError::Interrupted);
                }
                self.look_for_crashes(&recorder, measuring.is_some())?;
                self.nodes.iter_mut().try_for_each(|node| node.confine(now))?;
                if let Some((machine, _)) = &mut measuring {
                    machine.sample();
                } else if now + 2 * HEARTBEAT >= plan.blocks[0].at {
                    self.shaper.take_lateness();
                    measuring = Some((
                        Machine::watch(),
                        plan.ids().map(|node| self.totals(node)).collect(),
                    ));
                }
                progress.tick(now);
                let is_settled =
                    |node| progress.has_everything(node) && !recorder.is_fetching(node);
                if now > plan.quiet
                    && !recorder.is_publishing()
                    && self.clients_nodes().all(is_settled)
                {
                    end = end.min(now + AFTERMATH);
                }
            }
            let wake = steps.peek().map_or(next_beat, |step| step.at.min(next_beat));
            if let Some(record) = recorder.next(wake.saturating_sub(self.start.elapsed())) {
                progress.see(&record);
                records.push(record);
            }
        }

        if let Some((machine, baseline)) = measuring {
            self.note_totals(&recorder, machine, &baseline, say);
        }
        recorder.note_votes(plan);
        let is_running = |node: NodeId| self.nodes[node as usize].is_running();
        records.extend(recorder.finish(is_running));
        records.push(Record { at_us: self.clock.micros(Instant::now()), fact: Fact::Ended });
        records.extend(recorder.read_back(is_running));
        for testimony in self.nodes.iter().map(Process::testimony).filter(|path| path.exists()) {
            records.extend(check::load_file(&testimony)?);
        }
        Ok(records)
    }

    fn recorder(&self) -> Recorder {
        let mut recorder = Recorder::new(self.clock, self.nodes.iter().map(|node| node.files.key));
        for node in self.clients_nodes() {
            let files = &self.nodes[node as usize].files;
            let api =
                Api::new(files.api, None).with_own_token(TokenFile::in_data_dir(&files.data_dir));
            let blocks: Vec<_> =
                self.plan.blocks.iter().copied().filter(|block| block.producer == node).collect();
            if !blocks.is_empty() {
                recorder.publish(
                    api.clone().with_build(self.plan.build).with_finality(self.plan.finality),
                    blocks,
                    self.plan.seed,
                    self.start,
                );
            }
            if self.plan.position.source.is_client() && self.plan.node(node).is_told_position {
                let (plan, blocks, start) =
                    (self.plan.position, self.plan.blocks.clone(), self.start);
                recorder
                    .give_position(api.clone(), move || plan.told(&blocks, node, start.elapsed()));
            }
            if self.plan.leaders_ahead.is_some() {
                let (plan, start) = (self.plan.clone(), self.start);
                let named = move || plan.leaders_named(node, start.elapsed());
                recorder.give_leaders(api.clone(), &self.plan.blocks, named);
            }
            if let Some(votes) =
                self.plan.votes.as_ref().filter(|_| self.plan.node(node).is_voter())
            {
                recorder.vote(node, &api, votes, self.start);
            }
            recorder.follow(node, api, self.plan.node(node).disputes);
        }
        recorder
    }

    /// The running nodes that serve clients. Lab peers keep their own records.
    fn clients_nodes(&self) -> impl Iterator<Item = NodeId> {
        self.plan.ids().filter(|&node| {
            self.plan.node(node).role == Role::Honest && self.nodes[node as usize].is_running()
        })
    }

    fn totals(&self, node: NodeId) -> Totals {
        let (sent, received) = self.shaper.traffic(node);
        Totals { sent, received, cpu: self.nodes[node as usize].usage().cpu }
    }

    /// Records what each node has used since the `baseline`, and whether the machine could afford
    /// it.
    fn note_totals(
        &self,
        recorder: &Recorder,
        machine: Machine,
        baseline: &[Totals],
        say: &dyn Fn(&str),
    ) {
        let mut nodes_cpu = Duration::ZERO;
        for ((node, process), before) in self.plan.ids().zip(&self.nodes).zip(baseline) {
            let now = self.totals(node);
            let cpu = now.cpu.saturating_sub(before.cpu);
            nodes_cpu += cpu;
            recorder.note(Fact::Traffic {
                node,
                sent_bytes: now.sent.bytes - before.sent.bytes,
                received_bytes: now.received.bytes - before.received.bytes,
            });
            recorder.note(Fact::Datagrams {
                node,
                sent: now.sent.packets - before.sent.packets,
                received: now.received.packets - before.received.packets,
            });
            recorder.note(Fact::Usage {
                node,
                cpu_ms: cpu.as_secs_f64() * 1e3,
                rss_mib: Some(process.usage().peak_rss_mib),
                disk_mib: Some(disk::size_mib(&process.files.data_dir)),
            });
        }
        self.shaper.queue_facts().into_iter().for_each(|fact| recorder.note(fact));
        let (summary, warnings) =
            machine.verdict(self.plan, &self.shaper, &self.addresses, nodes_cpu);
        say(&summary);
        warnings.into_iter().for_each(|text| recorder.note(Fact::Warning { text }));
    }

    fn take(&mut self, &Step { node, action, .. }: &Step, recorder: &Recorder) -> io::Result<()> {
        let process = &mut self.nodes[node as usize];
        match action {
            Action::Stop(ending) => {
                if ending == Ending::PowerLoss {
                    let text =
                        "on one machine a power loss is only a kill: unsynced writes survive it"
                            .into();
                    recorder.note(Fact::Warning { text });
                }
                recorder.note(Fact::Stopped { node, ending });
                process.stop(ending == Ending::Clean)
            }
            Action::Start(disk) => {
                process.reap();
                disk::prepare(&process.files.data_dir, disk)?;
                recorder.note(Fact::Started { node, disk });
                process.start()
            }
            Action::Pause => {
                recorder.note(Fact::Paused { node });
                process.pause()
            }
            Action::Resume => {
                recorder.note(Fact::Resumed { node });
                process.resume()
            }
            Action::SaveDisk => disk::save(&process.files.data_dir),
        }
    }

    /// A node that ends by itself is no fault of the plan's: it stays owed its blocks.
    fn look_for_crashes(
        &mut self,
        recorder: &Recorder,
        has_begun: bool,
    ) -> Result<(), DevnetError> {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let Some(how) = node.crash()? else { continue };
            let text = format!("node {index} ended by itself ({how})");
            if !has_begun {
                return Err(DevnetError::DidNotStart(text));
            }
            recorder.note(Fact::Warning { text });
        }
        Ok(())
    }
}

/// An IP address for each node, in a random corner of the loopback range so that devnets can run
/// side by side. The ports are below those that the kernel hands out.
fn fresh_addresses(plan: &Plan) -> Vec<Addresses> {
    let (corner, port) = (rand::random_range(1..255), rand::random_range(10_000..30_000));
    let addresses = |node: NodeId| {
        let ip = Ipv4Addr::new(127, corner, (node / 250) as u8, (node % 250) as u8 + 1);
        Addresses { roster: (ip, port).into(), listen: (ip, port + 1).into() }
    };
    plan.ids().map(addresses).collect()
}
