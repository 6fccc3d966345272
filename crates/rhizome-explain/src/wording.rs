//! Puts findings into an operator's words, and cites the decisions behind them.

use std::collections::BTreeSet;

use rhizome_trace::{Decision, Quantity, Text};
use serde::Serialize;

use crate::blame::{Finding, Suspect};
use crate::compare::{Difference, Yardstick};
use crate::life::{Decided, Life, PAUSE_MS, Subject, Window};
use crate::measure::Measure;
use crate::phrases::{nodes, time};
use crate::traces::Traces;
use crate::{median, quantile};

/// Drops with a shorter queue than this come from a policer, or from a buffer too small to matter.
const NO_QUEUE_MS: f32 = 4.0;
/// How far beyond a decision or a block the trace is searched for what came of it.
const HINDSIGHT_MS: f64 = 5000.0;

/// One way in which the state differed.
#[derive(Clone, Debug, Serialize)]
pub struct Evidence {
    /// What was measured.
    pub measure: &'static str,
    /// Its value during the block.
    pub value: f64,
    /// The value that it was held against, which is infinite for a limit that was not in force.
    pub usual: f64,
    /// Where that value is from.
    pub against: &'static str,
    /// All of that, in words.
    pub text: String,
    /// The decision that set it, with its inputs.
    pub set_by: Option<String>,
}

/// What a finding most probably means, in one sentence.
pub(crate) fn headline(traces: &Traces, finding: &Finding, window: Window) -> String {
    let (worst, is_own) = (&finding.differences[0], finding.is_own());
    let who = name(traces, finding.suspect);
    let is_line = !matches!(finding.suspect, Suspect::Link(..));
    let stalls =
        worst.life.samples(None, window).iter().filter_map(|sample| sample.get(Quantity::Stalled));
    let is_pause = |&longest: &f64| longest >= PAUSE_MS.max(stalls.clone().sum::<f64>() / 2.0);
    let what = match finding.measure {
        Measure::Stalled => match quantile(stalls.clone(), 1.0).filter(is_pause) {
            Some(ms) => format!("paused or frozen: the process did not run for {}", time(ms)),
            None => "short of CPU".into(),
        },
        Measure::JobTime => "short of CPU: jobs wait for a worker".into(),
        Measure::Sync => "a slow disk".into(),
        Measure::Silence if is_own => {
            "stopped hearing many of its neighbours: they died, or it was cut off".into()
        }
        Measure::Silence if !is_line => "an outage".into(),
        Measure::Silence if finding.suspect == Suspect::Mesh => {
            "links fall silent: outages, or a partition".into()
        }
        Measure::Silence if ran_on(traces, worst, window) => {
            "unreachable, although its process ran on".into()
        }
        Measure::Silence => "fell silent: dead, paused or unreachable".into(),
        Measure::InFlight => {
            "took new blocks faster than the mesh delivered the earlier ones".into()
        }
        Measure::Uplink => format!("a low limit on the uplink{}", bottleneck(worst, window)),
        Measure::Downlink => format!("a low limit on the downlink{}", bottleneck(worst, window)),
        Measure::PathLimit if is_line && !is_own && finding.suspect != Suspect::Mesh => {
            format!("its neighbours limit what it sends them{}", bottleneck(worst, window))
        }
        Measure::PathLimit => format!("a low limit on the path{}", bottleneck(worst, window)),
        Measure::Pace => "the producer sends slowly, and its own trace would say why".into(),
        Measure::Neighbours if last_lost_link(worst, window).is_none() => {
            "had not found its neighbours yet: it started just before, or later".into()
        }
        Measure::Neighbours => {
            "had lost its links: it was cut off, paused or down just before".into()
        }
        Measure::Grant => "lets little be sent to it: a narrow downlink or path".into(),
        Measure::LossIn | Measure::LossOut if finding.suspect == Suspect::Mesh || !is_line => {
            "heavy packet loss".into()
        }
        Measure::LossIn | Measure::LossOut => {
            let is_inward = is_own == (finding.measure == Measure::LossIn);
            format!(
                "heavy loss of the packets that it {}",
                if is_inward { "is sent" } else { "sends" }
            )
        }
        Measure::Distance => "a longer route than before".into(),
        Measure::Withheld if is_own => {
            "many of its neighbours delivered nothing that it asked for".into()
        }
        Measure::Withheld => {
            "withholds: it answers, but does not send the pieces that it should".into()
        }
        Measure::FirstHops => "the producer sent the block through few neighbours".into(),
        Measure::FirstHopDistance => "the producer's neighbours are far from it".into(),
        Measure::Penalty if is_own => {
            "holds penalties against many of its neighbours, and so avoids them".into()
        }
        Measure::Penalty => {
            let reason =
                setting(worst, window).map(|(_, (_, decision))| format!(": {}", decision.reason));
            format!("distrusted by neighbours{}", reason.unwrap_or_default())
        }
        Measure::Queueing => "packets wait in a queue".into(),
        Measure::Late if is_own => "many of its neighbours were late".into(),
        Measure::Late => "late with what it was asked for".into(),
        Measure::Backlog => "more to send than the uplink carries".into(),
        Measure::Gathering => "several blocks compete".into(),
        Measure::Control => "much feedback for little progress".into(),
        Measure::Offered => {
            "was given more to publish than usual: a large block, or blocks close together".into()
        }
    };
    format!("{who}: {what}")
}

