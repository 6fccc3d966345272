//! A producer pushes no block out of the window that it has accepted and not confirmed.

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, Roster, Schedule};

use crate::custody::confirm_all;
use crate::epochs::put;
use crate::net::{Net, bytes, members, roster};

const RETAIN: u64 = 16;

/// Seven nodes with small windows, which the first 20 blocks have filled.
fn running(producers: usize, schedule: Schedule) -> Net {
    let mut net = Net::new(7, roster(members(7, producers), schedule));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = RETAIN as usize);
    net.start_all();
    assert_eq!(offer(&mut net, 1..=20), None);
    net.run(3000);
    net
}

/// Offers each height to its owner for 3 s, and returns the first that was refused. No client waits for copies.
fn offer(net: &mut Net, heights: impl IntoIterator<Item = u64>) -> Option<u64> {
    heights.into_iter().find(|&height| {
        net.tell(0..7, height);
        !(0..15).any(|_| {
            let result = net.publish(net.owner(height), height, bytes(height, 1000, 0));
            assert!(result.is_ok() || result == Err("Busy".into()), "{height}: {result:?}");
            net.run(200);
            result.is_ok()
        })
    })
}

fn cut_off(net: &mut Net, nodes: &[usize]) {
    for (index, node) in net.nodes.iter_mut().enumerate() {
        node.side = u8::from(nodes.contains(&index));
    }
}

/// Heals the cut. The producers then go on, and every node gets every block.
fn heal_and_go_on(net: &mut Net, next: u64) {
    cut_off(net, &[]);
    assert!(net.run_until(30_000, |net| (0..7).all(|node| net.unconfirmed(node) == 0)));
    net.run(5000);
    assert_eq!(offer(net, next..next + 2 * RETAIN), None);
    net.run(3000);
    for node in 0..7 {
        assert_eq!(net.undelivered(node, 1..next + 2 * RETAIN), 0, "node {node}");
    }
}

#[test]
fn a_block_that_a_reload_disowns_while_it_is_being_signed_holds_up_no_later_one() {
    let mut net = running(1, Schedule::Any);
    assert_eq!(net.publish(0, 21, bytes(21, 5000, 0)), Ok(()));
    net.reload(&Roster::new("control", 1500, 2000, Schedule::Any, members(7, 1)).unwrap());
    assert_eq!(offer(&mut net, 22..=100), None);
}

/// See `journal/bugs/op5-reload-misses-the-block-being-signed.md`.
#[test]
#[should_panic(expected = "the reload needs no consent")]
fn a_reload_that_disowns_the_block_being_signed_needs_consent() {
    let mut net = running(1, Schedule::Any);
    assert_eq!(net.publish(0, 21, bytes(21, 5000, 0)), Ok(()));
    let next = Roster::new("control", 1500, 2000, Schedule::Any, members(7, 1)).unwrap();
    let (mesh, ledger) = (net.nodes[0].mesh.as_ref().unwrap(), &net.nodes[0].disk.ledger);
    let verdict = rhizome_node::sans_io::check_reload(net.now, mesh, ledger, &next, false);
    assert!(verdict.is_err(), "the reload needs no consent");
}

#[test]
fn a_producer_on_the_small_side_is_busy_for_as_long_as_the_cut_lasts_and_then_goes_on() {
    let mut net = running(1, Schedule::Any);
    assert_eq!(net.unconfirmed(0), 0);
    cut_off(&mut net, &[0, 6]);
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
    assert!(!net.confirm(0, 21).is_safe());
    net.run(200_000);
    assert_eq!(offer(&mut net, 21 + RETAIN..100), Some(21 + RETAIN));
    assert_eq!(net.unconfirmed(0), RETAIN as usize);
    heal_and_go_on(&mut net, 21 + RETAIN);
}

#[test]
fn a_restart_does_not_make_a_producer_forget_its_unconfirmed_blocks() {
    let mut net = running(1, Schedule::Any);
    cut_off(&mut net, &[0, 6]);
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
    net.stop(0);
    net.start(0);
    net.vouch(0, 20 + RETAIN);
    net.run(20_000);
    let next = net.publish(0, 21 + RETAIN, bytes(21 + RETAIN, 1000, 0));
    assert!(next.is_err() && net.unconfirmed(0) == RETAIN as usize, "{next:?}");
    heal_and_go_on(&mut net, 21 + RETAIN);
}

