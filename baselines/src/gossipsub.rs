//! A node of rust-libp2p's gossipsub, over TCP and Noise.

use std::time::Duration;

use anyhow::{Result, anyhow};
use futures::StreamExt;
use libp2p::core::muxing::StreamMuxerBox;
use libp2p::core::transport::{Boxed, Transport};
use libp2p::core::upgrade::Version;
use libp2p::gossipsub::{
    Behaviour, ConfigBuilder, Event, IdentTopic, MessageAuthenticity, MessageId, ValidationMode,
};
use libp2p::identity::Keypair;
use libp2p::swarm::{self, Swarm, SwarmEvent};
use libp2p::{Multiaddr, PeerId, noise, tcp, yamux};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rhizome_lab::network::Network;
use rhizome_lab::plan::{NodeId, Plan};
use tokio::time::{Instant, sleep, sleep_until};

use crate::chunks::{Cut, HEADER};
use crate::client::Client;
use crate::host;

/// Longer than any run, so that nothing is dropped for having waited.
const PATIENCE: Duration = Duration::from_secs(120);

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Settings {
    /// The size of a message, in KiB
    #[arg(long, default_value_t = 64)]
    chunk_kib: usize,
    // `parity`, `topics`, `fanout`, `near` and `connections` are off so that the default is plain gossipsub. Together
    // they took the p99 from 1.6 to 1.0 s without loss, and from 7.5 to 2.7 s at 20 %; their separate gains were not
    // measured. For a fair comparison, turn them on as settings.toml does. See journal/baselines.md.
    /// Reed-Solomon messages added by the producer, as a share of the block's own
    #[arg(long, default_value_t = 0.0)]
    parity: f64,
    // Off by default: see the comment on `parity`.
    /// How many topics a block's messages are dealt over. Each has a mesh of its own
    #[arg(long, default_value_t = 1)]
    topics: usize,
    /// The mesh degree D. It may stray by one either way
    #[arg(long, default_value_t = 5)]
    mesh: usize,
    // Off by default: see the comment on `parity`.
    /// Keep the producer out of the meshes, and have it send each topic to this many peers
    #[arg(long)]
    fanout: Option<usize>,
    /// How many random peers each node connects to
    #[arg(long, default_value_t = 8)]
    random: usize,
    // Off by default: see the comment on `parity`.
    /// How many of its nearest peers each node connects to as well
    #[arg(long, default_value_t = 0)]
    near: usize,
    // Off by default: see the comment on `parity`.
    /// How many TCP connections join two peers. Gossipsub sends on whichever has room
    #[arg(long, default_value_t = 1)]
    connections: usize,
    // Gossip lets a node ask for what its meshes missed. It is off because it showed no gain beyond the noise: a p99 of
    // 1.58 s with a mesh of 4, against 1.59 with 5. Turn it on if a run loses blocks. See journal/baselines.md.
    /// How many peers outside a mesh are told of recent messages at each heartbeat
    #[arg(long, default_value_t = 0)]
    lazy: usize,
    /// The time between heartbeats
    #[arg(long, default_value_t = 700)]
    heartbeat_ms: u64,
    // This saves a message its first hop through the mesh. It is off because the producer would send the block once for
    // each peer. Try it with small blocks. Its gain was not measured: no trial in journal/baselines.md has it.
    /// Send one's own messages to every peer
    #[arg(long)]
    flood_publish: bool,
    // This showed no gain, and so is off: a p99 of 1.43 s on a busy machine, against 1.05 to 1.11 in like trials with
    // Mplex. Turn it on to match a network that uses Yamux. See journal/baselines.md.
    /// Use Yamux in place of Mplex
    #[arg(long)]
    yamux: bool,
    /// TCP's initial windows, in packets
    #[arg(long, default_value_t = 200)]
    initial_window: u32,
    // This showed no gain, and so is off: a p99 of 1.11 s, against 1.05 and 1.06 in like trials. Turn it on to play
    // hosts that have no such queue. See journal/baselines.md.
    /// Do not queue packets in the host at the uplink's rate
    #[arg(long)]
    no_pace: bool,
    // None is set by default, since TCP is already tuned for loss. Reno wins only where nothing is lost: at 5 % its p99
    // was over 8 s against 1.74. Its gain for gossipsub has no figure in the trials. Give it for runs without loss, as
    // settings.toml does. See journal/baselines.md.
    /// Another setting under net.ipv4 on every host, such as tcp_congestion_control=reno
    #[arg(long, value_name = "NAME=VALUE")]
    sysctl: Vec<String>,
}

impl Settings {
    pub fn host(&self) -> host::Tuning {
        let mut tuning = host::Tuning::tcp(self.initial_window);
        tuning.pace = !self.no_pace;
        tuning.sysctls.extend(self.sysctl.clone());
        tuning
    }

