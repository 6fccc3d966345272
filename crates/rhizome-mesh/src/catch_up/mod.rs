//! Getting the blocks that a node has missed.
//!
//! [`owed`] lists those blocks in order. The [`requests`] for headers, the gate's rooms, the fetches and the
//! [`arrears`] that `status` reports all go by that list.

mod arrears;
pub(crate) mod fetcher;
pub(crate) mod loads;
pub(crate) mod owed;
mod requests;
mod turns;

pub(crate) use self::arrears::Arrears;
pub(crate) use self::requests::Requests;
