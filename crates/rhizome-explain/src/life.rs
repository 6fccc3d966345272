//! One trace, indexed. All times are in milliseconds, on the clock that the traces share.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use rhizome_trace::{Decision, Event, Quantity, Record, Stage, Trace, TraceError};

/// A stall this long is a pause of the whole process, and no wait for a core.
pub(crate) const PAUSE_MS: f64 = 400.0;

/// A link is named by its peer, and the node itself by `None`.
pub(crate) type Subject = Option<u32>;

/// A decision and its time.
pub(crate) type Decided = (f64, Decision);

/// What one process of a node recorded.
pub(crate) struct Life {
    pub trace: Trace,
    pub node: u32,
    /// The first and the last moment that the trace covers.
    pub from: f64,
    pub to: f64,
    pub blocks: BTreeMap<u64, Stages>,
    /// When the node's clock showed zero.
    zero: f64,
    /// Decoded on first use, since a large run has thousands of traces and few are looked into.
    detail: OnceLock<Detail>,
}

/// When a block reached each [`Stage`] at one node.
#[derive(Clone, Debug, Default)]
pub(crate) struct Stages {
    /// The first call to publish, whether or not it was refused.
    pub offered: Option<f64>,
    /// How often a call was refused, and the last reason.
    pub refused: Option<(usize, String)>,
    pub signing: Option<f64>,
    pub saving: Option<f64>,
    pub live: Option<Live>,
    pub fetching: Option<f64>,
    pub storing: Option<f64>,
    pub stored: Option<f64>,
    pub discards: usize,
    pub disk_errors: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Live {
    pub at: f64,
    /// When the producer began to send, going by the neighbours' word.
    pub born: f64,
    pub producer: u32,
    pub bytes: u64,
    pub generations: usize,
    pub seeding: f64,
    pub built: Option<Built>,
}

/// The end of a streamed block's building.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Built {
    /// When the node had the last header.
    pub at: f64,
    /// How much of [`Live::seeding`] was over by then.
    pub seeded: f64,
}

impl Live {
    /// When the node began to gather or send under the whole block's header.
    pub fn whole_at(&self) -> f64 {
        self.built.map_or(self.at, |built| built.at)
    }

    /// How long the producer expected to go on sending from then.
    pub fn seeding_left(&self) -> f64 {
        self.built.map_or(self.seeding, |built| (self.seeding - built.seeded).max(0.0))
    }
}

pub(crate) struct Sample {
    pub at: f64,
    values: Vec<(Quantity, u32)>,
}

#[derive(Default)]
struct Detail {
    samples: BTreeMap<Subject, Vec<Sample>>,
    decisions: BTreeMap<(Quantity, Subject), Vec<Decided>>,
    generations: BTreeMap<u64, Vec<(f64, Event)>>,
}

/// A stretch of time, and the block that was on its way.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    pub height: u64,
    pub from: f64,
    pub to: f64,
    /// When the node's links are counted: as a block began, or at the present.
    pub links_at: f64,
}

impl Window {
    /// The time in which a block was on its way.
    pub fn of_block(height: u64, from: f64, to: f64) -> Window {
        Window { height, from, to, links_at: from }
    }
}

impl Sample {
    pub fn get(&self, quantity: Quantity) -> Option<f64> {
        self.values.iter().find(|(known, _)| *known == quantity).map(|&(_, value)| value.into())
    }
}

impl Life {
    pub fn new(trace: Trace) -> Result<Life, TraceError> {
        let node = trace.members.first().ok_or(TraceError::NotATrace)?.id;
        let (zero, blocks, detail) = (trace.zero_us as f64 / 1e3, BTreeMap::new(), OnceLock::new());
        let mut life = Life { trace, node, from: 0.0, to: 0.0, blocks, zero, detail };
        life.index()?;
        Ok(life)
    }

    /// Corrects a clock that is `ahead` of the others.
    pub fn shift(&mut self, ahead: f64) -> Result<(), TraceError> {
        (self.zero, self.detail) = (self.zero - ahead, OnceLock::new());
        self.index()
    }

    /// A time on the node's own clock, on the shared one.
    pub fn time(&self, at_us: u64) -> f64 {
        self.zero + at_us as f64 / 1e3
    }

    fn index(&mut self) -> Result<(), TraceError> {
        let (mut blocks, mut last_us) = (BTreeMap::<u64, Stages>::new(), self.trace.from_us());
        for record in self.trace.records() {
            let Record { at_us, event } = record?;
            last_us = last_us.max(at_us);
            if let Event::Block { height, stage } = event {
                blocks.entry(height).or_default().record(self.time(at_us), stage);
            }
        }
        (self.from, self.to) = (self.time(self.trace.from_us()), self.time(last_us));
        self.blocks = blocks;
        Ok(())
    }

    fn detail(&self) -> &Detail {
        self.detail.get_or_init(|| {
            let mut detail = Detail::default();
            for Record { at_us, event } in self.trace.records().flatten() {
                let at = self.time(at_us);
                match event {
                    Event::State { peer, values } => {
                        detail.samples.entry(peer).or_default().push(Sample { at, values });
                    }
                    Event::Decided { quantity, peer, decision } => {
                        detail.decisions.entry((quantity, peer)).or_default().push((at, decision));
                    }
                    Event::Sent { height, .. }
                    | Event::Moved { height, .. }
                    | Event::Completed { height, .. } => {
                        detail.generations.entry(height).or_default().push((at, event));
                    }
                    Event::Block { .. } => {}
                }
            }
            detail
        })
    }

