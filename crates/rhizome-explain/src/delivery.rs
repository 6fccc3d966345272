//! Where the time of one delivery went.
//!
//! Invariant: a delivery's spans follow each other without a gap, so they add up to its time.

use std::collections::BTreeSet;

use rhizome_trace::{Event, Way};
use serde::Serialize;

use crate::life::{Life, Live, Stages, Window};
use crate::traces::Traces;
use crate::{DEADLINE_MS, phrases};

/// What holds a block up shows within this time of its arrival. Later state would only dilute it.
const LONGEST_WINDOW_MS: f64 = 6000.0;

/// What a block was waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The producer refused the block, or held it behind earlier ones.
    Waiting,
    /// The producer was sending its first copy.
    Uplink,
    /// The last generation went down its tree.
    Hops,
    /// The last generation was pulled, because its tree did not bring it.
    Repair,
    /// Hashing and signing at the producer, and verifying, decoding and hashing at the end.
    Cpu,
    /// The syncs at the producer and at the end.
    Disk,
}

impl Phase {
    /// In the order in which they are shown.
    pub const ALL: [Phase; 6] =
        [Phase::Waiting, Phase::Uplink, Phase::Hops, Phase::Repair, Phase::Cpu, Phase::Disk];

    /// What an operator is shown.
    pub fn label(self) -> &'static str {
        match self {
            Phase::Waiting => "waiting to be accepted",
            Phase::Uplink => "producer's uplink",
            Phase::Hops => "hops",
            Phase::Repair => "repair",
            Phase::Cpu => "CPU",
            Phase::Disk => "disk",
        }
    }
}

/// One bar of the waterfall.
#[derive(Clone, Debug, Serialize)]
pub struct Span {
    /// What it counts towards.
    pub phase: Phase,
    /// The node at which it ends.
    pub node: u32,
    /// What happened, in a few words.
    pub what: String,
    /// When it began, in milliseconds since the call to publish.
    pub from_ms: f64,
    /// When it ended.
    pub to_ms: f64,
}

/// One block, as all traces saw it.
#[derive(Clone)]
pub(crate) struct Block<'a> {
    pub traces: &'a Traces,
    pub height: u64,
    /// Its header's figures, if any node saw it live.
    pub live: Option<Live>,
    pub producer: Option<&'a Life>,
    /// The call to publish, or the best guess at it.
    pub began: f64,
    /// The publish may have been much later than `began`.
    pub is_bound: bool,
    /// For each node that has any, the trace that says most about the block.
    pub lives: Vec<&'a Life>,
}

/// One node's wait for a block.
pub(crate) struct Delivery<'a> {
    pub block: Block<'a>,
    pub life: &'a Life,
    pub stages: Stages,
    /// The delivery, or else the end of the trace.
    pub ended: f64,
    pub spans: Vec<Span>,
    /// The last generation's way, from as near to the producer as the traces reach.
    pub hops: Vec<Hop>,
}

pub(crate) struct Hop {
    pub generation: u16,
    pub from: u32,
    pub to: u32,
    pub at: f64,
    pub way: Way,
    /// The neighbours that were asked first and left.
    pub abandoned: Vec<u32>,
}

impl<'a> Block<'a> {
    pub fn find(traces: &'a Traces, height: u64) -> Option<Block<'a>> {
        let seen = traces.lives.iter().filter_map(|life| Some((life, life.blocks.get(&height)?)));
        let signed = seen.clone().filter(|(_, stages)| stages.saving.is_some());
        let offered = seen.clone().filter(|(_, stages)| stages.offered.is_some());
        let producer =
            signed.min_by(|a, b| a.0.from.total_cmp(&b.0.from).then(b.0.to.total_cmp(&a.0.to)));
        let producer = producer.or(offered.clone().next_back());
        let live = seen.clone().filter_map(|(_, stages)| stages.live);
        let heard = seen.clone().filter_map(|(life, stages)| Some((life, stages.opened()?)));
        let first_to_hear = heard.min_by(|a, b| a.1.total_cmp(&b.1)).map(|(life, _)| life);
        let (began, is_bound) = match producer {
            Some((_, stages)) => (stages.offered.or(stages.saving)?, false),
            None => first_to_hear?.date(height)?,
        };
        let live = producer.and_then(|(_, stages)| stages.live).or(live.clone().next());

        let best = |lives: &'a [Life]| {
            let rank = |life: &&Life| {
                let stages = life.blocks.get(&height);
                let is_stored = stages
                    .is_some_and(|stages| stages.stored.is_some() && stages.opened().is_some());
                (is_stored, life.from <= began)
            };
            lives
                .iter()
                .filter(|life| life.to >= began)
                .max_by_key(rank)
                .filter(|life| rank(life) != (false, false))
        };
        let lives = traces.lives.chunk_by(|a, b| a.node == b.node).filter_map(best).collect();
        Some(Block {
            traces,
            height,
            live,
            producer: producer.map(|(life, _)| life),
            began,
            is_bound,
            lives,
        })
    }

