//! The worst handover: a bare quorum of the old witnesses confirm blocks on one side of a rift, while the office passes
//! to the other side. All frames cross the rift but those of blocks, so the handover itself goes ahead.

use rand::RngExt;

use super::drafts::Draft;
use super::kind::{Kind, Nodes, Weights, one};
use super::story::Story;
use super::wire::Deafness;
use super::{Judged, Seen};

impl Story {
    /// Plays it with a roster `like` this one, and returns whether the nodes and the bounds on faults allow that.
    pub fn hand_over_across_a_rift(&mut self, old: &Weights, like: &Draft) -> Judged<bool> {
        let first = self.top() + 1;
        let producers = self.producers_of(first);
        let is_near = producers.len() > 1 || self.dice.random_bool(0.7);
        let producer = one(&mut self.dice, producers).filter(|_| is_near);
        let near = self.bare_quorum(old, producer.into_iter().collect());
        let mut weights = vec![0; old.0.len()];
        let stays = self.dice.random_bool(0.4);
        for node in self.live().into_iter().filter(|&node| node < self.cast.public) {
            weights[node] = if near.contains(&node) { stays.into() } else { 20 };
        }
        let new = Weights(weights);
        if new.witnesses().is_subset(&near) || !self.cast.survives(&new) || !self.may_wish_for(&new)
        {
            return Ok(false);
        }

        self.live().into_iter().for_each(|node| self.start(node));
        self.split(&near);
        self.wire.borrow_mut().stops_only_blocks = true;
        self.run(1000)?;
        if self.dice.random_bool(0.7) {
            // A sole producer skips the height at which its successor will be given a block.
            self.put_on_both_sides(first + u64::from(self.cast.kind.is_sole()))?;
        }
        let draft = like.with_witnesses(&new);
        if !(self.cast.kind == Kind::Refound && self.kill_a_third(old, &near, &draft)) {
            self.write(draft);
        }
        self.count(Seen::Rifts);
        let laggards = self.deafen(&near, producer);
        for round in 0..8 {
            for node in self.live().difference(&laggards) {
                self.start(*node);
                self.reload(*node);
            }
            let height = if self.dice.random() { first } else { self.top() + 1 };
            if round < 2 { self.run(900)? } else { self.put_on_both_sides(height)? }
        }
        if self.dice.random_bool(0.7) {
            self.split(&Nodes::new());
        }
        Ok(true)
    }

    /// Keeps some of the old witnesses, or their producer, from learning of the handover. Returns the nodes that do not
    /// get the new roster either.
    fn deafen(&mut self, near: &Nodes, producer: Option<usize>) -> Nodes {
        let (deaf, deafness) = match self.dice.random_range(0..4) {
            0 => (near.clone(), Deafness::Posts),
            1 => (Nodes::from_iter(producer), Deafness::Posts),
            2 => (Nodes::from_iter(one(&mut self.dice, near - &self.cast.liars)), Deafness::Epochs),
            _ => (Nodes::new(), Deafness::None),
        };
        self.log(format_args!("{deaf:?} are deaf to {deafness:?}"));
        deaf.iter().for_each(|&node| self.wire.borrow_mut().lines[node].deafness = deafness);
        if deafness == Deafness::Epochs { deaf } else { Nodes::new() }
    }

    /// Every producer is given a block for a height, and then every node is asked for one.
    fn put_on_both_sides(&mut self, height: u64) -> Judged {
        self.producers_of(height).into_iter().for_each(|node| self.put(node, height));
        self.run(500)?;
        self.running().into_iter().for_each(|node| self.get_any(node));
        self.run(400)
    }
}
