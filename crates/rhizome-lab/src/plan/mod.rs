//! A scenario with every choice made: what a driver plays. Times count from the moment all nodes
//! start.

mod conditions;
mod line;
mod votes;

use std::ops::Range;
use std::time::Duration;

use rhizome_mesh::{Finality, Positions, Schedule, Standing};

pub use self::conditions::{BurstScope, Change, Conditions, LinkRule, NodeSet};
pub use self::line::{Bottleneck, Buffer, Flow, Line, Position};
pub use self::votes::VotePlan;
use crate::map::{City, Map};
use crate::position::{PositionPlan, Source};
use crate::record::{Fact, Record, Setting};
use crate::terms::links_in_envelope;
pub use crate::terms::{BlockPlan, Caps, Disk, Ending, FlowKind, NodeId, Role};

/// A client whose publish call failed tries again after this long, unless it was told that the
/// mesh is behind: then it waits for as long as `Retry-After` says.
pub const PUBLISH_RETRY: Duration = Duration::from_millis(250);

/// For one block a node exchanges pieces with at most this many peers.
pub(crate) const MAX_PEERS: usize = 12;

/// How long after a dispute a node's client asks for the blocks by hash. The times are spread, so that
/// the first to ask have no neighbours that have just done so.
pub(crate) fn time_to_decide(node: NodeId, height: u64) -> Duration {
    Duration::from_millis(1500 + u64::from(node).wrapping_add(height) % 16 * 200)
}

/// One concrete run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The source of every random choice.
    pub seed: u64,
    /// The aim for the p99 of all owed deliveries, in milliseconds.
    pub p99_ms: Option<f64>,
    /// The largest IP packet.
    pub mtu: usize,
    /// Whether nodes get their datagrams one by one, and never a run of them in one piece.
    pub single_datagrams: bool,
    /// Whether simulated nodes spread their work, as real ones do on four cores.
    pub spare_cores: bool,
    /// The machines that simulated relays share. Every other node has its own.
    pub machines: Vec<MachinePlan>,
    /// How many blocks each node keeps.
    pub retain_blocks: usize,
    /// For how long it keeps older ones.
    pub retain_seconds: u32,
    /// The cities.
    pub map: Map,
    /// The nodes, in roster order.
    pub nodes: Vec<NodePlan>,
    /// How many of the first nodes may produce.
    pub producers: usize,
    /// How many heights each producer has in a row, in roster order; `None` if any may produce any
    /// height.
    pub turn: Option<u64>,
    /// How many heights above their position clients name the leaders, if the roster leaves that to them.
    pub leaders_ahead: Option<u64>,
    /// How the nodes learn where the chain is.
    pub position: PositionPlan,
    /// Who says that a block is final.
    pub finality: Finality,
    /// Whether clients keep asking their nodes if they are ready, and for the blocks that they lack.
    pub probes: bool,
    /// The blocks, in order of time and height. Never empty.
    pub blocks: Vec<BlockPlan>,
    /// The time over which a client streams each block, unless blocks are whole at the start.
    pub build: Option<Duration>,
    /// The votes that go beside them.
    pub votes: Option<VotePlan>,
    /// What all links are like unless a rule says otherwise.
    pub conditions: Conditions,
    /// Exceptions for some links or some time. Later rules win. The link model applies them by
    /// itself.
    pub link_rules: Vec<LinkRule>,
    /// The lines that several nodes share, in the order in which a packet meets them.
    pub bottlenecks: Vec<Bottleneck>,
    /// Partitions, in order and never overlapping. The link model applies them by itself.
    pub partitions: Vec<Partition>,
    /// What the driver must do to nodes, in order of time.
    pub steps: Vec<Step>,
    /// The time of the last block, step or change. From then on a run may stop as soon as every
    /// running honest node has delivered every block.
    pub quiet: Duration,
    /// The last deadline of any promise: a run stops here whatever is missing.
    pub end: Duration,
}

