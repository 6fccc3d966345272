//! How long blocks took to reach two thirds of the stake, which is what a chain's votes wait for.

use std::collections::BTreeMap;

use super::history::{History, MILLISECOND};
use super::owed::Owed;
use super::spread;
use super::witnesses::stake_of;
use crate::report::Spread;

/// The spread over the blocks that were owed to anybody. Each counts from the first call that started a clock.
pub(super) fn two_thirds_ms(history: &History, owed: &[Owed]) -> Option<Spread> {
    let mut published = BTreeMap::new();
    for delivery in owed {
        let at = published.entry(delivery.height).or_insert(u64::MAX);
        *at = delivery.call.at.min(*at);
    }
    spread(published.into_iter().map(|(height, at)| of_block(history, height, at)))
}

/// Hostile members count in the whole, and never as having delivered.
fn of_block(history: &History, height: u64, published: u64) -> f64 {
    let total: u128 = history.nodes.values().map(stake_of).sum();
    let mut deliveries = Vec::from_iter(history.honest().filter_map(|(_, node)| {
        Some((node.delivered(height, node.disk_since(published))?, stake_of(node)))
    }));
    deliveries.sort_unstable();
    let mut reached = 0;
    for (at, stake) in deliveries {
        reached += stake;
        if 3 * reached >= 2 * total.max(1) {
            return at.saturating_sub(published) as f64 / MILLISECOND as f64;
        }
    }
    f64::INFINITY
}