    pub fn producer_id(&self) -> Option<u32> {
        self.producer.map(|life| life.node).or(self.live.map(|live| live.producer))
    }

    /// Whether the producer was called and never took the block.
    pub fn is_refused(&self) -> bool {
        let own = self.producer.map(|life| &life.blocks[&self.height]);
        own.is_some_and(|stages| stages.refused.is_some() && stages.signing.is_none())
            && self.live.is_none()
    }

    /// When the producer had sent a whole block's worth, if its trace shows that.
    fn seeded(&self) -> Option<f64> {
        let copies = self.producer?.first_copies(self.height);
        copies.get(self.live?.generations.checked_sub(1)?).map(|&(at, ..)| at)
    }

    pub fn life_of(&self, node: u32) -> Option<&'a Life> {
        Some(self.lives[self.lives.binary_search_by_key(&node, |life| life.node).ok()?])
    }

    /// How long each node waited that was running from the publish until it had the block, or until
    /// the traces end. Without any such node, the others count.
    pub fn waits(&self) -> Vec<(&'a Life, f64)> {
        let last = self.lives.iter().map(|life| life.to).fold(f64::MIN, f64::max);
        let wait = |life: &&'a Life| {
            let stored = life.blocks.get(&self.height).and_then(|stages| stages.stored);
            (*life, stored.map_or(f64::INFINITY, |at| at - self.began))
        };
        let counts = |(life, wait): &(&Life, f64)| {
            Some(life.node) != self.producer_id()
                && life.from <= self.began
                && (wait.is_finite() || life.to > last - DEADLINE_MS)
        };
        let all = self.lives.iter().map(wait);
        let counted: Vec<_> = all.clone().filter(counts).collect();
        if counted.is_empty() { all.collect() } else { counted }
    }

    pub fn slowest(&self) -> Option<Delivery<'a>> {
        if self.is_refused() {
            return self.delivery_to(self.producer_id()?);
        }
        let (life, _) = self.waits().into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        self.delivery_to(life.node)
    }

    pub fn delivery_to(&self, node: u32) -> Option<Delivery<'a>> {
        let life = self.life_of(node)?;
        let stages = life.blocks.get(&self.height).cloned().unwrap_or_default();
        let mut ended = stages.stored.unwrap_or(life.to).max(self.began);
        if Some(node) == self.producer_id() {
            // A producer stores its block long before it has sent it.
            ended = ended.max(self.seeded().unwrap_or(ended));
        }
        let ended = if self.is_refused() { ended.min(self.began + DEADLINE_MS) } else { ended };
        let hops = self.follow_back(life, &stages);
        let mut delivery =
            Delivery { block: self.clone(), life, stages, ended, spans: Vec::new(), hops };
        delivery.divide();
        Some(delivery)
    }

    /// The way of the generation that gave a node enough.
    fn follow_back(&self, life: &'a Life, stages: &Stages) -> Vec<Hop> {
        let completions =
            life.generations(self.height).iter().filter_map(|(at, event)| match event {
                Event::Completed { generation, .. } if Some(*at) <= stages.storing => {
                    Some(*generation)
                }
                _ => None,
            });
        // After a discard the count starts again, so then the last one stands in.
        let needed = self.live.filter(|_| stages.discards == 0).map(|live| live.generations);
        let Some(generation) = completions.take(needed.unwrap_or(usize::MAX)).last() else {
            return Vec::new();
        };
        let (mut hops, mut next) = (Vec::<Hop>::new(), Some(life));
        while let Some(life) = next.filter(|life| hops.iter().all(|hop| hop.to != life.node))
            && let Some(hop) = self.hop_to(life, generation)
        {
            next = self.life_of(hop.from).filter(|_| Some(hop.from) != self.producer_id());
            hops.push(hop);
        }
        hops.reverse();
        hops
    }

    fn hop_to(&self, life: &Life, wanted: u16) -> Option<Hop> {
        let (mut abandoned, mut hop) = (Vec::new(), None);
        for &(at, ref event) in life.generations(self.height) {
            match *event {
                Event::Moved { generation, from, way: Way::Late | Way::Withheld, .. }
                    if generation == wanted && !abandoned.contains(&from) =>
                {
                    abandoned.push(from);
                }
                Event::Completed { generation, from, way, .. } if generation == wanted => {
                    let abandoned =
                        abandoned.iter().copied().filter(|&other| other != from).collect();
                    hop = Some(Hop { generation, from, to: life.node, at, way, abandoned });
                }
                _ => {}
            }
        }
        hop
    }
}