#[test]
fn nor_does_it_make_a_producer_wait_for_the_blocks_that_were_confirmed() {
    let mut net = running(1, Schedule::Any);
    net.stop(0);
    cut_off(&mut net, &[0, 5, 6]);
    net.nodes[0].quorum = Some(1);
    net.start(0);
    net.vouch(0, 20);
    net.run(20_000);
    assert_eq!(net.unconfirmed(0), 0);
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
}

#[test]
fn the_next_producer_on_the_small_side_does_not_push_out_the_blocks_of_the_last() {
    let mut net = running(2, Schedule::Turns { length: 30 });
    cut_off(&mut net, &[0, 1]);
    assert_eq!(offer(&mut net, 21..=25), None);
    net.run(10_000);
    assert_eq!(offer(&mut net, 26..100), Some(21 + RETAIN));
    assert_ne!(net.owner(21), net.owner(21 + RETAIN));
    assert_eq!(net.unconfirmed(0) + net.unconfirmed(1), RETAIN as usize);
    heal_and_go_on(&mut net, 21 + RETAIN);
}

#[test]
fn a_burst_that_overflows_into_the_windows_slack_is_kept_there() {
    let mut net = running(2, Schedule::Turns { length: 1000 });
    let (producer, mut next) = (net.owner(21), 21);
    cut_off(&mut net, &[producer, 6]);
    net.tell(0..7, 80);
    while net.publish(producer, next, bytes(next, 1000, 0)).is_ok() {
        net.run(30);
        next += 1;
    }
    assert!(next > 21 + RETAIN);
    net.run(20_000);
    assert_eq!((net.get(producer, 21), net.unconfirmed(producer) as u64), ("200", next - 21));
}

#[test]
fn a_producer_that_wants_no_copies_has_no_unconfirmed_blocks() {
    let mut net = Net::new(7, roster(members(7, 1), Schedule::Any));
    (net.nodes[0].config.retain_blocks, net.nodes[0].config.publish_copies) = (8, 0);
    net.start_all();
    cut_off(&mut net, &[0, 6]);
    assert_eq!((offer(&mut net, 1..40), net.unconfirmed(0)), (None, 0));
}

#[test]
fn a_block_that_its_producer_cancels_holds_nothing_back() {
    let mut net = running(1, Schedule::Any);
    cut_off(&mut net, &[0, 6]);
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
    let (now, name) = (net.now, net.mesh(0).header(Height(21)).unwrap().name());
    net.mesh(0).cancel(now, name);
    assert_eq!(offer(&mut net, 21 + RETAIN..100), Some(22 + RETAIN));
}

#[test]
fn a_block_that_the_witnesses_have_cancelled_holds_nothing_back() {
    let mut net = running(1, Schedule::Any);
    let (now, name) = (net.now, net.dud(0, 21, 0).name());
    (1..7).for_each(|node| net.mesh(node).cancel(now, name));
    assert_eq!(offer(&mut net, [21]), None);
    net.run(1000);
    assert_eq!((net.unconfirmed(0), net.undelivered(3, [21])), (0, 1));
    assert_eq!(net.nodes[0].disk.abandoned, [(21, true)].into(), "it is not spare");
}

#[test]
fn a_block_whose_height_the_witnesses_have_given_to_a_rival_or_closed_holds_nothing_back() {
    for last in [21, 21 + 4 * RETAIN] {
        let mut net = Net::new(7, roster(members(7, 2), Schedule::Any));
        net.nodes[1..6].iter_mut().for_each(|node| node.config.retain_blocks = RETAIN as usize);
        net.start_all();
        cut_off(&mut net, &[0, 6]);
        for height in 21..=last {
            net.tell(1..6, height);
            assert_eq!(net.publish(1, height, bytes(height, 1000, 1)), Ok(()));
            net.run(500);
            if height == 21 {
                net.tell([0, 6], height);
                assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
            }
        }
        net.run(1000);
        assert_eq!(net.unconfirmed(0), 1);
        cut_off(&mut net, &[]);
        assert!(net.run_until(3000, |net| net.unconfirmed(0) == 0), "{last}");
    }
}

/// The witnesses never get one block's pieces, and have no reason to decline it.
#[test]
fn a_block_that_the_witnesses_pass_over_in_silence_holds_its_producer_back_for_a_minute() {
    let mut net = running(1, Schedule::Any);
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Piece(head, _) if head.height.0 == 21);
    net.nodes[0].filter = Some(Box::new(passes));
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
    assert!(!net.run_until(45_000, |net| net.unconfirmed(0) == 0));
    assert!(net.run_until(20_000, |net| net.unconfirmed(0) == 0));
    assert_eq!(offer(&mut net, 21 + RETAIN..60), None);
}

