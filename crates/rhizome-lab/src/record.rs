//! What clients, drivers and lab peers saw. The checker knows nothing else.
//!
//! On disk a record is one line of JSON, such as
//! `{"at_us":1700000000000000,"is":"paused","node":7}`, so that a script which injects faults on
//! real machines can write its own.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::terms::{Caps, Disk, Ending, FlowKind, NodeId, Role};

/// One fact and its time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// Microseconds on the run's clock: Unix time for real runs, virtual time for simulated ones.
    pub at_us: u64,
    /// What happened.
    #[serde(flatten)]
    pub fact: Fact,
}

/// Everything that can be recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "is", rename_all = "kebab-case", deny_unknown_fields)]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Fact {
    // The setting.
    /// What kind of run this is. Without `payloads`, pieces carry no bytes that could be wrong.
    Run {
        setting: Setting,
        payloads: bool,
        retain_blocks: usize,
        #[serde(default)]
        retain_seconds: u32,
        #[serde(default)]
        max_block_size: u64,
        bound_ms: Option<f64>,
    },
    /// The p99 of all owed deliveries should be at most this, inside the envelope or not.
    Aimed { p99_ms: f64 },
    /// The p99 of the owed votes' time beyond their one-way delay should be at most this.
    VotesAimed { p99_ms: f64 },
    /// Each publish call is a stream, whose last byte is ready this long after the call began.
    Streamed { build_ms: f64 },
    /// A member of the roster. It runs from the beginning unless a record stops it.
    Node { node: NodeId, city: String, continent: String, role: Role },
    /// The roster has no address for a node, which is hidden or a follower. So it is nobody's witness.
    Unlisted { node: NodeId },
    /// The roster gives a node this stake. Without such a record it has 1.
    Staked { node: NodeId, stake: u64 },
    /// The roster leaves finality to the host.
    HostFinality,
    /// A client or a clock gives each node the position, and these nodes may produce.
    PositionGiven { producers: Vec<NodeId> },
    /// A node's rate caps from now on, less what other people's traffic is due.
    Capped { node: NodeId, caps: Caps },
    /// The same for a line that carries all which the nodes `from` send to the nodes `to`.
    Bottleneck { name: String, from: Vec<NodeId>, to: Vec<NodeId>, mbit: u32 },
    /// The highest mean loss and the longest burst of any link from now on. A record may also
    /// describe one burst, with the next record at its end.
    Links { loss: f64, burst_ms: f64 },
    /// Whatever the last [`Fact::Links`] has beyond the envelope is only on links of these nodes.
    /// Without this record it may be on any link.
    Confined { nodes: Vec<NodeId> },
    /// Adding `offset_us` to the times in this file gives the reference clock's, to within
    /// `error_us`.
    Clock { offset_us: i64, error_us: u64 },
    /// Something that the reader of the report must know, such as that the machine was overloaded.
    Warning { text: String },
    /// The run is over. Of several such records the last counts.
    Ended,
    /// From now on some node may be given this position. Without any such record, nodes have none.
    Reached { height: u64 },

    // Faults.
    /// A node is about to be stopped.
    Stopped { node: NodeId, ending: Ending },
    /// A node is about to be started again.
    Started { node: NodeId, disk: Disk },
    /// A node is about to be frozen.
    Paused { node: NodeId },
    /// A frozen node goes on.
    Resumed { node: NodeId },
    /// From now on a node is short of the cores that it usually has, or has them back.
    Starved { node: NodeId, starved: bool },
    /// From now on a node has this share of a core while all that share its cores are busy, or no limit.
    Cores { node: NodeId, share: Option<f64> },
    /// Nodes on different sides cannot reach each other, or with `one_way` cannot reach the sides
    /// after their own. It replaces any earlier partition.
    Partitioned { sides: Vec<Vec<NodeId>>, one_way: bool },
    /// The partition is over.
    Healed,

    // What clients saw.
    /// The client wanted to publish this block now, but an earlier call held it up.
    Due { height: u64 },
    /// A publish call, at the time it *began*. Each retry is a record of its own.
    Published { node: NodeId, height: u64, size: u64, hash: Hash, outcome: Outcome },
    /// A publish call has just ended in a confirmation.
    Confirmed { node: NodeId, height: u64 },
    /// What a node says from now until its next such record, stop or pause: why it is `not_ready`, if it is
    /// not, and which of the heights that it has delivered it knows to be `damaged`.
    Probed { node: NodeId, not_ready: Option<String>, damaged: Vec<u64> },
    /// A probe has had a 404, which says that no block was confirmed at this height when the request began.
    Denied { node: NodeId, height: u64, took_us: u64 },
    /// A client begins to read a node's deliveries from the oldest on: at first, after each restart
    /// and at the end. `cursor_refused` says that the node no longer knew the last cursor which it
    /// had given that client.
    LogOpened { node: NodeId, cursor_refused: bool },
    /// A `delivered` event. The same `seq` again after [`Fact::LogOpened`] is a re-reading, not a
    /// delivery.
    Delivered { node: NodeId, seq: u64, height: u64, size: u64, hash: Hash },
    /// A `gap` event, both ends included: the watermark has passed these heights undelivered.
    Gap { node: NodeId, from: u64, to: u64 },
    /// A request for a block, at the time it began, and how long its answer took to begin.
    Fetched { node: NodeId, height: u64, took_us: u64, answer: Answer },
    /// A `disputed` event: two blocks have been signed for this height.
    Disputed { node: NodeId, height: u64, hashes: [Hash; 2] },
    /// A request for the block with this hash, at the time it began.
    FetchedByHash { node: NodeId, height: u64, hash: Hash, took_us: u64, answer: Answer },
    /// A call that sends a vote `to` one member or to all the others, at the time it began.
    Voted {
        node: NodeId,
        number: u32,
        accepted: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        to: Option<NodeId>,
    },
    /// All that a node's client has read from one member: each vote's number and time on the run's clock, and how
    /// many more had `wrong` bytes.
    VotesHeard {
        node: NodeId,
        from: NodeId,
        one_way_us: u64,
        arrivals: Vec<(u32, u64)>,
        wrong: u64,
    },
    /// A node's neighbours, as it lists them. Read before each partition, to know who gets its
    /// grace.
    Neighbours { node: NodeId, peers: Vec<NodeId> },
    /// A node lists a peer as cut off.
    CutOff { node: NodeId, peer: NodeId, bad_pieces: u32 },

    // What hostile and observing peers really sent and received.
    /// `witness` has announced a header for a height, and will never send its block.
    DudAnnounced { witness: NodeId, height: u64 },
    /// `witness` has just sent `sent` more invalid pieces of a block to a node that has a manifest for them.
    /// `arrived` is how many of them got through, if that is known. `round_trip_us` is how long it
    /// takes from now until the witness sees the effect of an immediate reaction, queues included.
    BadPiecesSent {
        witness: NodeId,
        to: NodeId,
        height: u64,
        sent: u32,
        arrived: Option<u32>,
        round_trip_us: u64,
    },
    /// `witness` got `pieces` more pieces of a block from a node, the last of them now. It put
    /// `checked` of them through the homomorphic check, and `invalid` of those failed.
    PiecesReceived {
        witness: NodeId,
        from: NodeId,
        height: u64,
        pieces: u32,
        checked: u32,
        invalid: u32,
    },
    /// A node sent pieces of a block to these peers, or got some from them, as seen on the wire. Its
    /// time is that of the last peer's first piece, or later.
    /// Without a hash, they may have been of any block at that height.
    Exchanged { node: NodeId, height: u64, hash: Option<Hash>, peers: Vec<NodeId> },
    /// A node has given a link up, because the peer did not answer. It then had no neighbour at all
    /// for `alone_us`.
    LinkDied { node: NodeId, peer: NodeId, alone_us: u64 },

    // Totals from the first publish to the end. Several of one kind for one node add up.
    /// IP bytes, counted outside the node.
    Traffic { node: NodeId, received_bytes: u64, sent_bytes: u64 },
    /// IP packets, counted outside the node.
    Datagrams { node: NodeId, received: u64, sent: u64 },
    /// What the nodes sent into a queue or policer until the fourth block's time, and from then on.
    Queued { queue: QueueId, first_blocks: Offered, later_blocks: Offered },
    /// What a flow of somebody else's sent into a queue, for so long while blocks were published.
    CrossTraffic { queue: QueueId, kind: FlowKind, offered: Offered, for_us: u64 },
    /// Pieces that a node relayed, and how many of them mixed two or more pieces below full rank.
    Relayed { node: NodeId, pieces: u64, mixed_before_decode: u64 },
    /// Of the generations that nodes `completed` live, those that they `relayed` so that a neighbour completed them too.
    /// So many could be `followed` back to their producer, over so many `hops` in all.
    Travelled { completed: u64, relayed: u64, followed: u64, hops: u64 },
    /// A node's CPU time, and the peaks of its memory and disk where they are known.
    Usage { node: NodeId, cpu_ms: f64, rss_mib: Option<f64>, disk_mib: Option<f64> },
}

