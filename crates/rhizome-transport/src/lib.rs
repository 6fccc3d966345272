//! The Rhizome mesh on a socket and threads, for a program that has a consensus and a store of its own.
//!
//! A [`Transport`] moves blocks. What becomes of them is up to its [`Host`]. The usual one keeps the
//! newest in [`Memory`] and looks for older ones in the program's [`Archive`]. The `rhizome-node`
//! crate is another, with a disk, a delivery log and HTTP, and it uses nothing but what is public here.
//!
//! ```text
//!                 workers (verify, decode, commit)
//!                          ^ |
//!                    jobs  | |  results
//!                          | v
//! UDP socket  <-->  packet thread: mesh and host  <-- calls --  handles, the host's threads
//! ```
//!
//! The packet thread waits for nothing: whatever is slow comes back to it as a call. It runs brief
//! jobs itself, within an [`Allowance`](rhizome_mesh::Allowance).

mod archive;
mod bootstrap;
mod config;
mod cut_offs;
mod error;
mod host;
mod memory;
mod metrics;
mod proposals;
mod reloaded;
mod runtime;
#[doc(hidden)]
pub mod sans_io;
mod signer;
mod status;
mod text_file;
mod transport;
mod votes;

pub use archive::Archive;
pub use bootstrap::{BootstrapError, fetch_roster, look_up};
pub use config::{DEFAULT_PORT, TransportConfig, own_entry};
pub use error::{
    ConfigError, FetchError, NotReady, PublishError, ReloadError, StartError, Stopped,
};
pub use host::{Holdings, Host, Mesh};
pub use memory::{Event, Events, Memory};
pub use prometheus_client;
pub use reloaded::Reloaded;
#[doc(hidden)]
pub use reloaded::aside;
pub use rhizome_mesh::votes::{MAX_COMMITTEE, MAX_VOTE_LEN, Topic, Vote, VoteError};
pub use rhizome_mesh::{
    Admission, Block, BlockHash, BlockName, ChangeKind, Edit, EpochStatus, Equivocation,
    EvidenceError, Finality, Format, FormatError, FormatPlan, Genesis, Header, Height, Identity,
    Judge, LeadersError, MAX_LEADERS, Member, MemberAddress, MemberChange, MemberFault, MemberName,
    MemberView, NameError, NetworkView, Openness, PeerStatus, Pin, Positions, PublicKey,
    ReportView, Roster, RosterDigest, RosterError, Schedule, SiftedEntry, SignedHeader, SignerKey,
    SlotClock, Standing, WitnessSet, YoungLimit,
};
pub use rhizome_net::SmallBuffers;
pub use rhizome_trace::Trace;
pub use runtime::{Bound, Closed, Driver, Queue, Remote, UnreachableMembers};
pub use sans_io::{Publish, Published};
pub use signer::{Asker, SignError, Signer};
pub use status::{CutOffPeer, Peers, Status, WitnessAddress};
pub use transport::Transport;
pub use votes::{Missed, Subscription};