impl Delivery<'_> {
    pub fn took(&self) -> f64 {
        self.ended - self.block.began
    }

    /// The time whose state counts.
    pub fn window(&self) -> Window {
        let sent = self.block.live.map_or(self.block.began, |live| live.born.max(self.block.began));
        let to = self.ended.min(sent.max(self.stages.opened().unwrap_or(sent)) + LONGEST_WINDOW_MS);
        Window::of_block(self.block.height, self.block.began, to)
    }

    pub fn time_in(&self, phase: Phase) -> f64 {
        let spans = self.spans.iter().filter(|span| span.phase == phase);
        spans.fold(0.0, |sum, span| sum + span.to_ms - span.from_ms)
    }

    /// The nodes that had a part in the last generation.
    pub fn involved(&self) -> BTreeSet<u32> {
        let hops = self.hops.iter().flat_map(|hop| hop.abandoned.iter().copied().chain([hop.from]));
        let copies = self.block.producer.map(|life| life.first_copies(self.block.height));
        let is_last = |&(_, generation, _): &(f64, u16, u32)| {
            self.hops.iter().any(|hop| hop.generation == generation)
        };
        let first_hop = copies.into_iter().flatten().filter(is_last).map(|(.., to)| to);
        hops.chain(first_hop).chain([self.life.node]).chain(self.block.producer_id()).collect()
    }

    fn divide(&mut self) {
        let (block, me) = (&self.block, self.life.node);
        let mut ends: Vec<(Phase, u32, String, Option<f64>)> = Vec::new();
        if let Some(life) = block.producer {
            let (own, node) = (&life.blocks[&block.height], life.node);
            ends.push((Phase::Waiting, node, "waits for its turn".into(), own.signing));
            ends.push((Phase::Cpu, node, "hashes and signs".into(), own.saving));
            ends.push((
                Phase::Disk,
                node,
                "syncs before sending".into(),
                own.live.map(|live| live.whole_at()),
            ));
        }
        if let Some(live) = block.live {
            let unseen = block.producer.map_or(block.began + live.seeding_left(), |life| life.to);
            let enough = self.hops.last().map_or(f64::INFINITY, |hop| hop.at);
            let seeded = block.seeded().unwrap_or(unseen).min(enough);
            ends.push((Phase::Uplink, live.producer, "sends the first copy".into(), Some(seeded)));
        }
        // A relay passes pieces on before it has them all, so a child may finish before its parent.
        for (place, hop) in self.hops.iter().enumerate() {
            let at = self.hops[place..].iter().map(|hop| hop.at).reduce(f64::min);
            let is_pushed =
                hop.way == Way::Tree && hop.abandoned.is_empty() && self.stages.live.is_some();
            let phase = if is_pushed { Phase::Hops } else { Phase::Repair };
            ends.push((phase, hop.to, hop.describe(), at));
        }
        if self.hops.is_empty() && Some(me) != block.producer_id() {
            ends.push((Phase::Repair, me, "lacks generations".into(), self.stages.storing));
        }
        if Some(me) != block.producer_id() {
            ends.push((Phase::Cpu, me, "verifies, decodes and hashes".into(), self.stages.storing));
        }
        ends.push((Phase::Disk, me, "syncs".into(), self.stages.stored));

        // A step that never ended takes all the time that is left.
        let mut from_ms = 0.0;
        for (phase, node, what, at) in ends {
            let to_ms = at.unwrap_or(self.ended).min(self.ended) - block.began;
            if to_ms > from_ms {
                self.spans.push(Span { phase, node, what, from_ms, to_ms });
                from_ms = to_ms;
            }
        }
    }
}

impl Hop {
    fn describe(&self) -> String {
        let verb = if self.way == Way::Tree { "gets" } else { "pulls" };
        let mut text = format!("{verb} generation {} from node {}", self.generation, self.from);
        if !self.abandoned.is_empty() {
            text += &format!(", after waiting for {}", phrases::nodes(&self.abandoned));
        }
        text
    }
}