impl Fact {
    /// The height for which this shows that a header may have been signed.
    pub(crate) fn signed_height(&self) -> Option<u64> {
        match *self {
            Self::Published { outcome: Outcome::Refused, .. } => None,
            Self::Published { height, .. } | Self::DudAnnounced { height, .. } => Some(height),
            _ => None,
        }
    }
}

/// A queue or policer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum QueueId {
    /// At a node's own line, outwards.
    Uplink(NodeId),
    /// At a node's own line, inwards.
    Downlink(NodeId),
    /// At one direction of a bottleneck.
    Shared(String),
}

impl fmt::Display for QueueId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Uplink(node) => write!(f, "node {node} uplink"),
            Self::Downlink(node) => write!(f, "node {node} downlink"),
            Self::Shared(name) => f.write_str(name),
        }
    }
}

/// What was sent into a queue, and what became of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offered {
    /// All IP bytes.
    pub bytes: u64,
    /// Those that were dropped.
    pub dropped_bytes: u64,
    /// The longest that any of the others took to get through.
    pub longest_wait_us: u64,
}

impl Offered {
    /// The share that was dropped.
    pub fn dropped_share(&self) -> f64 {
        self.dropped_bytes as f64 / self.bytes.max(1) as f64
    }
}

/// Where a run took place. Every figure is labelled with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Setting {
    /// In virtual time.
    Simulated,
    /// Real processes behind the shaper.
    OneMachine,
    /// Real processes on a real network.
    ManyMachines,
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Simulated => "simulated",
            Self::OneMachine => "one machine",
            Self::ManyMachines => "many machines",
        })
    }
}

/// How a publish call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// The producer has signed the block, and says that other nodes have stored it. After [`Fact::HostFinality`] it says
    /// only that its own disk has.
    Accepted,
    /// The producer said no, or was not there.
    Refused,
    /// The call broke off, or the block was not confirmed in time. It may be delivered or not.
    Unknown,
}

/// The answer to a request for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Answer {
    /// Bytes, with the hash that the client computed itself.
    Bytes(Hash),
    /// An explicit error, with its HTTP status.
    Error(u16),
    /// No complete answer.
    Nothing,
}

/// The BLAKE3 hash of a block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Hash(pub [u8; 32]);

impl Hash {
    /// Hashes a block.
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl fmt::Debug for Hash {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&String::from(*self)[..12])
    }
}

impl From<Hash> for String {
    fn from(hash: Hash) -> Self {
        blake3::Hash::from_bytes(hash.0).to_string()
    }
}

impl TryFrom<String> for Hash {
    type Error = blake3::HexError;

    fn try_from(hex: String) -> Result<Self, Self::Error> {
        Ok(Self(blake3::Hash::from_hex(hex)?.into()))
    }
}
