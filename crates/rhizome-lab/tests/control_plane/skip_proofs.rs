//! Heights that a sole producer's header skips, and what makes those no gap.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Positions, Roster};

use crate::chain;
use crate::net::{Net, TURNS, bytes, members, pin, roster};

/// Node 0 is the sole producer, and node 1 a standby that the roster leaves out.
fn with_a_standby() -> Net {
    let mut all = members(8, 2);
    all.remove(1);
    let mut net = Net::new(8, roster(all, TURNS));
    (0..8).filter(|&node| node != 1).for_each(|node| net.start(node));
    net.run(15_000);
    net
}

/// Gives node 1 the place of node 0, whose blocks are disowned.
fn fail_over(net: &mut Net) {
    net.stop(0);
    let mut all = members(8, 2);
    all[0] = members(8, 0).remove(0);
    net.reload(&roster(all, TURNS));
    net.start(0);
    net.start(1);
    net.run(30_000);
}

/// Stops these nodes together, and starts them again.
fn restart(net: &mut Net, nodes: std::ops::Range<usize>) {
    nodes.clone().for_each(|node| net.stop(node));
    nodes.for_each(|node| net.start(node));
    net.run(15_000);
}

/// Whether a `PUT` gets a 201.
fn is_confirmed(net: &mut Net, node: usize, height: u64) -> bool {
    net.publish(node, height, bytes(height, 1000, 0)).is_ok() && {
        net.run(200);
        net.confirm(node, height).is_safe()
    }
}

/// Counts the requests for names that one node sends.
fn count_requests(net: &mut Net, node: usize) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counted = Rc::clone(&count);
    net.nodes[node].filter = Some(Box::new(move |frame| {
        counted.set(counted.get() + usize::from(matches!(frame, Frame::NamesRequest(_))));
        true
    }));
    count
}

/// Any node may have a proof of the skip, and be away for as long as the standby is there.
#[test]
fn no_block_is_confirmed_under_a_stored_skip_after_a_reload_a_restart_or_a_lost_file() {
    for (is_restarted, is_lost) in [(false, false), (true, false), (true, true)] {
        let mut net = with_a_standby();
        chain(&mut net, (1..=10).chain([30]), 100, &[]);
        net.run(5000);
        fail_over(&mut net);
        if is_lost {
            net.nodes.iter_mut().for_each(|node| node.disk.skips = Bytes::new());
        }
        if is_restarted {
            restart(&mut net, 0..8);
        }
        assert!(!is_confirmed(&mut net, 1, 12), "restarted: {is_restarted}, lost: {is_lost}");
        assert!(is_confirmed(&mut net, 1, 31));
    }
}

#[test]
fn a_header_that_comes_late_takes_no_receipt_from_a_block_under_its_skip() {
    let mut net = with_a_standby();
    chain(&mut net, 1..=10, 100, &[]);
    (net.nodes[0].side, net.nodes[7].side) = (1, 1);
    chain(&mut net, [14], 500, &[]);
    net.wipe(0);
    net.nodes[0].side = 0;
    net.start(0);
    net.run(15_000);
    assert!(is_confirmed(&mut net, 0, 12));
    net.nodes[7].side = 0;
    assert!(net.run_until(30_000, |net| (2..7).all(|node| net.undelivered(node, [14]) == 0)));
    assert!(net.confirm(0, 12).is_safe());
}

/// Node 0 signs as if it were alone, by a roster of its own. Its header skips the turns of node 1.
#[test]
fn one_of_several_producers_stops_no_confirmation_with_a_skip() {
    let trusted = |all| roster(all, TURNS).with_positions(Positions::Trusted);
    let mut net = Net::new(8, trusted(members(8, 2)));
    net.nodes[0].config.roster = roster(members(8, 1), TURNS).into();
    net.start_all();
    chain(&mut net, [1, 11], 500, &[]);
    assert_eq!(net.signed[1].fields().previous.0, 1);
    assert!((1..8).all(|node| net.undelivered(node, [11]) == 0));
    assert!(is_confirmed(&mut net, 1, 2));
    restart(&mut net, 1..8);
    assert!(is_confirmed(&mut net, 1, 4), "after a restart");
    fail_over(&mut net);
    assert!(is_confirmed(&mut net, 1, 5), "after its entry has gone");
}

