//! What the components' unit tests build on. None of them needs a `Mesh`.

use rhizome_link::PeerId;
use rhizome_multicast::backend::Ristretto;
pub use rhizome_multicast::fixtures::*;
use rhizome_multicast::multicast::Multicast;
use rhizome_multicast::settings::Settings;

use crate::config::Config;
use crate::conflicts::Conflict;

/// The settings of a member among 16.
pub fn config(me: PeerId) -> Config {
    let Settings { identity, roster, pins, openness, uplink_mbit, downlink_mbit, tuning, .. } =
        rhizome_multicast::fixtures::config(me);
    Config {
        identity,
        roster,
        pins,
        openness,
        advertise: None,
        uplink_mbit,
        downlink_mbit,
        retain_blocks: 8,
        retain_seconds: None,
        publish_quorum: Some(2),
        publish_copies: 2,
        tuning,
    }
}

/// A node with no block in memory, and one neighbour for each of these round trips.
pub fn multicast(config: Config, rtts_ms: &[u64]) -> Multicast<Ristretto> {
    rhizome_multicast::fixtures::multicast(config.settings(), rtts_ms)
}

/// A double signature by the producer with this number. Each `variant` has another second block.
pub fn conflict(producer: u32, height: u64, variant: u8) -> Conflict {
    let identity = identity(PeerId(producer));
    let [first, second] = [[0; 32], blake3::hash(&[variant]).into()].map(|hash| {
        let (producer, hash) = (identity.key(), hash.into());
        let draft = header(height, 1000).fields().clone();
        rhizome_wire::header::Header { producer, hash, ..draft }.sign::<Ristretto>(&identity)
    });
    Conflict::of(&first, &second).unwrap()
}
