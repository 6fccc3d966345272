//! A neighbour, as an operator sees it.

use std::net::SocketAddr;

use rhizome_overlay::Standing;
use serde::{Deserialize, Serialize};

pub fn in_mbit(bits_per_s: u64) -> f32 {
    (bits_per_s / 100_000) as f32 / 10.0
}

/// One neighbour.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The neighbour's Ed25519 key, in hex. A stranger has shown only its link key, which stands here.
    pub key: String,
    /// The neighbour's name in the roster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<rhizome_overlay::MemberName>,
    /// The neighbour's standing in the roster.
    pub standing: Standing,
    /// Whether this node's settings pin the neighbour.
    pub pinned: bool,
    /// The address that packets are sent to, which need not be in the roster.
    pub address: SocketAddr,
    /// The version of the protocol that the link speaks.
    pub protocol: u8,
    /// The largest IP packet that is thought to get there.
    pub mtu: usize,
    /// Packets that the neighbour had to send in fragments.
    pub fragmented_in: u64,
    /// Packets that were sent to the neighbour in fragments.
    pub fragmented_out: u64,
    /// The smoothed round trip.
    pub rtt_ms: f32,
    /// The share of the neighbour's packets that are lost.
    pub loss_in: f32,
    /// The share of this node's packets to it that are lost.
    pub loss_out: f32,
    /// The part of `loss_in` that is there while the node is idle. The rest is congestion.
    pub random_loss_in: f32,
    /// The part of `loss_out` that is there while the node is idle.
    pub random_loss_out: f32,
    /// The most that arrives from the neighbour, if the path has shown a limit of its own.
    pub path_mbit: Option<f32>,
    /// The most that the neighbour lets this node send, if it has set a limit.
    pub granted_mbit: Option<f32>,
    /// Bytes received from the neighbour.
    pub bytes_in: u64,
    /// Bytes sent to the neighbour.
    pub bytes_out: u64,
    /// From 1, for a neighbour that has not been late, down to 0, at which the neighbour is replaced.
    pub trust: f32,
    /// In how many stripes the neighbour is this node's parent.
    pub stripes_in: usize,
    /// In how many stripes the neighbour is this node's child.
    pub stripes_out: usize,
}
