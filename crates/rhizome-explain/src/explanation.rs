//! The answer, and how it is put together.

use std::collections::BTreeMap;

use rhizome_trace::Quantity;
use std::collections::BTreeSet;

use serde::Serialize;

use crate::blame::{self, Case, Suspect};
use crate::compare::Comparison;
use crate::delivery::{Block, Delivery, Phase, Span};
use crate::life::{Decided, Life, Stages, Window};
use crate::measure::{BITS_PER_BYTE, Load, Measure};
use crate::traces::{ExplainError, Traces};
use crate::wording::Evidence;
use crate::{DEADLINE_MS, median, phrases, wording};

/// How many healthy blocks a block is held against.
const HEALTHY_BLOCKS: usize = 5;
/// Healthy blocks are sought among this many heights on either side.
const NEARBY: usize = 100;
/// A healthy block took less than this share of the time of the one in question.
const CLEARLY_FASTER: f64 = 0.85;
/// Of a large run, so many nodes are compared besides those on the path.
const SAMPLE: usize = 64;
/// How far back "now" reaches.
const NOW_MS: f64 = 5000.0;
/// A cause is shown if it weighs so many milliseconds, and this share of the first.
const WORTH_SHOWING: (f64, f64) = (30.0, 0.1);
/// For this long before a block, a lost neighbour is worth a note, and the charts show it.
pub(crate) const RECENT_MS: f64 = 60_000.0;
const MAX_CAUSES: usize = 3;
/// How many differences are shown for the first cause, and for each of the others.
const MAX_EVIDENCE: [usize; MAX_CAUSES] = [4, 2, 2];

/// Why one delivery took as long as it did. Its `Display` is the text for an operator.
#[derive(Clone, Debug, Serialize)]
pub struct Explanation {
    /// The block.
    pub height: u64,
    /// Its size, unless no trace saw it live.
    pub bytes: Option<u64>,
    /// Who produced it, by position in the roster.
    pub producer: Option<u32>,
    /// Whose delivery this is.
    pub node: u32,
    /// The names that the roster gives to the producer and the nodes on the block's path.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub names: BTreeMap<u32, String>,
    /// The call to publish, in milliseconds on the traces' clock.
    pub began_ms: f64,
    /// The time from then to the delivery, or else to the end of the node's trace.
    pub took_ms: f64,
    /// Whether the producer only ever refused the block. The state is then that of the refusal.
    pub refused: bool,
    /// Whether the trace shows the delivery.
    pub delivered: bool,
    /// Whether it took over 1.5 s.
    pub late: bool,
    /// Whether it was late, or clearly slower than healthy blocks, other nodes or its causes allow.
    pub slow: bool,
    /// How many nodes' deliveries the traces show or lack.
    pub nodes: usize,
    /// The median of their times, if there are several and most delivered.
    pub median_ms: Option<f64>,
    /// The clearly faster blocks at the same node that it was held against.
    pub healthy_heights: Vec<u64>,
    /// The median of their times.
    pub healthy_ms: Option<f64>,
    /// Where the time went. These add up to `took_ms`.
    pub phases: Vec<PhaseTime>,
    /// The same time step by step, for a waterfall.
    pub spans: Vec<Span>,
    /// The producer's rate and the decision that set it, unless a cause has that.
    pub pace: Option<String>,
    /// What was unusual, the likeliest cause first.
    pub causes: Vec<Cause>,
    /// Whether the block was slow, used half of its time or more, and the first cause does not account for that.
    pub cannot_tell: bool,
    /// Other facts, and what the traces do not show.
    pub notes: Vec<String>,
}

impl Explanation {
    /// The producer, the receiver, the relays on the way and the suspects.
    pub(crate) fn involved(&self) -> BTreeSet<u32> {
        let suspects = self.causes.iter().filter_map(|cause| cause.node);
        let relays = self.spans.iter().map(|span| span.node);
        suspects.chain(relays).chain(self.producer).chain([self.node]).collect()
    }
}

/// The time in one phase.
#[derive(Clone, Debug, Serialize)]
pub struct PhaseTime {
    /// Which.
    pub phase: Phase,
    /// For this block.
    pub ms: f64,
    /// The median for healthy blocks.
    pub healthy_ms: Option<f64>,
}

