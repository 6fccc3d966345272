//! Whole scenarios drawn from a seed: a small mesh, its links, its blocks and what goes wrong.
//!
//! A seed first picks which kinds of trouble it has at all, so that some runs meet one kind many
//! times and others meet everything at once.
//!
//! Seeds that once broke a promise are kept as regression tests, so what a seed draws must never
//! change. To draw something new, add an [`Edition`].

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rhizome_mesh::Finality;

use crate::network::{Change, FlowKind};
use crate::plan::Disk;
use crate::position::Source;
use crate::scenario::{Bottleneck, Fault, FaultKind, Group, Outage, Scenario, Told};

const BLOCK_INTERVAL_S: f64 = 2.0;
/// From one byte, past the edges of a piece and a generation, to a few lanes' worth.
const BLOCK_SIZES: &[usize] = &[1, 1_000, 1_324, 20_000, 42_337, 100_000, 300_000, 1_000_000];
/// A run that fills the window is long, so it has small blocks and fewer nodes.
const SMALL_BLOCK_SIZES: &[usize] = &[1, 3_000, 50_000];
/// Only large blocks fill a queue.
const LARGE_BLOCK_SIZES: &[usize] = &[20_000, 300_000, 1_000_000, 2_000_000, 4_000_000];
/// Blinks that no timer notices, absences around the timeouts, and long ones.
const LENGTHS_S: &[f64] = &[0.05, 0.3, 1.0, 3.0, 6.0, 15.0];
/// The last three reach the edge of a window of 8 or 16 blocks, or go well past it.
const WINDOW_LENGTHS_S: &[f64] = &[0.3, 3.0, 15.0, 40.0, 70.0];
const DISKS: &[Disk] = &[Disk::Intact, Disk::Intact, Disk::Old, Disk::Empty, Disk::Damaged];

/// The hostile relays of the second edition. The lab's own list grows, and this one must not.
#[rustfmt::skip]
const RELAYS: &[&str] = &[
    "polluter", "rare-polluter", "last-polluter", "surplus-polluter", "canceller", "poisoner",
    "useless", "unmixable", "withholder", "slow", "teaser", "swallower", "turncoat", "rank-liar",
    "age-liar", "far-liar", "loss-liar", "queue-liar", "lure", "sinkhole", "undercutter", "burden",
    "half-burden", "flapper", "dialler", "flooder", "replayer", "spoofer", "glutton", "misbinder",
    "forger",
];
/// Its hostile producers: those that keep to their turn. Against producers that sign future turns
/// nothing is promised unless nodes are told the height that the consensus has reached.
const PRODUCERS: &[&str] =
    &["equivocator", "framer", "false-spares", "trapdoor-forger", "misdater"];

/// The hostile producers of the fourth edition, which sign out of turn.
#[rustfmt::skip]
const OUT_OF_TURN: &[&str] = &[
    "far-future", "header-flooder", "runaway", "spammer", "pecker", "deafener", "dud-only", "reviver",
    "hopper", "evictor", "crowder", "latecomer",
];

/// The hostile members of the fifth edition, which aim at what a node has to spend.
const SPENDERS: &[&str] = &["beggar", "clogger", "lodger", "flattener", "jammer"];

/// Pauses just over a second, cuts around the age of fresh word, and absences beyond the horizon.
const READINESS_LENGTHS_S: &[f64] = &[0.3, 1.5, 3.0, 6.0, 15.0, 45.0];
/// The hostile producers of the sixth edition, beside those that sign out of turn.
const UNSETTLING: &[&str] =
    &["boaster", "boaster", "boaster", "equivocator", "framer", "false-spares"];

/// What a seed may draw. The same seed means unrelated scenarios in different editions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Edition {
    /// Crashes, pauses, partitions and changing links, among honest nodes and with few blocks.
    #[value(name = "1")]
    First,
    /// Also hostile nodes, more producers, a window that fills, and heavy reordering.
    #[value(name = "2")]
    Second,
    /// Also unknown and changing rates, policers, shared lines, cross traffic and slow machines.
    #[value(name = "3")]
    Third,
    /// As the second, with up to a third of the producers signing out of turn, and with a position
    /// that comes late, from a clock, or not until some time after a restart.
    #[value(name = "4")]
    Fourth,
    /// As the second, with members that spend one node's uplink, verification or memory.
    #[value(name = "5")]
    Fifth,
    /// Small meshes whose nodes are always asked if they are ready, and for the blocks that they lack. The
    /// position comes from a consensus that stands still in a minority, restarts at 0, and may be absent.
    #[value(name = "6")]
    Sixth,
    /// Finality is the host's. Otherwise as the sixth, or at times the second or the fourth, and with islands of nodes that
    /// have all lost their disks.
    #[value(name = "7")]
    Seventh,
}

