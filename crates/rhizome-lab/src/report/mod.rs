//! What a run comes to: its figures and a verdict on each promise, as text, JSON or a page.

pub mod detail;
mod page;
pub mod routes;
mod text;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;

use rhizome_explain::{ExplainError, Explanation, Picture, Traces};
use serde::Serialize;
use serde_json::{Map, Value, json};

use self::detail::Detail;
use crate::network::FlowKind;
use crate::plan::NodeId;
use crate::record::{Offered, QueueId, Setting};

/// How many counter-examples a finding spells out.
const EXAMPLES: usize = 8;
/// How many of the queues at nodes' own lines a report lists.
const OWN_QUEUES_LISTED: usize = 4;

/// What a run with `build_s` adds to its report.
#[derive(Clone, Copy, Debug)]
pub struct Streams {
    /// From the start of a publish call to its last byte.
    pub build_ms: f64,
    /// From a block's last byte to its delivery.
    pub after_last_byte_ms: Option<Spread>,
}

/// The outcome of a run. Figures are over honest nodes, and `None` where nothing was measured.
#[derive(Clone, Debug)]
pub struct Report {
    /// Where it ran.
    pub setting: Option<Setting>,
    /// How many nodes there were in all.
    pub nodes: usize,
    /// How many of them were hostile.
    pub hostile: usize,
    /// How many blocks clients tried to publish.
    pub blocks: usize,
    /// From publish to delivery.
    pub latency_ms: Latency,
    /// The figures of a run whose blocks were streamed.
    pub streams: Option<Streams>,
    /// Over the blocks, the time until honest members with two thirds of all the stake had delivered.
    pub two_thirds_of_stake_ms: Option<Spread>,
    /// How the votes fared, if there were any.
    pub votes: Option<VoteFigures>,
    /// The height and node of the slowest delivery among those that broke `recovers`, or else
    /// `on-time`, or else among all.
    pub slowest: Option<(u64, NodeId)>,
    /// What the traces say of that delivery, once [`explain`](Self::explain) has read them.
    pub explained: Option<Explained>,
    /// How many owed deliveries never happened.
    pub missing: usize,
    /// IP bytes in, over the sum of block sizes.
    pub received_ratio: Option<Spread>,
    /// IP bytes out, over the sum of block sizes.
    pub sent_ratio: Option<Spread>,
    /// The median relay's IP packets for each block.
    pub datagrams_per_block: Option<Datagrams>,
    /// The share of relayed pieces that combined two or more pieces and were made below full rank.
    pub mixed_before_decode: Option<f64>,
    /// The share of its generations that the mean node sends on.
    pub relayed_share: Option<f64>,
    /// A generation's mean number of hops from its producer to a node.
    pub hops: Option<f64>,
    /// A node's CPU time for each block.
    pub cpu_ms_per_block: Option<Spread>,
    /// A node's peak memory.
    pub rss_mib: Option<Spread>,
    /// The queues and policers, those that dropped most first.
    pub queues: Vec<QueueUse>,
    /// How other people's flows fared beside the nodes.
    pub cross_traffic: Vec<CrossTraffic>,
    /// The longest that a node took to get the blocks that it had missed.
    pub slowest_catch_up_ms: Option<f64>,
    /// The largest offset that a recorder measured in its clock. Its records are corrected for it.
    pub clock_offset_ms: Option<f64>,
    /// How wrong such a measurement would be if all its delay had been in one direction.
    pub clock_error_ms: Option<f64>,
    /// The promises, by name.
    pub promises: Vec<(&'static str, Finding)>,
    /// The limits within which the promises must be kept.
    pub limits: Vec<(&'static str, Finding)>,
    /// What makes the figures less than they seem.
    pub warnings: Vec<String>,
    /// What only the page shows.
    pub detail: Detail,
}

/// The time that owed votes took beyond their one-way delay. One that never arrived is infinite.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct VoteFigures {
    /// Of all but each sender's first.
    pub beyond_delay_ms: Option<Spread>,
    /// Of the first, which waits a round trip for its ticket.
    pub first_beyond_delay_ms: Option<Spread>,
    /// How many never arrived, counted for each addressee.
    pub missing: usize,
    /// How many calls to send failed.
    pub refused: usize,
}

/// IP packets, counted outside the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Datagrams {
    /// Those that left the node, lost ones included.
    pub sent: u64,
    /// Those that reached the node.
    pub received: u64,
}

/// Why the slowest delivery took as long as it did.
#[derive(Clone, Debug)]
pub struct Explained {
    /// For the text and the JSON.
    pub explanation: Explanation,
    /// For the page.
    picture: String,
}

/// The times that owed deliveries took. One that never happened is infinite.
#[derive(Clone, Debug)]
pub struct Latency {
    /// All but those that a partition's grace covers.
    pub overall: Option<Spread>,
    /// The physical limit of the p99.
    pub bound: Option<f64>,
    /// The p99 of all, grace or not.
    pub p99_without_grace: Option<f64>,
    /// As `overall`, for each continent.
    pub by_continent: BTreeMap<String, Spread>,
    /// As `overall`, for each height.
    pub by_block: BTreeMap<u64, Spread>,
}

