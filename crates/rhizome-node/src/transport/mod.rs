//! The mesh for a program that has a consensus and a store of its own.

mod memory;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use rhizome_mesh::{
    Block, BlockHash, BlockName, Identity, Judge, PeerStatus, Pin, PublicKey, Recovered, Roster,
};
use tokio::sync::broadcast::{self, error::RecvError};

use self::memory::Memory;
use crate::runtime::{Engine, Storage, spawn};
use crate::sans_io::{Publish, explain};
use crate::{
    Config, FetchError, PublishError, ReloadError, Reloaded, StartError, Stopped, Trace, membership,
};

/// Blocks are kept in memory, so fewer than a node keeps on disk.
const DEFAULT_RETAIN_BLOCKS: usize = 32;

/// Moves blocks, and leaves to its host which of them matter and how long they are kept. It writes
/// nothing to disk but [traces](TransportConfig::trace_dir), and serves no HTTP.
///
/// It runs on threads of its own, and works under any executor. Clones share it, and it stops when the
/// last one is dropped. It remembers nothing across restarts: blocks are delivered again, peers that
/// were cut off may return, and it learns from its neighbours which heights it has signed.
///
/// ```no_run
/// use rhizome_node::{BlockName, Identity, Roster, Transport, TransportConfig};
///
/// # async fn validator(identity: Identity, roster: Roster, voted_for: BlockName) -> Result<(), Box<dyn std::error::Error>> {
/// let (transport, _events) = Transport::start(TransportConfig::new(identity, roster))?;
/// transport.set_position(7);
/// transport.ready().await?;
/// let proposed = transport.publish(7, "", b"a block".to_vec()).await?; // As the leader.
/// let bytes = transport.fetch(voted_for).await?.bytes(); // As anyone.
/// # Ok(())
/// # }
/// ```
#[derive(Clone)]
pub struct Transport(Arc<Running>);

struct Running(Arc<Memory>);

/// What a [`Transport`] needs to start. Whatever is `None` gets the default of a node's [`Config`].
pub struct TransportConfig {
    /// This member's keys.
    pub identity: Identity,
    /// The network. A node that is not in it is a follower.
    pub roster: Roster,
    /// See [`Config::pins`].
    pub pins: Vec<Pin>,
    /// See [`Config::listen`].
    pub listen: Option<SocketAddr>,
    /// See [`Config::uplink_mbit`].
    pub uplink_mbit: Option<u32>,
    /// See [`Config::downlink_mbit`].
    pub downlink_mbit: Option<u32>,
    /// How many of the highest blocks stay in memory, and are fetched unasked if they were missed.
    pub retain_blocks: usize,
    /// See [`Config::publish_quorum`].
    pub publish_quorum: Option<usize>,
    /// See [`Config::judge`].
    pub judge: Option<Arc<dyn Judge>>,
    /// Where older blocks are looked for, when any node asks for one by hash.
    pub archive: Option<Arc<dyn Archive>>,
    /// Where the [trace](Transport::trace) is saved after a late block, in at most 8 files of 4 MiB.
    pub trace_dir: Option<PathBuf>,
}

/// The host's own store of blocks.
pub trait Archive: Send + Sync {
    /// Gives a block, from its bytes and its [proof](Block::proof) by way of [`Block::from_parts`].
    ///
    /// It runs on a thread of its own, and may block. Peers choose the names, so a block that is not
    /// there should be quick to rule out.
    fn load(&self, name: BlockName) -> Option<Block>;
}

/// What a [`Transport`] tells its host.
#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all events are deliveries")]
pub enum Event {
    /// A block matches its signed hash. Unasked, a height has at most one.
    Delivered(Block),
    /// Two blocks have been signed for a height. There may be more.
    Disputed {
        /// The height.
        height: u64,
        /// The block that is taken unasked, and the other.
        hashes: [BlockHash; 2],
    },
    /// One producer signed two conflicting headers or manifests.
    Evidence {
        /// Its key.
        producer: PublicKey,
        /// Both of them, with their signatures.
        signed: [Bytes; 2],
    },
    /// This peer sent a bad piece, and is no longer spoken to.
    CutOff(PublicKey),
    /// So many events were dropped, because the host was a whole window behind. Their blocks can be fetched.
    Missed(u64),
}

/// A transport's events. A host that fetches every block by hash may drop this.
pub struct Events(broadcast::Receiver<Event>, Arc<Memory>);

impl TransportConfig {
    /// The defaults for one member of a network.
    pub fn new(identity: Identity, roster: Roster) -> Self {
        Self {
            identity,
            roster,
            pins: Vec::new(),
            listen: None,
            uplink_mbit: None,
            downlink_mbit: None,
            retain_blocks: DEFAULT_RETAIN_BLOCKS,
            publish_quorum: None,
            judge: None,
            archive: None,
            trace_dir: None,
        }
    }
}

