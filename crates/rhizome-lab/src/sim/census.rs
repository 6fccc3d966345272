//! What a simulated node's sends and datagrams hold, for `sim --counters`.

use rhizome_mesh::Outgoing;
use rhizome_mesh::wire::Frame;

/// What a send is made for. Other frames may ride along.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Pieces,
    Manifests,
    Feedback,
    OtherFrames,
    /// Keepalives, probes, handshakes, direct datagrams and padding.
    Link,
}

const NAMES: [&str; 5] = ["pieces", "manifests", "feedback", "other_frames", "link"];

impl Kind {
    pub fn of(outgoing: &Outgoing) -> Self {
        match Frame::parse(&outgoing.frames[..outgoing.frame_len]) {
            Ok(Frame::Piece(..)) => Self::Pieces,
            Ok(Frame::Manifest { .. }) => Self::Manifests,
            Ok(Frame::Feedback(_)) => Self::Feedback,
            _ => Self::OtherFrames,
        }
    }
}

#[derive(Default)]
pub(super) struct Census {
    sends: [u64; NAMES.len()],
    datagrams: [u64; NAMES.len()],
}

impl Census {
    pub fn record_send(&mut self, kind: Kind, datagrams: usize) {
        self.sends[kind as usize] += 1;
        self.datagrams[kind as usize] += datagrams as u64;
    }

    /// Each count, under the name that `--counters` prints.
    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        let named = |unit, counts| {
            NAMES.iter().zip(counts).map(move |(kind, count)| (format!("{unit}_for_{kind}"), count))
        };
        named("sends", self.sends).chain(named("datagrams", self.datagrams))
    }
}
