//! The last pieces of a block, when a repair is lost again and again.

use rhizome_lab::sim::{Arithmetic, Edition, fault_mix};

use crate::{assert_none_breaks, play, scenario};

/// Asserts that in none of some seeds any delivery misses the deadline.
#[track_caller]
fn none_is_late(text: &str, seeds: u64) {
    assert_none_breaks(1..=seeds, |seed| {
        let run =
            play(&scenario(&format!("seed = {seed}\nwarmup_s = 8\n{text}")), Arithmetic::Hollow, 1);
        let late = run.trace.iter().filter(|row| {
            row.node != HOSTILE && row.latency.is_none_or(|time| time.as_millis() > 1500)
        });
        late.map(|row| format!("block {} at node {}: {:?}", row.height, row.node, row.latency))
            .collect()
    });
}

const HOSTILE: u32 = 4;

#[test]
fn a_far_node_with_one_sender_needs_no_round_trip_for_each_try() {
    for burst_ms in [0, 20, 150] {
        none_is_late(
            &format!(
                "nodes = 2\nblocks = 150\nblock_sizes = [1, 50000]\nlinks.burst_ms = {burst_ms}\n\
                 block_intervals_s = [2.03, 2.11, 2.07]\nproducer_city = 'London'\n\
                 group = [{{ city = 'Sydney' }}]"
            ),
            4,
        );
    }
}

#[test]
fn a_stalled_tail_is_requested_from_others_as_well() {
    none_is_late(
        "nodes = 5\nblocks = 10\nblock_sizes = [1000000]\n\
         group = [{ among = 'node:4', hostile = 'teaser' }]",
        16,
    );
}

/// The nearest peer that has more of the last generation has only some of it, and cannot be reached.
#[test]
fn a_hedge_goes_to_a_peer_that_has_the_whole_generation() {
    let run = play(&fault_mix(Edition::Second, 124611), Arithmetic::Hollow, 1);
    let rows = run.trace.iter().filter(|row| (row.node, row.height) == (12, 6));
    let latency = rows.map(|row| row.latency.unwrap()).max().unwrap();
    assert!(latency.as_millis() < 1100, "{latency:?}");
}
