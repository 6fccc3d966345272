//! A witness that is a quorum by itself, so that nobody else's answer makes up for its own.

use rhizome_mesh::{Height, Member, Positions, Roster, Schedule};

use crate::chain;
use crate::net::{Net, bytes, members, roster};

const RETAIN: u64 = 16;

/// One member for each stake, of which these may sign any height.
fn staked(stakes: &[u64], producers: &[usize]) -> Roster {
    let kinds = [0, stakes.len()].map(|producers| members(stakes.len(), producers));
    let entry = |(node, &stake): (usize, _)| Member {
        stake,
        ..kinds[usize::from(producers.contains(&node))][node].clone()
    };
    let all = stakes.iter().enumerate().map(entry).collect();
    roster(all, Schedule::Any).with_positions(Positions::Trusted)
}

fn running(stakes: &[u64], producers: &[usize]) -> Net {
    let mut net = Net::new(stakes.len(), staked(stakes, producers));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = RETAIN as usize);
    net.start_all();
    net
}

fn sign(net: &mut Net, producer: usize, height: u64) -> Result<(), String> {
    let result = net.publish(producer, height, bytes(height, 1000, producer as u64));
    net.run(200);
    result
}

fn put(net: &mut Net, producer: usize, height: u64) -> Result<(), String> {
    sign(net, producer, height)?;
    net.confirm(producer, height).result().map_err(|error| format!("{error:?}"))
}

/// Block 5 of node 0 is confirmed without nodes 1 and 2, and disowned. Node 1 then is the only witness.
fn after_a_disowning(producer: usize) -> Net {
    let mut net = running(&[1, 0, 0, 1, 1, 1], &[0]);
    (1..3).for_each(|node| net.nodes[node].side = 1);
    assert_eq!(put(&mut net, 0, 5), Ok(()));
    net.reload(&staked(&[0, 1, 0, 0, 0, 0], &[producer]));
    (1..3).for_each(|node| net.nodes[node].side = 0);
    net.run(30_000);
    assert!(net.mesh(1).post().is_in_office() && !net.mesh(1).may_vouch(Height(5)));
    net
}

#[test]
fn a_sole_witness_proves_no_skip_over_a_height_that_it_has_closed() {
    for producer in [2, 1] {
        let mut net = after_a_disowning(producer);
        chain(&mut net, 6..80, 200, &[]);
        for disk in [1, 2].map(|node| &net.nodes[node].disk) {
            assert!(disk.floor > 5 && !disk.delivered.contains_key(&5));
            assert!(disk.is_gap(5), "a gap is silent with producer {producer}");
        }
    }
}

#[test]
fn nor_does_it_sign_such_a_skip() {
    let mut net = after_a_disowning(1);
    assert_eq!(put(&mut net, 1, 9), Ok(()));
    assert_eq!(net.signed[1].fields().previous, Height(5));
}

#[test]
fn a_producer_that_is_a_quorum_alone_signs_after_a_start_although_no_witness_answers() {
    let mut net = running(&[9, 3, 0, 0], &[0]);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.stop(1);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.has_heard_its_witnesses(0) && net.is_ready(0)));
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}

#[test]
fn a_start_waits_for_no_member_that_has_no_stake() {
    let mut net = running(&[1, 1, 1, 0, 0, 0], &[0]);
    (3..6).for_each(|node| net.stop(node));
    net.start(0);
    assert!(net.run_until(15_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 0, 1), Ok(()));
}

/// Node 0 is the only witness, and signs a whole window while it is cut off.
fn with_a_window_of_unconfirmed_blocks() -> Net {
    let mut net = running(&[1, 0, 0, 0, 0, 0], &[0, 1]);
    net.nodes[0].side = 1;
    for height in 1..=RETAIN {
        assert_eq!(sign(&mut net, 0, height), Ok(()));
    }
    net
}

fn heal_and_go_on(net: &mut Net) {
    net.run(30_000);
    assert_eq!(net.unconfirmed(0), RETAIN as usize, "it has the only copies");
    net.nodes[0].side = 0;
    assert!(net.run_until(40_000, |net| net.unconfirmed(0) == 0), "it is busy for ever");
    assert_eq!(put(net, 0, RETAIN + 1), Ok(()));
}

#[test]
fn a_sole_witness_gives_up_on_its_blocks_if_the_other_nodes_decline_them() {
    let mut net = with_a_window_of_unconfirmed_blocks();
    let now = net.now;
    for header in net.signed.clone() {
        (1..6).for_each(|node| net.mesh(node).cancel(now, header.name()));
    }
    heal_and_go_on(&mut net);
}

#[test]
fn a_sole_witness_keeps_the_only_copies_while_absent_nodes_could_store_them() {
    let mut net = with_a_window_of_unconfirmed_blocks();
    let now = net.now;
    for header in net.signed.clone() {
        (1..3).for_each(|node| net.mesh(node).cancel(now, header.name()));
    }
    (0..3).for_each(|node| net.nodes[node].side = 1);
    net.run(60_000);
    heal_and_go_on(&mut net);
    assert_eq!(net.undelivered(5, 1..=RETAIN), 0);
}

#[test]
fn a_sole_witness_gives_up_on_its_blocks_if_the_other_nodes_have_rivals() {
    let mut net = with_a_window_of_unconfirmed_blocks();
    for height in 1..=RETAIN {
        assert_eq!(sign(&mut net, 1, height), Ok(()));
    }
    heal_and_go_on(&mut net);
}

#[test]
fn a_sole_witness_refuses_its_own_block_at_a_height_that_it_has_closed() {
    let mut net = running(&[0, 1, 1, 1, 1, 0], &[0, 1]);
    net.nodes[0].side = 1;
    assert_eq!((sign(&mut net, 0, 1), put(&mut net, 1, 1)), (Ok(()), Ok(())));
    net.nodes[0].side = 0;
    net.reload(&staked(&[1, 0, 0, 0, 0, 0], &[0, 1]));
    net.run(30_000);
    assert!(net.mesh(0).post().is_in_office() && !net.mesh(0).may_vouch(Height(1)));
    assert!(net.confirm(0, 1).is_ruled_out, "the client would try for ever");
}

/// Open: see `journal/bugs/g6-large-witness-never-returns.md`.
#[test]
#[should_panic = "it never takes office again"]
fn a_witness_that_is_a_quorum_returns_from_an_empty_disk_after_a_handover() {
    let mut net = running(&[10, 10, 10, 70], &[0]);
    net.reload(&staked(&[10, 10, 10, 71], &[0]));
    net.run(10_000);
    assert_eq!((crate::epochs::number(&mut net, 3), put(&mut net, 0, 1)), (Some(1), Ok(())));
    net.wipe(3);
    net.start(3);
    net.run(90_000);
    assert_eq!(net.get(3, 1), "200");
    assert!(net.mesh(3).post().is_in_office(), "it never takes office again");
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}

/// The checker's `may_have_rivals` owes no 201 here.
#[test]
fn a_producer_that_is_a_quorum_and_has_restarted_confirms_without_most_others() {
    let mut net = running(&[70, 6, 6, 6, 6, 6], &[0]);
    assert_eq!(put(&mut net, 0, 1), Ok(()));
    net.start(0);
    net.run(15_000);
    (3..6).for_each(|node| net.stop(node));
    assert_eq!(put(&mut net, 0, 2), Ok(()));
}
