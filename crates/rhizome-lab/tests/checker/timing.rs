//! `on-time`, and who is owed what.

use rhizome_lab::plan::{Caps, Disk};
use rhizome_lab::record::{Fact, Outcome};
use rhizome_lab::report::Verdict::NotExercised;

use crate::history::{Run, SIZE, hash, published};

#[test]
fn more_than_one_late_delivery_in_a_hundred_breaks_it() {
    let run = |seconds, late_nodes: u32| {
        Run::new(101, 2)
            .delay(seconds, |node, height| height == 1 && (2..2 + late_nodes).contains(&node))
    };
    run(1.5, 50).holds("on-time");
    run(1.501, 1).holds("on-time");
    run(1.501, 3).breaks("on-time", "p99 over all");
}

#[test]
fn one_slow_continent_breaks_it() {
    Run::new(100, 10)
        .delay(2.0, |node, height| (node, height) == (1, 4))
        .breaks("on-time", "p99 in Oceania");
}

#[test]
fn one_node_that_is_often_late_breaks_it() {
    let run = |blocks, late| {
        Run::new(100, blocks).delay(2.0, move |node, height| node == 7 && height <= late)
    };
    run(10, 1).holds("on-time");
    run(10, 2).breaks("on-time", "node 7 was late on 2 of 10");
    run(60, 3).holds("on-time");
    run(60, 4).breaks("on-time", "node 7 was late");
    // A run this long has a p99 for each node.
    run(100, 2).breaks("on-time", "node 7 was late");
}

#[test]
fn a_single_very_late_or_missing_delivery_breaks_it() {
    let one = |node, height| (node, height) == (7, 10);
    Run::new(100, 10).delay(6.0, one).holds("on-time");
    Run::new(100, 10).delay(6.1, one).breaks("on-time", "took 6100 ms");
    Run::new(100, 10).omit(one).breaks("on-time", "never delivered");
    assert!(Run::new(100, 10).omit(one).report().to_json()["latency_ms"]["max"].is_null());
}

#[test]
fn a_block_is_owed_to_a_node_that_ran_from_4_s_before_until_1_5_s_after() {
    let at = published(5);
    let run = || Run::new(5, 10).omit(|node, height| (node, height) == (3, 5));
    run().restart(3, 1.0, at - 3.9, Disk::Intact).holds("on-time");
    run().restart(3, 1.0, at - 4.1, Disk::Intact).breaks("on-time", "node 3 never");
    run().add(at + 1.4, Fact::Paused { node: 3 }).holds("on-time");
    run().add(at + 1.6, Fact::Paused { node: 3 }).breaks("on-time", "node 3 never");
    run().kill(0, at + 1.4).holds("on-time");
    run().hostile(3).holds("on-time");
    // Bystanders get no grace.
    run().kill(2, at).breaks("on-time", "node 3 never");
}

#[test]
fn a_block_is_owed_across_a_partition_if_an_honest_node_bridges_it() {
    let run = |first_side: &[u32]| {
        let sides = vec![first_side.to_vec(), vec![3]];
        Run::new(5, 10)
            .omit(|node, height| node == 3 && height >= 5)
            .add(published(5), Fact::Partitioned { sides, one_way: false })
    };
    run(&[0, 1, 2, 4]).holds("on-time");
    run(&[0, 1, 2]).breaks("on-time", "node 3 never");
    run(&[0, 1, 2]).hostile(4).holds("on-time");
}

#[test]
fn only_a_node_that_a_partition_robs_of_most_neighbours_gets_its_grace() {
    let run = |peers: &[u32], height, seconds| {
        Run::new(8, 12)
            .add(10.0, Fact::Neighbours { node: 2, peers: peers.to_vec() })
            .add(
                published(5) + 1.0,
                Fact::Partitioned {
                    sides: vec![vec![0, 1, 2, 3, 4], vec![5, 6, 7]],
                    one_way: false,
                },
            )
            .delay(seconds, |node, late| (node, late) == (2, height))
    };
    run(&[1, 5, 6], 5, 14.0).holds("on-time");
    assert_eq!(run(&[1, 5, 6], 5, 14.0).report().latency_ms.p99_without_grace, Some(14_000.0));
    run(&[1, 5, 6], 5, 16.0).breaks("on-time", "took 16000 ms");
    run(&[1, 3, 5, 6], 5, 14.0).breaks("on-time", "took 14000 ms");
    run(&[1, 5, 6], 4, 14.0).breaks("on-time", "took 14000 ms");
    run(&[1, 5, 6], 11, 14.0).breaks("on-time", "took 14000 ms");
}

#[test]
fn the_clock_runs_from_a_call_that_a_running_producer_refused() {
    let refused = Fact::Published {
        node: 0,
        height: 3,
        size: SIZE,
        hash: hash(3),
        outcome: Outcome::Refused,
    };
    Run::new(5, 3).add(published(3) - 1.2, refused).breaks("on-time", "1700 ms");
}

#[test]
fn outside_the_envelope_times_are_reported_but_not_judged() {
    let slow = || Run::new(5, 3).delay(3.0, |_, _| true);
    let narrow = Fact::Capped { node: 0, caps: Caps { uplink_mbit: 100, downlink_mbit: 300 } };
    for outside in [
        narrow,
        Fact::Links { loss: 0.4, burst_ms: 0.0 },
        Fact::Links { loss: 0.3, burst_ms: 200.0 },
    ] {
        let report = slow().add(1.0, outside).report();
        assert_eq!(report.verdict("on-time"), Some(NotExercised));
        assert_eq!(report.latency_ms.overall.unwrap().p50, 3000.0);
    }
    // A narrow uplink is no excuse for a receiver.
    slow()
        .add(1.0, Fact::Capped { node: 1, caps: Caps { uplink_mbit: 100, downlink_mbit: 300 } })
        .breaks("on-time", "Oceania");
}

