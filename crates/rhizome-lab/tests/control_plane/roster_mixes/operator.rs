//! The operator, who writes rosters within the bounds on faults, and hands them to nodes one at a time.

use std::sync::Arc;

use rand::RngExt;
use rhizome_overlay::Genesis;

use super::drafts::{Draft, Edition, Producer};
use super::kind::{Kind, Nodes, Weights, one, some};
use super::lies::USURPED;
use super::story::Story;
use super::{Judged, Seen};

/// So many drafts are tried for one that the faulty nodes cannot break.
const TRIES: usize = 300;

impl Story {
    /// Writes the first roster.
    pub fn found(&mut self, bare: &Draft) {
        let first = std::iter::repeat_with(|| self.draw(bare)).take(TRIES).flatten().next();
        let Edition { mut draft, roster, wishes } = first.expect("a first roster");
        if self.cast.kind.is_upgrade() {
            let is_bystander = |node: &usize| {
                *node < self.cast.public
                    && !draft.producers.contains_key(node)
                    && !self.cast.faulty.contains(node)
            };
            // With a list, the earlier release would have asked other nodes for its copies.
            let few = some(&mut self.dice, self.cast.honest().filter(is_bystander), 2);
            let few =
                Weights((0..self.files.len()).map(|node| few.contains(&node).into()).collect());
            draft = draft.with_witnesses(if self.dice.random() { &few } else { &wishes[0] });
            draft.producers.values_mut().for_each(|producer| producer.witnesses.clear());
        }
        let has_line = !self.cast.kind.is_upgrade() && self.cast.kind != Kind::Lineless;
        draft.genesis = has_line.then(|| Genesis { open: true, ..Genesis::of(&roster.wish(1)) });
        self.write(draft);
        (0..self.files.len()).for_each(|node| self.load(node, 0));
    }

    /// A roster like this one with other witnesses, among whom the faulty mostly are.
    pub fn draw(&mut self, like: &Draft) -> Option<Edition> {
        if self.cast.kind == Kind::Swap {
            let seats = if self.editions.len().is_multiple_of(2) { 0..4 } else { 4..5 };
            let weights = (0..self.files.len()).map(|node| seats.contains(&node).into());
            return Some(
                self.press.print(&self.cast, like.with_witnesses(&Weights(weights.collect()))),
            );
        }
        let (live, faulty) = (self.live(), &self.cast.faulty);
        (0..TRIES).find_map(|_| {
            let edition =
                self.press.print(&self.cast, like.redrawn(&self.cast, &live, &mut self.dice));
            let is_tested = faulty.is_empty()
                || edition.wishes.iter().any(|wish| !wish.witnesses().is_disjoint(faulty))
                || self.dice.random_bool(0.03);
            (is_tested && edition.wishes.iter().all(|wish| self.cast.survives(wish)))
                .then_some(edition)
        })
    }

    pub fn write(&mut self, draft: Draft) {
        let edition = self.press.print(&self.cast, draft);
        self.log(format_args!(
            "roster {}: {:?} {:?}",
            self.editions.len(),
            edition.wishes,
            edition.draft
        ));
        self.producers.extend(edition.draft.producers.keys());
        self.editions.push(edition);
        for liar in self.cast.liars.clone() {
            self.load(liar, self.editions.len() - 1);
        }
    }

    /// Gives a node the newest roster or, in the kind where they overlap, one of the last three.
    pub fn reload(&mut self, node: usize) {
        let is_late = self.cast.kind == Kind::Overlap && self.dice.random_bool(0.3);
        let back = if is_late { self.dice.random_range(0..3) } else { 0 };
        let number = (self.editions.len() - 1).saturating_sub(back);
        if number != self.files[node] && self.editions[number].admits(&self.cast, node) {
            self.log(format_args!("{node} loads roster {number}"));
            self.load(node, number);
        }
    }

