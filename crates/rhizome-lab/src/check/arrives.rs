//! Outside the envelope no time is promised, but blocks still arrive wherever the links can carry
//! them.
//!
//! The way to a node is modelled as one queue that serves the blocks owed to it in order. A mesh
//! may choose another order, so for each time that this queue is busy the node must deliver as many
//! bytes as the queue got through. Under a light load that is every block.

use std::collections::BTreeMap;

use super::finding;
use super::history::{History, MILLISECOND, SECOND};
use super::lean::MAX_RATIO;
use super::owed::Owed;
use crate::plan::NodeId;
use crate::report::Finding;

pub(super) fn judge(links: &Links, owed: &[Owed]) -> Finding {
    let arrived = owed.iter().filter(|delivery| !delivery.promised && delivery.happened()).count();
    let summary = format!("{arrived} deliveries outside the envelope");
    finding(arrived, breaches(links, owed), summary, "nothing was delivered outside the envelope")
}

pub(super) fn breaches(links: &Links, owed: &[Owed]) -> Vec<String> {
    let breaches = missed(links, owed).into_iter().map(|&Owed { node, height, .. }| {
        format!("node {node} never delivered block {height}, which its links could carry")
    });
    breaches.collect()
}

/// For each node and each time that its queue was busy, the first delivery that it should have made.
pub(super) fn missed<'a>(links: &Links, owed: &'a [Owed]) -> Vec<&'a Owed> {
    let mut by_node = BTreeMap::<NodeId, Vec<&Owed>>::new();
    owed.iter().for_each(|delivery| by_node.entry(delivery.node).or_default().push(delivery));
    let mut breaches = Vec::new();
    for mut deliveries in by_node.into_values() {
        if deliveries.iter().all(|delivery| delivery.promised || delivery.happened()) {
            continue;
        }
        deliveries.sort_by_key(|delivery| delivery.call.at);
        for period in busy_periods(links, &deliveries) {
            let size = |queued: &Queued| queued.delivery.call.size;
            let due: u64 = period.iter().filter(|queued| queued.is_due).map(size).sum();
            let got: u64 =
                period.iter().filter(|queued| queued.delivery.happened()).map(size).sum();
            let missed =
                period.iter().filter(|queued| queued.is_due && !queued.delivery.happened());
            let missed = missed.map(|queued| queued.delivery).find(|delivery| !delivery.promised);
            breaches.extend(missed.filter(|_| got < due));
        }
    }
    breaches
}

/// An owed block in the queue.
struct Queued<'a> {
    delivery: &'a Owed,
    /// The queue got it through with the longest deadline of `on-time` to spare, before the run
    /// ended or a fault came between the producer and the node.
    is_due: bool,
}

/// Splits one node's deliveries, given in order of time, wherever the queue runs empty.
fn busy_periods<'a>(links: &Links, deliveries: &[&'a Owed]) -> Vec<Vec<Queued<'a>>> {
    let (mut periods, mut period, mut free_at) = (Vec::new(), Vec::new(), 0);
    for &delivery in deliveries {
        let (call, history) = (delivery.call, links.history);
        if free_at <= call.at {
            periods.push(std::mem::take(&mut period));
        }
        free_at = links.carried_by(delivery, free_at.max(call.at), MAX_RATIO);
        let allowed = call.at..free_at + delivery.longest_ms() as u64 * MILLISECOND;
        let is_due =
            allowed.end <= history.end && history.joined(call.producer, delivery.node, &allowed);
        period.push(Queued { delivery, is_due });
    }
    periods.push(period);
    periods
}

/// What the links can carry, second by second from the first publish.
pub(super) struct Links<'a> {
    history: &'a History<'a>,
    /// The running honest nodes' uplinks together, for each node that they must supply, in Mbit/s.
    shared_uplink: Vec<f64>,
}

impl<'a> Links<'a> {
    pub(super) fn new(history: &'a History<'a>) -> Self {
        let mut links = Self { history, shared_uplink: Vec::new() };
        for start in history.busy_time().step_by(SECOND as usize) {
            let second = start..start + SECOND;
            let running = history.honest().filter(|(_, node)| node.runs(&second));
            let uplinks = running
                .map(|(id, _)| history.caps(id, &second).map(|caps| caps.uplink_mbit).min())
                .map(|mbit| f64::from(mbit.unwrap_or(u32::MAX)));
            let (nodes, sum) =
                uplinks.fold((0, 0.0), |(nodes, sum), uplink| (nodes + 1, sum + uplink));
            links.shared_uplink.push(sum / f64::from((nodes - 1).max(1)));
        }
        links
    }

    /// When a block that sets out at `start` is through, or else the end of the run. It takes
    /// `overhead` times its size, at the rate of the shared uplink or of the narrowest line between
    /// the producer and the node, less the loss of the worst link.
    pub(super) fn carried_by(&self, delivery: &Owed, start: u64, overhead: f64) -> u64 {
        let (origin, end) = (self.history.busy_time().start, self.history.end);
        let (mut bits, mut now) = (8.0 * overhead * delivery.call.size as f64, start);
        while now < end {
            let index = (now - origin) / SECOND;
            let rest = now..origin + (index + 1) * SECOND;
            // 1 Mbit/s is 1 bit per microsecond.
            let rate = self.shared_uplink[index as usize]
                .min(self.history.narrowest(delivery.call.producer, delivery.node, &rest).into())
                * (1.0 - self.history.worst_links(&rest).0);
            let room = rate * (rest.end - now) as f64;
            if bits <= room {
                return now + (bits / rate) as u64;
            }
            (bits, now) = (bits - room, rest.end);
        }
        end
    }
}
