//! The runs of heights in which the producers stay the same.

use std::collections::BTreeMap;

use super::Member;

/// What the producers' terms show together. A producer that changes its key has two entries, so the number of
/// entries overstates the number of producers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// The heights at which a term begins, or has just ended, in ascending order.
    edges: Vec<u64>,
    most_in_office: usize,
}

impl Terms {
    pub(super) fn of(producers: &[&Member]) -> Terms {
        // How many terms begin at each height, and how many have just ended.
        let mut changes = BTreeMap::<u64, (usize, usize)>::new();
        for term in producers.iter().map(|member| member.term()) {
            changes.entry(*term.start()).or_default().0 += 1;
            if let Some(after) = term.end().checked_add(1) {
                changes.entry(after).or_default().1 += 1;
            }
        }
        let (mut in_office, mut most_in_office) = (0, 0);
        for (begun, ended) in changes.values() {
            in_office = in_office + begun - ended;
            most_in_office = most_in_office.max(in_office);
        }
        Terms { edges: changes.into_keys().collect(), most_in_office }
    }

    /// A number that two heights share only if no term begins or ends between them.
    pub fn run_of(&self, height: u64) -> usize {
        self.edges.partition_point(|&edge| edge <= height)
    }

    /// The heights at which a term begins, or has just ended, in ascending order.
    pub fn edges(&self) -> impl Iterator<Item = u64> {
        self.edges.iter().copied()
    }

    /// The most terms that cover any one height.
    pub fn most_in_office(&self) -> usize {
        self.most_in_office
    }
}
