//! What a transport needs to start.

use std::net::{Ipv6Addr, SocketAddr};
use std::num::NonZero;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use rhizome_mesh::{
    Identity, Judge, Member, MemberAddress, Openness, Pin, Roster, Tuning, may_advertise,
};
use rhizome_net::is_own;

use crate::{Archive, ConfigError, Signer, cut_offs};

/// The port of a node that has no address in the roster.
pub const DEFAULT_PORT: u16 = 7400;
/// A [`Memory`](crate::Memory) holds this many whole blocks.
pub(crate) const DEFAULT_RETAIN_BLOCKS: usize = 32;
/// One more than the loss of the producer's disk needs, against a liar or another lost disk.
const DEFAULT_PUBLISH_COPIES: usize = 2;

/// A [`Transport`](crate::Transport)'s settings.
pub struct TransportConfig {
    /// This member's keys.
    pub identity: Identity,
    /// The network. A node that is not in it is a follower.
    pub roster: Arc<Roster>,
    // Pins give followers and hidden members their links: behind a firewall and without pins, five of ten members among
    // 1,000 got no block. There are none by default because both operators must agree on each. Set them for sentries
    // and followers. See journal/pins.md.
    /// The peers that the node keeps a link with, whatever else happens. They are the only
    /// neighbours of a follower, or of a member that has no address in the roster.
    pub pins: Vec<Pin>,
    // This lets anybody follow the chain with no operator's consent. It is off because each stranger takes a slot and a
    // share of the uplink. Turn it on at members that are to serve the public. See journal/open-followers.md.
    /// Whether the node follows the network as a stranger, and how many strangers it serves.
    pub openness: Openness,
    /// The UDP address to bind, if not `advertise` or that of the roster.
    pub listen: Option<SocketAddr>,
    /// Where other members reach this one, if it has moved from the address in the roster. They use the address once
    /// it has answered them. Only a public member may have one.
    pub advertise: Option<MemberAddress>,
    /// Whether the kernel and the network card may segment and join runs of datagrams, which saves CPU. A link whose
    /// segmented sends are lost does without by itself.
    pub offload: bool,
    // The two ceilings leave the rest of a shared line to others. They are off because a node measures its rates
    // itself. Set them where the line is shared or metered. What other traffic gains was not measured; true ceilings
    // changed the p99 by -14 ± 5 ms at the target's links (simulated, 100 nodes). See journal/measured-limits.md.
    /// A ceiling on the rate at which it sends, in Mbit/s of IP packets. It measures what its line can
    /// carry, so this is needed only to leave some of the line to others.
    pub uplink_mbit: Option<u32>,
    /// The same for the rate at which it lets its neighbours send to it.
    pub downlink_mbit: Option<u32>,
    /// How many of the highest blocks the host keeps, and are fetched unasked if they were missed.
    pub retain_blocks: usize,
    /// Older blocks are kept and fetched too until they are this old, within the bytes of `retain_blocks` + 30
    /// blocks of 8 MiB, or in memory of the largest size if that is less. By default 120, or 0 if `retain_blocks` is under 64.
    pub retain_seconds: Option<u32>,
    /// How many neighbours must have listed their heights before it is ready. By default three, or
    /// half of those that it can have. It never waits for more than it can have.
    pub publish_quorum: Option<usize>,
    /// How many neighbours should hold a block of its own before a later one pushes it out.
    pub publish_copies: usize,
    /// Threads for verifying, decoding and committing. By default one fewer than the cores, from two to six.
    pub workers: Option<usize>,
    // A judge keeps a producer from taking heights that it does not lead, as one validator did under random leaders. It
    // is off because only the host knows the leaders. Set it when the roster's schedule cannot name them. The gain is a
    // stall avoided, and was not measured as a time. See journal/embedding.md.
    /// Decides which headers' blocks are carried. Without one, all that the roster allows are.
    pub judge: Option<Arc<dyn Judge>>,
    // An archive lets a validator catch up after it has been away for longer than the window; without one, 30 s away
    // was fatal to the simplex example. It is off because the store is the program's. Set it under any consensus that
    // needs old blocks. Its gain was not measured as a time. See journal/embedding.md.
    /// Where a [`Memory`](crate::Memory) looks for older blocks, when any node asks for one by hash.
    pub archive: Option<Arc<dyn Archive>>,
    // A signer keeps the key that can be slashed out of the process that faces the network. It is off because it is a
    // second process to keep running, and adds a sync to each block. Set it for a validator with stake to lose. See
    // journal/signer.md, which has the cost.
    /// Signs the blocks for which this member's entry has [`signers`](Member::signers).
    pub signer: Option<Arc<dyn Signer>>,
    /// Where a [`Memory`](crate::Memory) keeps its cut-offs, so that a restart does not lift them. It
    /// is written only when they change. By default it is named after the network and the key, in
    /// `rhizome/` under `$STATE_DIRECTORY`, `$XDG_STATE_HOME` or `~/.local/state`.
    ///
    /// A producer also syncs what it signs to a file of this name with `.signed` added. Delete that one to begin a chain anew.
    pub cut_off_file: PathBuf,
    // Saved traces explain a late block after a restart. This is off because it takes up to 32 MiB of a disk that the
    // program must choose. Set it in production. The gain was not measured, and the setting has no journal entry;
    // journal/explain.md is about the recorder, which runs either way.
    /// Where the [trace](crate::Transport::trace) is saved after a late block, in at most 8 files of 4 MiB.
    pub trace_dir: Option<PathBuf>,
    /// What only the lab has reason to change.
    #[doc(hidden)]
    pub tuning: Tuning,
}

