//! Members that have a confirmed block only as a rival, and then become the witnesses.

use rhizome_mesh::Schedule;

use crate::net::{Net, bytes, identity, members, roster};

/// Open: see `journal/bugs/heirs-hold-only-a-rival.md`.
#[test]
#[should_panic(expected = "it is ready without the block")]
fn new_witnesses_that_had_fetched_the_winner_by_hash_make_no_node_ready_without_it() {
    let heirs = 6..10;
    let [before, after] = [2..6, heirs.clone()].map(|witnesses| {
        let mut all = members(11, 2);
        all[0].witnesses = witnesses.map(|node| identity(node).key()).collect();
        all[1].witnesses = all[0].witnesses.clone();
        roster(all, Schedule::Any)
    });
    let mut net = Net::new(11, before);
    net.nodes.iter_mut().for_each(|node| node.delay_ms = 30);
    net.start_all();
    net.tell(0..11, 1);
    net.nodes[10].side = 2;
    heirs.clone().for_each(|node| net.nodes[node].side = 1);
    assert_eq!(net.publish(1, 1, bytes(1, 1000, 1)), Ok(()));
    net.run(100);
    assert!(net.confirm(1, 1).is_safe());

    net.nodes[0].side = 1;
    let (loser, winner) = (net.dud(0, 1, 0), net.dud(1, 1, 1).name());
    heirs.clone().for_each(|node| net.show(0, node, &loser));
    net.run(100);
    (0..10).for_each(|node| net.nodes[node].side = 0);
    let now = net.now;
    heirs.clone().for_each(|node| net.mesh(node).fetch(now, winner));
    net.run(3000);
    net.reload(&after);
    net.run(30_000);

    heirs.for_each(|node| net.nodes[node].side = 2);
    assert!(net.run_until(30_000, |net| net.is_ready(10)));
    assert_eq!(net.undelivered(10, [1]), 0, "it is ready without the block");
}
