//! The records that are not about a block's own file: gaps, skips, prunings and cut-offs.

use std::io;

use rhizome_mesh::{BlockHash, CutOff, PublicKey};

use super::Store;
use super::group_commit::Staged;
use super::ledger::Pruning;
use super::record::Fact;

/// Records that become durable in order, and share a sync.
pub struct Changes<'a> {
    staged: &'a mut Staged,
    /// The heights whose files can go afterwards.
    released: Vec<u64>,
}

impl Store {
    /// Makes some changes durable. After an error, some of the first may have been recorded.
    pub fn record(&self, make: impl FnOnce(&mut Changes)) -> io::Result<()> {
        let released = self.commit(|staged| {
            let mut changes = Changes { staged, released: Vec::new() };
            make(&mut changes);
            changes.released
        })?;
        released.into_iter().for_each(|height| self.discard(height));
        self.remove_spent_rivals();
        Ok(())
    }
}

impl Changes<'_> {
    /// Records those heights of `from..=to` that are not yet reported as delivered or missed.
    pub fn gap(&mut self, from: u64, to: u64) {
        for (from, to) in self.staged.ledger().unreported(from, to) {
            self.staged.push(Fact::Gap { from, to });
        }
    }

    /// Records heights without a block, unless that was done before a restart.
    pub fn skipped(&mut self, from: u64, to: u64) {
        self.once(Fact::Skipped { from, to });
    }

    /// Records two blocks for one height, unless that was done before a restart.
    pub fn disputed(&mut self, height: u64, hashes: [BlockHash; 2]) {
        self.once(Fact::Disputed { height, hashes });
    }

    fn once(&mut self, fact: Fact) {
        if !self.staged.ledger().has(&fact) {
            self.staged.push(fact);
        }
    }

    /// Lets go of every block up to a height.
    pub fn prune(&mut self, height: u64) {
        let Pruning { missed, released } = self.staged.ledger().plan_pruning(height);
        missed.into_iter().for_each(|(from, to)| self.gap(from, to));
        self.staged.push(Fact::Pruned { height });
        self.released.extend(released);
    }

    pub fn cut_off(&mut self, cut_off: &CutOff) {
        self.staged.push(Fact::CutOff(cut_off.clone()));
    }

    pub fn lift(&mut self, key: PublicKey) {
        self.staged.push(Fact::Lifted { key });
    }
}