    /// Replaces a node's roster. A liar may give its own a `genesis` that outranks all epochs.
    pub fn load(&mut self, node: usize, number: usize) {
        let mut roster = Arc::clone(&self.editions[number].roster);
        if self.cast.liars.contains(&node) && self.dice.random_bool(0.05) {
            let genesis = Genesis::after(USURPED + number as u64, &roster.wish(u64::MAX), 0);
            roster = Arc::new((*roster).clone().with_genesis(genesis));
        }
        // The refusal says that a start takes the roster.
        let must_restart = !self.takes_at_a_reload(node, number);
        if must_restart {
            self.stop(node);
        } else if self.net.nodes[node].mesh.is_some() {
            let now = self.net.now;
            self.net.mesh(node).set_roster(now, &roster).expect("a roster that may follow");
        }
        (self.net.nodes[node].config.roster, self.files[node]) = (roster, number);
        if must_restart {
            self.start(node);
        }
    }

    /// Makes the next edit, once `status` shows that the last one is done. A hasty operator does not wait for that.
    pub fn operate(&mut self) -> Judged {
        let (kind, Some(newest)) = (self.cast.kind, self.settled().cloned()) else { return Ok(()) };
        let last_term = self.last().draft.producers.values().map(|one| *one.term.start()).max();
        let is_done = self.last().wishes.last() == Some(&newest.weights)
            && (self.last().wishes.len() == 1
                || self.confirmed.keys().next_back() >= last_term.as_ref());
        if kind == Kind::Terms || !(is_done || matches!(kind, Kind::Hasty | Kind::Overlap)) {
            return Ok(());
        }
        let mut like = self.last().draft.clone();
        self.change_trust(&mut like);
        if self.is_wide()
            && let Some(line) = &mut like.genesis
        {
            // The operator pastes the line that `status` prints.
            line.open &= newest.number < line.epoch;
        }
        match kind {
            Kind::Crashes | Kind::Liars | Kind::Disks | Kind::Third
                if self.dice.random_bool(0.3) =>
            {
                self.stop_leavers(&newest.weights, 0.6)
            }
            Kind::FromJuries | Kind::FromCopies => {
                like.genesis = Some(Genesis::of(&self.editions[0].roster.wish(1)))
            }
            Kind::Sole | Kind::Disown if self.dice.random_bool(0.6) => {
                self.replace_producer(&mut like)
            }
            _ => {}
        }
        let has_fixed_sets = matches!(kind, Kind::Swap | Kind::Small | Kind::Emptied | Kind::Large);
        let share = if kind == Kind::Refound { 0.8 } else { 0.4 };
        if !has_fixed_sets
            && self.dice.random_bool(share)
            && self.hand_over_across_a_rift(&newest.weights, &like)?
        {
            return Ok(());
        }
        let Some(next) = self.draw(&like).filter(|next| self.may_wish_for(&next.wishes[0])) else {
            return Ok(());
        };
        if kind == Kind::Refound {
            let mortal = self.live().into_iter().filter(|&node| next.wishes[0].0[node] == 0);
            if self.kill_a_third(&newest.weights, &mortal.collect(), &next.draft) {
                return Ok(());
            }
        }
        self.write(next.draft);
        if self.dice.random_bool(0.3) {
            self.edit_in_a_partition(&newest.weights);
        }
        Ok(())
    }

    /// Without a `genesis`, nodes that have no epoch could found another if they were a quorum.
    pub fn may_wish_for(&self, witnesses: &Weights) -> bool {
        let has_no_epoch = |&node: &usize| self.net.nodes[node].disk.epoch.is_empty();
        let newcomers = Nodes::from_iter(self.live().into_iter().filter(has_no_epoch));
        self.cast.kind != Kind::Lineless || !witnesses.is_quorum(&newcomers)
    }

