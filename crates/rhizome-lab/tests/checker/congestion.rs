//! `stable` and `polite`.

use std::ops::Range;

use rhizome_lab::plan::{Caps, NodeId};
use rhizome_lab::record::{Fact, Offered, Outcome, QueueId};
use rhizome_lab::report::Verdict;

use crate::history::{Run, SIZE, hash};

/// What a block takes at 300 Mbit/s and 30 % loss, with its overhead.
const CARRIED_S: f64 = 0.4155;

/// A hundred blocks, of which the producer signs one every `signs_s` and nodes deliver one every
/// `delivers_s`. With `tells`, the client offers each at once and is first told to wait.
fn overloaded(signs_s: f64, delivers_s: f64, tells: bool) -> Run {
    let mut run = Run::new(5, 100).edit(|record| {
        let at = match record.fact {
            Fact::Published { height, .. } => height as f64 * signs_s,
            Fact::Delivered { height, .. } | Fact::Fetched { height, .. } => {
                height as f64 * delivers_s + 1.0
            }
            _ => return,
        };
        record.at_us = ((20.0 + at) * 1e6) as u64;
    });
    for height in (2..=100).filter(|_| tells) {
        let (size, hash, outcome) = (SIZE, hash(height), Outcome::Refused);
        let at = 20.05 + (height - 1) as f64 * signs_s;
        run = run.add(at, Fact::Published { node: 0, height, size, hash, outcome });
    }
    run
}

#[test]
fn an_overloaded_mesh_must_deliver_four_fifths_of_what_it_can_carry() {
    overloaded(CARRIED_S / 0.83, CARRIED_S / 0.83, true).holds("stable");
    overloaded(CARRIED_S / 0.77, CARRIED_S / 0.77, true).breaks("stable", "delivered 79 %");
}

#[test]
fn a_mesh_cannot_hide_a_backlog_by_keeping_its_client_waiting() {
    let held_up = |share: f64| {
        let due = |run: Run, height| run.add(20.0 + height as f64 * 0.3, Fact::Due { height });
        (2..=100).fold(overloaded(CARRIED_S / share, CARRIED_S / share, false), due)
    };
    held_up(0.83).holds("stable");
    held_up(0.77).breaks("stable", "delivered 79 %");
}

#[test]
fn an_overloaded_mesh_must_tell_its_publisher_and_lose_nothing() {
    overloaded(CARRIED_S / 2.0, CARRIED_S, false).breaks("stable", "nobody was told to wait");
    let lossy =
        overloaded(CARRIED_S, CARRIED_S, true).omit(|node, height| (node, height) == (3, 70));
    lossy.breaks("stable", "node 3 lost block 70");
}

#[test]
fn a_slower_node_must_get_the_blocks_that_its_line_can_carry() {
    let slow = |downlink_mbit| {
        let caps = Caps { uplink_mbit: 300, downlink_mbit };
        Run::new(5, 20).add(1.0, Fact::Capped { node: 3, caps })
    };
    let second_half = |node, height| node == 3 && height > 10;
    slow(80).holds("stable");
    slow(80).omit(second_half).breaks("stable", "node 3 lost block 11");
    slow(5).omit(second_half).holds("stable");
}

#[test]
fn a_narrow_bottleneck_with_no_way_round_takes_nodes_out_of_the_envelope() {
    let late_behind = |to: Vec<NodeId>| {
        let ocean = Fact::Bottleneck { name: "ocean".into(), from: vec![0, 2, 3], to, mbit: 100 };
        Run::new(5, 20).add(0.0, ocean).delay(1.9, |node, _| node == 1)
    };
    late_behind(vec![1, 4]).holds("on-time");
    late_behind(vec![1]).breaks("on-time", "Oceania");
}

#[test]
fn a_queue_may_drop_a_tenth_once_three_blocks_have_passed() {
    let dropping = |queue, dropped_bytes| {
        let offered = |dropped_bytes| Offered { bytes: 1000, dropped_bytes, longest_wait_us: 0 };
        let (first_blocks, later_blocks) = (offered(900), offered(dropped_bytes));
        Run::new(5, 5).hostile(4).add(99.0, Fact::Queued { queue, first_blocks, later_blocks })
    };
    dropping(QueueId::Shared("ocean".into()), 100).holds("polite");
    dropping(QueueId::Shared("ocean".into()), 101).breaks("polite", "ocean dropped 10.1 %");
    dropping(QueueId::Downlink(2), 500).breaks("polite", "node 2 downlink");
    let hostile = dropping(QueueId::Uplink(4), 500).report();
    assert_eq!(hostile.verdict("polite"), Some(Verdict::NotExercised));
}

