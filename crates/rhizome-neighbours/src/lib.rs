//! What each neighbour of a node is worth, and the trees through them.
//!
//! A [`Neighbourhood`](neighbourhood::Neighbourhood) holds all that outlasts a block: what the links have measured,
//! the scores, and each stripe's parent and children. It knows no piece, does no I/O and reads no clock.
//!
//! Programs use `rhizome-mesh`. Whatever that does not export may change in any release.

#![expect(missing_docs, reason = "most items are public only for the crates above")]
#![allow(clippy::len_without_is_empty, reason = "it would ask for methods that nobody calls")]
#![allow(rustdoc::private_intra_doc_links, reason = "the comments are for those who read the code")]

use rhizome_congestion::slot;

#[cfg(any(test, feature = "fixtures"))]
#[allow(clippy::unwrap_used, reason = "only tests call it")]
pub mod fixtures;
mod ledger;
pub mod neighbourhood;
pub mod neighbours;
pub mod score;
pub mod settings;
mod socket_lag;
pub mod status;
mod strain;
pub mod time;
pub mod trees;
