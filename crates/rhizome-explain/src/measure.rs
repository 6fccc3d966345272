//! What is compared between a late block and healthy ones, and what a difference can cost.

use std::collections::BTreeSet;

use rhizome_trace::{Event, Quantity, Way};

use crate::delivery::Phase;
use crate::life::{Life, Subject, Window};
use crate::{median, quantile};

/// The bits on the wire for each byte of a block, with coding, headers and usual loss.
pub(crate) const BITS_PER_BYTE: f64 = 8.0 * 1.4;
/// Just under the interval that the design allows for between two large blocks.
const OFFERED_WITHIN_MS: f64 = 1700.0;

/// From the most fundamental to the most derived: trouble with one often shows in those below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Measure {
    Stalled,
    Sync,
    Silence,
    Neighbours,
    JobTime,
    Offered,
    Downlink,
    Uplink,
    Pace,
    LossIn,
    LossOut,
    Distance,
    PathLimit,
    Grant,
    InFlight,
    FirstHops,
    FirstHopDistance,
    Withheld,
    Penalty,
    Queueing,
    Late,
    Backlog,
    Gathering,
    Control,
}

/// Whose state a measure is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    Node,
    /// It matters only at the block's producer.
    Producer,
    /// A link's, for which either end or the path may be to blame.
    Path,
    /// A link's, which says something about the peer.
    Peer,
    /// The producer's, by its header. It matters only without the producer's trace.
    Header,
}

pub(crate) struct Spec {
    /// Completes "... was 40 ms".
    pub name: &'static str,
    pub unit: &'static str,
    pub scope: Scope,
    /// A smaller difference is noise.
    pub least: f64,
    /// The worst value that the design allows for.
    pub expected: Option<f64>,
    /// The quantity whose decisions set it.
    pub set_by: Option<Quantity>,
}

/// What a cost is reckoned from, in milliseconds unless named otherwise.
#[derive(Clone, Copy)]
pub(crate) struct Load {
    /// The megabits that carry the block, with the usual overhead.
    pub mbit: f64,
    /// How long the producer needs for the block when all is well.
    pub seeding: f64,
    pub window: f64,
}

impl Measure {
    pub const ALL: [Measure; 24] = {
        use Measure::*;
        [
            Stalled,
            Sync,
            Silence,
            Neighbours,
            JobTime,
            Offered,
            Downlink,
            Uplink,
            Pace,
            LossIn,
            LossOut,
            Distance,
            PathLimit,
            Grant,
            InFlight,
            FirstHops,
            FirstHopDistance,
            Withheld,
            Penalty,
            Queueing,
            Late,
            Backlog,
            Gathering,
            Control,
        ]
    };

    #[rustfmt::skip]
    pub fn spec(self) -> Spec {
        use {Measure::*, Quantity as Q, Scope::*};
        let (name, unit, scope, least, expected, set_by) = match self {
            Stalled          => ("time lost to late timers",      " %",      Node,     10.0,  Some(2.0),   None),
            Sync             => ("the block's sync",              " ms",     Node,     40.0,  Some(20.0),  None),
            Silence          => ("silence",                       " ms",     Peer,     350.0, Some(250.0), Some(Q::Linked)),
            Neighbours       => ("the number of neighbours",      "",        Node,     1.0,   Some(1.0),   None),
            JobTime          => ("the longest wait for a worker", " ms",     Node,     60.0,  Some(30.0),  None),
            Offered          => ("data published within 2 s",     " MiB",    Producer, 4.0,   Some(8.0),   None),
            Downlink         => ("the downlink's limit",          " Mbit/s", Node,     0.0,   Some(200.0), Some(Q::DownlinkLimit)),
            Uplink           => ("the uplink's limit",            " Mbit/s", Node,     0.0,   Some(200.0), Some(Q::UplinkLimit)),
            Pace             => ("the pace in its header",        " Mbit/s", Header,   0.0,   Some(160.0), None),
            LossIn           => ("inward loss",                   " %",      Path,     14.0,  Some(30.0),  None),
            LossOut          => ("outward loss",                  " %",      Path,     14.0,  Some(30.0),  None),
            Distance         => ("the shortest round trip",       " ms",     Path,     60.0,  None,        None),
            PathLimit        => ("the path's limit",              " Mbit/s", Path,     0.0,   Some(40.0),  Some(Q::PathLimit)),
            Grant            => ("the rate granted",              " Mbit/s", Peer,     0.0,   None,        None),
            InFlight         => ("own blocks in flight",          "",        Producer, 1.0,   Some(1.0),   Some(Q::InFlight)),
            FirstHops        => ("the number of first hops",      "",        Producer, 2.0,   None,        None),
            FirstHopDistance => ("the neighbours' median round trip", " ms", Producer, 80.0,  None,        None),
            Withheld         => ("generations kept back",         "",        Peer,     2.0,   Some(0.0),   None),
            Penalty          => ("the penalty",                   " ms",     Peer,     90.0,  Some(0.0),   Some(Q::Penalty)),
            Queueing         => ("queueing",                      " ms",     Path,     40.0,  Some(20.0),  None),
            Late             => ("generations that came late",    "",        Peer,     10.0,  None,        None),
            Backlog          => ("the uplink's backlog",          " ms",     Node,     250.0, None,        None),
            Gathering        => ("blocks arriving at once",       "",        Node,     2.0,   Some(1.0),   None),
            Control          => ("feedback for each generation",  " kB",     Node,     5.0,   None,        None),
        };
        Spec { name, unit, scope, least, expected, set_by }
    }