#[test]
fn a_refusal_is_excused_only_while_a_restarted_producer_has_never_had_a_quorum_in_reach() {
    let run = |with_producer: &[u32], cut_at: f64| {
        let others = (0..8).filter(|node| !with_producer.contains(node)).collect();
        let sides = vec![with_producer.to_vec(), others];
        let (size, hash, outcome) = (SIZE, hash(1), Outcome::Refused);
        Run::new(8, 1)
            .restart(0, 1.0, 2.0, Disk::Empty)
            .add(cut_at, Fact::Partitioned { sides, one_way: false })
            .add(12.0, Fact::Published { node: 0, height: 1, size, hash, outcome })
            .add(15.0, Fact::Healed)
    };
    run(&[0, 1, 2], 0.5).holds("on-time");
    // Of eight members it needs six, itself included.
    run(&[0, 1, 2, 3, 4], 0.5).holds("on-time");
    run(&[0, 1, 2, 3, 4, 5], 0.5).breaks("on-time", "8500 ms");
    let unlisted = |run: Run, node| run.add(0.0, Fact::Unlisted { node });
    (5..8).fold(run(&[0, 1, 2, 3], 0.5), unlisted).breaks("on-time", "8500 ms");
    run(&[0, 1, 2], 7.0).breaks("on-time", "8500 ms");
}

#[test]
fn a_producer_may_make_its_client_wait_only_for_a_block_that_would_be_pruned_before_its_deadline() {
    let run = |kept, after_s: f64| {
        let (size, hash, outcome) = (SIZE, hash(3), Outcome::Refused);
        let refusal = Fact::Published { node: 0, height: 3, size, hash, outcome };
        Run::new(4, 3).add(published(1) + after_s, refusal).edit(|record| {
            if let Fact::Run { retain_blocks, .. } = &mut record.fact {
                *retain_blocks = kept;
            }
        })
    };
    run(2, 1.4).holds("on-time");
    run(2, 1.6).breaks("on-time", "2900 ms");
    run(3, 1.4).breaks("on-time", "3100 ms");
}

#[test]
fn an_unconfirmed_block_may_be_refused_again_only_once_the_watermark_has_passed_it() {
    let run = |first, after_block| {
        let call =
            |outcome| Fact::Published { node: 0, height: 1, size: SIZE, hash: hash(1), outcome };
        let mut run = Run::new(4, 12).retaining(8).omit(|_, height| height == 1);
        run.records.retain(|record| !matches!(record.fact, Fact::Published { height: 1, .. }));
        let away = run.restart(0, 10.0, published(1) - 0.1, Disk::Intact);
        away.add(published(1), call(first))
            .add(published(after_block) + 1.0, call(Outcome::Refused))
    };
    run(Outcome::Unknown, 9).holds("on-time");
    run(Outcome::Unknown, 8).breaks("on-time", "never delivered block 1");
    run(Outcome::Refused, 9).breaks("on-time", "never delivered block 1");
    run(Outcome::Accepted, 9).breaks("on-time", "never delivered block 1");
}

#[test]
fn a_call_that_is_repeated_after_a_heal_starts_the_clock_only_if_the_block_had_not_got_out() {
    let (cut, healed) = (published(3) - 0.5, published(3) + 20.0);
    let run = |away: &[u32], came: Option<f64>| {
        let sides = vec![away.to_vec(), (0..5).filter(|node| !away.contains(node)).collect()];
        let call =
            |outcome| Fact::Published { node: 0, height: 3, size: SIZE, hash: hash(3), outcome };
        let mut run = Run::new(5, 3).omit(|node, height| height == 3 && away.contains(&node));
        run.records.retain(|record| !matches!(record.fact, Fact::Published { height: 3, .. }));
        for &node in away {
            run = came.into_iter().fold(run, |run, after| run.deliver(node, 3, 3, healed + after));
        }
        run.add(cut, Fact::Partitioned { sides, one_way: false })
            .add(published(3), call(Outcome::Unknown))
            .add(healed, Fact::Healed)
            .add(healed + 5.0, call(Outcome::Accepted))
    };
    run(&[2, 3, 4], Some(12.0)).holds("on-time");
    run(&[2, 3, 4], None).breaks("catch-up", "still lacked 1 blocks");
    run(&[1, 2, 3, 4], Some(6.0)).holds("on-time");
    run(&[1, 2, 3, 4], Some(12.0)).breaks("on-time", "7000 ms");

    let call = Fact::Published {
        node: 0,
        height: 3,
        size: SIZE,
        hash: hash(3),
        outcome: Outcome::Accepted,
    };
    let connected = Run::new(5, 3).delay(12.0, |node, height| (node, height) == (2, 3));
    connected.add(published(3) + 11.0, call).breaks("on-time", "12000 ms");
}

#[test]
fn a_turn_may_be_refused_only_once_other_producers_are_half_a_window_beyond_it() {
    let run = |producer, after_block| {
        let (size, hash, outcome) = (SIZE, hash(1), Outcome::Refused);
        let refusal = Fact::Published { node: producer, height: 1, size, hash, outcome };
        let mut run = Run::new(4, 70).omit(|_, height| height == 1);
        run.records.retain(|record| !matches!(record.fact, Fact::Published { height: 1, .. }));
        let away = run.restart(producer, 10.0, published(1) + 0.1, Disk::Intact);
        away.add(published(1), refusal.clone()).add(published(after_block) + 1.0, refusal)
    };
    run(1, 66).holds("on-time");
    run(1, 65).breaks("on-time", "never delivered block 1");
    run(0, 70).breaks("on-time", "never delivered block 1");
}