/// Something that was unusual about a node, a link or the whole mesh.
#[derive(Clone, Debug, Serialize)]
pub struct Cause {
    /// Who, and what that most probably means.
    pub summary: String,
    /// The node in question, if it is one node.
    pub node: Option<u32>,
    /// Other nodes or links with the same trouble.
    pub likewise: Vec<String>,
    /// Whether the delivery waited for it.
    pub on_path: bool,
    /// A rough estimate of its cost, by which causes are ranked.
    pub weight_ms: f64,
    /// The differences that it rests on.
    pub evidence: Vec<Evidence>,
}

impl Traces {
    /// Explains the delivery of a block to one `node`, or else to the slowest.
    pub fn explain(&self, height: u64, node: Option<u32>) -> Result<Explanation, ExplainError> {
        let unknown = || {
            let heights = self.heights();
            let known = heights.first().copied().zip(heights.last().copied());
            ExplainError::UnknownHeight { height, known }
        };
        let block = Block::find(self, height).ok_or_else(unknown)?;
        let delivery = match node {
            Some(node) => block.delivery_to(node).ok_or(ExplainError::UnknownNode(node))?,
            None => block.slowest().ok_or_else(unknown)?,
        };
        Ok(explain(&delivery))
    }

    /// What holds the first trace's node back at the end of its trace, if anything does.
    pub fn limit_now(&self) -> Option<Cause> {
        limit_now(self, self.lives.first()?)
    }
}

fn explain(delivery: &Delivery) -> Explanation {
    let (block, window) = (&delivery.block, delivery.window());
    let healthy = healthy(block, delivery.life, delivery.took());
    let (involved, step) = (delivery.involved(), block.lives.len().div_ceil(SAMPLE));
    let lives = block.lives.iter().enumerate();
    let lives = lives.filter(|(place, life)| place % step == 0 || involved.contains(&life.node));
    let comparison = compare(block, lives.map(|(_, life)| *life).collect(), window, &healthy);
    let cases = blame::cases(&comparison, Some(delivery));

    let healthy_ms = median(healthy.iter().map(Delivery::took));
    let late = delivery.took() > DEADLINE_MS || block.is_refused();
    let waits = block.waits();
    let median_ms =
        median(waits.iter().map(|&(_, wait)| wait)).filter(|ms| ms.is_finite() && waits.len() > 1);
    let usual = healthy_ms.into_iter().chain(median_ms).fold(DEADLINE_MS, f64::min);
    let excess = delivery.took() - usual;
    let is_slow = late || excess > (usual / 2.0).max(DEADLINE_MS / 10.0);
    let is_explained = cases.first().is_some_and(|case| {
        !case.is_only_symptoms() && case.weight >= excess.min(DEADLINE_MS) / 4.0
    });
    let phase = |phase| PhaseTime {
        phase,
        ms: delivery.time_in(phase),
        healthy_ms: median(healthy.iter().map(|other| other.time_in(phase))),
    };
    let least =
        WORTH_SHOWING.0.max(WORTH_SHOWING.1 * cases.first().map_or(0.0, |case| case.weight));
    let shown =
        cases.iter().filter(|case| case.weight >= least && (is_slow || !case.is_only_symptoms()));
    let shown: Vec<_> = shown.zip(MAX_EVIDENCE).collect();
    let is_cited = |life: &&Life| {
        let findings = shown.iter().flat_map(|&(case, most)| case.findings.iter().take(most));
        findings.map(|finding| finding.differences[0]).any(|difference| {
            (difference.measure, difference.life.node) == (Measure::Uplink, life.node)
        })
    };
    let pace =
        block.producer.filter(|life| !is_cited(life)).and_then(|life| wording::pace(life, window));
    let nodes = involved.iter().copied().chain(block.producer_id()).chain([delivery.life.node]);
    let names = nodes.filter_map(|node| Some((node, block.traces.roster_name(node)?.clone())));
    Explanation {
        height: block.height,
        bytes: block.live.map(|live| live.bytes),
        producer: block.producer_id(),
        node: delivery.life.node,
        names: names.collect(),
        began_ms: block.began,
        took_ms: delivery.took(),
        refused: block.is_refused(),
        delivered: delivery.stages.stored.is_some(),
        late,
        slow: is_slow
            || cases
                .first()
                .is_some_and(|case| case.is_on_path && case.weight > delivery.took() / 3.0),
        nodes: waits.len(),
        median_ms,
        healthy_heights: healthy.iter().map(|other| other.block.height).collect(),
        healthy_ms,
        phases: Phase::ALL.map(phase).into(),
        spans: delivery.spans.clone(),
        pace,
        causes: shown.iter().map(|&(case, most)| cause(block, case, most, window)).collect(),
        cannot_tell: is_slow && !is_explained && delivery.took() > DEADLINE_MS / 2.0,
        notes: [notes(delivery), lost_neighbours(&comparison)].concat(),
    }
}

