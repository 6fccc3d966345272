//! What the components' unit tests build on. None of them needs a `Mesh`.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rhizome_codec::Geometry;
pub use rhizome_congestion::fixtures::{at, link};
use rhizome_link::{PeerId, Time};
use rhizome_overlay::{Identity, Member, Role, Roster, Schedule};
use rhizome_wire::header::Header;
use rhizome_wire::names::Height;
use rhizome_wire::wire::{Advert, Advertised, STRIPES};

use crate::neighbourhood::Neighbourhood;
use crate::score::Scores;
use crate::settings::{Settings, Tuning};
use rhizome_congestion::Congestion;

/// The only producer, and the node under test unless a test says otherwise. Its neighbours' ids
/// follow, so the neighbour in slot `n` is `peer(n)`.
pub const PRODUCER: PeerId = PeerId(0);
pub const ME: PeerId = PeerId(1);

pub fn peer(slot: usize) -> PeerId {
    PeerId(slot as u32 + 2)
}

pub fn identity(id: PeerId) -> Identity {
    Identity::from_secret([id.0 as u8; 32])
}

pub fn config(me: PeerId) -> Settings {
    config_among(me, 16)
}

pub fn config_among(me: PeerId, count: u8) -> Settings {
    let address = |id: u32| SocketAddr::from(([127, 0, 0, 1], 7000 + id as u16));
    let mut members = vec![Member::producer(&identity(PRODUCER), address(0), 1500).unwrap()];
    members.extend((1..count.into()).map(|id| Member::relay(&identity(PeerId(id)), address(id))));
    Settings {
        identity: identity(me),
        roster: Arc::new(Roster::new("test", 1500, 16 << 20, Schedule::Any, members).unwrap()),
        pins: Vec::new(),
        uplink_mbit: Some(300),
        downlink_mbit: Some(300),
        openness: Default::default(),
        tuning: Tuning::default(),
        has_only_followers: false,
    }
}

pub fn header(height: u64, len: usize) -> Header {
    let roster = config(ME).roster;
    Header {
        network: roster.network_id(),
        producer: identity(PRODUCER).key(),
        height: Height(height),
        previous: Height(height - 1),
        geometry: Geometry::new(len, roster.width()).unwrap(),
        pace: Duration::from_millis(2),
        generators: Header::name_generators(roster.width(), &roster.member(PRODUCER).generators),
        hash: [0; 32].into(),
        hub: None,
        stream: None,
        signer: None,
        note: Default::default(),
    }
}

/// A node with one neighbour for each of these round trips.
pub fn neighbourhood(me: PeerId, rtts_ms: &[u64]) -> Neighbourhood {
    let mut around = Neighbourhood::new(
        me,
        1000,
        Tuning::default(),
        Scores::default(),
        Congestion::new(None, None, Default::default()),
    );
    for (slot, &rtt_ms) in rtts_ms.iter().enumerate() {
        around.join(
            Time::ZERO,
            (peer(slot), Role::Matched),
            link(Time::ZERO, rtt_ms),
            [slot as u8; 32],
        );
    }
    around.refresh(Time::ZERO, |_| None);
    around
}

/// An idle relay's advert for the producer, which says the same of every stripe.
pub fn advert(entry: Advertised) -> Advert {
    let key = identity(PRODUCER).key();
    Advert {
        producer: std::array::from_fn(|i| key[i]),
        load: 0,
        large_subtrees: 0,
        stripe_time: 11_000,
        tree_delay: 240,
        socket_lag: 0,
        stripes: [entry; STRIPES],
    }
}
