//! The terms that plans and records share.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) const MAX_LOSS: f64 = 0.3 + 1e-9;
pub(crate) const MAX_BURST_MS: f64 = 150.0;

/// Whether links with this mean loss and these bursts are inside the envelope.
pub(crate) fn links_in_envelope(loss: f64, burst_ms: f64) -> bool {
    loss <= MAX_LOSS && burst_ms <= MAX_BURST_MS
}

/// A node's position in the roster. Producers come first.
pub type NodeId = u32;

/// A node's rate caps, counted in IP bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    /// Outwards.
    pub uplink_mbit: u32,
    /// Inwards.
    pub downlink_mbit: u32,
}

/// How a node behaves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// An ordinary node, to which the promises are made.
    #[default]
    Honest,
    /// A lab peer that follows the protocol and testifies to the pieces that it gets. It has no
    /// clients.
    Observer,
    /// A lab peer that misbehaves, and testifies to what it sends and gets.
    Hostile {
        /// The behaviour's name: see [`Kind`](crate::hostile::Kind).
        kind: String,
        /// The node that it tries to sit next to.
        target: Option<NodeId>,
    },
}

impl Role {
    /// What a scenario calls a group whose members are dealt all kinds in turn.
    pub const MIXED: &str = "mixed";

    /// Whether the node misbehaves.
    pub fn is_hostile(&self) -> bool {
        matches!(self, Self::Hostile { .. })
    }
}

/// One block to publish.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockPlan {
    /// When its client begins to publish it.
    pub at: Duration,
    /// Its height.
    pub height: u64,
    /// Its length in bytes.
    pub size: usize,
    /// The node that signs it.
    pub producer: NodeId,
}

impl BlockPlan {
    /// The parts in which a client streams the block, each with its time from the start of the call.
    pub fn parts(&self, build: Duration) -> impl Iterator<Item = (Duration, Range<usize>)> + use<> {
        const PART: usize = 64 << 10;
        let size = self.size;
        (0..size).step_by(PART).map(move |start| {
            let end = size.min(start + PART);
            (build.mul_f64(end as f64 / size as f64), start..end)
        })
    }

    /// Its incompressible content.
    pub fn bytes(&self, seed: u64) -> Vec<u8> {
        let mut bytes = vec![0; self.size];
        let mut hasher = blake3::Hasher::new_derive_key("rhizome lab block");
        hasher
            .update(&seed.to_le_bytes())
            .update(&self.height.to_le_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        bytes
    }
}

/// How a process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Ending {
    /// It is asked to stop.
    Clean,
    /// It is killed; what it wrote survives.
    Kill,
    /// It is killed, and what it had not synced may be lost.
    PowerLoss,
}

/// The disk that a node starts with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disk {
    /// As it left it.
    #[default]
    Intact,
    /// An earlier copy.
    Old,
    /// Nothing but its key and configuration.
    Empty,
    /// The delivery log is intact, but some stored blocks have changed bytes.
    Damaged,
}

impl Disk {
    /// Whether the node cannot be expected to remember what it did before.
    pub fn forgets(self) -> bool {
        matches!(self, Self::Old | Self::Empty)
    }
}

/// How a flow sets its rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FlowKind {
    /// So many Mbit/s, whatever is lost.
    Mbit(u32),
    /// A hundred small packets a second.
    Ping,
    /// TCP Cubic (RFC 9438), which slows down for every loss.
    Cubic,
    /// TCP BBR, version 1, which follows its delivery rate and ignores loss.
    Bbr,
}