fn limit_now(traces: &Traces, life: &Life) -> Option<Cause> {
    let opened = life
        .blocks
        .iter()
        .filter_map(|(&height, stages)| Some((height, stages.live?.at, stages.stored)));
    let newest = opened
        .filter(|block| block.2.is_some() || block.1 < life.to - DEADLINE_MS)
        .max_by(|a, b| a.1.total_cmp(&b.1));
    let block = Block::find(traces, newest?.0)?;
    let window =
        Window { height: block.height, from: life.to - NOW_MS, to: life.to, links_at: life.to };
    let healthy = healthy(&block, life, f64::INFINITY);
    let cases = blame::cases(&compare(&block, vec![life], window, &healthy), None);
    let limit = cases
        .iter()
        .find(|case| !case.is_only_symptoms() && case.weight >= 3.0 * WORTH_SHOWING.0)?;
    Some(cause(&block, limit, MAX_EVIDENCE[1], window))
}

/// The fastest deliveries to a node of nearby blocks of about the same size, if they were on time and
/// clearly faster than `took`.
fn healthy<'a>(block: &Block<'a>, life: &Life, took: f64) -> Vec<Delivery<'a>> {
    let before = life.blocks.range(..block.height).rev().take(NEARBY);
    let nearby = before.chain(life.blocks.range(block.height..).take(NEARBY));
    let mut alike: Vec<_> = nearby
        .filter_map(|(&height, stages)| {
            let (live, this) = (stages.live?, block.live.or(stages.live)?);
            let is_alike = live.bytes <= 2 * this.bytes && this.bytes <= 2 * live.bytes;
            let is_same_role = (live.producer == life.node) == (this.producer == life.node);
            let rank = (live.producer != this.producer, stages.stored? - live.born);
            (is_alike && is_same_role && height != block.height).then_some((rank, height))
        })
        .collect();
    alike.sort_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let deliveries = (alike.into_iter().take(2 * HEALTHY_BLOCKS))
        .filter_map(|(_, height)| Block::find(block.traces, height)?.delivery_to(life.node));
    let mut healthy: Vec<_> =
        deliveries.filter(|other| other.took() < DEADLINE_MS.min(CLEARLY_FASTER * took)).collect();
    // A block that was merely less slow is no yardstick.
    let best = healthy.first().map_or(0.0, Delivery::took);
    healthy.retain(|other| other.took() * CLEARLY_FASTER * CLEARLY_FASTER < best);
    healthy.truncate(HEALTHY_BLOCKS);
    healthy
}

fn compare<'a>(
    block: &Block<'a>,
    lives: Vec<&'a Life>,
    window: Window,
    healthy: &[Delivery],
) -> Comparison<'a> {
    let seeding = healthy.iter().filter_map(|other| other.block.live).map(|live| live.seeding);
    let load = Load {
        mbit: block.live.map_or(0.0, |live| live.bytes as f64 * BITS_PER_BYTE / 1e6),
        seeding: median(seeding).or(block.live.map(|live| live.seeding)).unwrap_or(0.0),
        window: window.to - window.from,
    };
    let healthy = healthy.iter().map(Delivery::window).collect();
    Comparison { lives, producer: block.producer_id(), window, healthy, load }
}