#[derive(Clone, Copy)]
enum Trouble {
    Stop,
    Kill,
    PowerLoss,
    Pause,
    Partition,
    Links,
}

/// The scenario that `seed` stands for. Except in the third edition its links stay inside the
/// envelope of the promises.
pub fn fault_mix(edition: Edition, seed: u64) -> Scenario {
    let rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let draw = |reorder| Draw { rng, reorder, away: Vec::new(), cuts: Vec::new() };
    let base = Scenario {
        seed,
        warmup_s: 10.0,
        block_intervals_s: vec![BLOCK_INTERVAL_S],
        ..Scenario::default()
    };
    match edition {
        Edition::First => draw(&[0.0, 0.0, 0.05]).first_edition(base),
        Edition::Second => draw(&[0.0, 0.0, 0.05, 0.3]).second_edition(base),
        Edition::Third => draw(&[0.0, 0.0, 0.05, 0.3]).third_edition(base),
        Edition::Fourth => draw(&[0.0, 0.0, 0.05, 0.3]).fourth_edition(base),
        Edition::Fifth => draw(&[0.0, 0.0, 0.05, 0.3]).fifth_edition(base),
        Edition::Sixth => draw(&[0.0, 0.0, 0.05, 0.3]).sixth_edition(base),
        Edition::Seventh => draw(&[0.0, 0.0, 0.05, 0.3]).seventh_edition(base),
    }
}

struct Draw {
    rng: Xoshiro256PlusPlus,
    /// The shares of packets that a link may hold back.
    reorder: &'static [f64],
    /// When each node is stopped or frozen.
    away: Vec<Vec<(f64, f64)>>,
    /// When the network is partitioned.
    cuts: Vec<(f64, f64)>,
}

impl Draw {
    fn first_edition(mut self, base: Scenario) -> Scenario {
        let nodes = self.nodes(24);
        let blocks = self.rng.random_range(4..=10);
        Scenario {
            nodes,
            blocks,
            faults: self.faults(blocks, LENGTHS_S),
            mtu: self.pick(&[1280, 1500, 1500]),
            mbit: self.pick(&[200, 300, 1000]),
            producers: self.pick(&[1, 1, 2, 3]),
            turn: self.pick(&[1, 3]),
            block_sizes: (0..blocks).map(|_| self.pick(BLOCK_SIZES)).collect(),
            links: self.links(),
            ..base
        }
    }

    fn second_edition(&mut self, base: Scenario) -> Scenario {
        let window_fills = self.rng.random_bool(1.0 / 3.0);
        let nodes = self.nodes(if window_fills { 16 } else { 24 });
        let (retain_blocks, blocks, sizes, lengths_s) = if window_fills {
            let retain = self.pick(&[8, 16]);
            (
                retain,
                2 * retain + self.rng.random_range(0..=12),
                SMALL_BLOCK_SIZES,
                WINDOW_LENGTHS_S,
            )
        } else {
            (base.retain_blocks, self.rng.random_range(4..=10), BLOCK_SIZES, LENGTHS_S)
        };
        let producers = self.pick(&[1, 2, 3, 5]);
        Scenario {
            nodes,
            blocks,
            retain_blocks,
            producers,
            faults: self.faults(blocks, lengths_s),
            mtu: self.pick(&[1280, 1500, 1500]),
            mbit: self.pick(&[200, 300, 1000]),
            turn: self.pick(&[1, 1, 3, 20]),
            block_sizes: (0..blocks).map(|_| self.pick(sizes)).collect(),
            links: self.links(),
            groups: self.hostile_nodes(producers, blocks),
            ..base
        }
    }

