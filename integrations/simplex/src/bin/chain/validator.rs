//! One node: an engine for each epoch in which it is a validator, and the networks under that.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{future, io, process, thread};

use anyhow::{Context as _, Result, ensure};
use clap::ValueEnum;
use commonware_codec::DecodeExt;
use commonware_consensus::simplex::elector::{self, Random, RandomVersion, RoundRobin};
use commonware_consensus::simplex::{self, Floor, ForwardPolicy, SkipPolicy};
use commonware_consensus::types::{Epoch, Round, View, ViewDelta};
use commonware_cryptography::blake3::Digest;
use commonware_cryptography::ed25519::PublicKey;
use commonware_cryptography::{ChaCha20Poly1305, Signer};
use commonware_p2p::authenticated::discovery;
use commonware_p2p::{Blocker, CheckedSender, Manager, Receiver, Recipients, Sender};
use commonware_runtime::tokio::Context;
use commonware_runtime::{Handle, Quota, Runner, Supervisor, buffer::paged::CacheRef};
use commonware_stream::{cups, sake};
use commonware_utils::{Faults, N3f1, NZDuration, NZU16, NZU32, NZUsize};
use rhizome_messages::{Messenger, Peer};
use rhizome_simplex::{BlockRelay, Votes};
use rhizome_transport::{Event, Events, Header, Transport, TransportConfig};

use crate::app::{App, Carrier, Certificate, Setup};
use crate::attacks::Attacker;
use crate::committee::{Committee, NAMESPACE, Nodes, Scheme, identity};
use crate::past::Past;
use crate::roll_call::RollCall;
use crate::store::{Progress, Store};
use crate::sync;

/// Each node's quota of votes and certificates at each other. On one machine a view takes 10 ms.
const MESSAGES_PER_SECOND: NonZeroU16 = NZU16!(2000);
/// The channel of [`sync`]. Each epoch's engine has three of the low ones.
const SYNC_CHANNEL: u64 = u64::MAX;
/// The engine's network dials one peer at a time. At its own pace sixteen take 8 s to meet.
const DIAL_EVERY: Duration = Duration::from_millis(100);
/// The victim of `--attack twin`.
const VICTIM: usize = 1;

#[derive(clap::Args)]
pub struct Args {
    /// This node's place among the addresses.
    #[arg(long)]
    me: u8,
    /// Every node's UDP address for blocks. Votes use the next port, or this one over TCP.
    #[arg(long, value_delimiter = ',', required = true)]
    addresses: Vec<SocketAddr>,
    /// So many nodes, from the first, are the validators at genesis, and the rest follow. By default all.
    #[arg(long)]
    founders: Option<usize>,
    /// Vote for the first of these nodes to join or leave after the first epoch, and so on.
    /// A follower needs none: it reads the changes in the blocks.
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["tcp_votes", "without_rhizome"])]
    changes: Vec<u8>,
    /// The view in which an epoch's change is first proposed.
    #[arg(long, default_value_t = 20)]
    epoch_views: u64,
    /// Where the engine's journal and the chain's blocks are kept.
    #[arg(long)]
    dir: PathBuf,
    /// Bytes in each block.
    #[arg(long, default_value_t = 1 << 20)]
    block_size: usize,
    /// How many blocks Rhizome keeps in memory.
    #[arg(long, default_value_t = 32)]
    retain_blocks: usize,
    // This leaves the rest of a shared line to others. It is off because Rhizome measures the line. Give it where the
    // line is shared. The gain was not measured for this chain; journal/measured-limits.md has what a ceiling costs.
    /// A ceiling on Rhizome's rate in each direction. Without one it measures the line.
    #[arg(long)]
    mbit: Option<u32>,
    // With this nobody can aim at a leader ahead of its view. It is off because no leader's trees can then be made
    // ready. Give it to try the judge, or a chain that elects so. The gain was not measured. See journal/embedding.md.
    /// Elect leaders by threshold randomness, so that each is known only as its view begins.
    #[arg(long)]
    random_leaders: bool,
    /// How long a leader has for its proposal, in milliseconds. Its block has twice as long.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..=3_600_000))]
    timeout_ms: u64,
    // This gains only a comparison. It is off because it is slower: at 30 % loss seven validators finalised 8 MiB every
    // 1.7 to 2.2 s, against 0.74 s. Give it to repeat that measurement. See journal/votes.md.
    /// For comparison: send votes over the engine's own network.
    #[arg(long)]
    tcp_votes: bool,
    // This gains only a comparison. It is off because it is slower: 1.85 s a block against 0.55 without loss, and no
    // block in 300 s at 30 %. Give it to repeat that measurement. The figures are in this crate's README, to which
    // journal/embedding.md refers.
    /// For comparison: send blocks over it too, and do not start Rhizome.
    #[arg(long)]
    without_rhizome: bool,
    /// Print the height, the signer and the hash of each block that Rhizome delivers, final or not.
    #[arg(long)]
    print_deliveries: bool,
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

