//! Nodes that stay unready for a confirmed block which others could give them. These are open bugs.

use rhizome_mesh::Admission;

use crate::custody::{confirm_all, judge};
use crate::epochs::staked;
use crate::net::{Net, pin};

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
