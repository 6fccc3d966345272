//! The vocabulary that the layers above share with the link.

use std::borrow::Cow;
use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use crate::{Protocol, Time, wire};

/// Bytes that sealing adds to a [`Class::Bulk`] payload.
pub const BULK_OVERHEAD: usize = wire::HEADER_LEN + wire::TAG_LEN;

/// Bytes that sealing adds to a [`Class::Control`] payload, which travels behind a link report.
pub const CONTROL_OVERHEAD: usize = BULK_OVERHEAD + wire::REPORT_LEN;

/// A position in this node's roster. It never goes on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u32);

impl fmt::Display for PeerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Why a link ended, or a dial failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseReason {
    /// One end no longer heard the other.
    TimedOut,
    /// The peer chose to end it.
    Closed,
    /// The peer made a new session, as after a restart. [`Event::Up`](crate::Event::Up) comes next.
    Replaced,
}

/// The two kinds of sealed packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Carries a link report (acknowledgement, loss and timing) before its payload.
    Control,
    /// Carries its payload and nothing else.
    Bulk,
}

/// A payload that has been authenticated and was not seen before.
#[derive(Debug)]
pub struct Incoming<'a> {
    /// Who sealed it.
    pub peer: PeerId,
    /// Rises by one with each packet that the peer seals, for as long as the link is up.
    pub number: u64,
    /// How it was sealed.
    pub class: Class,
    /// The plain text, which is owned only if it came in fragments.
    pub payload: Cow<'a, [u8]>,
    /// Control only: the highest number of ours that the peer had seen when it sealed this.
    pub acked: Option<u64>,
}

/// What a link has measured.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LinkStats {
    /// The smoothed round trip, queues included.
    pub rtt: Duration,
    /// The shortest recent round trip: the path with no queues.
    pub min_rtt: Duration,
    /// The share of our packets that the peer says it does not get, capped.
    pub loss_out: f32,
    /// The share of the peer's packets that we do not get.
    pub loss_in: f32,
    /// When the last authentic packet arrived.
    pub last_heard: Time,
    /// The most to send on this link, in bit/s, for as long as a queue stands on its path.
    pub rate_limit: Option<u64>,
    /// UDP payload bytes of the authentic packets received.
    pub bytes_in: u64,
    /// UDP payload bytes sealed.
    pub bytes_out: u64,
    /// What the two ends agreed to speak.
    pub protocol: Protocol,
    /// The way to the peer.
    pub path: PathStats,
}

/// Where a link's packets go, and what the path's MTU costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathStats {
    /// The address that packets are sent to.
    pub address: SocketAddr,
    /// The largest IP packet that is thought to reach it.
    pub mtu: usize,
    /// Packets that were sent in fragments.
    pub fragmented_out: u64,
    /// Packets that arrived in fragments.
    pub fragmented_in: u64,
}
