//! Gathers differences by what they have in common, and ranks the suspects.
//!
//! As in Boolean network tomography, the fewest suspects that cover the bad links are the likeliest:
//! the whole mesh if most links are bad, else a node if many of its links are, else single links.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use crate::compare::{Comparison, Difference};
use crate::delivery::Delivery;
use crate::measure::{Measure, Scope};
use crate::median;

/// The weight of trouble at a node that the delivery did not wait for.
const ASIDE: f64 = 0.3;
/// It takes this many traces to speak of most nodes, or to doubt the word of one.
const QUORUM: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Suspect {
    Mesh,
    Node(u32),
    /// The way from the first node to the second.
    Link(u32, u32),
}

/// Differences in one measure that have one suspect in common, the costliest first.
pub(crate) struct Finding<'a> {
    pub measure: Measure,
    pub suspect: Suspect,
    pub differences: Vec<Difference<'a>>,
    /// What it would cost a delivery that waited for the suspect.
    cost: f64,
    /// It says no more than that something else is wrong.
    is_symptom: bool,
}

/// All findings against one suspect. The first is the one that best explains the others.
pub(crate) struct Case<'a> {
    pub findings: Vec<Finding<'a>>,
    pub is_on_path: bool,
    /// Its cost to this delivery.
    pub weight: f64,
    /// Other suspects with the same trouble.
    pub likewise: Vec<Suspect>,
}

/// The suspects, the likeliest first. Without a `delivery`, all count as being on its path.
pub(crate) fn cases<'a>(comparison: &Comparison<'a>, delivery: Option<&Delivery>) -> Vec<Case<'a>> {
    let involved = delivery.map(Delivery::involved);
    let is_involved = |node| involved.as_ref().is_none_or(|nodes| nodes.contains(&node));
    let mut by_suspect = BTreeMap::<Suspect, Vec<Finding>>::new();
    for differences in comparison.differences().chunk_by(|a, b| a.measure == b.measure) {
        for (suspect, mut differences) in cover(comparison, differences.to_vec()) {
            let rank = |difference: &Difference| match difference.life.node {
                node if suspect == Suspect::Mesh && Some(node) == comparison.producer => f64::MAX,
                node => difference.cost * if is_involved(node) { 1.0 } else { ASIDE },
            };
            differences.sort_by(|a, b| rank(b).total_cmp(&rank(a)));
            let finding = Finding::new(suspect, differences, comparison, delivery);
            by_suspect.entry(suspect).or_default().push(finding);
        }
    }
    let case = |findings| {
        let mut case = Case::new(findings);
        let root = &case.findings[0];
        case.is_on_path = match (root.suspect, delivery) {
            // A relay passes a block on before it syncs it.
            (Suspect::Node(node), Some(delivery)) if root.measure == Measure::Sync => {
                node == delivery.life.node || Some(node) == comparison.producer
            }
            (Suspect::Node(node), _) => is_involved(node),
            (Suspect::Link(from, to), _) => is_involved(from) && is_involved(to),
            (Suspect::Mesh, _) => true,
        };
        // A node that most others distrust is on no path for that very reason.
        let is_avoided = root.measure == Measure::Penalty
            && !root.is_own()
            && root.differences.len() * 2 > comparison.lives.len();
        case.weight *= if case.is_on_path || is_avoided { 1.0 } else { ASIDE };
        case.weight *= if case.is_only_symptoms() { ASIDE } else { 1.0 };
        case
    };
    let mut ranked: Vec<_> = by_suspect.into_values().map(case).collect();
    ranked.sort_by(|a, b| b.weight.total_cmp(&a.weight));

    let mut cases = Vec::<Case>::new();
    for case in ranked {
        match cases.iter_mut().find(|first| first.is_like(&case)) {
            Some(first) => first.likewise.push(case.findings[0].suspect),
            None => cases.push(case),
        }
    }
    cases
}

impl<'a> Finding<'a> {
    fn new(
        suspect: Suspect,
        differences: Vec<Difference<'a>>,
        comparison: &Comparison,
        delivery: Option<&Delivery>,
    ) -> Self {
        let (Difference { measure, peer, .. }, count) = (differences[0], differences.len() as f64);
        let costs = differences.iter().map(|difference| difference.cost);
        let cost = differences[0].cost.max(median(costs).unwrap_or(0.0));
        let most = delivery.map_or(f64::INFINITY, |delivery| {
            let time = measure.phases().iter().map(|&phase| delivery.time_in(phase));
            time.sum::<f64>().max(comparison.load.seeding)
        });
        // A block can go round one bad link, and hardly round many.
        let cost = cost.min(most)
            * if peer.is_some() && measure != Measure::Pace {
                (count / (count + 2.0) * 1.2).min(1.0)
            } else {
                1.0
            };
        let mut finding = Finding { measure, suspect, differences, cost, is_symptom: false };
        // A node that is in trouble itself complains of its neighbours. And if a neighbour is at
        // fault, then other nodes complain of it too.
        let is_alone = count == 1.0 && comparison.lives.len() >= QUORUM;
        finding.is_symptom = match measure {
            Measure::Withheld => finding.is_own() || is_alone,
            Measure::Penalty => is_alone,
            _ => measure > Measure::Queueing,
        };
        finding
    }

