//! Asking pins, after each vote, what they have at the heights of blocks that this node refuses.
//!
//! A pin also lists heights at which only others have blocks, so its votes do not show when it gets a winner. One
//! [survey](crate::survey) of that pin covers all such heights among the newest, and waits for no other pin.
//!
//! Invariants:
//! - A node that refuses no block asks nothing.
//! - A sheet with no block at a height excuses only votes that came before it was asked for. A later vote may be as of
//!   an earlier time, and yet rest on a block that the pin has stored since.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_link::{PeerId, Time};
use rhizome_multicast::time::STALE_AFTER;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::wire::{Names, NamesRequest};

use crate::polls::{Holdings, Polls};
use crate::survey::Survey;

/// A survey of one pin.
struct Recheck {
    survey: Survey,
    heights: BTreeSet<Height>,
    /// The time of the pin's latest vote when the survey began.
    voted_at: Time,
}

#[derive(Default)]
pub(crate) struct Rechecks {
    /// A refused block at each height that the pins are asked about.
    watched: BTreeMap<Height, BlockName>,
    under_way: BTreeMap<PeerId, Recheck>,
    /// The vote after which a pin has last named a block of use. It is asked again only after another.
    named_at: BTreeMap<(Height, PeerId), Time>,
    /// The heights with such a name, which an inquiry has yet to follow up.
    leads: BTreeSet<Height>,
}

impl Rechecks {
    /// Excuses the votes that the answers so far allow, and begins surveys for newer ones.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        stuck: &[Height],
        own: &Holdings<'_>,
        polls: &mut Polls,
    ) {
        let refused = stuck.iter().filter(|_| polls.is_second_hand()).filter_map(|&height| {
            let known = self.watched.get(&height).copied().filter(|&name| own.refuses(name));
            Some((height, known.or_else(|| own.refused_at(height))?))
        });
        self.watched = refused.collect();
        if self.watched.is_empty() {
            *self = Rechecks::default();
            return;
        }
        let needed = polls.needed(own);
        self.watched.retain(|height, _| needed.contains(height));
        self.named_at.retain(|(height, _), _| self.watched.contains_key(height));
        self.leads.retain(|height| self.watched.contains_key(height));
        self.conclude(now, own, polls);
        for pin in polls.members() {
            let Some((voted_at, mut heights)) = polls.unexcused(pin, own) else { continue };
            heights.retain(|&height| {
                self.watches(height) && self.named_at.get(&(height, pin)) < Some(&voted_at)
            });
            if let Some((&lowest, &highest)) = heights.first().zip(heights.last()) {
                // Another kind of survey may begin in the same instant, and must not share the stamp.
                let survey = Survey::new(polls.stamp(now) ^ (1 << 62), lowest..=highest);
                self.under_way.entry(pin).or_insert(Recheck { survey, heights, voted_at });
            }
        }
    }

    fn conclude(&mut self, now: Time, own: &Holdings<'_>, polls: &mut Polls) {
        self.under_way.retain(|&pin, &mut Recheck { ref survey, ref heights, voted_at }| {
            let Some((_, sheet)) = survey.sheets().next() else {
                return now - voted_at < STALE_AFTER && polls.members().any(|other| other == pin);
            };
            for (&height, &refused) in self.watched.iter().filter(|(at, _)| heights.contains(at)) {
                let named = sheet.names.get(&height);
                match named.map(|name| (BlockName { height, hash: name.hash }, name.is_held)) {
                    Some((name, _)) if !own.refuses(name) => {
                        self.named_at.insert((height, pin), voted_at);
                        self.leads.insert(height);
                    }
                    Some((name, true)) => polls.excuse(pin, name, Time::MAX),
                    _ => polls.excuse(pin, refused, voted_at),
                }
            }
            polls.review(now, own);
            false
        });
    }

    /// Asks about a refused block's height from now on, although another header may be listed there.
    pub fn watch(&mut self, refused: BlockName) {
        self.watched.insert(refused.height, refused);
    }

    pub fn watches(&self, height: Height) -> bool {
        self.watched.contains_key(&height)
    }

    /// The heights at which a pin has named a block that this node does not refuse.
    pub fn leads(&self) -> impl Iterator<Item = Height> {
        self.leads.iter().rev().copied()
    }

    /// Records that an inquiry has begun for these heights.
    pub fn record_inquiry(&mut self, heights: &[Height]) {
        self.leads.retain(|height| !heights.contains(height));
    }

    /// The requests that are due.
    pub fn poll_round(&mut self, now: Time) -> Vec<(PeerId, NamesRequest)> {
        let pins = self.under_way.iter_mut();
        pins.flat_map(|(&pin, check)| check.survey.poll_round(now, std::iter::once(pin))).collect()
    }

    pub fn handle_names(&mut self, from: PeerId, names: &Names) {
        if let Some(check) = self.under_way.get_mut(&from) {
            check.survey.handle_names(from, names);
        }
    }
}
