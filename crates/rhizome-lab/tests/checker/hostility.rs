//! `clean`, `cut-off`, `fair` and the limit on neighbours. Node 4 is hostile.

use rhizome_lab::plan::{Caps, Disk};
use rhizome_lab::record::Fact;
use rhizome_lab::report::Verdict::NotExercised;

use crate::history::{Run, hash};

fn run() -> Run {
    Run::new(5, 3).hostile(4)
}

fn got(from: u32, invalid: u32) -> Fact {
    Fact::PiecesReceived { witness: 4, from, height: 1, pieces: 50, checked: 50, invalid }
}

fn polluted(sent: u32, arrived: Option<u32>) -> Fact {
    Fact::BadPiecesSent { witness: 4, to: 2, height: 1, sent, arrived, round_trip_us: 40_000 }
}

#[test]
fn one_invalid_piece_from_an_honest_node_breaks_clean() {
    run().add(21.0, got(2, 0)).holds("clean");
    run().add(21.0, got(2, 1)).breaks("clean", "node 2 sent 4 1 invalid");
    run().add(21.0, got(2, 0)).add(21.0, got(3, 1)).hostile(3).holds("clean");
}

#[test]
fn a_piece_sent_to_a_polluter_over_100_ms_after_its_20th_breaks_cut_off() {
    let twenty = || run().add(20.0, polluted(19, Some(19))).add(24.0, polluted(1, Some(1)));
    twenty().add(24.139, got(2, 0)).holds("cut-off");
    twenty().add(24.141, got(2, 0)).breaks("cut-off", "still sent pieces");
    let nineteen = run().add(20.0, polluted(30, Some(19))).add(30.0, got(2, 0));
    assert_eq!(nineteen.report().verdict("cut-off"), Some(NotExercised));
}

#[test]
fn pieces_that_wait_in_a_growing_queue_were_not_sent_too_late() {
    let (witness, to, height, sent, arrived) = (4, 2, 1, 0, None);
    let slower = Fact::BadPiecesSent { witness, to, height, sent, arrived, round_trip_us: 240_000 };
    let queued = || run().add(20.0, polluted(20, Some(20))).add(20.2, slower.clone());
    queued().add(20.339, got(2, 0)).holds("cut-off");
    queued().add(20.341, got(2, 0)).breaks("cut-off", "still sent pieces");
    // This round trip began too late to excuse a piece.
    let round_trip_us = 900_000;
    let later = Fact::BadPiecesSent { witness, to, height, sent, arrived, round_trip_us };
    queued().add(21.001, later).add(21.002, got(2, 0)).breaks("cut-off", "still sent pieces");
}

#[test]
fn without_a_count_of_arrivals_only_what_loss_cannot_explain_breaks_cut_off() {
    let sent = |count| run().add(20.0, polluted(count, None)).add(30.0, got(2, 0));
    assert_eq!(sent(30).report().verdict("cut-off"), Some(NotExercised));
    sent(60).breaks("cut-off", "still sent pieces");
}

#[test]
fn bursts_do_not_hide_a_polluter_that_is_never_cut_off() {
    let volleys = |count, apart: f64| {
        let bursty = run().add(1.0, Fact::Links { loss: 0.3, burst_ms: 20.0 });
        let send = |run: Run, n| run.add(20.0 + f64::from(n) * apart, polluted(100, None));
        (0..count).fold(bursty, send).add(40.0, got(2, 0))
    };
    volleys(100, 0.1).breaks("cut-off", "still sent pieces");
    // One burst can take all of these.
    assert_eq!(volleys(100, 0.0001).report().verdict("cut-off"), Some(NotExercised));
}

#[test]
fn bad_pieces_may_lack_their_manifest_only_if_the_producer_signs_two_under_one_header() {
    let run =
        |kind| run().hostile_as(0, kind).add(20.0, polluted(20, Some(20))).add(30.0, got(2, 0));
    assert_eq!(run("framer").report().verdict("cut-off"), Some(NotExercised));
    for kind in ["equivocator", "false-spares", "staller", "spammer"] {
        run(kind).breaks("cut-off", "still sent pieces");
    }
}

#[test]
fn only_a_lost_disk_excuses_forgetting_a_cut_off() {
    let back = |disk| {
        run().add(20.0, polluted(20, Some(20))).restart(2, 30.0, 31.0, disk).add(35.0, got(2, 0))
    };
    back(Disk::Intact).breaks("cut-off", "still sent pieces");
    back(Disk::Empty).holds("cut-off");
}

