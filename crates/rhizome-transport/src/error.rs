//! What can go wrong with each thing that a [`Transport`](crate::Transport) is asked to do.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;

use rhizome_mesh::{BlockHash, Height, NoBlock, PublicKey};

/// Why the settings cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The key, the roster and the pins do not go together.
    #[error(transparent)]
    Mesh(#[from] rhizome_mesh::ConfigError),
    /// The roster has this node's key, but with the link key of another.
    #[error("the roster's `link_key` for this node should be {}", hex::encode(.0))]
    WrongLinkKey(PublicKey),
    /// The roster gives this producer generators whose logarithms it does not know.
    #[error("the roster's `generators` for this node were not made from its key")]
    WrongGenerators,
    /// A hidden member or a follower would give its address away.
    #[error(
        "`advertise` is for members with an address in the roster, and would give this node's away; remove it"
    )]
    AdvertisedButNotPublic,
    /// Other members would not try this address.
    #[error(
        "`advertise` has {0}, which no member would try; give a single host's address and port, on loopback or a private network only if the roster's is too"
    )]
    Advertised(std::net::SocketAddr),
    /// A number is outside what makes sense.
    #[error("`{name}` is {value}, but must be from {} to {}", allowed.start(), allowed.end())]
    OutOfRange {
        /// The setting's name.
        name: &'static str,
        /// The setting's value.
        value: usize,
        /// The values that the setting may have.
        allowed: RangeInclusive<usize>,
    },
}

/// Why a transport did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The settings cannot be used.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The UDP address is taken, or is not one of this host's.
    #[error("cannot listen on UDP {0}: {1}; `listen` may differ from the address in the roster")]
    Listen(SocketAddr, io::Error),
    /// The [`cut_off_file`](crate::TransportConfig::cut_off_file) is damaged or cannot be read.
    #[error("cannot read the `cut_off_file`, {file}: {1}", file = .0.display())]
    CutOffs(PathBuf, io::Error),
    /// The record of signed blocks beside that file is damaged or cannot be read.
    #[error("cannot read {file}, which says what this key has signed: {1}; remove it only if no height will be published again", file = .0.display())]
    Signed(PathBuf, io::Error),
    /// The system has no threads or file descriptors to spare.
    #[error("cannot start the node's threads: {0}")]
    Threads(io::Error),
}

/// The node has been stopped, or has failed.
#[derive(Clone, Copy, Debug, thiserror::Error, PartialEq, Eq)]
#[error("the node has stopped")]
pub struct Stopped;

