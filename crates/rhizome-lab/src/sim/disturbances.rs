//! Scenarios drawn from a seed that disturb a mesh, end the disturbance, and go on publishing for
//! long enough to judge `recovers`.
//!
//! A draw is the text of a scenario file, so `devnet` can play what `sim` found. The file names
//! nodes by groups, and holds at any number of nodes.

use std::fmt;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::map::Map;
use crate::scenario::Scenario;

const BLOCK_INTERVAL_S: f64 = 2.0;
/// What `recovers` allows, and the time of the blocks that it then judges.
const TAIL_S: f64 = 6.0 + 3.0 * BLOCK_INTERVAL_S;
/// The mesh may need this long for each block of a backlog while more fall due: on the worst lines
/// of the envelope, at the 80 % that `stable` requires.
const DRAIN_S_PER_BLOCK: f64 = 1.3;
const WARMUP_S: f64 = 15.0;
// The envelope.
const MIN_MBIT: f64 = 200.0;
const MAX_LOSS: f64 = 0.3;
const MAX_BURST_MS: f64 = 150.0;

/// What a draw can do to a mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Disturbance {
    /// Lines have a lower rate.
    Dip,
    /// Lines lose more, evenly.
    Brownout,
    /// Each link loses some or all packets in bursts of its own.
    LinkBursts,
    /// All links of a line lose some or all packets in the same bursts.
    LineBursts,
    /// Large packets are lost more often than small ones.
    LossBySize,
    /// Lines are slow or lossy from the nodes' start until about the first block.
    BadStart,
    /// Processes are frozen.
    Pause,
    /// Nodes are short of cores.
    Starvation,
    /// Blocks come faster than the envelope allows.
    Overload,
    /// Waves of nodes are killed and start again.
    Kills,
}

impl Disturbance {
    /// Every kind. The last two always leave the envelope.
    pub const ALL: [Self; 10] = [
        Self::Kills,
        Self::Dip,
        Self::Brownout,
        Self::LinkBursts,
        Self::LineBursts,
        Self::LossBySize,
        Self::BadStart,
        Self::Pause,
        Self::Starvation,
        Self::Overload,
    ];
}

impl fmt::Display for Disturbance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Dip => "dip",
            Self::Brownout => "brownout",
            Self::LinkBursts => "link-bursts",
            Self::LineBursts => "line-bursts",
            Self::LossBySize => "loss-by-size",
            Self::BadStart => "bad-start",
            Self::Pause => "pause",
            Self::Starvation => "starvation",
            Self::Overload => "overload",
            Self::Kills => "kills",
        })
    }
}

/// One drawn scenario. No node is told a rate.
#[derive(Clone, Debug)]
pub struct Draw {
    /// What it was drawn from.
    pub seed: u64,
    /// What happens in it.
    pub disturbances: Vec<Disturbance>,
    /// Whether every node stays inside the envelope, so that `on-time` is judged throughout.
    pub inside_envelope: bool,
    /// The scenario file.
    pub text: String,
}

impl Draw {
    /// The draw that `seed` stands for. It has 12 to 40 nodes unless `nodes` says otherwise, which
    /// changes nothing else.
    pub fn new(seed: u64, nodes: Option<usize>) -> Self {
        let mut writer = Writer::new(seed);
        let drawn_nodes = writer.pick(&[12, 12, 12, 12, 14, 16, 16, 20, 24, 40]);
        writer.nodes = nodes.unwrap_or(drawn_nodes);
        let inside_envelope = writer.is_inside;

        let mut disturbances = Disturbance::ALL.to_vec();
        disturbances.truncate(disturbances.len() - if inside_envelope { 2 } else { 0 });
        disturbances.shuffle(&mut writer.rng);
        disturbances.truncate(writer.pick(&[1, 1, 1, 2, 2, 3, 4]));
        disturbances.sort();
        // Kills go first, because a pause must spare the nodes that are down.
        disturbances.iter().rev().for_each(|&disturbance| writer.add(disturbance));

        let pause = writer.pause_beside_kills.take();
        let text = format!("seed = {seed}\n{}", writer.finish());
        let mut draw = Self { seed, disturbances, inside_envelope, text };
        // Only the plan tells whether the kills have left the pause anybody to strike.
        if let Some(pause) = pause
            && draw.scenario().resolve(Map::built_in()).is_err()
        {
            draw.text = draw.text.replace(&pause, "");
            draw.disturbances.retain(|&disturbance| disturbance != Disturbance::Pause);
        }
        draw.text = format!("# Draw {seed}: {draw}.\n{}", draw.text);
        draw
    }