/// One node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodePlan {
    /// Its position in the map's list.
    pub city: usize,
    /// Its rate caps at the start.
    pub caps: Caps,
    /// Its rate caps from later times on, in order. The link model applies them by itself.
    pub later_caps: Vec<(Duration, Caps)>,
    /// The ceilings in its configuration, if it has any.
    pub told: Option<Caps>,
    /// What its line does with packets beyond its caps.
    pub buffer: Buffer,
    /// Other people's traffic on its uplink.
    pub uplink_traffic: Vec<Flow>,
    /// Other people's traffic on its downlink.
    pub downlink_traffic: Vec<Flow>,
    /// The cores that it must make do with, if they are limited.
    pub cores: Option<Cores>,
    /// The cores that take their place for some time. Later entries win.
    pub starved: Vec<(Range<Duration>, Cores)>,
    /// How much longer than on a good disk each of its syncs takes.
    pub sync_delay: Duration,
    /// How it behaves.
    pub role: Role,
    /// What the roster makes of it. Followers come last.
    pub standing: Standing,
    /// Its weight among the witnesses.
    pub stake: u64,
    /// The nodes that it pins and dials. Each pins it in turn.
    pub upstreams: Vec<NodeId>,
    /// The node that it starts from, if it is an open follower.
    pub first_contact: Option<NodeId>,
    /// How many open followers it serves, if not the default.
    pub open_followers: Option<usize>,
    /// What its client does about a disputed height.
    pub disputes: Disputes,
    /// Whether its client gives it the position, where clients do.
    pub is_told_position: bool,
}

/// What a node's client does when it is told that a producer signed two blocks for a height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disputes {
    /// Asks for both by hash.
    Fetch,
    /// Asks for neither.
    Ignore,
}

/// A simulated machine that several relays share.
#[derive(Clone, Debug, PartialEq)]
pub struct MachinePlan {
    /// Its nodes, those of one city together.
    pub nodes: Vec<NodeId>,
    /// How many cores it has.
    pub cores: usize,
    /// Its speed, as a share of the one at which the simulator's costs were measured.
    pub speed: f64,
    /// What its network would cost at that full speed, for each datagram in or out.
    pub datagram: Duration,
    /// The share of each core's time that its host takes.
    pub stolen: f64,
    /// How long the host keeps a core each time.
    pub bursts: std::ops::RangeInclusive<Duration>,
}

/// Cores that some nodes share.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cores {
    /// The number of the first, counting all that a plan gives out.
    pub first: usize,
    /// How many there are. Only the simulator can give out part of one.
    pub count: f64,
    /// How many nodes share them.
    pub nodes: usize,
}

impl Cores {
    /// Their numbers.
    pub fn numbers(self) -> Range<usize> {
        self.first..self.first + self.count.ceil() as usize
    }

    /// What each node gets while all are busy, as they are when a block passes.
    pub fn each(self) -> f64 {
        self.count / self.nodes as f64
    }
}

impl NodePlan {
    /// Whether it has a client that reads votes, and may send some.
    pub(crate) fn is_voter(&self) -> bool {
        self.role == Role::Honest && self.standing != Standing::Follower
    }

    /// The cores that it must make do with at a time, if they are limited.
    pub fn cores_at(&self, at: Duration) -> Option<Cores> {
        let starved = self.starved.iter().rfind(|(during, _)| during.contains(&at));
        starved.map(|&(_, cores)| cores).or(self.cores)
    }

    /// How long it needs for so much `work`, beginning at a time. Its cores may change meanwhile.
    pub(crate) fn time_for(&self, mut work: Duration, began: Duration) -> Duration {
        let mut at = began;
        loop {
            let share = self.cores_at(at).map_or(1.0, Cores::each);
            let changes = self.starved.iter().flat_map(|(during, _)| [during.start, during.end]);
            let done_at = at + work.div_f64(share);
            let Some(change) = changes.filter(|&change| at < change && change < done_at).min()
            else {
                return done_at - began;
            };
            (work, at) = (work.saturating_sub((change - at).mul_f64(share)), change);
        }
    }

    /// Every set of cores that it is ever limited to.
    pub(crate) fn all_cores(&self) -> impl Iterator<Item = Cores> {
        self.starved.iter().map(|&(_, cores)| cores).chain(self.cores)
    }

