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

/// One direction of a validator's line.
struct Line {
    mbit: f64,
    free_at: Instant,
}

impl Line {
    /// When a packet that comes `at` some time has got through, unless the queue is full.
    fn carry(&mut self, at: Instant, bytes: usize) -> Option<Instant> {
        (self.free_at < at + QUEUE).then(|| {
            self.free_at =
                self.free_at.max(at) + Duration::from_secs_f64(bytes as f64 * 8e-6 / self.mbit);
            self.free_at
        })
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
    let line = move || Line { mbit, free_at: Instant::now() };
    let downlinks = devices.iter().cloned().map(|device| {
        let (sender, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::spawn(move || {
            for (arrives, packet) in packets {
                thread::sleep(arrives.saturating_duration_since(Instant::now()));
                let _ = device.send(&packet);
            }
        });
        Mutex::new((line(), sender))
    });
    let downlinks: Arc<[_]> = downlinks.collect();
    for device in devices {
        let (downlinks, mut uplink, mut buffer) = (downlinks.clone(), line(), [0; 1500]);
        thread::spawn(move || {
            while let Ok(len) = device.recv(&mut buffer) {
                let to = downlinks.get(usize::from(buffer[19]).wrapping_sub(1));
                let Some(to) = to.filter(|_| buffer[0] >> 4 == 4) else { continue };
                let Some(sent) =
                    uplink.carry(Instant::now(), len).filter(|_| !rand::random_bool(loss))
                else {
                    continue;
                };
                // The downlink is booked in the order of sending, so its clock is the same for all.
                let (downlink, packets) = &mut *to.lock();
                if let Some(received) = downlink.carry(Instant::now(), len) {
                    let _ = packets.send((sent.max(received) + delay, buffer[..len].to_vec()));
                }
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
