//! The Rhizome protocol as a state machine that does no I/O and reads no clock.
//!
//! A block is cut into generations of up to 32 pieces, and each generation is coded on its own.
//! `docs/glossary.md` explains the words, and `docs/architecture.md` follows a block through the files.
//!
//! 1. The [`overlay`] gives each node up to 12 neighbours, most of them near.
//! 2. Before any block exists, neighbours trade offers and standing orders, so that each of 32
//!    lanes has a tree rooted at the producer and the trees share the load (`routes`).
//! 3. The producer floods a signed [`Header`], and sends each generation down its lane's tree: a
//!    signed [`Manifest`], then random mixes of its pieces.
//! 4. A relay checks each piece against the manifest and sends on fresh mixes of what it has,
//!    decoded or not, until each child's rank equals its own (`supply`).
//! 5. Neighbours report their ranks all the while. A node orders a late generation, or its last
//!    few pieces, from whoever can send it soonest. Missed blocks are fetched the same way.
//! 6. A few spare generations are an erasure code across the block, so a node finishes with
//!    whichever generations come first.
//!
//! [`Mesh`] is the entry point. The daemon and the simulator drive the very same code.

mod block;
mod catalogue;
mod config;
mod deal;
mod event;
mod header;
mod identity;
mod inbox;
mod job;
mod manifest;
mod mesh;
mod outbox;
pub mod overlay;
mod peer;
mod redundancy;
mod report;
mod roster;
mod routes;
pub mod suite;
mod supply;
pub mod wire;

pub use config::{Config, ConfigError, Tuning};
pub use event::{Block, CutOff, Event, Pruned, Recovered};
pub use header::{Header, SignedHeader, Tag};
pub use identity::{Identity, KeyFileError};
pub use job::{Allowance, Done, Job, Work};
pub use manifest::{Binding, Manifest};
pub use mesh::{Mesh, Outgoing, Transmit};
pub use report::{Confirmation, Counters, NotReady, PeerStatus, PublishError, Status};
pub use rhizome_codec::prepare_parity;
pub use rhizome_link::{PeerId, Time};
pub use roster::{
    Member, MemberFault, Owner, Roster, RosterError, Rotation, Schedule, Seat, SuccessionError,
};
pub use suite::{Ristretto, Suite};
