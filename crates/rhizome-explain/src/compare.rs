//! Finds the state that was clearly worse than usual during a window.

use crate::life::{Life, Subject, Window};
use crate::measure::{Load, Measure, Scope};
use crate::median;

/// What a value was held against. The first of these that shows a difference is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Yardstick {
    /// The same node or link during healthy blocks.
    Healthy,
    /// The median of all nodes or links during this block.
    Others,
    /// What the design allows for.
    Expected,
}

#[derive(Clone, Copy)]
pub(crate) struct Difference<'a> {
    pub measure: Measure,
    /// The node that measured it.
    pub life: &'a Life,
    pub peer: Subject,
    pub value: f64,
    pub usual: f64,
    pub yardstick: Yardstick,
    pub cost: f64,
}

pub(crate) struct Comparison<'a> {
    pub lives: Vec<&'a Life>,
    pub producer: Option<u32>,
    pub window: Window,
    pub healthy: Vec<Window>,
    pub load: Load,
}

/// A difference that costs fewer milliseconds is not worth a line.
const LEAST_COST: f64 = 30.0;

impl<'a> Comparison<'a> {
    pub fn differences(&self) -> Vec<Difference<'a>> {
        Measure::ALL.into_iter().flat_map(|measure| self.differences_in(measure)).collect()
    }

    pub fn has_trace_of(&self, node: u32) -> bool {
        self.lives.iter().any(|life| life.node == node)
    }

    fn differences_in(&self, measure: Measure) -> Vec<Difference<'a>> {
        let (spec, mut readings) = (measure.spec(), Vec::new());
        for &life in &self.lives {
            let subjects = match spec.scope {
                Scope::Node | Scope::Producer => vec![None],
                Scope::Header => vec![self.producer],
                Scope::Path | Scope::Peer => {
                    life.peers(self.window).into_iter().map(Some).collect()
                }
            };
            let read = |peer| Some((life, peer, measure.read(life, peer, self.window)?));
            readings.extend(subjects.into_iter().filter_map(read));
        }
        // These differ from one node or link to the next by nature.
        let is_alike = !matches!(
            measure,
            Measure::Distance
                | Measure::Grant
                | Measure::Backlog
                | Measure::InFlight
                | Measure::Control
                | Measure::Offered
                | Measure::Neighbours
        );
        let others = median(readings.iter().map(|&(.., value)| value)).filter(|_| is_alike);

        let compare = |(life, peer, value): (&'a Life, Subject, f64)| {
            // The peer's own trace has these first hand.
            let is_hearsay = matches!(measure, Measure::LossOut | Measure::Grant | Measure::Pace)
                && peer.is_some_and(|peer| self.has_trace_of(peer));
            let is_producer = Some(life.node) == self.producer;
            let matters = if is_producer {
                measure != Measure::Downlink
            } else {
                spec.scope != Scope::Producer
            };
            if is_hearsay || !matters {
                return None;
            }
            let healthy = median(
                self.healthy.iter().filter_map(|&healthy| measure.read(life, peer, healthy)),
            );
            let yardsticks = [
                (Yardstick::Healthy, healthy),
                (Yardstick::Others, others),
                (Yardstick::Expected, spec.expected),
            ];
            // The producer's rate is what sets the time for the others' rates to be held against.
            let sets_pace = is_producer && measure == Measure::Uplink;
            let load =
                Load { seeding: if sets_pace { 0.0 } else { self.load.seeding }, ..self.load };
            yardsticks.into_iter().find_map(|(yardstick, usual)| {
                let usual = usual.filter(|&usual| measure.is_worse(value, usual))?;
                let cost = measure.cost(value, usual, load);
                let difference = Difference { measure, life, peer, value, usual, yardstick, cost };
                (cost >= LEAST_COST).then_some(difference)
            })
        };
        readings.into_iter().filter_map(compare).collect()
    }
}