    /// Its line outwards.
    pub fn uplink(&self) -> Line {
        self.line(|caps| caps.uplink_mbit, &self.uplink_traffic)
    }

    /// Its line inwards.
    pub fn downlink(&self) -> Line {
        self.line(|caps| caps.downlink_mbit, &self.downlink_traffic)
    }

    fn line(&self, mbit: fn(Caps) -> u32, cross_traffic: &[Flow]) -> Line {
        Line {
            mbit: mbit(self.caps),
            later_mbit: self.later_caps.iter().map(|&(at, caps)| (at, mbit(caps))).collect(),
            buffer: self.buffer,
            cross_traffic: cross_traffic.to_vec(),
        }
    }
}

/// A time during which some nodes cannot reach others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    /// From the cut to the heal, or to [`Duration::MAX`].
    pub during: Range<Duration>,
    /// Nodes on different sides cannot reach each other. A node on no side reaches all.
    pub sides: Vec<Vec<NodeId>>,
    /// Only what a side sends to the sides after it is lost.
    pub one_way: bool,
}

/// Something that the driver does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Step {
    /// When.
    pub at: Duration,
    /// To which node.
    pub node: NodeId,
    /// What. A plan never stops a stopped node or starts a running one.
    pub action: Action,
}

/// What can be done to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// End its process.
    Stop(Ending),
    /// Start it again.
    Start(Disk),
    /// Freeze it.
    Pause,
    /// Let it go on.
    Resume,
    /// Keep a copy of its disk, for a later start with [`Disk::Old`].
    SaveDisk,
}

impl Plan {
    /// Every node's number.
    pub fn ids(&self) -> Range<NodeId> {
        0..self.nodes.len() as NodeId
    }

    /// One node.
    pub fn node(&self, node: NodeId) -> &NodePlan {
        &self.nodes[node as usize]
    }

    /// Where a node is.
    pub fn city(&self, node: NodeId) -> &City {
        &self.map.cities()[self.node(node).city]
    }

    /// What the roster says of who may produce.
    pub fn schedule(&self) -> Schedule {
        match (self.leaders_ahead, self.turn) {
            (Some(_), _) => Schedule::Given,
            (None, Some(length)) => Schedule::Turns { length },
            (None, None) => Schedule::Any,
        }
    }

    /// How many of the blocks' leaders a node's client has named at a time of the run.
    pub fn leaders_named(&self, node: NodeId, at: Duration) -> usize {
        let Some(ahead) = self.leaders_ahead else { return 0 };
        let last = self.position.told(&self.blocks, node, at) + ahead;
        self.blocks.partition_point(|block| block.height <= last)
    }

    /// What the roster says of positions. A sole producer must be trusted if any node is given none.
    pub fn positions(&self) -> Positions {
        let source = self.position.source;
        let is_absent = source.is_client() && self.nodes.iter().any(|node| !node.is_told_position);
        let is_trusted = source == Source::None || (self.producers == 1 && is_absent);
        if is_trusted { Positions::Trusted } else { Positions::Given }
    }

    /// The size of the largest block.
    pub fn max_block_size(&self) -> usize {
        self.blocks.iter().map(|block| block.size).max().unwrap_or(1)
    }

    /// The p99 latency that no protocol can beat: each block once through the narrowest line on its
    /// way, at the real rates of its time, plus the least delay between the two nodes.
    pub fn bound(&self) -> Duration {
        let mut occupied: Vec<_> = self.nodes.iter().map(|node| node.city).collect();
        occupied.sort_unstable();
        occupied.dedup();
        let delays: Vec<_> = self.nodes[..self.producers]
            .iter()
            .map(|node| self.map.least_delays(node.city, &occupied))
            .collect();
        let mut times = Vec::new();
        for block in &self.blocks {
            times.extend(self.transfer_times(block).map(|(node, transfer)| {
                transfer + delays[block.producer as usize][self.node(node).city]
            }));
        }
        times.sort_unstable();
        times.get((times.len() * 99).div_ceil(100).saturating_sub(1)).copied().unwrap_or_default()
    }

