//! The twelve seats at a block: a node exchanges its pieces with no more peers than that, however
//! its neighbours change meanwhile.

use rhizome_link::{PeerId, Time};

use super::{Dealings, Stage, Transfer};
use crate::Suite;
use crate::overlay::MAX_NEIGHBOURS;
use crate::peer::Slot;

impl<S: Suite> Transfer<S> {
    /// Takes a new neighbour into a live block, unless it would be the thirteenth.
    pub fn admit(&mut self, now: Time, slot: Slot, peer: PeerId) {
        self.former.retain(|&former| former != peer);
        if self.dealings.get(slot).is_some()
            || self.dealings.len() + self.former.len() < MAX_NEIGHBOURS
        {
            self.dealings_with(slot).hurry_status(now, 1);
        } else {
            self.newcomers.set(slot, true);
        }
    }

    /// Whether it is kept to twelve peers. Once it is no longer live, a whole block is served to
    /// anyone, and one that the twelve fail twice to finish is fetched from anyone.
    pub fn is_exclusive(&self, now: Time) -> bool {
        let unfinished = self.born.is_some() && self.stage == Stage::Gathering;
        self.age(now).is_some() || unfinished || self.resumed
    }

    pub fn shuts_out(&self, now: Time, slot: Slot) -> bool {
        self.newcomers.contains(slot) && self.is_exclusive(now)
    }

    /// Keeps a neighbour's place among the twelve, if pieces may have passed.
    pub fn remember(&mut self, slot: Slot, peer: PeerId) {
        let exchanged = |with: &Dealings| with.pieces_sent + with.useful + with.ordered > 0;
        if self.dealings.get(slot).is_some_and(exchanged)
            && self.former.len() < MAX_NEIGHBOURS
            && !self.former.contains(&peer)
        {
            self.former.push(peer);
        }
    }

    /// Forgets a neighbour that has gone. One that `failed` may be replaced at once.
    pub fn forget(&mut self, slot: Slot, peer: PeerId, failed: bool) {
        if !failed {
            self.remember(slot, peer);
        }
        self.newcomers.set(slot, false);
        self.own.iter_mut().for_each(|own| own.deal.forget(slot));
        for generation in &mut self.generations {
            generation.order.take_if(|order| order.from == slot);
            generation.wanted_by.set(slot, false);
            generation.sent_to.set(slot, false);
            generation.late.set(slot, false);
            generation.hedges.set(slot, false);
        }
        *self.dealings.place(slot) = None;
    }
}
