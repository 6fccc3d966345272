//! What a mesh is told when it starts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::PeerId;
use rhizome_multicast::settings::{Settings, Tuning};
use rhizome_overlay::{
    FinalityError, Identity, MAX_NEIGHBOURS, MemberAddress, NoSchedule, Openness, Pin, PublicKey,
    Roster, Standing, SuccessionError,
};
use rhizome_wire::names::Height;

/// A node is ready once it has this many of the newest blocks.
pub const READY_WINDOW: usize = 64;
/// The places that only blocks above the position may take.
pub const EARLY_BLOCKS: usize = 64;
/// The most blocks that are kept below the newest [`Config::retain_blocks`], while those are still
/// spreading, or a node that is catching up has yet to get them.
pub const SPREADING_BLOCKS: usize = 32;
/// A window of fewer blocks is chosen to save disk, and not to serve catch-up.
pub const SMALL_WINDOW: usize = 64;
/// No block is kept for its youth once the node has so many. That bounds memory, however small the blocks are.
pub const MOST_YOUNG_BLOCKS: usize = 8192;
/// Young blocks get the bytes of a window of blocks that are this large. So no load takes more disk by its young blocks
/// than the target load takes without them.
const TARGET_BLOCK_SIZE: usize = 8 << 20;
/// How many blocks may stay beyond a longer window. Two places are left free, so that the next blocks need not wait
/// until the oldest is removed.
pub const SPARE_FILES: usize = SPREADING_BLOCKS - 2;
/// The inodes that young blocks leave free, for the files that are being written or removed.
pub const FILES_LEFT_FREE: u64 = 1024;
/// The most that a block's records and its file's last page take of a disk.
pub const BYTES_BESIDE_A_BLOCK: u64 = 16 << 10;
/// The places for blocks that came by hash. The only block of a height that has a header takes none.
pub const RIVAL_PLACES: usize = 32;

/// The default of [`Config::retain_seconds`]: an absence of a minute, and the minute that catching up may take.
pub fn default_retain_seconds(retain_blocks: usize) -> u32 {
    if retain_blocks < SMALL_WINDOW { 0 } else { 120 }
}

/// The most that a block of this length and its manifests take of a disk.
pub fn bytes_with_manifests(block_len: usize) -> u64 {
    block_len as u64 / 16 * 17
}

/// The bytes of young blocks and a window together, if those of the window count as at most so `large`.
pub fn young_bytes(retain_blocks: usize, large: usize) -> u64 {
    (retain_blocks + SPARE_FILES) as u64 * large.min(TARGET_BLOCK_SIZE) as u64
}

/// The bytes that young blocks leave free on a disk, for the blocks that are being written and for other programs.
pub fn bytes_left_free(max_block_size: usize) -> u64 {
    (4 * max_block_size as u64).max(256 << 20)
}

/// How many blocks that are not entered each producer may have, whatever the others do. The shares make
/// two windows and the early places, so that one window counts before they are used up.
pub fn share(retain: usize, producers: usize) -> usize {
    ((2 * retain + EARLY_BLOCKS) / producers).max(1)
}

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's keys.
    pub identity: Identity,
    /// The members of the network. A node that is not among them is a follower.
    pub roster: Arc<Roster>,
    /// The peers that this node keeps a link with, whatever else happens. Each takes one of the 12 slots.
    pub pins: Vec<Pin>,
    /// Whether it follows the network as a stranger, and how many strangers it serves. Each takes one of the slots too.
    pub openness: Openness,
    /// Where other members reach this one, if not where the roster says. A node that is no public member keeps it to itself.
    pub advertise: Option<MemberAddress>,
    /// A ceiling on the rate at which it sends. Below that it finds the rate itself.
    pub uplink_mbit: Option<u32>,
    /// A ceiling on the rate at which it lets its neighbours send to it, together.
    pub downlink_mbit: Option<u32>,
    /// How many of the newest blocks it keeps, and fetches if it missed them.
    pub retain_blocks: usize,
    /// It keeps and fetches older blocks too until they are this old, within [a number](Self::most_young_blocks) and
    /// [their bytes](Self::most_young_bytes). By default 120, or 0 if `retain_blocks` is under 64.
    pub retain_seconds: Option<u32>,
    /// How many neighbours must have told it their heights before it is synced.
    /// By default three, or half of fewer sources, under the roster and the pins in force.
    pub publish_quorum: Option<usize>,
    /// How many neighbours should hold one of this node's blocks before a later one pushes it out of the
    /// window.
    pub publish_copies: usize,
    /// Numbers that only the lab has reason to change.
    pub tuning: Tuning,
}

