//! `recovers`, and what `on-time` owes around a disturbance. Block `h` is due at `18 + 2 h` seconds.

use rhizome_lab::plan::{Caps, Disk, NodeId};
use rhizome_lab::record::{Fact, Outcome};
use rhizome_lab::report::Verdict::NotExercised;

use crate::history::{Run, SIZE, hash, published};

fn capped(node: NodeId, mbit: u32) -> Fact {
    Fact::Capped { node, caps: Caps { uplink_mbit: mbit, downlink_mbit: mbit } }
}

fn loss(loss: f64) -> Fact {
    Fact::Links { loss, burst_ms: 0.0 }
}

fn call(height: u64, outcome: Outcome) -> Fact {
    Fact::Published { node: 0, height, size: SIZE, hash: hash(height), outcome }
}

/// The producer's line is all but gone from 21 s until 26 s.
fn dip() -> Run {
    Run::new(5, 20).add(21.0, capped(0, 1)).add(26.0, capped(0, 300))
}

/// The producer refuses `first` when it is due, and takes it and the later blocks from `until` on,
/// half a second apart.
fn backlog(run: Run, first: u64, until: f64) -> Run {
    let taken = |height: u64| until + (height - first) as f64 / 2.0;
    let held_up = |height: u64| height >= first && taken(height) > published(height);
    let run = run.edit(|record| match record.fact {
        Fact::Published { height, .. }
        | Fact::Delivered { height, .. }
        | Fact::Fetched { height, .. }
            if held_up(height) =>
        {
            record.at_us += ((taken(height) - published(height)) * 1e6) as u64;
        }
        _ => {}
    });
    let run = run.add(published(first), call(first, Outcome::Refused));
    (first..=20)
        .filter(|&height| held_up(height))
        .fold(run, |run, height| run.add(published(height), Fact::Due { height }))
}

#[test]
fn a_block_is_on_time_from_six_seconds_after_any_kind_of_disturbance() {
    let starved = |starved| Fact::Starved { node: 0, starved };
    let sides = vec![vec![0, 1], vec![2, 3, 4]];
    let shared = |mbit| Fact::Bottleneck { name: "site".into(), from: vec![0], to: vec![1], mbit };
    for (begins, ends) in [
        (capped(0, 1), capped(0, 300)),
        (capped(3, 1), capped(3, 300)),
        (capped(0, 250), capped(0, 300)),
        (shared(1), shared(300)),
        (loss(0.9), loss(0.3)),
        (Fact::Links { loss: 0.3, burst_ms: 900.0 }, loss(0.3)),
        (starved(true), starved(false)),
        (Fact::Paused { node: 2 }, Fact::Resumed { node: 2 }),
        (Fact::Partitioned { sides, one_way: false }, Fact::Healed),
    ] {
        let run = |end| Run::new(5, 20).add(21.0, begins.clone()).add(end, ends.clone());
        let late = |node, height| node == 3 && height == 7;
        run(26.0).delay(1.5, late).holds("recovers");
        run(26.0).delay(1.6, late).breaks("recovers", "until 6.000 s, block 7 took 1600 ms");
        run(26.0).omit(late).breaks("recovers", "block 7 never");
        run(26.1).delay(1.6, late).holds("recovers");
    }
    let restarted = Run::new(5, 20).restart(2, 21.0, 26.0, Disk::Intact);
    restarted.delay(1.6, |_, height| height == 7).breaks("recovers", "block 7");
}

#[test]
fn a_disturbance_that_never_ends_leaves_recovers_unexercised() {
    for run in [Run::new(5, 20).add(21.0, capped(0, 250)), Run::new(5, 20).add(21.0, loss(0.5))] {
        assert_eq!(run.delay(3.0, |_, _| true).report().verdict("recovers"), Some(NotExercised));
    }
}

