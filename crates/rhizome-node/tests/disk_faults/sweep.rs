//! Each operation of a running node's disk fails in turn, with each of four errors, once or for a while.
//!
//! Of two nodes both must confirm, so a block's 201 shows that both have resumed.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rhizome_node::{
    BlockError, Cursor, Entry, Node, PublishError, ReloadError, ReloadOptions, StartError,
};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::{Faulty, Net, Operation};

/// EIO, EACCES, EMFILE and ENOSPC.
const ERRORS: [i32; 4] = [5, 13, 24, 28];
const OUTAGES: [Duration; 2] = [Duration::ZERO, Duration::from_millis(300)];
const RETAINED: u64 = 4;
const PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Start,
    PublishAndPrune,
    Handover,
}

/// Fails one operation in each round: the first that no earlier round has failed.
#[derive(Default)]
struct Saboteur {
    is_armed: bool,
    /// How often each operation has come in this round.
    counts: BTreeMap<String, usize>,
    failed: Vec<(String, usize)>,
    broken_until: Option<Instant>,
}

impl Saboteur {
    fn fails(&mut self, operation: Operation, name: &str, outage: Duration) -> bool {
        let key = format!("{operation:?} {name}").replace(char::is_numeric, "");
        let count = self.counts.entry(key.clone()).or_default();
        // Some operations also recur with the clock.
        *count = (*count + 1).min(4);
        if self.is_armed && !self.failed.contains(&(key.clone(), *count)) {
            self.failed.push((key, *count));
            (self.is_armed, self.broken_until) = (false, Some(Instant::now() + outage));
            return true;
        }
        self.broken_until.is_some_and(|until| Instant::now() < until)
    }
}

struct Run {
    net: Net,
    nodes: Vec<Node>,
    victim: usize,
    fault: super::Fault,
    /// The confirmed blocks, from height 1.
    blocks: Vec<Vec<u8>>,
    cursors: [Option<Cursor>; 2],
}

impl Run {
    async fn start(&self, index: usize) -> Node {
        loop {
            let (config, fault) = (self.net.config(index, RETAINED as usize), self.fault.clone());
            if index != self.victim {
                return Node::start(config).unwrap();
            }
            match Node::start_on(config, |directory| Faulty(directory, fault)) {
                Err(StartError::DataDir(..)) => sleep(PAUSE).await,
                started => return started.unwrap(),
            }
        }
    }

    async fn hand_over(&self) {
        let epoch =
            async |node: &Node| node.status().await.unwrap().epoch.map(|epoch| epoch.number);
        let before = epoch(&self.nodes[0]).await;
        let file = std::fs::read_to_string(self.net.config(0, 4).roster_file.unwrap()).unwrap();
        // Neither stake is a quorum alone.
        let stake = |stake: usize| format!("[[member]] \nstake = {stake}\n");
        let roster = file.replacen("[[member]]\n", &stake(1000 + self.blocks.len()), 1);
        let roster = roster.replace("[[member]]\n", &stake(1000));
        for node in &self.nodes {
            while let Err(error) = node.give_roster(roster.clone(), ReloadOptions::default()).await
            {
                assert!(matches!(error, ReloadError::Disk(_) | ReloadError::InDoubt(_)), "{error}");
                sleep(PAUSE).await;
            }
        }
        for node in &self.nodes {
            while epoch(node).await <= before {
                self.check_window(false, false).await;
                sleep(PAUSE).await;
            }
        }
    }

    /// Publishes the next block as a client that takes the node at its word when it says that nothing was signed.
    async fn publish(&mut self) {
        let height = self.blocks.len() as u64 + 1;
        let (mut bytes, mut may_be_signed) = (super::block(height), false);
        while let Err(error) = self.nodes[0].publish(height, bytes.clone()).await {
            match error {
                PublishError::Disk(_) if !may_be_signed => bytes.push(0),
                PublishError::InDoubt(_) | PublishError::Unconfirmed { .. } => may_be_signed = true,
                PublishError::Disk(_) | PublishError::NotReady(_) | PublishError::Busy => {}
                error => panic!("height {height}: {error}"),
            }
            self.check_window(may_be_signed, false).await;
            sleep(PAUSE).await;
        }
        self.blocks.push(bytes);
        for (node, cursor) in self.nodes.iter().zip(&mut self.cursors) {
            let entry = node.deliveries(*cursor).unwrap().next().await.unwrap().unwrap();
            assert!(
                matches!(&entry, Entry::Delivered(block) if block.height == height),
                "{entry:?}"
            );
            *cursor = Some(entry.cursor());
        }
    }

