//! What the multicast tells its owner.

pub use rhizome_congestion::Rates;
pub use rhizome_neighbours::status::{PeerStatus, in_mbit};
use rhizome_overlay::PublicKey;
use serde::{Deserialize, Serialize};

/// A peer that was proven to have sent bad pieces, or a query or offer with a false signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutOff {
    /// The peer's Ed25519 key.
    pub key: PublicKey,
    /// What the peer did.
    pub reason: String,
    /// How many of the peer's pieces were being verified when one failed. The search stops at the
    /// first bad one, so all of them count as bad.
    pub bad_pieces: u32,
}

/// Totals since the start. Bytes are those of frames, without link and IP headers.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Counters {
    /// Bytes of pieces that raised a rank.
    pub innovative_bytes: u64,
    /// Bytes of pieces that raised no rank.
    pub surplus_bytes: u64,
    /// Bytes of manifests received.
    pub manifest_bytes: u64,
    /// Bytes of all other frames received.
    pub control_bytes: u64,
    /// Pieces sent of this node's own blocks.
    pub pieces_produced: u64,
    /// Pieces sent of others' blocks.
    pub pieces_relayed: u64,
    /// Relayed pieces that were recoded from two or more rows below full rank.
    pub pieces_mixed_before_decode: u64,
    /// Rows that were read to make pieces, each once for a run.
    pub rows_mixed: u64,
    /// Batches of pieces verified.
    pub checks: u64,
    /// Members' reports whose signatures were verified.
    pub reports_checked: u64,
    /// Pieces that failed verification.
    pub bad_pieces: u64,
    /// Pieces dropped unexamined: for no open block, of another manifest, or beyond a bound.
    pub dropped_pieces: u64,
    /// Frames that did not parse.
    pub malformed_frames: u64,
    /// Headers, manifests and queries with a false signature.
    pub forgeries: u64,
    /// Headers that this node's roster or schedule does not allow.
    pub foreign_headers: u64,
    /// Headers of a format that this release does not read.
    pub headers_of_unknown_formats: u64,
    /// Generations and blocks that did not decode to what their producer signed.
    pub producer_faults: u64,
    /// Generations taken from a sender that was late.
    pub stalls: u64,
    /// Requests that were left standing beside a new one, with time running short.
    pub hedges: u64,
    /// Generations finished by a nearer neighbour than their sender.
    pub nearby_top_ups: u64,
    /// Changes of a stripe's parent.
    pub route_changes: u64,
    /// Times that congestion cut the rate of the uplink, the downlink or a path.
    pub rate_cuts: u64,
    /// Bytes of padding sent to measure the uplink.
    pub padding_bytes: u64,
    /// Runs of heights that the watermark has passed undelivered, and that may have had blocks.
    pub misses: u64,
    /// Missed blocks fetched.
    pub caught_up_blocks: u64,
    /// Blocks that it fetched only to pass them on to a node that had asked by hash.
    pub blocks_relayed_by_hash: u64,
    /// Source generations restored from parity, rather than waited for.
    pub restored_generations: u64,
    /// Neighbours replaced for their conduct.
    pub expelled: u64,
    /// Peers cut off.
    pub cut_offs: u64,
}
