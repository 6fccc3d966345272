//! Followers whose pins lack a confirmed block which others could give them.

use std::sync::Arc;

use rhizome_mesh::{Admission, Header};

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

/// The follower, node 7, has been away while its pin's judge refused every tenth of 110 blocks, and the first three.
fn with_a_follower_that_returns() -> Net {
    let mut net = Net::new(8, staked(7, 2..6));
    (net.nodes[6].config.pins, net.nodes[7].config.pins) = (vec![pin(7)], vec![pin(6)]);
    net.start_all();
    net.mesh(6).set_judge(Arc::new(|header: &Header| match header.height.0 {
        height if height <= 3 || height % 10 == 0 => Admission::Ignore,
        _ => Admission::Relay,
    }));
    net.stop(7);
    confirm_all(&mut net, 1..=110);
    net.start(7);
    net
}

fn is_healthy(net: &Net, node: usize) -> bool {
    let mesh = net.nodes[node].mesh.as_ref();
    net.is_ready(node) && mesh.is_some_and(|mesh| mesh.older_blocks_lacked() == 0)
}

#[test]
fn a_follower_that_was_away_gets_the_older_blocks_that_its_pin_has_refused() {
    let mut net = with_a_follower_that_returns();
    assert!(net.run_until(30_000, |net| is_healthy(net, 7)));
    assert_eq!(net.undelivered(7, 1..=110), 0, "healthy without older blocks");
}

/// Open: see `journal/bugs/mb8-follower-lacks-older-refused-blocks.md`.
#[test]
#[should_panic = "the follower falls behind"]
fn a_follower_keeps_up_with_a_fast_chain_of_which_its_pin_refuses_every_block() {
    let mut net = Net::new(8, staked(7, 2..6));
    (net.nodes[6].config.pins, net.nodes[7].config.pins) = (vec![pin(7)], vec![pin(6)]);
    net.start_all();
    judge(&mut net, 6, Admission::Ignore);
    confirm_all(&mut net, 1..=300);
    net.run(60_000);
    assert_eq!(net.undelivered(7, 1..=300), 0, "the follower falls behind");
}
