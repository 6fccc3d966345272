//! Relays and followers, which no host tells where the chain is.

use rhizome_mesh::{Height, Positions};

use crate::net::{Net, TURNS, members, pin, roster};
use crate::{chain, range};

/// Nobody is hostile, and nothing fails.
#[test]
fn a_follower_without_a_position_keeps_up_with_a_fast_chain() {
    let mut net = Net::new(7, roster(members(6, 3), TURNS));
    net.nodes[6].config.pins = vec![pin(4), pin(5)];
    (4..6).for_each(|member| net.nodes[member].config.pins = vec![pin(6)]);
    net.start_all();
    net.tell(0..6, 0);
    chain(&mut net, 1..=2000, 40, &range(0..6));
    net.run(60_000);
    assert_eq!(net.undelivered(5, 1..=2000), 0);
    assert_eq!(net.undelivered(6, 1..=2000), 0, "gaps: {:?}", net.nodes[6].disk.gaps);
}

#[test]
fn one_hostile_pin_of_two_cannot_stop_a_follower() {
    let mut net = Net::new(7, roster(members(6, 3), TURNS));
    net.nodes[6].config.pins = vec![pin(4), pin(5)];
    (4..6).for_each(|member| net.nodes[member].config.pins = vec![pin(6)]);
    net.start_all();
    // All that node 5 does is to say that its position is 0, for ever.
    net.tell(0..6, 0);
    chain(&mut net, 1..=200, 2000, &range(0..5));
    let state = (net.undelivered(6, 1..=200), net.is_ready(6), net.get(6, 190));
    assert_eq!(state, (0, true, "200"), "gaps: {:?}", net.nodes[6].disk.gaps);
}

/// Most nodes are plain relays, and one producer is hostile. It needs no accomplice.
#[test]
fn a_hostile_producer_cannot_erase_the_relays_that_have_no_position() {
    let mut net = Net::new(12, roster(members(12, 4), TURNS));
    net.start_all();
    net.tell(0..4, 0);
    chain(&mut net, 1..=20, 2000, &range(0..4));
    for turn in 0..170 {
        let dud = net.dud(3, (1 << 40) + 4 * turn, 0);
        net.show(3, 4, &dud);
        net.run(2);
    }
    net.run(10_000);
    let kept: Vec<_> = net.nodes.iter().map(|node| node.disk.blocks.len()).collect();
    let floors: Vec<_> = net.nodes.iter().map(|node| node.disk.floor).collect();
    assert_eq!(kept, [20; 12], "floors: {floors:?}");
}

