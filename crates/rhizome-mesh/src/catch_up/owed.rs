//! The blocks that a node *owes*: those that neighbours list, that it lacks, and that it would keep.
//!
//! ```text
//!   closed  |  4. the tail  |  3. the window, with  2. those next to the host's position  |  1. the newest 64
//!         floor           edge
//! ```
//!
//! Blocks are fetched in that order. Headers are small, so those of the first two parts are requested side by side: a
//! host may learn from its next blocks what admits the newest.

use rhizome_multicast::slot::Slot;
use rhizome_overlay::Positions;
use rhizome_wire::names::Height;
use rhizome_wire::spans::Span;
use rhizome_wire::wire::Inventory;

use crate::config::{Config, EARLY_BLOCKS, READY_WINDOW, SPARE_FILES};
use crate::inventories::{Inventories, Lacking};
use crate::table::{Entry, Table, retention};

/// A missed block's place in the list. The least goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// About to be pruned everywhere, so it cannot wait for its turn. These go from the oldest up.
    Expiring(Height),
    /// Among the newest missed blocks, which the node needs to be ready. These go from the position down.
    Newest(u64),
    /// Above the position. These go from the position up.
    Early(Height),
    /// At a height that the position has passed over. These go from the position down.
    Skipped(u64),
    /// [Next to the host's position](next_to_host). These go from that position up.
    Next(Height),
    /// Any other of the window, which a witness needs for its office. These go from the oldest up.
    Window(Height),
    /// In the tail. These go from the oldest up, since neighbours prune the oldest first.
    Tail(Height),
}

impl Rank {
    /// Whether neighbours may have pruned the block, so that only a liar offers it.
    pub fn is_old(self) -> bool {
        !matches!(self, Rank::Newest(_) | Rank::Early(_) | Rank::Skipped(_))
    }
}

/// Ranks the blocks whose headers are listed.
#[derive(Default)]
pub(crate) struct Ranking {
    /// The lowest height that is [`Rank::Newest`].
    newest_from: Height,
    /// The highest height that is [`Rank::Expiring`].
    pub expiring_to: Height,
}

impl Ranking {
    /// A block is expiring from `notice` blocks before its pruning.
    pub fn of(table: &Table, notice: usize) -> Ranking {
        let mut missed = table.reached().filter(|entry| entry.was_missed && entry.is_entered);
        Ranking {
            newest_from: missed.nth(READY_WINDOW - 1).map_or(Height::ZERO, Entry::height),
            expiring_to: retention::pruned_within(table, notice).unwrap_or(Height::ZERO),
        }
    }

    pub fn rank(&self, table: &Table, height: Height) -> Rank {
        let position = table.position();
        if height <= self.expiring_to && position.is_entered(height) {
            Rank::Expiring(height)
        } else if height <= table.edge()
            && (height < self.newest_from || !position.is_entered(height))
        {
            Rank::Tail(height)
        } else if height >= self.newest_from {
            match position.reached().steps_from(height) {
                Some(below) if position.is_entered(height) => Rank::Newest(below),
                Some(below) => Rank::Skipped(below),
                None => Rank::Early(height),
            }
        } else if next_to_host(table).is_some_and(|next| next.contains(&height)) {
            Rank::Next(height)
        } else {
            Rank::Window(height)
        }
    }
}

/// The heights from the host's own position up to a horizon above it, however far the keepers have come. The table has
/// places for them, and only their blocks move on a host that executes in order.
pub(crate) fn next_to_host(table: &Table) -> Option<Span> {
    let at = table.position().ceiling();
    (at < Height::MAX).then(|| at..=at.plus(table.roster().reach()))
}

/// The first of a neighbour's heights that are [`next_to_host`], lowest first. A wide horizon has far more.
pub(super) fn next_of(slot: Slot, table: &Table, inventories: &Inventories) -> Vec<Height> {
    let listed =
        next_to_host(table).into_iter().flat_map(|next| inventories.listed(slot, next).rev());
    listed.take(EARLY_BLOCKS).map(|(height, _)| height).collect()
}

/// The heights that the node takes of a neighbour's for its window, and those for its tail, which may be none.
pub(super) fn window_and_tail(slot: Slot, table: &Table, inventories: &Inventories) -> [Span; 2] {
    let position = table.position();
    let listed = inventories.listed(slot, Height::ZERO..=position.ceiling());
    let mut counted = listed.filter(|&(at, _)| table.keeps_by_time() || position.is_entered(at));
    let edge = counted.nth(depth(table)).map_or(Height::ZERO, |(height, _)| height);
    // A neighbour's tail must not use up the places above a host that lags, or the node would stop taking live blocks.
    let above = table.window().take_while(|entry| entry.height() > position.ceiling());
    let waits_for_host = retention::is_host_behind(table)
        || table.keeps_by_time() && above.filter(|entry| entry.counts()).count() >= table.retain();
    let next = next_to_host(table).filter(|_| waits_for_host);
    let tail_to = if table.keeps_by_time() { edge } else { Height::ZERO };
    [edge.plus(1)..=next.map_or(Height::MAX, |next| *next.end()), Height(1)..=tail_to]
}

