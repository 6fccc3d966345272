//! What a link learns about its path: loss, delay and queues. What to do about them is decided
//! above, where all of a node's links can be compared.

mod delay;
mod loss;
mod order;
mod send_log;

pub(crate) use delay::Delay;
pub use loss::MAX_LOSS;
pub(crate) use loss::{Estimate, LossMeter};
pub use order::Reordering;
pub(crate) use send_log::SendLog;
