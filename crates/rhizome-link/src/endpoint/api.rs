//! An endpoint's configuration and events.

use std::fmt;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use crate::{Addresses, CloseReason, Offer, PeerId};

/// What an [`Endpoint`](super::Endpoint) needs to know about its own node.
#[derive(Clone)]
pub struct Config {
    /// The X25519 secret whose public key is in the roster.
    pub link_secret: [u8; 32],
    /// Only nodes with the same id can link.
    pub network_id: [u8; 32],
    /// The largest IP packet that any node of the network sends; at least 1,280.
    pub mtu: usize,
    /// The versions and features that it speaks: [`Offer::CURRENT`], but for tests.
    pub offer: Offer,
    /// The most links, and separately the most dials, to hold at once.
    pub max_links: usize,
    /// The source of all randomness, session keys included. On a real network it must be secret
    /// and new at every start.
    pub seed: [u8; 32],
}

/// A peer as the roster gives it.
#[derive(Clone, Copy, Debug)]
pub struct Contact {
    /// The caller's name for it.
    pub peer: PeerId,
    /// Where to probe and dial it. It may call, or move, from anywhere.
    pub addresses: Addresses,
    /// Its X25519 public key.
    pub link_key: [u8; 32],
}

/// A node that this one cannot link with, because the two speak different protocols.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mismatch {
    /// The source of the node's datagram.
    pub from: SocketAddr,
    /// The versions that this node speaks.
    pub ours: RangeInclusive<u8>,
    /// The versions that the other speaks. `None` if its roster has another network name or MTU.
    pub theirs: Option<RangeInclusive<u8>>,
}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Mismatch { from, ours, theirs } = self;
        let span = |versions: &RangeInclusive<u8>| match (versions.start(), versions.end()) {
            (oldest, newest) if oldest == newest => newest.to_string(),
            (oldest, newest) => format!("{oldest} to {newest}"),
        };
        match theirs.as_ref().map(span) {
            Some(theirs) => {
                write!(f, "{from} speaks protocol version {theirs}, and this node {}", span(ours))
            }
            None => write!(f, "the roster of {from} has another network name or MTU"),
        }
    }
}

/// Something that the owner of an endpoint should know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// A link is up, and any dial to that peer is over.
    ///
    /// To refuse a caller, close the link before the next `poll_transmit`. It then sees
    /// [`Event::DialFailed`] and never takes the link for up.
    Up {
        /// The other end.
        peer: PeerId,
        /// What it said, if it was the one that dialled.
        greeting: Option<u8>,
    },
    /// A link has ended, other than by our own `close`.
    Down {
        /// The other end.
        peer: PeerId,
        /// Why.
        reason: CloseReason,
    },
    /// A dial is over and no link came of it.
    DialFailed {
        /// Who was dialled.
        peer: PeerId,
        /// Why.
        reason: CloseReason,
    },
    /// A probe was answered. Only someone who saw the probe can have done so, but nothing here is
    /// signed: take it as a hint.
    Echo {
        /// Who was probed.
        peer: PeerId,
        /// The round trip.
        rtt: Duration,
        /// The peer's beacon.
        beacon: u8,
        /// Whether the peer believes that it has a link with us.
        linked: bool,
    },
}
