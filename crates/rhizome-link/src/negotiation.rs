//! How the two ends of a link agree on a protocol version and on optional features.
//!
//! Each puts its [`Offer`] in its handshake message, and both work out the same [`Protocol`]. The
//! offers are authenticated with the rest of the handshake, so nobody between the two can lower them.
//!
//! A release offers the newest version of the one before, and no older one. So it keeps at most two framings.

/// The version that the feature `next-release` adds. A control packet then has its report after its frames.
const REHEARSED: Option<u8> = if cfg!(feature = "next-release") { Some(15) } else { None };

/// What a node is able to speak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    /// The oldest version of the sealed packets and of the frames in them.
    pub oldest: u8,
    /// The newest.
    pub newest: u8,
    /// One bit for each optional feature. None is defined yet.
    pub features: u32,
}

/// What one link speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Protocol {
    /// The newest version that both ends offered.
    pub version: u8,
    /// The features that both ends offered.
    pub features: u32,
}

impl Protocol {
    /// The parts of a control packet, in the order in which this link sends them.
    #[inline]
    pub(crate) fn lay_out<'a>(self, report: &'a [u8], frames: &'a [u8]) -> [&'a [u8]; 2] {
        if Some(self.version) == REHEARSED { [frames, report] } else { [report, frames] }
    }

    /// The report and the frames of a control packet, unless it is too short.
    #[inline]
    pub(crate) fn take_apart<const N: usize>(self, plain: &[u8]) -> Option<(&[u8; N], &[u8])> {
        if Some(self.version) == REHEARSED {
            plain.split_last_chunk().map(|(frames, report)| (report, frames))
        } else {
            plain.split_first_chunk()
        }
    }
}

impl Offer {
    /// What this release speaks.
    pub const CURRENT: Offer = Offer {
        oldest: 14,
        newest: if let Some(next) = REHEARSED { next } else { 14 },
        features: 0,
    };

    pub(crate) const LEN: usize = 6;

    pub(crate) fn agree(self, theirs: Offer) -> Option<Protocol> {
        let version = self.newest.min(theirs.newest);
        let features = self.features & theirs.features;
        (version >= self.oldest.max(theirs.oldest)).then_some(Protocol { version, features })
    }

    pub(crate) fn from_bytes([oldest, newest, features @ ..]: [u8; Offer::LEN]) -> Offer {
        Offer { oldest, newest, features: u32::from_le_bytes(features) }
    }

    pub(crate) fn to_bytes(self) -> [u8; Offer::LEN] {
        let [f0, f1, f2, f3] = self.features.to_le_bytes();
        [self.oldest, self.newest, f0, f1, f2, f3]
    }
}
