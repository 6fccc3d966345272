//! The time between finalised blocks behind delay and loss, with Rhizome and with the engine's own network.
//!
//! Each validator runs in a network namespace of its own, behind a tunnel device that this program
//! serves, so TCP and UDP cross the very same links. It needs Linux and `ip`, and root or user namespaces.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::MetadataExt;
use std::process::{Child, Command, ExitCode, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};
use parking_lot::Mutex;
use tun_rs::{DeviceBuilder, SyncDevice};

/// A line drops a packet that would wait longer than this.
const QUEUE: Duration = Duration::from_millis(50);

#[derive(Clone, Parser)]
struct Args {
    /// What carries the blocks and votes. Each gets a run of its own.
    #[arg(long, value_delimiter = ',', default_value = "rhizome,engine")]
    networks: Vec<Network>,
    #[arg(long, default_value_t = 7)]
    validators: usize,
    #[arg(long, default_value_t = 8 << 20)]
    block_size: usize,
    /// Each validator's line, in each direction.
    #[arg(long, default_value_t = 300.0)]
    mbit: f64,
    #[arg(long, default_value_t = 75)]
    one_way_ms: u64,
    /// The share of packets that are lost, of votes and blocks alike.
    #[arg(long, default_value_t = 0.3)]
    loss: f64,
    /// TCP's congestion control.
    #[arg(long, default_value = "bbr")]
    tcp: String,
    /// A run ends when most validators have executed so many blocks,
    #[arg(long, default_value_t = 20)]
    blocks: usize,
    /// or after so many seconds.
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// The validator's program.
    #[arg(long, default_value = env!("CARGO_BIN_EXE_chain"))]
    chain: String,
    /// `cargo bench` adds this.
    #[arg(long, hide = true)]
    bench: bool,
    /// Options for every validator, after `--`.
    #[arg(last = true)]
    options: Vec<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Network {
    /// Rhizome for blocks and votes.
    Rhizome,
    /// Rhizome for blocks, and the engine's TCP for votes.
    TcpVotes,
    /// The engine's TCP for both: the leader sends its block to everyone.
    Engine,
}

impl Network {
    /// The name in the output, and the validators' options. Slow blocks get time to arrive.
    fn describe(self) -> (&'static str, &'static str) {
        match self {
            Self::Rhizome => ("Rhizome", "--timeout-ms 5000"),
            Self::TcpVotes => ("Rhizome, with votes by TCP", "--timeout-ms 5000 --tcp-votes"),
            Self::Engine => ("The engine's own network", "--timeout-ms 60000 --without-rhizome"),
        }
    }
}

/// One direction of a validator's line: a queue, a rate, and then a delay.
struct Line {
    mbit: f64,
    free_at: Mutex<Instant>,
    packets: mpsc::Sender<(Instant, Vec<u8>)>,
}

impl Line {
    fn new(mbit: f64, delay: Duration, arrive: impl Fn(Vec<u8>) + Send + 'static) -> Line {
        let (packets, queue) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::spawn(move || {
            for (sent, packet) in queue {
                thread::sleep((sent + delay).saturating_duration_since(Instant::now()));
                arrive(packet);
            }
        });
        Line { mbit, free_at: Mutex::new(Instant::now()), packets }
    }