pub(crate) fn name(traces: &Traces, suspect: Suspect) -> String {
    match suspect {
        Suspect::Mesh => "most nodes".into(),
        Suspect::Node(node) => traces.name(node),
        Suspect::Link(from, to) => {
            let [from, to] = [from, to].map(|end| node_name(end, traces.roster_name(end)));
            format!("the link from {from} to {to}")
        }
    }
}

pub(crate) fn node_name(node: u32, name: Option<&String>) -> String {
    name.map_or_else(|| format!("node {node}"), |name| format!("node {node} ({name})"))
}

/// Whether a silent peer's own trace shows that it was running all the while.
fn ran_on(traces: &Traces, silence: &Difference, window: Window) -> bool {
    let mut lives = traces.lives.iter().filter(|life| Some(life.node) == silence.peer);
    lives.any(|life| life.from < window.from - HINDSIGHT_MS && life.to > window.to)
}

/// What kind of bottleneck a limit's decision went by.
fn bottleneck(limit: &Difference, window: Window) -> &'static str {
    let Some((run, (at, decision))) = setting(limit, window) else { return "" };
    let is_stale = run.last().is_some_and(|(at, _)| *at < window.from - HINDSIGHT_MS);
    let input =
        |name: &str| decision.inputs.iter().find(|input| input.0 == name).map(|input| input.1);
    let (Some(loss), Some(queue)) = (input("loss_pct"), input("queue_ms")) else { return "" };
    let [idle, busy] = match limit.measure {
        Measure::Uplink => [Quantity::IdleLossOut, Quantity::LossOut],
        _ => [Quantity::IdleLossIn, Quantity::LossIn],
    };
    let after = Window { from: *at, to: window.to.max(at + HINDSIGHT_MS), ..window };
    let peers = limit.peer.map_or_else(|| limit.life.peers(window), |peer| vec![peer]);
    let later = |quantity, share| {
        let values = |&peer: &u32| {
            let samples = limit.life.samples(Some(peer), after).iter();
            quantile(samples.map(|sample| sample.get(quantity).unwrap_or(0.0)), share)
        };
        median(peers.iter().filter_map(values)).unwrap_or(0.0)
    };
    let is_random = later(idle, 0.9).max(later(busy, 0.25)) >= 0.8 * f64::from(loss) - 2.0;
    match (queue >= NO_QUEUE_MS, is_random) {
        (true, _) if is_stale => {
            ", set when the line was full and packets queued, and never tried again"
        }
        (true, _) => ", set when the line was full and packets queued",
        (false, false) => ", set for drops without a queue, as at a policer",
        (false, true) if decision.to < decision.from => {
            ", cut for packet loss that sending less did not cure: a lossy line, and no bottleneck"
        }
        (false, true) => {
            ", although nothing showed that the line was full: a ceiling, or a poor measurement"
        }
    }
}