#[test]
fn a_new_key_confirms_blocks_under_the_leap_that_it_cures() {
    let mut net = with_a_standby();
    chain(&mut net, (1..=10).chain((1 << 40)..(1 << 40) + 100), 50, &[]);
    fail_over(&mut net);
    assert!(is_confirmed(&mut net, 1, 11));
}

#[test]
fn a_leap_that_the_chain_goes_on_from_is_no_gap() {
    let mut net = with_a_standby();
    let (far, first) = (1 << 40, (1..=10).chain((1 << 40)..(1 << 40) + 200));
    chain(&mut net, first.clone(), 50, &[]);
    for node in 2..8 {
        assert_eq!((net.undelivered(node, first.clone()), net.is_ready(node)), (0, true));
        assert_eq!(net.nodes[node].disk.gaps, []);
    }
    // The watermark passes the leap only once its probation has ended.
    chain(&mut net, far + 200..far + 1100, 50, &[]);
    for node in 2..8 {
        assert!(net.nodes[node].disk.floor > far);
        assert!(net.nodes[node].disk.blocks.len() <= 160);
        assert_eq!(net.nodes[node].disk.gaps, []);
    }
}

/// Node 7 and its follower, node 8, keep so many blocks.
fn with_a_follower(roster: Roster, retain_blocks: usize, has_tail: bool) -> Net {
    let mut net = Net::new(9, roster).with_tail(has_tail);
    net.nodes[8].config.pins.push(pin(7));
    net.nodes[7].config.pins.push(pin(8));
    (7..9).for_each(|node| net.nodes[node].config.retain_blocks = retain_blocks);
    net.start_all();
    net
}

/// The producer signs 14 on an island with both, loses its disk, and confirms 12. The cut heals so long after the
/// others have pruned that.
fn back_from_an_island(after_ms: u64, has_tail: bool) -> Net {
    let mut net = with_a_follower(roster(members(8, 1), TURNS), 300, has_tail);
    chain(&mut net, 1..=10, 100, &[]);
    [0, 7, 8].into_iter().for_each(|node| net.nodes[node].side = 1);
    chain(&mut net, [14], 5000, &[]);
    assert_eq!([7, 8].map(|node| net.undelivered(node, [14])), [0, 0]);
    net.wipe(0);
    net.nodes[0].side = 0;
    net.start(0);
    net.run(15_000);
    assert!(is_confirmed(&mut net, 0, 12));
    chain(&mut net, 15..=250, 50, &[]);
    net.run(after_ms);
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    assert!(net.run_until(30_000, |net| net.is_ready(7) && net.is_ready(8)));
    net
}

#[test]
fn a_block_under_a_false_skip_is_delivered_or_a_gap_if_the_cut_heals_just_after_its_pruning() {
    heal_at_once(false);
}

#[test]
fn so_it_is_if_the_cut_heals_while_the_block_is_young() {
    heal_at_once(true);
}

fn heal_at_once(has_tail: bool) {
    let mut net = back_from_an_island(0, has_tail);
    assert!([7, 8].into_iter().all(|node| net.request(node, 12) != "404"));
    chain(&mut net, 251..=480, 50, &[]);
    net.wait_out_the_tail();
    for disk in [7, 8].map(|node| &net.nodes[node].disk) {
        assert_eq!(disk.delivered.contains_key(&12), has_tail);
        assert_ne!(disk.is_gap(12), disk.delivered.contains_key(&12), "a gap is silent");
    }
}