    /// A bare quorum of the old witnesses miss the edit, and all others load it at once.
    fn edit_in_a_partition(&mut self, old: &Weights) {
        let producer = one(&mut self.dice, self.producers.iter().copied());
        let quorum = self.bare_quorum(old, producer.into_iter().collect());
        self.split(&quorum);
        for node in &self.running() - &quorum {
            self.reload(node);
        }
        self.count(Seen::EditsInPartitions);
    }

    /// Stops some of the nodes that have left office, but keeps the three that `publish_copies` needs.
    pub fn stop_leavers(&mut self, weights: &Weights, share: f64) {
        for node in &self.spare() - &weights.witnesses() {
            let members =
                self.last().draft.stakes.keys().filter(|&&other| other < self.cast.public);
            let left = members
                .filter(|other| !self.gone.contains(other) && !self.cast.liars.contains(other));
            if left.count() > 3 && self.dice.random_bool(share) {
                self.stop_for_good(node);
            }
        }
    }

    /// The honest public nodes that neither produce nor are sentries.
    pub fn spare(&self) -> Nodes {
        let needed = &(&self.producers | &self.cast.sentries) | &self.cast.liars;
        self.live()
            .into_iter()
            .filter(|node| *node < self.cast.public && !needed.contains(node))
            .collect()
    }

    /// Ends the sole producer's term at about the newest height, or disowns its blocks.
    fn replace_producer(&mut self, draft: &mut Draft) {
        let fresh = self
            .cast
            .honest()
            .filter(|node| *node < self.cast.public && !self.producers.contains(node));
        let Some(successor) = one(&mut self.dice, fresh) else { return };
        let mut first = 1;
        if self.cast.kind == Kind::Disown {
            draft.producers.clear();
        }
        let edge = self.top() + self.dice.random_range(0..3);
        for producer in draft.producers.values_mut().filter(|one| *one.term.end() == u64::MAX) {
            producer.term = *producer.term.start()..=edge.max(*producer.term.start());
            first = producer.term.end() + 1;
        }
        draft.producers.insert(successor, Producer::of(first..=u64::MAX));
        draft.stakes.entry(successor).or_default();
    }

    /// Of the `mortal` nodes too many witnesses die for a handover, if that can be, and the operator refounds with the
    /// `next` roster. That is safe only if the old witnesses are finished, so those that are left get the roster at
    /// once if they could still answer a read.
    pub fn kill_a_third(&mut self, old: &Weights, mortal: &Nodes, next: &Draft) -> bool {
        let wished = self.press.print(&self.cast, next.clone()).wishes.remove(0).witnesses();
        let dead = &(&(mortal & &self.spare()) & &old.witnesses()) - &wished;
        let left = &self.live() - &dead;
        let sound =
            left.iter().filter(|&node| *node < self.cast.public && !self.cast.liars.contains(node));
        if old.is_quorum(&left) || sound.count() < 3 {
            return false;
        }
        dead.into_iter().for_each(|node| self.stop_for_good(node));
        self.refound(next.clone());
        if old.is_most(&left) {
            for node in &left & &old.witnesses() {
                self.load(node, self.editions.len() - 1);
            }
        }
        true
    }

    /// Writes a roster that admits all live nodes, with a `genesis` above all that has been signed.
    pub fn refound(&mut self, mut draft: Draft) {
        draft.stakes.retain(|node, _| !self.gone.contains(node) || self.producers.contains(node));
        for node in self.live().into_iter().filter(|&node| node < self.cast.public) {
            draft.stakes.entry(node).or_default();
        }
        self.refounded_above = self.top();
        let witnesses = self.press.print(&self.cast, draft.clone()).roster.wish(self.top() + 1);
        self.forfeit_blocks(&self.cast.weights(&witnesses));
        let number = self.newest().map_or(0, |newest| newest.number);
        draft.genesis = Some(Genesis::after(number, &witnesses, self.refounded_above));
        self.write(draft);
        self.count(Seen::Refoundings);
    }
}
