//! Blocks of awkward sizes at 30 % loss, with real payloads and cryptography.

use rhizome_codec::Geometry;
use rhizome_lab::record::Fact;
use rhizome_lab::scenario::Scenario;
use rhizome_lab::sim::Arithmetic;

use crate::{assert_held, play, scenario};

/// Elements in a piece at an MTU of 1,500.
const WIDTH: usize = 42;

fn assert_delivered(seed: u64, nodes: usize, block_sizes: Vec<usize>) {
    let blocks = block_sizes.len();
    let scenario =
        Scenario { seed, nodes, blocks, block_sizes, warmup_s: 10.0, ..Scenario::default() };
    let run = play(&scenario, Arithmetic::Full, 1);
    assert_held(&scenario, &run, &["right-bytes", "once", "on-time", "fair"]);
    // Each block is fetched when it is delivered, and again at the end.
    let hashed = run.records.iter().filter(|record| matches!(record.fact, Fact::Fetched { .. }));
    assert_eq!(hashed.count(), 2 * nodes * blocks, "seed {seed}");
}

/// The largest block whose geometry passes a test.
fn largest(test: impl Fn(Geometry) -> bool) -> usize {
    (1..).take_while(|&len| Geometry::new(len, WIDTH).is_ok_and(&test)).count()
}

#[test]
fn a_byte_a_piece_and_a_generation_plus_a_byte_arrive_under_many_seeds() {
    let piece = largest(|geometry| geometry.pieces(0) == 1);
    let generation = largest(|geometry| geometry.generations() == 1);
    for seed in 1..=20 {
        assert_delivered(seed, 4 + seed as usize, vec![1, piece, generation + 1]);
    }
}

#[test]
fn links_that_are_faster_than_the_checks_do_not_make_pieces_travel_twice() {
    for mbit in [3_000, 10_000] {
        let scenario = scenario(&format!(
            "nodes = 4\nblocks = 6\nmbit = {mbit}\nlinks.loss = 0\n\
             group = [{{ among = 'all', city = 'Paris' }}]"
        ));
        assert_held(&scenario, &play(&scenario, Arithmetic::Hollow, 1), &["on-time", "lean"]);
    }
}

#[test]
fn workers_that_share_the_passes_over_a_large_block_deliver_its_bytes() {
    let scenario = scenario(
        "nodes = 8\nblocks = 1\nblock_sizes = [12000001]\nmbit = 10000\nspare_cores = true\nlinks.loss = 0.05",
    );
    let run = play(&scenario, Arithmetic::Full, 1);
    assert_held(&scenario, &run, &["right-bytes", "arrives"]);
    assert!(run.counters["restored_generations"] > 0);
    assert_eq!(run.counters["producer_faults"], 0);
}

#[test]
fn the_reported_datagrams_are_near_the_least_that_a_relay_needs() {
    let scenario = scenario("nodes = 16\nblocks = 4\nlinks.loss = 0.3");
    let run = play(&scenario, Arithmetic::Hollow, 1);
    let datagrams = assert_held(&scenario, &run, &["on-time"]).datagrams_per_block.unwrap();
    // A block has 6,341 pieces.
    assert!((6341..9500).contains(&datagrams.received), "{datagrams:?}");
    assert!((9059..14_000).contains(&datagrams.sent), "{datagrams:?}");

    // In so small a mesh some relays send little and most send more, so the mean has the bound too.
    let sent = run.records.iter().filter_map(|record| match record.fact {
        Fact::Datagrams { sent, .. } => Some(sent),
        _ => None,
    });
    let sent: u64 = sent.sum();
    assert!((9059..14_000).contains(&(sent / (16 * 4))), "{sent}");

    let by_kind = run.counters.iter().filter(|(name, _)| name.starts_with("datagrams_for_"));
    let dropped: u64 = run.trace.iter().map(|row| row.used.uplink_drops).sum();
    assert_eq!(by_kind.map(|(_, count)| count).sum::<u64>(), sent + dropped);
}

#[test]
fn eight_million_bytes_and_eight_mebibytes_arrive() {
    for seed in 1..=3 {
        assert_delivered(seed, 8, vec![8_000_000, 8 << 20]);
    }
}