/// The log shows that all later blocks are confirmed, so the new process has no other block to ask about.
#[test]
fn so_it_does_if_the_producer_restarts_meanwhile() {
    let mut net = Net::new(7, roster(members(7, 1), Schedule::Any));
    for node in &mut net.nodes {
        (node.config.retain_blocks, node.store) = (RETAIN as usize, Some(Default::default()));
    }
    net.start_all();
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Piece(head, _) if head.height.0 == 21);
    net.nodes[0].filter = Some(Box::new(passes));
    assert_eq!(offer(&mut net, 1..100), Some(21 + RETAIN));
    assert_eq!(net.unconfirmed(0), 1);
    net.start(0);
    net.run(45_000);
    assert_eq!(offer(&mut net, [21 + RETAIN]), Some(21 + RETAIN), "it prunes block 21");
    assert!(net.run_until(20_000, |net| net.unconfirmed(0) == 0), "the producer stays busy");
    assert_eq!(offer(&mut net, 21 + RETAIN..60), None);
    assert!(net.nodes[0].disk.set_aside.keys().any(|name| name.height == Height(21)));
}

/// Two of seven are down, and a third declines these heights. The producer fills its window.
fn with_a_decliner_and_two_down(declined: impl IntoIterator<Item = u64>) -> Net {
    let mut net = running(1, Schedule::Any);
    (5..7).for_each(|node| net.stop(node));
    for height in declined {
        let (now, name) = (net.now, net.dud(0, height, 0).name());
        net.mesh(4).cancel(now, name);
    }
    assert_eq!(offer(&mut net, 21..21 + RETAIN), None);
    assert!(!net.confirm(0, 21).is_safe());
    net.run(150_000);
    assert_eq!(offer(&mut net, [21 + RETAIN]), Some(21 + RETAIN), "it prunes block 21");
    net
}

#[test]
fn a_block_that_absent_witnesses_could_confirm_is_kept_until_they_return() {
    let mut net = with_a_decliner_and_two_down(21..21 + RETAIN);
    (5..7).for_each(|node| net.start(node));
    assert!(net.run_until(30_000, |net| net.unconfirmed(0) == 0));
    assert!(net.confirm(0, 21).is_safe());
    assert_eq!(offer(&mut net, 21 + RETAIN..60), None);
}

#[test]
fn it_is_kept_although_the_decliner_confirms_later_blocks() {
    let mut net = with_a_decliner_and_two_down([21]);
    net.start(5);
    assert!(net.run_until(30_000, |net| net.unconfirmed(0) == 0));
    assert!(net.confirm(0, 21).is_safe());
}

#[test]
fn it_holds_nothing_back_once_the_absent_witnesses_are_replaced() {
    let mut net = with_a_decliner_and_two_down([21]);
    net.reload(&roster(members(5, 1), Schedule::Any));
    assert!(net.run_until(60_000, |net| net.unconfirmed(0) == 0));
    assert_eq!(offer(&mut net, 21 + RETAIN..60), None);
}

/// No kind of refusal would be enough alone, and the producer has no later block of its own.
#[test]
fn a_block_that_one_witness_declines_and_two_pass_over_holds_its_producer_back_for_a_minute() {
    let mut net = Net::new(7, roster(members(7, 2), Schedule::Any));
    net.start_all();
    let (now, name) = (net.now, net.dud(0, 1, 0).name());
    net.mesh(4).cancel(now, name);
    cut_off(&mut net, &[5, 6]);
    net.tell(0..7, 1);
    assert_eq!(net.publish(0, 1, bytes(1, 1000, 0)), Ok(()));
    net.run(500);
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Piece(head, _) if head.height.0 == 1);
    net.nodes.iter_mut().for_each(|node| node.filter = Some(Box::new(passes)));
    cut_off(&mut net, &[]);
    net.tell(0..7, 2);
    assert_eq!(net.publish(1, 2, bytes(2, 1000, 0)), Ok(()));
    assert!(!net.run_until(50_000, |net| net.unconfirmed(0) == 0));
    assert!(net.run_until(20_000, |net| net.unconfirmed(0) == 0));
}

#[test]
fn a_failed_read_does_not_end_the_guard() {
    let mut net = running(1, Schedule::Any);
    cut_off(&mut net, &[0, 6]);
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
    net.nodes[6].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    let (now, name) = (net.now, net.mesh(0).header(Height(21)).unwrap().name());
    net.mesh(0).handle_loaded(now, name, None);
    assert_eq!(offer(&mut net, 21 + RETAIN..100), Some(21 + RETAIN));
    assert_eq!((net.get(0, 21), net.unconfirmed(0)), ("200", RETAIN as usize));
}

