//! `isolated`: where nodes are given the position, hostile producers, up to a third of all producers,
//! make no honest producer's block late or lost.
//!
//! Late is what `on-time` calls late, and lost is what the links could have carried. Neither counts a
//! hostile producer's blocks as load, so an attack cannot excuse its own harm.

use super::arrives::{self, Links};
use super::history::History;
use super::on_time;
use super::owed::Owed;
use crate::record::Fact;
use crate::report::Finding;

pub(super) fn judge(history: &History, links: &Links, owed: &[Owed]) -> Finding {
    let producers = history.records.iter().find_map(|record| match &record.fact {
        Fact::PositionGiven { producers } => Some(producers),
        _ => None,
    });
    let Some(producers) = producers else {
        return Finding::not_exercised("the nodes were given no position");
    };
    let hostile = producers.iter().filter(|&&node| history.is_hostile(node)).count();
    if hostile == 0 {
        return Finding::not_exercised("no producer was hostile");
    } else if hostile * 3 > producers.len() {
        return Finding::not_exercised("over a third of the producers were hostile");
    }
    let mut breaches = on_time::breaches(history, owed);
    breaches.extend(arrives::breaches(links, owed));
    let summary = format!(
        "{} owed deliveries, with {hostile} of {} producers hostile",
        owed.len(),
        producers.len()
    );
    super::finding(owed.len(), breaches, summary, "no delivery was owed")
}
