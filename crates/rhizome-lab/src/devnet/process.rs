//! One node's process.
//!
//! An honest node is `rhizome run --config FILE`. A hostile or observing one is `rhizome peer
//! --config FILE --kind KIND [--target NODE] --records FILE`, and appends its testimony to that
//! file. Both are started through `rhizome tether`, so that they cannot outlive the devnet.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rhizome_node::LaidOutNode;
use rustix::process::{Pid, Signal, kill_process};

use crate::plan::{Cores, NodePlan, Role};

/// Nodes yield to the shaper, whose lateness would be charged to every packet. Without root the
/// shaper cannot be raised, but they can be lowered.
const NICENESS: i32 = 5;
/// How long a node that was asked to stop may take.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// How much of its log a crashed node is quoted with.
const LAST_LINES: usize = 3;

/// Becomes `program`, at low priority and bound to die with `parent`, however that ends. It keeps to
/// `cores` of the parent's, if any are named. Returns only on failure.
pub fn tether(parent: u32, cores: &[usize], program: &Path, arguments: &[OsString]) -> io::Error {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::set_parent_process_death_signal(Some(Signal::KILL)) {
        return error.into();
    }
    #[cfg(target_os = "linux")]
    if let Err(error) = keep_to(None, cores) {
        return error.into();
    }
    if std::os::unix::process::parent_id() != parent {
        return io::Error::other("the devnet has already ended");
    }
    // At the same priority the figures suffer a little, which the shaper reports.
    rustix::process::nice(NICENESS).ok();
    Command::new(program).args(arguments).exec()
}

/// Keeps a thread to some of this process's cores, or to all if none is named. A machine with too
/// few cores gives some of them out twice.
#[cfg(target_os = "linux")]
fn keep_to(thread: Option<Pid>, cores: &[usize]) -> rustix::io::Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let (allowed, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    if cores.is_empty() {
        return sched_setaffinity(thread, &allowed);
    }
    let allowed: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    cores.iter().for_each(|core| chosen.set(allowed[core % allowed.len()]));
    sched_setaffinity(thread, &chosen)
}

/// What a node has used, over all its lives.
#[derive(Clone, Copy, Default)]
pub(super) struct Usage {
    pub(super) cpu: Duration,
    pub(super) peak_rss_mib: f64,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Running,
    Paused,
    Stopped,
}

pub(super) struct Process {
    pub(super) files: LaidOutNode,
    program: PathBuf,
    plan: NodePlan,
    seed: u64,
    /// Kept until it is reaped, so that its id cannot pass to another process.
    child: Option<Child>,
    state: State,
    cores: Option<Cores>,
    earlier: Usage,
}

impl Process {
    pub(super) fn new(program: &Path, files: LaidOutNode, plan: &NodePlan, seed: u64) -> Self {
        Self {
            files,
            program: program.into(),
            plan: plan.clone(),
            seed,
            child: None,
            state: State::Stopped,
            cores: plan.cores,
            earlier: Usage::default(),
        }
    }

    /// Moves the node's threads to the cores that its plan gives it at a time.
    pub(super) fn confine(&mut self, at: Duration) -> io::Result<()> {
        let cores = self.plan.cores_at(at);
        if std::mem::replace(&mut self.cores, cores) == cores {
            return Ok(());
        }
        #[cfg(target_os = "linux")]
        if let Some(child) = &self.child {
            let numbers = Vec::from_iter(cores.into_iter().flat_map(Cores::numbers));
            for task in fs::read_dir(format!("/proc/{}/task", child.id()))? {
                let id = task?.file_name().to_string_lossy().parse().ok();
                if let Some(thread) = id.and_then(Pid::from_raw) {
                    // This fails only for a thread that has just ended.
                    keep_to(Some(thread), &numbers).ok();
                }
            }
        }
        Ok(())
    }

    pub(super) fn log(&self) -> PathBuf {
        self.files.config.with_file_name("log")
    }

    pub(super) fn testimony(&self) -> PathBuf {
        self.files.config.with_file_name("records.jsonl")
    }

    pub(super) fn is_running(&self) -> bool {
        self.state == State::Running
    }

