//! Old blocks that one node holds, two hops or more from those who ask by hash.

use std::time::Duration;

use rhizome_mesh::{BlockHash, BlockName, Height, MemberAddress, NoBlock, Schedule};

use crate::chain;
use crate::net::{Net, members, pin, roster};

const HOLDER: usize = 4;
const FOLLOWER: usize = 5;

/// Four public members. The holder pins node 1, and is a hidden member or a follower. The other follower pins node 2.
fn with_a_holder(is_member: bool) -> Net {
    let mut all = members(5, 1);
    all[HOLDER].address = MemberAddress::default();
    all.truncate(HOLDER + usize::from(is_member));
    let mut net = Net::new(6, roster(all, Schedule::Any));
    for (one, other) in [(HOLDER, 1), (FOLLOWER, 2)] {
        net.nodes[one].config.pins.push(pin(other));
        net.nodes[other].config.pins.push(pin(one));
    }
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 8);
    net.nodes[HOLDER].has_archive = true;
    net.start_all();
    chain(&mut net, 1..=32, 700, &[]);
    net.run(6000);
    net
}

/// What a node answers for the blocks at these heights, if `meanwhile` follows at once.
fn answers(
    net: &mut Net,
    node: usize,
    heights: std::ops::RangeInclusive<usize>,
    meanwhile: impl FnOnce(&mut Net),
) -> Vec<Result<(), NoBlock>> {
    for height in heights.clone() {
        let (now, name) = (net.now, net.signed[height - 1].name());
        net.mesh(node).fetch(now, name);
    }
    meanwhile(net);
    assert!(net.run_until(5100, |net| net.nodes[node].fetched.len() == heights.clone().count()));
    net.nodes[node].fetched.drain(..).map(|(_, answer)| answer).collect()
}

#[test]
fn a_holder_that_is_out_for_both_floods_is_not_denied() {
    for out_ms in [2000, 3000, 4000, 4900] {
        let answers = answers(&mut with_a_holder(true), 3, 1..=16, |net| {
            net.nodes[HOLDER].side = 1;
            net.run(out_ms);
            net.nodes[HOLDER].side = 0;
        });
        assert!(!answers.contains(&Err(NoBlock::NotFound)), "out for {out_ms} ms");
    }
}

#[test]
fn a_holder_that_has_gone_is_not_waited_for() {
    let mut net = with_a_holder(true);
    net.stop(HOLDER);
    net.run(10_000);
    assert_eq!(answers(&mut net, 3, 1..=1, |_| {}), [Err(NoBlock::NotFound)]);
}

#[test]
fn a_holder_whose_store_is_slow_is_not_denied() {
    for asker in [3, FOLLOWER, HOLDER] {
        let mut net = with_a_holder(true);
        net.nodes[HOLDER].sync_ms = 6000;
        assert_eq!(answers(&mut net, asker, 1..=1, |_| {}), [Err(NoBlock::Unknown)]);
    }
}

/// The holder's own calls keep its search alive, so the later query causes no new lookup.
#[test]
fn an_archive_that_has_timed_out_is_not_denied_to_a_later_asker() {
    for asker in [1, 3, FOLLOWER] {
        let mut net = with_a_holder(true);
        let name = net.signed[0].name();
        net.nodes[HOLDER].sync_ms = 20_000;
        for ms in [1700, 300] {
            let now = net.now;
            net.mesh(HOLDER).fetch(now, name);
            net.run(ms);
        }
        let now = net.now;
        net.mesh(HOLDER).handle_unanswered(now, name);
        net.run(700);
        assert_eq!(answers(&mut net, asker, 1..=1, |_| {}), [Err(NoBlock::Unknown)], "at {asker}");
    }
}

#[test]
fn an_archive_that_has_returned_is_asked_again_although_its_node_still_seeks_the_block() {
    for asker in [1, 3, FOLLOWER] {
        let mut net = with_a_holder(true);
        let (now, name) = (net.now, net.signed[0].name());
        let archive = std::mem::take(&mut net.nodes[HOLDER].disk.archive);
        net.mesh(HOLDER).fetch(now, name);
        net.run(700);
        net.nodes[HOLDER].disk.archive = archive;
        assert_eq!(answers(&mut net, asker, 1..=1, |_| {}), [Ok(())], "at {asker}");
    }
}