    fn third_edition(mut self, base: Scenario) -> Scenario {
        let nodes = self.nodes(24);
        let (blocks, producers) = (self.rng.random_range(6..=12), self.pick(&[1, 1, 2, 3]));
        let has_outages = self.rng.random();
        let mut faults = if has_outages { self.faults(blocks, LENGTHS_S) } else { Vec::new() };
        let mut groups = self.hostile_nodes(producers, blocks);
        groups.extend((0..self.rng.random_range(0..=2)).map(|_| self.odd_machines()));
        let bottlenecks: Vec<_> =
            (0..self.rng.random_range(0..=2)).map(|number| self.bottleneck(number)).collect();
        faults.extend(
            (0..self.rng.random_range(0..=3)).map(|_| self.congestion(&bottlenecks, blocks)),
        );
        let (queue_ms, policer_kb) = self.buffer();
        Scenario {
            nodes,
            blocks,
            producers,
            faults,
            groups,
            bottlenecks,
            queue_ms,
            policer_kb,
            told: self.pick(&[Told::Nothing, Told::Nothing, Told::Caps, Told::Mbit(10_000)]),
            mbit: self.pick(&[100, 200, 300, 1000, 10_000]),
            block_sizes: (0..blocks).map(|_| self.pick(LARGE_BLOCK_SIZES)).collect(),
            links: Change { reorder_ms: Some(self.pick(&[2.0, 10.0])), ..self.links() },
            ..base
        }
    }

    fn fourth_edition(&mut self, base: Scenario) -> Scenario {
        let base = self.second_edition(base);
        let producers = self.rng.random_range(3..=base.nodes);
        let mut others: Vec<usize> = (1..producers).collect();
        others.shuffle(&mut self.rng);
        let hostile = &others[..self.rng.random_range(1..=producers / 3)];
        let group = |&node: &usize| Group {
            among: Some(selection(&[node])),
            hostile: Some(self.pick(OUT_OF_TURN).into()),
            ..Group::default()
        };
        Scenario {
            producers,
            groups: hostile.iter().map(group).collect(),
            turn: self.pick(&[1, 1, 3]),
            position: Some(self.pick(&[Source::Client, Source::Client, Source::Clock])),
            position_skew_s: self.pick(&[0.0, 0.5, 4.0]),
            position_lost_s: self.pick(&[0.0, 0.0, 5.0]),
            ..base
        }
    }

    /// Up to a tenth of the nodes, rounded up, sit beside one victim. That may be the first producer.
    fn fifth_edition(mut self, base: Scenario) -> Scenario {
        let base = self.second_edition(base);
        let mut members: Vec<usize> = (1..base.nodes).collect();
        members.shuffle(&mut self.rng);
        let (hostile, honest) =
            members.split_at(self.rng.random_range(1..=base.nodes.div_ceil(10)));
        let victim = self.pick(&[0, honest[0]]);
        let group = |&node: &usize| Group {
            among: Some(selection(&[node])),
            hostile: Some(self.pick(SPENDERS).into()),
            beside: Some(selection(&[victim])),
            ..Group::default()
        };
        Scenario { groups: hostile.iter().map(group).collect(), ..base }
    }

    fn sixth_edition(&mut self, base: Scenario) -> Scenario {
        let nodes = self.nodes(12);
        let producers = self.pick(&[1, 1, 2, 3, 4, 5, nodes]);
        let blocks = self.rng.random_range(8..=40);
        let mut faults = Vec::new();
        if self.rng.random_bool(0.85) {
            let cut = self.rng.random::<bool>().then_some(Trouble::Partition);
            faults.extend(cut.and_then(|cut| self.fault(cut, blocks, &READINESS_LENGTHS_S[3..])));
            faults.extend(self.faults(blocks, READINESS_LENGTHS_S));
        }
        let source = self
            .pick(&[[Source::Consensus; 4].as_slice(), &[Source::Clock, Source::None]].concat());
        let absent = self.pick(&[0.0, 0.3, 1.0]);
        let is_told = |&node: &usize| node < producers || !self.rng.random_bool(absent);
        let told = Vec::from_iter((0..nodes).filter(is_told));
        Scenario {
            nodes,
            producers,
            blocks,
            faults,
            probes: true,
            retain_blocks: self.pick(&[8, 16, 128]),
            turn: self.pick(&[1, 1, 3]),
            block_sizes: (0..blocks).map(|_| self.pick(SMALL_BLOCK_SIZES)).collect(),
            links: self.links(),
            groups: self.unsettling_nodes(producers, source),
            position: Some(source),
            position_skew_s: self.pick(&[0.0, 0.5, 1.5]),
            position_lost_s: self.pick(&[0.0, 2.0, 10.0]),
            position_told: selection(&told),
            ..base
        }
    }

    fn seventh_edition(&mut self, base: Scenario) -> Scenario {
        let mut mix = match self.rng.random_range(0..6) {
            0 => self.second_edition(base),
            1 => self.fourth_edition(base),
            _ => self.sixth_edition(base),
        };
        if self.rng.random_bool(0.4) {
            mix.faults.extend(self.island(mix.blocks).into_iter().flatten());
        }
        let position = mix.position.filter(|&source| source != Source::None);
        Scenario { finality: Finality::Host, position, position_told: "all".into(), ..mix }
    }

