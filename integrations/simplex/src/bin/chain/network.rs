//! Validator processes on this machine, and what they have printed.

#[path = "../../../../../crates/rhizome-transport/tests/ports/mod.rs"]
mod ports;

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;

/// A chain that has not done what it is waited for by then has stalled.
const PATIENCE: Duration = Duration::from_secs(90);

/// One validator's lines, over all its lives.
#[derive(Clone, Default)]
pub struct Log {
    /// One for each block, in order. A restarted validator may print the last ones again.
    pub executed: Vec<String>,
    pub others: Vec<String>,
}

pub struct Network {
    program: PathBuf,
    options: Vec<String>,
    /// For each validator, where it finds all.
    pub addresses: Vec<Vec<SocketAddr>>,
    /// Each ends when its standard input is dropped.
    processes: Vec<Option<Child>>,
    logs: Arc<Mutex<Vec<Log>>>,
    dir: TempDir,
}

impl Network {
    pub fn new(program: PathBuf, validators: usize, options: Vec<String>) -> Result<Self> {
        Ok(Self {
            program,
            options,
            addresses: vec![(0..validators).map(|_| free_address()).collect(); validators],
            processes: (0..validators).map(|_| None).collect(),
            logs: Arc::new(Mutex::new(vec![Log::default(); validators])),
            dir: tempfile::tempdir()?,
        })
    }

    pub fn start(&mut self, index: usize, options: &[&str]) -> Result<()> {
        let addresses: Vec<_> = self.addresses[index].iter().map(SocketAddr::to_string).collect();
        let mut child = Command::new(&self.program)
            .args(["validator", "--me", &index.to_string(), "--addresses", &addresses.join(",")])
            .arg("--dir")
            .arg(self.home(index))
            .args(&self.options)
            .args(options)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, logs) = (child.stdout.take().expect("it is piped"), self.logs.clone());
        thread::spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                let log = &mut logs.lock()[index];
                match line.starts_with("block ") {
                    true if log.executed.contains(&line) => {}
                    true => log.executed.push(line),
                    false => log.others.push(line),
                }
            }
        });
        self.processes[index] = Some(child);
        Ok(())
    }

    pub fn kill(&mut self, index: usize) {
        if let Some(mut child) = self.processes[index].take() {
            // It may have ended already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    pub fn home(&self, index: usize) -> PathBuf {
        self.dir.path().join(index.to_string())
    }

    pub fn logs(&self) -> MutexGuard<'_, Vec<Log>> {
        self.logs.lock()
    }

    pub fn wait(&self, what: &str, is_done: impl Fn(&[Log]) -> bool) -> Result<()> {
        let began = Instant::now();
        while !is_done(&self.logs()) {
            let counts: Vec<_> = self.logs().iter().map(|log| log.executed.len()).collect();
            ensure!(
                began.elapsed() < PATIENCE,
                "waited in vain for {what}; blocks executed: {counts:?}"
            );
            thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// Of any two validators, one must have executed all that the other has, in the same order.
    pub fn check_agreement(&self) -> Result<()> {
        let logs = self.logs();
        let longest = logs.iter().map(|log| &log.executed).max_by_key(|executed| executed.len());
        for (index, log) in logs.iter().enumerate() {
            ensure!(
                longest.is_some_and(|it| it.starts_with(&log.executed)),
                "validator {index} executed other blocks"
            );
        }
        Ok(())
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        (0..self.processes.len()).for_each(|index| self.kill(index));
    }
}

/// A port that is free for the engine's TCP and Rhizome's blocks, with the next one free for votes.
pub fn free_address() -> SocketAddr {
    ([127, 0, 0, 1], ports::reserve(2)).into()
}
