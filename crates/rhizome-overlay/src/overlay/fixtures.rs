//! What the unit tests of the overlay's parts share.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rhizome_link::{PeerId, Time};

use super::neighbours::{Neighbours, Role};
use super::pool::Pool;
use crate::{Identity, Member, Roster, Schedule};

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub fn at_ms(millis: u64) -> Time {
    Time::ZERO + ms(millis)
}

pub fn rng() -> StdRng {
    StdRng::seed_from_u64(1)
}

/// The pool of relay 1, in a roster whose member 0 produces.
pub fn pool(members: u8) -> Pool {
    let member = |i| {
        let (identity, address) =
            (Identity::from_secret([i; 32]), SocketAddr::from(([10, 0, 1, i], 7000)));
        match i {
            0 => Member::producer(&identity, address, 1500).expect("a usual MTU"),
            _ => Member::relay(&identity, address),
        }
    };
    let members = (0..members).map(member).collect();
    let roster = Roster::new("test", 1500, 1 << 20, Schedule::Any, members);
    Pool::new(Arc::new(roster.expect("a valid roster")), PeerId(1))
}

/// A table with so many neighbours, numbered from 2.
pub fn neighbours(count: u32) -> Neighbours {
    let mut neighbours = Neighbours::new();
    (2..2 + count).for_each(|peer| neighbours.add(PeerId(peer), Role::Matched));
    neighbours
}