#[test]
fn neither_a_node_nor_its_follower_believes_a_header_that_only_they_have() {
    let mut net = back_from_an_island(15_000, false);
    assert_eq!([7, 8].map(|node| net.request(node, 12)), ["forgotten", "not_ready"]);
    chain(&mut net, 251..=480, 50, &[]);
    assert_eq!([7, 8].map(|node| net.nodes[node].disk.is_gap(12)), [true; 2], "a gap is silent");
}

#[test]
fn a_follower_denies_and_passes_the_skips_that_its_pin_has_proven() {
    let mut net = with_a_follower(roster(members(8, 1), TURNS), 200, false);
    chain(&mut net, (1..=180).map(|at| at * 256), 50, &[]);
    net.run(5000);
    assert!(net.nodes[1].disk.floor > 512);
    assert_eq!([7, 8].map(|node| net.request(node, 300)), ["404"; 2]);
    chain(&mut net, (181..=400).map(|at| at * 256), 50, &[]);
    assert!(net.nodes[8].disk.floor > 150 * 256);
    assert!(net.nodes.iter().all(|node| node.disk.gaps.is_empty()));
}

#[test]
fn a_sparse_chain_has_no_gap_under_loss_with_small_windows_and_a_member_down() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    (1..4).for_each(|node| net.nodes[node].config.retain_blocks = 8);
    (4..7).for_each(|node| net.nodes[node].config.retain_blocks = 16);
    net.start_all();
    net.stop(1);
    net.loss = 0.2;
    chain(&mut net, (1..=200).map(|at| at * 256), 700, &[]);
    assert!(net.nodes[7].disk.floor > 50 * 256);
    assert_eq!(Vec::from_iter(net.nodes.iter().flat_map(|node| node.disk.gaps.clone())), []);
}

#[test]
fn a_node_that_returns_to_a_fast_sparse_chain_reports_no_skipped_height() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 50);
    net.start_all();
    let every_third = |blocks: std::ops::Range<u64>| blocks.map(|block| block * 3);
    chain(&mut net, every_third(1..140), 55, &[]);
    net.stop(7);
    chain(&mut net, every_third(140..265), 55, &[]);
    net.loss = 0.2;
    net.start(7);
    chain(&mut net, every_third(265..450), 55, &[]);
    let gaps = &net.nodes[7].disk.gaps;
    let needless = gaps.iter().filter(|&&(first, last)| first % 3 == 1 && last == first + 1);
    assert_eq!(needless.count(), 0, "gaps between blocks that it has: {gaps:?}");
}

/// Node 7 returns without its proofs. Gives the floor of the others then, and the gaps that it reports.
fn return_without_proofs(meanwhile: impl Fn(&mut Net)) -> (u64, Vec<(u64, u64)>) {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.start_all();
    chain(&mut net, (1..200).step_by(2), 50, &[]);
    net.stop(7);
    net.nodes[7].disk.skips = Bytes::new();
    chain(&mut net, (201..300).step_by(2), 50, &[]);
    net.run(5000);
    meanwhile(&mut net);
    let pruned = net.nodes[1].disk.floor;
    net.start(7);
    net.run(5000);
    chain(&mut net, (301..500).step_by(2), 50, &[]);
    assert!(net.run_until(10_000, |net| net.nodes[7].disk.floor > pruned));
    (pruned, net.nodes[7].disk.gaps.clone())
}

#[test]
fn a_node_that_has_lost_its_proofs_reports_gaps_only_where_it_cannot_ask_again() {
    assert_eq!(return_without_proofs(|_| {}), (44, Vec::new()));
    assert_eq!(return_without_proofs(|net| restart(net, 1..7)), (44, Vec::new()));
    let all_forget_but = |first: usize| {
        move |net: &mut Net| {
            net.nodes[..first].iter_mut().for_each(|node| node.delay_ms = 100);
            net.nodes[first..].iter_mut().for_each(|node| node.disk.skips = Bytes::new());
            restart(net, first..7);
        }
    };
    assert_eq!(return_without_proofs(all_forget_but(4)), (44, Vec::new()));
    let forgotten = Vec::from_iter((2..=44).step_by(2).map(|height| (height, height)));
    assert_eq!(return_without_proofs(all_forget_but(1)), (44, forgotten));
}

