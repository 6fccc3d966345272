//! Runs another broadcast system on the links, cities and blocks of one of Rhizome's plans.
//!
//! The [`driver`] gives each node a [`host`] of its own and joins the hosts with the [`shaper`].
//! Each host runs this program again as a [`client`] of [`shards`], [`gossipsub`], [`kadcast`] or
//! [`raptorcast`].

mod chunks;
mod client;
mod driver;
mod gossipsub;
mod host;
mod kadcast;
mod raptorcast;
mod shaper;
mod shards;
mod summary;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use rhizome_lab::plan::NodeId;
use rhizome_lab::scenario::Options;

use crate::client::Client;

/// These systems copy whole messages, and the C library's allocator would map fresh pages for each.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs another broadcast system on a plan of Rhizome's lab. Needs Linux and root.
#[derive(Parser)]
#[command(args_override_self = true)]
struct Args {
    #[command(flatten)]
    options: Options,
    /// Seconds that the mesh has to form before the first block, on links that lose nothing yet
    #[arg(long, default_value_t = 7)]
    warmup_s: u64,
    /// Seconds after the last block at which a missing delivery is given up
    #[arg(long, default_value_t = 10)]
    wait_s: u64,
    #[command(subcommand)]
    system: System,
    /// Be this node of a run instead of driving one
    #[arg(long, hide = true, requires = "zero_us")]
    node: Option<NodeId>,
    /// The plan's time zero, in Unix microseconds
    #[arg(long, hide = true)]
    zero_us: Option<u64>,
}

#[derive(Subcommand)]
enum System {
    /// Commonware's erasure-coded broadcast, over TCP
    Shards(shards::Settings),
    /// rust-libp2p's gossipsub, over TCP and Noise
    Gossipsub(gossipsub::Settings),
    /// The kadcast crate, over UDP with RaptorQ
    Kadcast(kadcast::Settings),
    /// Our model of RaptorCast: two hops of erasure code, over UDP
    Raptorcast(raptorcast::Settings),
}

fn main() -> anyhow::Result<ExitCode> {
    let args = Args::parse();
    let plan = args.options.plan()?;
    anyhow::ensure!(plan.bottlenecks.is_empty(), "the baselines cannot play shared bottlenecks");
    let Some((node, zero_us)) = args.node.zip(args.zero_us) else {
        return driver::run(&args, &plan);
    };
    let client = Client::new(plan, node, zero_us);
    let runtime =
        || tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build();
    match &args.system {
        System::Shards(settings) => shards::run(settings, client)?,
        System::Gossipsub(settings) => runtime()?.block_on(gossipsub::run(settings, client))?,
        System::Kadcast(settings) => runtime()?.block_on(kadcast::run(settings, client))?,
        System::Raptorcast(settings) => raptorcast::run(settings, &client)?,
    }
    Ok(ExitCode::SUCCESS)
}
