//! A lab peer's testimony: the pieces that it got, and the bad ones that it sent.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use rhizome_mesh::wire::PieceHead;
use rhizome_mesh::{PeerId, Roster, SignedHeader, Time};

use super::audit::{Audit, Exhibit};
use crate::record::Fact;

/// Pieces are counted up for this long, so that they do not take a record each.
const TALLY_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Tally {
    pieces: u32,
    last: Time,
    checked: u32,
    invalid: u32,
}

pub(super) struct Witness {
    me: PeerId,
    tallies: BTreeMap<(PeerId, u64), Tally>,
    tallied_at: Time,
    /// There is none if pieces have no payloads that could be wrong.
    audit: Option<Audit>,
    facts: VecDeque<(Time, Fact)>,
}

impl Witness {
    pub fn new(me: PeerId, roster: Arc<Roster>, has_payloads: bool) -> Witness {
        Witness {
            me,
            tallies: BTreeMap::new(),
            tallied_at: Time::ZERO,
            audit: has_payloads.then(|| Audit::new(roster)),
            facts: VecDeque::new(),
        }
    }

    pub fn got_piece(
        &mut self,
        now: Time,
        from: PeerId,
        link_key: [u8; 32],
        head: &PieceHead,
        piece: &[u8],
    ) {
        let tally = self.tallies.entry((from, head.height.0)).or_default();
        (tally.pieces, tally.last) = (tally.pieces + 1, now);
        if let Some(audit) = &mut self.audit {
            let exhibit = Exhibit { from, link_key, binding: head.binding, piece: piece.to_vec() };
            audit.keep_piece(now, head.height.0, head.generation, exhibit);
        }
    }

    pub fn got_manifest(&mut self, height: u64, generation: u16, manifest: &[u8]) {
        if let Some(audit) = &mut self.audit {
            audit.keep_manifest(height, generation, manifest);
        }
    }

    pub fn sent_bad(
        &mut self,
        now: Time,
        to: PeerId,
        height: u64,
        sent: u32,
        round_trip: Duration,
    ) {
        let (witness, round_trip_us) = (self.me.0, round_trip.as_micros() as u64);
        self.note(
            now,
            Fact::BadPiecesSent { witness, to: to.0, height, sent, arrived: None, round_trip_us },
        );
    }

    pub fn note(&mut self, now: Time, fact: Fact) {
        self.facts.push_back((now, fact));
    }

    pub fn tick(&mut self, now: Time, header: impl Fn(u64) -> Option<SignedHeader>) {
        let findings = self.audit.as_mut().and_then(|audit| audit.examine_next(now, header));
        for (from, height, valid) in findings.into_iter().flatten() {
            let tally = self.tallies.entry((from, height)).or_default();
            tally.checked += 1;
            tally.invalid += u32::from(!valid);
        }
        if now - self.tallied_at < TALLY_FOR {
            return;
        }
        self.tallied_at = now;
        for ((from, height), tally) in std::mem::take(&mut self.tallies) {
            let Tally { pieces, last, checked, invalid } = tally;
            let (witness, from) = (self.me.0, from.0);
            let fact = Fact::PiecesReceived { witness, from, height, pieces, checked, invalid };
            self.note(if pieces > 0 { last } else { now }, fact);
        }
    }

    pub fn poll(&mut self) -> Option<(Time, Fact)> {
        self.facts.pop_front()
    }
}
