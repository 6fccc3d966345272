//! The parts of a node, outside the mesh, that decide and do no I/O. The simulator runs them too, so
//! that it tests the node's own rules. They are public for its sake alone, and may change at any time.
//!
//! - [`Dispatcher`] is the packet thread's logic. It acts through a [`Host`].
//! - [`Ledger`] is the delivery log's content, and its rules.

mod batches;
mod dispatcher;
mod host;
mod publishing;
mod requests;
mod vitals;

pub use self::batches::Batch;
pub use self::dispatcher::Dispatcher;
pub use self::host::{Host, Outcome};
pub(crate) use self::publishing::explain;
pub use self::publishing::{Publish, Repeat};
pub use self::requests::{Note, Priority, Request, Write};
pub(crate) use self::vitals::Vitals;
pub use crate::store::{Fact, Found, Header, Ledger, RECORDS_KEPT};
