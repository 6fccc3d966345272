//! Small machines that simulated relays share.

use std::time::Duration;

use serde::Deserialize;

use super::{ScenarioError, invalid, within};
use crate::map::Map;
use crate::plan::{MachinePlan, NodeId, NodePlan};

/// Multiples of this spread the machines' speeds evenly over their range, however many machines there are.
const GOLDEN_RATIO: f64 = 0.618_033_988_75;

/// Machines that are each shared by a few relays of one continent. Producers keep their own.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Machines {
    /// How many relays are on each. A continent's last machine may have fewer.
    pub nodes: usize,
    /// How many cores each has.
    pub cores: usize,
    /// What its network costs a machine of speed 1 for each datagram in or out, in microseconds.
    pub datagram_us: f64,
    /// The slowest and the fastest machine's speed. The simulator's costs are those of speed 1.
    pub speeds: (f64, f64),
    /// The shares of their time that the hosts of some machines take. Those are spread evenly among the rest.
    pub stolen: Vec<f64>,
    /// The shortest and the longest time for which such a host keeps a core, in milliseconds.
    pub stolen_ms: (f64, f64),
}

impl Default for Machines {
    fn default() -> Self {
        Self {
            nodes: 1,
            cores: 2,
            datagram_us: 0.0,
            speeds: (1.0, 1.0),
            stolen: Vec::new(),
            stolen_ms: (20.0, 200.0),
        }
    }
}

impl Machines {
    /// Seats the relays. Those of one city sit together, so that few machines span two.
    pub(super) fn resolve(
        &self,
        nodes: &[NodePlan],
        producers: usize,
        map: &Map,
    ) -> Result<Vec<MachinePlan>, ScenarioError> {
        let seats = within("machines.nodes", self.nodes, 1..=64)?;
        let cores = within("machines.cores", self.cores, 1..=64)?;
        let datagram_us = within("machines.datagram_us", self.datagram_us, 0.0..=1000.0)?;
        let slowest = within("the first of machines.speeds", self.speeds.0, 0.01..=100.0)?;
        let fastest = within("the second of machines.speeds", self.speeds.1, slowest..=100.0)?;
        let shortest = within("the first of machines.stolen_ms", self.stolen_ms.0, 0.1..=10_000.0)?;
        let longest =
            within("the second of machines.stolen_ms", self.stolen_ms.1, shortest..=10_000.0)?;
        let [shortest, longest] = [shortest, longest].map(|ms| Duration::from_secs_f64(ms / 1e3));
        if producers == nodes.len() {
            return Err(invalid("machines are shared by relays, but every node is a producer"));
        }

        let city = |node: NodeId| nodes[node as usize].city;
        let continent = |node: NodeId| &map.cities()[city(node)].continent;
        let mut relays = Vec::from_iter(producers as NodeId..nodes.len() as NodeId);
        relays.sort_by_key(|&node| (continent(node), city(node)));
        let continents = relays.chunk_by(|&one, &other| continent(one) == continent(other));
        let machines = continents.flat_map(|relays| relays.chunks(seats)).zip(0_u32..);
        let mut machines = Vec::from_iter(machines.map(|(nodes, index)| MachinePlan {
            nodes: nodes.to_vec(),
            cores,
            speed: slowest + (fastest - slowest) * (f64::from(index) * GOLDEN_RATIO).fract(),
            datagram: Duration::from_secs_f64(datagram_us / 1e6),
            stolen: 0.0,
            bursts: shortest..=longest,
        }));
        let count = machines.len();
        let robbed = within("the length of machines.stolen", self.stolen.len(), 0..=count)?;
        for (index, &share) in self.stolen.iter().enumerate() {
            machines[(2 * index + 1) * count / (2 * robbed)].stolen =
                within("a share in machines.stolen", share, 0.001..=0.99)?;
        }
        Ok(machines)
    }
}
