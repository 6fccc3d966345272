//! What can go wrong with each thing that a [`Node`](crate::Node) is asked to do.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use rhizome_mesh::{Genesis, KeyFileError};

use crate::{NotReady, OpenError, RosterError, Stopped};

pub(crate) const MIN_TOKEN_LEN: usize = 16;

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// A setting is out of range.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The data directory cannot be used.
    #[error("cannot use the data directory {0}: {1}")]
    DataDir(PathBuf, OpenError),
    /// The socket or the threads cannot be had.
    #[error(transparent)]
    Transport(#[from] rhizome_transport::StartError),
}

/// Why a block's bytes cannot be had.
#[derive(Debug, thiserror::Error)]
pub enum BlockError {
    /// No block had been confirmed at this height when the call began, and no neighbour offers one. It may yet come.
    #[error("there is no block at this height so far")]
    Unknown,
    /// No neighbour offers a block at this height. Under [`Finality::Host`](crate::Finality::Host) this replaces `Unknown`.
    #[error(
        "no block has come for this height, and only your consensus knows whether there is one"
    )]
    NotHere,
    /// The block is on its way, or is being repaired.
    #[error("this block is being fetched")]
    Fetching,
    /// The node cannot yet say whether there is such a block.
    #[error("cannot tell yet whether there is such a block: {0}")]
    NotReady(NotReady),
    /// The block has been delivered, but this read of its file failed. The next may succeed.
    #[error("cannot read this block just now: {0}")]
    Disk(String),
    /// The height is below the watermark. This is final.
    #[error("this height is no longer kept{}", oldest.map(|oldest| format!("; the oldest held is {oldest}")).unwrap_or_default())]
    TooOld {
        /// The oldest height above the requested one that the node holds, if it holds any.
        oldest: Option<u64>,
    },
    /// The node has no block at this height, and too many witnesses have pruned it, or are gone, to say whether there
    /// was one. Asking again does not help. An archive may have the block.
    #[error("the witnesses no longer know whether this height had a block; ask for it by its hash")]
    Forgotten,
    /// The node stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Why a cut-off was not lifted.
#[derive(Debug, thiserror::Error)]
pub enum LiftError {
    /// There is none for this key.
    #[error("no peer with this key is cut off")]
    NotCutOff,
    /// The change could not be stored.
    #[error("cannot record it: {0}")]
    Disk(io::Error),
    /// The node stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Why a roster was not taken. The node goes on with the one that it had.
#[derive(Debug, thiserror::Error)]
pub enum ReloadError {
    /// The node was given its roster as a value.
    #[error("this node's roster did not come from a file")]
    NoFile,
    /// The file is unreadable or invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The roster that was given is invalid.
    #[error(transparent)]
    Roster(#[from] RosterError),
    /// The roster is older than the one in force, or a client has given two rosters one [number](crate::Roster::with_number).
    #[error(
        "the roster in force has the number {in_force}, and this other one has {given}; a roster that replaces it needs a higher `number`, unless the operator runs `rhizome reload --replace`"
    )]
    Older {
        /// The number of the roster that was refused, or 0 if it has none.
        given: u64,
        /// The number of the roster in force.
        in_force: u64,
    },
    /// The roster could not be saved, so a restart would lose it.
    #[error("cannot save the roster, so the present one stays: {0}")]
    Disk(io::Error),
    /// The disk failed, but may have kept the roster.
    #[error(
        "the disk failed, and a restart may find this roster or the present one; give it again: {0}"
    )]
    InDoubt(io::Error),
    /// The roster cannot follow the one in force, or the node stopped.
    #[error(transparent)]
    Transport(#[from] rhizome_transport::ReloadError),
}