    /// The least time that a block needs to get through to each honest node: through its producer's
    /// lossy uplink, the node's downlink and any bottleneck with no way round it.
    pub(crate) fn transfer_times(
        &self,
        block: &BlockPlan,
    ) -> impl Iterator<Item = (NodeId, Duration)> {
        let &BlockPlan { at, size, producer, .. } = block;
        let rules = self.link_rules.iter().filter(|rule| rule.during.contains(&at));
        let least_loss = rules.map(|rule| rule.change.applied_to(self.conditions).least_loss());
        let least_loss = least_loss.fold(self.conditions.least_loss(), f64::min);
        let uplink = f64::from(self.node(producer).uplink().mbit_at(at)) * (1.0 - least_loss);
        let unavoidable: Vec<_> = self
            .bottlenecks
            .iter()
            .filter(|bottleneck| {
                bottleneck.from.iter().chain(bottleneck.to.iter()).count() == self.nodes.len()
            })
            .collect();
        let receivers =
            self.ids().filter(move |&id| id != producer && self.node(id).role == Role::Honest);
        receivers.map(move |node| {
            let shared =
                unavoidable.iter().filter(|bottleneck| bottleneck.is_between(producer, node));
            let rates = shared
                .map(|bottleneck| bottleneck.line.mbit_at(at))
                .chain([self.node(node).downlink().mbit_at(at)]);
            let mbit = rates.map(f64::from).fold(uplink, f64::min).max(1e-3);
            (node, Duration::from_secs_f64(size as f64 * 8e-6 / mbit))
        })
    }

    /// The records that follow from the plan alone: the run, its nodes, and all that the link model
    /// does by itself. `start_us` is the plan's time zero on the records' clock.
    pub fn records(&self, setting: Setting, payloads: bool, start_us: u64) -> Vec<Record> {
        let mut records = Vec::new();
        let mut note = |at: Duration, fact| {
            if at <= self.end {
                records.push(Record { at_us: start_us + at.as_micros() as u64, fact });
            }
        };
        let bound_ms = Some(self.bound().as_secs_f64() * 1e3);
        note(
            Duration::ZERO,
            Fact::Run {
                setting,
                payloads,
                retain_blocks: self.retain_blocks,
                retain_seconds: self.retain_seconds,
                max_block_size: self
                    .max_block_size()
                    .max(rhizome_mesh::Roster::DEFAULT_MAX_BLOCK_SIZE)
                    as u64,
                bound_ms,
            },
        );
        if let Some(build) = self.build {
            note(Duration::ZERO, Fact::Streamed { build_ms: build.as_secs_f64() * 1e3 });
        }
        if let Some(p99_ms) = self.p99_ms {
            note(Duration::ZERO, Fact::Aimed { p99_ms });
        }
        if let Some(p99_ms) = self.votes.as_ref().and_then(|votes| votes.p99_ms) {
            note(Duration::ZERO, Fact::VotesAimed { p99_ms });
        }
        if self.finality == Finality::Host {
            note(Duration::ZERO, Fact::HostFinality);
        }
        if self.position.source != Source::None {
            note(
                Duration::ZERO,
                Fact::PositionGiven { producers: self.ids().take(self.producers).collect() },
            );
        }
        for node in self.ids() {
            let (plan, city) = (self.node(node), self.city(node));
            let (city, continent) = (city.name.clone(), city.continent.clone());
            note(Duration::ZERO, Fact::Node { node, city, continent, role: plan.role.clone() });
            if plan.standing != Standing::Public {
                note(Duration::ZERO, Fact::Unlisted { node });
            }
            if plan.stake != 1 {
                note(Duration::ZERO, Fact::Staked { node, stake: plan.stake });
            }
            let (up, down) = (plan.uplink(), plan.downlink());
            for &at in up.changes().union(&down.changes()) {
                let caps =
                    Caps { uplink_mbit: up.fair_mbit_at(at), downlink_mbit: down.fair_mbit_at(at) };
                note(at, Fact::Capped { node, caps });
            }
            if let Some(cores) = plan.cores {
                note(Duration::ZERO, Fact::Cores { node, share: Some(cores.each()) });
            }
            for at in plan.starved.iter().flat_map(|(during, _)| [during.start, during.end]) {
                note(at, Fact::Cores { node, share: plan.cores_at(at).map(Cores::each) });
                let starved = plan.starved.iter().any(|(during, _)| during.contains(&at));
                note(at, Fact::Starved { node, starved });
            }
        }
        // A sole producer is trusted, whatever the position.
        if self.producers > 1 {
            for (at, height) in self.position.earliest(&self.blocks, self.end) {
                note(at, Fact::Reached { height });
            }
        }
        for Bottleneck { name, from, to, line, .. } in &self.bottlenecks {
            for at in line.changes() {
                let (name, from, to) = (name.clone(), from.iter().collect(), to.iter().collect());
                note(at, Fact::Bottleneck { name, from, to, mbit: line.fair_mbit_at(at) });
            }
        }
        let mut changes: Vec<_> =
            self.link_rules.iter().flat_map(|rule| [rule.during.start, rule.during.end]).collect();
        changes.push(Duration::ZERO);
        changes.sort_unstable();
        changes.dedup();
        for at in changes {
            let sorts = self.sorts_by_links(at);
            let (loss, burst_ms) = self.worst_links(at, &sorts);
            note(at, Fact::Links { loss, burst_ms });
            if !links_in_envelope(loss, burst_ms) {
                note(at, Fact::Confined { nodes: self.owners_of_bad_links(at, &sorts) });
            }
        }
        for partition in &self.partitions {
            let fact =
                Fact::Partitioned { sides: partition.sides.clone(), one_way: partition.one_way };
            note(partition.during.start, fact);
            note(partition.during.end, Fact::Healed);
        }
        records
    }

