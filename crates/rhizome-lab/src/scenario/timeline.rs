//! Turns a scenario's faults into steps for the driver and rules for the link model.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use super::lines::direction_name;
use super::place::{Placement, changed_caps, rate};
use super::{Fault, FaultKind, Outage, ScenarioError, invalid, within};
use crate::network::{Change, Flow, FlowKind, LinkRule};
use crate::plan::{Action, Disk, Ending, NodeId, Partition, Step};

const FOREVER: Duration = Duration::MAX;
const MAX_SECONDS: f64 = 1e6;
const DEFAULT_DISK_AGE_S: f64 = 6.0;
const DEFAULT_ROUND_TRIP_MS: f64 = 80.0;

/// New uplink and downlink caps, for some time.
type CapChange = (Range<Duration>, Option<u32>, Option<u32>);

/// Everything that happens during a run.
#[derive(Default)]
pub(super) struct Timeline {
    pub(super) steps: Vec<Step>,
    pub(super) link_rules: Vec<LinkRule>,
    pub(super) partitions: Vec<Partition>,
    pub(super) last_change: Duration,
    /// When each node is stopped or paused.
    absences: BTreeMap<NodeId, Vec<Range<Duration>>>,
    cap_changes: BTreeMap<NodeId, Vec<CapChange>>,
    /// The new rates of each bottleneck that has any.
    rate_changes: BTreeMap<usize, Vec<(Range<Duration>, u32)>>,
}

impl Timeline {
    pub(super) fn new(
        faults: &[Fault],
        warmup: Duration,
        placement: &mut Placement,
    ) -> Result<Self, ScenarioError> {
        let mut timeline = Self::default();
        for (fault, number) in faults.iter().zip(1..) {
            span(fault, warmup)
                .and_then(|during| timeline.add(&fault.kind, during, placement))
                .map_err(|error| invalid(format!("fault {number}: {error}")))?;
        }
        timeline.steps.sort_by_key(|step| step.at);
        timeline.partitions.sort_by_key(|partition| partition.during.start);
        if timeline.partitions.windows(2).any(|pair| pair[0].during.end > pair[1].during.start) {
            return Err(invalid("two partitions overlap in time"));
        }
        for (&node, changes) in &timeline.cap_changes {
            let node = &mut placement.nodes[node as usize];
            for at in turning_points(changes.iter().map(|(during, ..)| during)) {
                let mut in_force = changes.iter().filter(|(during, ..)| during.contains(&at));
                let caps = in_force
                    .try_fold(node.caps, |caps, &(_, up, down)| changed_caps(caps, up, down))?;
                node.later_caps.push((at, caps));
            }
        }
        for (&index, changes) in &timeline.rate_changes {
            let line = &mut placement.bottlenecks[index].line;
            for at in turning_points(changes.iter().map(|(during, _)| during)) {
                let in_force = changes.iter().rfind(|(during, _)| during.contains(&at));
                line.later_mbit.push((at, in_force.map_or(line.mbit, |&(_, mbit)| mbit)));
            }
        }
        Ok(timeline)
    }

