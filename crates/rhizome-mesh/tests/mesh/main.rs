//! A few meshes driven by hand in virtual time, for stories that the lab's scenarios cannot tell.
#![cfg(test)]

mod beat;
mod formats;
mod marks;
mod parcels;
mod partial_relays;
mod replies;
mod spares;
mod streams;
mod watermark;

use std::net::SocketAddr;
use std::sync::Arc;

use rhizome_mesh::{Config, Identity, Roster, Tuning};

fn identity(node: usize) -> Identity {
    Identity::from_secret([node as u8; 32])
}

fn address(node: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, node as u8 + 1], 7000))
}

fn config(node: usize, roster: &Arc<Roster>) -> Config {
    Config {
        identity: identity(node),
        roster: Arc::clone(roster),
        pins: Vec::new(),
        advertise: None,
        uplink_mbit: Some(300),
        downlink_mbit: Some(300),
        retain_blocks: 8,
        retain_seconds: None,
        openness: Default::default(),
        publish_quorum: Some(1),
        publish_copies: 0,
        tuning: Tuning::default(),
    }
}