#[test]
fn a_bad_start_must_be_forgotten_before_the_first_block() {
    let run = || Run::new(5, 3).add(0.1, capped(0, 20)).add(10.0, capped(0, 300));
    run().holds("recovers");
    run().delay(3.0, |_, height| height == 1).breaks("recovers", "block 1 took 3000 ms");
}

#[test]
fn one_late_block_breaks_recovers_among_any_number_that_are_on_time() {
    let long = Run::new(5, 200).add(21.0, loss(0.9)).add(26.0, loss(0.3));
    let report = long.delay(1.6, |_, height| height == 150).report();
    assert!(report.breaches().iter().all(|breach| breach.starts_with("recovers")), "{report}");
    assert!(!report.held());
}

#[test]
fn one_node_that_stays_slow_breaks_recovers_in_a_large_mesh() {
    let large = Run::new(300, 20).add(21.0, capped(7, 1)).add(26.0, capped(7, 300));
    large.delay(1.6, |node, _| node == 7).breaks("recovers", "node 7 was late");
}

#[test]
fn on_time_spares_only_those_who_were_outside_the_envelope_and_only_while_they_recover() {
    dip().delay(5.0, |_, height| (2..=6).contains(&height)).holds("on-time");
    dip().delay(5.0, |_, height| height == 7).breaks("on-time", "5000 ms");

    let relay = || Run::new(5, 20).add(21.0, capped(3, 1)).add(26.0, capped(3, 300));
    relay().delay(5.0, |node, height| node == 3 && height == 5).holds("on-time");
    relay().delay(5.0, |node, height| node == 2 && height == 5).breaks("on-time", "5000 ms");

    let shallow = Run::new(5, 20).add(21.0, capped(0, 200)).add(26.0, capped(0, 300));
    shallow.delay(5.0, |_, height| height == 5).breaks("on-time", "5000 ms");

    let starved = || Run::new(5, 20).add(21.0, Fact::Starved { node: 3, starved: true });
    starved().delay(5.0, |node, height| node == 3 && height > 1).holds("on-time");
    starved().delay(5.0, |node, height| node == 2 && height == 3).breaks("on-time", "5000 ms");
}

#[test]
fn the_six_seconds_count_from_the_end_of_the_publishers_backlog() {
    // Block 4 is taken at 28 s, so the 6 s end at 34 s.
    let run = || backlog(dip(), 2, 27.0);
    run().delay(5.0, |_, height| height == 7).holds("recovers");
    run().delay(5.0, |_, height| height == 9).breaks("recovers", "block 9");
}

#[test]
fn a_backlog_that_drains_too_slowly_gains_no_time() {
    backlog(dip(), 2, 45.0).breaks("recovers", "block 9 took");

    // The client never gets to its later blocks.
    let mut stuck = dip().omit(|_, height| height > 1);
    stuck.records.retain(|record| !matches!(record.fact, Fact::Published { height: 2.., .. }));
    stuck.add(22.0, call(2, Outcome::Refused)).breaks("recovers", "still waited with block 2");
}

#[test]
fn a_producer_that_must_refuse_for_want_of_a_quorum_is_still_disturbed() {
    let run = |with_producer: Vec<NodeId>| {
        let others = (0..8).filter(|node| !with_producer.contains(node)).collect();
        let cut = Fact::Partitioned { sides: vec![with_producer, others], one_way: false };
        let run = Run::new(8, 1).add(22.0, cut).restart(0, 22.0, 23.0, Disk::Empty);
        (24..60).fold(run, |run, at| run.add(at.into(), call(2, Outcome::Refused))).end(60.0)
    };
    assert_eq!(run(vec![0, 1]).report().verdict("recovers"), Some(NotExercised));
    assert_eq!(run(vec![0, 1, 2, 3, 4]).report().verdict("recovers"), Some(NotExercised));
    run(vec![0, 1, 2, 3, 4, 5]).breaks("recovers", "still waited with block 2");
}