    fn add(
        &mut self,
        kind: &FaultKind,
        during: Range<Duration>,
        placement: &mut Placement,
    ) -> Result<(), ScenarioError> {
        self.note_change(&during);
        match kind {
            FaultKind::Stop(outage) => self.add_outage(outage, Ending::Clean, during, placement)?,
            FaultKind::Kill(outage) => self.add_outage(outage, Ending::Kill, during, placement)?,
            FaultKind::PowerLoss(outage) => {
                self.add_outage(outage, Ending::PowerLoss, during, placement)?
            }
            FaultKind::Pause { nodes } => {
                for node in placement.select_some(nodes)? {
                    self.add_absence(node, during.clone(), Action::Pause, Action::Resume)?;
                }
            }
            FaultKind::Partition { sides: selections, one_way } => {
                within("the number of sides", selections.len(), 2..=64)?;
                let mut taken = BTreeSet::new();
                let mut sides: Vec<Vec<_>> = Vec::new();
                for selection in selections {
                    sides.push(
                        placement
                            .select_some(selection)?
                            .into_iter()
                            .filter(|&node| taken.insert(node))
                            .collect(),
                    );
                }
                if sides.iter().filter(|side| !side.is_empty()).count() < 2 {
                    return Err(invalid("nobody is left for any side but the first"));
                }
                self.partitions.push(Partition { during, sides, one_way: *one_way });
            }
            FaultKind::Links { from, to, set } => {
                let from = placement.select_some(from.as_deref().unwrap_or("all"))?;
                let to = placement.select_some(to.as_deref().unwrap_or("all"))?;
                if from.len() == 1 && from == to {
                    return Err(invalid("nobody has a link to itself"));
                }
                if *set == Change::default() {
                    return Err(invalid("`set` changes nothing"));
                }
                let (from, to) = (from.into_iter().collect(), to.into_iter().collect());
                self.link_rules.push(LinkRule { during, from, to, change: checked(*set)? });
            }
            FaultKind::Caps { nodes, uplink_mbit, downlink_mbit } => {
                if uplink_mbit.is_none() && downlink_mbit.is_none() {
                    return Err(invalid(
                        "without `uplink_mbit` or `downlink_mbit` it changes nothing",
                    ));
                }
                for node in placement.select_some(nodes)? {
                    self.cap_changes.entry(node).or_default().push((
                        during.clone(),
                        *uplink_mbit,
                        *downlink_mbit,
                    ));
                }
            }
            &FaultKind::Starve { ref nodes, cores } => {
                let nodes = placement.select_some(nodes)?;
                let cores = placement.unused_cores(cores, nodes.len())?;
                for node in nodes {
                    placement.nodes[node as usize].starved.push((during.clone(), cores));
                }
            }
            FaultKind::Bottleneck { name, mbit } => {
                for inward in [false, true] {
                    let changes = self.rate_changes.entry(find(placement, name, inward)?);
                    changes.or_default().push((during.clone(), rate(*mbit)?));
                }
            }
            &FaultKind::Traffic { ref bottleneck, ref nodes, inward, flow, round_trip_ms } => {
                let ms = round_trip_ms.unwrap_or(DEFAULT_ROUND_TRIP_MS);
                let round_trip =
                    Duration::from_secs_f64(within("round_trip_ms", ms, 0.1..=1e4)? / 1e3);
                if let FlowKind::Mbit(mbit) = flow {
                    rate(mbit)?;
                }
                let flow = Flow { during, kind: flow, round_trip };
                add_traffic(flow, bottleneck.as_deref(), nodes.as_deref(), inward, placement)?;
            }
        }
        Ok(())
    }

    fn add_outage(
        &mut self,
        outage: &Outage,
        ending: Ending,
        during: Range<Duration>,
        placement: &Placement,
    ) -> Result<(), ScenarioError> {
        let nodes = placement.select_some(&outage.nodes)?;
        let gap = seconds("over_s", outage.over_s)? / nodes.len() as u32;
        let age = seconds("disk_age_s", outage.disk_age_s.unwrap_or(DEFAULT_DISK_AGE_S))?;
        for (node, place) in nodes.into_iter().zip(0..) {
            let during = during.start + gap * place..during.end.saturating_add(gap * place);
            if outage.disk == Disk::Old {
                self.steps.push(Step {
                    at: during.start.saturating_sub(age),
                    node,
                    action: Action::SaveDisk,
                });
            }
            self.add_absence(node, during, Action::Stop(ending), Action::Start(outage.disk))?;
        }
        Ok(())
    }

