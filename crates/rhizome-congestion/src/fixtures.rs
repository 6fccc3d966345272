//! What unit tests build on, here and in the crates above.

use std::time::Duration;

use rhizome_link::{LinkStats, Offer, PathStats, Protocol, Time};

pub fn at(ms: u64) -> Time {
    Time::ZERO + Duration::from_millis(ms)
}

/// A clean link that was last heard from at `now`.
pub fn link(now: Time, rtt_ms: u64) -> LinkStats {
    let rtt = Duration::from_millis(rtt_ms);
    LinkStats {
        rtt,
        min_rtt: rtt,
        loss_out: 0.0,
        loss_in: 0.0,
        last_heard: now,
        echoed: now,
        grant: None,
        outward: Default::default(),
        inward: Default::default(),
        bytes_in: 0,
        bytes_out: 0,
        protocol: Protocol { version: Offer::CURRENT.newest, features: 0 },
        path: PathStats {
            source: None,
            address: ([127, 0, 0, 1], 7000).into(),
            mtu: 1500,
            fragmented_out: 0,
            fragmented_in: 0,
        },
    }
}
