//! Only its own host's cancel or refusal lets a node be ready without a confirmed block.

use rhizome_mesh::{Admission, NotReady, Positions, Schedule};

use crate::custody::{confirm_all, judge, name};
use crate::epochs::{cut_off, running, staked};
use crate::net::{Net, bytes, members, roster};

fn four() -> Net {
    running(4, roster(members(4, 1), Schedule::Any))
}

fn is_ready_without(net: &Net, node: usize, last: u64) -> bool {
    net.is_ready(node) && net.undelivered(node, 1..=last) > 0
}

#[test]
fn a_node_whose_judge_is_silent_is_not_ready_and_says_why() {
    let mut net = four();
    judge(&mut net, 3, Admission::Later);
    confirm_all(&mut net, 1..=20);
    net.run(6000);
    let now = net.now;
    assert_eq!(net.mesh(3).readiness(now), Err(NotReady::Verdicts { waiting: 20 }));
    judge(&mut net, 3, Admission::Ignore);
    assert!(net.run_until(10_000, |net| net.is_ready(3)));
}

#[test]
fn witnesses_whose_reads_fail_make_no_node_ready_without_their_blocks() {
    let mut net = four();
    net.stop(3);
    confirm_all(&mut net, 1..=5);
    net.stop(0);
    net.run(10_000);
    let files = [1, 2].map(|node| std::mem::take(&mut net.nodes[node].disk.blocks));
    for (node, height) in (1..3).flat_map(|node| (1..=5).map(move |height| (node, height))) {
        let (now, block) = (net.now, name(&net, 0, height));
        net.mesh(node).handle_loaded(now, block, None);
    }
    net.start(3);
    assert!(!net.run_until(20_000, |net| is_ready_without(net, 3, 5)));
    [net.nodes[1].disk.blocks, net.nodes[2].disk.blocks] = files;
    net.start(0);
    assert!(net.run_until(60_000, |net| net.is_ready(3)) && !is_ready_without(&net, 3, 5));
}

#[test]
fn nor_do_witnesses_whose_horizon_has_fallen() {
    let mut net = four();
    confirm_all(&mut net, 1..=10);
    net.stop(3);
    confirm_all(&mut net, 11..=60);
    net.reload(&roster(members(4, 1), Schedule::Any).with_positions(Positions::Given));
    net.start(3);
    assert!(!net.run_until(20_000, |net| is_ready_without(net, 3, 60)));
    net.tell(0..4, 60);
    assert!(net.run_until(20_000, |net| net.is_ready(3)) && !is_ready_without(&net, 3, 60));
}

/// Of two producers, both must name a height for it to be entered at a node whose host has leapt over it.
#[test]
fn old_blocks_at_heights_that_the_position_passed_over_keep_no_confirmed_one_out() {
    let mut net = Net::new(5, staked(5, 0..5).with_positions(Positions::Given));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 64);
    net.start_all();
    for last in [70, 140] {
        cut_off(&mut net, [1]);
        for height in last - 69..=last {
            assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
            net.tell([0, 2, 3, 4], height);
            net.run(300);
        }
        assert!(net.confirm(0, last).is_safe());
        net.run(6000);
        cut_off(&mut net, []);
        net.tell([1], last);
        assert!(net.run_until(60_000, |net| net.is_ready(1)), "not ready at {last}");
        assert_eq!(net.undelivered(1, last - 63..=last), 0);
    }
}
