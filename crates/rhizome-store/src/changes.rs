//! The records that are not about a block's own file: prunings, gaps, disputes and cut-offs.

use std::io;

use rhizome_mesh::{BlockName, Conflict, CutOff, PublicKey};

use super::Store;
use super::group_commit::Staged;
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
        self.commit(|staged| {
            let mut changes = Changes { staged, released: Vec::new() };
            make(&mut changes);
            self.leftovers.lock().extend(changes.released);
        })?;
        // A file goes only once the floor that has passed it is durable.
        let floor = self.ledger().floor();
        let spent: Vec<_> = self.leftovers.lock().extract_if(..=floor, |_| true).collect();
        spent.into_iter().for_each(|height| self.discard(height));
        self.remove_spent_rivals();
        Ok(())
    }
}

impl Changes<'_> {
    /// Records a dispute or evidence, unless that was done before a restart.
    pub fn conflict(&mut self, conflict: &Conflict) {
        self.staged.ledger().conflict(conflict).into_iter().for_each(|fact| self.staged.push(fact));
    }

    /// Lets go of every block up to a height. See [`Ledger::pruning`](super::Ledger::pruning).
    pub fn prune(&mut self, height: u64, last_block: u64) {
        let ledger = self.staged.ledger();
        let with_files = ledger.heights().chain(ledger.unfinished().map(|header| header.height));
        self.released.extend(with_files.filter(|&other| other <= height));
        ledger.pruning(height, last_block).into_iter().for_each(|fact| self.staged.push(fact));
    }

    pub fn confirmed(&mut self, name: BlockName) {
        self.staged.ledger().confirmation(name).into_iter().for_each(|fact| self.staged.push(fact));
    }

    pub fn cut_off(&mut self, cut_off: &CutOff) {
        self.staged.push(Fact::CutOff(cut_off.clone()));
    }

    pub fn lift(&mut self, key: PublicKey) {
        self.staged.push(Fact::Lifted { key });
    }
}
