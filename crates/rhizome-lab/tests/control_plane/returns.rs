//! What a witness owes after a start: the blocks that others may have confirmed, and no producer's strays.

use std::sync::Arc;
use std::time::Duration;

use rhizome_mesh::{Admission, Header, Positions, Schedule};

use crate::custody::{confirm_all, judge, name};
use crate::epochs::{cut_off, put, running, staked};
use crate::net::{Net, bytes, members, roster};

fn assert_nobody_inherits(net: &Net) {
    assert!(net.nodes.iter().all(|node| node.disk.inherited.is_empty()));
}

/// Only its producer takes the block at height 2.
fn put_off_height_2(net: &mut Net) {
    let verdict =
        |header: &Header| if header.height.0 == 2 { Admission::Later } else { Admission::Relay };
    let meshes = net.nodes.iter_mut().skip(1).filter_map(|node| node.mesh.as_mut());
    meshes.for_each(|mesh| mesh.set_judge(Arc::new(verdict)));
}

fn with_a_stray(mut net: Net) -> Net {
    put_off_height_2(&mut net);
    confirm_all(&mut net, [1]);
    assert!(put(&mut net, 0, 2).is_err());
    net
}

#[test]
fn a_restart_spreads_no_block_that_only_its_producer_has() {
    for (stake, down) in [(100, 3..4), (101, 3..4), (200, 0..0)] {
        let mut all = members(4, 1);
        all.iter_mut().for_each(|member| member.stake = 100);
        all[0].stake = stake;
        let mut net = with_a_stray(running(4, roster(all, Schedule::Any)));
        down.for_each(|node| net.stop(node));
        net.start(2);
        put_off_height_2(&mut net);
        net.run(5000);
        confirm_all(&mut net, [3]);
        assert_nobody_inherits(&net);
    }
}

#[test]
fn nor_does_a_handover_whose_last_source_is_slow() {
    let mut net = with_a_stray(running(5, staked(5, 0..4)));
    net.nodes[3].is_paused = true;
    net.reload(&staked(5, 0..5));
    assert!(net.run_until(30_000, |net| net.nodes[2].mesh.as_ref().unwrap().post().number == 1));
    net.run(500);
    net.nodes[3].is_paused = false;
    net.run(10_000);
    confirm_all(&mut net, [3]);
    assert_nobody_inherits(&net);
}

#[test]
fn a_block_beyond_the_horizon_keeps_no_witness_out_of_office() {
    let stakes = |nodes| staked(5, nodes).with_positions(Positions::Given);
    for is_handover in [false, true] {
        let mut net = running(5, stakes(0..4));
        net.tell(0..5, 0);
        assert_eq!(net.publish(0, 5000, bytes(5000, 1000, 0)), Ok(()));
        net.run(1000);
        net.start(0);
        net.run(5000);
        net.stop(3);
        if is_handover {
            net.reload(&stakes(0..5))
        } else {
            net.start(2)
        }
        net.tell([0, 2], 0);
        net.run(if is_handover { 55_000 } else { 5000 });
        assert_eq!(put(&mut net, 1, 1), Ok(()), "in a handover: {is_handover}");
    }
}

#[test]
fn nor_does_it_keep_one_unready_if_its_producer_has_a_third_of_the_stake() {
    let mut all = members(4, 2);
    all.iter_mut().zip([34, 22, 22, 22]).for_each(|(member, stake)| member.stake = stake);
    let mut net = running(4, roster(all, Schedule::Any).with_positions(Positions::Given));
    net.tell(0..4, 0);
    assert_eq!(net.publish(0, 5000, bytes(5000, 1000, 0)), Ok(()));
    net.run(1000);
    net.start(0);
    net.run(5000);
    net.stop(3);
    net.start(2);
    net.tell([0, 2], 0);
    net.run(10_000);
    net.start(3);
    net.tell([3], 0);
    assert!(net.run_until(60_000, |net| net.is_ready(2)), "an early block keeps it unready");
}

#[test]
fn a_restored_witness_that_delivers_the_loser_does_not_vouch_for_it() {
    restore_two_in_turn(700);
}