/// Whether a header for a height is news, and could enter as far as the height alone shows.
pub(super) fn may_take(height: Height, table: &Table, config: &Config) -> bool {
    table.lacks(height)
        && !table.lacks_leader(height)
        && (is_in_reach(height, table) || may_produce(height, config))
}

/// Whether a height is within the horizon, or needs no position: the witnesses hold it, or a window of later blocks.
pub(crate) fn is_in_reach(height: Height, table: &Table) -> bool {
    height <= table.position().limit() || table.is_witnessed(height) || table.is_in_tail(height)
}

/// What the node has yet to learn of the newest heights in a neighbour's inventory, to be synced and ready. It need not
/// ask for a header that `is_shown` already.
pub(crate) fn newest_of(
    inventory: &Inventory,
    is_shown: impl Fn(Height) -> bool,
    (table, config): (&Table, &Config),
) -> Lacking {
    let mut runs = inventory.heights.chunk_by(|high, low| high.0.below() == low.0);
    if !runs.any(|run| table.lacks_any(run[run.len() - 1].0..=run[0].0)) {
        return Lacking::default();
    }
    let (position, retain) = (table.position(), table.retain());
    let listed = inventory.heights.iter().map(|&(height, _)| height);
    // Each kind has places of its own, so that none crowds another out.
    let entered = listed.clone().filter(|&height| position.is_entered(height));
    let unentered = listed.filter(|&height| !position.is_entered(height));
    let witnessed = unentered.clone().filter(|&height| table.is_witnessed(height));
    let others = unentered.filter(|&height| !table.is_witnessed(height));
    let skipped = others.clone().filter(|&height| height <= position.reached());
    let early = others
        .take_while(|&height| height > position.reached())
        .filter(|&height| height <= position.limit() || may_produce(height, config));
    let kept = (early.take(retain + EARLY_BLOCKS))
        .chain(entered.take(depth(table)))
        .chain(witnessed)
        .chain(skipped.take(2 * retain));
    let headers = kept.filter(|&height| table.lacks(height) && !is_shown(height));
    // Where the producers are trusted, a neighbour with no position has reached every height.
    let is_trusted = config.roster.positions() == Positions::Trusted;
    let has_reached = |height: Height| match inventory.position {
        Some(theirs) => height <= theirs,
        None => is_trusted || config.roster.sole_terms().any(|term| term.contains(&height.0)),
    };
    let far = inventory.heights.iter().take_while(|&&(height, _)| height > position.limit());
    let mut reached = far.filter(|&&(height, is_held)| is_held && has_reached(height));
    Lacking {
        headers: headers.collect(),
        position: !table.trails_witnesses() && reached.any(|&(height, _)| table.lacks(height)),
    }
}

/// How many of a neighbour's entered heights a window takes.
fn depth(table: &Table) -> usize {
    table.retain() + if table.keeps_by_time() { SPARE_FILES } else { EARLY_BLOCKS }
}

/// A producer must learn of all that it has signed, wherever its position is.
fn may_produce(height: Height, config: &Config) -> bool {
    let me = config.roster.find(&config.identity.key());
    me.is_some_and(|me| config.roster.may_produce(me, height.0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event::Recovered;
    use crate::fixtures::{ME, at, config, header, multicast};

    #[test]
    fn the_window_goes_after_the_newest_and_before_the_tail_but_for_what_is_expiring() {
        let config = Config { retain_blocks: 128, retain_seconds: None, ..config(ME) };
        let mut multicast = multicast(config.clone(), &[]);
        let mut table = Table::new(at(0), &Recovered::default(), &config);
        (1..=400).for_each(|height| table.list(at(0), header(height, 1000), None, &mut multicast));
        table.trim(at(5000), &Inventories::new(at(0), &config), &mut multicast);
        let (ranking, mut heights) = (Ranking::of(&table, 8), Vec::from_iter(1..=400));
        heights.sort_by_key(|&height| ranking.rank(&table, Height(height)));
        assert!(
            heights
                .into_iter()
                .eq((1..=8).chain((337..=400).rev()).chain(273..=336).chain(9..=272))
        );
    }
}