    fn behaviour(&self, fanout: Option<usize>) -> Result<Behaviour> {
        let mesh = fanout.unwrap_or(self.mesh);
        let config = ConfigBuilder::default()
            .validation_mode(ValidationMode::Anonymous)
            .message_id_fn(|message| MessageId::new(message.data.get(..HEADER).unwrap_or_default()))
            .max_transmit_size((self.chunk_kib << 10) + (64 << 10))
            .mesh_n(mesh)
            .mesh_n_low(mesh.saturating_sub(1).max(2).min(mesh))
            // A mesh is pruned as soon as it reaches this size.
            .mesh_n_high(mesh + 2)
            .mesh_outbound_min(0)
            .retain_scores(0)
            .prune_backoff(Duration::from_secs(1))
            .flood_publish(self.flood_publish)
            .gossip_lazy(self.lazy)
            .gossip_factor(0.0)
            .max_ihave_messages_heartbeat(1000)
            .history_length((10_000 / self.heartbeat_ms as usize).max(3))
            .heartbeat_initial_delay(Duration::from_millis(self.heartbeat_ms))
            .heartbeat_interval(Duration::from_millis(self.heartbeat_ms))
            .publish_queue_duration(PATIENCE)
            .forward_queue_duration(PATIENCE)
            .duplicate_cache_time(PATIENCE)
            .connection_handler_queue_len(1 << 16)
            .build()?;
        Behaviour::new(MessageAuthenticity::Anonymous, config).map_err(|error| anyhow!(error))
    }

    fn transport(&self, key: &Keypair) -> Result<Boxed<(PeerId, StreamMuxerBox)>> {
        let secured = tcp::tokio::Transport::new(tcp::Config::new())
            .upgrade(Version::V1Lazy)
            .authenticate(noise::Config::new(key)?);
        if self.yamux {
            return Ok(secured.multiplex(yamux::Config::default()).boxed());
        }
        let mut mplex = libp2p_mplex::Config::new();
        mplex.set_max_buffer_size(1024).set_split_send_size(60_000);
        Ok(secured.multiplex(mplex).boxed())
    }

    /// The peers that a node wants.
    fn picks(&self, plan: &Plan, network: &Network, node: NodeId) -> Vec<NodeId> {
        let mut others = Vec::from_iter(plan.ids().filter(|&other| other != node));
        others.sort_by_key(|&other| network.delay_ns(node, other));
        let near = self.near.min(others.len());
        others[near..].shuffle(&mut rng(plan, node));
        others.truncate(near + self.random);
        others
    }
}

pub async fn run(settings: &Settings, client: Client) -> Result<()> {
    let (plan, node) = (&client.plan, client.node);
    let fanout = settings.fanout.filter(|_| (node as usize) < plan.producers);
    let key = Keypair::generate_ed25519();
    let mut swarm = Swarm::new(
        settings.transport(&key)?,
        settings.behaviour(fanout)?,
        key.public().to_peer_id(),
        swarm::Config::with_tokio_executor().with_idle_connection_timeout(PATIENCE),
    );
    swarm.listen_on(address(node)?)?;

    // The warm-up in eighths: one for all to listen, two to connect, two to join, three to settle.
    let eighth = client.until(client.rehearsal_at()) / 8;
    let started = Instant::now();
    sleep(eighth).await;
    let network = Network::new(plan);
    let picks = Vec::from_iter(plan.ids().map(|node| settings.picks(plan, &network, node)));
    for peer in picks[node as usize].repeat(settings.connections) {
        if node < peer || !picks[peer as usize].contains(&node) {
            let dial = swarm::dial_opts::DialOpts::unknown_peer_id().address(address(peer)?);
            swarm.dial(dial.allocate_new_port().build())?;
        }
    }

    // If all joined at once, each would graft the first peers that it heard from, and every mesh
    // would fall apart into continents.
    let topics = Vec::from_iter((0..settings.topics).map(|at| IdentTopic::new(at.to_string())));
    let mut rng = rng(plan, node);
    let joined = topics.iter().filter(|_| fanout.is_none());
    let mut joins = Vec::from_iter(
        joined.map(|topic| (started + eighth.mul_f64(rng.random_range(3.0..5.0)), topic)),
    );
    joins.sort_by_key(|(at, _)| std::cmp::Reverse(*at));

    let cut = Cut { chunk: settings.chunk_kib << 10, parity: settings.parity };
    let mut channels = client.start(cut);
    loop {
        tokio::select! {
            () = sleep_until(joins.last().map_or(started, |(at, _)| *at)), if !joins.is_empty() => {
                if let Some((_, topic)) = joins.pop() {
                    swarm.behaviour_mut().subscribe(topic)?;
                }
            }
            Some(messages) = channels.to_publish.recv() => {
                for (message, topic) in messages.into_iter().zip(topics.iter().cycle()) {
                    swarm.behaviour_mut().publish(topic.hash(), message)?;
                }
            }
            event = swarm.select_next_some() => match event {
                SwarmEvent::Behaviour(Event::Message { message, .. }) => {
                    channels.arrived.send(message.data).await?;
                }
                SwarmEvent::OutgoingConnectionError { error, .. } => {
                    eprintln!("node {node} could not connect: {error}");
                }
                _ => {}
            },
        }
    }
}

fn address(node: NodeId) -> Result<Multiaddr> {
    Ok(format!("/ip4/{}/tcp/9000", host::address(node)).parse()?)
}

fn rng(plan: &Plan, node: NodeId) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(plan.seed << 32 | u64::from(node))
}