    /// Up to two thirds of the nodes come back with empty disks, and reach only each other for a while.
    fn island(&mut self, blocks: usize) -> Option<[Fault; 2]> {
        let at_s = self.rng.random_range(BLOCK_INTERVAL_S..blocks as f64 * BLOCK_INTERVAL_S);
        let (down_s, cut_s) = (0.5, self.pick(&[6.0, 15.0]));
        let mut nodes = Vec::from_iter(0..self.away.len());
        nodes.shuffle(&mut self.rng);
        nodes.truncate(self.rng.random_range(2..=nodes.len() * 2 / 3));
        reserve(&mut self.cuts, (at_s, at_s + cut_s)).then_some(())?;
        nodes.retain(|&node| reserve(&mut self.away[node], (at_s, at_s + down_s)));
        let nodes = (!nodes.is_empty()).then(|| selection(&nodes))?;
        let cut = FaultKind::Partition { sides: vec![nodes.clone(), "all".into()], one_way: false };
        let wipe = FaultKind::Kill(Outage { nodes, disk: Disk::Empty, ..Outage::default() });
        let fault = |(kind, for_s)| Fault { at_s: Some(at_s), for_s: Some(for_s), kind };
        Some([(wipe, down_s), (cut, cut_s)].map(fault))
    }

    /// Often none, or else one hostile relay or up to a third of the producers. Trusted producers are honest.
    fn unsettling_nodes(&mut self, producers: usize, source: Source) -> Vec<Group> {
        let (among, count, kinds) = match self.rng.random_range(0..5) {
            0 => (1..self.away.len(), 1, RELAYS),
            1 | 2 if source != Source::None && producers >= 3 => {
                let count = self.rng.random_range(1..=producers / 3);
                (1..producers, count, self.pick(&[UNSETTLING, OUT_OF_TURN]))
            }
            _ => return Vec::new(),
        };
        let mut nodes = Vec::from_iter(among);
        nodes.shuffle(&mut self.rng);
        let group = |&node: &usize| Group {
            among: Some(selection(&[node])),
            hostile: Some(self.pick(kinds).into()),
            ..Group::default()
        };
        nodes[..count].iter().map(group).collect()
    }

    /// The length of a queue, and the burst of a policer that takes its place.
    fn buffer(&mut self) -> (f64, Option<u64>) {
        (self.pick(&[5.0, 25.0, 250.0]), self.pick(&[None, None, None, Some(128)]))
    }

    /// Nodes with other lines, and machines that are slow but could still be on time.
    fn odd_machines(&mut self) -> Group {
        let nodes = self.some_nodes();
        let (queue_ms, policer_kb) = self.buffer();
        Group {
            among: Some(selection(&nodes)),
            uplink_mbit: self.pick(&[None, Some(50), Some(200), Some(1000)]),
            downlink_mbit: self.pick(&[None, Some(50), Some(200), Some(1000)]),
            queue_ms: Some(queue_ms),
            policer_kb,
            cores: self.pick(&[None, Some(0.3 * nodes.len() as f64)]),
            sync_ms: self.pick(&[None, Some(10.0), Some(50.0)]),
            ..Group::default()
        }
    }

    fn bottleneck(&mut self, number: usize) -> Bottleneck {
        let (queue_ms, policer_kb) = self.buffer();
        let site = self.rng.random_bool(0.5).then(|| selection(&self.some_nodes()));
        let continent =
            self.pick(&["continent:europe", "continent:north-america", "continent:asia"]);
        Bottleneck {
            name: format!("shared-{number}"),
            route: site.is_none().then(|| [continent.into(), "all".into()]),
            site,
            mbit: self.pick(&[100, 300, 1000]),
            queue_ms: Some(queue_ms),
            policer_kb,
            may_be_idle: true,
        }
    }