#[test]
fn a_node_is_held_to_its_own_word_on_cut_offs() {
    let listed = |bad_pieces| {
        run().add(20.0, polluted(3, None)).add(21.0, Fact::CutOff { node: 2, peer: 4, bad_pieces })
    };
    listed(1).holds("cut-off");
    listed(21).breaks("cut-off", "examined 21");
    listed(1).add(22.0, got(2, 0)).breaks("cut-off", "still sent pieces");
}

#[test]
fn cutting_off_an_honest_peer_breaks_fair() {
    run().add(21.0, Fact::CutOff { node: 2, peer: 4, bad_pieces: 1 }).holds("fair");
    run()
        .add(21.0, Fact::CutOff { node: 2, peer: 3, bad_pieces: 1 })
        .breaks("fair", "honest node 3");
}

#[test]
fn each_block_of_a_height_has_its_own_twelve_peers() {
    let run = |other| {
        let with = |hash, peers| Fact::Exchanged { node: 0, height: 1, hash, peers };
        let twelve = with(Some(hash(1)), (1..=12).collect());
        Run::new(20, 3).add(21.0, twelve).add(21.0, with(other, vec![13]))
    };
    run(Some(hash(2))).holds("neighbours");
    run(Some(hash(1))).breaks("neighbours", "with 13 peers");
    run(None).breaks("neighbours", "with 13 peers");
}

#[test]
fn a_thirteenth_peer_breaks_the_limit_unless_it_replaces_one_that_failed() {
    let wide = |peers| {
        Run::new(20, 3).add(
            21.0,
            Fact::Exchanged { node: 0, height: 1, hash: None, peers: (1..=peers).collect() },
        )
    };
    wide(12).holds("neighbours");
    wide(13).breaks("neighbours", "with 13 peers");
    wide(13).kill(5, 20.2).holds("neighbours");
    wide(13).restart(0, 18.0, 18.6, Disk::Empty).breaks("neighbours", "with 13 peers");
    let cut = || Fact::Partitioned { sides: vec![vec![0, 1], vec![2, 3]], one_way: false };
    wide(13).add(30.0, cut()).breaks("neighbours", "with 13 peers");
    let unfinished = || wide(13).omit(|_, height| height == 1);
    assert_eq!(unfinished().add(20.5, cut()).report().verdict("neighbours"), Some(NotExercised));
    // A fault excuses only the peers that came after it.
    unfinished().add(30.0, cut()).breaks("neighbours", "with 13 peers");
    wide(13).add(22.0, cut()).breaks("neighbours", "with 13 peers");
    wide(13).kill(5, 22.0).breaks("neighbours", "with 13 peers");
    assert_eq!(run().add(21.0, got(2, 0)).report().verdict("neighbours"), Some(NotExercised));
}

/// Node 0 has twelve peers for block 1, published at 20 s, and takes node 13 as well at 25 s.
fn thirteen_peers() -> Run {
    let with = |peers| Fact::Exchanged { node: 0, height: 1, hash: None, peers };
    Run::new(20, 3).add(20.5, with((1..=12).collect())).add(25.0, with(vec![13]))
}

fn died(node: u32, peer: u32, alone_s: u64) -> Fact {
    Fact::LinkDied { node, peer, alone_us: alone_s * 1_000_000 }
}

#[test]
fn a_dead_link_is_a_fault_only_if_a_disturbance_outside_the_envelope_killed_it() {
    let line =
        |node, mbit| Fact::Capped { node, caps: Caps { uplink_mbit: mbit, downlink_mbit: 300 } };
    let starved = |node, starved| Fact::Starved { node, starved };
    let links = |loss, burst_ms| Fact::Links { loss, burst_ms };
    for outside in [line(5, 199), line(0, 1), starved(5, true), links(1.0, 0.0), links(0.3, 151.0)]
    {
        let disturbed = || thirteen_peers().add(21.0, outside.clone());
        disturbed().add(23.0, died(0, 5, 0)).holds("neighbours");
        disturbed().breaks("neighbours", "with 13 peers");
        // A dead link excuses only the peers that came after it.
        disturbed().add(26.0, died(0, 5, 0)).breaks("neighbours", "with 13 peers");
    }
    for harmless in [line(5, 200), line(6, 1), starved(6, true), links(0.3, 150.0)] {
        let run = thirteen_peers().add(21.0, harmless).add(23.0, died(0, 5, 0));
        run.breaks("neighbours", "with 13 peers");
    }
    let over = thirteen_peers().add(20.0, starved(5, true)).add(20.9, starved(5, false));
    over.add(23.0, died(0, 5, 0)).breaks("neighbours", "with 13 peers");
}