    pub fn is_rate(self) -> bool {
        matches!(
            self,
            Measure::Uplink
                | Measure::Pace
                | Measure::Downlink
                | Measure::PathLimit
                | Measure::Grant
        )
    }

    pub fn is_higher_worse(self) -> bool {
        !self.is_rate() && !matches!(self, Measure::FirstHops | Measure::Neighbours)
    }

    /// Whether a `value` is clearly worse than the `usual` one.
    pub fn is_worse(self, value: f64, usual: f64) -> bool {
        let (high, low) = if self.is_higher_worse() { (value, usual) } else { (usual, value) };
        high - low >= self.spec().least && high > 1.3 * low
    }

    /// Its value during a window. A limit that is not in force is infinite.
    pub fn read(self, life: &Life, subject: Subject, window: Window) -> Option<f64> {
        let samples = life.samples(subject, window);
        let values = |quantity| {
            let absent = if self.is_rate() { f64::INFINITY } else { 0.0 };
            samples.iter().map(move |sample| sample.get(quantity).unwrap_or(absent))
        };
        let moved = |wanted: &[Way]| {
            let events = life.generations(window.height).iter();
            let moved = events.filter(|(_, event)| {
                matches!(event, Event::Moved { from, way, .. } if Some(*from) == subject && wanted.contains(way))
            });
            samples.first().map(|_| moved.count() as f64)
        };
        match self {
            Measure::Stalled => {
                let length = samples.last()?.at - window.from;
                Some((values(Quantity::Stalled).sum::<f64>() / length.max(1.0)).min(1.0) * 100.0)
            }
            Measure::Sync => {
                let stages = life.blocks.get(&window.height)?;
                let (from, to) = match stages.saving {
                    Some(saving) => (saving, stages.live.map_or(life.to, |live| live.whole_at())),
                    None => (stages.storing?, stages.stored.unwrap_or(life.to)),
                };
                // A pause or a CPU quota stops the disk's threads with the packet thread.
                let meanwhile = life.samples(None, Window { from, to, ..window }).iter();
                let stalled: f64 =
                    meanwhile.filter_map(|sample| sample.get(Quantity::Stalled)).sum();
                Some((to - from - stalled).max(0.0))
            }
            Measure::Silence => quantile(values(Quantity::Silence), 1.0),
            Measure::Neighbours => {
                let last =
                    |peer| life.decisions(Quantity::Linked, Some(peer), window.links_at).last();
                let links = life.acquaintances().filter_map(last);
                let count = links.clone().filter(|(_, decision)| decision.to > 0.0).count();
                (links.count() > 0 || life.from > window.links_at).then_some(count as f64)
            }
            Measure::JobTime => quantile(values(Quantity::JobTime), 0.75),
            Measure::Offered => {
                let recent = life.blocks.values().filter_map(|stages| {
                    let (live, at) = (stages.live?, stages.offered.unwrap_or(stages.live?.born));
                    (window.from - OFFERED_WITHIN_MS..=window.from)
                        .contains(&at)
                        .then_some(live.bytes)
                });
                Some(recent.sum::<u64>() as f64 / f64::from(1 << 20))
            }
            Measure::InFlight => quantile(values(Quantity::InFlight), 0.75),
            Measure::Uplink => quantile(values(Quantity::UplinkLimit), 0.25),
            Measure::Downlink => quantile(values(Quantity::DownlinkLimit), 0.25),
            Measure::Pace => {
                let live = life.blocks.get(&window.height)?.live?;
                (live.seeding > 0.0).then(|| live.bytes as f64 * BITS_PER_BYTE / live.seeding / 1e3)
            }
            Measure::LossIn => median(values(Quantity::LossIn)),
            Measure::LossOut => median(values(Quantity::LossOut)),
            Measure::Distance => median(values(Quantity::Distance)),
            Measure::PathLimit => median(values(Quantity::PathLimit)),
            Measure::Grant => quantile(values(Quantity::Grant), 1.0),
            Measure::Withheld => moved(&[Way::Withheld]),
            Measure::FirstHops => {
                let copies = life.first_copies(window.height);
                // Later copies go wherever they can, so only the first round of stripes counts.
                let hops: BTreeSet<_> = copies.get(..32)?.iter().map(|&(.., to)| to).collect();
                Some(hops.len() as f64)
            }
            Measure::FirstHopDistance => {
                let peers = life.peers(window).into_iter();
                median(peers.filter_map(|peer| Measure::Distance.read(life, Some(peer), window)))
            }
            Measure::Penalty => values(Quantity::Penalty).next(),
            Measure::Queueing => median(values(Quantity::Queueing)),
            Measure::Late => moved(&[Way::Late, Way::Withheld]),
            Measure::Backlog => median(values(Quantity::Backlog)),
            Measure::Gathering => quantile(values(Quantity::Gathering), 0.75),
            Measure::Control => {
                let completed = life.completions(window);
                (completed > 0).then(|| values(Quantity::Control).sum::<f64>() / completed as f64)
            }
        }
    }