/// Open: see `journal/bugs/fast-sparse-chain-gives-needless-gaps.md`.
#[test]
#[should_panic(expected = "gaps at skipped heights")]
fn one_witness_that_keeps_its_proofs_is_enough() {
    let (_, gaps) = return_without_proofs(|net| {
        net.nodes[1..].iter_mut().for_each(|node| node.disk.skips = Bytes::new());
        restart(net, 1..7);
    });
    assert_eq!(gaps, [], "gaps at skipped heights");
}

#[test]
fn witnesses_that_lose_their_disks_in_turn_still_prove_pruned_skips() {
    let (_, gaps) = return_without_proofs(|net| {
        for node in 3..7 {
            net.wipe(node);
            net.start(node);
            net.run(30_000);
        }
    });
    assert_eq!(gaps, [], "gaps at skipped heights");
}

#[test]
fn witnesses_that_lose_their_proofs_in_turn_copy_them_under_loss() {
    let (_, gaps) = return_without_proofs(|net| {
        net.loss = 0.2;
        for node in 0..7 {
            net.stop(node);
            net.nodes[node].disk.skips = Bytes::new();
            net.start(node);
            net.run(15_000);
        }
    });
    assert_eq!(gaps, []);
}

#[test]
fn witnesses_that_have_pruned_nothing_keep_copied_proofs_across_a_restart() {
    let (_, gaps) = return_without_proofs(|net| {
        for node in 2..7 {
            net.wipe(node);
            net.nodes[node].config.retain_blocks = 1000;
            net.start(node);
            net.run(15_000);
            assert_eq!(net.nodes[node].disk.floor, 0);
        }
        restart(net, 2..7);
    });
    assert_eq!(gaps, []);
}

/// Nodes 8 and 9 are away for the whole chain. Nodes 4 to 6 then lose their proofs at once, so node 7 needs 8 or 9.
#[test]
fn witnesses_that_were_away_vouch_for_the_skips_that_they_missed() {
    let mut net = Net::new(10, roster(members(10, 1), TURNS));
    net.start_all();
    (8..10).for_each(|node| net.nodes[node].side = 1);
    chain(&mut net, (1..200).step_by(2), 50, &[]);
    net.stop(7);
    chain(&mut net, (201..600).step_by(2), 50, &[]);
    (8..10).for_each(|node| net.nodes[node].side = 0);
    net.run(30_000);
    (4..7).for_each(|node| net.stop(node));
    for node in 4..8 {
        net.nodes[node].disk.skips = Bytes::new();
        net.start(node);
    }
    assert!(net.run_until(60_000, |net| net.nodes[7].disk.floor > 201));
    let disk = &net.nodes[7].disk;
    assert_eq!(Vec::from_iter((1..=201).filter(|&height| disk.is_gap(height))), [200, 201]);
}

/// Of the four that stop, those before `first_away` are back at once, without their proofs.
#[test]
fn a_full_table_waits_for_witnesses_that_restart_but_not_for_ever_beside_a_quorum() {
    for (first_away, away_ms, is_gap) in
        [(3, 15_000, false), (3, 120_000, false), (5, 15_000, false), (5, 60_000, true)]
    {
        let mut net = Net::new(8, roster(members(8, 1), TURNS));
        net.start_all();
        chain(&mut net, (1..200).step_by(2), 50, &[]);
        net.stop(7);
        net.nodes[7].disk.skips = Bytes::new();
        chain(&mut net, (201..400).step_by(2), 50, &[]);
        net.run(5000);
        (3..7).for_each(|node| net.stop(node));
        for node in 3..first_away {
            net.nodes[node].disk.skips = Bytes::new();
            net.start(node);
        }
        net.start(7);
        net.run(away_ms);
        // The wait ends without the absent ones, and costs no block and no more than a second window.
        let disk = &net.nodes[7].disk;
        assert_eq!(!disk.gaps.is_empty(), is_gap, "{away_ms} ms");
        assert!(disk.blocks.len() <= if is_gap { 160 } else { 2 * 128 + 32 });
        assert_eq!(net.undelivered(7, (1..400).step_by(2)), 0);
        (first_away..7).for_each(|node| net.start(node));
        assert!(net.run_until(15_000, |net| net.nodes[7].disk.floor > 100));
        assert_eq!(!net.nodes[7].disk.gaps.is_empty(), is_gap, "away for {away_ms} ms");
    }
}

