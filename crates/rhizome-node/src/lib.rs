//! A Rhizome node to run or embed: a transport with a block store, a delivery log and the HTTP API.
//!
//! A [`Node`] runs on threads of its own. Its methods are `async`, and work under any executor.
//!
//! ```no_run
//! use rhizome_node::{Config, Entry, Node};
//!
//! # async fn validator(saved_cursor: Option<rhizome_node::Cursor>) -> Result<(), Box<dyn std::error::Error>> {
//! let node = Node::start(Config::load("rhizome.toml")?)?;
//! let mut deliveries = node.deliveries(saved_cursor)?;
//! node.ready().await?;
//! node.publish(1, b"a block".to_vec()).await?; // Only a producer may.
//! while let Some(entry) = deliveries.next().await? {
//!     if let Entry::Delivered(delivery) = &entry {
//!         let bytes = node.block(delivery.height).await?;
//!         println!("block {} has {} bytes; resume from {}", delivery.height, bytes.len(), delivery.cursor);
//!     }
//! }
//! # Ok(())
//! # }
//! ```
//!
//! [`Api`] serves the same handle over HTTP. [`Node::set_roster`] changes the members, and
//! [`Node::set_position`] says where the chain is, which several producers need unless they trust each other.
//! [`Roster::with_schedule`] or a [`Judge`] says who produces. [`Node::register_metrics`] adds the
//! node's metrics to the program's own. `examples/` has programs that run.
//!
//! A consensus engine with a store of its own embeds the `rhizome-transport` crate instead: the same mesh,
//! with no disk, no log and no HTTP. Without the default feature `http`, the server is not even built.

#[cfg(feature = "http")]
mod api;
mod archive;
mod beginning;
mod bootstrap;
mod chain;
mod config;
mod confirmability;
mod docket;
mod error;
mod evidence;
mod finality;
mod formats;
mod introduction;
mod layout;
mod leaders;
mod membership;
mod node;
#[cfg(feature = "http")]
mod parts;
#[cfg(all(test, feature = "http"))]
#[path = "../../../fuzz/replay.rs"]
mod replay;
mod roster_file;
mod runtime;
#[doc(hidden)]
pub mod sans_io;
mod signer;
mod streaming;
mod succession;
mod token;
mod votes;

#[cfg(all(fuzzing, feature = "http"))]
pub use api::fuzz::check as fuzz_api;
#[cfg(feature = "http")]
pub use api::{Api, BLOCK_HEADER, RETRY_AFTER};
pub use archive::Wanted;
pub use beginning::{Beginning, Early};
pub use config::{ApiConfig, Config, Settings};
pub use docket::{Question, QuestionId, Questions};
pub use error::{BlockError, ConfigError, LiftError, ReloadError, StartError};
pub use evidence::{Case, CaseError};
pub use introduction::{Challenge, Ends, Introduction};
pub use layout::{LaidOutNode, Layout, LayoutError, NodePlan, write_key_file};
pub use membership::{ReloadOptions, RosterEdits};
pub use node::{Deliveries, Node};
pub use prometheus_client;
pub use rhizome_mesh::votes::{MAX_COMMITTEE, MAX_VOTE_LEN, Topic, Vote, VoteError};
pub use rhizome_mesh::{
    Admission, Block, BlockHash, BlockName, ChangeKind, Edit, EpochStatus, Equivocation,
    EvidenceError, Finality, Format, FormatError, FormatPlan, Genesis, Header, Height, Identity,
    Judge, LeadersError, MAX_LEADERS, Member, MemberAddress, MemberChange, MemberFault, MemberName,
    MemberView, NameError, NetworkView, Openness, PeerStatus, Pin, Positions, PublicKey,
    ReportView, Roster, RosterDigest, RosterError, Schedule, SiftedEntry, SignedHeader, SignerKey,
    SlotClock, Standing, WitnessSet, YoungLimit,
};
use rhizome_store as store;
pub use rhizome_trace::Trace;
pub use rhizome_transport::{Asker, SignError, Signer};
pub use rhizome_transport::{
    CutOffPeer, DEFAULT_PORT, FetchError, Missed, NotReady, Peers, PublishError, Published,
    Reloaded, SmallBuffers, Status, Stopped, Subscription, UnreachableMembers, WitnessAddress,
};
pub use roster_file::RosterSource;
pub use signer::{KeySigner, RecordError, SignerRecord, SocketSigner};
#[cfg(all(fuzzing, not(test)))]
pub use store::tests::fuzz::check as fuzz_store;
#[cfg(all(fuzzing, not(test)))]
pub use store::tests::fuzz_segments::check as fuzz_segments;
pub use store::{Cursor, CursorError, Delivery, Disputed, Entry, Gap};
pub use store::{Directory, Disk, OpenError, Opening, Writable, Written};
pub use streaming::{Begun, BlockStream, StreamError};
pub use token::{TokenFile, TokenHint};
