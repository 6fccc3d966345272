//! Getting the blocks that a witness [owes its office](crate::epochs::Owed), where catching up will not bring them.
//!
//! The witness searches for each by hash, and the host stores it as [inherited](crate::table::Table::inherited).
//!
//! Invariant: the host writes one block of a height at a time, so the table has them in the order of the log.

use std::collections::BTreeMap;
use std::time::Duration;

use rhizome_link::Time;
use rhizome_multicast::block::Block;
use rhizome_multicast::time::FIRST_BACKOFF;
use rhizome_wire::header::SignedHeader;
use rhizome_wire::names::{BlockName, Height};

use crate::epochs::Epochs;
use crate::event::Event;
use crate::gate::Gate;
use crate::table::Table;

/// The most blocks that are sought or being written at once.
const MAX_UNDER_WAY: usize = 8;
/// How long catching up has to bring a block's header.
const HEADER_WITHIN: Duration = Duration::from_secs(3);
const MAX_DOUBLINGS: u32 = 4;

struct Debt {
    since: Time,
    tries: u32,
    retry_at: Time,
}

#[derive(Default)]
pub(crate) struct Heir {
    debts: BTreeMap<BlockName, Debt>,
    /// The heights whose blocks the host is writing, each with the height that is spent once that is done.
    writing: BTreeMap<Height, Height>,
    /// The inherited blocks up to this height are outside the window.
    spent: Height,
}

impl Heir {
    /// Takes in what is owed now: what the office needs, and the inherited blocks that are lost.
    pub fn review(&mut self, now: Time, epochs: &Epochs, table: &Table) {
        let lost =
            table.inherited.iter().filter(|block| block.is_lost).map(|block| block.header.name());
        let unfetched = epochs.unfetched().iter().copied();
        let unfetched =
            unfetched.filter(|&name| name.height > table.floor() && !table.is_stored(name));
        let owed = epochs.owed().into_iter().flat_map(|owed| owed.names.iter().copied());
        let mut before = std::mem::take(&mut self.debts);
        for name in owed.chain(lost).chain(unfetched) {
            let new =
                || before.remove(&name).unwrap_or(Debt { since: now, tries: 0, retry_at: now });
            self.debts.entry(name).or_insert_with(new);
        }
        let beyond = table.inherited.heights_on_disk().nth(table.retain());
        self.spent =
            beyond.min(epochs.owed().map(|owed| owed.from.below())).unwrap_or(Height::ZERO);
    }

    pub fn owes(&self, name: BlockName) -> bool {
        self.debts.contains_key(&name)
    }

    /// The blocks to search for now. Catching up brings a wanted one, unless it is `stuck` at that height.
    pub fn poll_sought(
        &mut self,
        now: Time,
        (table, gate, stuck): (&Table, &Gate, &[Height]),
        is_sought: impl Fn(BlockName) -> bool,
    ) -> Vec<BlockName> {
        let under_way =
            self.writing.len() + self.debts.keys().filter(|&&name| is_sought(name)).count();
        let due = self.debts.iter_mut().filter(|&(&name, ref debt)| {
            let is_coming = match table.listed(name.height) {
                Some(entry) => {
                    entry.header.name() == name
                        && entry.is_lacking()
                        && !stuck.contains(&name.height)
                }
                None => gate.may_admit(name.height).is_none() && now - debt.since < HEADER_WITHIN,
            };
            debt.retry_at <= now
                && !is_coming
                && !is_sought(name)
                && !self.writing.contains_key(&name.height)
        });
        let mut due = Vec::from_iter(due);
        due.sort_by_key(|(_, debt)| debt.tries);
        let begin = |(&name, debt): (&BlockName, &mut Debt)| {
            debt.retry_at = now + FIRST_BACKOFF * (1 << debt.tries.min(MAX_DOUBLINGS));
            debt.tries += 1;
            name
        };
        due.into_iter().take(MAX_UNDER_WAY.saturating_sub(under_way)).map(begin).collect()
    }

    /// Whether a whole block is to be inherited now. One that is on its way to being delivered is not.
    pub fn takes(&self, header: &SignedHeader, table: &Table) -> bool {
        let is_lacking = table.wants(header) && table.held(header.name()).is_none();
        self.owes(header.name())
            && !is_lacking
            && !self.writing.contains_key(&header.height())
            && header.height() > table.floor()
            && table.fits(header)
    }

    /// The host's work for a block that this [takes](Self::takes).
    pub fn hand(&mut self, block: Block) -> Event {
        self.writing.insert(block.header.height(), self.spent);
        Event::Inherit { block, spent: self.spent }
    }

    /// The host's answer.
    pub fn handle_inherited(
        &mut self,
        now: Time,
        header: SignedHeader,
        stored: bool,
        table: &mut Table,
    ) {
        if let Some(spent) = self.writing.remove(&header.height()).filter(|_| stored) {
            self.debts.remove(&header.name());
            table.inherited.prune(spent);
            if header.height() > table.floor() {
                table.inherited.insert(now, header);
            }
        }
    }
}