#[test]
fn nor_does_one_that_is_cut_off_from_the_winners_producer_for_longer() {
    restore_two_in_turn(15_000);
}

fn restore_two_in_turn(cut_ms: u64) {
    let all = roster(members(4, 2), Schedule::Any).with_positions(Positions::Trusted);
    let mut net = running(4, all);
    let backups = [2, 3, 2, 3].map(|node| (node, net.nodes[node].disk.clone()));
    cut_off(&mut net, [1]);
    confirm_all(&mut net, [1]);
    assert!(put(&mut net, 1, 1).is_err());
    let loser = name(&net, 1, 1);
    for (node, backup) in backups {
        cut_off(&mut net, [1, node]);
        net.nodes[node].disk = backup;
        net.start(node);
        net.run(10_000);
        assert!(net.mesh(node).holds(loser));
        // The winner's producer is the last to answer.
        cut_off(&mut net, [0]);
        net.start(node);
        net.run_until(cut_ms, |net| {
            net.nodes[node].mesh.as_ref().expect("it runs").post().is_in_office()
        });
        cut_off(&mut net, []);
        net.run(20_000);
        assert!(
            net.nodes[node].disk.inherited.contains_key(&name(&net, 0, 1)),
            "in office without the winner"
        );
        assert!(net.mesh(node).post().is_in_office());
    }
    assert!(!net.confirm(1, 1).is_safe());
}

#[test]
fn one_of_three_with_an_old_disk_confirms_no_rival_while_the_holder_is_away() {
    for (witnesses, restored) in [(0..3, 2), (0..3, 1), (1..4, 2), (2..5, 3)] {
        let mut net = running(7, staked(7, witnesses.clone()));
        let backup = net.nodes[restored].disk.clone();
        let holder = if witnesses.contains(&0) { 0 } else { witnesses.end - 1 };
        cut_off(&mut net, [0, holder, restored, 6]);
        net.run(10_000);
        assert_eq!(put(&mut net, 0, 1), Ok(()));
        cut_off(&mut net, [0, holder, 6]);
        net.nodes[restored].disk = backup;
        net.start(restored);
        net.run(20_000);
        assert!(put(&mut net, 1, 1).is_err(), "two 201s among {witnesses:?}");
        cut_off(&mut net, []);
        net.run(20_000);
        let rival = net.signed.iter().any(|header| header.name() == name(&net, 1, 1));
        assert!(!rival || !net.confirm(1, 1).is_safe(), "two 201s among {witnesses:?}");
        assert_eq!(put(&mut net, 0, 2), Ok(()));
    }
}

#[test]
fn a_handover_confirms_no_loser_that_a_restarted_witness_has_inherited() {
    for (before, after) in [([1, 1, 1, 0], [1, 0, 1, 1]), ([40, 30, 20, 10], [10, 0, 45, 45])] {
        let with_stakes = |stakes: [u64; 4]| {
            let mut all = members(6, 2);
            let stakes = [0, 0].into_iter().chain(stakes);
            all.iter_mut().zip(stakes).for_each(|(member, stake)| member.stake = stake);
            roster(all, Schedule::Any).with_positions(Positions::Trusted)
        };
        let mut net = running(6, with_stakes(before));
        cut_off(&mut net, [1, 4, 5]);
        confirm_all(&mut net, [1]);
        assert!(put(&mut net, 1, 1).is_err());
        net.stop(3);
        cut_off(&mut net, []);
        net.start(2);
        net.run(20_000);
        net.reload(&with_stakes(after));
        net.run(20_000);
        assert_eq!(net.mesh(4).post().number, 1);
        assert!(!net.confirm(1, 1).is_safe(), "two 201s with {before:?}");
        confirm_all(&mut net, [2]);
    }
}

/// Whether `rhizome status` would find no fault with the node's office.
pub fn is_healthy(net: &Net, node: usize) -> bool {
    let status = net.nodes[node].mesh.as_ref().and_then(|mesh| mesh.epoch_status());
    status.is_some_and(|status| {
        status.is_in_office && status.blocks_to_copy == 0 && !status.is_changing
    })
}

