//! Runs of faults that chance would hardly ever put together.

use rand::RngExt;

use super::kind::{Nodes, one};
use super::story::Story;
use super::{Judged, Seen};

impl Story {
    /// The worst that can happen: a bare quorum confirms a block. Then its sound holders are cut off, the faulty forget
    /// it, and the other side is asked for that block and given another for its height.
    pub fn turn_the_tables(&mut self) -> Judged {
        let Some((producer, height)) = self.confirm_at_a_bare_quorum()? else { return Ok(()) };
        self.count(Seen::TablesTurned);
        if self.dice.random() {
            self.operate()?;
        }
        let forgetful = Nodes::from_iter(self.cast.faulty.iter().copied().chain([producer]));
        for node in forgetful.intersection(&self.running()) {
            self.crash(*node);
        }
        let holds = |&node: &usize| self.net.nodes[node].disk.delivered.contains_key(&height);
        let holders = Nodes::from_iter(self.cast.honest().filter(holds));
        self.split(&holders);
        let others = &self.live() - &holders;
        others.iter().for_each(|&node| self.start(node));
        for _ in 0..self.dice.random_range(2..=8) {
            for node in others.intersection(&self.running()) {
                self.reload(*node);
                self.get(*node, height);
            }
            let rivals = self.producers_of(height).into_iter().filter(|node| others.contains(node));
            if let Some(rival) = one(&mut self.dice, rivals) {
                self.put(rival, height);
            }
            self.run(800)?;
        }
        if self.dice.random() {
            self.split(&Nodes::new());
        }
        Ok(())
    }

    /// Cuts a bare quorum off, and puts a block there. Returns its producer and its height, if it is confirmed.
    pub fn confirm_at_a_bare_quorum(&mut self) -> Judged<Option<(usize, u64)>> {
        let height = self.top() + 1;
        let (producers, newest) = (self.producers_of(height), self.newest().cloned());
        let (Some(producer), Some(newest)) = (one(&mut self.dice, producers), newest) else {
            return Ok(None);
        };
        let quorum = self.bare_quorum(&newest.weights, [producer].into());
        quorum.iter().for_each(|&node| self.start(node));
        self.split(&quorum);
        self.put(producer, height);
        let is_confirmed = self.run_until(2500, |story| story.confirmed.contains_key(&height))?;
        Ok(is_confirmed.then_some((producer, height)))
    }

    /// A sole producer signs a block that skips a height, shows it to a few, and forgets it with its disk. A quorum then
    /// confirms a block at the skipped height, and the chain goes on until the few can no longer fetch that.
    pub fn forget_a_header(&mut self) -> Judged {
        let skipped = self.top() + 1;
        let (producers, newest) = (self.producers_of(skipped + 1), self.newest().cloned());
        let (Some(&producer), Some(newest)) = (producers.first(), newest) else { return Ok(()) };
        let quorum =
            self.bare_quorum(&newest.weights, &self.cast.sentries | &Nodes::from([producer]));
        let few = &self.running() - &quorum;
        if !self.cast.kind.is_sole() || !self.may_lose_its_disk(producer) || few.is_empty() {
            return Ok(());
        }
        self.split(&(&few | &Nodes::from([producer])));
        self.back_up(producer);
        self.put(producer, skipped + 1);
        self.run(600)?;
        self.log(format_args!("{producer} gets its backup"));
        self.stop(producer);
        self.replace_disk(producer, self.backups[producer].clone());
        self.split(&few);
        quorum.iter().for_each(|&node| self.start(node));
        self.run_until(3000, |story| story.net.is_ready(producer))?;
        for height in [skipped].into_iter().chain(skipped + 2..skipped + 12) {
            if self.producers_of(height).contains(&producer) {
                self.put(producer, height);
                self.run(300)?;
            }
        }
        self.tally.add(Seen::ForgottenHeaders, self.confirmed.contains_key(&skipped));
        self.split(&Nodes::new());
        Ok(())
    }
}