pub(crate) fn evidence(finding: &Finding, producer: Option<&Life>, window: Window) -> Evidence {
    let (all, worst, spec) =
        (&finding.differences, &finding.differences[0], finding.measure.spec());
    let distinct = |end: fn(&Difference) -> Option<u32>| {
        Vec::from_iter(all.iter().filter_map(end).collect::<BTreeSet<_>>())
    };
    let (observers, peers) =
        (distinct(|difference| Some(difference.life.node)), distinct(|difference| difference.peer));
    let place = match (finding.suspect, peers.is_empty()) {
        (Suspect::Mesh, true) => format!(" at {}", nodes(&observers)),
        (Suspect::Mesh, false) => format!(" on {} links", all.len()),
        (Suspect::Link(..), _) | (_, true) => String::new(),
        _ if finding.is_own() => {
            format!(" on its links with {} (of {})", nodes(&peers), worst.life.peers(window).len())
        }
        _ => format!(", seen by {}", nodes(&observers)),
    };
    let alike = all.iter().filter(|difference| difference.yardstick == worst.yardstick);
    let value = median(alike.clone().map(|difference| difference.value)).unwrap_or(worst.value);
    let usual = median(alike.map(|difference| difference.usual)).unwrap_or(worst.usual);
    let against = match worst.yardstick {
        Yardstick::Healthy => "healthy blocks",
        Yardstick::Others => "elsewhere",
        Yardstick::Expected => "expected",
    };
    let show = |value: f64| {
        if value.is_finite() { format!("{value:.0}{}", spec.unit) } else { "none".into() }
    };
    let set_by = match finding.measure {
        Measure::FirstHopDistance => lost_links(worst, window),
        Measure::Silence => ended_link(worst, window),
        Measure::Neighbours => last_lost_link(worst, window),
        Measure::Gathering if finding.suspect == Suspect::Mesh => {
            producer.and_then(|life| admission(life, window))
        }
        _ => cite_setting(worst, window),
    };
    let by = if finding.measure != Measure::Gathering && (observers.len() > 1 || peers.len() > 1) {
        let peer = worst.peer.map(|peer| format!(" for node {peer}")).unwrap_or_default();
        format!("at node {}{peer}, ", worst.life.node)
    } else {
        String::new()
    };
    Evidence {
        measure: spec.name,
        value,
        usual,
        against,
        text: format!("{}: {}{place} ({against}: {})", spec.name, show(value), show(usual)),
        set_by: set_by.map(|text| by + &text),
    }
}

/// The decisions since the value was last as usual, and the one that did most harm.
fn setting<'a>(
    difference: &Difference<'a>,
    window: Window,
) -> Option<(&'a [Decided], &'a Decided)> {
    let to = match difference.measure {
        Measure::Penalty => difference.life.samples(difference.peer, window).first()?.at,
        Measure::InFlight => difference.life.blocks.get(&window.height)?.signing?,
        _ => window.to,
    };
    let all = difference.life.decisions(difference.measure.spec().set_by?, difference.peer, to);
    let is_bad = |value: f32| {
        difference
            .measure
            .is_worse(value.into(), difference.usual.min(difference.value * 3.0 + 1e3))
    };
    let all = &all[..=all.iter().rposition(|(_, decision)| is_bad(decision.to))?];
    let run = &all[all.iter().rposition(|(_, decision)| !is_bad(decision.from)).unwrap_or(0)..];
    let harm = |Decision { from, to, .. }: &Decision| {
        if difference.measure.is_higher_worse() { to - from } else { from / to }
    };
    Some((run, run.iter().max_by(|a, b| harm(&a.1).total_cmp(&harm(&b.1)))?))
}

fn cite_setting(difference: &Difference, window: Window) -> Option<String> {
    let spec = difference.measure.spec();
    let Some((run, worst)) = setting(difference, window) else {
        return difference.measure.is_rate().then_some(spec.set_by?).map(|_| NO_DECISION.into());
    };
    let mut text = cite(worst, spec.unit, window);
    let is_cut =
        |(_, later): &&Decided| difference.measure.is_worse(later.to.into(), later.from.into());
    if let Some(later) =
        run.iter().rfind(is_cut).filter(|cut| cut.1.reason != worst.1.reason && cut.0 > worst.0)
    {
        text += &format!(". Then {}", cite(later, spec.unit, window));
    } else if let [_, .., (at, last)] = run {
        let (count, when) = (run.len(), when(*at, window));
        text += &format!(". The last of {count} changes left it at {:.0}, {when}", last.to);
    }
    Some(text)
}

const NO_DECISION: &str =
    "no decision: it is a ceiling, a first guess or remembered from before a restart";