    /// The parsed scenario file.
    pub fn scenario(&self) -> Scenario {
        Scenario::parse(&self.text).expect("a draw is a valid scenario file")
    }
}

impl fmt::Display for Draw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names = Vec::from_iter(self.disturbances.iter().map(ToString::to_string));
        let place = if self.inside_envelope { "inside the envelope" } else { "of any depth" };
        write!(f, "{}, {place}", names.join(" + "))
    }
}

/// Draws the parts of one scenario file.
struct Writer {
    rng: Xoshiro256PlusPlus,
    is_inside: bool,
    nodes: usize,
    mbit: f64,
    loss: f64,
    /// The groups and faults so far.
    tables: String,
    groups: usize,
    /// Words that take the killed nodes out of a selection.
    not_killed: String,
    /// The table of a pause that spares the killed nodes.
    pause_beside_kills: Option<String>,
    /// The intervals between the first blocks.
    intervals_s: Vec<f64>,
    /// When the last disturbance ends, and how many blocks may have piled up by then.
    calm_s: f64,
    backlog: f64,
}

impl Writer {
    fn new(seed: u64) -> Self {
        let mut writer = Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            is_inside: false,
            nodes: 0,
            mbit: 0.0,
            loss: 0.0,
            tables: String::new(),
            groups: 0,
            not_killed: String::new(),
            pause_beside_kills: None,
            intervals_s: Vec::new(),
            calm_s: 0.0,
            backlog: 0.0,
        };
        writer.is_inside = writer.rng.random_bool(0.4);
        writer.mbit = writer.pick(&[220.0, 300.0, 300.0, 1000.0]);
        writer.loss = writer.pick(&[0.0, 0.0, 0.01, 0.1, 0.2, MAX_LOSS]);
        writer
    }

    fn add(&mut self, disturbance: Disturbance) {
        match disturbance {
            Disturbance::Dip => {
                let during = self.during(0.2);
                self.dip(&during);
            }
            Disturbance::Brownout => {
                let during = self.during(0.2);
                self.brownout(&during);
            }
            Disturbance::LinkBursts => self.bursts(["link", "link"]),
            Disturbance::LineBursts => self.bursts(["sender", "receiver"]),
            Disturbance::LossBySize => {
                let (during, loss) = (self.lasting(), self.raised_loss(0.7));
                let set = format!("loss = {loss:.2}, loss_by_size = true");
                self.links(&during, [&set, &set]);
            }
            Disturbance::BadStart => {
                let during = -WARMUP_S..self.rng.random_range(-10.0..4.0);
                if self.rng.random_bool(0.7) { self.dip(&during) } else { self.brownout(&during) }
            }
            Disturbance::Pause => {
                let (during, nodes) = (self.during(0.05), self.target());
                let keys = format!("nodes = \"{nodes}{}\"", self.not_killed);
                let start = self.tables.len();
                self.fault("pause", &during, &keys, true);
                self.pause_beside_kills =
                    (!self.not_killed.is_empty()).then(|| self.tables[start..].into());
            }
            Disturbance::Starvation => {
                let (during, nodes) = (self.during(0.5), self.target());
                let count = nodes.count(self.nodes) as f64;
                let cores = count * self.log_uniform(0.01..0.3);
                self.fault(
                    "starve",
                    &during,
                    &format!("nodes = \"{nodes}\"\ncores = {cores:.2}"),
                    true,
                );
            }
            Disturbance::Overload => {
                let (before, extra) = (self.rng.random_range(0..=2), self.rng.random_range(3..=12));
                let interval_s = self.log_uniform(0.05..0.8);
                self.intervals_s =
                    [vec![BLOCK_INTERVAL_S; before], vec![interval_s; extra]].concat();
                self.calm_s = self.calm_s.max(self.intervals_s.iter().sum());
            }
            Disturbance::Kills => self.kills(),
        }
    }

    fn dip(&mut self, during: &Range<f64>) {
        let least = if self.is_inside { MIN_MBIT } else { 1.0 };
        let (mbit, nodes) = (self.log_uniform(least..self.mbit).round(), self.target());
        let (up, down) = (format!("\nuplink_mbit = {mbit}"), format!("\ndownlink_mbit = {mbit}"));
        let caps = self.pick(&[&up, &down, &(up.clone() + &down), &(up.clone() + &down)]).clone();
        self.fault("caps", during, &format!("nodes = \"{nodes}\"{caps}"), !self.is_inside);
    }

    fn brownout(&mut self, during: &Range<f64>) {
        let set = format!("loss = {:.2}", self.raised_loss(1.1).min(1.0));
        self.links(during, [&set, &set]);
    }

    /// `scopes` are the values of `burst_on` for what the target sends and for what it receives.
    fn bursts(&mut self, scopes: [&str; 2]) {
        let during = self.lasting();
        let longest_ms = if self.is_inside { MAX_BURST_MS } else { 1_000.0 };
        let burst_ms = self.log_uniform(10.0..2.0 * longest_ms).min(longest_ms).round();
        let loss = self.raised_loss(0.6);
        let burst_loss = self.rng.random_range(loss + 0.1..1.3).min(1.0);
        let calm_loss = self.pick(&[0.0, self.loss.min(loss / 2.0)]);
        let [out, back] = scopes.map(|scope| {
            format!(
                "loss = {loss:.2}, burst_ms = {burst_ms}, burst_loss = {burst_loss:.2}, \
                 calm_loss = {calm_loss:.2}, burst_on = \"{scope}\""
            )
        });
        self.links(&during, [&out, &back]);
    }

    /// Changes what a target sends, what it receives, or both.
    fn links(&mut self, during: &Range<f64>, [out, back]: [&str; 2]) {
        let nodes = self.target();
        let (out, back) = (("from", out), ("to", back));
        for (end, set) in self.pick(&[&[out][..], &[back], &[back, out], &[back, out]]) {
            let keys = format!("{end} = \"{nodes}\"\nset = {{ {set} }}");
            self.fault("links", during, &keys, !self.is_inside);
        }
    }

    /// Up to three waves of relays, or one of the producers or of all nodes.
    fn kills(&mut self) {
        let waves = match self.rng.random_range(0..10) {
            0 => vec![Target::Producers],
            1 => vec![Target::All],
            _ => {
                let waves = self.rng.random_range(1..=3);
                let share = self.rng.random_range(0.1..0.45) / f64::from(waves);
                (0..waves).map(|_| self.relays(share, false)).collect()
            }
        };
        let mut at_s = self.start();
        for nodes in waves {
            let during = at_s..at_s + self.log_uniform(0.2..8.0);
            let disk = match nodes {
                Target::Relays { .. } => self.pick(&["intact", "intact", "empty"]),
                Target::Producers | Target::All => "intact",
            };
            let stops_blocks = !matches!(nodes, Target::Relays { .. });
            self.fault(
                "kill",
                &during,
                &format!("nodes = \"{nodes}\"\ndisk = \"{disk}\""),
                stops_blocks,
            );
            self.not_killed += &format!(" !{nodes}");
            at_s += self.rng.random_range(0.3..3.0);
        }
    }

    /// The producers, one relay, up to a third of the relays, or all nodes.
    fn target(&mut self) -> Target {
        match self.rng.random_range(0..8) {
            0..3 => Target::Producers,
            3 => self.relays(0.0, true),
            4..6 => {
                let share = self.rng.random_range(0.1..0.33);
                self.relays(share, true)
            }
            _ => Target::All,
        }
    }

    /// A new group with this share of the nodes, and at least one.
    fn relays(&mut self, share: f64, may_overlap: bool) -> Target {
        self.groups += 1;
        let count = ((share * self.nodes as f64) as usize).max(1);
        let target = Target::Relays { group: self.groups, count };
        let among = if may_overlap { "among = \"all !producers\"\n" } else { "" };
        self.tables += &format!("\n[[group]]\nname = \"{target}\"\n{among}count = {count}\n");
        target
    }

    fn fault(&mut self, kind: &str, during: &Range<f64>, keys: &str, may_stop_blocks: bool) {
        let (at_s, for_s) = (during.start, during.end - during.start);
        self.tables += &format!(
            "\n[[fault]]\ndo = \"{kind}\"\nat_s = {at_s:.2}\nfor_s = {for_s:.2}\n{keys}\n"
        );
        self.calm_s = self.calm_s.max(during.end);
        if may_stop_blocks {
            let blocks = (during.end - at_s.max(0.0)) / BLOCK_INTERVAL_S;
            self.backlog = self.backlog.max(blocks + 1.0);
        }
    }

    /// Most disturbances begin while one of the first blocks is under way.
    fn start(&mut self) -> f64 {
        let reach_s = self.pick(&[0.3, BLOCK_INTERVAL_S]);
        f64::from(self.rng.random_range(0..3)) * BLOCK_INTERVAL_S
            + self.rng.random_range(0.0..reach_s)
    }

    /// Mostly up to 8 s, and now and then up to 30 s.
    fn during(&mut self, shortest_s: f64) -> Range<f64> {
        let start = self.start();
        let lengths_s = if self.rng.random_bool(0.06) { 8.0..30.0 } else { shortest_s..8.0 };
        start..start + self.log_uniform(lengths_s)
    }

    /// The time of a property of links, which in a third of the draws is there from the start.
    fn lasting(&mut self) -> Range<f64> {
        let during = self.during(2.0);
        if self.rng.random_bool(1.0 / 3.0) { -WARMUP_S..during.end } else { during }
    }

    /// A mean loss up to `most`, or up to the envelope's edge and often at it.
    fn raised_loss(&mut self, most: f64) -> f64 {
        if self.is_inside {
            self.rng.random_range(self.loss.max(0.05)..1.3 * MAX_LOSS).min(MAX_LOSS)
        } else {
            self.rng.random_range(self.loss.max(0.1)..most)
        }
    }

    fn log_uniform(&mut self, range: Range<f64>) -> f64 {
        self.rng.random_range(range.start.ln()..range.end.ln()).exp()
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.rng).expect("no list of choices is empty")
    }

    fn finish(mut self) -> String {
        let (producers, turn) = self.pick(&[(1, 1), (1, 1), (1, 1), (2, 5), (3, 1)]);
        let queue_ms = self.pick(&[10, 25, 25, 100]);
        let hurried = self.intervals_s.iter().filter(|&&interval| interval < BLOCK_INTERVAL_S);
        let backlog = self.backlog + hurried.count() as f64;
        let last_s = self.calm_s + backlog * DRAIN_S_PER_BLOCK + TAIL_S;
        let usual = ((last_s - self.intervals_s.iter().sum::<f64>()) / BLOCK_INTERVAL_S) as usize;
        let blocks = self.intervals_s.len() + usual + 1;
        // The list repeats, so an overload needs it in full.
        let listed = if self.intervals_s.is_empty() { 1 } else { blocks };
        self.intervals_s.resize(listed, BLOCK_INTERVAL_S);
        let Self { nodes, mbit, loss, intervals_s, tables, .. } = self;
        format!(
            "nodes = {nodes}\nproducers = {producers}\nturn = {turn}\nmbit = {mbit}\n\
             queue_ms = {queue_ms}\nlinks.loss = {loss:.2}\nwarmup_s = {WARMUP_S}\n\
             blocks = {blocks}\nblock_intervals_s = {intervals_s:.2?}\n{tables}"
        )
    }
}

/// The nodes that a disturbance strikes. It prints as a selection.
#[derive(Clone, Copy)]
enum Target {
    Producers,
    Relays { group: usize, count: usize },
    All,
}

impl Target {
    /// How many of them work at once. Producers take turns.
    fn count(self, nodes: usize) -> usize {
        match self {
            Self::Producers => 1,
            Self::Relays { count, .. } => count,
            Self::All => nodes,
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Producers => f.write_str("producers"),
            Self::Relays { group, .. } => write!(f, "relays-{group}"),
            Self::All => f.write_str("all"),
        }
    }
}
