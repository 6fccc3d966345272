//! What takes a run out of the envelope, and what is still owed outside it.

use rhizome_lab::plan::{Caps, NodeId, Role};
use rhizome_lab::record::{Fact, Outcome};
use rhizome_lab::report::Verdict::NotExercised;

use crate::history::{Run, SIZE, hash, published};

const ALL_HELD: &str = "Every promise that this run exercised held";

fn capped(node: NodeId, uplink_mbit: u32, downlink_mbit: u32) -> Fact {
    Fact::Capped { node, caps: Caps { uplink_mbit, downlink_mbit } }
}

fn call(node: NodeId, height: u64, size: u64, outcome: Outcome) -> Fact {
    Fact::Published { node, height, size, hash: hash(height), outcome }
}

#[test]
fn a_block_that_the_links_could_carry_must_arrive_outside_the_envelope_too() {
    for outside in [
        capped(0, 100, 300),
        capped(3, 300, 20),
        Fact::Links { loss: 0.6, burst_ms: 0.0 },
        Fact::Links { loss: 0.3, burst_ms: 400.0 },
    ] {
        let run = || Run::new(5, 3).add(1.0, outside.clone());
        run().omit(|node, height| (node, height) == (3, 2)).breaks("arrives", "node 3");
        run().delay(50.0, |node, _| node == 3).holds("arrives");
    }
}

#[test]
fn frequent_blocks_are_no_excuse_for_losing_one() {
    let hurried = Run::new(5, 10).edit(|record| record.at_us /= 4);
    hurried.omit(|node, height| (node, height) == (3, 2)).breaks("arrives", "block 2");
}

#[test]
fn blocks_that_the_links_could_not_carry_break_nothing_and_are_not_called_held() {
    let starved = || Run::new(5, 3).omit(|node, _| node == 3).end(published(1) + 59.0);
    let slow_relays = (1..5).fold(starved(), |run, node| run.add(1.0, capped(node, 1, 300)));
    for run in [
        starved().add(1.0, capped(3, 300, 1)),
        starved().add(1.0, capped(0, 1, 300)),
        starved().add(1.0, Fact::Links { loss: 1.0, burst_ms: 0.0 }),
        starved().add(1.0, capped(3, 300, 20)).kill(3, published(3) + 2.0),
        starved().add(1.0, capped(3, 300, 20)).end(published(3) + 2.0),
        slow_relays.add(1.0, capped(0, 10, 300)).end(published(3) + 20.0),
    ] {
        let report = run.report();
        let text = report.to_string();
        assert!(report.held() && !text.contains(ALL_HELD), "{text}");
        assert!(!report.to_html().contains(ALL_HELD));
    }
}

#[test]
fn a_link_that_can_carry_some_of_the_blocks_must_carry_that_many() {
    // Each block takes 67 s of this line, so there is time for one.
    let thin = || Run::new(5, 3).add(1.0, capped(3, 300, 2));
    thin().omit(|node, height| node == 3 && height < 3).holds("arrives");
    thin().omit(|node, _| node == 3).breaks("arrives", "node 3");
}

#[test]
fn a_run_that_did_not_exercise_on_time_says_so_last() {
    let text = Run::new(5, 3).add(1.0, capped(0, 100, 300)).report().to_string();
    assert!(text.ends_with("No promise broke, but this run did not exercise on-time.\n"), "{text}");
    assert!(Run::new(5, 3).report().to_string().contains(ALL_HELD));
}

#[test]
fn a_hostile_producers_blocks_take_nothing_out_of_the_envelope() {
    let attacked = |run: Run| {
        let spam = |run: Run, n: u64| run.add(19.0, call(4, 100 + n, 2 * SIZE, Outcome::Accepted));
        (0..50).fold(run.hostile(4).add(1.0, capped(4, 100, 100)), spam)
    };
    attacked(Run::new(5, 3).delay(3.0, |_, _| true)).breaks("on-time", "3000 ms");

    let paused = Run::new(5, 3).omit(|node, _| node == 2).add(19.0, Fact::Paused { node: 2 });
    attacked(paused.add(30.0, Fact::Resumed { node: 2 })).breaks("catch-up", "lacked 3 blocks");

    let usage = Fact::Usage { node: 1, cpu_ms: 8_000.0, rss_mib: None, disk_mib: None };
    attacked(Run::new(5, 3).add(25.0, usage).end(26.0)).breaks("footprint", "cores");

    let mild = Run::new(5, 3).add(1.0, Fact::Links { loss: 0.2, burst_ms: 0.0 });
    let traffic = |node| Fact::Traffic { node, received_bytes: 6 * SIZE, sent_bytes: 0 };
    attacked((0..4).fold(mild, |run, node| run.add(90.0, traffic(node)))).breaks("lean", "2.000");
}

