//! The time between finalised blocks behind delay and loss, with Rhizome or the engine's own broadcast.
//!
//! Each validator runs in a network namespace of its own, behind a tunnel device that this program
//! serves, so TCP and UDP cross the very same links. It needs Linux, root and `ip`.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use tun_rs::{DeviceBuilder, SyncDevice};

/// A line drops a packet that would wait longer than this.
const QUEUE: Duration = Duration::from_millis(50);

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 16)]
    validators: usize,
    /// Each validator's line, in each direction.
    #[arg(long, default_value_t = 300.0)]
    mbit: f64,
    #[arg(long, default_value_t = 75)]
    one_way_ms: u64,
    /// The share of packets that are lost, of votes and blocks alike.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// TCP's congestion control.
    #[arg(long, default_value = "bbr")]
    tcp: String,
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

fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let addresses: Vec<_> =
        (1..=args.validators).map(|host| format!("192.0.2.{host}:7400")).collect();
    let (mut hosts, mut devices) = (Vec::new(), Vec::new());
    for host in 1..=args.validators {
        let name = format!("rz{}-{host}", std::process::id());
        devices.push(Arc::new(DeviceBuilder::new().name(&name).mtu(1500).build_sync()?));
        ip(&format!("netns add {name}"))?;
        hosts.push(Host(name.clone(), None));
        ip(&format!("link set {name} netns {name}"))?;
        ip(&format!("-n {name} link set {name} up txqueuelen 20000"))?;
        ip(&format!("-n {name} address add 192.0.2.{host}/32 dev {name}"))?;
        ip(&format!("-n {name} route add default dev {name} congctl {}", args.tcp))?;
    }
    connect(devices, &args);

    // When each validator executed each block, by the line that it printed.
    let executed = Arc::new(Mutex::new(BTreeMap::<String, Vec<Instant>>::new()));
    for (index, Host(name, process)) in hosts.iter_mut().enumerate() {
        let mut child = Command::new("ip")
            .args(["netns", "exec", name, &args.chain, "validator", "--me", &index.to_string()])
            .args(["--addresses", &addresses.join(","), "--dir"])
            .arg(dir.path().join(index.to_string()))
            .args(&args.options)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        let (output, executed) = (child.stdout.take().expect("it is piped"), executed.clone());
        thread::spawn(move || {
            for line in BufReader::new(output).lines().map_while(Result::ok) {
                executed.lock().entry(line).or_default().push(Instant::now());
            }
        });
        *process = Some(child);
    }
    let began = Instant::now();
    thread::sleep(Duration::from_secs(args.seconds));

    // A block counts when most validators have executed it.
    let mut times: Vec<_> =
        executed.lock().values().filter_map(|it| it.get(args.validators / 2).copied()).collect();
    times.sort();
    match times[..] {
        [first, .., last] => {
            let mean = (last - first) / (times.len() as u32 - 1);
            let (count, first, last) = (times.len(), first - began, last - began);
            println!(
                "{count} blocks from {first:.0?} to {last:.0?} of {} s, one every {mean:.2?}",
                args.seconds
            );
        }
        _ => println!("{} blocks in {} s", times.len(), args.seconds),
    }
    Ok(())
}
