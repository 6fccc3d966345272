//! Builds histories. Times are seconds.

use rhizome_lab::check;
use rhizome_lab::plan::{Caps, Disk, Ending, NodeId, Role};
use rhizome_lab::record::{Answer, Fact, Hash, Outcome, Record, Setting};
use rhizome_lab::report::{Report, Verdict};

pub const SIZE: u64 = 8 << 20;

pub fn hash(height: u64) -> Hash {
    Hash::of(&height.to_le_bytes())
}

/// When a block is published.
pub fn published(height: u64) -> f64 {
    18.0 + 2.0 * height as f64
}

pub struct Run {
    pub records: Vec<Record>,
}

impl Run {
    /// Node 0 produces, node 1 is alone in Oceania, and every delivery takes half a second. The run
    /// goes on for 100 s after the last block.
    pub fn new(nodes: NodeId, blocks: u64) -> Self {
        let setting = Fact::Run {
            setting: Setting::Simulated,
            payloads: true,
            retain_blocks: 128,
            retain_seconds: 120,
            max_block_size: SIZE,
            bound_ms: None,
        };
        let mut run = Self { records: Vec::new() }
            .add(0.0, setting)
            .add(0.0, Fact::Links { loss: 0.3, burst_ms: 0.0 });
        for node in 0..nodes {
            let continent = if node == 1 { "Oceania" } else { "Europe" }.into();
            run = run
                .add(0.0, Fact::Node { node, city: String::new(), continent, role: Role::Honest })
                .add(
                    0.0,
                    Fact::Capped { node, caps: Caps { uplink_mbit: 300, downlink_mbit: 300 } },
                )
                .reread(node, 0.0, &[]);
        }
        for height in 1..=blocks {
            let call = Fact::Published {
                node: 0,
                height,
                size: SIZE,
                hash: hash(height),
                outcome: Outcome::Accepted,
            };
            run = run.add(published(height), call);
            for node in 0..nodes {
                let fetched = Fact::Fetched {
                    node,
                    height,
                    took_us: 1000,
                    answer: Answer::Bytes(hash(height)),
                };
                run = run
                    .deliver(node, height, height, published(height) + 0.5)
                    .add(published(height) + 1.0, fetched);
            }
        }
        run.end(published(blocks) + 100.0)
    }

    pub fn add(mut self, at: f64, fact: Fact) -> Self {
        self.records.push(Record { at_us: (at * 1e6).round() as u64, fact });
        self
    }

    pub fn edit(mut self, change: impl FnMut(&mut Record)) -> Self {
        self.records.iter_mut().for_each(change);
        self
    }

    /// Another window, with the tail that it has by default.
    pub fn retaining(self, blocks: usize) -> Self {
        self.retaining_for(blocks, rhizome_mesh::default_retain_seconds(blocks))
    }

    pub fn retaining_for(self, blocks: usize, seconds: u32) -> Self {
        self.edit(|record| {
            if let Fact::Run { retain_blocks, retain_seconds, .. } = &mut record.fact {
                (*retain_blocks, *retain_seconds) = (blocks, seconds);
            }
        })
    }

    pub fn end(mut self, at: f64) -> Self {
        self.records.retain(|record| record.fact != Fact::Ended);
        self.add(at, Fact::Ended)
    }

    pub fn deliver(self, node: NodeId, seq: u64, height: u64, at: f64) -> Self {
        self.add(at, Fact::Delivered { node, seq, height, size: SIZE, hash: hash(height) })
    }

    /// Makes some deliveries take this long.
    pub fn delay(self, seconds: f64, which: impl Fn(NodeId, u64) -> bool) -> Self {
        self.edit(|record| match record.fact {
            Fact::Delivered { node, height, .. } if which(node, height) => {
                record.at_us = ((published(height) + seconds) * 1e6).round() as u64;
            }
            _ => {}
        })
    }

    /// Makes some deliveries never happen.
    pub fn omit(mut self, which: impl Fn(NodeId, u64) -> bool) -> Self {
        self.records.retain(|record| match record.fact {
            Fact::Delivered { node, height, .. } | Fact::Fetched { node, height, .. } => {
                !which(node, height)
            }
            _ => true,
        });
        self
    }

    pub fn kill(self, node: NodeId, at: f64) -> Self {
        self.add(at, Fact::Stopped { node, ending: Ending::Kill })
    }

    pub fn restart(self, node: NodeId, down: f64, up: f64, disk: Disk) -> Self {
        self.kill(node, down).add(up, Fact::Started { node, disk })
    }

    /// A client reads a node's log from the start, and finds these heights.
    pub fn reread(self, node: NodeId, at: f64, heights: &[u64]) -> Self {
        let opened = self.add(at, Fact::LogOpened { node, cursor_refused: false });
        heights
            .iter()
            .zip(1..)
            .fold(opened, |run, (&height, seq)| run.deliver(node, seq, height, at))
    }

    pub fn hostile(self, which: NodeId) -> Self {
        self.hostile_as(which, Role::MIXED)
    }

    pub fn hostile_as(self, which: NodeId, kind: &str) -> Self {
        self.edit(|record| match &mut record.fact {
            Fact::Node { node, role, .. } if *node == which => {
                *role = Role::Hostile { kind: kind.into(), target: None };
            }
            _ => {}
        })
    }

    pub fn report(self) -> Report {
        check::judge(self.records)
    }

    #[track_caller]
    pub fn holds(self, name: &str) {
        let report = self.report();
        assert_eq!(report.verdict(name), Some(Verdict::Held), "{report}");
    }

    #[track_caller]
    pub fn breaks(self, name: &str, because: &str) {
        let report = self.report();
        assert_eq!(report.verdict(name), Some(Verdict::Broken), "{report}");
        assert!(!report.held());
        assert!(report.to_json()["reasons"][name].to_string().contains(because), "{report}");
    }
}
