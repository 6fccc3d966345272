//! A node of Commonware's erasure-coded broadcast: the shard engine of `commonware-consensus`, on
//! `commonware-p2p`'s encrypted TCP.
//!
//! The producer sends each node one Reed-Solomon shard with a Merkle proof, and each node sends its
//! shard to all. The engine relays a shard once a consensus has named its block. Here the producer
//! sends the name ahead of the shards and every node repeats it, as proposals and votes would.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroUsize};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bytes::{BufMut, Bytes};
use commonware_codec::{Buf, DecodeExt, Encode, EncodeSize, Read, Write};
use commonware_coding::ReedSolomon;
use commonware_consensus::marshal::coding::shards::{self, Engine};
use commonware_consensus::marshal::coding::types::{CodedBlock, coding_config_for_participants};
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::types::coding::Commitment;
use commonware_consensus::types::{Epoch, Height, Round, View};
use commonware_consensus::{Block, BoundedBlock, CertifiableBlock, Heightable};
use commonware_cryptography::blake3::{Blake3, Digest};
use commonware_cryptography::certificate::ConstantProvider;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::{
    ChaCha20Poly1305, Committable, Digested, Digestible, Hasher, Signer,
};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{
    Address, AddressableManager, CheckedSender, Ingress, LimitedSender, Receiver, Recipients,
    Sender,
};
use commonware_parallel::{Rayon, Strategy};
use commonware_runtime::tokio::{Config, Context, Runner};
use commonware_runtime::{Quota, Runner as _, Supervisor};
use commonware_stream::{cups, sake};
use commonware_utils::ordered::{Map, Set};
use commonware_utils::{NZU32, NZUsize, hostname};
use rhizome_lab::plan::NodeId;
use tokio::sync::mpsc;

use crate::chunks::{Cut, HEADER};
use crate::client::Client;
use crate::host;

const NAMESPACE: &[u8] = b"baseline";
/// More than a run has, so that no message is dropped or forgotten.
const PLENTY: NonZeroUsize = NZUsize!(4096);

type Code = ReedSolomon<Blake3>;
type Name = Commitment<Message, Code, Blake3>;
type Mailbox = shards::Mailbox<Message, Code, Blake3, PublicKey>;
/// A message's name, its number among all that its producer has sent, and its producer.
type Announcement = (Name, u64, PublicKey);

#[derive(clap::Args)]
#[command(args_override_self = true)]
pub struct Settings {
    // `needed`, `parts`, `parity`, `networks` and `initial_window` are off so that the default is the engine as
    // shipped; a higher `needed` is also unsafe with a third of the nodes hostile. Together with Reno they took the p99
    // from 2,119 to 621 ms without loss, in single runs of which the first had no untimed block. Their separate gains
    // were not measured. For a fair comparison, turn them on as settings.toml does. See journal/baselines.md.
    /// The share of the shards that rebuild a block. Commonware's own choice, a third, is the most
    /// that is safe with a third of the nodes hostile
    #[arg(long)]
    needed: Option<f64>,
    // Off by default: see the comment on `needed`.
    /// Cut a block into this many, and broadcast each, so that the two hops overlap
    #[arg(long, default_value_t = 1)]
    parts: usize,
    // Off by default: see the comment on `needed`.
    /// Reed-Solomon parts added by the producer, as a share of the block's own
    #[arg(long, default_value_t = 0.0)]
    parity: f64,
    // Off by default: see the comment on `needed`.
    /// Deal the parts over this many networks, each with its own engine and TCP connections
    #[arg(long, default_value_t = 1)]
    networks: u16,
    /// Threads for coding and hashing
    #[arg(long, default_value = "4")]
    threads: NonZeroUsize,
    // Off by default: see the comment on `needed`.
    /// Tune TCP as for gossipsub, with this initial window in packets. Otherwise only BBR is set
    #[arg(long)]
    initial_window: Option<u32>,
    // None is set by default, since BBR is what copes with loss. Without loss, Reno took the p99 from 966 to 732 ms in
    // one run each. Give it for such runs, as settings.toml does. See journal/baselines.md.
    /// Another setting under net.ipv4 on every host, such as tcp_congestion_control=reno
    #[arg(long, value_name = "NAME=VALUE")]
    sysctl: Vec<String>,
}