async fn validate(context: Context, args: Args) -> Result<()> {
    let count = args.addresses.len();
    let founders = args.founders.unwrap_or(count);
    ensure!(count <= 64 && (1..=count).contains(&founders), "too many nodes or founders");
    let is_node = |node: &u8| usize::from(*node) < count;
    ensure!(args.changes.iter().chain([&args.me]).all(is_node), "a node has no address");

    let nodes = Nodes::new(args.me.into(), args.addresses.clone());
    let store = Arc::new(Store::open(args.dir.join("blocks"))?);
    let committee = Committee::of_first(founders);
    let genesis = Progress { epoch: 0, committee, origin: Digest([0; 32]), view: 0, count: 0 };
    let progress = store.progress().context("cannot read `blocks/progress`")?.unwrap_or(genesis);
    let node = Node { context, args, nodes, store };
    if node.args.tcp_votes || node.args.without_rhizome {
        node.run_on_tcp(progress).await
    } else {
        node.run(progress).await
    }
}

struct Node {
    context: Context,
    args: Args,
    nodes: Nodes,
    store: Arc<Store>,
}

impl Node {
    /// Follows the chain from epoch to epoch, and votes in those in which this node is a validator.
    async fn run(&self, mut progress: Progress) -> Result<()> {
        let Self { nodes, store, .. } = self;
        let (relay, setup) = self.start_relay(progress.committee)?;
        let votes = self.start_votes().await?;
        let everyone = nodes.peers(Committee::of_first(nodes.addresses.len()));
        let (mut sync_channel, first_epoch) =
            (votes.register(SYNC_CHANNEL, everyone), progress.epoch);
        let roll_call = RollCall::new(nodes.addresses.len());
        loop {
            let Progress { epoch, committee, .. } = progress;
            let (app, scheme) =
                (App::new(setup.clone(), progress), nodes.scheme(epoch, committee)?);
            if let Some(kept) = store.certificate(epoch) {
                app.finalise(
                    Certificate::decode(bytes::Bytes::from(kept))
                        .context("cannot read the last certificate")?,
                );
            }
            let (mut engine, past) = (None, Past::new(epoch, nodes.participants(committee)));
            let vote = async {
                if committee.contains(nodes.me) {
                    let mut channels = [0, 1, 2]
                        .map(|kind| votes.register(3 * epoch + kind, nodes.peers(committee)));
                    roll_call.await_majority().await;
                    if epoch == first_epoch {
                        await_quorum(&relay, &mut channels[0].0, committee).await?;
                    }
                    // A later call may lower the height. Until then the whole epoch is barred, if it may have begun.
                    let may_have_signed = roll_call.may_have_reached(epoch);
                    let barred = Epoch::new(epoch + u64::from(may_have_signed));
                    let transport = relay.transport();
                    transport.set_highest_signed(rhizome_simplex::height(Round::new(
                        barred,
                        View::zero(),
                    )));
                    engine = Some(self.start_on_relay(&app, &relay, votes.clone(), channels)?);
                    if may_have_signed {
                        let highest = past.highest_signed().await;
                        transport.set_highest_signed(highest.max(first_view(&relay, epoch).await));
                    }
                }
                future::pending::<Result<()>>().await
            };
            progress = tokio::select! {
                next = app.execute() => next?,
                failed = sync::run(&app, &scheme, (store, &relay), (&roll_call, &past), &mut sync_channel) => return failed,
                failed = vote => return failed,
            };
            engine.inspect(Handle::abort);
            let roster = nodes.roster(progress.committee, Some(&relay.transport().roster()))?;
            let pins = nodes.pins(progress.committee);
            let standing = relay.transport().set_peers(Some(roster), Some(pins)).await?.standing;
            println!("epoch {} begins, and this node is {standing:?}", progress.epoch);
        }
    }

