//! Measures of the graph that the honest nodes report.

use std::collections::{BTreeMap, VecDeque};

use rhizome_overlay::lot;

use crate::world::{World, id};

impl World {
    /// The neighbours of a node that count it as theirs too.
    pub fn mutual(&self, node: usize) -> impl Iterator<Item = usize> {
        let joined = self.nodes[node].joined.iter().copied();
        joined.filter(move |&other| self.nodes[other].joined.contains(&node))
    }

    pub fn degree(&self, node: usize) -> usize {
        self.mutual(node).count()
    }

    pub fn least_degree(&self) -> usize {
        self.honest().map(|node| self.degree(node)).min().unwrap_or(0)
    }

    /// How many nodes have each degree.
    pub fn degrees(&self) -> BTreeMap<usize, usize> {
        let mut counts = BTreeMap::new();
        self.honest().for_each(|node| *counts.entry(self.degree(node)).or_default() += 1);
        counts
    }

    pub fn share_with(&self, degree: usize) -> f64 {
        mean(self.honest().map(|node| f64::from(self.degree(node) >= degree)))
    }

    pub fn is_symmetric(&self) -> bool {
        self.honest().all(|node| self.degree(node) == self.nodes[node].joined.len())
    }

    /// The most hops from the first honest node to another, if all can be reached.
    pub fn depth(&self) -> Option<usize> {
        let mut hops: BTreeMap<_, _> = self.honest().map(|node| (node, None)).collect();
        let mut frontier = VecDeque::from([(self.honest().next()?, 0)]);
        while let Some((node, distance)) = frontier.pop_front() {
            if let Some(unvisited @ None) = hops.get_mut(&node) {
                *unvisited = Some(distance);
                frontier.extend(self.mutual(node).map(|next| (next, distance + 1)));
            }
        }
        hops.values().try_fold(0, |most, hops| Some(most.max((*hops)?)))
    }

    pub fn departures(&self) -> usize {
        self.honest().map(|node| self.nodes[node].departures).sum()
    }

    /// Each link, once from each end.
    pub fn links(&self) -> impl Iterator<Item = (usize, usize)> {
        self.honest().flat_map(|node| self.nodes[node].joined.iter().map(move |&peer| (node, peer)))
    }

    /// Whether a link has one of the few lowest lots at both its ends.
    pub fn is_random(&self, (a, b): (usize, usize)) -> bool {
        let lot = |a, b| lot(&self.roster, id(a), id(b));
        let lower = |end: usize| self.mutual(end).filter(|&it| lot(end, it) < lot(a, b)).count();
        lower(a).max(lower(b)) < self.tuning.random
    }

    /// The mean round trips of the near links, and of the random ones.
    pub fn mean_rtts_ms(&self) -> [f64; 2] {
        [false, true].map(|random| {
            let links = self.links().filter(|&link| self.is_random(link) == random);
            mean(links.map(|(a, b)| self.rtt_ms(a, b)))
        })
    }

    pub fn random_share(&self) -> f64 {
        mean(self.links().map(|link| f64::from(self.is_random(link))))
    }
}

pub fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), value| (sum + value, count + 1.0));
    sum / count
}