/// The rate at which a producer began, and the last decision about it that was more than a small step.
pub(crate) fn pace(life: &Life, window: Window) -> Option<String> {
    let all = life.decisions(Quantity::UplinkLimit, None, window.from);
    let sampled = life.samples(None, window).first()?.get(Quantity::UplinkLimit)?;
    let rate = all.last().map_or(sampled, |(_, decision)| decision.to.into());
    let is_step = |(_, decision): &Decided| {
        decision.from != decision.to && (0.85..1.15).contains(&(decision.to / decision.from))
    };
    let last = all.iter().rposition(|decided| !is_step(decided)).or(all.len().checked_sub(1));
    let set_by = last.map_or(NO_DECISION.into(), |last| match all.len() - 1 - last {
        0 => cite(&all[last], " Mbit/s", window),
        steps => format!("{}. Small steps since: {steps}", cite(&all[last], " Mbit/s", window)),
    });
    Some(format!("began at {rate:.0} Mbit/s, set by: {set_by}"))
}

fn cite((at, decision): &Decided, unit: &str, window: Window) -> String {
    let Decision { from, to, reason, inputs } = decision;
    let input = |(name, value): &(Text, f32)| {
        let (name, unit) = match name.rsplit_once('_') {
            Some((name, "mbit")) => (name, " Mbit/s"),
            Some((name, "pct")) => (name, " %"),
            Some((name, "ms")) => (name, " ms"),
            _ => (&name[..], ""),
        };
        format!("{} {value:.0}{unit}", name.replace('_', " "))
    };
    let inputs: Vec<_> = inputs.iter().map(input).collect();
    let inputs =
        if inputs.is_empty() { String::new() } else { format!(" ({})", inputs.join(", ")) };
    format!("{from:.0} to {to:.0}{unit}, {}: {reason}{inputs}", when(*at, window))
}

/// Why a producer let a block go, whatever was still on its way.
fn admission(producer: &Life, window: Window) -> Option<String> {
    let at = producer.blocks.get(&window.height)?.signing?;
    let decided = producer.decisions(Quantity::InFlight, None, at).last()?;
    Some(format!("the producer's count of its blocks in flight, {}", cite(decided, "", window)))
}

fn unlinkings(life: &Life, peer: Subject, to: f64) -> impl Iterator<Item = &Decided> {
    life.decisions(Quantity::Linked, peer, to).iter().filter(|(_, decision)| decision.to == 0.0)
}

fn ended_link(difference: &Difference, window: Window) -> Option<String> {
    let mut ends = unlinkings(difference.life, difference.peer, window.to + HINDSIGHT_MS);
    let (at, decision) = ends.find(|(at, _)| *at >= window.from)?;
    Some(format!("the link ended {}: {}", when(*at, window), decision.reason))
}

fn last_lost_link(difference: &Difference, window: Window) -> Option<String> {
    let ends = difference
        .life
        .acquaintances()
        .flat_map(|peer| unlinkings(difference.life, Some(peer), window.links_at));
    let (at, decision) = ends.max_by(|a, b| a.0.total_cmp(&b.0))?;
    Some(format!("the last link ended {}: {}", when(*at, window), decision.reason))
}

/// How a node came to lose its links to nearer members than it now has.
fn lost_links(difference: &Difference, window: Window) -> Option<String> {
    let now = difference.life.peers(window);
    let lost =
        difference.life.acquaintances().filter(|peer| !now.contains(peer)).filter_map(|peer| {
            let (at, decision) = unlinkings(difference.life, Some(peer), window.from).last()?;
            let trip = f64::from(decision.inputs.first()?.1);
            difference.measure.is_worse(difference.value, trip).then_some((
                *at,
                trip,
                &decision.reason,
            ))
        });
    let lost: Vec<_> = lost.collect();
    let count = |reason| lost.iter().filter(|loss| loss.2 == reason).count();
    let reason = lost.iter().map(|loss| loss.2).max_by_key(|&reason| count(reason))?;
    Some(format!(
        "it lost its links to {} nearer members (round trip {:.0} ms at the median), the last {}. The reason for {}: {reason}",
        lost.len(),
        median(lost.iter().map(|loss| loss.1))?,
        when(quantile(lost.iter().map(|loss| loss.0), 1.0)?, window),
        count(reason),
    ))
}

/// A time, counted from the window's start, which is a block's publish.
fn when(at: f64, window: Window) -> String {
    let side = if at < window.from { "before" } else { "after" };
    format!("{} {side} the publish", time((at - window.from).abs()))
}