    /// Roughly how many milliseconds a `value` adds to a block that depends on it. This only ranks
    /// the differences.
    pub fn cost(self, value: f64, usual: f64, load: Load) -> f64 {
        let (more, time_at) = (value - usual, |mbit: f64| load.mbit / mbit * 1e3);
        match self {
            Measure::Stalled => more / 100.0 * load.window,
            Measure::Sync | Measure::Silence | Measure::JobTime | Measure::Distance => more,
            // A few neighbours are enough, so only the loss of nearly all counts.
            Measure::Neighbours => load.window * (1.0 - value / usual).powi(8),
            Measure::Offered => load.window * more / value,
            Measure::InFlight => more * load.seeding,
            Measure::Uplink | Measure::Downlink => {
                time_at(value) - time_at(usual).max(load.seeding)
            }
            Measure::Pace => time_at(value) - time_at(usual),
            // One link carries about a sixth of a block.
            Measure::PathLimit | Measure::Grant => (time_at(value) / 6.0 - load.seeding) / 2.0,
            Measure::LossIn | Measure::LossOut => {
                load.seeding * ((100.0 - usual) / (100.0 - value).max(10.0) - 1.0) + 3.0 * more
            }
            Measure::Withheld => 100.0 + 10.0 * more.min(30.0),
            Measure::FirstHops => load.seeding * (usual / value - 1.0) / 2.0,
            Measure::Penalty => more * 0.75,
            Measure::FirstHopDistance | Measure::Queueing => more / 2.0,
            Measure::Late => 3.0 * more.min(50.0),
            Measure::Backlog => more / 4.0,
            Measure::Gathering => more * load.seeding / 4.0,
            Measure::Control => more * 10.0,
        }
    }

    /// The phases that it can lengthen.
    pub fn phases(self) -> &'static [Phase] {
        match self {
            Measure::Sync => &[Phase::Disk],
            Measure::Stalled | Measure::JobTime => &Phase::ALL,
            Measure::FirstHopDistance | Measure::Distance => &[Phase::Hops, Phase::Repair],
            _ => &[Phase::Waiting, Phase::Uplink, Phase::Hops, Phase::Repair],
        }
    }
}

#[cfg(test)]
mod tests {
    use rhizome_link::Time;
    use rhizome_trace::{Member, Recorder, Stage};

    use super::*;

    #[test]
    fn the_time_for_which_a_process_stood_still_is_not_its_disks() {
        let sync_ms = |stalled_ms| {
            let (recorder, at) =
                (Recorder::new(1 << 20), |ms: u64| Time::from_nanos(ms * 1_000_000));
            recorder.introduce(Member { id: 1, key: [1; 32], address: String::new(), name: None });
            recorder.state(at(900), None, &[(Quantity::Stalled, Some(500.0))]);
            recorder.stage(at(1000), 1, Stage::Storing);
            recorder.stage(at(1096), 1, Stage::Stored);
            recorder.state(at(1140), None, &[(Quantity::Stalled, Some(stalled_ms))]);
            let life = Life::new(recorder.snapshot(0)).unwrap();
            Measure::Sync.read(&life, None, Window::of_block(1, 500.0, 1096.0)).unwrap().round()
        };
        assert_eq!([sync_ms(0.0), sync_ms(85.0)], [96.0, 11.0]);
    }
}
