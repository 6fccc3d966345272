//! Lines that several simulated nodes share, and slow machines.

use rhizome_lab::check;
use rhizome_lab::record::QueueId;
use rhizome_lab::sim::Arithmetic;

use crate::{play, scenario};

/// Three nodes behind 20 Mbit/s, some of them across an ocean from the producer as well.
const SHARED: &str = "
    nodes = 10
    blocks = 2
    block_sizes = [1000000]
    warmup_s = 5
    producer_city = 'Paris'
    links = { loss = 0.05, duplicate = 0.01, reorder = 0.1, reorder_ms = 5 }
    group = [{ name = 'rack', count = 3, city = 'Tokyo' }]
    bottleneck = [
        { name = 'rack', site = 'rack', mbit = 20, queue_ms = 100 },
        { name = 'ocean', route = ['continent:europe', 'all'], mbit = 500, policer_kb = 200 },
    ]
    fault = [{ do = 'traffic', bottleneck = 'ocean', flow = 'cubic' }]";

#[test]
fn nodes_behind_a_bottleneck_get_a_block_no_faster_than_it_allows() {
    let run = play(&scenario(SHARED), Arithmetic::Hollow, 1);
    let report = check::judge(run.records);
    let slowest = report.latency_ms.overall.unwrap().max;
    assert!(slowest > 400.0 && slowest.is_finite(), "{report}");
    let inward = report.queues.iter().find(|it| it.queue == QueueId::Shared("rack inward".into()));
    let inward = inward.unwrap().first_blocks;
    assert!(inward.bytes - inward.dropped_bytes > 2_000_000, "{report}");
    assert!(inward.longest_wait_us <= 101_000, "{report}");
}

#[test]
fn a_run_with_bottlenecks_is_the_same_on_any_number_of_threads() {
    let [one, three, eight] =
        [1, 3, 8].map(|threads| play(&scenario(SHARED), Arithmetic::Hollow, threads));
    assert_eq!([one.hash; 2], [three.hash, eight.hash]);
    assert!(one.records == three.records && one.records == eight.records);
}

#[test]
fn a_slow_disk_and_a_share_of_a_core_delay_only_their_own_node() {
    let latency_ms = |group: &str| {
        let mesh = "nodes = 5\nblocks = 1\nblock_sizes = [2000000]\nwarmup_s = 5\nlinks.loss = 0";
        let run = play(&scenario(&format!("{mesh}\n{group}")), Arithmetic::Hollow, 1);
        [3, 4].map(|node| run.trace[node].latency.unwrap().as_millis())
    };
    let [usual, _] = latency_ms("");
    for (slowness, least) in [("sync_ms = 500", usual + 500), ("cores = 0.02", 1000)] {
        let [slow, other] = latency_ms(&format!("[[group]]\namong = 'node:3'\n{slowness}"));
        assert!(slow > least && other < least, "{slowness}: {slow} and {other} ms");
    }
}