    /// The nodes, grouped so that those of one sort have the same links at a time.
    fn sorts_by_links(&self, at: Duration) -> Vec<Vec<NodeId>> {
        let rules: Vec<_> =
            self.link_rules.iter().filter(|rule| rule.during.contains(&at)).collect();
        let mut sorts = std::collections::BTreeMap::<_, Vec<NodeId>>::new();
        for id in self.ids() {
            let sort: Vec<_> =
                rules.iter().map(|rule| (rule.from.contains(id), rule.to.contains(id))).collect();
            sorts.entry(sort).or_default().push(id);
        }
        sorts.into_values().collect()
    }

    /// The nodes that have an end of every link outside the envelope. Such a link belongs to the end
    /// that has more of them, or to both if they have as many.
    fn owners_of_bad_links(&self, at: Duration, sorts: &[Vec<NodeId>]) -> Vec<NodeId> {
        let is_bad = |from, to| {
            let link = self.conditions.under(&self.link_rules, at, from, to);
            !links_in_envelope(link.most_loss(), link.burst_ms)
        };
        let bad_ends = |node: NodeId| {
            let others = sorts.iter().enumerate().filter_map(move |(index, sort)| {
                let other = *sort.iter().find(|&&other| other != node)?;
                let count = sort.len() - usize::from(sort[0] == node);
                (is_bad(node, other) || is_bad(other, node)).then_some((index, count))
            });
            Vec::from_iter(others)
        };
        let ends = Vec::from_iter(sorts.iter().map(|sort| bad_ends(sort[0])));
        let bad_links = |sort: usize| ends[sort].iter().map(|&(_, count)| count).sum::<usize>();
        let owns =
            |sort: usize| ends[sort].iter().any(|&(other, _)| bad_links(other) <= bad_links(sort));
        (0..sorts.len()).filter(|&sort| owns(sort)).flat_map(|sort| sorts[sort].clone()).collect()
    }

    /// The highest mean loss and the longest burst of any link at one time.
    fn worst_links(&self, at: Duration, sorts: &[Vec<NodeId>]) -> (f64, f64) {
        // Two of each sort stand for all.
        let examples: Vec<_> = sorts.iter().flat_map(|ids| ids.iter().copied().take(2)).collect();
        let links = examples.iter().flat_map(|&from| examples.iter().map(move |&to| (from, to)));
        links.filter(|(from, to)| from != to).fold((0.0, 0.0), |(loss, burst_ms), (from, to)| {
            let link = self.conditions.under(&self.link_rules, at, from, to);
            (link.most_loss().max(loss), link.burst_ms.max(burst_ms))
        })
    }
}
