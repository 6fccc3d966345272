//! The parts of a node that decide and do no I/O. The simulator runs them too, so that it tests the
//! node's own rules. They are public for its sake alone, and may change at any time.

mod batches;
mod requests;

pub use self::batches::Batch;
pub use self::requests::{Note, Priority, Request, Requests, Write};
pub use crate::chain::{Confirmation, Receipts, check_signing};
pub use crate::store::{Fact, Found, Header, Ledger, RECORDS_KEPT};