/// What the nodes sent into one queue or policer.
#[derive(Clone, Debug)]
pub struct QueueUse {
    /// Which.
    pub queue: QueueId,
    /// During the first three blocks.
    pub first_blocks: Offered,
    /// Afterwards.
    pub later_blocks: Offered,
}

/// One flow of cross traffic, from the first block to the last.
#[derive(Clone, Debug, Serialize)]
pub struct CrossTraffic {
    /// The queue that it shared.
    pub queue: String,
    /// How it set its rate.
    pub kind: FlowKind,
    /// What it got through.
    pub mbit: f64,
    /// The share of its packets that were dropped.
    pub loss: f64,
    /// The longest that one of them waited.
    pub longest_wait_ms: f64,
}

/// A distribution in brief. Percentiles are by nearest rank, so each is a value that really
/// occurred.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Spread {
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest value.
    pub max: f64,
    /// How many values there were.
    pub count: usize,
}

/// Measurements, sorted.
pub(crate) struct Distribution(Vec<f64>);

impl FromIterator<f64> for Distribution {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_by(f64::total_cmp);
        Self(values)
    }
}

impl Distribution {
    pub(crate) fn spread(&self) -> Option<Spread> {
        let (max, count) = (*self.0.last()?, self.0.len());
        let percentile = |percent: usize| self.0[(count * percent).div_ceil(100) - 1];
        Some(Spread { p50: percentile(50), p99: percentile(99), max, count })
    }
}

/// What became of a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The run put it to the test and found no counter-example.
    Held,
    /// There is a counter-example.
    Broken,
    /// The run could not have broken it.
    NotExercised,
}

impl Verdict {
    /// As reports spell it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Held => "held",
            Self::Broken => "broken",
            Self::NotExercised => "not exercised",
        }
    }
}

/// A verdict with its reasons.
#[derive(Clone, Debug)]
pub struct Finding {
    /// The verdict.
    pub verdict: Verdict,
    /// The first counter-examples, or else one line on what was examined.
    pub reasons: Vec<String>,
}

impl Finding {
    pub(crate) fn held(summary: String) -> Self {
        Self { verdict: Verdict::Held, reasons: vec![summary] }
    }

    pub(crate) fn not_exercised(why: &str) -> Self {
        Self { verdict: Verdict::NotExercised, reasons: vec![why.into()] }
    }

    pub(crate) fn broken(mut reasons: Vec<String>) -> Self {
        if reasons.len() > EXAMPLES {
            let more = reasons.drain(EXAMPLES..).count();
            reasons.push(format!("and {more} more"));
        }
        Self { verdict: Verdict::Broken, reasons }
    }
}

impl Report {
    /// The verdict on a promise or limit, if there is one of that name.
    pub fn verdict(&self, name: &str) -> Option<Verdict> {
        self.findings().find(|(known, _)| *known == name).map(|(_, finding)| finding.verdict)
    }

    /// The first counter-example to each promise or limit that was broken.
    pub fn breaches(&self) -> Vec<String> {
        let broken = self.findings().filter(|(_, finding)| finding.verdict == Verdict::Broken);
        broken.map(|(name, finding)| format!("{name}: {}", finding.reasons[0])).collect()
    }

    /// Whether nothing was broken.
    pub fn held(&self) -> bool {
        self.findings().all(|(_, finding)| finding.verdict != Verdict::Broken)
    }

    /// Whether `on-time` or `recovers` was broken.
    pub fn was_late(&self) -> bool {
        ["on-time", "recovers"].iter().any(|name| self.verdict(name) == Some(Verdict::Broken))
    }

    /// Explains the [`slowest`](Self::slowest) delivery from the run's traces, or warns that they
    /// cannot. The page shows the explanation, and so do the text and the JSON if the run was late.
    pub fn explain(&mut self, traces: Result<&Traces, &ExplainError>) {
        let Some((height, node)) = self.slowest else { return };
        let explained = traces.map_err(ToString::to_string).and_then(|traces| {
            let explanation =
                traces.explain(height, Some(node)).map_err(|error| error.to_string())?;
            Ok(Explained { picture: Picture::new(traces, &explanation).to_string(), explanation })
        });
        match explained {
            Ok(explained) => self.explained = Some(explained),
            Err(why) if self.was_late() => {
                self.warnings.push(format!("block {height} has no explanation: {why}"));
            }
            // A node that was killed has left no trace, and a run that was on time needs none.
            Err(_) => {}
        }
    }

    fn explanation_of_lateness(&self) -> Option<&Explanation> {
        self.explained.as_ref().filter(|_| self.was_late()).map(|explained| &explained.explanation)
    }