    fn add_absence(
        &mut self,
        node: NodeId,
        during: Range<Duration>,
        leave: Action,
        come_back: Action,
    ) -> Result<(), ScenarioError> {
        let others = self.absences.entry(node).or_default();
        if others.iter().any(|other| other.start <= during.end && during.start <= other.end) {
            return Err(invalid(format!("two faults take node {node} away at the same time")));
        }
        others.push(during.clone());
        self.steps.push(Step { at: during.start, node, action: leave });
        if during.end != FOREVER {
            self.steps.push(Step { at: during.end, node, action: come_back });
        }
        self.note_change(&during);
        Ok(())
    }

    fn note_change(&mut self, during: &Range<Duration>) {
        self.last_change =
            self.last_change.max(if during.end == FOREVER { during.start } else { during.end });
    }
}

/// When a fault is in force, counted from the nodes' start.
fn span(fault: &Fault, warmup: Duration) -> Result<Range<Duration>, ScenarioError> {
    let earliest = -warmup.as_secs_f64();
    let at_s = within("at_s", fault.at_s.unwrap_or(earliest), earliest..=MAX_SECONDS)?;
    let start = Duration::from_secs_f64(at_s - earliest);
    let length = fault.for_s.map_or(Ok(FOREVER), |length| seconds("for_s", length))?;
    // A node that starts again at once has still lost its memory.
    let restarts =
        matches!(fault.kind, FaultKind::Stop(_) | FaultKind::Kill(_) | FaultKind::PowerLoss(_));
    if length.is_zero() && !restarts {
        return Err(invalid("`for_s` is 0, so it changes nothing"));
    }
    Ok(start..start.saturating_add(length))
}

fn add_traffic(
    flow: Flow,
    bottleneck: Option<&str>,
    nodes: Option<&str>,
    inward: bool,
    placement: &mut Placement,
) -> Result<(), ScenarioError> {
    match (bottleneck, nodes) {
        (Some(name), None) => {
            let index = find(placement, name, inward)?;
            placement.bottlenecks[index].line.cross_traffic.push(flow);
        }
        (None, Some(nodes)) => {
            for node in placement.select_some(nodes)? {
                let node = &mut placement.nodes[node as usize];
                let flows =
                    if inward { &mut node.downlink_traffic } else { &mut node.uplink_traffic };
                flows.push(flow.clone());
            }
        }
        _ => return Err(invalid("traffic needs either a bottleneck or nodes")),
    }
    Ok(())
}

/// One direction of a bottleneck.
fn find(placement: &Placement, name: &str, inward: bool) -> Result<usize, ScenarioError> {
    let wanted = direction_name(name, inward);
    let found = placement.bottlenecks.iter().position(|bottleneck| bottleneck.name == wanted);
    found.ok_or_else(|| invalid(format!("there is no bottleneck `{name}`")))
}

/// Each time at which one of some changes begins or ends, in order.
fn turning_points<'a>(changes: impl Iterator<Item = &'a Range<Duration>>) -> BTreeSet<Duration> {
    changes.flat_map(|during| [during.start, during.end]).filter(|&at| at != FOREVER).collect()
}

pub(super) fn seconds(name: &str, value: f64) -> Result<Duration, ScenarioError> {
    Ok(Duration::from_secs_f64(within(name, value, 0.0..=MAX_SECONDS)?))
}

pub(super) fn checked(change: Change) -> Result<Change, ScenarioError> {
    let limits = [
        ("loss", change.loss, 1.0),
        ("loss_spread", change.loss_spread, 1.0),
        ("burst_ms", change.burst_ms, 10_000.0),
        ("burst_loss", change.burst_loss, 1.0),
        ("calm_loss", change.calm_loss, 1.0),
        ("detour_ms", change.detour_ms, 10_000.0),
        ("jitter_ms", change.jitter_ms, 10_000.0),
        ("reorder", change.reorder, 1.0),
        ("reorder_ms", change.reorder_ms, 10_000.0),
        ("duplicate", change.duplicate, 1.0),
    ];
    for (name, value, most) in limits {
        within(name, value.unwrap_or(0.0), 0.0..=most)?;
    }
    Ok(change)
}