impl Transport {
    /// Binds the UDP socket and starts looking for neighbours.
    pub fn start(given: TransportConfig) -> Result<(Self, Events), StartError> {
        let default =
            Config::with_pins(given.identity, Arc::new(given.roster), PathBuf::new(), given.pins)?;
        let config = Config {
            listen: given.listen.unwrap_or(default.listen),
            uplink_mbit: given.uplink_mbit,
            downlink_mbit: given.downlink_mbit,
            retain_blocks: given.retain_blocks,
            publish_quorum: given.publish_quorum.unwrap_or(default.publish_quorum),
            judge: given.judge,
            ..default
        };
        config.check()?;
        let (sender, events) = broadcast::channel(config.retain_blocks.max(DEFAULT_RETAIN_BLOCKS));
        let memory = Engine::start(&config, Recovered::default(), given.trace_dir, |it| {
            Memory::new(it, sender)
        })?;
        spawn(&memory, "read", move |memory| memory.serve_loads(given.archive.as_deref()))?;
        Ok((Self(Arc::new(Running(memory.clone()))), Events(events, memory)))
    }

    /// Says that the consensus has reached this height. See [`Node::set_position`](crate::Node::set_position).
    pub fn set_position(&self, height: u64) {
        self.engine().tell(move |driver| driver.mesh.set_position(driver.now(), height));
    }

    /// Names the next few producers, soonest first. See [`Node::expect`](crate::Node::expect).
    pub fn expect(&self, producers: Vec<PublicKey>) {
        self.engine().tell(move |driver| driver.mesh.expect(driver.now(), &producers));
    }

    /// Signs a block and begins to send it, with a [note](crate::Header::note) for the other members'
    /// judges, which may be empty. Heights must rise. If another block is known for this one, the answer
    /// is [`PublishError::Conflict`].
    pub async fn publish(
        &self,
        height: u64,
        note: impl Into<Bytes>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockName, PublishError> {
        let call = Publish { height, note: note.into(), bytes: bytes.into(), may_leap: true };
        Ok(BlockName { height, hash: self.engine().sign(call).await?.hash })
    }

    /// The same, even if the height has another block. Members that have that one take this one only
    /// when they [`fetch`](Self::fetch) it.
    ///
    /// If both are this member's, that is an equivocation and others get the [evidence](Event::Evidence).
    /// It is for a consensus that allows a leader a second proposal, as after a crash.
    pub async fn publish_rival(
        &self,
        height: u64,
        note: impl Into<Bytes>,
        bytes: impl Into<Bytes>,
    ) -> Result<BlockName, PublishError> {
        let (note, bytes) = (note.into(), bytes.into());
        match self.publish(height, note.clone(), bytes.clone()).await {
            Err(PublishError::Conflict { .. }) => {}
            ended => return ended,
        }
        let name = BlockName { height, hash: BlockHash::of(&bytes) };
        let signing = self.engine().ask(move |driver| {
            let signed = driver.mesh.publish_rival(height, note, bytes);
            signed.map_err(|why| explain(why, height, driver.mesh.roster()))
        });
        signing.await?.map(|()| name)
    }

    /// That very block, from memory, the archive or any member in reach, whatever the position, the
    /// judge or another block for its height. If it is on its way, this waits for it. Only the hash vouches
    /// for the block: its header may be of a former member, or of anyone who had the bytes.
    pub async fn fetch(&self, name: BlockName) -> Result<Block, FetchError> {
        match self.0.0.get(name) {
            Some(block) => Ok(block),
            None => self.engine().fetch(name).await,
        }
    }

    /// Stops sending and receiving a block that the consensus has no use for. Whoever has all of it
    /// still serves it to a [`fetch`](Self::fetch).
    pub fn cancel(&self, name: BlockName) {
        self.engine().tell(move |driver| driver.mesh.cancel(driver.now(), name));
    }

    /// Changes to another roster of the same network. See [`Node::set_roster`](crate::Node::set_roster).
    pub async fn set_roster(&self, roster: Roster) -> Result<Reloaded, ReloadError> {
        self.engine().ask(move |driver| membership::change(driver, &roster)).await?
    }

    /// Waits until it has neighbours and has caught up.
    pub async fn ready(&self) -> Result<(), Stopped> {
        self.engine().await_ready().await
    }

    /// The neighbours.
    pub async fn peers(&self) -> Result<Vec<PeerStatus>, Stopped> {
        self.engine().ask(|driver| driver.mesh.peers()).await
    }

    /// What the flight recorder holds. See [`Node::trace`](crate::Node::trace).
    pub fn trace(&self) -> Trace {
        self.engine().traces.current()
    }

    /// Stops it, and waits until its threads have let go of the socket.
    pub async fn stop(&self) {
        self.engine().stop();
        self.engine().ended().await;
    }

    fn engine(&self) -> &Engine<Memory> {
        self.0.0.engine()
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.0.engine().stop();
    }
}

impl Events {
    /// Waits for the next event. `None` once the transport has stopped. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<Event> {
        tokio::select! {
            biased;
            event = self.0.recv() => match event {
                Err(RecvError::Lagged(missed)) => Some(Event::Missed(missed)),
                event => event.ok(),
            },
            () = self.1.engine().ended() => None,
        }
    }
}
