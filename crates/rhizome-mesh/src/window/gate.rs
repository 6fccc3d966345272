//! Which signed headers enter the window, and where the others wait.
//!
//! A header enters once the position is near enough and the host's [`Judge`] agrees. Until then no
//! piece of its block is taken and it is not passed on, so it costs a signature check and a place here.
//!
//! Invariant: at most [`MAX_WAITING`] headers wait for each neighbour. Losing one does no harm, since
//! it is asked for again while the neighbour lists it.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use rhizome_link::Time;

use super::Window;
use crate::header::SignedHeader;
use crate::judge::{Admission, Judge};
use crate::slot::{Slot, SlotSet};
use crate::wire::MAX_HEIGHTS;

/// As many as an inventory can list, so that a node can sync whatever its judge says of them.
const MAX_WAITING: usize = MAX_HEIGHTS;
/// A header that has waited for longer is no longer live. Its neighbours have finished with the
/// block, which is fetched like any that was missed.
const LIVE_IF_WITHIN: Duration = Duration::from_millis(1500);

/// A height, and the digest of a header for it.
type Key = (u64, [u8; 32]);

struct Waiting {
    header: SignedHeader,
    born: Option<Time>,
    shown_by: SlotSet,
    /// It will never enter, and is kept so as not to be asked for and judged again.
    is_ignored: bool,
}

#[derive(Default)]
pub(crate) struct Gate {
    judge: Option<Arc<dyn Judge>>,
    waiting: BTreeMap<Key, Waiting>,
    /// How far [`poll_admitted`](Self::poll_admitted) has got, while it has more to look at.
    cursor: Option<Bound<Key>>,
}

impl Gate {
    pub fn set_judge(&mut self, judge: Arc<dyn Judge>) {
        self.judge = Some(judge);
    }

    /// Whether a header with a true signature may enter now. If not, it waits.
    pub fn admit(
        &mut self,
        from: Option<Slot>,
        header: &SignedHeader,
        born: Option<Time>,
        window: &Window,
    ) -> bool {
        let admission = self.admission(header, window);
        if let Some(slot) = from.filter(|_| admission != Admission::Relay) {
            let (shown_by, is_ignored) = (SlotSet::default(), admission == Admission::Ignore);
            let waiting = Waiting { header: header.clone(), born, shown_by, is_ignored };
            self.waiting.entry(key_of(header)).or_insert(waiting);
            self.record_shown(slot, header, born);
        }
        admission == Admission::Relay
    }

    /// Notes that a neighbour has sent a header. Returns whether that one is waiting.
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

    /// Whether a neighbour has backed a height with a header that is waiting.
    pub fn has_shown(&self, slot: Slot, height: u64) -> bool {
        let mut headers = self.waiting.range((height, [0; 32])..=(height, [u8::MAX; 32]));
        headers.any(|(_, waiting)| waiting.shown_by.contains(slot))
    }

    pub fn leave(&mut self, slot: Slot) {
        self.waiting.values_mut().for_each(|waiting| waiting.shown_by.remove(slot));
        self.waiting.retain(|_, waiting| !waiting.shown_by.is_empty());
    }

    /// Has the waiting headers looked at again, because the position or the host's mind has changed.
    pub fn reconsider(&mut self, window: &Window) {
        self.waiting.retain(|&(height, _), _| height > window.floor());
        self.cursor = Some(Unbounded);
    }

    /// The next header that may enter after all, lowest first, and when it was published if it is live.
    pub fn poll_admitted(
        &mut self,
        now: Time,
        window: &Window,
    ) -> Option<(SignedHeader, Option<Time>)> {
        loop {
            let mut rest = self.waiting.range((self.cursor.take()?, Unbounded));
            let (&key, waiting) = rest.find(|(_, waiting)| !waiting.is_ignored)?;
            self.cursor = (key.0 <= window.position.limit()).then_some(Excluded(key));
            match self.admission(&waiting.header, window) {
                Admission::Later => {}
                Admission::Ignore => self.waiting.get_mut(&key)?.is_ignored = true,
                Admission::Relay => {
                    let Waiting { header, born, .. } = self.waiting.remove(&key)?;
                    return Some((header, born.filter(|&born| now - born < LIVE_IF_WITHIN)));
                }
            }
        }
    }

    fn admission(&self, header: &SignedHeader, window: &Window) -> Admission {
        // A producer must learn of all that it has signed, or it might sign a height again.
        if header.fields().producer == window.me {
            Admission::Relay
        } else if !window.is_due(header) && window.get(header.height()).is_none() {
            Admission::Later
        } else {
            self.judge.as_ref().map_or(Admission::Relay, |judge| judge.judge(header.fields()))
        }
    }
}

fn key_of(header: &SignedHeader) -> Key {
    (header.height(), *header.digest())
}
