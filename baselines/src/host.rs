//! A node's own network stack: a namespace whose only way out is a TUN device.
//!
//! The namespace has no name. The kernel removes it when the thread that made it and the node's
//! process have ended, so even a run that is killed leaves nothing behind.

use std::fs;
use std::net::Ipv4Addr;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::sched::{CloneFlags, unshare};
use rhizome_lab::plan::{NodeId, Plan};
use tun_rs::{DeviceBuilder, SyncDevice};

/// Node 0's address. These addresses exist only inside a run's namespaces.
const FIRST: Ipv4Addr = Ipv4Addr::new(10, 200, 0, 1);

/// Cubic carries next to nothing under random loss, so every system on TCP is given BBR.
pub const BBR: &str = "tcp_congestion_control=bbr";

/// What an operator could set on a node's machine.
#[derive(Default)]
pub struct Tuning {
    /// Queue packets in the host at the uplink's rate, so that sockets push back instead of
    /// overflowing the link's queue.
    pub pace: bool,
    /// Settings under `net.ipv4`, as `name=value`.
    pub sysctls: Vec<String>,
    /// Options of the route to the other nodes, as `ip route` takes them.
    pub route: String,
}

impl Tuning {
    /// The best that we found for TCP: large buffers and windows, and quick retransmission.
    pub fn tcp(initial_window: u32) -> Self {
        let sysctls = [
            BBR,
            "tcp_slow_start_after_idle=0",
            "tcp_rmem=4096 16777216 33554432",
            "tcp_wmem=4096 16777216 33554432",
            // A message can be taken back or overtaken only while the kernel does not have it.
            "tcp_notsent_lowat=65536",
            "tcp_rto_min_us=20000",
            "tcp_rto_max_ms=1000",
            "tcp_thin_linear_timeouts=1",
        ];
        let route = format!("initcwnd {initial_window} initrwnd 4000");
        Self { pace: true, sysctls: sysctls.map(String::from).into(), route }
    }
}

pub fn address(node: NodeId) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST.to_bits() + node)
}

/// The number of the node that an IPv4 packet is for. It may be outside the plan.
pub fn destination(packet: &[u8]) -> Option<NodeId> {
    let header = packet.first_chunk::<20>().filter(|header| header[0] >> 4 == 4)?;
    u32::from_be_bytes(*header.last_chunk()?).checked_sub(FIRST.to_bits())
}

/// Moves this thread, and the processes that it starts from now on, to a new host.
pub fn enter(plan: &Plan, node: NodeId, tuning: &Tuning) -> Result<SyncDevice> {
    unshare(CloneFlags::CLONE_NEWNET).context("cannot make a network namespace (not root?)")?;
    let device = DeviceBuilder::new().name("wire").build_sync().context("cannot make a TUN")?;
    device.set_nonblocking(true)?;
    for sysctl in &tuning.sysctls {
        let (name, value) = sysctl.split_once('=').context("a sysctl is written name=value")?;
        fs::write(format!("/proc/sys/net/ipv4/{name}"), value)
            .with_context(|| format!("the kernel refuses {sysctl}"))?;
    }
    run(&format!("ip link set wire up mtu {} txqueuelen 20000", plan.mtu))?;
    run(&format!("ip address add {}/32 dev wire", address(node)))?;
    run(&format!("ip route add 10.200.0.0/16 dev wire {}", tuning.route))?;
    if tuning.pace {
        let mbit = plan.node(node).caps.uplink_mbit;
        run(&format!("tc qdisc add dev wire root tbf rate {mbit}mbit burst 128k limit 32m"))?;
    }
    Ok(device)
}

/// Packets that this thread's host dropped because the shaper or the node did not read them in
/// time.
pub fn overflows() -> Result<u64> {
    let column = |file: &str, row: &str, at: usize| -> Result<u64> {
        let text = fs::read_to_string(format!("/proc/thread-self/net/{file}"))?;
        let row = text.lines().filter_map(|line| line.trim().strip_prefix(row)).next_back();
        let value = row.and_then(|row| row.split_whitespace().nth(at));
        Ok(value.with_context(|| format!("cannot read net/{file}"))?.parse()?)
    };
    let (transmit_drops, receive_buffer_errors) = (11, 4);
    Ok(column("dev", "wire:", transmit_drops)? + column("snmp", "Udp:", receive_buffer_errors)?)
}

fn run(line: &str) -> Result<()> {
    let words: Vec<_> = line.split_whitespace().collect();
    let status = Command::new(words[0]).args(&words[1..]).status();
    ensure!(status.with_context(|| format!("cannot run {line}"))?.success(), "{line} failed");
    Ok(())
}