#[test]
fn a_healthy_node_that_has_lost_a_starved_neighbour_is_a_peer_like_any_other() {
    let starved = |node| thirteen_peers().add(21.0, Fact::Starved { node, starved: true });
    starved(13).add(23.0, died(13, 14, 0)).holds("neighbours");
    starved(14).add(23.0, died(13, 14, 0)).breaks("neighbours", "with 13 peers");
}

#[test]
fn an_outage_excuses_the_peer_that_was_lost_or_one_that_replaces_a_link_of_its_own() {
    let outage = || thirteen_peers().add(1.0, Fact::Links { loss: 1.0, burst_ms: 0.0 });
    outage().add(23.0, died(13, 14, 0)).holds("neighbours");
    outage().add(10.0, died(13, 14, 11)).holds("neighbours");
    // Node 13 had neighbours again before the block, node 14 was no peer, and node 5 already was one.
    for (at, link) in [(10.0, died(13, 14, 9)), (23.0, died(0, 14, 0)), (23.0, died(5, 14, 0))] {
        outage().add(at, link).breaks("neighbours", "with 13 peers");
    }
    let fourteenth = Fact::Exchanged { node: 0, height: 1, hash: None, peers: vec![14] };
    outage().add(23.0, died(0, 5, 0)).add(26.0, fourteenth).breaks("neighbours", "with 13 peers");
}

#[test]
fn a_line_that_was_always_slow_is_no_outage() {
    let caps = Caps { uplink_mbit: 199, downlink_mbit: 300 };
    let run = |since| {
        let slow = thirteen_peers().add(since, Fact::Capped { node: 13, caps });
        slow.kill(14, 21.5).add(23.0, died(13, 14, 0))
    };
    run(0.0).breaks("neighbours", "with 13 peers");
    run(10.0).holds("neighbours");
}

#[test]
fn loss_elsewhere_does_not_make_an_outage_a_nodes_own() {
    let lossy = |node| {
        thirteen_peers()
            .add(1.0, Fact::Links { loss: 0.31, burst_ms: 0.0 })
            .add(1.0, Fact::Confined { nodes: vec![node] })
            .add(23.0, died(13, 14, 0))
    };
    lossy(13).holds("neighbours");
    lossy(14).breaks("neighbours", "with 13 peers");
    lossy(19).breaks("neighbours", "with 13 peers");
}

#[test]
fn a_partition_between_two_other_nodes_excuses_no_thirteenth_peer() {
    thirteen_peers()
        .add(20.1, Fact::Partitioned { sides: vec![vec![18], vec![19]], one_way: false })
        .add(20.2, Fact::Healed)
        .breaks("neighbours", "with 13 peers");
}

#[test]
fn a_hostile_peer_counts_among_the_twelve_until_it_is_cut_off_or_its_link_dies() {
    thirteen_peers().hostile(13).breaks("neighbours", "with 13 peers, hostile ones included");
    for gone in [Fact::CutOff { node: 0, peer: 5, bad_pieces: 1 }, died(0, 5, 0)] {
        thirteen_peers().hostile(5).add(24.0, gone.clone()).holds("neighbours");
        thirteen_peers().hostile(5).add(26.0, gone).breaks("neighbours", "with 13 peers");
    }
}

#[test]
fn only_a_node_that_an_attacker_dealt_with_may_take_a_whole_core() {
    let usage = |node| Fact::Usage { node, cpu_ms: 3_000.0, rss_mib: None, disk_mib: None };
    let busy = |node| run().add(21.0, got(2, 0)).add(25.0, usage(node)).end(26.0);
    busy(2).holds("footprint");
    busy(3).breaks("footprint", "node 3 used 0.50 cores");
    busy(3).add(21.0, Fact::DudAnnounced { witness: 4, height: 9 }).holds("footprint");
}

#[test]
fn one_uncertain_volley_does_not_excuse_pieces_that_were_counted() {
    let bursty = run().add(1.0, Fact::Links { loss: 0.3, burst_ms: 20.0 });
    let counted = bursty.add(20.0, polluted(100, None)).add(21.0, polluted(20, Some(20)));
    counted.add(21.141, got(2, 0)).breaks("cut-off", "still sent pieces");
}