/// Node 7 gets so many blocks meanwhile that some of its surveys have no room for the old skips.
#[test]
fn a_full_table_waits_for_them_while_a_fast_chain_goes_on() {
    let mut net = Net::new(10, roster(members(10, 1), TURNS));
    net.start_all();
    chain(&mut net, (1..200).step_by(2), 50, &[]);
    net.stop(7);
    chain(&mut net, (201..400).step_by(2), 50, &[]);
    net.run(5000);
    [4, 5, 6, 8, 9].into_iter().for_each(|node| net.stop(node));
    for node in 5..8 {
        net.nodes[node].disk.skips = Bytes::new();
        net.start(node);
    }
    net.run(3000);
    chain(&mut net, (401..1000).step_by(2), 50, &[]);
    net.run(5000);
    assert_eq!(net.nodes[7].disk.gaps, []);
    net.start(4);
    assert!(net.run_until(10_000, |net| net.nodes[7].disk.floor > 400));
    assert_eq!(net.nodes[7].disk.gaps, []);
}

/// Loses a node's requests for names, so that it can prove nothing.
fn lose_requests(net: &mut Net, node: usize) {
    net.nodes[node].filter = Some(Box::new(|frame| !matches!(frame, Frame::NamesRequest(_))));
}

/// The table is full after 160 blocks. It then has no room for the first 20 for over 7 s, and for 60 more for under 3 s.
#[test]
fn a_skip_that_is_given_up_takes_no_younger_one_with_it() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.start_all();
    lose_requests(&mut net, 7);
    chain(&mut net, (1..360).step_by(2), 50, &[]);
    net.run(4000);
    chain(&mut net, (361..480).step_by(2), 50, &[]);
    net.nodes[7].filter = None;
    assert!(net.run_until(10_000, |net| net.nodes[7].disk.floor > 150));
    assert_eq!(net.nodes[7].disk.gaps, Vec::from_iter((2..40).step_by(2).map(|at| (at, at))));
}

#[test]
fn a_pause_does_not_use_up_the_wait_for_a_proof() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.start_all();
    lose_requests(&mut net, 7);
    chain(&mut net, (1..360).step_by(2), 50, &[]);
    net.nodes[7].is_paused = true;
    net.run(6000);
    (net.nodes[7].is_paused, net.nodes[7].filter) = (false, None);
    assert!(net.run_until(10_000, |net| net.nodes[7].disk.floor > 30));
    assert_eq!(net.nodes[7].disk.gaps, []);
}

/// The witnesses' word on its last height lets a producer sign, and may come before their answers to its polls.
#[test]
fn a_producer_that_signs_before_it_is_ready_causes_only_the_gap_across_its_restart() {
    let mut net = Net::new(8, roster(members(8, 1), TURNS));
    net.start_all();
    chain(&mut net, (1..20).step_by(2), 50, &[]);
    net.stop(0);
    net.start(0);
    net.nodes[0].filter = Some(Box::new(|frame| !matches!(frame, Frame::Poll(_))));
    net.run(2000);
    assert!((21..100).step_by(2).all(|height| is_confirmed(&mut net, 0, height)));
    assert!(!net.is_ready(0));
    net.nodes[0].filter = None;
    chain(&mut net, (101..500).step_by(2), 50, &[]);
    net.run(5000);
    assert!(net.nodes[7].disk.floor > 110);
    assert_eq!(net.nodes[7].disk.gaps, [(20, 20)]);
}

