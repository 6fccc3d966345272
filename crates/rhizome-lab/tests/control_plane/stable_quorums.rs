//! Witnesses that lose their disks while a producer waits for receipts.

use std::ops::Range;

use rhizome_mesh::wire::{Frame, NamesRequest};
use rhizome_mesh::{Admission, Height};

use crate::custody::{confirm_all, judge, name};
use crate::epochs::{cut_off, running, staked};
use crate::net::{Net, bytes};
use crate::returns::is_healthy;

fn begin_a_put(net: &mut Net, height: u64) {
    net.nodes[0].confirmations.clear();
    assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
    net.run(10);
    net.begin_confirming(0, height);
}

fn is_confirmed(net: &Net) -> bool {
    net.nodes[0].confirmations.iter().any(|ended| ended.is_safe())
}

#[test]
fn the_receipt_of_a_lost_disk_confirms_no_block_that_its_witness_has_ruled_out_since() {
    for is_empty in [true, false] {
        lose_a_disk_in_mid_wait(0..4, is_empty, 0, |_| ());
    }
}

#[test]
fn nor_does_it_if_no_other_witness_had_the_block_at_the_return() {
    lose_a_disk_in_mid_wait(2..6, true, 0, |_| ());
}

#[test]
fn nor_if_the_witness_stays_down_for_a_whole_wait() {
    for is_empty in [true, false] {
        lose_a_disk_in_mid_wait(2..6, is_empty, 11_000, |_| ());
    }
}

#[test]
fn nor_if_those_who_have_denied_the_block_restart_and_forget_that() {
    lose_a_disk_in_mid_wait(2..6, true, 0, |net| {
        for node in [4, 5] {
            net.start(node);
            judge(net, node, Admission::Later);
        }
    });
}

/// Node 3 gives a receipt and loses its disk. One other witness refuses the block, and the rest but its producer are slow.
/// They admit the block after what happens `meanwhile`.
fn lose_a_disk_in_mid_wait(
    witnesses: Range<usize>,
    is_empty: bool,
    down_ms: u64,
    meanwhile: impl Fn(&mut Net),
) {
    let mut net = running(witnesses.end, staked(witnesses.end, witnesses.clone()));
    let backup = net.nodes[3].disk.clone();
    let others = Vec::from_iter(witnesses.clone().filter(|node| ![0, 3].contains(node)));
    judge(&mut net, others[0], Admission::Ignore);
    others[1..].iter().for_each(|&node| judge(&mut net, node, Admission::Later));
    begin_a_put(&mut net, 1);
    net.run(1000);
    net.stop(3);
    net.run(down_ms);
    net.nodes[3].disk = if is_empty { Default::default() } else { backup };
    net.start(3);
    judge(&mut net, 3, Admission::Ignore);
    net.run(4000);
    meanwhile(&mut net);
    others[1..].iter().for_each(|&node| judge(&mut net, node, Admission::Relay));
    net.run(4000);
    assert!(net.run_until(60_000, |net| is_healthy(net, 3)));
    let holders = |net: &Net| {
        witnesses.clone().filter(|&node| net.nodes[node].disk.has_file(name(net, 0, 1))).count()
    };
    assert!(holders(&net) >= 3 || !is_confirmed(&net), "two witnesses have confirmed a block");
    net.start(3);
    assert!((0..3).any(|_| net.confirm(0, 1).is_safe()), "a true quorum confirms nothing");
    assert_eq!(holders(&net), 3);
}

/// Each of two witnesses gives its receipt again after it has lost its disk, and the first then loses another.
#[test]
fn a_second_receipt_counts_only_from_the_process_that_gave_the_first() {
    let mut net = running(6, staked(6, 2..6));
    let verdicts = |net: &mut Net, nodes: &[usize], verdict| {
        nodes.iter().for_each(|&node| judge(net, node, verdict));
    };
    let replace = |net: &mut Net, node| {
        net.wipe(node);
        net.start(node);
        judge(net, node, Admission::Later);
        assert!(net.run_until(2500, |net| is_healthy(net, node)));
    };
    judge(&mut net, 2, Admission::Ignore);
    verdicts(&mut net, &[4, 5], Admission::Later);
    begin_a_put(&mut net, 1);
    net.run(300);
    replace(&mut net, 3);
    // The first quorum is 3, 4 and 5, and only the last two answer again.
    verdicts(&mut net, &[4, 5], Admission::Relay);
    net.run(1000);
    assert!(!is_confirmed(&net), "two witnesses have confirmed a block");
    net.stop(4);
    verdicts(&mut net, &[3], Admission::Relay);
    net.run(1000);
    assert!(net.nodes[3].disk.has_file(name(&net, 0, 1)));
    assert!(!is_confirmed(&net), "no instant is known at which three had the block");
    net.start(4);
    assert!(net.run_until(4000, is_confirmed));
}

#[test]
fn a_witness_that_keeps_returning_costs_each_block_one_round_trip() {
    let mut net = running(5, staked(5, 1..5));
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 50);
    net.nodes[4].filter = Some(Box::new(|frame| !matches!(frame, Frame::Message(_))));
    net.run(10_000);
    let survey =
        NamesRequest { is_for_office: true, ..NamesRequest::new(1, Height(1)..=Height(1)) };
    let mut confirm = |height, is_stirring: bool| {
        let began = net.now;
        begin_a_put(&mut net, height);
        while !net.run_until(40, is_confirmed) {
            assert!(net.nodes[0].confirmations.is_empty(), "it has stopped a confirmation");
            for node in (0..4).filter(|_| is_stirring) {
                net.inject(4, node, &Frame::NamesRequest(survey.clone()));
            }
        }
        (net.now - began).as_millis()
    };
    let calm = confirm(1, false);
    let stirred = (2..6).map(|height| confirm(height, true)).max().unwrap();
    assert!((calm + 150..calm + 260).contains(&stirred), "{calm} ms, and then {stirred}");
}

/// As when a hypervisor pauses the producer's machine, and hides that from its clocks.
#[test]
fn the_receipt_of_a_lost_disk_confirms_nothing_after_a_pause_that_no_clock_counts() {
    let mut net = running(4, staked(4, 0..4));
    confirm_all(&mut net, [1]);
    net.run(3000);
    cut_off(&mut net, [0, 1]);
    begin_a_put(&mut net, 2);
    net.run(300);
    net.nodes[0].is_paused = true;
    let paused_at = net.now;
    net.wipe(1);
    cut_off(&mut net, [0]);
    net.start(1);
    assert!(net.run_until(8000, |net| is_healthy(net, 1)));
    net.run(3000);
    cut_off(&mut net, [0, 2]);
    (net.nodes[0].is_paused, net.nodes[0].clock_lag) = (false, net.now - paused_at);
    assert!(net.run_until(20_000, |net| !net.nodes[0].confirmations.is_empty()));
    assert!(net.nodes[2].disk.has_file(name(&net, 0, 2)));
    assert!(!is_confirmed(&net), "two witnesses have confirmed a block");
}