impl Settings {
    pub fn host(&self) -> host::Tuning {
        let mut tuning = match self.initial_window {
            Some(window) => host::Tuning::tcp(window),
            None => host::Tuning { pace: true, sysctls: vec![host::BBR.into()], route: "".into() },
        };
        tuning.sysctls.extend(self.sysctl.clone());
        tuning
    }

    fn coding(&self, nodes: u16) -> Result<commonware_coding::Config> {
        let Some(share) = self.needed else { return Ok(coding_config_for_participants(nodes)) };
        let needed = (share * f64::from(nodes)).round() as u16;
        let shards = NonZeroU16::new(needed).zip(NonZeroU16::new(nodes.saturating_sub(needed)));
        let (minimum_shards, extra_shards) = shards.context("some shards are needed, not all")?;
        Ok(commonware_coding::Config { minimum_shards, extra_shards })
    }
}

pub fn run(settings: &Settings, client: Client) -> Result<()> {
    let storage = tempfile::tempdir()?;
    let config = Config::new().with_worker_threads(3).with_storage_directory(storage.path());
    Runner::new(config).start(async move |context| {
        // Nothing is stored, and the process ends without unwinding.
        drop(storage);
        broadcast(context, settings, client).await
    })
}

async fn broadcast(context: Context, settings: &Settings, client: Client) -> Result<()> {
    let largest = client.plan.blocks.iter().map(|block| block.size).max().unwrap_or(1);
    let chunk = largest.div_ceil(settings.parts).next_multiple_of(2);
    let mut channels = client.start(Cut { chunk, parity: settings.parity });
    let strategy = Rayon::new(settings.threads)?;
    let mut networks = Vec::new();
    for number in 0..settings.networks {
        let context = context.child("broadcast").with_attribute("network", number);
        let (arrived, strategy) = (channels.arrived.clone(), strategy.clone());
        networks.push(join(context, &client, 9000 + number, chunk + HEADER, strategy, arrived)?);
    }

    // A connection that is missing would pass for a slow system.
    tokio::time::sleep(client.until(client.rehearsal_at())).await;
    for (_, names) in &mut networks {
        let peers = names.check(Recipients::All).map_or(0, |all| all.recipients().len());
        ensure!(peers + 1 == client.plan.nodes.len(), "only {peers} peers: raise --warmup-s");
    }

    let coding = settings.coding(client.plan.nodes.len().try_into()?)?;
    let me = key(client.node).public_key();
    let mut number = 0;
    while let Some(messages) = channels.to_publish.recv().await {
        for message in messages {
            number += 1;
            let message = Digested::compute(Message(message.into()), &strategy).await;
            let coded = CodedBlock::encode(message, coding, &strategy).await;
            let (engine, names) = &mut networks[number as usize % usize::from(settings.networks)];
            let name = coded.commitment();
            names.send(Recipients::All, (name, number, me.clone()).encode(), true);
            engine.proposed(round(number), coded);
        }
    }
    std::future::pending().await
}

