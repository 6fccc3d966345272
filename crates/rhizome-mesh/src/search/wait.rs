//! This node's wait for one block: its place in line, and what the node may say if the block does not come.
//!
//! Invariants:
//! - Silence counts as "not found" only if neighbours passed the query on a second time, and the node was
//!   listening. A flood is over in 300 ms, which a holder may miss although it is in reach.
//! - Calls share the floods, but each has its own time, and is judged only by what began after it.

use std::collections::VecDeque;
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

/// What a call wants a block for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// The host gets the block, which is delivered whatever the judge, a cancel or another block of its height.
    Order,
    /// The host gets the block, and the node remains as it was.
    Read,
    /// An [inquiry](crate::inquiries) has the block delivered if the gate admits it. Nobody awaits an answer.
    Inquiry,
}

pub(super) struct Wait {
    since: Time,
    /// The calls that have had no answer, oldest first.
    calls: VecDeque<Call>,
    /// The earliest place goes first.
    place: Time,
    /// When the search first had its turn. Only in its turn does it ask and pull.
    first_turn_at: Option<Time>,
    has_turn: bool,
    /// The neighbours that have passed a query for the block on since the node last signed one, as they do to its asker too.
    echoed: SlotSet,
    /// The query that the node has signed last, and when.
    flood: Option<(Flood, Time)>,
}

/// The calls for a block that were made at one time, for one purpose.
pub(super) struct Call {
    pub at: Time,
    pub purpose: Purpose,
    /// How many times the node has signed the query since.
    floods: u32,
    /// When half of the neighbours had passed on one of those after the first.
    echoed_at: Option<Time>,
    /// The host's store has answered since.
    is_looked_up: bool,
    /// The node may have missed an offer.
    is_in_doubt: bool,
}

impl Call {
    fn new(at: Time, purpose: Purpose) -> Call {
        Call { at, purpose, floods: 0, echoed_at: None, is_looked_up: false, is_in_doubt: false }
    }

    /// Whether any holder in reach would have been heard by now.
    pub fn is_conclusive(&self, now: Time) -> bool {
        self.is_looked_up
            && !self.is_in_doubt
            && self.echoed_at.is_some_and(|at| now - at >= ANSWERED_WITHIN)
    }
}

impl Wait {
    pub fn new(now: Time, place: Time, purpose: Purpose) -> Wait {
        Wait {
            since: now,
            calls: VecDeque::from([Call::new(now, purpose)]),
            place,
            first_turn_at: None,
            has_turn: false,
            echoed: SlotSet::default(),
            flood: None,
        }
    }

    pub fn has(&self, purpose: Purpose) -> bool {
        self.calls.iter().any(|call| call.purpose == purpose)
    }

    /// Whether the host awaits an answer.
    pub fn is_for_host(&self) -> bool {
        self.has(Purpose::Order) || self.has(Purpose::Read)
    }

    /// Whether the block may be delivered for this wait's sake.
    pub fn may_deliver(&self) -> bool {
        self.has(Purpose::Order) || self.has(Purpose::Inquiry)
    }

    /// Takes the call of an inquiry over from the wait that this one replaces.
    pub fn inherit_inquiry(&mut self, former: Wait) {
        for call in former.calls.into_iter().filter(|call| call.purpose == Purpose::Inquiry) {
            self.calls.push_front(call);
        }
    }

    /// Drops the host's calls, and returns whether an inquiry's is left. That is last in line.
    pub fn leave_to_inquiry(&mut self) -> bool {
        let is_left = self.has(Purpose::Inquiry);
        if is_left {
            self.calls.retain(|call| call.purpose == Purpose::Inquiry);
            self.place = Time::MAX;
        }
        is_left
    }

    pub fn since(&self) -> Time {
        self.since
    }

    pub fn place(&self) -> Time {
        self.place
    }

    pub fn add_call(&mut self, now: Time, purpose: Purpose) {
        let mut latest = self.calls.iter().rev().take_while(|call| call.at >= now);
        if latest.all(|call| call.purpose != purpose) {
            self.calls.push_back(Call::new(now, purpose));
        }
    }

    /// Takes a call whose time is up.
    pub fn poll_overdue(&mut self, now: Time) -> Option<Call> {
        self.calls.pop_front_if(|call| now - call.at >= GIVE_UP_AFTER)
    }

    pub fn has_calls(&self) -> bool {
        !self.calls.is_empty()
    }

    /// Begins the wait anew for the calls that it has, if it has lasted as long as one does. Returns whether it did.
    pub fn renew(&mut self, now: Time) -> bool {
        let is_due = now - self.since >= GIVE_UP_AFTER;
        if is_due {
            self.since = now;
        }
        is_due
    }

    /// The time of the latest call that is on its way to "not found".
    pub fn needs_denial(&self) -> Option<Time> {
        self.calls.iter().rfind(|call| call.floods > 1 && !call.is_in_doubt).map(|call| call.at)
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
    /// forgotten it, so the node pays as often: `sign` is told how many the latest call has had, and may refuse.
    pub fn flood(&mut self, now: Time, sign: impl FnOnce(u32) -> Option<Flood>) -> Option<Flood> {
        if self.is_flooding(now) && self.flood.is_none_or(|(_, at)| now - at >= KEPT_FOR) {
            let earlier = self.calls.back().map_or(0, |call| call.floods);
            self.flood = sign(earlier).map(|flood| (flood, now));
            if self.flood.is_some() {
                self.calls.iter_mut().for_each(|call| call.floods += 1);
                self.echoed = SlotSet::default();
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
        if echoed * 2 >= sources.len() {
            for call in self.calls.iter_mut().filter(|call| call.floods > 1) {
                call.echoed_at.get_or_insert(now);
            }
        }
    }

    pub fn record_lookup(&mut self) {
        self.calls.iter_mut().for_each(|call| call.is_looked_up = true);
    }

    pub fn record_doubt(&mut self) {
        self.calls.iter_mut().for_each(|call| call.is_in_doubt = true);
    }
}
