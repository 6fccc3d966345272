//! Whether this machine, and not the protocol, set the pace.

use std::collections::HashMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use super::process::read_usage;
use crate::plan::{Action, Plan};
use crate::shaper::{Addresses, Shaper};

/// With the cores this busy, a thread that wakes often has to wait for one.
const SATURATED: f64 = 0.9;
/// The share of the run that the cores may be saturated, or everything waiting for the disk,
/// without a warning.
const TOLERATED_SHARE: f64 = 0.05;
/// The p99 of the shaper's lateness, beyond which it adds noticeably to a route of several hops.
const TOLERATED_LATENESS: Duration = Duration::from_millis(5);
/// The share of packets that full socket buffers may add to the planned loss.
const TOLERATED_DROPS: f64 = 0.001;

/// How many nodes this machine can carry at the target load. Each needs most of a core while a
/// block passes.
pub fn comfortable_size() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).clamp(4, 24)
}

/// Watches the machine from the first block on.
pub(super) struct Machine {
    began: Instant,
    own_cpu: Duration,
    disk_stall: Duration,
    /// The busy and total time of the cores that this process may use, at the last sample.
    ticks: (u64, u64),
    /// How busy they were between each two samples.
    loads: Vec<f64>,
}

impl Machine {
    pub(super) fn watch() -> Self {
        Self {
            began: Instant::now(),
            own_cpu: own_cpu(),
            disk_stall: disk_stall(),
            ticks: ticks(),
            loads: Vec::new(),
        }
    }

    pub(super) fn sample(&mut self) {
        let (busy, total) = ticks();
        if total > self.ticks.1 {
            self.loads
                .push(busy.saturating_sub(self.ticks.0) as f64 / (total - self.ticks.1) as f64);
            self.ticks = (busy, total);
        }
    }

    /// A summary, and a warning for each way in which the machine fell behind.
    pub(super) fn verdict(
        self,
        plan: &Plan,
        shaper: &Shaper,
        addresses: &[Addresses],
        nodes_cpu: Duration,
    ) -> (String, Vec<String>) {
        let elapsed = self.began.elapsed();
        let samples = self.loads.len().max(1) as f64;
        let cores = own_cores().len() as f64;
        let busy_cores = cores * self.loads.iter().sum::<f64>() / samples;
        let saturated =
            self.loads.iter().filter(|&&load| load >= SATURATED).count() as f64 / samples;
        let stalled = disk_stall().saturating_sub(self.disk_stall).div_duration_f64(elapsed);
        let lab_cores = own_cpu().saturating_sub(self.own_cpu).div_duration_f64(elapsed);
        let node_cores = nodes_cpu.div_duration_f64(elapsed);
        let other_cores = (busy_cores - lab_cores - node_cores).max(0.0);

        let lateness = shaper.take_lateness();
        let (packets, p99) = (lateness.packets(), lateness.quantile(0.99));
        let drops = socket_drops();
        let dropped_at = |address| drops.get(&address).copied().unwrap_or(0);
        let in_shaper =
            lateness.unsent + addresses.iter().map(|node| dropped_at(node.roster)).sum::<u64>();
        // A paused node's socket is meant to overflow.
        let was_paused =
            |node| plan.steps.iter().any(|step| step.node == node && step.action == Action::Pause);
        let awake = plan.ids().zip(addresses).filter(|(node, _)| !was_paused(*node));
        let in_nodes: u64 = awake.map(|(_, addresses)| dropped_at(addresses.listen)).sum();
        let at_caps = plan.ids().map(|node| shaper.traffic(node));
        let (uplinks, downlinks) =
            at_caps.fold((0, 0), |sum, (up, down)| (sum.0 + up.dropped, sum.1 + down.dropped));

        let summary = format!(
            "The shaper carried {packets} packets in {} sends, late by {p99:.2?} at p99 and {:.1?} at worst.\n\
             Full queues dropped {uplinks} at uplinks and {downlinks} at downlinks; \
             full sockets {in_shaper} in the shaper and {in_nodes} in nodes.\n\
             Of {cores} cores the nodes took {node_cores:.1}, the shaper and the clients {lab_cores:.1}, \
             and all else {other_cores:.1}.",
            lateness.sends,
            lateness.max(),
        );
        let mut warnings = Vec::new();
        if saturated > TOLERATED_SHARE {
            let percent = saturated * 100.0;
            warnings.push(format!(
                "the machine could not keep up: its cores were full for {percent:.0} % of the run"
            ));
        }
        if stalled > TOLERATED_SHARE {
            warnings.push(format!(
                "the machine could not keep up: for {:.0} % of the run all its work waited for the one disk that the \
                 nodes share",
                stalled * 100.0
            ));
        }
        if p99 > TOLERATED_LATENESS {
            warnings.push(format!(
                "the shaper could not keep up: one packet in a hundred was over {p99:.0?} late"
            ));
        }
        if (in_shaper + in_nodes) as f64 > TOLERATED_DROPS * packets as f64 {
            warnings.push(format!(
                "full socket buffers lost {} packets more than the scenario asks for; a larger net.core.rmem_max \
                 would help",
                in_shaper + in_nodes
            ));
        }
        (summary, warnings)
    }
}

fn own_cpu() -> Duration {
    read_usage(std::process::id()).unwrap_or_default().cpu
}

/// The busy and total time of the cores that this process may use.
fn ticks() -> (u64, u64) {
    own_cores().iter().fold((0, 0), |(busy, total), times| {
        // The fourth and fifth are idle; those after the eighth are counted twice.
        let (all, idle) =
            (times.iter().take(8).sum::<u64>(), times.iter().skip(3).take(2).sum::<u64>());
        (busy + all - idle, total + all)
    })
}

/// How each core that this process may use has spent its time.
fn own_cores() -> Vec<Vec<u64>> {
    let core = |line: &str| {
        let (number, times) = line.strip_prefix("cpu")?.split_once(' ')?;
        may_use(number.parse().ok()?)
            .then(|| times.split(' ').filter_map(|time| time.parse().ok()).collect())
    };
    let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
    stat.lines().filter_map(core).collect()
}

fn may_use(core: usize) -> bool {
    #[cfg(target_os = "linux")]
    if let Ok(allowed) = rustix::thread::sched_getaffinity(None) {
        return allowed.is_set(core);
    }
    true
}

/// For how long every task that had work to do has been waiting for a disk.
fn disk_stall() -> Duration {
    let pressure = fs::read_to_string("/proc/pressure/io").unwrap_or_default();
    let full = pressure
        .lines()
        .find(|line| line.starts_with("full"))
        .and_then(|line| line.split_once("total="));
    Duration::from_micros(full.and_then(|(_, total)| total.parse().ok()).unwrap_or(0))
}

/// How often each UDP socket's buffer has had no room. A run of datagrams may count as one.
fn socket_drops() -> HashMap<SocketAddr, u64> {
    let socket = |line: &str| {
        let (ip, port) = line.split_whitespace().nth(1)?.split_once(':')?;
        let ip = Ipv4Addr::from(u32::from_str_radix(ip, 16).ok()?.to_ne_bytes());
        let address = (ip, u16::from_str_radix(port, 16).ok()?).into();
        Some((address, line.split_whitespace().last()?.parse::<u64>().ok()?))
    };
    let (table, mut drops) = (fs::read_to_string("/proc/net/udp"), HashMap::new());
    // A node has two sockets at its address.
    for (address, count) in table.unwrap_or_default().lines().filter_map(socket) {
        *drops.entry(address).or_default() += count;
    }
    drops
}