/// Starts a network and its engine. Gives the engine, and the channel for announcements.
fn join(
    context: Context,
    client: &Client,
    port: u16,
    max_size: usize,
    strategy: Rayon,
    arrived: mpsc::Sender<Vec<u8>>,
) -> Result<(Mailbox, impl Sender<PublicKey = PublicKey> + use<>)> {
    let (plan, signer) = (&client.plan, key(client.node));
    let address = |node| SocketAddr::from((host::address(node), port));
    let handshake = sake::Sake {
        signer: signer.clone(),
        synchrony_bound: Duration::from_secs(5),
        max_handshake_age: Duration::from_secs(10),
        version: sake::Version::V1,
    };
    let mut config = lookup::Config::local(
        cups::Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        NAMESPACE,
        address(client.node),
        plan.nodes.len().try_into()?,
        (max_size + (1 << 20)).try_into()?,
        PLENTY,
    );
    (config.dial_frequency, config.allow_dns) = (Duration::from_millis(20), false);
    let (mut network, mut oracle) = lookup::Network::new(context.child("network"), config);
    // Two nodes that dial each other at once both fail, so one knows the other only by a name that
    // it may not look up.
    let unknown = Ingress::Dns { host: hostname!("unknown"), port };
    let peers = plan.ids().map(|node| {
        let ingress = if node < client.node { address(node).into() } else { unknown.clone() };
        (key(node).public_key(), Address::Asymmetric { ingress, egress: address(node) })
    });
    oracle.track(0, Map::from_iter_dedup(peers));
    let [shards, (names, announced)] =
        [0, 1].map(|channel| network.register(channel, Quota::per_second(NZU32!(1000))));
    network.start();

    let participants = Set::from_iter_dedup(plan.ids().map(|node| key(node).public_key()));
    let scheme = Scheme::signer(NAMESPACE, participants, signer.clone()).context("no member")?;
    let config = shards::Config {
        scheme_provider: ConstantProvider::<_, Epoch>::new(scheme),
        blocker: oracle.clone(),
        block_codec_config: max_size,
        strategy,
        mailbox_size: PLENTY,
        peer_buffer_size: PLENTY,
        records: PLENTY,
        peer_provider: oracle,
    };
    let (engine, mailbox) = Engine::new(context.child("engine"), config);
    engine.start(shards);
    tokio::spawn(follow(signer.public_key(), mailbox.clone(), names.clone(), announced, arrived));
    Ok((mailbox, names))
}

/// Stands in for the consensus: tells the engine of each message, and waits for it.
async fn follow(
    me: PublicKey,
    engine: Mailbox,
    mut names: impl Sender<PublicKey = PublicKey>,
    mut announced: impl Receiver<PublicKey = PublicKey>,
    arrived: mpsc::Sender<Vec<u8>>,
) {
    let mut known = BTreeSet::new();
    while let Ok((_, bytes)) = announced.recv().await {
        let (name, number, producer) =
            Announcement::decode(bytes.clone()).expect("all nodes run this code");
        if producer == me || !known.insert(name) {
            continue;
        }
        names.send(Recipients::All, bytes, true);
        engine.discovered(name, producer, round(number));
        let (rebuilt, arrived) = (engine.subscribe(name), arrived.clone());
        tokio::spawn(async move {
            let message = rebuilt.await.expect("the producer is honest");
            arrived.send(message.inner().0.to_vec()).await
        });
    }
}

fn key(node: NodeId) -> PrivateKey {
    PrivateKey::from_seed(node.into())
}

fn round(number: u64) -> Round {
    Round::new(Epoch::zero(), View::new(number))
}

/// What the engine takes for a block. It is part of no chain.
#[derive(Clone, Debug)]
struct Message(Bytes);

impl Write for Message {
    fn write(&self, buffer: &mut impl BufMut) {
        self.0.write(buffer);
    }
}

impl EncodeSize for Message {
    fn encode_size(&self) -> usize {
        self.0.encode_size()
    }
}

impl Read for Message {
    type Cfg = usize;

    fn read_cfg(buffer: &mut impl Buf, max_size: &usize) -> Result<Self, commonware_codec::Error> {
        Bytes::read_cfg(buffer, &(..=*max_size).into()).map(Self)
    }
}

impl Digestible for Message {
    type Digest = Digest;

    fn digest(&self) -> Digest {
        Blake3::hash(&[&self.0])
    }

    fn digest_across(&self, strategy: &impl Strategy) -> Digest {
        Blake3::hash_across(&[&self.0], strategy)
    }
}

impl Heightable for Message {
    fn height(&self) -> Height {
        Height::zero()
    }
}

impl Block for Message {
    fn parent(&self) -> Digest {
        Digest([0; 32])
    }
}

impl CertifiableBlock for Message {
    type Context = u8;

    fn context(&self) -> u8 {
        0
    }
}

impl BoundedBlock for Message {
    fn max_encode_size(max_size: &usize) -> usize {
        max_size.encode_size() + max_size
    }
}
