//! What links are like, and the rules that make some differ.

use std::ops::Range;
use std::time::Duration;

use serde::Deserialize;

use crate::terms::NodeId;

/// What happens to packets on a link, in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Conditions {
    /// The long-run share of packets lost.
    pub loss: f64,
    /// Each link and direction has its own loss, drawn evenly from up to this much either side of
    /// `loss`.
    pub loss_spread: f64,
    /// If not zero, loss comes in bursts of this length, as often as gives the long-run share.
    pub burst_ms: f64,
    /// The share of packets lost during a burst; by default all.
    pub burst_loss: Option<f64>,
    /// The share of packets lost between bursts.
    pub calm_loss: f64,
    /// Which links have their bursts at the same moments.
    pub burst_on: BurstScope,
    // This tests the rate limits against loss that looks like congestion; it once held a line of 1,000 Mbit/s at 21. It
    // is off because the target's loss hits all packets alike. Turn it on when you change those limits. There is no
    // gain to measure. See journal/limits.md.
    /// Bit errors cause the loss: the shares above apply to a packet as large as the MTU, and a
    /// smaller packet is lost less often.
    pub loss_by_size: bool,
    /// Every packet takes this much longer than the map says, as after a change of route.
    pub detour_ms: f64,
    /// The delay wanders by up to this much, without changing the order of packets.
    pub jitter_ms: f64,
    /// The share of packets that are held back, so that others pass them.
    pub reorder: f64,
    /// If not zero, each of those is held for a random time up to this long, instead of for 10 ms.
    pub reorder_ms: f64,
    /// The share of packets that arrive twice.
    pub duplicate: f64,
}

/// Which links a burst of loss strikes together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum BurstScope {
    /// Each link and direction has its own bursts.
    #[default]
    Link,
    /// The sender's whole line.
    Sender,
    /// The receiver's whole line, at the moments at which `Sender` strikes that node.
    Receiver,
}

impl Conditions {
    /// The loss of the best such link.
    pub fn least_loss(&self) -> f64 {
        (self.loss - self.loss_spread).max(0.0)
    }

    /// The loss of the worst such link.
    pub fn most_loss(&self) -> f64 {
        (self.loss + self.loss_spread).min(1.0)
    }

    /// These conditions as the rules change them for one link at one time.
    pub(crate) fn under(self, rules: &[LinkRule], at: Duration, from: NodeId, to: NodeId) -> Self {
        rules
            .iter()
            .filter(|rule| {
                rule.from.contains(from) && rule.to.contains(to) && rule.during.contains(&at)
            })
            .fold(self, |conditions, rule| rule.change.applied_to(conditions))
    }
}

/// New values for some of the [`Conditions`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[expect(missing_docs, reason = "each field is that of `Conditions`")]
pub struct Change {
    pub loss: Option<f64>,
    pub loss_spread: Option<f64>,
    pub burst_ms: Option<f64>,
    pub burst_loss: Option<f64>,
    pub calm_loss: Option<f64>,
    pub burst_on: Option<BurstScope>,
    pub loss_by_size: Option<bool>,
    pub detour_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub reorder: Option<f64>,
    pub reorder_ms: Option<f64>,
    pub duplicate: Option<f64>,
}

impl Change {
    /// The conditions after the change.
    pub fn applied_to(&self, before: Conditions) -> Conditions {
        Conditions {
            loss: self.loss.unwrap_or(before.loss),
            loss_spread: self.loss_spread.unwrap_or(before.loss_spread),
            burst_ms: self.burst_ms.unwrap_or(before.burst_ms),
            burst_loss: self.burst_loss.or(before.burst_loss),
            calm_loss: self.calm_loss.unwrap_or(before.calm_loss),
            burst_on: self.burst_on.unwrap_or(before.burst_on),
            loss_by_size: self.loss_by_size.unwrap_or(before.loss_by_size),
            detour_ms: self.detour_ms.unwrap_or(before.detour_ms),
            jitter_ms: self.jitter_ms.unwrap_or(before.jitter_ms),
            reorder: self.reorder.unwrap_or(before.reorder),
            reorder_ms: self.reorder_ms.unwrap_or(before.reorder_ms),
            duplicate: self.duplicate.unwrap_or(before.duplicate),
        }
    }
}

/// A change to the links from some nodes to others, for some time.
#[derive(Clone, Debug, PartialEq)]
pub struct LinkRule {
    /// When it applies.
    pub during: Range<Duration>,
    /// The senders.
    pub from: NodeSet,
    /// The receivers.
    pub to: NodeSet,
    /// What it changes.
    pub change: Change,
}

/// Some nodes, quick to ask about.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NodeSet(Vec<bool>);

impl NodeSet {
    /// Whether a node is one of them.
    pub fn contains(&self, node: NodeId) -> bool {
        self.0.get(node as usize).is_some_and(|&member| member)
    }

    /// The nodes, in order.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> {
        (0..).zip(&self.0).filter_map(|(node, &member)| member.then_some(node))
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut members = Vec::new();
        for node in nodes {
            members.resize(members.len().max(node as usize + 1), false);
            members[node as usize] = true;
        }
        Self(members)
    }
}
