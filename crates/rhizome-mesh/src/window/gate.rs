//! Where signed headers wait that may not enter the window yet.
//!
//! A header enters once the position is near enough and the host's [`Judge`] agrees. Until then no
//! piece of its block is taken and it is not passed on, so it costs a signature check and a place here.
//!
//! Invariant: at most [`MAX_WAITING`] headers wait for each neighbour. Losing one does no harm, since
//! it is asked for again while the neighbour lists it.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Unbounded};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::Time;

use crate::header::{Header, SignedHeader};
use crate::judge::{Admission, Judge};
use crate::slot::{Slot, SlotSet};
use crate::wire::MAX_HEIGHTS;

/// The most headers that wait for one neighbour. It is as many as an inventory can list, so that a
/// node can sync even if its judge lets none of them in.
const MAX_WAITING: usize = MAX_HEIGHTS;
/// A header that leaves the gate later than this after its block was published is not taken as
/// live. The neighbours have finished with the block by then, so catch-up fetches it.
const LIVE_IF_WITHIN: Duration = Duration::from_millis(1500);

/// A height, and the digest of a header for it.
type Key = (u64, [u8; 32]);

struct Waiting {
    header: SignedHeader,
    /// When the block was published, if a neighbour announced it as live.
    born: Option<Time>,
    /// The neighbours that have sent this header.
    shown_by: SlotSet,
    /// It will never enter, and is kept so as not to be asked for and judged again.
    is_ignored: bool,
}

#[derive(Default)]
pub(crate) struct Gate {
    judge: Option<Arc<dyn Judge>>,
    waiting: BTreeMap<Key, Waiting>,
    /// Where [`poll_waiting`](Self::poll_waiting) resumes. `None` once it has been through all the
    /// headers.
    cursor: Option<Bound<Key>>,
}

impl Gate {
    pub fn set_judge(&mut self, judge: Arc<dyn Judge>) {
        self.judge = Some(judge);
    }

    pub(super) fn judge(&self, header: &Header) -> Admission {
        self.judge.as_ref().map_or(Admission::Relay, |judge| judge.judge(header))
    }

    /// Keeps a header that a neighbour has sent, and that may not enter.
    pub(super) fn keep(
        &mut self,
        slot: Slot,
        header: &SignedHeader,
        born: Option<Time>,
        is_ignored: bool,
    ) {
        let waiting =
            Waiting { header: header.clone(), born, shown_by: SlotSet::default(), is_ignored };
        self.waiting.entry(key_of(header)).or_insert(waiting);
        self.record_shown(slot, header, born);
    }

    /// Notes that a neighbour has sent a header. Returns whether that header is waiting here.
    pub fn record_shown(&mut self, slot: Slot, header: &SignedHeader, born: Option<Time>) -> bool {
        let Some(waiting) = self.waiting.get_mut(&key_of(header)) else { return false };
        waiting.born = waiting.born.or(born);
        if !waiting.shown_by.contains(slot) {
            waiting.shown_by.insert(slot);
            let mut shown = self.waiting.values_mut().filter(|it| it.shown_by.contains(slot));
            if let Some(highest) = shown.nth(MAX_WAITING) {
                highest.shown_by.remove(slot);
                self.waiting.retain(|_, it| !it.shown_by.is_empty());
            }
        }
        true
    }

    /// Whether a neighbour has sent a header for this height that is waiting here.
    pub fn has_shown(&self, slot: Slot, height: u64) -> bool {
        let mut headers = self.waiting.range((height, [0; 32])..=(height, [u8::MAX; 32]));
        headers.any(|(_, waiting)| waiting.shown_by.contains(slot))
    }

    pub fn leave(&mut self, slot: Slot) {
        self.waiting.values_mut().for_each(|waiting| waiting.shown_by.remove(slot));
        self.waiting.retain(|_, waiting| !waiting.shown_by.is_empty());
    }

    /// The heights in a range for which headers wait to be judged again.
    pub(super) fn put_off(&self, heights: RangeInclusive<u64>) -> impl Iterator<Item = u64> {
        let waiting = self.waiting.iter().filter(|(_, waiting)| !waiting.is_ignored);
        waiting.map(|(&(height, _), _)| height).filter(move |height| heights.contains(height))
    }

    /// Forgets the headers up to the floor, and has [`poll_waiting`](Self::poll_waiting) give the rest.
    pub(super) fn reconsider(&mut self, floor: u64) {
        self.waiting.retain(|&(height, _), _| height > floor);
        self.cursor = Some(Unbounded);
    }

    /// The next header up to a height that is to be judged again, lowest first.
    pub(super) fn poll_waiting(&mut self, limit: u64) -> Option<SignedHeader> {
        let rest = self.waiting.range((self.cursor.take()?, Unbounded));
        let (&key, waiting) =
            rest.take_while(|(key, _)| key.0 <= limit).find(|it| !it.1.is_ignored)?;
        self.cursor = Some(Excluded(key));
        Some(waiting.header.clone())
    }

    pub(super) fn ignore(&mut self, header: &SignedHeader) {
        self.waiting.entry(key_of(header)).and_modify(|waiting| waiting.is_ignored = true);
    }

    /// Removes a header. Returns when its block was published, or `None` if the block is not live.
    pub(super) fn release(&mut self, now: Time, header: &SignedHeader) -> Option<Time> {
        self.waiting.remove(&key_of(header))?.born.filter(|&born| now - born < LIVE_IF_WITHIN)
    }
}

fn key_of(header: &SignedHeader) -> Key {
    (header.height(), *header.digest())
}
