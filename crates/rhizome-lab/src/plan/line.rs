//! What limits a rate: a node's own line, or a bottleneck that several nodes share.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::NodeSet;
use crate::terms::{FlowKind, NodeId};

/// One flow of cross traffic.
#[derive(Clone, Debug, PartialEq)]
pub struct Flow {
    /// When it sends.
    pub during: Range<Duration>,
    /// How it sets its rate.
    pub kind: FlowKind,
    /// Its round trip while the queue is empty.
    pub round_trip: Duration,
}

/// One direction of a line, over a whole run. Rates count IP bytes.
#[derive(Clone, Debug, PartialEq)]
pub struct Line {
    /// Its rate at the start.
    pub mbit: u32,
    /// Its rates from later times on, in order.
    pub later_mbit: Vec<(Duration, u32)>,
    /// What it does with packets that come faster than that.
    pub buffer: Buffer,
    /// Other people's traffic on it.
    pub cross_traffic: Vec<Flow>,
}

impl Line {
    /// Its rate at a time.
    pub fn mbit_at(&self, at: Duration) -> u32 {
        self.later_mbit.iter().rfind(|(from, _)| *from <= at).map_or(self.mbit, |(_, mbit)| *mbit)
    }

    /// What the nodes are due of that: fixed rates take theirs, and the nodes together count as one
    /// TCP flow among the others.
    pub fn fair_mbit_at(&self, at: Duration) -> u32 {
        let (mut left, mut sharers) = (self.mbit_at(at), 1);
        for flow in self.cross_traffic.iter().filter(|flow| flow.during.contains(&at)) {
            match flow.kind {
                FlowKind::Mbit(mbit) => left = left.saturating_sub(mbit),
                FlowKind::Cubic | FlowKind::Bbr => sharers += 1,
                FlowKind::Ping => {}
            }
        }
        left / sharers
    }

    /// The start, and each time at which its rate or its cross traffic changes.
    pub fn changes(&self) -> BTreeSet<Duration> {
        let flows = self.cross_traffic.iter().flat_map(|flow| [flow.during.start, flow.during.end]);
        let rates = self.later_mbit.iter().map(|&(at, _)| at);
        flows.chain(rates).chain([Duration::ZERO]).collect()
    }
}

/// What a line does with packets that come faster than its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Buffer {
    /// They wait their turn, and are dropped if that would take longer than this.
    Queue(Duration),
    /// A token bucket of this many bytes. A packet passes at once or is dropped, so its sender gets
    /// no warning from a rising delay.
    Policer(u64),
}

/// A line that carries everything which some nodes send to some others.
#[derive(Clone, Debug, PartialEq)]
pub struct Bottleneck {
    /// What reports call it.
    pub name: String,
    /// The senders.
    pub from: NodeSet,
    /// The receivers.
    pub to: NodeSet,
    /// Where on the way it is.
    pub position: Position,
    /// Its rate and buffer.
    pub line: Line,
}

impl Bottleneck {
    /// Whether it is on the way from one node to another.
    pub fn is_between(&self, from: NodeId, to: NodeId) -> bool {
        self.from.contains(from) && self.to.contains(to)
    }
}

/// Where on a packet's way a bottleneck is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Position {
    /// The way out of a site.
    AtSender,
    /// A route between regions.
    Midway,
    /// The way into a site.
    AtReceiver,
}

impl Position {
    /// How much of a path's delay comes before it.
    pub(crate) fn share_of(self, delay_ns: u64) -> u64 {
        match self {
            Self::AtSender => 0,
            Self::Midway => delay_ns / 2,
            Self::AtReceiver => delay_ns,
        }
    }
}
