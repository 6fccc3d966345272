//! Whether there is a *flow*: block after block, faster than an ordinary line carries them.
//!
//! Threads that share the work cost CPU, so a node uses them only then. It goes by the times at which datagrams
//! arrived, and not those at which it read them. So a node that is merely short of CPU never has a flow.

use std::time::Duration;

use crate::sans_io::{Load, Threshold};

/// Over 400 Mbit/s, by more datagrams than a block of 8 MiB has.
const FLOW: Threshold = Threshold {
    datagram_time: Duration::from_micros(30),
    max_lag: Duration::from_millis(200),
    linger: Duration::from_secs(1),
};

pub(super) struct Flow {
    pub inward: Load,
    pub outward: Load,
}

impl Default for Flow {
    fn default() -> Self {
        Self { inward: Load::above(FLOW), outward: Load::above(FLOW) }
    }
}

impl Flow {
    pub fn is_on(&self) -> bool {
        self.inward.is_heavy() || self.outward.is_heavy()
    }
}