    /// Runs the first epoch on the engine's own network, for comparison.
    async fn run_on_tcp(&self, progress: Progress) -> Result<()> {
        let Self { context, args, nodes, .. } = self;
        let handshake = sake::Sake {
            signer: nodes.signers[nodes.me].clone(),
            synchrony_bound: Duration::from_secs(5),
            max_handshake_age: Duration::from_secs(10),
            version: sake::Version::V1,
        };
        let contact =
            |other: usize| (nodes.signers[other].public_key(), args.addresses[other].into());
        let mut p2p = discovery::Config::local(
            cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
            NAMESPACE.as_bytes(),
            args.addresses[nodes.me],
            args.addresses[nodes.me],
            nodes.others().map(contact).collect(),
            NZUsize!(args.addresses.len()),
            (1 << 20) + if args.without_rhizome { args.block_size as u32 } else { 0 },
            NZUsize!(1024),
        );
        p2p.dial_frequency = DIAL_EVERY;
        let (mut network, mut oracle) = discovery::Network::new(context.child("network"), p2p);
        oracle.track(0, nodes.participants(progress.committee));
        let mut register = |channel| network.register(channel, Quota::per_second(NZU32!(2000)));
        let (mut channels, (mut send_block, mut next_block)) =
            ([0, 1, 2].map(&mut register), register(3));
        network.start();

        if !args.without_rhizome {
            let (relay, setup) = self.start_relay(progress.committee)?;
            // A comparison restarts no validator.
            relay.transport().set_highest_signed(0);
            await_quorum(&relay, &mut channels[0].0, progress.committee).await?;
            let app = App::new(setup, progress);
            self.start_on_relay(&app, &relay, oracle, channels)?;
            return app.execute().await.map(drop);
        }

        let (outgoing, mut proposed) = tokio::sync::mpsc::unbounded_channel();
        let app = App::new(self.setup(Carrier::Engine(outgoing), None), progress);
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
        await_peers(&mut channels[0].0, nodes.others().count()).await;
        self.start_engine(&app, <RoundRobin>::default(), oracle, channels)?;
        app.execute().await.map(drop)
    }

    async fn start_votes(&self) -> Result<Votes> {
        let address = |node: usize| {
            let blocks = self.args.addresses[node];
            SocketAddr::new(blocks.ip(), blocks.port().wrapping_add(1))
        };
        let config = rhizome_messages::Config {
            link_secret: identity(self.nodes.me).link_secret(),
            network_id: blake3::hash(NAMESPACE.as_bytes()).into(),
            messages_per_second: MESSAGES_PER_SECOND,
        };
        let (messenger, inbox) = Messenger::bind(address(self.nodes.me), config).await?;
        let peer =
            |node| Peer { link_key: identity(node).link_key(), addresses: address(node).into() };
        messenger.set_peers(&Vec::from_iter(self.nodes.others().map(peer)));
        Ok(Votes::new(messenger, inbox))
    }

    fn start_relay(&self, committee: Committee) -> Result<(BlockRelay, Setup)> {
        let mut config = transport_config(&self.args, committee, false)?;
        config.archive = Some(self.store.clone());
        let (relay, events) = BlockRelay::start(config)?;
        let printed = if self.args.print_deliveries { self.args.addresses.len() } else { 0 };
        tokio::spawn(print_events(events, (0..printed).map(|node| identity(node).key()).collect()));
        let transport = relay.transport().clone();
        let attacker = match self.args.attack {
            Some(Attack::Twin) => {
                let (twin, _) = Transport::start(transport_config(&self.args, committee, true)?)?;
                twin.set_highest_signed(0);
                Some(Attacker::Twin(transport, twin))
            }
            Some(Attack::Decoy) => Some(Attacker::Decoy(transport)),
            Some(Attack::Squat) => Some(Attacker::Squatter(transport)),
            None => None,
        };
        Ok((relay.clone(), self.setup(Carrier::Rhizome(relay), attacker)))
    }

    fn setup(&self, carrier: Carrier, attacker: Option<Attacker>) -> Setup {
        let Args { me, block_size, ref changes, epoch_views, .. } = self.args;
        let (changes, store) = ((changes.clone(), epoch_views), Arc::clone(&self.store));
        Setup { me, block_size, changes, carrier, attacker, store }
    }

    /// Starts an engine whose elections the relay follows.
    fn start_on_relay(
        &self,
        app: &App,
        relay: &BlockRelay,
        blocker: impl Blocker<PublicKey = PublicKey>,
        channels: [(impl Sender<PublicKey = PublicKey>, impl Receiver<PublicKey = PublicKey>); 3],
    ) -> Result<Handle<()>> {
        let keys = app.progress().committee.iter().map(|node| identity(node).key()).collect();
        if self.args.random_leaders {
            let elector = relay.follow(<Random>::new(RandomVersion::V1), keys);
            self.start_engine(app, elector, blocker, channels)
        } else {
            self.start_engine(app, relay.follow(<RoundRobin>::default(), keys), blocker, channels)
        }
    }