/// Why the settings cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// A file is missing or unreadable.
    #[error("cannot read {0}: {1}")]
    Read(PathBuf, io::Error),
    /// The settings file is not TOML of the expected shape.
    #[error("{0}: {1}")]
    Syntax(PathBuf, String),
    /// The key file is malformed.
    #[error("{0}: {1}")]
    Key(PathBuf, KeyFileError),
    /// The roster file was refused.
    #[error("{0}: {1}")]
    Roster(PathBuf, RosterError),
    /// The roster that `roster_digest` names has yet to be [fetched](crate::Settings::fetch).
    #[error(
        "the node has yet to fetch the roster that `roster_digest` names, which it does at its start"
    )]
    NotFetched,
    /// No node in `bootstrap` has supplied that roster.
    #[error(transparent)]
    Bootstrap(#[from] rhizome_transport::BootstrapError),
    /// That roster cannot be saved.
    #[error("cannot save the fetched roster in {0}: {1}")]
    Fetched(PathBuf, OpenError),
    /// The roster that a client gave is damaged or unreadable.
    #[error(
        "cannot read {0}, the roster that a client last gave this node: {1}; put the present roster in the roster file, and delete this one"
    )]
    GivenRoster(PathBuf, io::Error),
    /// The roster file has been edited while a client's roster is in force, and says something else.
    #[error(
        "the roster file has been edited, but the node keeps the roster that a client gave, which may be newer; undo the edit and make the change through the client, or run `rhizome reload --replace --dry-run` to see what the file would change, and then `rhizome reload --replace`"
    )]
    EditedFile,
    /// The key, the roster, the pins or a number cannot be used.
    #[error(transparent)]
    Transport(#[from] rhizome_transport::ConfigError),
    /// Only a public member forwards to the witnesses, and other members learn of blocks from the public ones alone.
    #[error(
        "this hidden producer cannot reach its witnesses, or other members would not hear of the blocks that those confirm; give it a `[[pin]]` of a public member"
    )]
    NoPublicSentry,
    /// Each producer would confirm blocks among its own pins, and deny those of the others.
    #[error(
        "with several producers and no public member, one could deny a block that another has confirmed; give a member an address and pin it at every producer, or give every producer a `[[pin]]` of every other member"
    )]
    NoCommonWitnesses,
    /// Without epochs only the public member would be in both producers' quorums, and it is no witness of theirs.
    #[error(
        "with hidden members and one public one, producers that may sign the same height need the same `witnesses`, or both could have a block confirmed there; give them one list or a schedule, or give a second member an address; other witnesses need `rhizome roster refound`"
    )]
    RivalLists,
    /// The public member forwards only to public ones.
    #[error(
        "with under two public members, a producer reaches its `witnesses` only by its own pins, and too few of them are pinned; give it a `[[pin]]` of each"
    )]
    UnpinnedWitnesses,
    /// No block could ever get `publish_copies` receipts.
    #[error(
        "`publish_copies` is {wanted}, but this producer has only {most} other witnesses and possible neighbours; lower the setting and restart, or give it more pins or `witnesses`"
    )]
    TooFewForCopies {
        /// The setting.
        wanted: usize,
        /// How many nodes the producer could ask for receipts.
        most: usize,
    },
    /// Nodes that lack the blocks below the roster's `first_height` would report no gap for them.
    #[error(
        "the roster's `first_height` is {first}, but this node has had a block at height {block}; put back the height at which the chain began"
    )]
    BlockBeforeFirstHeight {
        /// The roster's `first_height`.
        first: u64,
        /// The lowest height at which the node's log has a block.
        block: u64,
    },
    /// The roster would not admit blocks that the node holds, so no other node could fetch them.
    #[error(
        "the roster disowns {count} blocks that this node holds, from height {lowest} to {highest}, and nodes that lack them could never fetch them; to retire a producer, keep its entry and give it a `last_height`; if this is meant, as after a stolen key, say so with `rhizome reload --disown`"
    )]
    Disowning {
        /// How many blocks the roster disowns, beyond those that the last roster did.
        count: usize,
        /// The lowest of their heights.
        lowest: u64,
        /// The highest.
        highest: u64,
    },
    /// New members with empty disks could found an epoch of their own. The value is the line that prevents that.
    #[error(
        "the new members would be a quorum of the witnesses, and could start a chain of their own; admit them with `stake = 0`, and give them their stake once they are ready; if that has been done, or the others keep a third of the stake, put this line at the top of the roster: genesis = {0}"
    )]
    GenesisNeeded(Genesis),
    /// New members could not tell whom to believe, so the roster would never take office.
    #[error(
        "the new members would have over two thirds of the stake, and so could never learn the epoch from the others; admit them with `stake = 0` first, and give them their stake once they are ready; a node that has missed that first roster takes this one at a start, or once the others have handed over"
    )]
    TooManyNewcomers,
    /// The witnesses would change where the members [cannot form epochs](crate::Roster::has_epochs).
    #[error(
        "with hidden members and under two public ones, witnesses cannot hand over; to change the public member or the `witnesses` lists of such a roster, or to change to or from one, stop publishing, wait until every member has the last block, and run `rhizome roster refound` on the new roster"
    )]
    NoHandover,
    /// The roster takes finality back from the host, and does not say which witnesses begin. The value is the founding of
    /// this node's last epoch, if it has had one.
    #[error(
        "the last roster had `finality = \"host\"`, so this one needs a line `genesis`; to change the whole network, stop publishing and run `rhizome roster refound` on this roster{}",
        .0.map(|line| format!("; if the former witnesses are still in office, put this line at its top: genesis = {line}")).unwrap_or_default()
    )]
    WitnessesUnfounded(Option<Genesis>),
    /// The node cannot tell whether a higher `first_height` would hide blocks.
    #[error(
        "a reload cannot raise `first_height` once the node's log has forgotten where the chain began; if the chain has no lower block, restart the node with this roster"
    )]
    FirstHeightRaised,
    /// The API would be open to the network.
    #[error(
        "the API address {0} is not loopback, so `api_token_file` is needed; `api_open` is for loopback only"
    )]
    TokenNeeded(SocketAddr),
    /// The token could be guessed, or could not be sent in a header.
    #[error("the API token must be at least {MIN_TOKEN_LEN} printable characters without spaces")]
    WeakToken,
}
