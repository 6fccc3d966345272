//! The chain's slots, and the hosts that tell their nodes of them.

use std::sync::Arc;

use rhizome_mesh::{Admission, Header, Height, Time};

use super::plot::{ADMISSION, Leaders, NEWCOMER, NODES, STAKED};
use super::story::Story;
use crate::net::{bytes, identity};

/// A host knows the leaders of so many slots beyond its position.
const NAMED_AHEAD: u64 = 25;
/// A leader whose host is further behind misses its slot.
const PIPELINE: u64 = 12;

/// A block of the chain.
pub struct Signed {
    pub at: Time,
    /// When four of the five staked nodes had delivered it.
    pub settled_at: Option<Time>,
}

/// It outlasts its node's processes and disks.
#[derive(Clone, Default)]
pub struct Host {
    /// The highest slot that it has executed, with all before it.
    executed: u64,
    /// The highest slots whose position and leader its node has been given.
    told: u64,
    named: u64,
    has_later_roster: bool,
}

impl Story {
    pub fn height(&self, slot: u64) -> u64 {
        slot * self.plot.step
    }

    fn leader(&self, slot: u64) -> usize {
        let (height, roster) = (self.height(slot), &self.later);
        let mut producers = STAKED.chain([NEWCOMER]).filter(|&node| {
            let id = roster.find(&identity(node).key()).expect("a member");
            roster.may_produce(id, height)
        });
        let count = producers.clone().count();
        producers.nth(slot as usize % count).expect("a producer")
    }

    pub fn start(&mut self, node: usize) {
        self.net.start(node);
        let (host, plot) = (&mut self.hosts[node], self.plot.clone());
        (host.told, host.named) = (host.told.saturating_sub(1), 0);
        if plot.has_judges && node >= STAKED.end {
            self.net.mesh(node).set_judge(Arc::new(move |header: &Header| {
                let is_refused = plot.refuses(node, header.height.0 / plot.step);
                if is_refused { Admission::Ignore } else { Admission::Relay }
            }));
        }
    }

    /// Has the leader of the next slot publish, if it can within `patience_ms`.
    pub fn produce(&mut self, patience_ms: u64) {
        self.slot += 1;
        let (slot, height) = (self.slot, self.height(self.slot));
        let leader = self.leader(slot);
        // A leader's own judge would not refuse its block.
        if self.away.contains(&leader) || self.plot.refuses(leader, slot) {
            return;
        }
        for _ in 0..=patience_ms / 20 {
            self.run_hosts();
            if self.hosts[leader].told + PIPELINE < slot {
                return;
            } else if self.net.publish(leader, height, bytes(height, 1000, 0)).is_ok() {
                self.blocks.insert(slot, Signed { at: self.net.now, settled_at: None });
                return self.unconfirmed.push((leader, height));
            }
            self.net.run(20);
        }
    }

    /// Lets each host that runs tell its node what it knows.
    pub fn run_hosts(&mut self) {
        for node in 0..NODES {
            if self.is_running(node) {
                self.run_host(node);
            }
        }
        for (leader, height) in std::mem::take(&mut self.unconfirmed) {
            if !self.is_running(leader) {
            } else if self.net.mesh(leader).header(Height(height)).is_some() {
                self.net.nodes[leader].confirmations.clear();
                self.net.begin_confirming(leader, height);
            } else {
                self.unconfirmed.push((leader, height));
            }
        }
    }

    fn run_host(&mut self, node: usize) {
        let (now, mut host) = (self.net.now, self.hosts[node].clone());
        let disk = &self.net.nodes[node].disk;
        let can_execute = |slot: u64| {
            let height = self.height(slot);
            !self.blocks.contains_key(&slot)
                || self.plot.refuses(node, slot)
                || disk.delivered.contains_key(&height)
                || height <= disk.floor
        };
        // A host that is cut off hears nothing of the consensus either.
        while host.executed + 1 < self.slot
            && !self.away.contains(&node)
            && (!self.plot.hosts_learn || can_execute(host.executed + 1))
        {
            host.executed += 1;
        }
        if host.executed >= ADMISSION.0 && !std::mem::replace(&mut host.has_later_roster, true) {
            self.net.nodes[node].config.roster = Arc::clone(&self.later);
            let taken = self.net.mesh(node).set_roster(now, &self.later.clone());
            assert_eq!(taken.ok(), Some(0), "the later roster disowns nothing");
        }
        while host.told <= host.executed {
            host.told += 1;
            let height = Height(self.height(host.told));
            self.net.mesh(node).set_position_from(now, height, height);
        }
        if self.plot.leaders == Leaders::Given && host.named < host.told + NAMED_AHEAD {
            for slot in host.named + 1..=host.told + NAMED_AHEAD + 5 {
                let rounds = vec![identity(self.leader(slot)).key(); self.plot.step as usize];
                let first = Height(self.height(slot));
                self.net.mesh(node).set_leaders(now, first, &rounds).expect("a consistent list");
                host.named = slot;
            }
        }
        if self.net.is_outdated(node) {
            let key = identity(node).key();
            let own = self.net.signed.iter().filter(|header| header.fields().producer == key);
            let highest = own.map(|header| header.height().0).max();
            self.net.vouch(node, highest.unwrap_or(0));
        }
        self.hosts[node] = host;
    }
}