    /// The run in one sentence. It has `Held` only if blocks were judged for time and none went
    /// missing, since a run that merely broke nothing may have shown nothing.
    fn conclusion(&self) -> (Verdict, String) {
        let broken = self.findings().filter(|(_, finding)| finding.verdict == Verdict::Broken);
        let broken: Vec<_> = broken.map(|(name, _)| *name).collect();
        let but = |doubt: &str| (Verdict::NotExercised, format!("No promise broke, but {doubt}"));
        if !broken.is_empty() {
            (Verdict::Broken, format!("A promise broke: {}", broken.join(", ")))
        } else if self.missing > 0 {
            but("some owed deliveries never happened, which the links could not have carried")
        } else if self.verdict("on-time") != Some(Verdict::Held) {
            but("this run did not exercise on-time")
        } else {
            (Verdict::Held, "Every promise that this run exercised held".into())
        }
    }

    /// The report for programs. An infinite or unmeasured figure is `null`.
    pub fn to_json(&self) -> Value {
        let spread = |spread: Option<Spread>| match spread {
            Some(spread) => json!(spread),
            None => json!({ "p50": null, "p99": null, "max": null, "count": 0 }),
        };
        let verdicts = |findings: &[(&str, Finding)]| -> Map<_, _> {
            findings
                .iter()
                .map(|(name, finding)| ((*name).into(), finding.verdict.as_str().into()))
                .collect()
        };
        let mut latency = spread(self.latency_ms.overall);
        latency["bound"] = json!(self.latency_ms.bound);
        latency["p99_without_grace"] = json!(self.latency_ms.p99_without_grace);
        latency["by_continent"] = json!(self.latency_ms.by_continent);
        latency["by_block"] = json!(self.latency_ms.by_block);
        let reasons: Map<_, _> = self
            .findings()
            .map(|(name, finding)| ((*name).into(), json!(finding.reasons)))
            .collect();
        let offered = |offered: Offered| {
            json!({
                "offered_bytes": offered.bytes,
                "dropped": offered.dropped_share(),
                "longest_wait_ms": offered.longest_wait_us as f64 / 1e3,
            })
        };
        let queues = self.notable_queues().map(|queue| {
            json!({
                "queue": queue.queue.to_string(),
                "first_blocks": offered(queue.first_blocks),
                "later_blocks": offered(queue.later_blocks),
            })
        });
        let mut report = json!({
            "setting": self.setting,
            "nodes": self.nodes,
            "hostile": self.hostile,
            "blocks": self.blocks,
            "latency_ms": latency,
            "two_thirds_of_stake_ms": spread(self.two_thirds_of_stake_ms),
            "votes": self.votes,
            "missing": self.missing,
            "received_ratio": spread(self.received_ratio),
            "sent_ratio": spread(self.sent_ratio),
            "datagrams_per_block": {
                "sent": self.datagrams_per_block.map(|datagrams| datagrams.sent),
                "received": self.datagrams_per_block.map(|datagrams| datagrams.received),
            },
            "mixed_before_decode": self.mixed_before_decode,
            "relayed_share": self.relayed_share,
            "hops": self.hops,
            "cpu_ms_per_block": spread(self.cpu_ms_per_block),
            "rss_mib": spread(self.rss_mib),
            "queues": queues.collect::<Vec<_>>(),
            "cross_traffic": self.cross_traffic,
            "slowest_catch_up_ms": self.slowest_catch_up_ms,
            "clock_offset_ms": self.clock_offset_ms,
            "clock_error_ms": self.clock_error_ms,
            "promises": verdicts(&self.promises),
            "limits": verdicts(&self.limits),
            "reasons": reasons,
            "explanation": self.explanation_of_lateness(),
            "warnings": self.warnings,
        });
        if let Some(streams) = self.streams {
            report["build_ms"] = json!(streams.build_ms);
            report["after_last_byte_ms"] = spread(streams.after_last_byte_ms);
        }
        report
    }

    /// Prints the report and gives the exit code that goes with it: 0 if everything held, else 1.
    pub fn print(&self, as_json: bool) -> io::Result<ExitCode> {
        let mut out = io::stdout().lock();
        if as_json { writeln!(out, "{:#}", self.to_json()) } else { write!(out, "{self}") }?;
        Ok(if self.held() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }

    /// Writes the report as a page, and says on standard error where it is.
    pub fn write_page(&self, path: &Path) -> io::Result<()> {
        std::fs::write(path, self.to_html()).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display()))
        })?;
        writeln!(io::stderr(), "The report is also a page: {}", path.display())
    }

    /// Every shared queue, and the few at nodes' own lines that dropped most.
    fn notable_queues(&self) -> impl Iterator<Item = &QueueUse> {
        let mut own = 0;
        self.queues.iter().filter(move |queue| {
            let is_shared = matches!(queue.queue, QueueId::Shared(_));
            own += usize::from(!is_shared);
            let dropped = queue.first_blocks.dropped_bytes + queue.later_blocks.dropped_bytes;
            is_shared || (own <= OWN_QUEUES_LISTED && dropped > 0)
        })
    }

    fn findings(&self) -> impl Iterator<Item = &(&'static str, Finding)> {
        self.promises.iter().chain(&self.limits)
    }
}
