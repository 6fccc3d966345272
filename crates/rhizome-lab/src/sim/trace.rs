//! A table with a row for each node and block, for finding out where the time and the bytes go.

use std::io::{self, Write};
use std::time::Duration;

use crate::plan::{BlockPlan, NodeId, Plan, Role};
use crate::record::{Fact, Record};

/// What a node has used.
#[derive(Clone, Copy, Debug)]
pub struct Meter {
    /// IP bytes out, lost ones included.
    pub sent_bytes: u64,
    /// IP bytes in.
    pub received_bytes: u64,
    /// IP packets out, lost ones included.
    pub sent_packets: u64,
    /// IP packets in.
    pub received_packets: u64,
    /// Packets that found the queue at its uplink full.
    pub uplink_drops: u64,
    /// Packets that found the queue at its downlink full.
    pub downlink_drops: u64,
    /// The time of all its threads.
    pub cpu: Duration,
}

impl Meter {
    pub(super) fn since(&self, earlier: &Self) -> Self {
        Self {
            sent_bytes: self.sent_bytes - earlier.sent_bytes,
            received_bytes: self.received_bytes - earlier.received_bytes,
            sent_packets: self.sent_packets - earlier.sent_packets,
            received_packets: self.received_packets - earlier.received_packets,
            uplink_drops: self.uplink_drops - earlier.uplink_drops,
            downlink_drops: self.downlink_drops - earlier.downlink_drops,
            cpu: self.cpu - earlier.cpu,
        }
    }
}

/// One node and one block.
#[derive(Clone, Copy, Debug)]
pub struct Row {
    /// The node.
    pub node: NodeId,
    /// The block.
    pub height: u64,
    /// From the block's planned time until the node first delivered it, if it did.
    pub latency: Option<Duration>,
    /// What the node used from that time until the next block's.
    pub used: Meter,
}

impl Row {
    pub(super) fn new(node: NodeId, block: &BlockPlan, used: Meter, records: &[Record]) -> Self {
        let delivery = records.iter().find(
            |record| matches!(record.fact, Fact::Delivered { height, .. } if height == block.height),
        );
        let latency =
            delivery.map(|seen| Duration::from_micros(seen.at_us).saturating_sub(block.at));
        Self { node, height: block.height, latency, used }
    }
}

/// Writes the rows as CSV. The latency of a block that never arrived is empty.
pub fn write_csv(rows: &[Row], plan: &Plan, mut out: impl Write) -> io::Result<()> {
    writeln!(
        out,
        "node,city,continent,hostile,height,latency_ms,sent_bytes,received_bytes,uplink_drops,\
         downlink_drops,cpu_ms,machine_speed"
    )?;
    let ms = |time: Duration| format!("{:.3}", time.as_secs_f64() * 1e3);
    for &Row { node, height, latency, used } in rows {
        let city = plan.city(node);
        let hostile =
            if let Role::Hostile { kind, .. } = &plan.node(node).role { kind } else { "" };
        let (latency, cpu) = (latency.map(ms).unwrap_or_default(), ms(used.cpu));
        let Meter { sent_bytes, received_bytes, uplink_drops, downlink_drops, .. } = used;
        let machine = plan.machines.iter().find(|machine| machine.nodes.contains(&node));
        let speed = machine.map_or(1.0, |machine| machine.speed * (1.0 - machine.stolen));
        writeln!(
            out,
            "{node},{},{},{hostile},{height},{latency},{sent_bytes},{received_bytes},\
             {uplink_drops},{downlink_drops},{cpu},{speed:.3}",
            city.name, city.continent
        )?;
    }
    out.flush()
}
