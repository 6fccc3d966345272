//! What a simulated node's sends and datagrams hold, for `sim --counters`.

use std::collections::BTreeMap;

use rhizome_mesh::Outgoing;
use rhizome_mesh::wire::Frame;

/// What a send is made for. Other frames may ride along.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Kind(&'static str);

impl Kind {
    pub fn of(outgoing: &Outgoing) -> Self {
        Self(match Frame::parse(&outgoing.frames[..outgoing.frame_len]) {
            Ok(Frame::Piece(..)) => "pieces",
            Ok(Frame::Manifest { .. }) => "manifests",
            Ok(Frame::Feedback(_)) => "feedback",
            Ok(Frame::Header { .. }) => "headers",
            Ok(Frame::Adverts(_)) => "adverts",
            Ok(Frame::Inventory(_)) => "inventories",
            Ok(Frame::Vouchers(_)) => "vouchers",
            Ok(Frame::ReportRequest(_) | Frame::ReportList(_) | Frame::Reports(_)) => "reports",
            _ => "other_frames",
        })
    }

    /// The kind of a datagram that holds no frame for a neighbour, by its first byte.
    pub fn of_link(datagram: &[u8]) -> Self {
        Self(match datagram.first() {
            Some(6 | 14) => "keepalives",
            Some(9) => "padding",
            Some(10) => "path_tests",
            Some(11 | 12) => "direct",
            _ => "probes_and_others",
        })
    }
}

/// The sends and the datagrams of each kind.
#[derive(Default)]
pub(super) struct Census(BTreeMap<Kind, (u64, u64)>);

impl Census {
    pub fn record_send(&mut self, kind: Kind, count: usize) {
        let (sends, datagrams) = self.0.entry(kind).or_default();
        *sends += 1;
        *datagrams += count as u64;
    }

    /// Each count, under the name that `--counters` prints.
    pub fn counters(&self) -> impl Iterator<Item = (String, u64)> {
        self.0.iter().flat_map(|(Kind(kind), &(sends, datagrams))| {
            [(format!("sends_for_{kind}"), sends), (format!("datagrams_for_{kind}"), datagrams)]
        })
    }
}