#[test]
fn a_restored_producer_skips_no_delivered_block_in_silence() {
    let mut net = Net::new(7, roster(members(7, 1), TURNS));
    net.start_all();
    chain(&mut net, 1..=3, 500, &[]);
    let backup = net.nodes[0].disk.clone();
    (0..2).for_each(|node| net.nodes[node].side = 1);
    chain(&mut net, 4..=6, 500, &[]);
    assert_eq!(net.undelivered(1, 4..=6), 0);
    net.stop(1);
    (net.nodes[0].disk, net.nodes[0].side) = (backup, 0);
    restart(&mut net, 0..1);
    chain(&mut net, 10..=220, 50, &[]);
    assert_eq!(net.nodes[2].disk.gaps, [(4, 9)]);
}

#[test]
fn a_follower_that_can_prove_no_skip_keeps_up_with_its_pin() {
    for window in [16, 128] {
        let mut net = Net::new(5, roster(members(4, 1), TURNS));
        net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
        net.nodes[1].config.retain_blocks = window;
        (1..4).for_each(|pin| crate::pins::link(&mut net, 4, pin));
        net.start_all();
        for pin in 2..4 {
            net.nodes[pin].config.pins.clear();
            restart(&mut net, pin..pin + 1);
        }
        chain(&mut net, (1..=180).filter(|&height| height != 3), 300, &[]);
        assert_eq!(net.undelivered(4, 170..=180), 0);
        assert!(net.nodes[4].disk.gaps.iter().all(|&gap| gap == (3, 3)), "beside {window}");
    }
}

/// Open: see `journal/bugs/b17-skip-across-a-restart-is-a-gap.md`.
#[test]
#[should_panic = "a skip is a gap"]
fn a_skip_across_a_restart_or_a_cut_of_its_producer_is_no_gap() {
    for is_restarted in [false, true] {
        let mut net = Net::new(4, roster(members(4, 1), TURNS));
        net.start_all();
        chain(&mut net, 1..=10, 50, &[]);
        net.nodes[0].side = 1;
        net.run(8000);
        net.nodes[0].side = 0;
        restart(&mut net, 0..usize::from(is_restarted));
        chain(&mut net, 20..=220, 50, &[]);
        assert!(net.nodes.iter().all(|node| node.disk.floor > 20));
        assert!(net.nodes.iter().all(|node| node.disk.gaps.is_empty()), "a skip is a gap");
    }
}

#[test]
fn a_node_proves_a_long_window_of_skips_again() {
    let mut net = Net::new(4, roster(members(4, 1), TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 4096);
    net.start_all();
    chain(&mut net, (1..8000).step_by(2), 20, &[]);
    net.stop(3);
    net.nodes[3].disk.skips = Bytes::new();
    net.start(3);
    net.run(30_000);
    assert_eq!([2, 4000, 7998].map(|height| net.request(3, height)), ["404"; 3]);
}

#[test]
fn a_dense_chain_causes_no_survey_and_a_sparse_one_few() {
    let mut net = Net::new(5, roster(members(5, 1), TURNS));
    net.start_all();
    let requests = count_requests(&mut net, 4);
    chain(&mut net, 1..=200, 50, &[]);
    assert_eq!((requests.get(), net.nodes[4].disk.skips.len()), (0, 0));
    chain(&mut net, (1..=320).map(|at| at * 256), 50, &[]);
    net.run(5000);
    let each = requests.replace(0) / 4;
    assert!((1..=32).contains(&each), "{each} requests to each member for 320 blocks");
    net.run(60_000);
    assert_eq!(requests.get(), 0, "all is proven");
}
