//! What an endpoint has thrown away, and why.

/// Why a datagram was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dropped {
    /// Not a datagram of this protocol.
    Malformed,
    /// From a node that has no version of the protocol in common with this one.
    OtherVersion,
    /// From a node of another network, or one with another MTU.
    OtherNetwork,
    /// Names a key that the caller does not know or does not admit.
    Stranger,
    /// Belongs to no link or dial, as late packets do after a link has ended.
    NoSession,
    /// Failed its authentication.
    Forged,
    /// Seen before, or too old to tell.
    Replayed,
    /// Would have cost more work or memory than the endpoint allows.
    Overload,
}

impl Dropped {
    /// Every reason.
    pub const ALL: [Dropped; 8] = [
        Dropped::Malformed,
        Dropped::OtherVersion,
        Dropped::OtherNetwork,
        Dropped::Stranger,
        Dropped::NoSession,
        Dropped::Forged,
        Dropped::Replayed,
        Dropped::Overload,
    ];

    /// A label for logs and metrics.
    pub fn name(self) -> &'static str {
        match self {
            Dropped::Malformed => "malformed",
            Dropped::OtherVersion => "other_version",
            Dropped::OtherNetwork => "other_network",
            Dropped::Stranger => "stranger",
            Dropped::NoSession => "no_session",
            Dropped::Forged => "forged",
            Dropped::Replayed => "replayed",
            Dropped::Overload => "overload",
        }
    }
}

/// Totals since an endpoint was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    dropped: [u64; Dropped::ALL.len()],
    /// Handshakes on which curve arithmetic was spent, as dialler or as responder.
    pub handshakes: u64,
    /// Initiations answered with a cookie because too many were arriving.
    pub cookies_sent: u64,
    /// Links that came up.
    pub links_up: u64,
    /// Links that ended because one end no longer heard the other.
    pub links_lost: u64,
    /// Times that a link moved to another address of its peer.
    pub migrations: u64,
    /// Proofs that another process runs with this endpoint's key.
    pub twin_sightings: u64,
}

impl Counters {
    /// How many datagrams were dropped for this reason.
    pub fn dropped(&self, reason: Dropped) -> u64 {
        self.dropped[reason as usize]
    }

    /// Each reason's label and count.
    pub fn drops(&self) -> impl Iterator<Item = (&'static str, u64)> {
        Dropped::ALL.into_iter().map(|reason| (reason.name(), self.dropped(reason)))
    }

    /// Counts one datagram as dropped.
    pub fn count(&mut self, reason: Dropped) {
        self.dropped[reason as usize] += 1;
    }
}