#[test]
fn witnesses_with_short_windows_do_not_show_that_an_old_block_was_unconfirmed() {
    for is_empty in [true, false] {
        let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
        net.nodes[2..].iter_mut().for_each(|node| node.config.retain_blocks = 1000);
        net.start_all();
        let backup = net.nodes[3].disk.clone();
        confirm_all(&mut net, 1..=500);
        net.run(10_000);
        net.nodes[3].disk = if is_empty { Default::default() } else { backup };
        net.start(3);
        assert!(net.run_until(60_000, |net| is_healthy(net, 3)));
        let lacked = (1..=500).filter(|&height| !net.nodes[3].disk.has_file(name(&net, 0, height)));
        assert_eq!(lacked.count(), 0, "from an empty disk: {is_empty}");
    }
}

#[test]
fn a_founder_with_a_backup_from_before_the_others_joined_copies_from_them() {
    let with_stakes = |others| {
        let mut all = members(4, 1);
        all[..3].iter_mut().for_each(|member| member.stake = others);
        roster(all, Schedule::Any)
    };
    let mut net = running(4, with_stakes(0));
    let backup = net.nodes[3].disk.clone();
    net.reload(&with_stakes(1));
    net.run(10_000);
    confirm_all(&mut net, 1..=100);
    for cut_ms in [0, 3000] {
        net.nodes[3].disk = backup.clone();
        net.start(3);
        cut_off(&mut net, [3]);
        net.run(cut_ms);
        cut_off(&mut net, []);
        assert!(net.run_until(60_000, |net| is_healthy(net, 3)));
        let lacked = (1..=100).filter(|&height| !net.nodes[3].disk.has_file(name(&net, 0, height)));
        assert_eq!(lacked.count(), 0, "after a cut of {cut_ms} ms");
    }
}

/// After so long, a `PUT` says `unconfirmed`.
const ONE_PUT: Duration = Duration::from_secs(10);

#[test]
fn a_stray_that_a_large_witness_has_inherited_shuts_out_no_other_block() {
    assert!(restart_beside_a_stray(&[2]) < ONE_PUT);
}

#[test]
fn nor_does_one_that_a_second_witness_has_inherited_from_it() {
    assert!(restart_beside_a_stray(&[2, 1]) < ONE_PUT + Duration::from_secs(2));
}

/// Open: see `journal/bugs/kd6-second-heir-keeps-a-stray.md`.
#[test]
#[should_panic = "it is unconfirmed with all witnesses up"]
fn nor_does_that_one_cost_the_other_block_its_first_put() {
    assert!(restart_beside_a_stray(&[2, 1]) < ONE_PUT, "it is unconfirmed with all witnesses up");
}

#[test]
fn nor_does_it_after_the_first_heir_has_restarted_again() {
    restart_beside_a_stray(&[2, 1, 2]);
}

#[test]
fn a_backup_does_not_refute_a_confirmed_block_by_a_denial_from_before_it() {
    let mut all = members(4, 1);
    all.iter_mut().zip([20, 20, 40, 20]).for_each(|(member, stake)| member.stake = stake);
    let mut net = running(4, roster(all, Schedule::Any));
    (1..4).for_each(|node| judge(&mut net, node, Admission::Later));
    assert!(put(&mut net, 0, 1).is_err());
    cut_off(&mut net, [3]);
    net.start(2);
    judge(&mut net, 2, Admission::Later);
    net.run(10_000);
    let (backup, name) = (net.nodes[2].disk.clone(), name(&net, 0, 1));
    assert!(backup.inherited.contains_key(&name));
    (1..3).for_each(|node| judge(&mut net, node, Admission::Relay));
    assert!(net.confirm(0, 1).is_safe());
    cut_off(&mut net, []);
    net.nodes[2].disk = backup;
    net.start(2);
    judge(&mut net, 2, Admission::Later);
    net.run(40_000);
    assert!(net.mesh(2).has_stored(name), "it has forgotten a confirmed block");
}