#[test]
fn a_restart_with_a_shorter_window_prunes_no_unconfirmed_block() {
    for confirmed in [0, 1] {
        let mut net = Net::new(7, roster(members(7, 1), Schedule::Any));
        net.start_all();
        assert_eq!(offer(&mut net, 1..=confirmed), None);
        cut_off(&mut net, &[0, 6]);
        assert_eq!(offer(&mut net, confirmed + 1..=80), None);
        net.wipe(6);
        net.nodes[0].config.retain_blocks = RETAIN as usize;
        net.start(0);
        net.tell([0], 80);
        net.run(20_000);
        assert_eq!(net.get(0, confirmed + 1), "200");
        net.start(6);
        heal_and_go_on(&mut net, 81);
        assert_eq!(net.nodes[0].disk.blocks.len(), RETAIN as usize);
    }
}

/// One of two producers accepts a block whose pieces reach nobody, and the other makes four windows of blocks.
fn assert_a_block_outlives_other_producers_blocks(is_cut_off: bool) {
    let mut net = running(2, Schedule::Turns { length: 1 });
    let producer = net.owner(21);
    net.nodes[producer].side = is_cut_off.into();
    let passes = |frame: &Frame<'_>| !matches!(frame, Frame::Piece(head, _) if head.height.0 == 21);
    net.nodes[producer].filter = Some(Box::new(passes));
    // Witnesses with long windows never decline the block.
    for node in (2..7).filter(|_| !is_cut_off) {
        net.nodes[node].config.retain_blocks = 128;
        net.start(node);
        net.run(5000);
    }
    assert_eq!(offer(&mut net, [21]), None);
    let name = net.mesh(producer).header(Height(21)).expect("a signed block").name();
    for height in (22..).step_by(2).take(4 * RETAIN as usize) {
        assert_eq!(offer(&mut net, [height]), None);
        assert!(net.nodes[producer].disk.blocks.len() <= RETAIN as usize + 34);
    }
    cut_off(&mut net, &[]);
    net.run(20_000);
    assert!(net.mesh(producer).is_closed(Height(21)));
    net.nodes[producer].filter = None;
    let (now, asker) = (net.now, 1 - producer);
    net.mesh(asker).fetch(now, name);
    net.run(6000);
    assert_eq!(net.nodes[asker].fetched, [(name, Ok(()))]);
    assert_eq!(net.nodes[producer].disk.abandoned, [(21, false)].into(), "the only copy is spare");
}

#[test]
fn a_block_whose_height_the_majority_has_closed_is_still_served_by_hash() {
    assert_a_block_outlives_other_producers_blocks(true);
}

#[test]
fn so_is_one_that_other_producers_blocks_push_out_and_the_window_stays_bounded() {
    assert_a_block_outlives_other_producers_blocks(false);
}

#[test]
fn a_block_whose_file_is_lost_holds_nothing_back() {
    let mut net = running(1, Schedule::Any);
    cut_off(&mut net, &[0, 6]);
    assert_eq!(offer(&mut net, 21..100), Some(21 + RETAIN));
    let (now, name) = (net.now, net.mesh(0).header(Height(21)).unwrap().name());
    net.nodes[6].filter = Some(Box::new(|frame| !matches!(frame, Frame::Piece(..))));
    net.mesh(0).set_lost(name, true);
    net.mesh(0).handle_loaded(now, name, None);
    assert_eq!(offer(&mut net, 21 + RETAIN..100), Some(22 + RETAIN));
}

/// One witness has a shorter window, and one is down.
#[test]
fn a_producer_goes_on_with_a_quorum_after_it_has_lost_the_note_of_what_is_confirmed() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.store = Some(Default::default()));
    net.nodes[1].config.retain_blocks = 64;
    net.start_all();
    confirm_all(&mut net, 1..=140);
    net.stop(3);
    confirm_all(&mut net, 141..=150);
    assert!(net.run_until(10_000, |net| net.get(1, 80) == "410" && net.unconfirmed(0) == 0));
    net.nodes[0].disk.released = Height::ZERO;
    net.start(0);
    assert!(net.run_until(30_000, |net| (0..3).all(|node| net.is_ready(node))));
    net.run(30_000);
    for height in 151..=200 {
        let result = put(&mut net, 0, height);
        assert_ne!(result, Err("Busy".into()), "the producer stays busy");
        assert_eq!(result, Ok(()));
        net.run(500);
    }
}
