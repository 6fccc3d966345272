//! What can go wrong with each thing that a [`Node`](crate::Node) is asked to do.

use std::io;
use std::path::PathBuf;

use crate::{ConfigError, NotReady, OpenError, RosterError, Stopped};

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