    /// Whether the suspect itself measured this, and not its neighbours.
    pub fn is_own(&self) -> bool {
        self.differences
            .iter()
            .all(|difference| self.suspect == Suspect::Node(difference.life.node))
    }
}

impl<'a> Case<'a> {
    /// Takes the findings with the most fundamental measure first.
    fn new(mut findings: Vec<Finding<'a>>) -> Self {
        // From outside, any trouble at a node looks like withholding. Its own trace knows better.
        let knows_better = findings.iter().any(|finding| finding.is_own() && !finding.is_symptom);
        for finding in findings.iter_mut().filter(|finding| finding.measure == Measure::Withheld) {
            finding.is_symptom |= knows_better;
        }
        let weight = findings.iter().map(|finding| finding.cost).fold(0.0, f64::max);
        let is_root = |finding: &Finding| !finding.is_symptom && finding.cost >= weight / 4.0;
        let root = findings
            .iter()
            .position(is_root)
            .or(findings.iter().position(|finding| finding.cost == weight));
        findings[..=root.unwrap_or(0)].rotate_right(1);
        findings[1..].sort_by(|a, b| b.cost.total_cmp(&a.cost));
        Case { findings, is_on_path: true, weight, likewise: Vec::new() }
    }

    pub fn is_only_symptoms(&self) -> bool {
        self.findings[0].is_symptom
    }

    fn is_like(&self, other: &Case) -> bool {
        let kind = |case: &Case| {
            let root = &case.findings[0];
            (root.measure, discriminant(&root.suspect), root.is_own(), root.is_symptom)
        };
        kind(self) == kind(other) && other.weight >= self.weight * ASIDE / 2.0
    }
}

/// Divides the differences in one measure among as few suspects as cover them.
fn cover<'a>(
    comparison: &Comparison<'a>,
    mut left: Vec<Difference<'a>>,
) -> Vec<(Suspect, Vec<Difference<'a>>)> {
    let (scope, nodes) = (left[0].measure.spec().scope, comparison.lives.len());
    let links: Vec<(u32, u32)> = (comparison.lives.iter())
        .flat_map(|life| life.peers(comparison.window).into_iter().map(|peer| (life.node, peer)))
        .collect();
    let all = if left[0].peer.is_some() { links.len() } else { nodes };
    if nodes >= QUORUM && left.len() * 2 > all {
        return vec![(Suspect::Mesh, left)];
    }
    let mut groups = Vec::new();
    while left.iter().any(|difference| difference.peer.is_some()) {
        let count = |end: End, node| {
            left.iter().filter(|difference| end.of(difference) == Some(node)).count()
        };
        let degree = |end: End, node| {
            links
                .iter()
                .filter(|link| if end == End::Near { link.0 } else { link.1 } == node)
                .count()
        };
        let ends: BTreeSet<_> = (left.iter())
            .flat_map(|difference| {
                [End::Near, End::Far].map(|end| Some((end, end.of(difference)?)))
            })
            .flatten()
            .collect();
        let is_enough = |&(end, node): &(End, u32)| match (end, scope) {
            (End::Far, _) if left[0].measure == Measure::Silence => {
                count(end, node) * 2 > degree(end, node)
            }
            (End::Far, Scope::Peer | Scope::Header) => true,
            _ => count(end, node) >= 2 && count(end, node) * 3 > degree(end, node),
        };
        let best = ends.into_iter().filter(is_enough).max_by_key(|&(end, node)| count(end, node));
        let Some((end, node)) = best else { break };
        groups.push((
            Suspect::Node(node),
            left.extract_if(.., |difference| end.of(difference) == Some(node)).collect(),
        ));
    }
    if left.len() >= QUORUM && left[0].measure == Measure::Silence {
        groups.push((Suspect::Mesh, std::mem::take(&mut left)));
    }
    let alone = left.into_iter().map(|difference| match difference.peer {
        None => (Suspect::Node(difference.life.node), vec![difference]),
        Some(peer) if difference.measure == Measure::LossOut => {
            (Suspect::Link(difference.life.node, peer), vec![difference])
        }
        Some(peer) => (Suspect::Link(peer, difference.life.node), vec![difference]),
    });
    groups.extend(alone);
    groups
}

/// One end of a link, as seen by the node that measured it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum End {
    Near,
    Far,
}

impl End {
    fn of(self, difference: &Difference) -> Option<u32> {
        if self == End::Near { Some(difference.life.node) } else { difference.peer }
    }
}
