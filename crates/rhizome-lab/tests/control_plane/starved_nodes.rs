//! Nodes that stay unready for a confirmed block which others could give them. These are open bugs.

use rhizome_mesh::{Admission, Positions};

use crate::custody::{confirm_all, judge};
use crate::epochs::{cut_off, staked};
use crate::net::{Net, bytes, pin};

#[test]
fn a_follower_gets_the_block_that_its_pins_judge_has_refused() {
    let mut net = Net::new(8, staked(7, 2..6));
    (net.nodes[6].config.pins, net.nodes[7].config.pins) = (vec![pin(7)], vec![pin(6)]);
    net.start_all();
    judge(&mut net, 6, Admission::Ignore);
    confirm_all(&mut net, [1]);
    net.run(10_000);
    assert!(net.is_ready(6));
    assert!(net.run_until(60_000, |net| net.is_ready(7)), "the follower is not ready");
    assert_eq!(net.get(7, 1), "200");
}

/// See `journal/bugs/confirmed-block-finds-no-place.md`. Of two producers, both must name a height for it to be entered
/// at a node whose host has leapt over it.
#[test]
#[should_panic = "the node is not ready"]
fn a_block_that_only_half_of_the_witnesses_show_finds_a_place() {
    let mut net = Net::new(6, staked(6, 2..6).with_positions(Positions::Given));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 64);
    net.nodes[4].config.retain_blocks = 8;
    net.start_all();
    let is_ready_after_a_cut = |net: &mut Net, last: u64| {
        cut_off(net, [1]);
        for height in last - 69..=last {
            assert_eq!(net.publish(0, height, bytes(height, 1000, 0)), Ok(()));
            net.tell([0, 2, 3, 4, 5], height);
            net.run(300);
        }
        assert!(net.confirm(0, last).is_safe());
        cut_off(net, []);
        net.tell([1], last);
        net.run_until(60_000, |net| net.is_ready(1))
    };
    assert!(is_ready_after_a_cut(&mut net, 70));
    net.stop(5);
    assert!(is_ready_after_a_cut(&mut net, 140), "the node is not ready");
}
