//! How much of the producers' stake may be hostile.

use std::collections::BTreeMap;

use super::{Member, WitnessSet};

/// The producers in office, for each run of heights by its first.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stakes {
    runs: BTreeMap<u64, InOffice>,
    most_in_office: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct InOffice {
    producers: usize,
    stake: u128,
}

impl Stakes {
    pub(super) fn of(producers: &[&Member]) -> Stakes {
        // The stakes of the terms that begin at each height, and of those that have just ended.
        let mut changes = BTreeMap::<u64, (Vec<u128>, Vec<u128>)>::new();
        for member in producers {
            changes.entry(*member.term().start()).or_default().0.push(member.stake.into());
            if let Some(after) = member.term().end().checked_add(1) {
                changes.entry(after).or_default().1.push(member.stake.into());
            }
        }
        let mut run = InOffice::default();
        let runs = changes.into_iter().map(|(first, (begun, ended))| {
            run.producers = run.producers + begun.len() - ended.len();
            run.stake = run.stake + begun.iter().sum::<u128>() - ended.iter().sum::<u128>();
            (first, run)
        });
        let runs = BTreeMap::from_iter(runs);
        let most_in_office = runs.values().map(|run| run.producers).max().unwrap_or(0);
        Stakes { runs, most_in_office }
    }

    /// What a producer weighs at a height: its stake, or 1 if no producer in office there has any.
    pub fn weight(&self, producer: &Member, height: u64) -> u64 {
        if self.at(height).stake == 0 { 1 } else { producer.stake }
    }

    /// The most weight that hostile producers may have at a height, which is a third. Where fewer are in office than
    /// elsewhere, the absent ones count as honest and of the mean weight.
    pub fn most_hostile(&self, height: u64) -> u128 {
        let (InOffice { producers, stake }, most) = (self.at(height), self.most_in_office as u128);
        let total = if stake == 0 { most } else { stake * most / producers as u128 };
        WitnessSet::over_a_third(total) - 1
    }

    fn at(&self, height: u64) -> InOffice {
        self.runs.range(..=height).next_back().map(|(_, &run)| run).unwrap_or_default()
    }
}