/// Gives the time from the absent witness's return until the other block is confirmed.
fn restart_beside_a_stray(nodes: &[usize]) -> Duration {
    let mut all = members(4, 2);
    all.iter_mut().zip([20, 20, 40, 20]).for_each(|(member, stake)| member.stake = stake);
    let mut net = running(4, roster(all, Schedule::Any).with_positions(Positions::Trusted));
    let stray = net.dud(0, 1, 0).hash();
    let refuse = |net: &mut Net, node| {
        let verdict = move |header: &Header| {
            if header.hash == stray { Admission::Ignore } else { Admission::Relay }
        };
        net.mesh(node).set_judge(Arc::new(verdict));
    };
    (1..4).for_each(|node| refuse(&mut net, node));
    assert!(put(&mut net, 0, 1).is_err());
    cut_off(&mut net, [3]);
    for &node in nodes {
        net.start(node);
        refuse(&mut net, node);
        net.run(10_000);
    }
    assert!(!net.nodes[2].disk.inherited.is_empty());
    assert!(put(&mut net, 1, 1).is_err_and(|error| error.starts_with("Unconfirmed")));
    cut_off(&mut net, []);
    let healed_at = net.now;
    let mut answers = (0..6).map(|_| net.confirm(1, 1).result().map_err(|it| format!("{it:?}")));
    let answer =
        answers.find(|it| !it.as_ref().is_err_and(|error| error.starts_with("Unconfirmed")));
    assert_eq!(answer.expect("a final answer"), Ok(()), "the other block is refused");
    let waited = net.now - healed_at;
    assert!(net.confirm(1, 1).is_safe());
    net.start(2);
    assert!(net.confirm(1, 1).is_safe(), "after another start");
    waited
}

#[test]
fn one_of_two_witnesses_confirms_nothing_so_an_emptied_one_denies_no_confirmed_block() {
    lose_one_of_two_witnesses(true, false);
}

#[test]
fn nor_does_a_restored_one() {
    lose_one_of_two_witnesses(false, false);
}

#[test]
fn nor_does_an_emptied_one_after_a_fourth_member_has_joined() {
    lose_one_of_two_witnesses(true, true);
}

#[test]
fn nor_does_a_restored_one_then() {
    lose_one_of_two_witnesses(false, true);
}

fn lose_one_of_two_witnesses(is_empty: bool, has_grown: bool) {
    let mut all = members(4, 1);
    (all[0].stake, all[3].stake) = (0, 0);
    let mut net = running(3, roster(all[..3].to_vec(), Schedule::Any));
    let backup = net.nodes[1].disk.clone();
    net.stop(2);
    net.run(10_000);
    assert_eq!(put(&mut net, 0, 1), Err("Unconfirmed { copies: 1, needed: 2 }".into()));
    assert_eq!(net.get(1, 1), "200", "blocks flow meanwhile");
    net.start(2);
    assert!(net.confirm(0, 1).is_safe());
    net.stop(0);
    if has_grown {
        net.reload(&roster(all, Schedule::Any));
    }
    net.nodes[1].disk = if is_empty { Default::default() } else { backup };
    (1..3).for_each(|node| net.start(node));
    net.run(20_000);
    assert_eq!([1, 2].map(|node| net.request(node, 1)), ["200"; 2], "the block is denied");
    net.start(0);
    assert!(net.run_until(30_000, |net| {
        (0..3).all(|node| net.is_ready(node) && net.get(node, 1) == "200")
    }));
}

#[test]
fn an_emptied_witness_copies_a_long_window_for_as_long_as_blocks_come() {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[2..].iter_mut().for_each(|node| node.config.retain_blocks = 2000);
    net.start_all();
    confirm_all(&mut net, 1..=1200);
    net.wipe(3);
    net.nodes[3].delay_ms = 150;
    net.start(3);
    assert!(net.run_until(300_000, |net| is_healthy(net, 3)));
    let lacked = (1..=1200).filter(|&height| !net.nodes[3].disk.has_file(name(&net, 0, height)));
    assert_eq!(lacked.count(), 0);
}