impl TransportConfig {
    /// The defaults for one member of a network.
    pub fn new(identity: Identity, roster: impl Into<Arc<Roster>>) -> Self {
        let roster = roster.into();
        Self {
            cut_off_file: cut_offs::default_file(identity.key(), &roster),
            identity,
            roster,
            pins: Vec::new(),
            openness: Openness::default(),
            listen: None,
            advertise: None,
            offload: true,
            uplink_mbit: None,
            downlink_mbit: None,
            retain_blocks: DEFAULT_RETAIN_BLOCKS,
            retain_seconds: None,
            publish_quorum: None,
            publish_copies: DEFAULT_PUBLISH_COPIES,
            workers: None,
            judge: None,
            archive: None,
            signer: None,
            trace_dir: None,
            tuning: Tuning::default(),
        }
    }

    /// Whether a transport could start with these settings.
    pub fn check(&self) -> Result<(), ConfigError> {
        let entry = own_entry(&self.identity, &self.roster)?;
        if let Some(advertise) = &self.advertise {
            let listed = entry.map(|member| &member.address).filter(|address| !address.is_none());
            let listed = listed.ok_or(ConfigError::AdvertisedButNotPublic)?;
            if let Some(bad) = advertise.literal().iter().find(|&to| !may_advertise(listed, to)) {
                return Err(ConfigError::Advertised(bad));
            }
        }
        for (name, value, allowed) in [
            ("uplink_mbit", self.uplink_mbit.unwrap_or(1) as usize, 1..=100_000),
            ("downlink_mbit", self.downlink_mbit.unwrap_or(1) as usize, 1..=100_000),
            ("retain_blocks", self.retain_blocks, 1..=4096),
            ("retain_seconds", self.retain_seconds.unwrap_or(0) as usize, 0..=86_400),
            ("publish_quorum", self.publish_quorum.unwrap_or(0), 0..=8),
            ("publish_copies", self.publish_copies, 0..=8),
            ("workers", self.worker_count(), 1..=64),
        ] {
            if !allowed.contains(&value) {
                return Err(ConfigError::OutOfRange { name, value, allowed });
            }
        }
        self.for_mesh().validate()?;
        Ok(self.for_mesh().check_openness()?)
    }

    /// What the protocol's state machine is told of these settings.
    pub fn for_mesh(&self) -> rhizome_mesh::Config {
        rhizome_mesh::Config {
            identity: self.identity.clone(),
            roster: Arc::clone(&self.roster),
            pins: self.pins.clone(),
            openness: self.openness.clone(),
            advertise: self.advertise.clone(),
            uplink_mbit: self.uplink_mbit,
            downlink_mbit: self.downlink_mbit,
            retain_blocks: self.retain_blocks,
            retain_seconds: self.retain_seconds,
            publish_quorum: self.publish_quorum,
            publish_copies: self.publish_copies,
            tuning: self.tuning,
        }
    }

    /// [`listen`](Self::listen), or its default.
    pub fn listen_address(&self) -> SocketAddr {
        let listed = self.member().map(|member| member.address.clone());
        let own = self.advertise.clone().or(listed).unwrap_or_default();
        self.listen.unwrap_or_else(|| default_listen_address(&own, &self.roster))
    }

    /// [`workers`](Self::workers), or its default.
    pub fn worker_count(&self) -> usize {
        self.workers.unwrap_or_else(|| (cores() - 1).clamp(2, 6))
    }

    fn member(&self) -> Option<&Member> {
        self.roster.find(&self.identity.key()).map(|id| self.roster.member(id))
    }
}

/// How many cores the process may use.
pub(crate) fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// Whether workers have enough cores to take all jobs, which are two thirds of a relay's work.
pub(crate) fn has_spare_cores() -> bool {
    cores() >= 3
}

/// The roster's entry for this node, if it has one. It is an error if the node cannot live up to it.
pub fn own_entry<'a>(
    identity: &Identity,
    roster: &'a Roster,
) -> Result<Option<&'a Member>, ConfigError> {
    let Some(member) = roster.find(&identity.key()).map(|id| roster.member(id)) else {
        return Ok(None);
    };
    if member.link_key != identity.link_key() {
        return Err(ConfigError::WrongLinkKey(identity.link_key().into()));
    }
    // With the generators of another key, every piece that it sent would fail its check.
    if member.producer
        && !Member::producer(identity, member.address.clone(), roster.mtu())
            .is_ok_and(|own| own.generators.starts_with(&member.generators))
    {
        return Err(ConfigError::WrongGenerators);
    }
    Ok(Some(member))
}

/// The node's own address where that is sure to reach everyone, or where another member on this host has
/// the same port number. Otherwise all of the host's addresses.
fn default_listen_address(own: &MemberAddress, roster: &Roster) -> SocketAddr {
    let reaches_all = |listen: &SocketAddr| {
        let same_version = |address: SocketAddr| address.is_ipv4() == listen.is_ipv4();
        let mut addresses = roster.ids().map(|id| &roster.member(id).address);
        addresses.all(|address| address.is_none() || address.literal().iter().any(same_version))
    };
    own.single()
        .filter(|listen| reaches_all(listen) || shares_port(*listen, roster))
        .unwrap_or((Ipv6Addr::UNSPECIFIED, own.port().unwrap_or(DEFAULT_PORT)).into())
}

/// Whether this address is the host's, and a member has the same port on another of them.
fn shares_port(own: SocketAddr, roster: &Roster) -> bool {
    // Every host has these, so one entry could claim to be beside every node.
    let is_everywhere =
        |other: &SocketAddr| other.ip().to_canonical().is_loopback() && !own.ip().is_loopback();
    let addresses = roster.ids().filter_map(|id| roster.member(id).address.single());
    let mut others = addresses.filter(|other| {
        other.port() == own.port() && other.ip().to_canonical() != own.ip() && !is_everywhere(other)
    });
    is_own(own) && others.any(is_own)
}
