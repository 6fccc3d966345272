//! What the operator does to a network that has become whole again, by the manual.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::net::Disk;
use crate::roster_mixes::kind::{Nodes, Weights, one, some};
use crate::roster_mixes::story::Story;
use crate::roster_mixes::{Judged, Seen};

const HEALTHY_WITHIN_MS: u64 = 90_000;

impl Story {
    /// Fills the window. Then each witness in turn gets an empty disk or an old one, as soon as all say "healthy".
    pub fn replace_the_disks(&mut self) -> Judged {
        let count = self.dice.random_range(4..=self.cast.public);
        let witnesses = some(&mut self.dice, 0..self.cast.public, count);
        self.hand_over_to(&self.weigh(|node| witnesses.contains(&node).into()))?;
        self.running().into_iter().for_each(|node| self.back_up(node));
        self.put_many(self.wide.windows[0], &self.live())?;
        self.await_health()?;

        // The other nodes' copies would make up for what the witnesses lose.
        (&self.live() - &witnesses).into_iter().for_each(|node| self.stop(node));
        let (mut order, old_share) = (Vec::from_iter(witnesses), self.dice.random_range(0..3));
        order.shuffle(&mut self.dice);
        self.await_health()?;
        for node in order {
            let is_old = self.dice.random_ratio(old_share, 2);
            self.log(format_args!("{node} gets another disk, an old one: {is_old}"));
            self.stop(node);
            let disk = if is_old { self.backups[node].clone() } else { Disk::default() };
            self.replace_disk(node, disk);
            self.net.nodes[node].config.downlink_mbit = [5, 300].choose(&mut self.dice).copied();
            self.start(node);
            self.count(Seen::ReplacedDisks);
            let replaced_at = self.net.now;
            self.await_health()?;
            self.note(self.check_replacement(node, replaced_at));
        }
        self.demand(None)
    }

    /// A quorum of the witnesses is lost, and the rest are refounded. Later the lost ones are admitted again, and start
    /// on their own disks with the newest roster, before the others have it.
    pub fn lose_and_readmit_a_quorum(&mut self) -> Judged {
        let public = Nodes::from_iter(0..self.cast.public);
        let mut left = self.cast.sentries.clone();
        left.extend(one(&mut self.dice, &self.producers & &public));
        let lacking = 3usize.saturating_sub(left.len());
        left.extend(some(&mut self.dice, &(&public - &left) - &self.producers, lacking));
        let lost = &public - &left;
        let stakes = |story: &Story, each_left: u64, each_lost: u64| {
            story.weigh(|node| if lost.contains(&node) { each_lost } else { each_left })
        };
        self.hand_over_to(&stakes(self, 1, 3))?;

        lost.iter().for_each(|&node| self.stop_for_good(node));
        self.refound(self.last().draft.with_witnesses(&stakes(self, 1, 0)));
        self.demand(None)?;
        if self.dice.random() {
            self.hand_over_to(&stakes(self, 2, 0))?;
        }

        let (height, (each_left, each_lost)) =
            (self.top(), (self.dice.random_range(1..=2), self.dice.random_range(0..=1)));
        let mut draft = self.last().draft.with_witnesses(&stakes(self, each_left, each_lost));
        draft.stakes.extend(lost.iter().map(|&node| (node, each_lost)));
        self.write(draft);
        self.gone.clear();
        if self.dice.random() {
            self.split(&lost);
        }
        for &node in &lost {
            self.load(node, self.editions.len() - 1);
            self.start(node);
        }
        for _ in 0..8 {
            self.run(1000)?;
            (&lost & &self.running()).into_iter().for_each(|node| self.get(node, height));
            let rivals = self.producers_of(height).into_iter().filter(|node| lost.contains(node));
            if let Some(rival) = one(&mut self.dice, rivals).filter(|_| self.dice.random()) {
                self.put(rival, height);
            }
        }
        self.count(Seen::ReturnedQuorums);
        self.split(&Nodes::new());
        self.demand(None)
    }

    /// A weight for each public node.
    fn weigh(&self, weight: impl Fn(usize) -> u64) -> Weights {
        let of = |node| if node < self.cast.public { weight(node) } else { 0 };
        Weights((0..self.files.len()).map(of).collect())
    }

    /// The witnesses first join without stake, if they are new.
    fn hand_over_to(&mut self, weights: &Weights) -> Judged {
        let mut draft = self.last().draft.clone();
        for node in weights.witnesses() {
            draft.stakes.entry(node).or_default();
        }
        if draft.stakes != self.last().draft.stakes {
            self.write(draft.clone());
            self.demand(None)?;
        }
        self.write(draft.with_witnesses(weights));
        self.demand(None)
    }

    fn await_health(&mut self) -> Judged {
        let are_healthy =
            |story: &Story| story.running().iter().all(|&node| story.is_healthy(node));
        if self.run_until(HEALTHY_WITHIN_MS, are_healthy)? { Ok(()) } else { Err(self.stall()) }
    }

    /// Whether `rhizome status` would say "ready and healthy", as far as the witnesses go.
    fn is_healthy(&self, node: usize) -> bool {
        let Some(mesh) = &self.net.nodes[node].mesh else { return false };
        self.net.is_ready(node)
            && mesh.epoch_status().is_none_or(|epoch| epoch.absent.is_empty() && !epoch.is_changing)
    }
}