    fn start_engine(
        &self,
        app: &App,
        elector: impl elector::Config<Scheme>,
        blocker: impl Blocker<PublicKey = PublicKey>,
        channels: [(impl Sender<PublicKey = PublicKey>, impl Receiver<PublicKey = PublicKey>); 3],
    ) -> Result<Handle<()>> {
        let Progress { epoch, committee, origin, .. } = app.progress();
        let timeout = Duration::from_millis(self.args.timeout_ms);
        let config = simplex::Config {
            scheme: self.nodes.scheme(epoch, committee)?,
            elector,
            blocker,
            automaton: app.clone(),
            relay: app.clone(),
            reporter: app.clone(),
            track_historical_votes: false,
            strategy: commonware_parallel::Sequential,
            partition: format!("simplex-{epoch}"),
            mailbox_size: NZUsize!(1024),
            epoch: Epoch::new(epoch),
            floor: app.finalised().map_or(Floor::Genesis(origin), Floor::Finalized),
            replay_buffer: NZUsize!(1 << 20),
            write_buffer: NZUsize!(1 << 20),
            page_cache: CacheRef::new(NZU16!(16_384), NZUsize!(1000)),
            leader_timeout: timeout,
            certification_timeout: timeout * 2,
            timeout_retry: timeout.min(Duration::from_secs(1)),
            view_retention: ViewDelta::new(10),
            skip: SkipPolicy::Enabled { timeout: timeout * 3, budget: Default::default() },
            fetch_timeout: NZDuration!(Duration::from_secs(1)),
            fetch_retry_delay: Duration::from_millis(100),
            forward: ForwardPolicy::Disabled,
        };
        let context = self.context.child("engine").with_attribute("epoch", epoch);
        let [votes, certificates, resolver] = channels;
        Ok(simplex::Engine::new(context, config).start(votes, certificates, resolver))
    }
}

/// Waits for both networks. A proposal before then would be lost, and its view with it.
async fn await_quorum(
    relay: &BlockRelay,
    votes: &mut impl Sender,
    committee: Committee,
) -> Result<()> {
    relay.ready().await?;
    await_peers(votes, N3f1::quorum(committee.iter().count()) as usize - 1).await;
    Ok(())
}

/// Waits until the engine has entered a view of an epoch, and gives its height. The journal may have a proposal for that.
async fn first_view(relay: &BlockRelay, epoch: u64) -> u64 {
    while relay.entered() <= rhizome_simplex::height(Round::new(Epoch::new(epoch), View::zero())) {
        tokio::time::sleep(DIAL_EVERY).await;
    }
    relay.entered()
}

/// Waits until a channel reaches so many others.
async fn await_peers(sender: &mut impl Sender, peers: usize) {
    while sender.check(Recipients::All).map_or(0, |all| all.recipients().len()) < peers {
        tokio::time::sleep(DIAL_EVERY).await;
    }
}

fn transport_config(args: &Args, committee: Committee, is_twin: bool) -> Result<TransportConfig> {
    let me = usize::from(args.me);
    let address = |other: usize| match (args.twin, me, other) {
        (Some(twin), VICTIM, 0) => twin,
        (Some(twin), 0, 0) if is_twin => twin,
        // The twin knows only the victim, and the first transport only the rest. No validator gets so low a port.
        (Some(_), 0, 1..) if is_twin != (other == VICTIM) => ([127, 0, 0, 1], other as u16).into(),
        _ => args.addresses[other],
    };
    let nodes = Nodes::new(me, (0..args.addresses.len()).map(address).collect());
    let mut config = TransportConfig::new(identity(me), nodes.roster(committee, None)?);
    (config.pins, config.listen) = (nodes.pins(committee), Some(nodes.addresses[me]));
    config.retain_blocks = args.retain_blocks;
    config.cut_off_file = args.dir.join(if is_twin { "twin.cut-offs" } else { "cut-offs" });
    (config.uplink_mbit, config.downlink_mbit) = (args.mbit, args.mbit);
    config.publish_quorum = is_twin.then_some(1);
    Ok(config)
}

/// Prints the disputes, and the deliveries of these `signers`' blocks.
async fn print_events(mut events: Events, signers: Vec<rhizome_transport::PublicKey>) {
    while let Some(event) = events.next().await {
        match event {
            Event::Disputed { height, hashes: [taken, _] } => {
                println!("disputed {height}: took {taken:.16}");
            }
            Event::Delivered(block) => {
                let Header { height, producer, hash, .. } = block.header.fields();
                if let Some(signer) = signers.iter().position(|key| key == producer) {
                    println!("delivered {height} {signer} {hash}");
                }
            }
            _ => {}
        }
    }
}
