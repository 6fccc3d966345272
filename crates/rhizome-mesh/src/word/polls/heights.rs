//! What the answers to polls show of where the chain has been, to a node whose own position does not.

use rhizome_overlay::{PublicKey, Roster};
use std::collections::BTreeSet;

use rhizome_wire::names::Height;
use rhizome_wire::spans;

use super::Polls;
use super::answer::Answer;
use crate::config::MOST_YOUNG_BLOCKS;
use crate::table::{Table, Witnessed};

impl Polls {
    /// What the node may take on the word of those whom it polls. Most of those have reached [`newest`](Self::newest).
    pub fn witnessed(&self, newest: Height, table: &Table) -> Witnessed {
        let held = self.held(|_| Height::ZERO, newest.max(table.position().limit()));
        // Their tails may have a whole window of heights that are not entered, and "ready" needs the newest of those.
        let needs_place =
            |&height: &Height| !table.keeps_by_time() || !table.position().is_entered(height);
        let open = held.take(MOST_YOUNG_BLOCKS).take_while(|&height| height > table.edge());
        let heights = open.filter(needs_place).take(table.retain()).collect();
        Witnessed { heights, newest, floor: self.floor(table) }
    }

    /// The heights of this node's window that enough pins list, and have not pruned themselves.
    pub fn unpruned(&self, table: &Table) -> BTreeSet<Height> {
        let held = self.held(|answer| answer.floor.plus(1), table.position().limit());
        held.take(table.retain()).take_while(|&height| height > table.floor()).collect()
    }

    /// The heights from `highest` down that over a third list as held, each from its `lowest` on.
    fn held(&self, lowest: fn(&Answer) -> Height, highest: Height) -> impl Iterator<Item = Height> {
        let read = &self.witnesses;
        let lists = read.answers().map(|(key, answer)| {
            let spans =
                answer.held.iter().map(|span| lowest(answer).max(*span.start())..=*span.end());
            (key, spans.filter(|span| !span.is_empty()).collect())
        });
        let held = spans::exactly_listed_by(&Vec::from_iter(lists), |holds| {
            read.panel.set.is_over_a_third(holds) || read.panel.can_lead(holds)
        });
        let heights =
            held.into_iter().flat_map(move |span| span.start().0..=span.end().0.min(highest.0));
        heights.rev().map(Height)
    }

    /// The height up to which most of them list no block any more, or 0.
    ///
    /// No single peer may have a node prune. So pins count only within a term whose sole producer the roster trusts, and
    /// one pin only if that producer is none of them.
    fn floor(&self, table: &Table) -> Height {
        let (read, near) = (&self.witnesses, table.position().end_of_near_terms());
        let floor = read.highest(Answer::lowest_floor, near, &self.asker);
        if !self.is_second_hand() {
            return floor.by_two;
        }
        let is_backed = |&(fewest, floor): &(usize, Height)| {
            let producer = table.roster().sole_producer(floor.0);
            table.position().rests_on_trust(floor)
                && producer.is_some_and(|key| fewest > 1 || !read.panel.set.contains(&key))
        };
        let mut floors = [(1, floor.by_enough), (2, floor.by_two)].into_iter();
        floors.find(is_backed).map_or(Height::ZERO, |(_, floor)| floor)
    }

    /// Whether enough members have come beyond a height, and have no leap on probation.
    ///
    /// Most of a node's pins may depend on it, and share its doubt. So one pin will do that has pruned the height, unless
    /// that is the producer.
    pub fn have_passed_without_leap(&self, height: Height, roster: &Roster) -> bool {
        let producer = roster.sole_producer(height.0).filter(|_| self.is_second_hand());
        let has_pruned = |(key, answer): (PublicKey, &Answer)| {
            producer.is_some_and(|producer| producer != key)
                && !answer.has_leap
                && answer.lowest_floor() >= Some(height)
        };
        self.witnesses.answers().any(has_pruned)
            || self.is_attested(|answer| {
                !answer.has_leap && answer.held.first().is_some_and(|newest| *newest.end() > height)
            })
    }

    /// The lowest height under `first` at or below which enough members have had a block.
    pub fn lowest_used_below(&self, first: Height) -> Option<Height> {
        // Above its floor, a member also lists the heights that it has merely closed.
        let lowest = |answer: &Answer| {
            let pruned = answer.used.last().filter(|span| *span.start() <= answer.floor);
            pruned.or(answer.held.last()).map_or(Height::MAX, |span| *span.start())
        };
        let said = self.witnesses.answers().map(|(_, answer)| lowest(answer));
        said.filter(|&height| height < first && self.is_attested(|answer| lowest(answer) <= height))
            .min()
    }

    /// Whether the answers of a third of the weight pass a test, or else those of a quorum of the others. The only
    /// witness has nobody to ask.
    fn is_attested(&self, test: impl Fn(&Answer) -> bool) -> bool {
        let passing = self.witnesses.answers().filter(|(_, answer)| test(answer));
        let (passing, panel) = (Vec::from_iter(passing.map(|(key, _)| key)), &self.witnesses.panel);
        let others = &panel.others;
        panel.set.is_third(|key| passing.contains(key))
            || others.is_empty() && !panel.set.is_empty()
            || others.is_quorum(|key| passing.contains(key))
    }
}