#[test]
fn a_producer_may_be_busy_only_rather_than_prune_an_unconfirmed_block_while_it_has_no_quorum() {
    // Block 1 is signed at 20 s. Block 2 is refused from 90 s on, long after the cut and the first block's deadline.
    let run = |with_producer: NodeId, first: Outcome, retain: usize| {
        let sides = vec![(0..with_producer).collect(), (with_producer..8).collect()];
        let mut run = Run::new(8, 1).retaining(retain);
        run.records.retain(|record| !matches!(record.fact, Fact::Published { .. }));
        let run = run.add(published(1), call(1, first));
        let run = run.add(40.0, Fact::Partitioned { sides, one_way: false });
        let run = run.restart(7, 41.0, 42.0, Disk::Intact);
        (90..130).fold(run, |run, at| run.add(at.into(), call(2, Outcome::Refused))).end(130.0)
    };
    let excused = run(5, Outcome::Unknown, 1).report();
    assert_eq!(excused.verdict("recovers"), Some(NotExercised), "{excused}");
    // It has a quorum, or the block is confirmed, or the window has room.
    for blamed in
        [run(6, Outcome::Unknown, 1), run(5, Outcome::Accepted, 1), run(5, Outcome::Unknown, 2)]
    {
        blamed.breaks("recovers", "block 2");
    }
}

#[test]
fn refusing_an_old_unconfirmed_block_gains_no_time_for_later_ones() {
    let mut run = Run::new(5, 200).retaining(8).omit(|_, height| height == 1);
    run.records.retain(|record| !matches!(record.fact, Fact::Published { height: 1, .. }));
    let run = run
        .restart(0, 10.0, published(1) - 0.1, Disk::Intact)
        .add(published(1), call(1, Outcome::Unknown))
        .add(published(9) + 1.0, call(1, Outcome::Refused));
    run.delay(1.9, |node, height| node == 3 && height == 11).breaks("recovers", "block 11");
}

#[test]
fn overload_is_a_disturbance() {
    // Blocks 1 to 6 come within a second, the last at 30 s.
    let hurried = || {
        Run::new(5, 20).edit(|record| match record.fact {
            Fact::Published { height: height @ ..6, .. }
            | Fact::Delivered { height: height @ ..6, .. } => {
                record.at_us += (6 - height) * 1_800_000;
            }
            _ => {}
        })
    };
    hurried().delay(5.0, |_, height| height == 8).holds("recovers");
    hurried().delay(5.0, |_, height| height == 9).breaks("recovers", "block 9");
}

#[test]
fn recorded_bursts_are_inside_the_envelope_if_they_are_short_and_their_mean_is_low() {
    let bursts = |share: f64, on_s: f64, period_s: f64| {
        let starts = (0..(60.0 / period_s) as u32).map(|number| 1.0 + f64::from(number) * period_s);
        let run = Run::new(5, 10).delay(3.0, |_, _| true);
        starts.fold(run, |run, at| run.add(at, loss(share)).add(at + on_s, loss(0.0)))
    };
    bursts(0.5, 0.15, 0.5).breaks("on-time", "3000 ms");
    bursts(1.0, 0.15, 0.5).breaks("on-time", "3000 ms");
    for outside in [bursts(0.5, 0.16, 0.5), bursts(1.0, 0.15, 0.4)] {
        assert_eq!(outside.report().verdict("on-time"), Some(NotExercised));
    }
}

#[test]
fn the_report_warns_of_a_breach_that_only_the_grace_excuses() {
    let late = |late| dip().delay(5.0, |_, height| height == late).report().warnings;
    assert_eq!(late(5), ["on-time breaks while the mesh recovers: p99 over all is 5000 ms"]);
    assert!(late(2).is_empty() && late(7).is_empty());
}

/// Open: the checker gives `on-time` the 6 s of `recovers`. See `journal/bugs/k13-checker-passes-breaches.md`.
#[test]
#[should_panic(expected = "right: Some(Broken)")]
fn a_block_that_is_published_on_healed_lines_is_owed_on_time_at_once() {
    dip().delay(5.0, |_, height| height == 5).breaks("on-time", "5000 ms");
}
