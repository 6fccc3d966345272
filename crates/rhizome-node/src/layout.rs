//! Lays out a whole network on disk: one roster, and a key and settings for each node.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use rhizome_mesh::{
    Finality, Identity, Member, MemberAddress, Pin, Positions, PublicKey, Roster, RosterError,
    Schedule, SlotClock, Standing,
};

use crate::config::{Settings, default_api_address};

/// A network that does not exist yet.
#[derive(Clone, Debug)]
pub struct Layout {
    /// The network's name.
    pub network: String,
    /// The largest IP packet that the network's members send. Narrower paths carry fragments.
    pub mtu: usize,
    /// The largest block, in bytes.
    pub max_block_size: usize,
    /// Which producer may sign which height.
    pub schedule: Schedule,
    /// See [`Roster::with_horizon`].
    pub horizon: NonZeroU64,
    /// See [`Roster::with_clock`].
    pub clock: Option<SlotClock>,
    /// See [`Roster::with_positions`].
    pub positions: Option<Positions>,
    /// See [`Roster::with_finality`].
    pub finality: Finality,
    /// The nodes. Those that are members are in roster order.
    pub nodes: Vec<NodePlan>,
}

/// One node of a [`Layout`].
#[derive(Clone, Debug)]
pub struct NodePlan {
    /// The node's keys.
    pub identity: Identity,
    /// Where other nodes reach this one.
    pub address: MemberAddress,
    /// Public, hidden or follower. Hidden members and followers need [pins](Layout::pin) and a
    /// `listen` in their settings.
    pub standing: Standing,
    /// Whether the node may sign blocks.
    pub producer: bool,
    /// See [`Member::stake`].
    pub stake: u64,
    /// See [`Member::salt`]. Draw one if anybody else has made the key.
    pub salt: [u8; 16],
    /// What goes into the node's `rhizome.toml`, with paths relative to that file.
    pub settings: Settings,
}

/// Where one node's files went.
#[derive(Clone, Debug)]
pub struct LaidOutNode {
    /// The file for `rhizome run --config`.
    pub config: PathBuf,
    /// The directory that the node will keep its blocks in.
    pub data_dir: PathBuf,
    /// Where the node's HTTP API will be.
    pub api: SocketAddr,
    /// The node's key in the roster.
    pub key: PublicKey,
}

/// Why a network could not be laid out.
#[derive(Debug, thiserror::Error)]
pub enum LayoutError {
    /// The plan does not make a valid roster.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// A file could not be written, or exists already.
    #[error("cannot create {0}: {1}")]
    Write(PathBuf, io::Error),
}

impl NodePlan {
    /// A node with a fresh key and the default settings.
    pub fn new(address: impl Into<MemberAddress>, producer: bool) -> Self {
        let address = address.into();
        let settings = Settings {
            key: "node.key".into(),
            roster: "../roster.toml".into(),
            data_dir: "data".into(),
            api: Some(default_api_address(&address)),
            ..Settings::default()
        };
        let (identity, standing) = (Identity::from_secret(rand::random()), Standing::Public);
        Self { identity, address, standing, producer, stake: 1, salt: Member::NO_SALT, settings }
    }
}

impl Layout {
    /// One node for each address, of which the first `producers` produce.
    pub fn new(
        addresses: impl IntoIterator<Item = impl Into<MemberAddress>>,
        producers: usize,
    ) -> Self {
        let plan = |(index, address)| NodePlan::new(address, index < producers);
        Self {
            network: format!("rhizome-{:08x}", rand::random::<u32>()),
            mtu: Roster::DEFAULT_MTU,
            max_block_size: Roster::DEFAULT_MAX_BLOCK_SIZE,
            schedule: Schedule::Any,
            horizon: Roster::DEFAULT_HORIZON,
            clock: None,
            positions: None,
            finality: Finality::default(),
            nodes: addresses.into_iter().enumerate().map(plan).collect(),
        }
    }

    /// Pins `upstream` at its address in `node`'s settings. `upstream` pins `node` in turn, and waits to
    /// be dialled.
    pub fn pin(&mut self, node: usize, upstream: usize) {
        let NodePlan { identity, address, .. } = &self.nodes[upstream];
        let up = Pin::of(identity, address.clone());
        let down = Pin::of(&self.nodes[node].identity, MemberAddress::default());
        self.nodes[node].settings.pins.push(up);
        self.nodes[upstream].settings.pins.push(down);
    }

    /// The roster that this layout describes.
    pub fn roster(&self) -> Result<Roster, RosterError> {
        let member = |node: &NodePlan| {
            let is_public = node.standing == Standing::Public;
            let address = if is_public { node.address.clone() } else { MemberAddress::default() };
            let entry = if node.producer {
                Member::producer(&node.identity, address, self.mtu)?
            } else {
                Member::relay(&node.identity, address)
            };
            Ok::<_, RosterError>(Member { stake: node.stake, salt: node.salt, ..entry })
        };
        let members = self.nodes.iter().filter(|node| node.standing != Standing::Follower);
        let members = members.map(member).collect::<Result<_, _>>()?;
        let roster =
            Roster::new(&self.network, self.mtu, self.max_block_size, self.schedule, members)?;
        let roster = self
            .positions
            .into_iter()
            .fold(roster.with_finality(self.finality), Roster::with_positions);
        Ok(self.clock.into_iter().fold(roster.with_horizon(self.horizon), Roster::with_clock))
    }

    /// Writes `dir/roster.toml` and, for each node, `dir/node-I/rhizome.toml` with its key.
    /// It never overwrites a file.
    pub fn write(&self, dir: &Path) -> Result<Vec<LaidOutNode>, LayoutError> {
        create(&dir.join("roster.toml"), &self.roster()?.to_toml(), 0o644)?;
        let mut laid_out = Vec::new();
        for (index, NodePlan { identity, address, settings, .. }) in self.nodes.iter().enumerate() {
            let home = dir.join(format!("node-{index}"));
            let config = home.join("rhizome.toml");
            let text = toml::to_string(settings)
                .map_err(|error| LayoutError::Write(config.clone(), io::Error::other(error)))?;
            write_key_file(&home.join(&settings.key), identity)?;
            create(&config, &text, 0o644)?;
            laid_out.push(LaidOutNode {
                config,
                data_dir: home.join(&settings.data_dir),
                api: settings.api.unwrap_or(default_api_address(address)),
                key: identity.key(),
            });
        }
        Ok(laid_out)
    }
}

/// Writes a key file that only its owner can read. It never overwrites one.
pub fn write_key_file(path: &Path, identity: &Identity) -> Result<(), LayoutError> {
    create(path, &identity.to_toml(), 0o600)
}

fn create(path: &Path, text: &str, mode: u32) -> Result<(), LayoutError> {
    let write = || {
        let path = std::path::absolute(path)?;
        let parents = || path.ancestors().skip(1);
        let missing = parents().take_while(|dir| !dir.exists()).count();
        fs::create_dir_all(path.parent().unwrap_or(&path))?;
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        // Otherwise a loss of power could take a key whose entry is already in others' rosters.
        parents().take(missing + 1).try_for_each(|dir| File::open(dir)?.sync_all())
    };
    write().map_err(|error| LayoutError::Write(path.into(), error))
}
