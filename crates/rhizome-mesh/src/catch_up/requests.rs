//! Requests for the headers of the [owed](super::owed) blocks, but for the newest, which
//! [syncing](crate::inventories) asks for.
//!
//! Invariants:
//! - A header that cannot enter never keeps out one that can. Once a neighbour has sent it, its height leaves the line,
//!   and is only [tried again](Source::poll_retries) on the side.
//! - Each neighbour has a line of its own, so false heights delay no other's.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rhizome_link::Time;
use rhizome_multicast::Links;
use rhizome_multicast::slot::{Slot, Slots};
use rhizome_wire::names::Height;
use rhizome_wire::spans::Span;
use rhizome_wire::wire::{Frame, MAX_ASKED};

use super::owed;
use crate::config::Config;
use crate::inventories::{Inventories, MAX_LISTED};
use crate::table::Table;

/// So many headers are asked of a neighbour in one upkeep. The gate verifies no more of its at once.
const PER_UPKEEP: usize = 2 * MAX_ASKED;
/// No second neighbour is asked for a header this soon.
const ANSWERED_WITHIN: Duration = Duration::from_millis(500);
/// The pause after retries of which none has entered.
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// The heights that one neighbour lists and this node lacks.
#[derive(Default)]
struct Source {
    /// A height leaves the line with its request. If that is lost, the neighbour's next list brings the height back.
    line: BTreeSet<Height>,
    /// The neighbour has sent these headers, and they have not entered.
    answered: BTreeSet<Height>,
    /// The last retries, and when the next are due in any case.
    retried: (Vec<Height>, Time),
}

#[derive(Default)]
pub(crate) struct Requests {
    sources: Slots<Source>,
    /// When each request that may yet be answered was sent.
    under_way: BTreeMap<Height, Time>,
}

impl Requests {
    pub fn join(&mut self, slot: Slot) {
        self.sources.insert(slot, Source::default());
    }

    pub fn leave(&mut self, slot: Slot) {
        self.sources.remove(slot);
    }

    /// Takes in all heights of a `span` that a neighbour lists, and whose headers are `lacked`.
    pub fn handle_listed(&mut self, slot: Slot, span: Span, lacked: BTreeSet<Height>) {
        let Some(Source { line, answered, .. }) = self.sources.get_mut(slot) else { return };
        answered.extract_if(span.clone(), |height| !lacked.contains(height)).for_each(drop);
        line.extract_if(span, |_| true).for_each(drop);
        line.extend(lacked.into_iter().filter(|height| !answered.contains(height)));
        keep_newest(line);
    }

    /// A neighbour has sent the header of a height that it lists and this node lacks.
    pub fn record_answer(&mut self, slot: Slot, height: Height) {
        if let Some(Source { line, answered, .. }) = self.sources.get_mut(slot) {
            line.remove(&height);
            answered.insert(height);
            keep_newest(answered);
        }
    }

    /// Puts these heights in line again, since the host has said something new of them.
    pub fn renew(&mut self, span: Span, table: &Table, inventories: &Inventories) {
        for (slot, Source { line, answered, .. }) in self.sources.iter_mut() {
            answered.extract_if(span.clone(), |_| true).for_each(drop);
            let listed = inventories.listed(slot, span.clone()).map(|(height, _)| height);
            line.extend(listed.filter(|&height| table.lacks(height)));
            keep_newest(line);
        }
    }

    /// Asks each neighbour for the next headers, but for none that it `has_shown`.
    pub fn send(
        &mut self,
        now: Time,
        (table, config, inventories): (&Table, &Config, &Inventories),
        has_shown: impl Fn(Slot, Height) -> bool,
        links: &mut Links<'_>,
    ) {
        self.under_way.retain(|_, &mut sent_at| now - sent_at < ANSWERED_WITHIN);
        let has_enough = LazyCell::new(|| table.has_enough_to_fetch(inventories));
        let sources = links.neighbours.sources().map(|(slot, neighbour)| (slot, neighbour.id));
        let mut sources =
            Vec::from_iter(sources.filter(|&(slot, _)| {
                self.sources.get(slot).is_some_and(|source| !source.is_idle())
            }));
        // A neighbour that never answers must not be the first to be asked each time.
        sources.shuffle(links.rng);
        for (slot, peer) in sources {
            let (Some(source), Some(inventory)) =
                (self.sources.get_mut(slot), inventories.latest(slot))
            else {
                continue;
            };
            let mut newest =
                owed::newest_of(inventory, |at| has_shown(slot, at), (table, config)).headers;
            newest.sort();
            let is_news = |height| {
                owed::may_take(height, table, config)
                    && !has_shown(slot, height)
                    && newest.binary_search(&height).is_err()
            };
            let mut asked = owed::next_of(slot, table, inventories);
            asked.retain(|&height| is_news(height));
            asked.truncate(MAX_ASKED);
            self.under_way.extend(asked.iter().map(|&height| (height, now)));
            // The newest headers show how many older ones the window has room for.
            if inventories.has_had_time_to_sync(now) {
                let lowest = if *has_enough { table.edge().plus(1) } else { Height::ZERO };
                let spans = owed::window_and_tail(slot, table, inventories)
                    .map(|span| lowest.max(*span.start())..=*span.end());
                let spans = Vec::from_iter(spans.into_iter().filter(|span| !span.is_empty()));
                let is_free = |height| !self.under_way.contains_key(&height);
                let is_wanted = |height| is_free(height) && is_news(height);
                asked.extend(source.poll_retries(now, (&spans, is_wanted), table, links.rng));
                for span in spans {
                    let taken = source.line.extract_if(span, |&height| is_free(height));
                    asked.extend(taken.filter(|&at| is_news(at)).take(PER_UPKEEP - asked.len()));
                }
                self.under_way.extend(asked.iter().map(|&height| (height, now)));
            }
            for heights in asked.chunks(MAX_ASKED) {
                links.send(peer, &Frame::HeaderRequest(heights.to_vec()));
            }
        }
    }
}

impl Source {
    fn is_idle(&self) -> bool {
        self.line.is_empty() && self.answered.is_empty()
    }

    /// The answered heights to ask for again, since the gate has no room for all and the judge may have decided since.
    /// Half are the lowest, for a host that executes in order. The others are drawn, in case those never enter.
    /// Once one has entered, more may, so all get in line again.
    fn poll_retries(
        &mut self,
        now: Time,
        (spans, is_wanted): (&[Span], impl Fn(Height) -> bool),
        table: &Table,
        rng: &mut impl Rng,
    ) -> Vec<Height> {
        let (last, due_at) = &self.retried;
        let has_entered = last.iter().any(|&height| !table.lacks(height));
        if now < *due_at && !has_entered {
            return Vec::new();
        }
        self.answered.retain(|&height| table.lacks(height));
        let answered = spans.iter().rev().flat_map(|span| self.answered.range(span.clone()));
        let mut heights = Vec::from_iter(answered.copied().filter(|&height| is_wanted(height)));
        if has_entered && spans.iter().all(|span| self.line.range(span.clone()).next().is_none()) {
            self.answered.retain(|height| heights.binary_search(height).is_err());
            self.line.extend(heights.drain(..));
        }
        let others = heights.split_off(heights.len().min(MAX_ASKED / 2));
        heights.extend(others.sample(rng, MAX_ASKED / 2));
        self.retried = (heights.clone(), now + RETRY_EVERY);
        heights
    }
}

fn keep_newest(heights: &mut BTreeSet<Height>) {
    while heights.len() > MAX_LISTED {
        heights.pop_first();
    }
}
