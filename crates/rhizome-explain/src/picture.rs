//! An explanation as a picture: a waterfall of the delivery, and the rates and penalties of the nodes
//! that had a part in it. The picture is HTML and SVG, with no script.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use rhizome_trace::Quantity;

use crate::explanation::Explanation;
use crate::explanation::RECENT_MS;
use crate::life::Subject;
use crate::traces::Traces;
use crate::{DEADLINE_MS, phrases};

/// The charts reach this far after the delivery.
const AFTER_MS: f64 = 15_000.0;
/// The style sheet has a colour for each line of a chart.
const MAX_LINES: usize = 6;
/// The largest decisions on a line get a mark.
const MAX_MARKS: usize = 12;
/// The area of a chart in which the lines lie.
const X: Range<f64> = 44.0..590.0;
const Y: Range<f64> = 170.0..8.0;

/// One delivery, drawn. Its `Display` is a part for any HTML page.
pub struct Picture<'a> {
    traces: &'a Traces,
    explanation: &'a Explanation,
    /// The time that the charts show, on the traces' clock.
    during: Range<f64>,
}

/// One quantity over time. A value of `None` is a limit that is not in force.
struct Line {
    node: u32,
    peer: Subject,
    quantity: Quantity,
    points: Vec<(f64, Option<f64>)>,
}

impl<'a> Picture<'a> {
    /// `explanation` must have come from `traces`.
    pub fn new(traces: &'a Traces, explanation: &'a Explanation) -> Self {
        let (began, ended) = (explanation.began_ms, explanation.began_ms + explanation.took_ms);
        let first = traces.lives.iter().map(|life| life.from).fold(began, f64::min);
        let last = traces.lives.iter().map(|life| life.to).fold(ended, f64::max);
        let during = first.max(began - RECENT_MS)..last.min(ended + AFTER_MS).max(began + 1.0);
        Self { traces, explanation, during }
    }

    /// The picture as a page of its own, which needs no network.
    pub fn to_page(&self) -> String {
        format!(
            "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n\
             <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n\
             <title>Rhizome: block {}</title>\n<style>:root {{ color-scheme: light dark; }}\n\
             body {{ font: 14px/1.4 Inter, system-ui, sans-serif; max-width: 1240px; margin: auto; padding: 20px; }}\
             </style>\n{self}</html>\n",
            self.explanation.height
        )
    }

    /// `None` if the quantity has no value during the chart's time.
    fn line(&self, node: u32, peer: Subject, quantity: Quantity) -> Option<Line> {
        let mut points = self.traces.series(node, peer, quantity);
        points.retain(|(at, _)| self.during.contains(at));
        points.iter().find(|(_, value)| value.is_some())?;
        if quantity == Quantity::Penalty {
            points.iter_mut().for_each(|(_, value)| *value = value.or(Some(0.0)));
        }
        Some(Line { node, peer, quantity, points })
    }

    fn links(&self, quantity: Quantity) -> impl Iterator<Item = Line> {
        let nodes = self.explanation.involved();
        let lives = self.traces.lives.iter().filter(|life| nodes.contains(&life.node));
        let links = lives.flat_map(|life| life.acquaintances().map(|peer| (life.node, peer)));
        let links = BTreeSet::from_iter(links).into_iter();
        links.filter_map(move |(node, peer)| self.line(node, Some(peer), quantity))
    }

    /// The producer's uplink, and the limits that were lowest during the delivery.
    fn rates(&self) -> Vec<Line> {
        let own = |node| {
            [Quantity::UplinkLimit, Quantity::DownlinkLimit].map(|quantity| (node, quantity))
        };
        let own = self.explanation.involved().into_iter().flat_map(own);
        let own = own.filter_map(|(node, quantity)| self.line(node, None, quantity));
        let mut lines = Vec::from_iter(own.chain(self.links(Quantity::PathLimit)));
        lines.sort_by_cached_key(|line| {
            let is_pace = (Some(line.node), line.quantity)
                == (self.explanation.producer, Quantity::UplinkLimit);
            (!is_pace, self.during_delivery(line).min().unwrap_or(u32::MAX))
        });
        lines
    }

