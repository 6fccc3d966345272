//! What a chain needs of a producer beyond moving its blocks: that it signs no height twice, and
//! that a block outlives its disk. Neither part does any I/O.

mod receipts;
mod signing;

pub use self::receipts::{Confirmation, Receipts};
pub use self::signing::check_signing;
