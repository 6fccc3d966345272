//! What a mesh is told when it starts.

use std::sync::Arc;

use rhizome_link::PeerId;
use serde::{Deserialize, Serialize};

use crate::identity::Identity;
use crate::overlay::OverlayTuning;
use crate::roster::Roster;

/// The most blocks that are kept above the position, besides one of each producer.
pub(crate) const EARLY_BLOCKS: usize = 64;
/// The most blocks that are kept below the newest [`Config::retain_blocks`], while those are still
/// spreading.
pub(crate) const SPREADING_BLOCKS: usize = 32;

/// A node's settings.
#[derive(Clone, Debug)]
pub struct Config {
    /// Its keys.
    pub identity: Identity,
    /// Everyone in the network, this node included.
    pub roster: Arc<Roster>,
    /// A ceiling on the rate at which it sends. Below that it finds the rate itself.
    pub uplink_mbit: Option<u32>,
    /// A ceiling on the rate at which it lets its neighbours send to it, together.
    pub downlink_mbit: Option<u32>,
    /// How many of the newest blocks it keeps, and fetches if it missed them.
    pub retain_blocks: usize,
    /// How many neighbours must have told it their heights before it signs or calls itself ready.
    pub publish_quorum: usize,
    /// How many other nodes must have stored a block before it is [confirmed](crate::Mesh::confirm).
    pub publish_copies: usize,
    /// Numbers that only the lab has reason to change.
    pub tuning: Tuning,
}

/// Why a mesh cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// The node is not a member.
    #[error("this node's key is not in the roster")]
    NotInRoster,
    /// A setting that must be positive is not.
    #[error("{0} must be at least 1")]
    Zero(&'static str),
}

/// What the lab varies, to tune a mechanism or to show what it is worth. Times are in milliseconds.
/// Every other number is a constant of the component that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How neighbours are chosen.
    pub overlay: OverlayTuning,
    /// Whether blocks are pushed down trees at all. If not, everything is pulled.
    pub push: bool,
    /// For how many of the next producers trees are kept ready.
    pub warm_producers: usize,
    /// What a relay adds to a route, beyond the link's delay.
    pub hop_ms: f32,
    /// Whether a relay recodes before it has decoded.
    pub recode_early: bool,
    /// Whether a burst that falls short is reported and repaired at once.
    pub fast_repair: bool,
    /// How often neighbours get feedback while a block is live.
    pub feedback_ms: f32,
    /// The most that a generation may be late before it is requested elsewhere, however slow the links.
    pub patience_ms: f32,
    /// The most unverified pieces of one sender in a batch. It cannot be raised above 20.
    pub verify_batch: usize,
    /// Parity generations for each source generation, if that is not to follow the loss.
    pub parity_share: Option<f32>,
    /// Whether the producer makes up for stripes that fail with more parity in the others.
    pub on_demand_parity: bool,
}

impl Default for Tuning {
    fn default() -> Self {
        Tuning {
            overlay: OverlayTuning::default(),
            push: true,
            warm_producers: 5,
            hop_ms: 9.0,
            recode_early: true,
            fast_repair: true,
            feedback_ms: 17.0,
            patience_ms: 260.0,
            verify_batch: 20,
            parity_share: None,
            on_demand_parity: true,
        }
    }
}

impl Config {
    /// The most blocks that a node keeps, unless its host is behind the mesh.
    pub fn most_blocks_kept(&self) -> usize {
        let early = self.roster.reach().min((EARLY_BLOCKS + self.roster.producers().len()) as u64);
        let has_several = self.roster.producers().len() > 1;
        self.retain_blocks + if has_several { SPREADING_BLOCKS + early as usize } else { 0 }
    }

    /// [`publish_quorum`](Self::publish_quorum), or as many as the roster allows.
    pub(crate) fn quorum(&self) -> usize {
        self.publish_quorum.min(self.roster.len() - 1)
    }

    /// [`publish_copies`](Self::publish_copies), or as many as the roster allows.
    pub(crate) fn copies(&self) -> usize {
        self.publish_copies.min(self.roster.len() - 1)
    }

    pub(crate) fn is_sole_producer(&self) -> bool {
        matches!(*self.roster.producers(), [only] if self.roster.member(only).key == self.identity.key())
    }

    /// Checks the settings, and finds this node in the roster.
    pub(crate) fn validate(&self) -> Result<PeerId, ConfigError> {
        let me = self.roster.find(&self.identity.key()).ok_or(ConfigError::NotInRoster)?;
        for (name, value) in [
            ("uplink_mbit", self.uplink_mbit.unwrap_or(1) as usize),
            ("downlink_mbit", self.downlink_mbit.unwrap_or(1) as usize),
            ("retain_blocks", self.retain_blocks),
        ] {
            if value == 0 {
                return Err(ConfigError::Zero(name));
            }
        }
        Ok(me)
    }
}
