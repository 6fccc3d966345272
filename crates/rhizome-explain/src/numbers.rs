//! Gives each key one number in all traces.
//!
//! A node numbers its peers by its own roster. Rosters may differ between nodes, and every follower
//! takes the first number after the members.

use std::collections::{BTreeMap, BTreeSet};

use rhizome_link::Time;
use rhizome_trace::{Event, Member, Record, Recorder, Stage, Trace, TraceError};

/// A key keeps the number that its own trace gives it, or else the first free one that any does.
pub(crate) fn unify(traces: Vec<Trace>) -> Result<Vec<Trace>, TraceError> {
    let own = traces.iter().filter_map(|trace| trace.members.first());
    let members = own.chain(traces.iter().flat_map(|trace| &trace.members));
    let (mut taken, mut numbers) = (BTreeSet::new(), BTreeMap::new());
    for member in members.clone() {
        if !numbers.contains_key(&member.key) && taken.insert(member.id) {
            numbers.insert(member.key, member.id);
        }
    }
    let mut spare = taken.last().copied().unwrap_or(0);
    for member in members {
        numbers.entry(member.key).or_insert_with(|| {
            spare = spare.saturating_add(1);
            spare
        });
    }
    let unify = |trace: Trace| {
        let ids = trace.members.iter().map(|member| (member.id, numbers[&member.key]));
        let changes: BTreeMap<_, _> = ids.filter(|(old, new)| old != new).collect();
        if changes.is_empty() { Ok(trace) } else { renumber(&trace, &changes) }
    };
    traces.into_iter().map(unify).collect()
}

/// Decisions from before the trace's start are left out, or the copy would seem to start with them.
fn renumber(trace: &Trace, changes: &BTreeMap<u32, u32>) -> Result<Trace, TraceError> {
    let (copy, new) = (Recorder::new(usize::MAX), |id| changes.get(&id).copied().unwrap_or(id));
    for member in &trace.members {
        copy.introduce(Member { id: new(member.id), ..member.clone() });
    }
    for record in trace.records() {
        let Record { at_us, mut event } = record?;
        match &mut event {
            Event::State { peer, .. } | Event::Decided { peer, .. } => *peer = peer.map(new),
            Event::Block { stage: Stage::Live { producer: id, .. }, .. }
            | Event::Sent { to: id, .. }
            | Event::Completed { from: id, .. } => *id = new(*id),
            Event::Moved { from, to, .. } => (*from, *to) = (new(*from), new(*to)),
            Event::Block { .. } => {}
        }
        if at_us >= trace.from_us() {
            copy.record(Time::from_nanos(at_us.saturating_mul(1000)), event);
        }
    }
    Ok(copy.snapshot(trace.zero_us))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The trace of the first member, which has sent a generation to the second.
    fn trace(members: [(u32, u8); 2]) -> Trace {
        let recorder = Recorder::default();
        for (id, key) in members {
            recorder.introduce(Member { id, key: [key; 32], address: String::new(), name: None });
        }
        recorder.record(Time::ZERO, Event::Sent { height: 1, generation: 0, to: members[1].0 });
        recorder.snapshot(0)
    }

    #[test]
    fn two_followers_with_one_number_get_two_and_their_pins_follow() {
        let traces = [[(5, b'f'), (0, b'a')], [(5, b'g'), (1, b'b')], [(1, b'b'), (5, b'g')]];
        let traces = unify(traces.map(trace).into()).unwrap();
        assert_eq!(Vec::from_iter(traces.iter().map(|trace| trace.members[0].id)), [5, 6, 1]);
        let sent = traces[2].records().next().unwrap().unwrap().event;
        assert_eq!(sent, Event::Sent { height: 1, generation: 0, to: 6 });
    }
}
