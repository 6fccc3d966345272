//! `rhizome record`

use std::{
    fs::File,
    io::Write,
    net::{SocketAddr, ToSocketAddrs, UdpSocket},
    path::PathBuf,
    process::ExitCode,
    sync::{atomic::Ordering, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::Context;
use rhizome_lab::{
    plan::{BlockPlan, Caps, Disputes, Role},
    record::{Fact, Record, Setting},
    recorder::{Api, Clock, Recorder},
};
use rhizome_node::Config;

const CLOCK_INTERVAL: Duration = Duration::from_secs(20);

/// Be a client of this machine's nodes and write down what they do, for `rhizome check`.
///
/// It follows the nodes through restarts, and runs until Ctrl-C, SIGTERM or `--for-s`. Faults go
/// into a file of your own, one line each; docs/testing.md lists them.
#[derive(clap::Args)]
pub struct Args {
    /// The settings of each node to follow.
    #[arg(required = true, value_name = "CONFIG")]
    configs: Vec<PathBuf>,
    /// The file that records are appended to.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Where these nodes are; latency is judged on each continent.
    #[arg(long, default_value = "unknown")]
    continent: String,
    /// The share of packets that the network loses; `lean` is judged at 0.2 or less.
    #[arg(long)]
    loss: Option<f64>,
    /// Stop after this many seconds.
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    for_s: Option<Duration>,
    /// Be the reference clock for other recorders, on this UDP address.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "clock_from")]
    serve_clock: Option<SocketAddr>,
    /// Measure this machine's clock against that recorder's, so that the checker can correct it.
    #[arg(long, value_name = "HOST:PORT")]
    clock_from: Option<String>,
    #[command(flatten)]
    publishing: Publishing,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Publishing")]
struct Publishing {
    /// Publish this many random blocks: those of them that a followed node may produce.
    #[arg(long, default_value_t = 0)]
    blocks: u32,
    /// The size of each.
    #[arg(long, value_name = "BYTES", default_value_t = 8 << 20)]
    block_size: usize,
    /// The height of the first.
    #[arg(long, value_name = "HEIGHT", default_value_t = 1)]
    first_height: u64,
    /// The time until the first.
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = seconds)]
    after_s: Duration,
    /// The time from each to the next.
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = seconds)]
    every_s: Duration,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    // First, because a large roster takes a while to read, and faults are timed from outside.
    let (clock, start) = (Clock::start(), Instant::now());
    let configs = args.configs.iter().map(Config::load).collect::<Result<Vec<_>, _>>()?;
    let mut file = File::options()
        .create(true)
        .append(true)
        .open(&args.out)
        .with_context(|| format!("cannot write {}", args.out.display()))?;
    // One write a record, so that a recorder which is killed loses nothing that it has seen.
    let mut write = |record: Record| {
        anyhow::Ok(file.write_all(format!("{}\n", serde_json::to_string(&record)?).as_bytes())?)
    };
    let interrupted = super::interruption()?;
    let offsets = keep_time(clock, &args)?;
    let recorder = start_recorder(clock, start, &configs, &args)?;

    while !interrupted.load(Ordering::Relaxed)
        && args.for_s.is_none_or(|length| start.elapsed() < length)
    {
        offsets.try_iter().for_each(|fact| recorder.note(fact));
        recorder.next(Duration::from_millis(100)).map_or(Ok(()), &mut write)?;
    }
    recorder.finish(|_| true).into_iter().try_for_each(&mut write)?;
    write(Record { at_us: clock.micros(Instant::now()), fact: Fact::Ended })?;
    recorder.read_back(|_| true).into_iter().try_for_each(&mut write)?;
    Ok(ExitCode::SUCCESS)
}

fn start_recorder(
    clock: Clock,
    start: Instant,
    configs: &[Config],
    args: &Args,
) -> anyhow::Result<Recorder> {
    let first @ Config { roster, retain_blocks, .. } =
        configs.first().context("no node to follow")?;
    let mut recorder = Recorder::new(clock, roster.ids().map(|id| roster.member(id).key));
    let (setting, retain_blocks) = (Setting::ManyMachines, *retain_blocks);
    let retain_seconds = first.for_transport().for_mesh().retain_for().as_secs() as u32;
    recorder.note(Fact::Run {
        setting,
        payloads: true,
        retain_blocks,
        retain_seconds,
        max_block_size: roster.max_block_size() as u64,
        bound_ms: None,
    });
    if roster.finality() == rhizome_node::Finality::Host {
        recorder.note(Fact::HostFinality);
    }
    if let Some(loss) = args.loss {
        recorder.note(Fact::Links { loss, burst_ms: 0.0 });
    }

    let Publishing { blocks, block_size: size, first_height, after_s, every_s } = args.publishing;
    let mut schedule: Vec<_> = (0..blocks)
        .map(|index| (after_s + every_s * index, first_height + u64::from(index)))
        .collect();
    for config in configs {
        let id = roster.find(&config.identity.key()).context("the nodes are not of one network")?;
        let (node, api) = (id.0, Api::new(config.api.address, config.api.token.clone()));
        let api = api.with_own_token(config.api.own_token.clone()).with_finality(roster.finality());
        let (city, continent) =
            (roster.member(id).address.host().unwrap_or_default(), args.continent.clone());
        recorder.note(Fact::Node { node, city, continent, role: Role::Honest });
        if let Some((uplink_mbit, downlink_mbit)) = config.uplink_mbit.zip(config.downlink_mbit) {
            recorder.note(Fact::Capped { node, caps: Caps { uplink_mbit, downlink_mbit } });
        }

        let own = schedule.extract_if(.., |(_, height)| roster.may_produce(id, *height));
        let own = own.map(|(at, height)| BlockPlan { at, height, size, producer: node }).collect();
        recorder.publish(api.clone(), own, rand::random(), start);
        recorder.follow(node, api, Disputes::Fetch);
    }
    Ok(recorder)
}

/// Serves the time or measures it, as asked, and gives the measurements as they come.
fn keep_time(clock: Clock, args: &Args) -> anyhow::Result<mpsc::Receiver<Fact>> {
    let (sender, offsets) = mpsc::sync_channel(1);
    if let Some(address) = args.serve_clock {
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        thread::spawn(move || clock.serve(&socket));
    }
    if let Some(name) = &args.clock_from {
        let reference =
            name.to_socket_addrs().ok().and_then(|all| all.min_by_key(SocketAddr::is_ipv6));
        let reference =
            reference.with_context(|| format!("`{name}` is not a known host and a port"))?;
        let unanswered =
            || Fact::Warning { text: "a recorder could not reach the reference clock".into() };
        thread::spawn(move || {
            while sender
                .send(clock.compare(reference).ok().flatten().unwrap_or_else(unanswered))
                .is_ok()
            {
                thread::sleep(CLOCK_INTERVAL);
            }
        });
    }
    Ok(offsets)
}

fn seconds(text: &str) -> anyhow::Result<Duration> {
    Ok(Duration::try_from_secs_f64(text.parse()?)?)
}