#[test]
fn a_backlog_is_judged_although_a_bystander_fails() {
    let slow = || overloaded(CARRIED_S / 0.77, CARRIED_S / 0.77, true);
    slow().kill(3, 30.0).breaks("stable", "delivered 79 %");
    let starved = Fact::Starved { node: 0, starved: true };
    for upset in [slow().add(30.0, starved), slow().kill(2, 30.0).kill(3, 30.0)] {
        assert_eq!(upset.report().verdict("stable"), Some(Verdict::NotExercised));
    }
}

#[test]
fn a_mesh_that_is_starved_of_cores_must_tell_its_publisher_to_wait() {
    let starve = |run: Run, node| run.add(1.0, Fact::Starved { node, starved: true });
    let starved = || (1..5).fold(Run::new(5, 10), starve).delay(7.0, |_, height| height == 2);
    starved().breaks("stable", "block 2 waited for cores");
    let (size, hash, outcome) = (SIZE, hash(5), Outcome::Refused);
    let told = starved().add(27.9, Fact::Published { node: 0, height: 5, size, hash, outcome });
    assert_ne!(told.report().verdict("stable"), Some(Verdict::Broken));
}

/// Each of these nodes has a tenth of a core, and says that it has used so much of it for each block.
fn short_of_cores(run: Run, nodes: Range<NodeId>, cpu_ms_per_block: f64) -> Run {
    nodes.fold(run, |run, node| {
        let cpu_ms = 100.0 * cpu_ms_per_block;
        run.add(1.0, Fact::Cores { node, share: Some(0.1) })
            .add(1.0, Fact::Starved { node, starved: true })
            .add(999.0, Fact::Usage { node, cpu_ms, rss_mib: None, disk_mib: None })
    })
}

/// The client has a block ready every 0.3 s, and the mesh takes one every `interval_s`.
fn held_up(interval_s: f64) -> Run {
    let due = |run: Run, height| run.add(20.0 + height as f64 * 0.3, Fact::Due { height });
    (2..=100).fold(overloaded(interval_s, interval_s, false), due).end(999.0)
}

#[test]
fn a_mesh_that_is_short_of_cores_must_deliver_four_fifths_of_what_they_can_carry() {
    for nodes in [0..5, 0..1, 1..5] {
        let run = |share: f64| short_of_cores(held_up(1.0 / share), nodes.clone(), 100.0);
        run(0.83).holds("stable");
        run(0.77).breaks("stable", "delivered 78 %");
    }
}

#[test]
fn cores_that_outrun_the_links_excuse_nothing() {
    let limited = |run: Run, node| {
        run.add(1.0, Fact::Cores { node, share: Some(0.5) })
            .add(999.0, Fact::Usage { node, cpu_ms: 100.0 * 100.0, rss_mib: None, disk_mib: None })
    };
    let run = |share: f64| (0..5).fold(held_up(CARRIED_S / share), limited);
    run(0.83).holds("stable");
    run(0.77).breaks("stable", "delivered 79 %");
}

/// The footprint allows 500 ms for a block, which a tenth of a core does in 5 s.
#[test]
fn a_mesh_cannot_excuse_itself_by_wasting_its_cores() {
    let busy = |interval_s: f64| short_of_cores(held_up(interval_s), 0..5, 100.0 * interval_s);
    busy(5.0 / 0.83).holds("stable");
    busy(5.0 / 0.77).breaks("stable", "delivered 78 %");
}

#[test]
fn a_block_is_not_owed_if_the_run_ends_before_the_cores_could_have_done_it() {
    let run = |end| short_of_cores(held_up(1.0), 0..5, 100.0).omit(|_, at| at == 100).end(end);
    run(125.0).holds("stable");
    run(160.0).breaks("stable", "most nodes never got");
}
