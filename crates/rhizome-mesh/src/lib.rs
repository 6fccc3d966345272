//! The Rhizome protocol as a state machine that does no I/O and reads no clock.
//!
//! The protocol is striped multi-tree multicast, with random linear network coding inside each
//! generation of a block, Reed-Solomon parity across generations, homomorphic hashes and rank
//! feedback.
//!
//! 1. The [overlay](rhizome_overlay) gives each node up to 12 neighbours, most of them near.
//! 2. Before any block exists, neighbours build a tree for each of 32 stripes, rooted at the producer.
//! 3. The producer floods a signed [`Header`], and pushes each generation down its stripe's tree: a
//!    signed [`Manifest`], then random linear combinations of its pieces.
//! 4. A relay verifies each piece against the manifest, and recodes what it has, decoded or not,
//!    until each child's rank equals its own.
//! 5. Neighbours report their ranks all the while. A node pulls a late generation, or its last few
//!    pieces, from whoever can send it soonest. Missed blocks are fetched the same way.
//! 6. Thanks to the parity, a node finishes with whichever generations come first.
//!
//! [`Mesh`] is the entry point. It decides about heights, and leaves the pieces to `rhizome-multicast`.
//! The daemon and the simulator drive the very same code.
//! `docs/architecture.md` follows a block through the components.

// Each group of modules uses only its own and those above it. `tests/layers.rs` allows no cycle.

// Plain data.
mod config;
mod conflicts;
mod event;
mod evidence;
mod judge;
mod leaders;
mod report;

// The table of blocks, and what the neighbours and other members say that they hold.
mod inventories;
mod omissions;
mod shortage;
mod skip_survey;
mod survey;
mod table;
mod unheard;
mod word;

// What puts blocks into the table, and fills them.
mod answers;
mod bulletins;
mod canvass;
mod catch_up;
mod comparisons;
mod contenders;
mod disputes;
mod epochs;
mod gate;
mod heir;
mod inquiries;
mod limits;
mod produce;
mod rechecks;
mod search;
mod twins;

// What members say of themselves.
mod view;

// Dispatch.
mod mesh;

#[cfg(any(test, feature = "fixtures"))]
#[allow(clippy::unwrap_used, reason = "only tests call it")]
pub mod fixtures;

pub use config::{Config, ConfigError, default_retain_seconds};
pub use conflicts::{Conflict, Conflicts, EVIDENCE_PER_PRODUCER};
pub use epochs::{Epoch, saved_epoch};
pub use event::{Beginning, Event, Fetched, MAX_EPOCH_LEN, Message, NoBlock, Origin, Recovered};
pub use evidence::{Equivocation, EvidenceError};
pub use judge::{Admission, Judge};
pub use leaders::leaders_as_records;
pub use mesh::Mesh;
pub use produce::{FormatError, FormatPlan, MAX_BEGUN, MIN_SHARE, StreamId};
pub use report::{
    EpochStatus, LeadersError, MAX_LEADERS, NotReady, PublishError, Status, YoungLimit,
};
pub use rhizome_codec::{Format, FreeRows, Kernel, KernelCeiling, prefetch, prepare_parity};
pub use rhizome_link::{Offer, PeerId, Time};
#[doc(hidden)]
pub use rhizome_multicast::Size;
pub use rhizome_multicast::allowance::Allowance;
pub use rhizome_multicast::backend;
pub use rhizome_multicast::backend::{Backend, Ristretto};
pub use rhizome_multicast::block::Block;
pub use rhizome_multicast::job::{Done, Job, Unsigned, Work};
pub use rhizome_multicast::messages::votes;
pub use rhizome_multicast::report::{Counters, CutOff, PeerStatus, Rates};
pub use rhizome_multicast::settings::Tuning;
pub use rhizome_multicast::time;
pub use rhizome_multicast::{Outgoing, Parcel, Transmit, Unpacked};
pub use rhizome_overlay::{
    AddressError, ChangeKind, Edit, FetchFault, Finality, FinalityError, Genesis, Identity,
    KeyFileError, Member, MemberAddress, MemberChange, MemberFault, MemberName, NameError,
    NoSchedule, Openness, Pin, Place, Positions, PublicKey, Roster, RosterDigest, RosterError,
    RosterFetch, Schedule, SiftedEntry, SignerKey, SlotClock, Standing, SuccessionError, Votes,
    WithoutPosition, WitnessSet,
};
pub use rhizome_wire::header::{Header, Hub, SignedHeader, Stream, UnknownFormat};
pub use rhizome_wire::manifest::Manifest;
pub use rhizome_wire::names::{BlockHash, BlockName, Height};
pub use rhizome_wire::spans::{Span, Spans};
pub use rhizome_wire::wire;
pub use rhizome_wire::wire::{Binding, DeliveryTimes, MemberReport, SignedReport, Tag};
pub use view::{MemberView, NetworkView, ReportView, Reports, may_advertise};
