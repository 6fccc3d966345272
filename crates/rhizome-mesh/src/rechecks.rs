//! Asking pins, with each poll, what may have been confirmed at the heights of blocks that this node refuses, and at
//! those for which no pin offers a block.
//!
//! A pin's votes list such a height whichever block the members hold there, so they do not show when a winner is
//! confirmed. Its [tally](crate::canvass) does.
//!
//! Invariants:
//! - A node that refuses no block, and is offered all of its window, asks nothing.
//! - A pin's vote counts only as of that pin's latest tally which names no block of use.
//! - The pins take turns to name the block that is sought, so a liar costs one search in each turn.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rhizome_link::Time;
use rhizome_wire::names::{BlockHash, BlockName, Height};
use rhizome_wire::wire::Tally;

use crate::canvass::Canvasses;
use crate::inventories::Inventories;
use crate::omissions::Omissions;
use crate::table::Entry;
use crate::word::polls::{Holdings, OWN_TURN, Polls};

/// A block may still be spreading, so those who have named none are asked once more after this time.
pub(crate) const ASK_AGAIN_AFTER: Duration = Duration::from_millis(400);

/// How long a survey waits for over half to agree, before it goes by fewer.
pub(crate) const SETTLE_AFTER: Duration = Duration::from_millis(800);

/// A pin that offers no block this long after it has listed the height has waived or pruned it.
const OFFERED_WITHIN: Duration = Duration::from_secs(1);

/// A pin names a block that this node does not refuse.
struct Lead {
    since: Time,
    asked_at: Time,
}

#[derive(Default)]
pub(crate) struct Rechecks {
    /// The heights that the pins are asked about, each with a refused block if there is one.
    watched: BTreeMap<Height, Option<BlockName>>,
    /// The needed heights that have no offer, and since when.
    unoffered: BTreeMap<Height, Time>,
    /// The older heights that have none.
    pub omissions: Omissions,
    leads: BTreeMap<Height, Lead>,
}

