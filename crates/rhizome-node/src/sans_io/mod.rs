//! The parts of a node that decide and do no I/O. The simulator runs them too, so that it tests the
//! node's own rules. They are public for its sake alone, and may change at any time.

mod batches;
mod requests;
mod rosters;
mod streams;

use std::time::Duration;

pub use self::batches::Batch;
pub use self::requests::{Note, Priority, Request, Requests, Write};
pub(crate) use self::rosters::Standpoint;
pub(crate) use self::rosters::check_none_disowned;
pub use self::rosters::{check_reload, judge_roster};
pub use self::streams::{Part, StreamCall, Streams};
pub use crate::chain::{Confirmation, Records, Save};
pub use crate::finality::Chain;
pub use crate::store::{
    Condition, Fact, Found, Header, Ledger, MAX_EXTRA_BLOCKS, Outline, Segment, Start,
};
pub use crate::succession::{Knowledge, Past};

/// After a start every block is read once, newest first, so that damage is repaired while neighbours
/// still have the block. At this pace the default window takes under a minute, and a sixtieth of a core.
pub const CHECK_A_BLOCK_EVERY: Duration = Duration::from_millis(350);
