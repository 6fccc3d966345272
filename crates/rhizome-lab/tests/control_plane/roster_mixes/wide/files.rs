//! Reads that fail, which may befall any node, and files that are lost, which makes a witness faulty.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::roster_mixes::kind::{Nodes, one};
use crate::roster_mixes::story::Story;
use crate::roster_mixes::{Judged, Seen};

impl Story {
    /// For a while no read succeeds at a node, and its client tries some or all of its blocks.
    pub(super) fn fail_reads(&mut self, node: usize) {
        let ms = *[100, 2000, 8000].choose(&mut self.dice).expect("a length");
        self.log(format_args!("{node} can read no block for {ms} ms"));
        self.store(node).fails_reads_until = self.net.now + Duration::from_millis(ms);
        let share = *[0.2, 1.0, 1.0].choose(&mut self.dice).expect("a share");
        for name in
            Vec::from_iter(self.net.nodes[node].disk.blocks.values().map(|block| block.name()))
        {
            if self.dice.random_bool(share) {
                self.store(node).read_soon(name);
                self.count(Seen::FailedReads);
            }
        }
    }

    /// A bare quorum confirms a block and then cannot read it, while the others start anew.
    pub(super) fn blind_the_holders(&mut self) -> Judged {
        let Some((_, height)) = self.confirm_at_a_bare_quorum()? else { return Ok(()) };
        for node in self.running() {
            if self.net.nodes[node].disk.delivered.contains_key(&height) {
                self.fail_reads(node);
            } else {
                self.restart(node);
            }
        }
        self.split(&Nodes::new());
        for _ in 0..5 {
            self.run(800)?;
            self.running().into_iter().for_each(|node| self.get(node, height));
        }
        Ok(())
    }

    /// A node that may lose its disk loses some files. One that is not faulty is down meanwhile, so that it knows of the
    /// loss before any roster makes it a witness.
    pub(super) fn lose_files(&mut self) {
        let mortal =
            Vec::from_iter(self.cast.honest().filter(|&node| self.may_lose_its_disk(node)));
        let Some(node) = one(&mut self.dice, mortal) else { return };
        if !self.cast.faulty.contains(&node) || self.net.nodes[node].is_paused || self.dice.random()
        {
            self.stop(node);
        }
        let share = *[0.1, 0.5, 1.0].choose(&mut self.dice).expect("a share");
        let heights = self.net.nodes[node].disk.floor + 1..=self.top();
        let lost = Vec::from_iter(heights.filter(|_| self.dice.random_bool(share)));
        let runs = self.net.nodes[node].mesh.is_some();
        self.log(format_args!("{node} loses the files of {lost:?}, and runs: {runs}"));
        for height in lost {
            if self.has_delivered_file(node, height) {
                self.count(Seen::LostFiles);
                self.clients[node].lost_at.insert(height, self.net.now);
            }
            self.net.nodes[node].disk.lose_files(height);
        }
    }

    /// Whether a node has delivered some block at a height, and still has its file.
    pub(super) fn has_delivered_file(&self, node: usize, height: u64) -> bool {
        let disk = &self.net.nodes[node].disk;
        let mut rivals = disk.ledger.rivals();
        disk.blocks.contains_key(&height)
            || rivals.any(|rival| rival.height == height && disk.has_file(rival.name()))
    }
}