#[test]
fn a_third_of_the_producers_lead_no_relay_astray_and_do_not_stop_its_pruning() {
    let mut net = Net::new(12, roster(members(12, 6), TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    net.loss = 0.2;
    net.start_all();
    net.tell(0..4, 0);
    let honest: Vec<_> = (1..=90).filter(|&height| net.owner(height) < 4).collect();
    for (&height, step) in honest.iter().zip(0..) {
        let far = (1 << 40) + 60 * step;
        net.tell(4..6, far);
        for turn in (far - 60..far).filter(|turn| (turn - 1) % 6 == 4) {
            net.show(4, 11, &net.dud(4, turn, 0));
        }
        chain(&mut net, [height], 500, &range(0..4));
    }
    net.run(5000);
    assert_eq!(net.undelivered(11, honest.iter().copied()), 0);
    assert!(net.nodes[11].disk.blocks.keys().eq(&honest[honest.len() - 16..]));
}

/// Open: see `journal/bugs/b4-keepers-lead-nodes-astray.md`.
#[test]
#[should_panic(expected = "the confirmed block is pruned")]
fn two_producers_of_five_cannot_erase_a_relay_either() {
    let mut net = Net::new(12, roster(members(12, 5), TURNS));
    net.start_all();
    net.tell(0..5, 0);
    chain(&mut net, 1..=20, 200, &range(0..5));
    assert!(net.confirm(net.owner(20), 20).is_safe());
    let far =
        Vec::from_iter((1 << 40..).filter(|&height| matches!(net.owner(height), 3 | 4)).take(200));
    for height in far {
        net.tell(3..5, height);
        net.run(200);
        net.show(4, 11, &net.dud(net.owner(height), height, 0));
    }
    net.run(10_000);
    assert_eq!(net.get(11, 20), "200", "the confirmed block is pruned");
}

/// The keepers are drawn by lot, and over half of them must speak.
#[test]
fn relays_follow_a_crowd_of_producers_of_which_a_third_is_silent() {
    let mut net = Net::new(160, roster(members(160, 150), TURNS));
    net.loss = 0.3;
    net.start_all();
    for height in 1..=8 {
        net.tell(0..100, 2 * height);
        net.run(1000);
    }
    net.run(7000);
    for relay in 150..160 {
        assert_eq!(net.mesh(relay).status().position, Some(Height(16)));
    }
}

#[test]
fn producers_that_are_trusted_need_no_position_and_a_new_node_takes_every_block() {
    let mut net = Net::new(6, roster(members(6, 4), TURNS).with_positions(Positions::Trusted));
    net.start_all();
    chain(&mut net, 1..=130, 20, &[]);
    net.wipe(5);
    net.start(5);
    chain(&mut net, 131..=330, 30, &[]);
    net.run(500);
    assert_eq!(net.undelivered(5, 67..=330), 0);
}

/// Producers 0 to 2 have 97 % of the stake, and 3 to 6 the rest.
const UNEVEN: [u64; 7] = [130, 129, 129, 3, 3, 3, 3];

/// Seven producers, and node 7, which has no host.
fn with_stakes(stakes: [u64; 7]) -> Net {
    let mut all = members(8, 7);
    for (member, stake) in all.iter_mut().zip(stakes) {
        member.stake = stake;
    }
    let mut net = Net::new(8, roster(all, TURNS));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 16);
    net.start_all();
    net
}

/// Node 7's floor and its number of blocks, after producers 3 to 6 have named and signed far heights.
fn after_four_have_leapt(stakes: [u64; 7]) -> (u64, usize) {
    let mut net = with_stakes(stakes);
    net.tell(0..7, 0);
    chain(&mut net, 1..=3, 500, &range(0..3));
    for far in (0..10).map(|step| (1 << 40) + 60 * step) {
        net.tell(3..7, far);
        for turn in far - 60..far {
            let owner = net.owner(turn);
            if owner >= 3 && net.neighbours(7).contains(&owner) {
                net.show(owner, 7, &net.dud(owner, turn, 0));
            }
        }
        net.run(1000);
    }
    net.run(5000);
    let disk = &net.nodes[7].disk;
    (disk.floor, disk.blocks.len())
}

#[test]
fn four_of_seven_producers_with_three_percent_of_the_stake_lead_nobody() {
    assert!(after_four_have_leapt([1; 7]).0 > 3, "the control: equals erase the node");
    assert_eq!(after_four_have_leapt(UNEVEN), (0, 3));
}

#[test]
fn three_with_the_rest_lead_a_node_and_so_do_two_of_them() {
    for hosts in [3, 2] {
        let mut net = with_stakes(UNEVEN);
        net.tell(0..hosts, 0);
        let heights: Vec<_> = (1..=140).filter(|&height| net.owner(height) < hosts).collect();
        chain(&mut net, heights.iter().copied(), 500, &range(0..hosts));
        net.run(5000);
        assert_eq!(net.undelivered(7, heights), 0, "with {hosts} hosts");
        assert!(net.nodes[7].disk.floor > 0, "it prunes nothing");
    }
}

#[test]
fn a_follower_gets_ready_although_its_pin_keeps_fewer_blocks() {
    assert_a_late_follower_gets_ready(|net| net.nodes[3].config.retain_blocks = 16, |_| {});
}

#[test]
fn a_follower_gets_ready_although_its_only_pin_has_cancelled_a_confirmed_block() {
    let cancel = |net: &mut Net| {
        let (now, name) = (net.now, net.dud(0, 30, 0).name());
        net.mesh(3).cancel(now, name);
    };
    assert_a_late_follower_gets_ready(|_| {}, cancel);
}

/// The follower pins node 3, and starts after 60 blocks.
fn assert_a_late_follower_gets_ready(configure: fn(&mut Net), once_running: fn(&mut Net)) {
    let mut net = Net::new(8, roster(members(7, 1), TURNS));
    (net.nodes[3].config.pins, net.nodes[7].config.pins) = (vec![pin(7)], vec![pin(3)]);
    configure(&mut net);
    (0..7).for_each(|node| net.start(node));
    net.run(15_000);
    once_running(&mut net);
    crate::custody::confirm_all(&mut net, 1..=60);
    net.run(10_000);
    net.start(7);
    let is_ready = net.run_until(60_000, |net| net.is_ready(7));
    assert!(net.is_ready(3) && net.get(7, 60) == "200");
    assert!(is_ready, "the follower stays unready");
    assert_eq!(net.undelivered(7, 1..=60), 0);
}