fn cause(block: &Block, case: &Case, most: usize, window: Window) -> Cause {
    let (traces, root) = (block.traces, &case.findings[0]);
    Cause {
        summary: wording::headline(traces, root, window),
        node: if let Suspect::Node(node) = root.suspect { Some(node) } else { None },
        likewise: case.likewise.iter().map(|&suspect| wording::name(traces, suspect)).collect(),
        on_path: case.is_on_path,
        weight_ms: case.weight,
        evidence: case
            .findings
            .iter()
            .take(most)
            .map(|finding| wording::evidence(finding, block.producer, window))
            .collect(),
    }
}

/// The members that many nodes lost before the block, once the mesh had formed.
fn lost_neighbours(Comparison { lives, window, .. }: &Comparison) -> Vec<String> {
    let mut lost = BTreeMap::<u32, Vec<&Decided>>::new();
    for life in lives {
        let formed = life.blocks.values().filter_map(Stages::opened).fold(window.from, f64::min);
        let since = formed.max(window.from - RECENT_MS);
        for peer in life.acquaintances() {
            let last = life.decisions(Quantity::Linked, Some(peer), window.from).last();
            let recent = last.filter(|(at, decision)| decision.to == 0.0 && *at > since);
            lost.entry(peer).or_default().extend(recent);
        }
    }
    let widely = lost.into_iter().filter(|(_, ends)| ends.len() > (lives.len() / 3).max(1));
    let describe = |(peer, ends): (u32, Vec<&Decided>)| {
        let ((at, decision), count) = (ends[ends.len() / 2], ends.len());
        let ago = phrases::time(window.from - at);
        format!(
            "{count} nodes lost their links to node {peer} about {ago} earlier: {}.",
            decision.reason
        )
    };
    widely.take(MAX_CAUSES).map(describe).collect()
}

fn notes(delivery: &Delivery) -> Vec<String> {
    let Delivery { block, life, stages, .. } = delivery;
    let (mut notes, node) = (block.traces.notes.clone(), life.node);
    let built_in = block.live.and_then(|live| Some(live.built?.at - live.at));
    notes.extend(built_in.map(|ms| {
        format!("The block was streamed for {ms:.0} ms while it was built, which does not count.")
    }));
    match block.producer.map(|life| &life.blocks[&block.height].refused) {
        Some(Some((count, why))) => notes.push(format!("Calls that the producer refused: {count} ({why}).")),
        Some(None) => {}
        None if block.is_bound => notes.push(
            "There is no trace of the producer, and the node heard of the block late: the time counts \
             from the earliest that it can have been published."
                .into(),
        ),
        None if built_in.is_some() => notes.push(
            "There is no trace of the producer: the time counts from the arrival of the last header.".into(),
        ),
        None => notes.push(
            "There is no trace of the producer: the time counts from its first packet, going by the header, \
             and its uplink's share is the one that it planned."
                .into(),
        ),
    }
    let untraced = delivery.involved().into_iter().filter(|_| block.lives.len() > 1);
    let untraced =
        untraced.filter(|&node| block.life_of(node).is_none() && Some(node) != block.producer_id());
    if let untraced @ [_, ..] = &untraced.collect::<Vec<_>>()[..] {
        notes.push(format!(
            "There is no trace of {}, on the last generation's way.",
            phrases::nodes(untraced)
        ));
    }
    if block.producer_id() == Some(node) && !block.is_refused() {
        notes.push(
            "This is the producer's own part. Deliveries are in the other nodes' traces.".into(),
        );
    }
    if life.from > block.began {
        let after = phrases::time(life.from - block.began);
        notes.push(format!(
            "The trace of node {node} begins {after} after the publish: it was probably down."
        ));
    }
    if stages.live.is_none() && stages.offered.is_none() {
        notes.push(format!("Node {node} did not hear of the block while it was live."));
    }
    if stages.discards > 0 {
        notes.push(format!("Attempts that node {node} gave up: {}.", stages.discards));
    }
    if stages.disk_errors > 0 {
        notes.push(format!("Writes that the disk of node {node} refused: {}.", stages.disk_errors));
    }
    notes
}
