//! Open bugs on hosts that stall, or that lack a little CPU.

use rhizome_lab::map::Map;
use rhizome_lab::record::Fact;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_no_breach_says, play, scenario};

/// The heights that node 4 has delivered by so many seconds after the first publish.
fn delivered_by(text: &str, seconds: f64) -> Vec<u64> {
    let scenario = scenario(text);
    let first_at = scenario.resolve(Map::built_in()).expect("a valid plan").blocks[0].at;
    let until_us = ((first_at.as_secs_f64() + seconds) * 1e6) as u64;
    let records = play(&scenario, Arithmetic::Hollow, 1).records;
    let heights = records.iter().filter_map(|record| match record.fact {
        Fact::Delivered { node: 4, height, .. } if record.at_us <= until_us => Some(height),
        _ => None,
    });
    heights.collect()
}

/// The far node has the machine whose host stalls. It misses 12 blocks, and `catch-up` needs 64 in 60 s. See
/// `journal/bugs/slow-machine-starves-old-blocks.md`.
#[test]
#[should_panic(expected = "of the missed blocks in 15 s")]
fn a_far_node_whose_host_stalls_catches_up_at_the_promised_pace() {
    let text = r#"
        nodes = 8
        blocks = 24
        warmup_s = 8
        links = { loss = 0.3, jitter_ms = 0 }
        machines = { nodes = 1, cores = 1, stolen = [0.6] }
        producer_city = "Paris"
        group = [
            { among = "all", city = "Paris" },
            { among = "node:4", city = "Sydney" },
            { among = "node:5 node:6 node:7", city = "SaoPaulo" },
        ]
        fault = [{ do = "partition", sides = ["node:4", "all"], at_s = 7.5, for_s = 24 }]
    "#;
    let made_up =
        delivered_by(text, 46.5).iter().filter(|&height| (5..=16).contains(height)).count();
    assert!(made_up > 0, "the node has not come back");
    assert!(made_up == 12, "only {made_up} of the missed blocks in 15 s");
}

/// A block costs the node 91 ms, so its cores pay for 16 of the 20. See `journal/bugs/sl3-small-shortage-makes-every-block-late.md`.
#[test]
#[should_panic(expected = "blocks came under the load")]
fn a_node_that_lacks_a_fifth_of_the_cpu_gets_four_fifths_of_what_that_pays_for() {
    for seed in 1..=3 {
        let text = format!(
            "seed = {seed}\nnodes = 5\nblocks = 20\nwarmup_s = 8\nlinks.loss = 0.3
             group = [{{ among = 'node:4', cores = 0.037 }}]"
        );
        let delivered = delivered_by(&text, 40.0).len();
        assert!(delivered >= 13, "seed {seed}: only {delivered} blocks came under the load");
    }
}

/// The polluter's packets are held up for 600 ms just as it begins. See `journal/bugs/sl4-checker-blames-a-node-for-its-path.md`.
#[test]
#[should_panic(expected = "still sent pieces to polluter")]
fn the_checker_blames_no_node_for_a_stall_on_its_path() {
    let stalled = (5..=15).map(|step| {
        scenario(&format!(
            "nodes = 5\nblocks = 2\nwarmup_s = 8\nlinks.loss = 0
             group = [{{ among = 'all', city = 'Paris' }}, {{ among = 'node:4', hostile = 'polluter' }}]
             fault = [{{ do = 'links', from = 'node:4', at_s = {}, for_s = 0.6, set = {{ detour_ms = 600 }} }}]",
            f64::from(step) * 0.002
        ))
    });
    assert_no_breach_says("still sent pieces to polluter", stalled);
}
