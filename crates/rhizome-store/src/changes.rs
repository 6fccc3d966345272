//! The records that are not about a block's own file: prunings, gaps, disputes and cut-offs.

use std::io;
use std::sync::atomic::Ordering;

use rhizome_mesh::{BlockName, Conflict, CutOff, PublicKey};

use super::disk::is_full;
use super::group_commit::Staged;
use super::record::{Fact, Start};
use super::{Condition, Store, blocks};

/// Records that become durable in order, and share a sync.
pub struct Changes<'a> {
    staged: &'a mut Staged,
    /// The heights whose files can go afterwards.
    released: &'a mut Vec<u64>,
    /// The blocks that the log did not know to be confirmed.
    confirmed: &'a mut Vec<BlockName>,
}

impl Store {
    /// Makes some changes durable, and removes the files that they prune. After an error, some of the first may have
    /// been recorded.
    pub fn record(&self, make: impl FnOnce(&mut Changes)) -> io::Result<()> {
        self.record_leaving_files(make)?.into_iter().for_each(|height| self.discard(height));
        Ok(())
    }

    /// The same, but returns the heights of those files, lowest first. The caller [discards](Self::discard) each.
    pub fn record_leaving_files(&self, make: impl FnOnce(&mut Changes)) -> io::Result<Vec<u64>> {
        let (mut released, mut confirmed) = (Vec::new(), Vec::new());
        let recorded = self.commit(|staged| {
            make(&mut Changes { staged, released: &mut released, confirmed: &mut confirmed });
            self.leftovers.lock().extend(&released);
        });
        let lacks_space = recorded.as_ref().is_err_and(is_full);
        if self.log_lacks_space.swap(lacks_space, Ordering::SeqCst) && lacks_space {
            self.make_way(&released);
        }
        recorded?;
        confirmed.into_iter().for_each(|name| self.unmark(name));
        // A file goes only once the floor that has passed it is durable.
        let floor = self.ledger().floor();
        let spent = self.leftovers.lock().extract_if(..=floor, |_| true).collect();
        self.remove_spent_rivals();
        Ok(spent)
    }

    /// Removes the files of a pruning for which the log has twice had no space, since the reserve has been taken or the file system
    /// copies on write. Until a later try has recorded the pruning, those blocks count as lost.
    fn make_way(&self, heights: &[u64]) {
        for &height in heights {
            self.drafts.with(height, |_| {
                let is_delivered = self.ledger().delivered(height).is_some();
                if is_delivered && !self.abandoned.lock().contains_key(&height) {
                    self.unsound.lock().insert(height, Condition::Damaged);
                    let _ = self.disk.remove(&blocks::file_name(height));
                }
            });
        }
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
        let delivered = ledger.heights().take_while(|&other| other <= height);
        let with_files = delivered.chain(ledger.unfinished().map(|header| header.height));
        self.released.extend(with_files.filter(|&other| other <= height));
        ledger.pruning(height, last_block).into_iter().for_each(|fact| self.staged.push(fact));
    }

    pub fn confirmed(&mut self, name: BlockName) {
        if let Some(fact) = self.staged.ledger().confirmation(name) {
            self.staged.push(fact);
            self.confirmed.push(name);
        }
    }

    pub fn start(&mut self, start: Start) {
        self.staged.push(Fact::Started(start));
    }

    pub fn cut_off(&mut self, cut_off: &CutOff) {
        self.staged.push(Fact::CutOff(cut_off.clone()));
    }

    pub fn lift(&mut self, key: PublicKey) {
        self.staged.push(Fact::Lifted { key });
    }
}
