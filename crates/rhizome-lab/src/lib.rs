//! The lab: everything that it takes to find out whether Rhizome keeps its promises.
//!
//! A [`scenario`] file and a seed resolve to a concrete [`plan`] on a [`map`]. A driver plays the
//! plan through the link model in [`network`] and writes down what clients saw as [`record`]s.
//! [`check`] draws its [`report`] from those records alone, so a simulated run, a run on one
//! machine and a run on a thousand are judged by the same code.

pub mod batch;
pub mod check;
mod conclusion;
pub mod devnet;
pub mod hostile;
pub mod map;
pub mod network;
pub mod plan;
pub mod position;
pub mod record;
pub mod recorder;
pub mod report;
pub mod scenario;
pub mod shaper;
pub mod sim;
mod terms;
pub mod votes;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use conclusion::conclude;

/// The lab's locks guard counters and queues that are whole after every step, so one thread's panic
/// need not spread to the others.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