    /// The highest during the delivery come first.
    fn penalties(&self) -> Vec<Line> {
        let mut lines = Vec::from_iter(self.links(Quantity::Penalty));
        lines.sort_by_cached_key(|line| {
            std::cmp::Reverse((self.during_delivery(line).max(), line.highest() as u32))
        });
        lines
    }

    fn during_delivery(&self, line: &Line) -> impl Iterator<Item = u32> {
        let Explanation { began_ms, took_ms, .. } = *self.explanation;
        let points =
            line.points.iter().filter(move |(at, _)| (0.0..=took_ms).contains(&(at - began_ms)));
        points.filter_map(|&(_, value)| Some(value? as u32))
    }

    fn waterfall(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let percent = |ms: f64| 100.0 * ms / self.explanation.took_ms.max(1.0);
        let deadline = match percent(DEADLINE_MS) {
            at @ ..100.0 => format!("<u style=\"left: {at:.2}%\" title=\"the deadline\"></u>"),
            _ => String::new(),
        };
        writeln!(f, "<div class=\"waterfall\">")?;
        for span in &self.explanation.spans {
            let (phase, length) = (span.phase, span.to_ms - span.from_ms);
            writeln!(
                f,
                "<span class=\"c{}\">{}</span><span>node {} {}</span><b>{}</b>\
                 <div><i class=\"c{0}\" style=\"margin-left: {:.2}%; width: {:.2}%\"></i>{deadline}</div>",
                phase as usize,
                phase.label(),
                span.node,
                Escaped(&span.what),
                phrases::time(length),
                percent(span.from_ms),
                percent(length),
            )?;
        }
        writeln!(f, "</div>")
    }

    fn chart(&self, f: &mut Formatter<'_>, title: &str, unit: &str, all: &[Line]) -> fmt::Result {
        write!(f, "<figure><h3>{title} <small>{unit}</small></h3>")?;
        let lines = &all[..all.len().min(MAX_LINES)];
        if lines.is_empty() {
            return writeln!(f, "<small>The nodes on the block's way had none.</small></figure>");
        }
        let Explanation { began_ms, took_ms, .. } = *self.explanation;
        let values = 0.0..lines.iter().map(Line::highest).fold(1.0, f64::max);
        let (x, y) = (|at| place(at, &self.during, X), |value| place(value, &values, Y));

        writeln!(f, "<svg viewBox=\"0 0 600 192\" role=\"img\" aria-label=\"{title} over time\">")?;
        let (left, width) = (x(began_ms), (x(began_ms + took_ms) - x(began_ms)).max(1.0));
        let (top, height) = (Y.end, Y.start - Y.end);
        writeln!(
            f,
            "<rect x=\"{left:.1}\" width=\"{width:.1}\" y=\"{top}\" height=\"{height}\"/>"
        )?;
        for value in ticks(&values, 4.0) {
            let y = y(value);
            write!(f, "<path class=\"grid\" d=\"M{} {y:.1}H{}\"/>", X.start, X.end)?;
            writeln!(f, "<text x=\"38\" y=\"{:.1}\" text-anchor=\"end\">{value}</text>", y + 4.0)?;
        }
        let seconds = (self.during.start - began_ms) / 1e3..(self.during.end - began_ms) / 1e3;
        for second in ticks(&seconds, 8.0) {
            let x = x(began_ms + second * 1e3);
            writeln!(f, "<text x=\"{x:.1}\" y=\"187\" text-anchor=\"middle\">{second} s</text>")?;
        }
        // The first line matters most, so it is drawn last.
        for (colour, line) in lines.iter().enumerate().rev() {
            writeln!(f, "<g class=\"c{colour}\"><path d=\"{}\"/>", line.path(x, y))?;
            for (at, value, text) in self.marks(line) {
                let (x, y, text) = (x(at), y(value), Escaped(&text));
                writeln!(
                    f,
                    "<circle cx=\"{x:.0}\" cy=\"{y:.0}\" r=\"2.5\"><title>{text}</title></circle>"
                )?;
            }
            writeln!(f, "</g>")?;
        }
        write!(f, "</svg><figcaption>")?;
        for (colour, line) in lines.iter().enumerate() {
            write!(f, "<span class=\"c{colour}\">● {line}</span> ")?;
        }
        if all.len() > lines.len() {
            write!(f, "<small>{} more are left out</small>", all.len() - lines.len())?;
        }
        writeln!(f, "</figcaption></figure>")
    }

