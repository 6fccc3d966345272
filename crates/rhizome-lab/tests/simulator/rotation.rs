//! A new producer for every block.

use rhizome_lab::report::Report;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, play, scenario};

/// Plays 1 MiB four times a second, from twenty producers that are chosen as `order` says.
fn rotation(order: &str) -> Report {
    let scenario = scenario(&format!(
        "nodes = 60\nwarmup_s = 10\nblocks = 20\nblock_sizes = [1048576]\n\
         block_intervals_s = [0.25]\nproducers = 30\nlinks.loss = 0.2\n{order}"
    ));
    assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 4), &["once", "neighbours"])
}

#[track_caller]
fn assert_quick_and_lean(report: &Report, p99_ms: f64) {
    assert!(report.latency_ms.overall.expect("deliveries").p99 < p99_ms, "{report}");
    assert!(report.received_ratio.expect("traffic").p50 < 1.4, "{report}");
}

#[test]
fn producers_that_take_turns_quickly_cost_few_adverts() {
    assert_quick_and_lean(&rotation(""), 400.0);
}

#[test]
fn producers_that_nobody_expected_borrow_trees() {
    let unexpected: Vec<_> = (10..30).collect();
    assert_quick_and_lean(&rotation(&format!("block_producers = {unexpected:?}")), 450.0);
}
