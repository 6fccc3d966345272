//! What this node tells others that it holds, and whether it has what they hold.

use rhizome_overlay::Finality;
use rhizome_wire::names::{BlockName, Height};
use rhizome_wire::spans::{self, Span};
use rhizome_wire::wire::MAX_HEIGHTS;

use crate::config::READY_WINDOW;
use crate::gate::Gate;
use crate::table::{Entry, Role, Table};

/// The heights at which this node has had blocks, highest first.
pub(crate) struct Listing {
    /// See [`Table::held_heights`].
    pub held: Vec<Span>,
    /// It cannot supply these. They include its lowest block ever, which refutes a higher `first_height`.
    pub used: Vec<Span>,
    /// The oldest of the heights that an asker needs in order to be ready.
    pub oldest: Height,
}

impl Listing {
    pub fn of(table: &Table) -> Listing {
        let held = table.held_heights();
        let is_held = |entry: &&Entry| {
            let above = held.partition_point(|span| *span.start() > entry.height());
            held.get(above).is_some_and(|span| span.contains(&entry.height()))
        };
        let mut entered = table.newest_first().filter(|entry| entry.is_entered).filter(is_held);
        let oldest = entered.nth(READY_WINDOW - 1).map_or(Height::ZERO, Entry::height);
        let used = table.working().rev().filter(|entry| {
            let was_signed =
                table.is_own(&entry.header) && (entry.role != Role::Wanted || entry.is_recovered);
            (entry.is_delivered || was_signed) && !is_held(entry)
        });
        let used = spans::of_heights(used.map(Entry::height).chain(table.lowest_pruned()));
        Listing { held, used, oldest }
    }
}

/// The blocks that this node has, or has no use for.
pub(crate) struct Holdings<'a> {
    pub table: &'a Table,
    pub gate: &'a Gate,
}

impl Holdings<'_> {
    /// The height after this node's newest block of the chain, whose witnesses it wishes for.
    pub fn next_height(&self) -> Height {
        let newest =
            self.table.newest_first().find(|entry| entry.counts()).map(|entry| entry.height());
        let first = Height(self.table.roster().first_open_height());
        newest.unwrap_or(self.table.floor()).plus(1).max(first)
    }

    /// The height whose members this node goes by. Where finality is the host's, those of past terms may be gone
    /// before the node has their last block.
    pub fn panel_height(&self) -> Height {
        let is_host = self.table.roster().finality() == Finality::Host;
        let position = self.table.position().get().filter(|_| is_host);
        self.next_height().max(position.unwrap_or_default())
    }

    /// Whether this node's "ready" need not wait at a height: it has delivered a block there, the height is closed, or it
    /// is *waived*, since the members hold only what the host has cancelled or the judge ignores. A header that waits is
    /// no waiver, nor is a dispute. This says nothing of what the node has [stored](Table::is_stored).
    pub fn is_settled(&self, height: Height) -> bool {
        match self.table.listed(height) {
            _ if self.table.unstored_rival(height).is_some() => false,
            Some(entry) => !entry.is_awaited(),
            None if height <= self.table.floor() => true,
            None => self.table.stored_rival(height).is_some() || self.gate.excuses(height),
        }
    }

    /// Whether the host has cancelled a block, or the judge has turned it down.
    pub fn refuses(&self, name: BlockName) -> bool {
        self.table.is_cancelled(name)
            || match self.table.listed(name.height) {
                Some(entry) => entry.refused.contains(&name.hash),
                None => self.gate.ignored_at(name.height).any(|hash| hash == name.hash),
            }
    }

    /// The block of a height's first header, if this node refuses it.
    pub fn refused_at(&self, height: Height) -> Option<BlockName> {
        let listed = self.table.listed(height).map(|entry| entry.header.hash());
        let hash = listed.or_else(|| self.gate.ignored_at(height).next())?;
        Some(BlockName { height, hash }).filter(|&name| self.refuses(name))
    }

    /// Those of these heights that this node needs in order to be ready. Entered heights and others are counted apart,
    /// so that no producer's surplus hides the chain's blocks.
    pub fn newest(&self, held: &[Span]) -> impl Iterator<Item = Height> {
        let position = self.table.position();
        let window = READY_WINDOW.min(self.table.retain());
        let mut left = [window; 2];
        let heights =
            held.iter().flat_map(|span| (span.start().0..=span.end().0).rev().map(Height));
        let is_entered = |span: &Span| {
            position.is_wholly_entered(self.table.edge().max(*span.start())..=*span.end())
        };
        // No honest answer lists more than a table can have above its newest blocks.
        let most = if held.iter().all(is_entered) { window } else { 4 * MAX_HEIGHTS };
        heights.take(most).take_while(|&height| height > self.table.edge()).filter(move |&height| {
            let left = &mut left[usize::from(position.is_entered(height))];
            std::mem::replace(left, left.saturating_sub(1)) > 0
        })
    }
}

#[cfg(test)]
mod tests {
    use rhizome_multicast::backend::Ristretto;
    use rhizome_wire::header::Header;

    use super::*;
    use crate::Recovered;
    use crate::fixtures::{ME, at, config, header, identity, multicast};

    #[test]
    fn a_producer_lists_its_cancelled_block_before_the_disk_has_delivered_it() {
        let mut table = Table::new(at(0), &Recovered::default(), &config(ME));
        let (mut multicast, me) = (multicast(config(ME), &[10]), identity(ME));
        let fields = Header { producer: me.key(), ..header(1, 1000).fields().clone() };
        let own = fields.sign::<Ristretto>(&me);
        table.list(at(0), own.clone(), None, &mut multicast);
        table.cancel(at(0), own.name(), &mut multicast);
        assert_eq!(Listing::of(&table).used, [Height(1)..=Height(1)]);
    }
}