    fn carry(&self, packet: Vec<u8>) {
        let (mut free_at, now) = (self.free_at.lock(), Instant::now());
        if *free_at < now + QUEUE {
            *free_at =
                now.max(*free_at) + Duration::from_secs_f64(packet.len() as f64 * 8e-6 / self.mbit);
            let _ = self.packets.send((*free_at, packet));
        }
    }
}

/// A validator's namespace and process, which go when this is dropped.
struct Host(String, Option<Child>);

impl Drop for Host {
    fn drop(&mut self) {
        // There is nothing to be done about a failure here.
        let _ = self.1.as_mut().map(|child| child.kill().and_then(|()| child.wait()));
        let _ = ip(&format!("netns del {}", self.0));
    }
}

fn ip(command: &str) -> Result<()> {
    ensure!(
        Command::new("ip").args(command.split(' ')).status()?.success(),
        "`ip {command}` failed"
    );
    Ok(())
}

/// Carries packets between the devices. The one at index `i` has the address 192.0.2.`i + 1`.
fn connect(devices: Vec<Arc<SyncDevice>>, args: &Args) {
    let (mbit, loss, delay) = (args.mbit, args.loss, Duration::from_millis(args.one_way_ms));
    let downlink = |device: Arc<SyncDevice>| {
        Line::new(mbit, Duration::ZERO, move |packet| drop(device.send(&packet)))
    };
    let downlinks: Arc<[_]> = devices.iter().cloned().map(downlink).collect();
    for device in devices {
        let downlinks = downlinks.clone();
        let uplink = Line::new(mbit, delay, move |packet| {
            let is_ipv4 = packet[0] >> 4 == 4;
            let to = downlinks.get(usize::from(packet[19]).wrapping_sub(1));
            if let Some(to) = to.filter(|_| is_ipv4 && !rand::random_bool(loss)) {
                to.carry(packet);
            }
        });
        thread::spawn(move || {
            let mut buffer = [0; 1500];
            while let Ok(len) = device.recv(&mut buffer) {
                uplink.carry(buffer[..len].to_vec());
            }
        });
    }
}

fn main() -> Result<ExitCode> {
    let args = Args::parse();
    if std::fs::metadata("/proc/self")?.uid() != 0 {
        // As root of a user namespace it may make devices, and `ip netns` needs a /run of its own.
        let script = r#"mount -t tmpfs none /run && PATH="$PATH:/sbin:/usr/sbin" exec "$@""#;
        let mut again = Command::new("unshare");
        again.args(["--map-root-user", "--net", "--mount", "sh", "-c", script, "sh"]);
        let status = again.args(std::env::args_os()).status()?;
        return Ok(if status.success() { ExitCode::SUCCESS } else { ExitCode::FAILURE });
    }
    println!(
        "{} validators, blocks of {} bytes, {:.0} % loss, round trips of {} ms, lines of {} Mbit/s",
        args.validators,
        args.block_size,
        args.loss * 100.0,
        2 * args.one_way_ms,
        args.mbit
    );
    let mut summary = String::new();
    for (index, network) in args.networks.iter().enumerate() {
        let (name, options) = network.describe();
        println!("\n{name}:");
        summary += &format!("\n{name:<28}{}", run(&args, index, options)?);
    }
    println!("{summary}");
    Ok(ExitCode::SUCCESS)
}

/// Runs one chain, prints each block as it comes, and says how the chain did.
fn run(args: &Args, run: usize, options: &str) -> Result<String> {
    let dir = tempfile::tempdir()?;
    let addresses: Vec<_> =
        (1..=args.validators).map(|host| format!("192.0.2.{host}:7400")).collect();
    let (mut hosts, mut devices) = (Vec::new(), Vec::new());
    for host in 1..=args.validators {
        let name = format!("rz{}-{run}-{host}", std::process::id());
        devices.push(Arc::new(DeviceBuilder::new().name(&name).mtu(1500).build_sync()?));
        ip(&format!("netns add {name}"))?;
        hosts.push(Host(name.clone(), None));
        ip(&format!("link set {name} netns {name}"))?;
        ip(&format!("-n {name} link set {name} up txqueuelen 20000"))?;
        ip(&format!("-n {name} address add 192.0.2.{host}/32 dev {name}"))?;
        ip(&format!("-n {name} route add default dev {name} congctl {}", args.tcp))?;
    }
    connect(devices, args);

    let (printed, lines) = mpsc::channel();
    for (index, Host(name, process)) in hosts.iter_mut().enumerate() {
        let mut child = Command::new("ip")
            .args(["netns", "exec", name, &args.chain, "validator", "--me", &index.to_string()])
            .args(["--addresses", &addresses.join(","), "--dir"])
            .arg(dir.path().join(index.to_string()))
            .args(["--block-size", &args.block_size.to_string(), "--retain-blocks", "8"])
            .args(options.split(' '))
            .args(&args.options)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, printed) = (child.stdout.take().expect("it is piped"), printed.clone());
        thread::spawn(move || {
            BufReader::new(output).lines().map_while(Result::ok).try_for_each(|it| printed.send(it))
        });
        *process = Some(child);
    }

    // A block counts when most validators have printed the same line for it.
    let (began, limit) = (Instant::now(), Duration::from_secs(args.seconds));
    let (mut copies, mut times) = (BTreeMap::<String, usize>::new(), Vec::new());
    while times.len() < args.blocks
        && let Ok(line) = lines.recv_timeout(limit.saturating_sub(began.elapsed()))
    {
        let count = copies.entry(line.clone()).or_default();
        *count += 1;
        if *count == args.validators / 2 + 1 && line.starts_with("block ") {
            times.push(began.elapsed());
            println!("{:7.1} s  {line}", began.elapsed().as_secs_f64());
        }
    }
    let by_all = copies
        .iter()
        .filter(|(line, count)| line.starts_with("block ") && **count == args.validators);
    let outcome = format!(
        "{} blocks in {:.0?} ({} at every node)",
        times.len(),
        began.elapsed(),
        by_all.count()
    );
    let mut gaps: Vec<_> = times.windows(2).map(|pair| pair[1] - pair[0]).collect();
    gaps.sort();
    let Some(longest) = gaps.last() else { return Ok(outcome) };
    let mean = gaps.iter().sum::<Duration>() / gaps.len() as u32;
    Ok(format!(
        "{outcome}: the first at {:.1?}, then one every {mean:.2?}, {longest:.1?} at worst",
        times[0]
    ))
}
