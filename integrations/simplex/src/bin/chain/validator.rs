//! One validator: an engine, its network for votes, and a relay for blocks.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{io, process, thread};

use anyhow::{Context, Result};
use clap::ValueEnum;
use commonware_consensus::simplex::elector::{Random, RandomVersion, RoundRobin};
use commonware_consensus::simplex::scheme::bls12381_threshold::vrf;
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipPolicy};
use commonware_consensus::types::{Epoch, ViewDelta};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::deal_anonymous;
use commonware_cryptography::bls12381::primitives::{sharing::Mode, variant::MinSig};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::{
    CheckedSender, Manager, Receiver, Recipients, Sender, authenticated::discovery,
};
use commonware_runtime::{Quota, Runner, Supervisor, buffer::paged::CacheRef};
use commonware_stream::{cups, sake};
use commonware_utils::{Faults, N3f1, NZDuration, NZU16, NZU32, NZUsize, ordered::Set};
use rand::SeedableRng;
use rhizome_transport::{Event, Events, Identity, Member, Roster, Schedule, Transport, TransportConfig};
use rhizome_simplex::BlockRelay;

use crate::app::{App, Carrier, GENESIS};
use crate::attacks::Attacker;
use crate::network::free_address;
use crate::store::Store;

pub type Scheme = vrf::Scheme<PublicKey, MinSig>;

const NAMESPACE: &str = "rhizome-simplex-example";
/// The engine's network dials one peer at a time. At its own pace sixteen take 8 s to meet.
const DIAL_EVERY: Duration = Duration::from_millis(100);
/// The victim of `--attack twin`.
const VICTIM: usize = 1;

#[derive(clap::Args)]
pub struct Args {
    /// This validator's place among the addresses.
    #[arg(long)]
    me: u8,
    /// Every validator's address: TCP for votes, and UDP for blocks.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<SocketAddr>,
    /// Where the engine's journal and the chain's blocks are kept.
    #[arg(long)]
    dir: PathBuf,
    /// Bytes in each block.
    #[arg(long, default_value_t = 1 << 20)]
    block_size: usize,
    /// How many blocks Rhizome keeps in memory.
    #[arg(long, default_value_t = 32)]
    retain_blocks: usize,
    /// A ceiling on Rhizome's rate in each direction. Without one it measures the line.
    #[arg(long)]
    mbit: Option<u32>,
    /// Elect leaders by threshold randomness, so that each is known only as its view begins.
    #[arg(long)]
    random_leaders: bool,
    /// How long a leader has for its proposal, in milliseconds. Its block has twice as long.
    #[arg(long, default_value_t = 1000)]
    timeout_ms: u64,
    /// For comparison: send blocks over the engine's own network, and do not start Rhizome.
    #[arg(long)]
    without_rhizome: bool,
    /// Misbehave.
    #[arg(long)]
    attack: Option<Attack>,
    /// Where validator 0 runs a second transport for `--attack twin`. Validator 1 must be given it too,
    /// and then knows validator 0 only by that address.
    #[arg(long)]
    twin: Option<SocketAddr>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Attack {
    /// Show validator 1 another block than the rest, in each view that this one leads.
    Twin,
    /// Show everyone another block first.
    Decoy,
    /// Take up all the coming heights.
    Squat,
}

pub fn run(args: Args) -> Result<()> {
    let filter = tracing_subscriber::EnvFilter::from_default_env();
    tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr).init();
    thread::spawn(|| {
        let _ = io::copy(&mut io::stdin(), &mut io::sink());
        process::exit(0);
    });
    let runtime =
        commonware_runtime::tokio::Config::new().with_storage_directory(args.dir.join("engine"));
    commonware_runtime::tokio::Runner::new(runtime)
        .start(async |context| validate(context, args).await)
}

