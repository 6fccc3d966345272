//! The half of the Rhizome protocol that moves pieces: trees, rates, checks and recoding.
//!
//! It does no I/O, reads no clock, and does not decide which blocks exist. `rhizome-mesh` gives orders to a
//! [`Multicast`](multicast::Multicast), and hears of them by [`Report`]s.
//!
//! Programs use `rhizome-mesh`. Whatever that does not export may change in any release.

#![expect(missing_docs, reason = "most items are public only for `rhizome-mesh`")]
#![allow(clippy::len_without_is_empty, reason = "it would ask for methods that nobody calls")]
#![allow(rustdoc::private_intra_doc_links, reason = "the comments are for those who read the code")]

// Each group of modules uses only its own and those above it.

// Settings, rates, what the neighbours are worth, and the trees through them.
use rhizome_congestion as congestion;
pub use rhizome_congestion::slot;
pub use rhizome_neighbours::score::Observation;
pub use rhizome_neighbours::trees::Size;
use rhizome_neighbours::{neighbourhood, score, trees};
pub use rhizome_neighbours::{neighbours, settings, time};

// Plain data.
mod around;
pub mod backend;
pub mod block;
mod plan;
pub mod report;
pub mod slack;
mod tick;
mod unpacked;

// Work for other threads.
pub mod allowance;
pub mod job;

// What goes out next.
pub mod messages;
mod output;
mod parcel;
mod run_buffer;
mod unheaded;
mod uplink;

// The blocks in memory: pushed down the trees, and pulled when late.
pub mod tiny;
pub mod transfer;
pub mod transfers;

// What the owner says of the others.
mod links;

// A block's way in, from this node or from its neighbours.
mod intake;
mod invitations;
mod material;
mod verify;

// What the trace samples of all these.
mod sampler;

// Dispatch.
pub mod multicast;

pub use around::Around;
pub use intake::Listing;
pub use links::Links;
pub use output::Report;
pub use parcel::Parcel;
pub use unpacked::Unpacked;
pub use uplink::{Outgoing, Transmit};

#[cfg(any(test, feature = "fixtures"))]
#[allow(clippy::unwrap_used, reason = "only tests call it")]
pub mod fixtures;