    /// No node denies a confirmed block of the window. With `waits`, each must come to serve them all.
    /// If the next block `may_be_signed`, it may have taken the place of the oldest.
    async fn check_window(&self, may_be_signed: bool, waits: bool) {
        for at in self.blocks.len().saturating_sub(RETAINED as usize)..self.blocks.len() {
            let may_be_pruned = may_be_signed && at + RETAINED as usize == self.blocks.len();
            for node in &self.nodes {
                loop {
                    match node.block(at as u64 + 1).await {
                        Ok(served) => break assert_eq!(served, self.blocks[at]),
                        Err(BlockError::TooOld { .. }) if may_be_pruned => break,
                        Err(error @ (BlockError::Unknown | BlockError::TooOld { .. })) => {
                            panic!("height {} of {}: {error}", at + 1, self.blocks.len())
                        }
                        Err(_) if waits => sleep(PAUSE).await,
                        Err(_) => break,
                    }
                }
            }
        }
    }

    async fn round(&mut self, work: Work) {
        match work {
            Work::Start => {
                self.nodes[self.victim].stop().await;
                self.nodes[self.victim] = self.start(self.victim).await;
            }
            Work::Handover => self.hand_over().await,
            Work::PublishAndPrune => {}
        }
        self.publish().await;
        self.check_window(false, true).await;
        let pruned = (self.blocks.len() as u64).saturating_sub(RETAINED);
        for node in &self.nodes {
            node.ready().await.unwrap();
            while work == Work::PublishAndPrune
                && pruned > 0
                && !matches!(node.block(pruned).await, Err(BlockError::TooOld { .. }))
            {
                sleep(PAUSE).await;
            }
        }
    }
}

/// Gives the operations that it has failed.
async fn run(work: Work, victim: usize, errno: i32, outage: Duration) -> BTreeSet<String> {
    let saboteur = Arc::new(Mutex::new(Saboteur::default()));
    let shared = saboteur.clone();
    let fault = Arc::new(move |operation, name: &str| {
        let fails = shared.lock().fails(operation, name, outage);
        if fails { Err(io::Error::from_raw_os_error(errno)) } else { Ok(()) }
    });
    let (nodes, blocks, cursors) = Default::default();
    let mut run = Run { net: Net::new(2, 1), nodes, victim, fault, blocks, cursors };
    run.nodes = vec![run.start(0).await, run.start(1).await];
    for _ in 0..RETAINED {
        timeout(Duration::from_secs(120), run.publish()).await.unwrap();
    }
    while !saboteur.lock().is_armed {
        saboteur.lock().counts.clear();
        saboteur.lock().is_armed = true;
        if timeout(Duration::from_secs(120), run.round(work)).await.is_err() {
            let readiness = run.nodes[victim].readiness().await;
            let last = saboteur.lock().failed.pop();
            panic!(
                "node {victim} is stuck after error {errno} for {outage:?} at {last:?}: {readiness:?}"
            );
        }
    }
    super::stop(&run.nodes).await;
    let failed = std::mem::take(&mut saboteur.lock().failed);
    failed.into_iter().map(|(operation, _)| operation).collect()
}

async fn sweep(work: Work, must_fail: &[&str]) {
    let mut runs = JoinSet::new();
    for (errno, outage) in
        ERRORS.into_iter().flat_map(|errno| OUTAGES.map(|outage| (errno, outage)))
    {
        runs.extend([0, 1].map(|victim| run(work, victim, errno, outage)));
    }
    for failed in runs.join_all().await {
        assert!(must_fail.iter().all(|&operation| failed.contains(operation)), "{failed:?}");
    }
}

#[tokio::test]
#[ignore = "it takes minutes"]
async fn a_node_starts_unaided_after_any_error_of_its_disk() {
    sweep(Work::Start, &["Read deliveries.log", "Read epoch", "List blocks"]).await;
}

#[tokio::test]
#[ignore = "it takes minutes"]
async fn a_node_publishes_and_prunes_unaided_after_any_error_of_its_disk() {
    sweep(Work::PublishAndPrune, &["Sync blocks/", "Sync deliveries.log", "Remove blocks/"]).await;
}

#[tokio::test]
#[ignore = "it takes minutes"]
async fn a_handover_ends_unaided_after_any_error_of_a_disk() {
    sweep(Work::Handover, &["Rename roster.new", "Rename epoch.new", "SyncFolder "]).await;
}
