//! The part of a node's settings that its links, trees and transfers go by.

use std::sync::Arc;

use rhizome_codec::Format;
use rhizome_overlay::{Identity, Openness, OverlayTuning, Pin, Roster};
use serde::{Deserialize, Serialize};

/// What `rhizome_mesh::Config` says, once it has been checked.
#[derive(Clone, Debug)]
pub struct Settings {
    pub identity: Identity,
    pub roster: Arc<Roster>,
    pub pins: Vec<Pin>,
    pub openness: Openness,
    pub uplink_mbit: Option<u32>,
    pub downlink_mbit: Option<u32>,
    pub tuning: Tuning,
    /// The node can take blocks from nobody.
    pub has_only_followers: bool,
}

impl Settings {
    /// The field elements in a usual piece, for estimates that do not know their block.
    pub fn usual_width(&self) -> usize {
        match self.tuning.format {
            Format::Dense => self.roster.width(),
            _ => *self.roster.widths().end(),
        }
    }
}

/// What the lab varies, to tune a mechanism or to show what it is worth. Times are in milliseconds.
/// Every other number is a constant of the component that uses it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// How neighbours are chosen.
    pub overlay: OverlayTuning,
    /// The format in which it codes its own blocks until its host names another, by number. It is one that the release
    /// before reads. An older one plays an earlier release.
    #[serde(with = "format_number")]
    pub format: Format,
    /// Whether blocks are pushed down trees at all. If not, everything is pulled.
    pub push: bool,
    /// For how many of the next producers trees are kept ready.
    pub warm_producers: usize,
    /// What a relay adds to a route, beyond the link's delay.
    pub hop_ms: f32,
    /// The shortest period of feedback, which a block has while it streams in.
    pub feedback_ms: f32,
    /// The most unverified pieces of one sender in a batch. It cannot be raised above 20.
    pub verify_batch: usize,
    /// A subscriber whose subtree has at most so many nodes is sent no piece of the compact format below full rank.
    pub patient_subtree: u8,
    // More parity buys time under heavy loss: at 1,000 Mbit/s and 30 % loss, a share of 17 % against 8 % cut the p99's
    // excess over the physical limit from 192 to 143 ms, for 1.99 block sizes sent against 1.88 (simulated, 400 nodes).
    // At 300 Mbit/s twice the parity was worth 10 ± 13 ms. It is off because a fixed share also costs those bytes where
    // `lean` is judged. Set it to try fast lines with such loss. See journal/redundancy.md.
    /// Parity generations for each source generation, if that is not to follow the loss.
    pub parity_share: Option<f32>,
    /// Whether the producer makes up for stripes that fail with more parity in the others.
    pub on_demand_parity: bool,
    /// Whether a member signs reports and passes on those of others. Without them it knows only of itself.
    pub reports: bool,
}

mod format_number {
    use rhizome_codec::Format;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(format: &Format, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u8(format.number())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Format, D::Error> {
        let number = u8::deserialize(deserializer)?;
        Format::from_number(number)
            .ok_or_else(|| Error::custom(format!("there is no block format {number}")))
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Tuning {
            overlay: OverlayTuning::default(),
            format: Format::Compact,
            push: true,
            warm_producers: 5,
            hop_ms: 9.0,
            feedback_ms: 17.0,
            verify_batch: 20,
            patient_subtree: 1,
            parity_share: None,
            on_demand_parity: true,
            reports: true,
        }
    }
}
