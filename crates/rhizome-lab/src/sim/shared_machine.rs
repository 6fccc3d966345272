//! A small machine whose cores several relays share with its network. What one node leaves idle another gets, and
//! what one takes the others wait for. See `journal/where-the-time-goes.md`.
//!
//! Its nodes affect each other without a message, so to the engine they are one actor.

use std::time::Duration;

use rhizome_link::Time;

use super::LabBackend;
use super::core::Core;
use super::engine::{Actor, Post};
use super::host::Host;
use super::port::{Buffers, Burst};
use crate::plan::MachinePlan;

pub(super) struct SharedMachine<'a, B: LabBackend> {
    pub hosts: Vec<Host<'a, B>>,
    plan: &'a MachinePlan,
    cores: Vec<Core<'a>>,
}

impl<'a, B: LabBackend> SharedMachine<'a, B> {
    pub fn new(plan: &'a MachinePlan, hosts: Vec<Host<'a, B>>, seed: u64) -> Self {
        let seed = |core| seed ^ (u64::from(plan.nodes[0]) << 40) ^ ((core as u64) << 32);
        let cores = (0..plan.cores).map(|core| Core::new(plan, seed(core))).collect();
        Self { hosts, plan, cores }
    }

    /// Queues work on the core that is free first, and returns when it will be done.
    fn queue(&mut self, now: Time, work: Duration) -> Time {
        let core = self.cores.iter_mut().min_by_key(|core| core.free_at);
        core.filter(|_| !work.is_zero()).map_or(now, |core| core.queue(now, work))
    }
}

impl<B: LabBackend> Actor for SharedMachine<'_, B> {
    type Message = Burst;
    type Scratch = Buffers;

    fn accept(&mut self, burst: Burst) {
        if let Some(host) = self.hosts.iter_mut().find(|host| host.node() == burst.to()) {
            host.accept(burst);
        }
    }

    fn due(&self) -> Time {
        self.hosts.iter().map(Host::due).min().unwrap_or(Time::MAX)
    }

    /// The nodes go strictly by time, or the run would depend on where the engine happens to cut it. Each then waits
    /// until the cores have done the work of all its threads, and the network's work for its datagrams.
    fn run(&mut self, end: Time, buffers: &mut Buffers, post: &mut Post<Burst>) {
        while let Some((now, next)) = self.hosts.iter().map(Host::due).zip(0..).min()
            && now < end
        {
            let host = &mut self.hosts[next];
            let before = host.meter();
            host.run(now + Duration::from_nanos(1), buffers, post);
            let used = host.meter().since(&before);
            let network = self.plan.datagram * (used.sent_packets + used.received_packets) as u32;
            let done = self.queue(now, used.cpu).max(self.queue(now, network));
            self.hosts[next].hold_until(done);
        }
    }
}
