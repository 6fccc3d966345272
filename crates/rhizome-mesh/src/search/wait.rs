//! This node's wait for one block: its place in line, and what the node may say if the block does not come.
//!
//! Invariant: silence counts as "not found" only if neighbours passed the query on a second time, and the node was
//! listening. A flood is over in 300 ms, which a holder may miss although it is in reach.

use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::slot::{Slot, SlotSet};
use rhizome_wire::wire::Flood;

use super::GIVE_UP_AFTER;

/// How long a search is kept after it was last of use. A flooded query that comes meanwhile is a
/// duplicate, and is not passed on again.
pub(super) const KEPT_FOR: Duration = Duration::from_millis(1500);

/// How long a node asks only its store and its neighbours, before it floods the query to the whole
/// mesh.
const FLOOD_AFTER: Duration = Duration::from_millis(200);
/// A flooded query has crossed any mesh, and its offers have come back, within this time.
const ANSWERED_WITHIN: Duration = Duration::from_secs(2);

pub(super) struct Wait {
    /// The host has asked for the block. Otherwise an [inquiry](crate::inquiries) has.
    is_for_host: bool,
    since: Time,
    /// The earliest place goes first.
    place: Time,
    /// When the search first had its turn. Only in its turn does it ask and pull.
    first_turn_at: Option<Time>,
    has_turn: bool,
    /// How many times the node has signed the query.
    floods: u32,
    /// The neighbours that have passed a query for the block on since the last of those times, as they do to its asker too.
    echoed: SlotSet,
    /// When half of the neighbours had, for a flood after the first.
    echoed_at: Option<Time>,
    /// The query that the node has signed last, and when.
    flood: Option<(Flood, Time)>,
    /// The node may have missed an offer.
    is_in_doubt: bool,
}

impl Wait {
    pub fn new(now: Time, place: Time) -> Wait {
        Wait {
            is_for_host: true,
            since: now,
            place,
            first_turn_at: None,
            has_turn: false,
            floods: 0,
            echoed: SlotSet::default(),
            echoed_at: None,
            flood: None,
            is_in_doubt: false,
        }
    }

    /// The wait of an inquiry, which is last in line.
    pub fn unasked(now: Time) -> Wait {
        Wait { is_for_host: false, ..Wait::new(now, Time::MAX) }
    }

    pub fn is_for_host(&self) -> bool {
        self.is_for_host
    }

    pub fn since(&self) -> Time {
        self.since
    }

    pub fn place(&self) -> Time {
        self.place
    }

    pub fn is_over(&self, now: Time) -> bool {
        now - self.since >= GIVE_UP_AFTER
    }

    pub fn has_turn(&self) -> bool {
        self.has_turn
    }

    pub fn set_turn(&mut self, now: Time, has_turn: bool) {
        self.has_turn = has_turn;
        self.first_turn_at = self.first_turn_at.or(has_turn.then_some(now));
    }

    /// How long ago the search first had its turn. It is zero before then.
    pub fn asked_for(&self, now: Time) -> Duration {
        now - self.first_turn_at.unwrap_or(now)
    }

    pub fn is_flooding(&self, now: Time) -> bool {
        self.asked_for(now) >= FLOOD_AFTER
    }

    /// What a query is flooded with now. Neighbours charge a flood again each time that they have
    /// forgotten it, so the node pays as often: `sign` is told how many went before, and may refuse.
    pub fn flood(&mut self, now: Time, sign: impl FnOnce(u32) -> Option<Flood>) -> Option<Flood> {
        if self.is_flooding(now) && self.flood.is_none_or(|(_, at)| now - at >= KEPT_FOR) {
            self.flood = sign(self.floods).map(|flood| (flood, now));
            if self.flood.is_some() {
                (self.floods, self.echoed) = (self.floods + 1, SlotSet::default());
            }
        }
        self.flood.map(|(flood, _)| flood)
    }

    pub fn record_echo(&mut self, slot: Slot) {
        self.echoed.insert(slot);
    }

    /// Notes when half of the `sources` have passed the query on. A neighbour drops it in silence if the
    /// budget that pays for it is used up, which followers share.
    pub fn count_echoes(&mut self, now: Time, sources: SlotSet) {
        let echoed = sources.iter().filter(|&slot| self.echoed.contains(slot)).count();
        let is_echoed = self.floods > 1 && echoed * 2 >= sources.len();
        self.echoed_at = self.echoed_at.or(is_echoed.then_some(now));
    }

    pub fn record_doubt(&mut self) {
        self.is_in_doubt = true;
    }

    /// Whether any holder in reach would have been heard by now.
    pub fn is_conclusive(&self, now: Time) -> bool {
        !self.is_in_doubt && self.echoed_at.is_some_and(|at| now - at >= ANSWERED_WITHIN)
    }
}