    /// The time, the new value and the reason of the largest decisions about a line.
    fn marks(&self, line: &Line) -> Vec<(f64, f64, String)> {
        let lives = self.traces.lives.iter().filter(|life| life.node == line.node);
        let all = lives.flat_map(|life| life.decisions(line.quantity, line.peer, self.during.end));
        let mut decisions = Vec::from_iter(all.filter(|(at, decision)| {
            *at >= self.during.start && decision.from != decision.to && decision.to.is_finite()
        }));
        decisions.sort_by(|(_, a), (_, b)| (b.to - b.from).abs().total_cmp(&(a.to - a.from).abs()));
        let largest = decisions.into_iter().take(MAX_MARKS);
        largest
            .map(|(at, decision)| {
                (*at, decision.to.into(), format!("{:.0}: {}", decision.to, decision.reason))
            })
            .collect()
    }
}

impl Display for Picture<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let text = self.explanation.to_string();
        let (headline, rest) = text.split_once('\n').unwrap_or((&text, ""));
        writeln!(f, "<div class=\"picture\">\n<style>\n{}</style>", include_str!("picture.css"))?;
        writeln!(f, "<h2>{}</h2>", Escaped(headline))?;
        self.waterfall(f)?;
        let units = "Mbit/s; the delivery is shaded, and a dot is a decision";
        self.chart(f, "Rate limits", units, &self.rates())?;
        self.chart(
            f,
            "Penalties",
            "ms that a neighbour's conduct counts against it",
            &self.penalties(),
        )?;
        writeln!(f, "<pre>{}</pre>\n</div>", Escaped(rest.trim()))
    }
}

impl Line {
    fn highest(&self) -> f64 {
        self.points.iter().filter_map(|&(_, value)| value).fold(0.0, f64::max)
    }

    /// Steps, with a gap wherever there is no value. Only a visible change adds to the text.
    fn path(&self, x: impl Fn(f64) -> f64, y: impl Fn(f64) -> f64) -> String {
        let (mut path, mut level) = (String::new(), None);
        for (place, &(at, value)) in self.points.iter().enumerate() {
            let (x, y) = (x(at).round(), value.map(|value| y(value).round()));
            if level.is_some() && (y != level || place + 1 == self.points.len()) {
                path += &format!("H{x}");
            }
            match (level, y) {
                (None, Some(y)) => path += &format!("M{x} {y}"),
                (Some(level), Some(y)) if y != level => path += &format!("V{y}"),
                _ => {}
            }
            level = y;
        }
        path
    }
}

impl Display for Line {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let node = self.node;
        match (self.quantity, self.peer) {
            (Quantity::Penalty, Some(peer)) => write!(f, "node {peer}, by node {node}"),
            (_, Some(peer)) => write!(f, "path from node {peer} to node {node}"),
            (Quantity::UplinkLimit, None) => write!(f, "uplink of node {node}"),
            (_, None) => write!(f, "downlink of node {node}"),
        }
    }
}

/// Maps a value from one range onto another. What lies outside sticks to the edge.
fn place(value: f64, from: &Range<f64>, to: Range<f64>) -> f64 {
    let share = (value - from.start) / (from.end - from.start);
    to.start + (to.end - to.start) * share.clamp(0.0, 1.0)
}

/// Round whole numbers within a range, at most about `count` of them.
fn ticks(range: &Range<f64>, count: f64) -> impl Iterator<Item = f64> {
    let least = ((range.end - range.start) / count).max(1.0);
    let power = 10_f64.powf(least.log10().floor());
    let steps = [1.0, 2.0, 5.0].map(|factor| factor * power);
    let step = steps.into_iter().find(|&step| step >= least).unwrap_or(10.0 * power);
    let (first, last) = ((range.start / step).ceil() as i64, (range.end / step).floor() as i64);
    (first..=last).map(move |index| index as f64 * step)
}

/// Text from a trace, which must not become markup.
struct Escaped<'a>(&'a str);

impl Display for Escaped<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.replace('&', "&amp;").replace('<', "&lt;"))
    }
}