#[test]
fn a_witness_that_has_put_off_the_winner_neither_refutes_it_nor_vouches_for_the_loser() {
    let all = roster(members(4, 2), Schedule::Any).with_positions(Positions::Trusted);
    let mut net = running(4, all);
    let backups = [2, 3].map(|node| (node, net.nodes[node].disk.clone()));
    cut_off(&mut net, [1]);
    confirm_all(&mut net, [1]);
    assert!(put(&mut net, 1, 1).is_err());
    for (node, backup) in backups {
        cut_off(&mut net, [1, node]);
        net.nodes[node].disk = backup;
        net.start(node);
        net.run(10_000);
        cut_off(&mut net, []);
        net.run(20_000);
        net.stop(0);
    }
    net.start(2);
    net.run(30_000);
    assert!(!net.confirm(1, 1).is_safe());
}

#[test]
fn witnesses_that_are_restored_with_their_hosts_vouch_for_nothing_that_the_others_have_pruned() {
    let mut net = Net::new(6, staked(6, 2..6));
    net.nodes[2..].iter_mut().for_each(|node| node.config.retain_blocks = 32);
    net.start_all();
    let confirm = |net: &mut Net, heights: std::ops::RangeInclusive<u64>| {
        for height in heights {
            net.tell(0..6, height);
            confirm_all(net, [height]);
        }
        net.run(3000);
    };
    confirm(&mut net, 1..=10);
    let backups = [2, 3].map(|node| (node, net.nodes[node].disk.clone()));
    [1, 5].into_iter().for_each(|node| net.stop(node));
    confirm(&mut net, 11..=200);
    net.run(15_000);
    for (node, disk) in [(5, net.nodes[5].disk.clone())].into_iter().chain(backups) {
        net.nodes[node].disk = disk;
        net.start(node);
        net.tell([node], 10);
        assert!(net.run_until(60_000, |net| is_healthy(net, node)));
    }
    net.start(1);
    net.tell([1], 10);
    net.run(10_000);
    assert_eq!(put(&mut net, 1, 11).unwrap_err(), "TooOld");
    assert!((2..6).all(|node| net.request(node, 100) != "404"));
    net.tell(0..6, 201);
    confirm_all(&mut net, [201]);
}

#[test]
fn witnesses_that_are_restored_in_turn_free_no_disowned_height() {
    let with_terms = |handed_over: bool| {
        let mut all = members(6, 2);
        all[..2].iter_mut().for_each(|member| member.stake = 0);
        if handed_over {
            (all[0].last_height, all[1].first_height) = (Some(10), Some(11));
        } else {
            all.remove(1);
        }
        roster(all, Schedule::Any)
    };
    let mut net = Net::new(6, with_terms(false));
    [0, 2, 3, 4, 5].into_iter().for_each(|node| net.start(node));
    net.run(15_000);
    confirm_all(&mut net, 1..=10);
    net.run(1000);
    let backups = [2, 3, 4].map(|node| (node, net.nodes[node].disk.clone()));
    confirm_all(&mut net, 11..=15);
    net.run(1000);
    net.reload(&with_terms(true));
    for (node, disk) in backups {
        net.nodes[node].disk = disk;
        net.start(node);
        assert!(net.run_until(60_000, |net| is_healthy(net, node)));
    }
    net.start(1);
    net.run(15_000);
    assert_eq!(put(&mut net, 1, 11).unwrap_err(), "TooOld");
    assert_eq!(put(&mut net, 1, 16), Ok(()));
}

#[test]
fn a_short_window_does_not_have_returning_witnesses_close_a_sole_producers_blocks() {
    return_beside_a_short_window(Admission::Relay);
}

#[test]
fn nor_does_it_if_their_judges_come_up_late() {
    return_beside_a_short_window(Admission::Later);
}

fn return_beside_a_short_window(first_verdict: Admission) {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes[3].config.retain_blocks = 32;
    net.start_all();
    confirm_all(&mut net, 1..=5);
    (1..3).for_each(|node| net.stop(node));
    net.run(5000);
    for height in 6..=85 {
        assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
        net.run(200);
    }
    net.run(15_000);
    for node in 1..3 {
        net.start(node);
        for verdict in [first_verdict, Admission::Relay] {
            judge(&mut net, node, verdict);
            net.run(4000);
        }
    }
    assert!([6, 30, 85].into_iter().all(|height| net.confirm(0, height).is_safe()));
}