async fn validate(context: commonware_runtime::tokio::Context, args: Args) -> Result<()> {
    let (me, count) = (usize::from(args.me), args.addresses.len());
    // The engine numbers validators in the order of their keys.
    let mut signers: Vec<_> = (0..count as u64).map(PrivateKey::from_seed).collect();
    signers.sort_by_key(Signer::public_key);
    let validators = Set::from_iter_dedup(signers.iter().map(Signer::public_key));
    let dealer = rand::rngs::StdRng::seed_from_u64(1);
    let (sharing, shares) =
        deal_anonymous::<MinSig, N3f1>(dealer, Mode::NonZeroCounter, NZU32!(count as u32));
    let share = shares.get(me).context("`--me` is not among the addresses")?.clone();
    let scheme = Scheme::signer(NAMESPACE.as_bytes(), validators.clone(), sharing, share)
        .context("the share is not of this sharing")?;

    let handshake = sake::Sake {
        signer: signers[me].clone(),
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let others = (0..count).filter(|&other| other != me);
    let mut p2p = discovery::Config::local(
        cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        NAMESPACE.as_bytes(),
        args.addresses[me],
        args.addresses[me],
        others.map(|other| (signers[other].public_key(), args.addresses[other].into())).collect(),
        NZUsize!(count),
        (1 << 20) + if args.without_rhizome { args.block_size as u32 } else { 0 },
        NZUsize!(1024),
    );
    p2p.dial_frequency = DIAL_EVERY;
    let (mut network, mut oracle) = discovery::Network::new(context.child("network"), p2p);
    oracle.track(0, validators);
    let [mut votes, certificates, resolver, (mut send_block, mut next_block)] =
        [0, 1, 2, 3].map(|channel| network.register(channel, Quota::per_second(NZU32!(2000))));
    network.start();

    let store = Arc::new(Store::open(args.dir.join("blocks"))?);
    let timeout = Duration::from_millis(args.timeout_ms);
    // The engine's type depends on its elector's.
    macro_rules! start_engine {
        ($app:expr, $elector:expr) => {{
            let config = simplex::Config {
                scheme,
                elector: $elector,
                blocker: oracle,
                automaton: $app.clone(),
                relay: $app.clone(),
                reporter: $app.clone(),
                track_historical_votes: false,
                strategy: commonware_parallel::Sequential,
                partition: "simplex".into(),
                mailbox_size: NZUsize!(1024),
                epoch: Epoch::zero(),
                floor: Floor::Genesis(GENESIS),
                replay_buffer: NZUsize!(1 << 20),
                write_buffer: NZUsize!(1 << 20),
                page_cache: CacheRef::new(NZU16!(16_384), NZUsize!(1000)),
                leader_timeout: timeout,
                certification_timeout: timeout * 2,
                timeout_retry: Duration::from_secs(1),
                view_retention: ViewDelta::new(10),
                skip: SkipPolicy::Enabled { timeout: timeout * 3, budget: Default::default() },
                fetch_timeout: NZDuration!(Duration::from_secs(1)),
                fetch_retry_delay: Duration::from_millis(100),
                forward: ForwardPolicy::Disabled,
            };
            simplex::Engine::new(context.child("engine"), config).start(
                votes,
                certificates,
                resolver,
            );
            $app.execute().await
        }};
    }
    let (turns, random): (RoundRobin, Random) =
        (RoundRobin::default(), Random::new(RandomVersion::V1));

    if args.without_rhizome {
        let (outgoing, mut proposed) = tokio::sync::mpsc::unbounded_channel();
        let app = App::new(args.me, args.block_size, Carrier::Engine(outgoing), None, store);
        let receiver = app.clone();
        tokio::spawn(async move {
            while let Ok((_, block)) = next_block.recv().await {
                receiver.receive(block.as_ref());
            }
        });
        tokio::spawn(async move {
            while let Some(block) = proposed.recv().await {
                send_block.send(Recipients::All, block, false);
            }
        });
        // Nothing repeats such a block, so the first must not be sent before the links are up.
        await_peers(&mut votes.0, count - 1).await;
        return start_engine!(app, turns);
    }

    let mut config = transport_config(&args, false)?;
    config.archive = Some(store.clone());
    let (relay, events) =
        BlockRelay::start(config, (0..count).map(|it| identity(it).key()).collect())?;
    tokio::spawn(print_disputes(events));
    let attacker = match args.attack {
        Some(Attack::Twin) => Some(Attacker::Twin(
            relay.transport().clone(),
            Transport::start(transport_config(&args, true)?)?.0,
        )),
        Some(Attack::Decoy) => Some(Attacker::Decoy(relay.transport().clone())),
        Some(Attack::Squat) => Some(Attacker::Squatter(relay.transport().clone())),
        None => None,
    };
    // A proposal before both networks are up would be lost, and its view with it.
    relay.transport().ready().await?;
    await_peers(&mut votes.0, N3f1::quorum(count) as usize - 1).await;
    let app = App::new(args.me, args.block_size, Carrier::Rhizome(relay.clone()), attacker, store);
    match args.random_leaders {
        true => start_engine!(app, relay.follow(random)),
        false => start_engine!(app, relay.follow(turns)),
    }
}

/// Waits until the engine's network reaches so many others.
async fn await_peers(sender: &mut impl Sender, peers: usize) {
    while sender.check(Recipients::All).map_or(0, |all| all.recipients().len()) < peers {
        tokio::time::sleep(DIAL_EVERY).await;
    }
}

fn identity(validator: usize) -> Identity {
    Identity::from_secret([validator as u8; 32])
}

fn transport_config(args: &Args, is_twin: bool) -> Result<TransportConfig> {
    let me = usize::from(args.me);
    let address = |other: usize| match (args.twin, me, other) {
        (Some(twin), VICTIM, 0) => twin,
        (Some(twin), 0, 0) if is_twin => twin,
        // The twin knows only the victim, and the first transport only the rest.
        (Some(_), 0, 1..) if is_twin != (other == VICTIM) => free_address(),
        _ => args.addresses[other],
    };
    let member = |other| Member::producer(&identity(other), address(other), Roster::DEFAULT_MTU);
    let members = (0..args.addresses.len()).map(member).collect::<Result<_, _>>()?;
    let roster = Roster::new(NAMESPACE, Roster::DEFAULT_MTU, 16 << 20, Schedule::Any, members)?;
    let mut config = TransportConfig::new(identity(me), roster);
    config.retain_blocks = args.retain_blocks;
    (config.uplink_mbit, config.downlink_mbit) = (args.mbit, args.mbit);
    config.publish_quorum = is_twin.then_some(1);
    Ok(config)
}

async fn print_disputes(mut events: Events) {
    while let Some(event) = events.next().await {
        if let Event::Disputed { height, hashes: [taken, _] } = event {
            println!("disputed {height}: took {taken:.16}");
        }
    }
}