    pub fn all_samples(&self, subject: Subject) -> &[Sample] {
        self.detail().samples.get(&subject).map_or(&[], Vec::as_slice)
    }

    /// The samples within a window and the node's first after it, which tells of the window's end.
    pub fn samples(&self, subject: Subject, window: Window) -> &[Sample] {
        let next = self.all_samples(None).iter().find(|sample| sample.at >= window.to);
        let (to, all) = (next.map_or(window.to, |sample| sample.at), self.all_samples(subject));
        let first = all.partition_point(|sample| sample.at < window.from);
        &all[first..all.partition_point(|sample| sample.at <= to).max(first)]
    }

    /// The node's neighbours during a window.
    pub fn peers(&self, window: Window) -> Vec<u32> {
        let subjects = self.detail().samples.keys().flatten().copied();
        subjects.filter(|&peer| !self.samples(Some(peer), window).is_empty()).collect()
    }

    /// Every peer that the node has had a link with.
    pub fn acquaintances(&self) -> impl Iterator<Item = u32> + Clone {
        self.trace.members.iter().skip(1).map(|member| member.id)
    }

    /// The decisions about a quantity up to a time, oldest first.
    pub fn decisions(&self, quantity: Quantity, subject: Subject, to: f64) -> &[Decided] {
        let all = self.detail().decisions.get(&(quantity, subject)).map_or(&[][..], Vec::as_slice);
        &all[..all.partition_point(|(at, _)| *at <= to)]
    }

    /// When a block was published, going by this trace alone, and whether that is only the earliest
    /// that it can have been.
    pub fn date(&self, height: u64) -> Option<(f64, bool)> {
        let stages = self.blocks.get(&height)?;
        let Some(live) = stages.live else {
            let before = self.blocks.range(..height).rev().find_map(|(_, stages)| stages.live);
            return Some((before.map_or(self.from, |live| live.at).min(stages.opened()?), true));
        };
        if let Some(built) = live.built {
            return Some((built.at, false));
        }
        // A header does not age while it waits in the socket of a paused process.
        let near = self.samples(None, Window::of_block(height, live.born, live.at)).first();
        let pause =
            near.and_then(|sample| sample.get(Quantity::Stalled)).filter(|&ms| ms >= PAUSE_MS);
        let began = near.zip(pause).map_or(live.born, |(sample, pause)| sample.at - pause);
        Some((began.min(live.born), began < live.born))
    }

    /// What happened to a block's generations, oldest first.
    pub fn generations(&self, height: u64) -> &[(f64, Event)] {
        self.detail().generations.get(&height).map_or(&[], Vec::as_slice)
    }

    /// How many generations of any block were completed during a window.
    pub fn completions(&self, window: Window) -> usize {
        let within = |events: &Vec<(f64, Event)>| {
            let events = &events[events.partition_point(|(at, _)| *at < window.from)..];
            let events = events.iter().take_while(|(at, _)| *at <= window.to);
            events.filter(|(_, event)| matches!(event, Event::Completed { .. })).count()
        };
        self.detail().generations.values().map(within).sum()
    }

    /// At a producer, each generation's first sending: when, which, and to whom.
    pub fn first_copies(&self, height: u64) -> Vec<(f64, u16, u32)> {
        let mut seen = std::collections::BTreeSet::new();
        let first = |(at, event): &(f64, Event)| match *event {
            Event::Sent { generation, to, .. } if seen.insert(generation) => {
                Some((*at, generation, to))
            }
            _ => None,
        };
        self.generations(height).iter().filter_map(first).collect()
    }
}

impl Stages {
    fn record(&mut self, at: f64, stage: Stage) {
        let first = match stage {
            Stage::Refused(reason) => {
                if self.signing.is_none() {
                    let count = self.refused.as_ref().map_or(0, |(count, _)| *count);
                    self.refused = Some((count + 1, reason.into()));
                }
                &mut self.offered
            }
            Stage::Accepted => &mut self.offered,
            Stage::Signing => &mut self.signing,
            Stage::Saving => &mut self.saving,
            Stage::Live { producer, bytes, generations, seeding_ms, age_ms } => {
                let (born, seeding) = (at - f64::from(age_ms), seeding_ms.into());
                let generations = generations as usize;
                let new = Live { at, born, producer, bytes, generations, seeding, built: None };
                let live = self.live.get_or_insert(new);
                if live.producer == producer && live.bytes < bytes {
                    let built = Some(Built { at, seeded: age_ms.into() });
                    *live = Live { at: live.at, born: live.born, built, ..new };
                }
                return;
            }
            Stage::Fetching => &mut self.fetching,
            Stage::Storing => &mut self.storing,
            Stage::Stored => &mut self.stored,
            Stage::NotStored => return self.disk_errors += 1,
            Stage::Discarded => return self.discards += 1,
            Stage::Released(_) => return,
        };
        first.get_or_insert(at);
    }

    /// When the node began to gather the block.
    pub fn opened(&self) -> Option<f64> {
        self.live.map(|live| live.at).into_iter().chain(self.fetching).reduce(f64::min)
    }
}