impl Rechecks {
    /// Notes the heights that the pins' votes list, and that catching up will not bring.
    pub fn review_unoffered(
        &mut self,
        now: Time,
        (own, inventories): (&Holdings<'_>, &Inventories),
        polls: &Polls,
    ) {
        let (needed, unpruned) = if polls.is_second_hand() {
            (polls.needed(own), polls.unpruned(own.table))
        } else {
            Default::default()
        };
        let is_unoffered = |&height: &Height| {
            let is_lacking = (own.table.listed(height))
                .map_or(own.gate.may_admit(height).is_none(), Entry::is_lacking);
            is_lacking && !own.is_settled(height) && !inventories.is_on_offer(height)
        };
        let omitted = unpruned.into_iter().filter(|height| {
            !needed.contains(height)
                && is_unoffered(height)
                && !inventories.may_be_on_offer(now, *height)
        });
        self.omissions.review(now, omitted.collect(), |height| inventories.is_on_offer(height));
        let unoffered = needed.into_iter().filter(is_unoffered);
        let since = |height| (height, self.unoffered.get(&height).copied().unwrap_or(now));
        self.unoffered = unoffered.map(since).collect();
    }

    /// Excuses the votes that the tallies so far allow, and asks for newer ones.
    pub fn handle_upkeep(
        &mut self,
        now: Time,
        (stuck, own): (&[Height], &Holdings<'_>),
        canvasses: &mut Canvasses,
        polls: &mut Polls,
    ) {
        let refused = stuck.iter().filter(|_| polls.is_second_hand()).filter_map(|&height| {
            let known = self.watched.get(&height).copied().flatten();
            let known = known.filter(|&name| own.refuses(name));
            Some((height, Some(known.or_else(|| own.refused_at(height))?)))
        });
        let unoffered = self.unoffered.iter().filter(|&(_, &since)| now - since >= OFFERED_WITHIN);
        let omitted = BTreeSet::from_iter(self.omissions.sought());
        let unoffered = unoffered.map(|(height, _)| height).chain(&omitted);
        self.watched = unoffered.map(|&height| (height, None)).chain(refused).collect();
        if self.watched.is_empty() {
            return self.leads.clear();
        }
        let needed = polls.needed(own);
        self.watched.retain(|height, _| needed.contains(height) || omitted.contains(height));
        let mut earlier = std::mem::take(&mut self.leads);
        for (&height, &refused) in &self.watched {
            canvasses.want(now, height, polls.wanted());
            let mut has_lead = false;
            for (pin, report) in canvasses.reports(height) {
                let names = || report.tally.hashes().map(|hash| BlockName { height, hash });
                if !names().all(|name| own.refuses(name)) {
                    has_lead = true;
                } else if let Some(refused) = names().next().or(refused) {
                    polls.excuse(pin, refused, report.as_of());
                }
            }
            if has_lead {
                let mut lead =
                    earlier.remove(&height).unwrap_or(Lead { since: now, asked_at: now });
                // Later answers may show that the block is the winner, or that it is no candidate.
                if now - lead.asked_at >= ASK_AGAIN_AFTER {
                    lead.asked_at = now;
                    canvasses.want(now, height, (now, OWN_TURN));
                }
                self.leads.insert(height, lead);
            }
        }
        polls.review(now, own);
    }

    /// Asks about a refused block's height from now on, although another header may be listed there.
    pub fn watch(&mut self, refused: BlockName) {
        self.watched.insert(refused.height, Some(refused));
    }

    pub fn watches(&self, height: Height) -> bool {
        self.watched.contains_key(&height)
    }

    /// The heights at which a pin names a block that this node does not refuse, and for how long one has.
    pub fn leads(&self, now: Time) -> impl Iterator<Item = (Height, Duration)> {
        self.leads.iter().rev().map(move |(&height, lead)| (height, now - lead.since))
    }
}

/// The block to seek for a [lead](Rechecks::leads) after so many `tries`, and whether it may take the place of the
/// listed header. It may if enough pins hold it, or know that most witnesses do.
pub(crate) fn choose(
    (height, waited): (Height, Duration),
    tries: usize,
    own: &Holdings<'_>,
    canvasses: &Canvasses,
    polls: &Polls,
) -> Option<(BlockName, bool)> {
    let most_say = |test: &dyn Fn(&Tally) -> bool| {
        let pins = canvasses.reports(height).filter(|(_, report)| test(&report.tally));
        polls.is_most(pins.map(|(pin, report)| (pin, report.post)), false)
    };
    let is_candidate = |hash: BlockHash| most_say(&|tally| tally.candidates.contains(&hash));
    let is_decided = |hash: BlockHash| {
        most_say(&|tally| {
            tally.hashes().next() == Some(hash) && (tally.is_final || tally.held == Some(hash))
        })
    };
    // To aim at a block that has failed its hash would excuse the height.
    let dud = own.table.listed(height).filter(|entry| entry.has_misdecoded);
    let is_of_use = |&hash: &BlockHash| {
        !own.refuses(BlockName { height, hash })
            && (dud.is_none_or(|entry| entry.header.hash() != hash) || is_candidate(hash))
    };
    // Any block ends the wait, so a pin's own is sought only if no candidate is of use.
    let named = |tally: &Tally| {
        let mut hashes = Vec::from_iter(tally.candidates.iter().copied().filter(is_of_use));
        hashes.extend(tally.held.filter(|held| hashes.is_empty() && is_of_use(held)));
        hashes
    };
    let mut lists = Vec::from_iter(canvasses.reports(height).map(|(_, said)| named(&said.tally)));
    lists.retain(|hashes| !hashes.is_empty());
    let firsts = lists.iter().map(|hashes| hashes[0]);
    let likeliest = firsts.max_by_key(|&hash| (is_candidate(hash), is_decided(hash)))?;
    let hash = tries.checked_sub(1).map_or(likeliest, |turn| {
        let hashes = &lists[turn % lists.len()];
        hashes[turn / lists.len() % hashes.len()]
    });
    (is_decided(hash) || waited >= SETTLE_AFTER)
        .then(|| (BlockName { height, hash }, is_decided(hash)))
}
