//! A bottleneck that several nodes share, as an actor of its own between their ports.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use rhizome_link::Time;

use super::engine::{Actor, Post};
use super::port::{Buffers, Burst};
use crate::network::{IP_OVERHEAD, Network, Queue};
use crate::plan::{NodeId, Plan};
use crate::record::Fact;

pub(super) struct Router<'a> {
    network: &'a Network,
    /// Its address for the engine, after all the nodes.
    actor: NodeId,
    queue: Queue,
    inbox: BinaryHeap<Reverse<Burst>>,
    forwarded: u32,
}

impl<'a> Router<'a> {
    pub fn new(plan: &Plan, network: &'a Network, index: usize) -> Self {
        Self {
            network,
            actor: (plan.nodes.len() + index) as NodeId,
            queue: Queue::shared(plan, index),
            inbox: BinaryHeap::new(),
            forwarded: 0,
        }
    }

    pub fn facts(&mut self) -> Vec<Fact> {
        self.queue.facts()
    }

    pub fn address(&self) -> NodeId {
        self.actor
    }
}

impl Actor for Router<'_> {
    type Message = Burst;
    type Scratch = Buffers;

    fn accept(&mut self, burst: Burst) {
        self.inbox.push(Reverse(burst));
    }

    fn due(&self) -> Time {
        self.inbox.peek().map_or(Time::MAX, |packet| packet.0.arrives())
    }

    /// Datagrams go on one by one. Gathering them would make the run depend on where the engine
    /// happens to cut time.
    fn run(&mut self, end: Time, buffers: &mut Buffers, post: &mut Post<Burst>) {
        while let Some(mut first) = self.inbox.peek_mut().filter(|packet| packet.0.arrives() < end)
        {
            let burst = &mut first.0;
            let arrives = burst.arrives().as_nanos();
            if let Some(left) = self.queue.pass(arrives, burst.wire_size() + IP_OVERHEAD) {
                self.forwarded = self.forwarded.wrapping_add(1);
                post.push(burst.forward(left, (self.actor, self.forwarded), self.network, buffers));
            }
            if !burst.advance() {
                buffers.recycle(PeekMut::pop(first).0);
            }
        }
    }
}

/// Anything that datagrams are sent to.
/// The least time that a datagram takes between any two places, for the engine. The places are the
/// map's cities and then the plan's bottlenecks.
pub(super) fn least_delays(plan: &Plan, network: &Network) -> Vec<Vec<u64>> {
    /// Between places that never send to each other.
    const AN_HOUR: u64 = 3_600_000_000_000;

    let cities = plan.map.cities().len();
    let places = cities + plan.bottlenecks.len();
    let mut least = vec![vec![AN_HOUR; places]; places];
    for (from, row) in least.iter_mut().enumerate().take(cities) {
        for (to, delay) in row.iter_mut().enumerate().take(cities) {
            *delay = crate::network::nanos(plan.map.delay(from, to));
        }
    }
    // Nodes in one city behind the same bottlenecks have the same paths, so one stands for all.
    let sort = |&node: &NodeId| {
        let sides = plan
            .bottlenecks
            .iter()
            .map(|bottleneck| (bottleneck.from.contains(node), bottleneck.to.contains(node)));
        (plan.node(node).city, sides.collect::<Vec<_>>())
    };
    let mut examples: Vec<_> = plan.ids().collect();
    examples.sort_by_cached_key(sort);
    examples.dedup_by_key(|node| sort(node));
    for &from in &examples {
        for &to in &examples {
            let mut here = plan.node(from).city;
            for number in 0.. {
                let leg = network.leg(from, to, number);
                let next = leg.bottleneck.map_or(plan.node(to).city, |index| cities + index);
                least[here][next] = least[here][next].min(leg.delay_ns);
                here = next;
                if leg.bottleneck.is_none() {
                    break;
                }
            }
        }
    }
    least
}
