//! `cut-off`: a node examines at most 20 bad pieces from one peer, ever, and within 100 ms of the
//! 20th it sends that peer no more pieces. That it uses none of the peer's either is what `clean`
//! shows.
//!
//! The evidence is the hostile peer's own. A node's list of cut-offs can only make the deadline
//! earlier.

use std::collections::BTreeMap;

use super::finding;
use super::history::{History, MILLISECOND};
use crate::plan::NodeId;
use crate::record::Fact;
use crate::report::Finding;

const MAX_BAD_PIECES: u32 = 20;
const REACTION: u64 = 100 * MILLISECOND;
/// How many standard deviations of bad luck are allowed for when guessing how many pieces survived
/// a lossy link.
const DEVIATIONS: f64 = 5.0;

/// The mean and variance of a number of bad pieces that arrived.
#[derive(Default)]
struct Arrivals {
    mean: f64,
    variance: f64,
}

impl Arrivals {
    fn add(&mut self, mean: f64, variance: f64) {
        self.mean += mean;
        self.variance += variance;
    }

    fn are_too_many(&self) -> bool {
        self.mean - DEVIATIONS * self.variance.sqrt() >= MAX_BAD_PIECES.into()
    }
}

/// One hostile peer's dealings with one disk of one node.
#[derive(Default)]
struct Case {
    /// The bad pieces that were counted or met no bursts of loss, and all of them. Bursts add so much variance
    /// that the first can prove more.
    steady: Arrivals,
    all: Arrivals,
    /// When the pieces began that one burst could take together, and how many they are.
    volley: (u64, f64),
    /// The latest round trip before `since`.
    round_trip: u64,
    /// The longest of those that began while the node could still send in time. What it sent then may wait
    /// in a queue that grew meanwhile, but a queue that its late pieces build excuses nothing.
    queued_round_trip: u64,
    /// When the node had to react.
    since: Option<u64>,
    breached: bool,
}

pub(super) fn judge(history: &History) -> Finding {
    let mut cases = BTreeMap::<(NodeId, u64, NodeId), Case>::new();
    let key = |node, peer, at| {
        (node, history.nodes.get(&node).map_or(0, |node| node.disk_since(at)), peer)
    };
    let mut breaches = Vec::new();
    for record in history.records {
        let at = record.at_us;
        match record.fact {
            Fact::BadPiecesSent { witness, to, height, sent, arrived, round_trip_us }
                if history.is_honest(to) =>
            {
                let case = cases.entry(key(to, witness, at)).or_default();
                case.record_round_trip(at, round_trip_us);
                let reaction = at..at + round_trip_us + REACTION;
                if !history.runs(to, &reaction)
                    || (arrived.is_none() && history.kept_apart(witness, to, &reaction))
                {
                    continue;
                }
                // A piece counts from the arrival of its manifest, and a framer gives half the nodes
                // another. Nothing that the witness sees tells which half a node is in.
                let mut calls =
                    history.blocks.get(&height).into_iter().flat_map(|block| block.signed());
                if calls.any(|call| history.frames(call.producer)) {
                    continue;
                }
                case.count(at, sent, arrived, history.worst_links(&reaction));
                if case.steady.are_too_many() || case.all.are_too_many() {
                    case.since.get_or_insert(at);
                }
            }
            Fact::CutOff { node, peer, bad_pieces } if history.is_honest(node) => {
                if bad_pieces > MAX_BAD_PIECES {
                    breaches.push(format!(
                        "node {node} examined {bad_pieces} bad pieces from node {peer}"
                    ));
                }
                if let Some(case) = cases.get_mut(&key(node, peer, at)) {
                    case.since.get_or_insert(at);
                }
            }
            Fact::PiecesReceived { witness, from, pieces: 1.., .. } => {
                if let Some(case) = cases.get_mut(&key(from, witness, at))
                    && let Some(deadline) =
                        case.deadline().filter(|&deadline| at > deadline && !case.breached)
                {
                    case.breached = true;
                    let late = (at - deadline) / MILLISECOND;
                    breaches.push(format!(
                        "node {from} still sent pieces to polluter {witness}, {late} ms too late"
                    ));
                }
            }
            _ => {}
        }
    }
    breaches.dedup();
    let due = cases.values().filter(|case| case.since.is_some()).count();
    finding(
        due,
        breaches,
        format!("{due} cut-offs, each in time and for good"),
        "no peer sent enough bad pieces",
    )
}

impl Case {
    /// From then on the peer must get no pieces.
    fn deadline(&self) -> Option<u64> {
        Some(self.since? + self.round_trip.max(self.queued_round_trip) + REACTION)
    }

    fn record_round_trip(&mut self, at: u64, round_trip: u64) {
        match self.since {
            None => self.round_trip = round_trip,
            Some(since) if at.saturating_sub(round_trip) <= since + REACTION => {
                self.queued_round_trip = self.queued_round_trip.max(round_trip);
            }
            Some(_) => {}
        }
    }

    fn count(&mut self, at: u64, sent: u32, arrived: Option<u32>, (loss, burst_ms): (f64, f64)) {
        let expected = f64::from(sent) * (1.0 - loss);
        let (mean, variance) = match arrived {
            Some(arrived) => (f64::from(arrived), 0.0),
            None if burst_ms > 0.0 => {
                if at > self.volley.0 + burst_ms as u64 * MILLISECOND {
                    self.volley = (at, 0.0);
                }
                let (before, after) = (self.volley.1, self.volley.1 + f64::from(sent));
                self.volley.1 = after;
                // A volley is lost or arrives as one, and may share its fate with those on either side.
                let variance = 3.0 * (after.powi(2) - before.powi(2)) * loss * (1.0 - loss);
                return self.all.add(expected, variance);
            }
            None => (expected, expected * loss),
        };
        self.steady.add(mean, variance);
        self.all.add(mean, variance);
    }
}
