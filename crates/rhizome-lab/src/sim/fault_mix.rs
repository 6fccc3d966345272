//! Whole scenarios drawn from a seed: a small mesh, its links, its blocks and what goes wrong.
//!
//! A seed first picks which kinds of trouble it has at all, so that some runs meet one kind many
//! times and others meet everything at once. Changing anything here changes what old seeds mean.

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::network::Change;
use crate::plan::Disk;
use crate::scenario::{Fault, FaultKind, Outage, Scenario};

/// From one byte, past the edges of a piece and a generation, to a few lanes' worth.
const BLOCK_SIZES: [usize; 8] = [1, 1_000, 1_324, 20_000, 42_337, 100_000, 300_000, 1_000_000];
const BLOCK_INTERVAL_S: f64 = 2.0;
/// Blinks that no timer notices, absences around the timeouts, and long ones.
const LENGTHS_S: [f64; 6] = [0.05, 0.3, 1.0, 3.0, 6.0, 15.0];
const DISKS: [Disk; 5] = [Disk::Intact, Disk::Intact, Disk::Old, Disk::Empty, Disk::Damaged];

#[derive(Clone, Copy)]
enum Trouble {
    Stop,
    Kill,
    PowerLoss,
    Pause,
    Partition,
    Links,
}

/// The scenario that `seed` stands for. Its links stay inside the envelope of the promises.
pub fn fault_mix(seed: u64) -> Scenario {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let nodes = rng.random_range(5..=24);
    let blocks = rng.random_range(4..=10);
    let mut draw = Draw { rng, away: vec![Vec::new(); nodes], partitions: Vec::new() };

    use Trouble::*;
    let mut kinds = [Stop, Kill, PowerLoss, Pause, Partition, Links];
    kinds.shuffle(&mut draw.rng);
    let kinds = &kinds[..draw.rng.random_range(1..=kinds.len())];
    let faults = (0..draw.rng.random_range(1..=8)).filter_map(|_| {
        let kind = draw.pick(kinds);
        draw.fault(kind, blocks)
    });
    Scenario {
        faults: faults.collect(),
        seed,
        nodes,
        blocks,
        mtu: draw.pick(&[1280, 1500, 1500]),
        mbit: draw.pick(&[200, 300, 1000]),
        warmup_s: 10.0,
        producers: draw.pick(&[1, 1, 2, 3]),
        turn: draw.pick(&[1, 3]),
        block_sizes: (0..blocks).map(|_| draw.pick(&BLOCK_SIZES)).collect(),
        block_intervals_s: vec![BLOCK_INTERVAL_S],
        links: draw.links(),
        ..Scenario::default()
    }
}

struct Draw {
    rng: Xoshiro256PlusPlus,
    /// When each node is stopped or frozen.
    away: Vec<Vec<(f64, f64)>>,
    partitions: Vec<(f64, f64)>,
}

impl Draw {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("no list of choices is empty")
    }

    fn links(&mut self) -> Change {
        let loss: f64 = self.pick(&[0.0, 0.05, 0.2, 0.3, 0.3]);
        Change {
            reorder_ms: None,
            loss: Some(loss),
            loss_spread: Some(self.pick(&[0.0, loss.min(0.3 - loss)])),
            burst_ms: Some(self.pick(&[0.0, 0.0, 0.0, 20.0, 150.0])),
            jitter_ms: Some(self.pick(&[0.0, 0.0, 5.0])),
            reorder: Some(self.pick(&[0.0, 0.0, 0.05])),
            duplicate: Some(self.pick(&[0.0, 0.0, 0.02])),
        }
    }

    /// `None` if it would collide with an earlier fault.
    fn fault(&mut self, trouble: Trouble, blocks: usize) -> Option<Fault> {
        // Most of what can go wrong does so in a block's first moments.
        let reach_s = self.pick(&[0.03, 0.4, BLOCK_INTERVAL_S]);
        let at_s = self.rng.random_range(0..blocks) as f64 * BLOCK_INTERVAL_S
            + self.rng.random_range(0.0..reach_s);
        let for_s = self.pick(&LENGTHS_S) * self.rng.random_range(0.7..1.3);
        let span = (at_s, at_s + for_s);
        let kind = match trouble {
            Trouble::Stop => FaultKind::Stop(self.outage(span)?),
            Trouble::Kill => FaultKind::Kill(self.outage(span)?),
            Trouble::PowerLoss => FaultKind::PowerLoss(self.outage(span)?),
            Trouble::Pause => FaultKind::Pause { nodes: self.victims(span)? },
            Trouble::Partition => {
                reserve(&mut self.partitions, span).then_some(())?;
                let mut sides = vec![selection(&self.some_nodes()), "all".into()];
                if self.rng.random_bool(0.25) {
                    sides.insert(1, selection(&self.some_nodes()));
                }
                FaultKind::Partition { sides, one_way: self.rng.random_bool(0.3) }
            }
            Trouble::Links => {
                let some = Some(selection(&self.some_nodes()));
                let (from, to) = if self.rng.random() { (some, None) } else { (None, some) };
                FaultKind::Links { from, to, set: self.links() }
            }
        };
        Some(Fault { at_s: Some(at_s), for_s: Some(for_s), kind })
    }

    fn outage(&mut self, span: (f64, f64)) -> Option<Outage> {
        Some(Outage { nodes: self.victims(span)?, disk: self.pick(&DISKS), ..Outage::default() })
    }

    fn victims(&mut self, span: (f64, f64)) -> Option<String> {
        let mut nodes = self.some_nodes();
        nodes.retain(|&node| reserve(&mut self.away[node], span));
        (!nodes.is_empty()).then(|| selection(&nodes))
    }

    /// The first producer, any one node, or up to half of all.
    fn some_nodes(&mut self) -> Vec<usize> {
        let mut nodes: Vec<usize> = (0..self.away.len()).collect();
        if self.rng.random_bool(0.2) {
            return vec![0];
        }
        nodes.shuffle(&mut self.rng);
        let count = self.pick(&[1, 2, nodes.len().div_ceil(6), nodes.len() / 2]);
        nodes[..count].to_vec()
    }
}

/// Adds `span` unless it comes close to one that is taken.
fn reserve(taken: &mut Vec<(f64, f64)>, span: (f64, f64)) -> bool {
    let free = taken.iter().all(|&(start, end)| span.1 + 0.001 < start || end + 0.001 < span.0);
    taken.extend(free.then_some(span));
    free
}

fn selection(nodes: &[usize]) -> String {
    nodes.iter().map(|node| format!("node:{node}")).collect::<Vec<_>>().join(" ")
}