/// Node 1 returns with an empty disk and a long window, so it has pruned nothing.
fn with_a_new_disk_at_the_holders_pin(is_member: bool) -> Net {
    let mut net = with_a_holder(is_member);
    net.wipe(1);
    net.nodes[1].config.retain_blocks = 128;
    net.start(1);
    net.run(15_000);
    net
}

#[test]
fn a_pin_with_a_new_disk_relays_its_followers_block_and_does_not_deliver_it() {
    let mut net = with_a_new_disk_at_the_holders_pin(false);
    for (height, asker) in [(1, 3), (2, FOLLOWER)] {
        assert_eq!(answers(&mut net, asker, height..=height, |_| {}), [Ok(())]);
    }
    net.run(5000);
    assert_eq!(net.undelivered(1, [1, 2]), 2);
    assert!([1, 2].iter().all(|&height| net.mesh(1).header(Height(height)).is_none()));
}

#[test]
fn a_pin_with_a_new_disk_says_that_the_holder_is_out() {
    let answers = answers(&mut with_a_new_disk_at_the_holders_pin(true), 3, 1..=1, |net| {
        net.nodes[HOLDER].side = 1;
        net.run(4900);
        net.nodes[HOLDER].side = 0;
    });
    assert_ne!(answers, [Err(NoBlock::NotFound)]);
}

#[test]
fn a_block_that_only_a_follower_holds_comes_to_every_node_within_3_s() {
    let mut net = with_a_holder(false);
    for (height, asker) in [(1, 1), (2, 3), (3, FOLLOWER)] {
        let began = net.now;
        assert_eq!(answers(&mut net, asker, height..=height, |_| {}), [Ok(())]);
        assert!(net.now - began < Duration::from_secs(3));
    }
}

/// Node 2 asks for a block at noon, and then finds that it is an hour earlier.
fn after_a_step_of_the_clock(is_restarted: bool) -> Net {
    let mut net = with_a_holder(true);
    let set_clock = |net: &mut Net, hour: u64| {
        let now = net.now;
        net.mesh(2).handle_clock(now, Duration::from_secs(hour * 3600));
    };
    set_clock(&mut net, 12);
    assert_eq!(answers(&mut net, 2, 1..=1, |_| {}), [Ok(())]);
    if is_restarted {
        net.start(2);
    }
    set_clock(&mut net, 11);
    net.run(15_000);
    net
}

#[test]
fn a_clock_that_is_set_back_hides_no_block() {
    let mut net = after_a_step_of_the_clock(false);
    assert_eq!(answers(&mut net, FOLLOWER, 2..=2, |_| {}), [Ok(())]);
    assert_eq!(answers(&mut net, 2, 3..=3, |_| {}), [Ok(())]);
}

#[test]
fn nor_does_a_restart_with_an_earlier_clock() {
    for asker in [FOLLOWER, 2] {
        let mut net = after_a_step_of_the_clock(true);
        let began = net.now;
        assert_eq!(answers(&mut net, asker, 2..=2, |_| {}), [Ok(())]);
        assert!(net.now - began < Duration::from_secs(3));
    }
}

#[test]
fn thousands_of_calls_are_refused_at_once_and_hide_no_block_of_their_node() {
    let mut net = with_a_holder(true);
    let (now, name) = (net.now, net.signed[0].name());
    for call in 0..5000_u32 {
        net.mesh(HOLDER).fetch(now, BlockName { hash: BlockHash::of(&call.to_le_bytes()), ..name });
    }
    net.run(1);
    let refused = net.nodes[HOLDER].fetched.len();
    assert_eq!(answers(&mut net, 3, 1..=1, |_| {}), [Ok(())]);
    assert_eq!(refused, 5000 - 1024);
}