#[test]
fn a_call_that_the_end_of_the_run_cuts_short_is_owed_to_nobody() {
    let run = |before_the_end| {
        let end = published(4) + before_the_end;
        Run::new(5, 3).add(published(4), call(0, 4, SIZE, Outcome::Unknown)).end(end)
    };
    let report = run(1.4).deliver(1, 4, 4, published(4) + 0.5).report();
    assert!(report.held(), "{report}");
    assert_eq!(report.verdict("arrives"), Some(NotExercised));
    run(1.6).breaks("on-time", "infinite");
}

#[test]
fn a_block_that_is_late_or_lost_beside_a_hostile_producer_breaks_isolated() {
    let among = |producers: &[NodeId]| {
        let role = Role::Hostile { kind: "spammer".into(), target: None };
        let hostile = Fact::Node { node: 4, city: String::new(), continent: String::new(), role };
        let run = Run::new(5, 10).add(0.0, hostile);
        let run = (100..200).fold(run, |run, height| {
            run.add(published(1) + height as f64 / 100.0, call(4, height, SIZE, Outcome::Accepted))
        });
        run.add(0.0, Fact::PositionGiven { producers: producers.to_vec() })
    };
    let lost = |node, height| (node, height) == (3, 2);
    among(&[0, 1, 4]).holds("isolated");
    among(&[0, 1, 4]).delay(1.6, |node, _| node == 3).breaks("isolated", "node 3 was late");
    among(&[0, 1, 4]).omit(lost).breaks("isolated", "never delivered block 2");
    among(&[0, 1, 4]).add(1.0, capped(3, 300, 100)).omit(lost).breaks("isolated", "block 2");
    for producers in [&[0, 4][..], &[0, 1, 2]] {
        assert_eq!(among(producers).omit(lost).report().verdict("isolated"), Some(NotExercised));
    }
}

/// Of 70 blocks the last comes 1.1 s early, so the whole run's load is outside the envelope.
fn with_an_early_block() -> Run {
    Run::new(5, 70).edit(|record| {
        if let Fact::Published { height: 70, .. } = record.fact {
            record.at_us -= 1_100_000;
        }
    })
}

#[test]
fn an_early_block_lifts_only_the_deadlines_around_it() {
    with_an_early_block().delay(5.0, |_, height| height <= 40).breaks("on-time", "p99");
    with_an_early_block().delay(5.0, |_, height| height >= 69).holds("on-time");
}

#[test]
fn an_early_block_lifts_neither_lean_nor_the_minute_of_catch_up() {
    let mild = with_an_early_block().add(1.0, Fact::Links { loss: 0.2, burst_ms: 0.0 });
    let traffic = |node| Fact::Traffic { node, received_bytes: 140 * SIZE, sent_bytes: 0 };
    (0..5).fold(mild, |run, node| run.add(200.0, traffic(node))).breaks("lean", "2.000");

    let slow = with_an_early_block().delay(80.0, |node, height| node == 2 && height <= 3);
    let paused = slow.add(19.0, Fact::Paused { node: 2 }).add(25.0, Fact::Resumed { node: 2 });
    paused.breaks("catch-up", "lacked 3 blocks");
}

#[test]
fn bad_links_take_only_their_own_nodes_out_of_the_envelope() {
    for (loss, burst_ms) in [(0.55, 0.0), (0.3, 400.0)] {
        let run = |lossy, late| {
            Run::new(5, 10)
                .add(1.0, Fact::Links { loss, burst_ms })
                .add(1.0, Fact::Confined { nodes: vec![lossy] })
                .delay(3.0, |node, _| node == late)
        };
        run(3, 3).holds("on-time");
        run(3, 2).breaks("on-time", "node 2 was late");
        assert_eq!(run(0, 2).report().verdict("on-time"), Some(NotExercised));
    }
}