/// Why a running node should not be relied on just now.
#[derive(Clone, Debug, thiserror::Error)]
pub enum NotReady {
    /// The node lacks neighbours, or has not caught up.
    #[error(transparent)]
    Mesh(#[from] rhizome_mesh::NotReady),
    /// The producer does not know yet what it has signed before its start.
    #[error("{answered} of the {needed} witnesses needed have said what this node has signed")]
    Witnesses {
        /// How many have answered.
        answered: usize,
        /// How many it waits for.
        needed: usize,
    },
    /// The host could not store the last block, or the disk does not answer. The node goes on relaying.
    #[error("cannot store blocks: {0}")]
    Disk(String),
    /// The node has started with a roster that a reload would refuse, and that the witnesses do not bear out.
    #[error("this node signs and confirms nothing until it has reloaded, because {0}")]
    Roster(String),
}

/// Why a block was not published. `Leap`, `NotReady`, `Outdated`, `Unconfirmed` and `InDoubt` come only from a
/// [`Host`](crate::Host) that keeps what it has signed, such as a node's, or under [`Finality::Host`](crate::Finality::Host).
#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    /// The block has no bytes.
    #[error("a block must have at least one byte")]
    Empty,
    /// The note is longer than [`Header::MAX_NOTE`](crate::Header::MAX_NOTE).
    #[error("a note may have at most {} bytes", crate::Header::MAX_NOTE)]
    LongNote,
    /// The block is larger than the network allows.
    #[error("a block may have at most {max} bytes")]
    TooLarge {
        /// The size of the largest block.
        max: usize,
    },
    /// The height is 0.
    #[error("a height is a whole number from 1")]
    BadHeight,
    /// The roster does not let this node sign the height.
    #[error("this height is not this node's to produce")]
    NotProducer,
    /// Other bytes have been signed for the height.
    #[error("other bytes have been signed for this height")]
    Conflict {
        /// The hash of the signed bytes.
        hash: BlockHash,
    },
    /// The height lies behind the newest, so the node cannot rule out that it was signed before. Or the
    /// [`Signer`](crate::Signer) cannot, as after its record was made anew. This is final, and does not say that the
    /// bytes were never confirmed.
    #[error("the network has moved past this height, or the producer's signer has")]
    TooOld,
    /// The height is so far above the last known one that it looks like a mistake.
    #[error(
        "this height is far above the last known one, {previous}, and no lower one could ever be signed after it; say so if the leap is meant"
    )]
    Leap {
        /// The highest known height below the requested one, or 0.
        previous: Height,
    },
    /// The node cannot yet rule out that the height was signed before.
    #[error("not ready to sign: {0}")]
    NotReady(NotReady),
    /// The node has proof that its key has been used on another disk, or its own has lost some of what it signed. Under
    /// [`Finality::Host`](crate::Finality::Host) it assumes so after every start. It signs nothing until it is told the highest height that the key has signed.
    #[error(
        "this node's key may have signed blocks that its data directory does not show, as after a lost disk, a restored backup or a second process, and after any start if the roster has `finality = \"host\"`; stop any other process that has the key, then give the highest height that any was asked to sign: PUT /v1/highest-signed with {{\"height\": N}}"
    )]
    Outdated,
    /// Too many blocks are on their way out.
    #[error("too many blocks are being published; try again shortly")]
    Busy,
    /// The block is out, and may yet be delivered everywhere, but a lost disk could still lose it.
    #[error(
        "the block is signed, saved here and still spreading, but only {copies} of the {needed} other nodes needed have stored it, or too few of those are witnesses in office; put the same bytes again to confirm it"
    )]
    Unconfirmed {
        /// How many other nodes said that they have synced the block.
        copies: usize,
        /// How many had to.
        needed: usize,
    },
    /// The [`Signer`](crate::Signer) gave no signature, so nothing was sent. It may have noted the block all the same.
    #[error("the signer gave no signature, so nothing was sent: {0}; put the same bytes again")]
    Signer(String),
    /// The block could not be synced, so it was not sent.
    #[error("cannot store the block, so it was not sent: {0}")]
    Disk(io::Error),
    /// The disk failed, but it or a [`Signer`](crate::Signer) may have kept the signature. A block that the disk has
    /// kept is sent after a restart.
    #[error(
        "cannot tell whether the block is stored, and it may yet be sent: {0}; put the same bytes again"
    )]
    InDoubt(io::Error),
    /// The node stopped. It may have signed the block, and then it sends it when it starts again.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

/// Why a block that was asked for by hash did not come.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub enum FetchError {
    /// The node was ready and in touch for the five seconds of its search, no node has offered the block, and a quorum
    /// of the witnesses have said since the call that they lack it.
    #[error("no node in reach has this block")]
    NotFound,
    /// The same under [`Finality::Host`](crate::Finality::Host), where nobody denies a block. It may exist all the same.
    #[error(
        "no node in reach has offered this block, and only your consensus knows whether it exists"
    )]
    NotHere,
    /// The block is on offer or on its way. Asking again within a second loses nothing.
    #[error("this block is still arriving")]
    Arriving,
    /// The node cannot tell whether anyone has the block. It was not ready, paused or busy with other
    /// fetches, or the block was cancelled.
    #[error("the node cannot tell yet whether any node has this block")]
    Unknown,
    /// A node's disk has failed to store the block, or to read it. A [`Transport`](crate::Transport) has
    /// no disk, and never says this.
    #[error("the disk cannot store or read this block just now")]
    Disk,
    /// The node stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}

impl From<NoBlock> for FetchError {
    fn from(why: NoBlock) -> Self {
        match why {
            NoBlock::NotFound => FetchError::NotFound,
            NoBlock::NotHere => FetchError::NotHere,
            NoBlock::Arriving => FetchError::Arriving,
            NoBlock::Unknown => FetchError::Unknown,
        }
    }
}

/// Why a roster or pins were not taken. The transport goes on with those that it had.
#[derive(Debug, thiserror::Error)]
pub enum ReloadError {
    /// The roster's entry for this node is wrong.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The new roster cannot follow the one in force, or does not go with the pins.
    #[error("the present roster and pins stay: {0}")]
    Succession(#[from] rhizome_mesh::ConfigError),
    /// The transport stopped.
    #[error(transparent)]
    Stopped(#[from] Stopped),
}
