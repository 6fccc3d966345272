//! Tiny blocks among large ones.

use rhizome_lab::check;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_no_complaint, on_seeds_up_to, play, scenario};

#[test]
fn tiny_blocks_pass_a_large_one_that_is_still_leaving() {
    let sizes = Vec::from_iter((1..=40).map(|block| if block == 5 { 32 << 20 } else { 1000 }));
    let mix = scenario(&format!(
        "nodes = 12\nblocks = 40\nblock_sizes = {sizes:?}\nblock_intervals_s = [0.02]\nlinks = {{ loss = 0.1 }}"
    ));
    assert_no_complaint(on_seeds_up_to(3, mix), |scenario| {
        let report = check::judge(play(scenario, Arithmetic::Hollow, 1).records);
        let medians = report.latency_ms.by_block.values().map(|block| block.p50);
        // The large block itself takes over a second.
        let slow = Vec::from_iter(medians.filter(|&ms| ms > 400.0));
        (slow.len() != 1 || !report.held())
            .then(|| format!("seed {}: medians of {slow:?} ms\n{report}", scenario.seed))
    });
}
