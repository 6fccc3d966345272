//! How a scenario describes lines: their buffers, what nodes are told of them, and the bottlenecks
//! that nodes share.

use std::str::FromStr;

use serde::Deserialize;

use super::place::{Placement, rate};
use super::timeline::seconds;
use super::{ScenarioError, invalid, within};
use crate::network::{self, Buffer, Line, NodeSet, Position};
use crate::plan::Caps;

/// What a node is told of its line's rates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Told {
    /// It runs with no rate configured.
    Nothing,
    /// Its real caps, as they are at the start.
    Caps,
    /// This ceiling in Mbit/s, up and down, whatever its line is.
    #[serde(untagged)]
    Mbit(u32),
}

impl Told {
    pub(super) fn of(self, real: Caps) -> Result<Option<Caps>, ScenarioError> {
        Ok(match self {
            Self::Nothing => None,
            Self::Caps => Some(real),
            Self::Mbit(mbit) => Some(Caps { uplink_mbit: rate(mbit)?, downlink_mbit: mbit }),
        })
    }
}

impl FromStr for Told {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "nothing" => Ok(Self::Nothing),
            "caps" => Ok(Self::Caps),
            _ => text.parse().map(Self::Mbit).or(Err("expected `nothing`, `caps` or Mbit/s")),
        }
    }
}

/// A line that several nodes share, with a buffer each way. It has either a `site` or a `route`.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bottleneck {
    /// What faults and reports call it.
    pub name: String,
    /// A selection. It carries all that these nodes exchange with the others.
    pub site: Option<String>,
    /// Two selections. It lies midway between them; a node that both name belongs to the first.
    pub route: Option<[String; 2]>,
    /// Its rate, each way.
    pub mbit: u32,
    /// The length of its queues; by default the scenario's.
    pub queue_ms: Option<f64>,
    /// The burst that it lets through, if it is a policer.
    pub policer_kb: Option<u64>,
    /// Whether it may carry nothing. A fault mix draws its routes before its nodes have cities.
    #[serde(skip)]
    pub may_be_idle: bool,
}

impl Bottleneck {
    /// Its way out of the site or the route's first side, and its way in.
    pub(super) fn directions(
        &self,
        placement: &Placement,
        usual: Buffer,
    ) -> Result<[network::Bottleneck; 2], ScenarioError> {
        let name = &self.name;
        let (inside, outside, [out, back]) = match (&self.site, &self.route) {
            (Some(site), None) => (site, "all", [Position::AtSender, Position::AtReceiver]),
            (None, Some([near, far])) => (near, far.as_str(), [Position::Midway; 2]),
            _ => return Err(invalid(format!("bottleneck `{name}` needs a site or a route"))),
        };
        let (inside, mut outside) = (placement.select(inside)?, placement.select(outside)?);
        outside.retain(|node| inside.binary_search(node).is_err());
        if (inside.is_empty() || outside.is_empty()) && !self.may_be_idle {
            return Err(invalid(format!("bottleneck `{name}` has nobody on one side")));
        }
        let [inside, outside] = [inside, outside].map(NodeSet::from_iter);
        let line = Line {
            mbit: rate(self.mbit)?,
            later_mbit: Vec::new(),
            buffer: buffer(self.queue_ms, self.policer_kb)?.unwrap_or(usual),
            cross_traffic: Vec::new(),
        };
        let one_way = |inward, from: &NodeSet, to: &NodeSet, position| network::Bottleneck {
            name: direction_name(name, inward),
            from: from.clone(),
            to: to.clone(),
            position,
            line: line.clone(),
        };
        Ok([one_way(false, &inside, &outside, out), one_way(true, &outside, &inside, back)])
    }
}

/// What the plan calls one direction of a scenario's bottleneck.
pub(super) fn direction_name(bottleneck: &str, inward: bool) -> String {
    format!("{bottleneck} {}", if inward { "inward" } else { "outward" })
}

/// The buffer that the two keys describe, if either is set. A policer takes the queue's place.
pub(super) fn buffer(
    queue_ms: Option<f64>,
    policer_kb: Option<u64>,
) -> Result<Option<Buffer>, ScenarioError> {
    Ok(match (policer_kb, queue_ms) {
        (Some(kb), _) => Some(Buffer::Policer(within("policer_kb", kb, 1..=1_000_000)? * 1000)),
        (None, Some(ms)) => Some(Buffer::Queue(seconds("queue_ms", ms / 1e3)?)),
        (None, None) => None,
    })
}