    /// A rate that changes or somebody else's traffic, at a bottleneck or at nodes' own lines.
    fn congestion(&mut self, bottlenecks: &[Bottleneck], blocks: usize) -> Fault {
        let at_s = self.rng.random_range(-5.0..blocks as f64 * BLOCK_INTERVAL_S);
        let for_s = self.pick(&[Some(1.0), Some(6.0), None]);
        let shared = bottlenecks.choose(&mut self.rng).filter(|_| self.rng.random_bool(0.7));
        let (shared, nodes) =
            (shared.map(|bottleneck| bottleneck.name.clone()), selection(&self.some_nodes()));
        let mbit = self.pick(&[50, 100, 200]);
        let kind = match (self.rng.random(), shared) {
            (true, Some(name)) => FaultKind::Bottleneck { name, mbit },
            (true, None) => {
                FaultKind::Caps { nodes, uplink_mbit: Some(mbit), downlink_mbit: Some(mbit) }
            }
            (false, bottleneck) => FaultKind::Traffic {
                nodes: bottleneck.is_none().then_some(nodes),
                bottleneck,
                inward: self.rng.random(),
                flow: self.pick(&[FlowKind::Cubic, FlowKind::Bbr, FlowKind::Mbit(20)]),
                round_trip_ms: Some(self.pick(&[10.0, 80.0])),
            },
        };
        Fault { at_s: Some(at_s), for_s, kind }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("no list of choices is empty")
    }

    fn nodes(&mut self, most: usize) -> usize {
        let nodes = self.rng.random_range(5..=most);
        self.away = vec![Vec::new(); nodes];
        nodes
    }

    /// In half of all runs, up to a tenth of the nodes are hostile, rounded up. Some behave well at
    /// first, and some sit beside the first producer, which is always honest.
    fn hostile_nodes(&mut self, producers: usize, blocks: usize) -> Vec<Group> {
        let nodes = self.away.len();
        let count =
            if self.rng.random() { self.rng.random_range(1..=nodes.div_ceil(10)) } else { 0 };
        let mut members: Vec<usize> = (1..nodes).collect();
        members.shuffle(&mut self.rng);
        let group = |&node: &usize| {
            let kinds = if node < producers && self.rng.random() { PRODUCERS } else { RELAYS };
            let turns_at =
                if self.rng.random_bool(0.25) { self.rng.random_range(1..=blocks) } else { 0 };
            Group {
                among: Some(selection(&[node])),
                hostile: Some(format!("{}@{turns_at}", self.pick(kinds))),
                beside: self.rng.random_bool(0.25).then(|| selection(&[0])),
                ..Group::default()
            }
        };
        members[..count].iter().map(group).collect()
    }

    fn links(&mut self) -> Change {
        let loss: f64 = self.pick(&[0.0, 0.05, 0.2, 0.3, 0.3]);
        Change {
            loss: Some(loss),
            loss_spread: Some(self.pick(&[0.0, loss.min(0.3 - loss)])),
            burst_ms: Some(self.pick(&[0.0, 0.0, 0.0, 20.0, 150.0])),
            jitter_ms: Some(self.pick(&[0.0, 0.0, 5.0])),
            reorder: Some(self.pick(self.reorder)),
            duplicate: Some(self.pick(&[0.0, 0.0, 0.02])),
            ..Change::default()
        }
    }

    /// Up to eight faults, of some of the kinds.
    fn faults(&mut self, blocks: usize, lengths_s: &[f64]) -> Vec<Fault> {
        use Trouble::*;
        let mut kinds = [Stop, Kill, PowerLoss, Pause, Partition, Links];
        kinds.shuffle(&mut self.rng);
        let kinds = &kinds[..self.rng.random_range(1..=kinds.len())];
        let faults = (0..self.rng.random_range(1..=8)).filter_map(|_| {
            let kind = self.pick(kinds);
            self.fault(kind, blocks, lengths_s)
        });
        faults.collect()
    }

    /// `None` if it would collide with an earlier fault.
    fn fault(&mut self, trouble: Trouble, blocks: usize, lengths_s: &[f64]) -> Option<Fault> {
        // Most of what can go wrong does so in a block's first moments.
        let reach_s = self.pick(&[0.03, 0.4, BLOCK_INTERVAL_S]);
        let at_s = self.rng.random_range(0..blocks) as f64 * BLOCK_INTERVAL_S
            + self.rng.random_range(0.0..reach_s);
        let for_s = self.pick(lengths_s) * self.rng.random_range(0.7..1.3);
        let span = (at_s, at_s + for_s);
        let kind = match trouble {
            Trouble::Stop => FaultKind::Stop(self.outage(span)?),
            Trouble::Kill => FaultKind::Kill(self.outage(span)?),
            Trouble::PowerLoss => FaultKind::PowerLoss(self.outage(span)?),
            Trouble::Pause => FaultKind::Pause { nodes: self.victims(span)? },
            Trouble::Partition => {
                reserve(&mut self.cuts, span).then_some(())?;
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
        Some(Outage { nodes: self.victims(span)?, disk: self.pick(DISKS), ..Outage::default() })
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