/// Why a mesh cannot start, or change its roster or pins.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// The node is not a member, and follows nobody.
    #[error("the key {0} is not in the roster; a follower needs a `[[pin]]`, or `bootstrap`")]
    NotInRoster(PublicKey),
    /// The node is a hidden member with no sentry.
    #[error("the roster has no address for this node, so it needs a `[[pin]]` of another member")]
    NoSentry,
    /// There are more pins than slots.
    #[error("there are {0} pins, but a node has only {MAX_NEIGHBOURS} neighbours")]
    TooManyPins(usize),
    /// A pin cannot be used.
    #[error("the pin of {0} is this node itself, or is there twice")]
    Pin(PublicKey),
    /// The node cannot serve so many strangers.
    #[error(
        "`open_followers` is {wanted}, but this node can serve {most}: a member with an address has room for 4 and an open follower for 7, within the slots that pins leave; those relay to any number more"
    )]
    OpenFollowers {
        /// The setting.
        wanted: usize,
        /// What the node has room for.
        most: usize,
    },
    /// The public members cannot show an open follower that it is up to date.
    #[error("open followers need a roster in which at least two members have an address")]
    TooFewPublic,
    /// A setting that must be positive is not.
    #[error("{0} must be at least 1")]
    Zero(&'static str),
    /// The roster does not say which producer may sign a height.
    #[error(transparent)]
    NoSchedule(#[from] NoSchedule),
    /// The roster's other settings do not suit its `finality`.
    #[error(transparent)]
    Finality(#[from] FinalityError),
    /// A new roster cannot follow the one in force.
    #[error(transparent)]
    Succession(#[from] SuccessionError),
}

impl Config {
    /// The part that the multicast goes by.
    pub(crate) fn settings(&self) -> Settings {
        Settings {
            identity: self.identity.clone(),
            roster: Arc::clone(&self.roster),
            pins: self.pins.clone(),
            openness: self.openness.clone(),
            uplink_mbit: self.uplink_mbit,
            downlink_mbit: self.downlink_mbit,
            tuning: self.tuning,
            has_only_followers: self.possible_sources() == 0,
        }
    }

    /// [`retain_seconds`](Self::retain_seconds), or its default.
    pub fn retain_for(&self) -> Duration {
        let default = default_retain_seconds(self.retain_blocks);
        Duration::from_secs(self.retain_seconds.unwrap_or(default).into())
    }

    /// The most blocks that are kept for their youth.
    pub fn most_young_blocks(&self) -> usize {
        if self.retain_for().is_zero() { 0 } else { MOST_YOUNG_BLOCKS }
    }

    /// The most bytes of those blocks and the window together on a disk, with their manifests. In memory they are also
    /// within those of a window of the largest blocks.
    pub fn most_young_bytes(&self) -> u64 {
        let of_largest =
            self.most_young_blocks() as u64 * bytes_with_manifests(self.roster.max_block_size());
        of_largest.min(young_bytes(self.retain_blocks, usize::MAX))
    }

    /// By how much those bytes exceed a window of the largest blocks.
    pub fn young_bytes_beyond_window(&self) -> u64 {
        let window =
            (self.retain_blocks + SPARE_FILES) as u64 * self.roster.max_block_size() as u64;
        self.most_young_bytes().saturating_sub(window)
    }

    /// The disk that young blocks need beyond the [usual blocks](Self::usual_blocks_kept), and how much of that they leave free.
    pub fn disk_for_young_blocks(&self) -> (u64, u64) {
        if self.retain_for().is_zero() {
            return (0, 0);
        }
        let beside = MOST_YOUNG_BLOCKS as u64 * BYTES_BESIDE_A_BLOCK;
        let free = bytes_left_free(self.roster.max_block_size());
        (self.young_bytes_beyond_window() + beside + free, free)
    }

    /// The most blocks of the largest size that a node keeps while its host keeps up with the chain.
    pub fn usual_blocks_kept(&self) -> usize {
        self.retain_blocks + SPREADING_BLOCKS
    }

    /// Beyond this many blocks and the young ones, a block waits for the prunings that are under way.
    /// Several producers' blocks come early too.
    pub fn places_for_files(&self) -> usize {
        self.usual_blocks_kept() + if self.roster.producers().len() > 1 { EARLY_BLOCKS } else { 0 }
    }

    /// The most blocks that the mesh has a node keep. Under any roster a host can give
    /// positions and then fall behind, and any public member may become a witness.
    pub fn most_blocks_kept(&self) -> usize {
        let producers = self.roster.producers().len();
        let shares = producers * share(self.retain_blocks, producers);
        let unentered = self.retain_blocks + EARLY_BLOCKS + shares;
        let is_public = self.roster.standing_of(&self.identity.key()) == Standing::Public;
        let inherited = if is_public { 2 * self.retain_blocks + EARLY_BLOCKS } else { 0 };
        let witnessed = self.retain_blocks + EARLY_BLOCKS;
        self.usual_blocks_kept() + unentered + witnessed + inherited + self.most_rivals()
    }

    /// The most blocks that are kept because they came by hash, with or without a place.
    pub fn most_rivals(&self) -> usize {
        RIVAL_PLACES + self.usual_blocks_kept()
    }

    /// The room beside a producer's window for its blocks that were never confirmed. All that it can accept during one
    /// partition fit.
    pub fn room_to_abandon(&self) -> usize {
        self.usual_blocks_kept() * self.roster.max_block_size()
    }

    /// The most that those take of the disk. Once they fill their room, a window of accepted blocks may still follow.
    pub fn most_bytes_abandoned(&self) -> usize {
        // A block's file has its manifests too.
        2 * self.room_to_abandon() / 16 * 17
    }

    /// How many nodes this node could ever take a block from.
    pub fn possible_sources(&self) -> usize {
        let pinned = self.pins.iter().map(|pin| self.roster.standing_of(&pin.key));
        match self.roster.standing_of(&self.identity.key()) {
            Standing::Public => {
                self.roster.public_len() - 1
                    + pinned.filter(|&standing| standing == Standing::Hidden).count()
            }
            // Under an old roster, sentries that have joined since look like followers. The node is not alone for that.
            Standing::Hidden => {
                pinned.filter(|&standing| standing != Standing::Follower).count().max(1)
            }
            // One parent must do, since the witnesses' word does not depend on how many pass it on.
            Standing::Follower if self.is_open_follower() => self.pins.len().max(1),
            Standing::Follower => self.pins.len(),
        }
    }

    /// Whether this node is in no roster, and finds its neighbours by itself.
    pub fn is_open_follower(&self) -> bool {
        self.openness.bootstrap.is_some()
            && self.openness.seeks(self.roster.standing_of(&self.identity.key()))
    }

    /// Whether this node can do as its [`openness`](Self::openness) says. A running node whose roster changes does what
    /// it can.
    pub fn check_openness(&self) -> Result<(), ConfigError> {
        let standing = self.roster.standing_of(&self.identity.key());
        let most = self.openness.most_guests(standing, self.pins.len());
        match self.openness.followers.unwrap_or(0) {
            wanted if wanted > most => Err(ConfigError::OpenFollowers { wanted, most }),
            wanted if (wanted > 0 || self.is_open_follower()) && !self.roster.can_attest() => {
                Err(ConfigError::TooFewPublic)
            }
            _ => Ok(()),
        }
    }

    /// Where to dial a peer: its pin's address, or else the roster's. This node itself is where it advertises.
    pub fn address(&self, peer: PeerId) -> &MemberAddress {
        let member = self.roster.member(peer);
        if let Some(own) = self.advertise.as_ref().filter(|_| member.key == self.identity.key()) {
            return own;
        }
        let pin = self.pins.iter().find(|pin| pin.key == member.key && !pin.address.is_none());
        pin.map_or(&member.address, |pin| &pin.address)
    }

    /// The peers whose addresses this node may need: its pins, and if it is public or an open follower the members.
    pub fn contacts(&self) -> impl Iterator<Item = (PeerId, &MemberAddress)> {
        let is_public = self.roster.standing_of(&self.identity.key()) == Standing::Public
            || self.is_open_follower();
        let pinned = self.pins.iter().filter_map(|pin| self.roster.id(&pin.key));
        let peers: BTreeSet<_> = self.roster.ids().filter(|_| is_public).chain(pinned).collect();
        peers.into_iter().map(|peer| (peer, self.address(peer)))
    }

    /// [`publish_quorum`](Self::publish_quorum) or its default, and no more than there can be.
    pub fn quorum(&self) -> usize {
        let sources = self.possible_sources();
        self.publish_quorum.unwrap_or(sources.div_ceil(2).min(3)).min(sources)
    }

    /// [`publish_copies`](Self::publish_copies), or as many as there can be.
    pub fn copies(&self) -> usize {
        self.publish_copies.min(self.possible_sources())
    }

    /// Whether the roster has no other producer than this node.
    pub fn is_sole_producer(&self) -> bool {
        matches!(*self.roster.producers(), [only] if self.roster.member(only).key == self.identity.key())
    }

    /// These settings with other members and pins.
    pub fn succeeded_by(&self, next: &Roster, pins: Vec<Pin>) -> Result<Config, ConfigError> {
        let roster = Arc::new(self.roster.succeeded_by(next)?);
        let mut config = Config { roster, pins, ..self.clone() };
        config.validate()?;
        Ok(config)
    }

    /// Does the slow part of taking these settings' roster at about this height, for [`Mesh::succeed`](crate::Mesh::succeed).
    pub fn prepared(self, height: Height) -> Config {
        let Some(me) = self.roster.id(&self.identity.key()) else { return self };
        Config { roster: Arc::unwrap_or_clone(self.roster).drawn_for(me, height.0), ..self }
    }

    /// Checks the settings, and has the roster give an id to each follower among this node and its
    /// pins. Returns this node's.
    pub fn validate(&mut self) -> Result<PeerId, ConfigError> {
        self.roster.check_schedule()?;
        self.roster.check_finality()?;
        let own = self.identity.key();
        let mut keys = BTreeMap::from([(own, self.identity.link_key())]);
        for &Pin { key, link_key, .. } in &self.pins {
            if keys.insert(key, link_key).is_some() {
                return Err(ConfigError::Pin(key));
            }
        }
        match self.roster.standing_of(&own) {
            _ if self.pins.len() > MAX_NEIGHBOURS => {
                return Err(ConfigError::TooManyPins(self.pins.len()));
            }
            Standing::Hidden if self.pins.is_empty() => return Err(ConfigError::NoSentry),
            Standing::Follower if self.pins.is_empty() && !self.is_open_follower() => {
                return Err(ConfigError::NotInRoster(own));
            }
            _ => {}
        }
        for (name, value) in [
            ("uplink_mbit", self.uplink_mbit.unwrap_or(1) as usize),
            ("downlink_mbit", self.downlink_mbit.unwrap_or(1) as usize),
            ("retain_blocks", self.retain_blocks),
        ] {
            if value == 0 {
                return Err(ConfigError::Zero(name));
            }
        }
        let known = |key| self.roster.id(key).map(|id| self.roster.member(id).link_key);
        if keys.iter().any(|(key, &link_key)| known(key) != Some(link_key)) {
            self.roster = Arc::new(Roster::clone(&self.roster).with_followers(keys));
        }
        self.roster.id(&own).ok_or(ConfigError::NotInRoster(own))
    }
}