    pub(super) fn start(&mut self) -> io::Result<()> {
        let mut command = Command::new(&self.program);
        let cores = self.cores.into_iter().flat_map(Cores::numbers);
        command.arg("tether").args(cores.map(|core| format!("--cores={core}")));
        command.arg(std::process::id().to_string()).arg(&self.program);
        match &self.plan.role {
            Role::Honest if self.plan.sync_delay.is_zero() => command.arg("run"),
            Role::Honest => command
                .arg("run")
                .arg(format!("--sync-delay-us={}", self.plan.sync_delay.as_micros())),
            Role::Observer => {
                command.args(["peer", "--kind", "observer", "--records"]).arg(self.testimony())
            }
            Role::Hostile { kind, target } => command
                .args(["peer", "--kind", kind, "--records"])
                .arg(self.testimony())
                .arg(format!("--seed={}", self.seed))
                .args(target.map(|target| format!("--target={target}"))),
        };
        // These would override every node's settings with the same values.
        for (name, _) in std::env::vars_os().filter(|(name, _)| is_setting(name)) {
            command.env_remove(name);
        }
        let log = File::options().create(true).append(true).open(self.log())?;
        command
            .arg("--config")
            .arg(&self.files.config)
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log);
        // In a group of its own, so that Ctrl-C reaches only the devnet.
        self.child = Some(command.process_group(0).spawn()?);
        self.state = State::Running;
        Ok(())
    }

    pub(super) fn stop(&mut self, politely: bool) -> io::Result<()> {
        self.earlier = self.usage();
        self.signal(if politely { Signal::TERM } else { Signal::KILL }, State::Stopped)
    }

    pub(super) fn pause(&mut self) -> io::Result<()> {
        self.signal(Signal::STOP, State::Paused)
    }

    pub(super) fn resume(&mut self) -> io::Result<()> {
        self.signal(Signal::CONT, State::Running)
    }

    /// Waits until a stopped process is gone.
    pub(super) fn reap(&mut self) {
        let Some(mut child) = self.child.take() else { return };
        let asked = Instant::now();
        while asked.elapsed() < STOP_PATIENCE && matches!(child.try_wait(), Ok(None)) {
            thread::sleep(Duration::from_millis(2));
        }
        // Both fail only if it is gone already.
        child.kill().and_then(|()| child.wait()).ok();
    }

    /// How the process ended, if it has done so unasked.
    pub(super) fn crash(&mut self) -> io::Result<Option<String>> {
        let Some(child) = self.child.as_mut().filter(|_| self.state != State::Stopped) else {
            return Ok(None);
        };
        let Some(status) = child.try_wait()? else { return Ok(None) };
        (self.child, self.state) = (None, State::Stopped);
        let log = fs::read_to_string(self.log())?;
        let lines: Vec<_> = log.lines().filter(|line| !line.is_empty()).collect();
        Ok(Some(format!(
            "{status}: {}",
            lines[lines.len().saturating_sub(LAST_LINES)..].join(" / ")
        )))
    }

    pub(super) fn usage(&self) -> Usage {
        let child = self.child.as_ref().filter(|_| self.state != State::Stopped);
        let now = child.and_then(|child| read_usage(child.id())).unwrap_or_default();
        Usage {
            cpu: self.earlier.cpu + now.cpu,
            peak_rss_mib: self.earlier.peak_rss_mib.max(now.peak_rss_mib),
        }
    }

    fn signal(&mut self, signal: Signal, state: State) -> io::Result<()> {
        if let Some(child) = &self.child {
            kill_process(Pid::from_child(child), signal)?;
            self.state = state;
        }
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL, State::Stopped).ok();
        self.reap();
    }
}

fn is_setting(variable: &OsString) -> bool {
    const INHERITED: [&str; 2] = ["RHIZOME_LOG", "RHIZOME_KERNEL"];
    variable.to_str().is_some_and(|name| name.starts_with("RHIZOME_") && !INHERITED.contains(&name))
}

pub(super) fn read_usage(pid: u32) -> Option<Usage> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // User and system time are the 12th and 13th fields after the name.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(Usage {
        cpu: Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64),
        peak_rss_mib: peak.split_whitespace().next()?.parse::<f64>().ok()? / 1024.0,
    })
}
