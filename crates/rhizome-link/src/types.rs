//! The vocabulary that the layers above share with the link.

use std::borrow::Cow;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use crate::{Protocol, Time, wire};

/// Bytes that sealing adds to a [`Class::Bulk`] payload.
pub const BULK_OVERHEAD: usize = wire::HEADER_LEN + wire::TAG_LEN;

/// Bytes that sealing adds to a [`Class::Control`] payload, which travels behind a link report.
pub const CONTROL_OVERHEAD: usize = BULK_OVERHEAD + wire::REPORT_LEN;

/// The longest payload that is sure to get through a link at an MTU, in fragments if need be. It passes the MTU a
/// little, since a producer's generators take 32 bytes for each 31.5 of a piece.
pub fn max_payload_len(mtu: usize) -> usize {
    mtu + mtu / 64
}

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

/// The kinds of sealed packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Carries a link report (acknowledgement, loss and timing) before its payload.
    Control,
    /// Carries its payload and nothing else.
    Bulk,
    /// Like bulk, but sent only to find out how fast a path is. The receiver discards the payload,
    /// and keeps the losses out of its estimate.
    Padding,
}

/// An authentic payload that arrived within 2 s after this end closed its link.
#[derive(Debug)]
pub struct Stray {
    /// Who sealed it.
    pub peer: PeerId,
    /// The closed link's [binding key](crate::Endpoint::binding_key).
    pub binding_key: [u8; 32],
    /// The plain text.
    pub payload: Vec<u8>,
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
    /// When the newest packet that the peer has echoed left here. Unlike the round trips, this shows a wait at either end at once.
    pub echoed: Time,
    /// The most that the peer wants us to send. See [`Endpoint::set_grant`].
    ///
    /// [`Endpoint::set_grant`]: crate::Endpoint::set_grant
    pub grant: Option<Grant>,
    /// What has become of our packets, by the peer's word.
    pub outward: Outward,
    /// What has become of the peer's packets.
    pub inward: Inward,
    /// UDP payload bytes of the authentic packets received.
    pub bytes_in: u64,
    /// UDP payload bytes sealed.
    pub bytes_out: u64,
    /// What the two ends agreed to speak.
    pub protocol: Protocol,
    /// The way to the peer.
    pub path: PathStats,
}

/// The most that one end of a link wants the other to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// In IP bit/s.
    pub bits_per_s: u64,
    /// A bottleneck is known to be on the way, so bursts should be short too.
    pub is_narrow: bool,
}

/// Where a link's packets go, and what the path's MTU costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PathStats {
    /// The address that packets are sent to.
    pub address: SocketAddr,
    /// The address of this host that they leave from, unless the kernel chooses.
    pub source: Option<IpAddr>,
    /// The largest IP packet that is thought to reach the peer.
    pub mtu: usize,
    /// Packets that were sent in fragments.
    pub fragmented_out: u64,
    /// Packets that arrived in fragments.
    pub fragmented_in: u64,
}

/// Feedback on the packets that we sent. A hostile peer can say what it likes, except that `settled`
/// and `lost` never fall, and `lost <= settled <= sent`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outward {
    /// How many packets were sent, which is also the number of the next.
    pub sent: u64,
    /// Every packet with a lower number has either arrived or is lost.
    pub settled: u64,
    /// How many of those are lost.
    pub lost: u64,
    /// How long the newest control packet that the peer has echoed waited in queues.
    pub queue: Duration,
    /// The number of the newest bulk or padding packet that arrived, and how long it waited.
    pub bulk_queue: Option<(u64, Duration)>,
}

/// What we have seen of the packets that the peer sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Inward {
    /// Totals since the link came up, without the times when padding arrived.
    pub losses: Losses,
    /// How long the newest control packet waited in queues.
    pub queue: Duration,
    /// By how long packets are overtaken, if many are by over 30 ms.
    pub overtaken_by: Duration,
    /// The peer says that its own uplink is congested, so the path is not to blame.
    pub is_sender_congested: bool,
    /// The peer says that it is so short of CPU that it reads its socket late.
    pub is_sender_behind: bool,
    /// The IP bytes of packets of over two fragments, less those of the whole packets that they gave: spares, headers
    /// and the remains of lost packets. It is a total since the link came up, which falls when a packet becomes whole.
    pub excess_bytes: u64,
}

/// A count of packets and of the losses among them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Losses {
    /// The packets that are known to have either arrived or been lost.
    pub packets: u64,
    /// The lost ones.
    pub lost: u64,
    /// The sum of the squared lengths of the runs of losses, from which their variance follows.
    pub runs_squared: u64,
}

impl Losses {
    /// What has been added to these totals since an `earlier` copy of them.
    pub fn since(self, earlier: Losses) -> Losses {
        Losses {
            packets: self.packets.saturating_sub(earlier.packets),
            lost: self.lost.saturating_sub(earlier.lost),
            runs_squared: self.runs_squared.saturating_sub(earlier.runs_squared),
        }
    }
}
