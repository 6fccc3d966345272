//! The half of the Rhizome protocol that moves pieces: trees, rates, checks and recoding.
//!
//! It does no I/O, reads no clock, and does not decide which blocks exist. `rhizome-mesh` opens and closes the
//! [`Transfers`](transfers::Transfers) of a [`Multicast`](multicast::Multicast), and hears of them by
//! [`Report`](output::Report)s.
//!
//! Programs use `rhizome-mesh`. Whatever that does not export may change in any release.

#![expect(missing_docs, reason = "most items are public only for `rhizome-mesh`")]
#![allow(clippy::len_without_is_empty, reason = "it would ask for methods that nobody calls")]
#![allow(rustdoc::private_intra_doc_links, reason = "the comments are for those who read the code")]

// Each group of modules uses only its own and those above it.

// Settings, rates, what the neighbours are worth, and the trees through them.
use rhizome_congestion as congestion;
pub use rhizome_congestion::slot;
pub use rhizome_neighbours::trees;
pub use rhizome_neighbours::{neighbourhood, neighbours, preview, score, settings, time};

// Plain data.
pub mod backend;
pub mod block;
pub mod report;
pub mod slack;
mod tick;

// Work for other threads.
pub mod allowance;
pub mod job;

// What goes out next.
pub mod messages;
pub mod output;
mod run_buffer;
pub mod uplink;

// The blocks in memory: pushed down the trees, and pulled when late.
pub mod tiny;
pub mod transfer;
pub mod transfers;

// A block's way in.
pub mod intake;
mod verify;

// What the trace samples of all these.
mod sampler;

// Dispatch.
pub mod multicast;

#[cfg(any(test, feature = "fixtures"))]
#[allow(clippy::unwrap_used, reason = "only tests call it")]
pub mod fixtures;
