//! Nodes and producers that come back after the window has moved on.

use std::collections::BTreeSet;

use rhizome_lab::record::Fact;
use rhizome_lab::sim::{Arithmetic, Run};

use crate::{assert_held, play, scenario};

#[track_caller]
fn survive(text: &str, exercised: &[&str]) -> Run {
    let scenario = scenario(text);
    let run = play(&scenario, Arithmetic::Hollow, 1);
    assert_held(&scenario, &run, exercised);
    run
}

#[test]
fn a_header_that_denies_the_blocks_before_it_hides_no_gap() {
    let run = survive(include_str!("../../../../scenarios/attacks/silent-gap.toml"), &["once"]);
    let mut gaps = BTreeSet::new();
    for record in &run.records {
        if let Fact::Gap { node, from, to } = record.fact {
            gaps.extend((from..=to).map(|height| (node, height)));
        }
    }
    let missed = run.trace.iter().filter(|row| row.latency.is_none() && row.node != 1);
    let missed: BTreeSet<_> = missed.map(|row| (row.node, row.height)).collect();
    assert!(missed.len() > 50, "the nodes were away for longer than the window");
    assert_eq!(missed.difference(&gaps).next(), None);
}