/// Node 4 has the long window. Node 5 has only missed the blocks, and a leap holds its watermark back.
#[test]
fn a_restored_witness_denies_no_block_that_only_a_longer_window_still_has() {
    let mut net = Net::new(6, staked(6, 2..6));
    [2, 3, 5].into_iter().for_each(|node| net.nodes[node].config.retain_blocks = 32);
    net.start_all();
    confirm_all(&mut net, 1..=10);
    net.run(1000);
    let backups = [2, 3].map(|node| (node, net.nodes[node].disk.clone()));
    net.stop(1);
    cut_off(&mut net, [5]);
    confirm_all(&mut net, (11..=300).chain(5001..=5005));
    net.run(15_000);
    cut_off(&mut net, []);
    net.run(15_000);
    for (node, disk) in backups {
        net.nodes[node].disk = disk;
        net.start(node);
        assert!(net.run_until(60_000, |net| is_healthy(net, node)));
        net.run(5000);
    }
    net.stop(4);
    net.run(8000);
    for height in (173..=300).step_by(6) {
        assert!([2, 3].iter().all(|&node| net.request(node, height) != "404"), "at {height}");
    }
}

#[test]
fn long_windows_that_are_restored_after_short_ones_during_a_probation_lose_nothing() {
    let mut all = members(5, 1);
    all[0].stake = 0;
    let mut net = Net::new(5, roster(all, Schedule::Any));
    for (node, kept) in [32, 32, 32, 600, 600].into_iter().enumerate() {
        net.nodes[node].config.retain_blocks = kept;
    }
    net.start_all();
    confirm_all(&mut net, 1..=10);
    net.run(1000);
    let backups = [1, 2, 3, 4].map(|node| (node, net.nodes[node].disk.clone()));
    for height in (11..=900).chain(5001..=5005) {
        while put(&mut net, 0, height).is_err_and(|error| error == "Busy") {
            net.run(20);
        }
    }
    net.run(15_000);
    let held = net.nodes[4].disk.blocks.values().map(|block| block.name());
    let names = Vec::from_iter(held.filter(|name| name.height.0 >= 310));
    assert_eq!(names.len(), 596);
    for (node, disk) in backups {
        net.nodes[node].disk = disk;
        net.start(node);
        assert!(net.run_until(90_000, |net| net.is_ready(node) && is_healthy(net, node)));
        let lacked = names.iter().filter(|&&name| !net.nodes[node].disk.has_file(name)).count();
        assert!(node < 3 || lacked == 0, "node {node} lacks {lacked} blocks");
    }
}

#[test]
fn short_windows_that_are_replaced_in_turn_keep_all_that_a_probation_keeps() {
    for (is_empty, verdict) in
        [(false, Admission::Relay), (true, Admission::Relay), (false, Admission::Later)]
    {
        let mut all = members(5, 1);
        all[0].stake = 0;
        let mut net = Net::new(5, roster(all, Schedule::Any));
        net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 32);
        net.start_all();
        confirm_all(&mut net, 1..=10);
        net.run(1000);
        let backups = [1, 2, 3, 4].map(|node| (node, net.nodes[node].disk.clone()));
        confirm_all(&mut net, (11..=100).chain(5001..=5230));
        net.run(15_000);
        let names = Vec::from_iter((69..=100).chain(5001..=5230).map(|at| name(&net, 0, at)));
        for (node, backup) in backups {
            net.nodes[node].disk = if is_empty { Default::default() } else { backup };
            net.start(node);
            judge(&mut net, node, verdict);
            assert!(net.run_until(90_000, |net| is_healthy(net, node)));
            judge(&mut net, node, Admission::Relay);
            let lacked = names.iter().filter(|&&name| !net.nodes[node].disk.has_file(name));
            assert_eq!(lacked.count(), 0, "at node {node}, empty: {is_empty}, {verdict:?}");
        }
    }
}
