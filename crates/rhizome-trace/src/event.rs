//! The events. Files name a variant by its position, so add new variants at the end of their enum,
//! and raise the version in `file.rs` for any other change.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// Words for the operator, which are nearly always a literal.
pub type Text = Cow<'static, str>;

/// Something that a node measured, decided or did. A peer is named by its position in the roster.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Event {
    /// A sample of the long-lived state of the link to `peer`, or else of the node. A limit that is
    /// left out is not in force, and any other quantity that is left out is zero.
    State { peer: Option<u32>, values: Vec<(Quantity, u32)> },
    /// A rule changed a `quantity` of the link to `peer`, or else of the node.
    Decided { quantity: Quantity, peer: Option<u32>, decision: Decision },
    /// The block at `height` reached a `stage`.
    Block { height: u64, stage: Stage },
    /// The producer began to send a generation `to` a neighbour.
    Sent { height: u64, generation: u16, to: u32 },
    /// The request for a generation moved `from` one neighbour `to` another, in this `way`.
    Moved { height: u64, generation: u16, from: u32, to: u32, way: Way },
    /// A generation reached full rank with a piece `from` a neighbour, `took_ms` after its first
    /// piece. The `way` is that of its last request.
    Completed { height: u64, generation: u16, from: u32, way: Way, took_ms: u32 },
}

/// A part of the long-lived state. Rates are in Mbit/s, times in milliseconds and shares in percent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Quantity {
    /// The rate at which the node sends blocks.
    UplinkLimit,
    /// The most that the node lets arrive from all neighbours together.
    DownlinkLimit,
    /// The time that the uplink needs for what is queued.
    Backlog,
    /// How many blocks the node is still gathering.
    Gathering,
    /// How many of the node's own blocks most neighbours still lack.
    InFlight,
    /// The time that late timers have cost since the last sample.
    Stalled,
    /// The longest time from handing out a job to its result, since the last sample.
    JobTime,
    /// 1 while the peer is a neighbour.
    Linked,
    /// A link's shortest recent round trip.
    Distance,
    /// What queues add to a link's round trip.
    Queueing,
    /// The share of the neighbour's packets that are lost.
    LossIn,
    /// The share of the packets to the neighbour that are lost.
    LossOut,
    /// The time since the neighbour was last heard, up to when the node has read its socket.
    Silence,
    /// The most that the node lets arrive over one link.
    PathLimit,
    /// The most that the neighbour lets the node send, if the neighbour knows of a bottleneck.
    Grant,
    /// The neighbour's [`Backlog`](Self::Backlog), by its own word.
    PeerBacklog,
    /// What the neighbour's conduct counts against it.
    Penalty,
    /// In how many stripes the neighbour is the node's parent.
    StripesIn,
    /// In how many stripes the neighbour is the node's child.
    StripesOut,
    /// The part of [`LossIn`](Self::LossIn) that is there while the node is idle.
    IdleLossIn,
    /// The part of [`LossOut`](Self::LossOut) that is there while the node is idle.
    IdleLossOut,
    /// The kilobytes of feedback and other control frames received since the last sample.
    Control,
}

/// A change of a [`Quantity`], and what the rule that made it went by.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Decision {
    /// The value before.
    pub from: f32,
    /// The value after. It equals `from` if a rule considered a change and made none.
    pub to: f32,
    /// What the rule concluded, in a few plain words.
    pub reason: Text,
    /// The rule's inputs. Each name ends in its unit, as `queue_ms` does.
    pub inputs: Vec<(Text, f32)>,
}

impl Decision {
    /// Takes the values in the unit of their [`Quantity`].
    pub fn new(from: f64, to: f64, reason: &'static str, inputs: &[(&'static str, f64)]) -> Self {
        let inputs = inputs.iter().map(|&(name, value)| (name.into(), value as f32)).collect();
        Decision { from: from as f32, to: to as f32, reason: reason.into(), inputs }
    }
}

/// A step in a block's life at one node. The first five happen only at its producer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// A call to publish was refused, for this reason.
    Refused(Text),
    /// A call to publish was accepted, and the block waits for its turn at the uplink.
    Accepted,
    /// The block's turn has come, and a worker hashes and signs it.
    Signing,
    /// The disk is saving the signed block.
    Saving,
    /// The producer has released this many generations, more parity included.
    Released(u32),
    /// The node began to gather or send the block live. A streamed block has this again for its last header.
    Live {
        /// Who signed it.
        producer: u32,
        /// Its size.
        bytes: u64,
        /// How many generations make it whole.
        generations: u32,
        /// How long the producer expected to take to send them.
        seeding_ms: u32,
        /// How long ago the producer began, going by the neighbours' word.
        age_ms: u32,
    },
    /// The node began to fetch the block, having missed it.
    Fetching,
    /// The block matches its signed hash, and the disk is syncing it.
    Storing,
    /// The block is delivered.
    Stored,
    /// The disk refused the block.
    NotStored,
    /// The node dropped what it had of the block.
    Discarded,
}

/// Why a generation was requested from the neighbour that it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Way {
    /// The neighbour is the parent in the generation's stripe, or sent it unasked.
    Tree,
    /// The neighbour stands in for a parent that failed.
    Backup,
    /// The neighbour had the generation when the node wanted it.
    Pull,
    /// The neighbour could send the last few pieces sooner.
    TopUp,
    /// The first sender was late.
    Late,
    /// The first sender delivered nothing, and had no excuse.
    Withheld,
}
