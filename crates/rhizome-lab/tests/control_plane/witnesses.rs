//! Whom a producer hears before it signs, and how it reaches those that are not its neighbours.

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, MemberAddress, Pin, PublicKey, Roster, Schedule};
use rhizome_node::PublishError;

use crate::chain;
use crate::net::{Net, bytes, identity, members, pin, roster};

fn running(count: usize) -> Net {
    let mut net = Net::new(count, roster(members(count, 1), Schedule::Any));
    net.start_all();
    net
}

fn witnesses(net: &Net) -> Vec<usize> {
    let node = |key: &PublicKey| (0..net.nodes.len()).find(|&node| identity(node).key() == *key);
    net.nodes[0].config.roster.witnesses(&identity(0)).iter().filter_map(node).collect()
}

fn cut_off(net: &mut Net, nodes: impl IntoIterator<Item = usize>) {
    net.nodes.iter_mut().for_each(|node| node.side = 0);
    nodes.into_iter().for_each(|node| net.nodes[node].side = 1);
}

fn put(net: &mut Net, height: u64, variant: u64) -> Result<(), String> {
    net.publish(0, height, bytes(height, 1000, variant))?;
    net.run(10);
    net.confirm(0, height).result().map_err(|error| format!("{error:?}"))
}

#[test]
fn of_100_members_a_block_needs_40_of_the_64_witnesses_and_so_does_a_start() {
    let mut net = running(100);
    let all = witnesses(&net);
    assert_eq!(all.len(), 64);
    cut_off(&mut net, all[40..].to_vec());
    net.loss = 0.3;
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, all[39..].to_vec());
    assert_eq!(put(&mut net, 2, 0).unwrap_err(), "Unconfirmed { copies: 39, needed: 40 }");

    net.start(0);
    net.run(8000);
    let refusal = put(&mut net, 3, 0).unwrap_err();
    assert_eq!(refusal, "NotReady(Witnesses { answered: 39, needed: 40 })");
    cut_off(&mut net, all[40..].to_vec());
    assert!(net.run_until(5000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 3, 0), Ok(()));
}

#[test]
fn a_producer_that_was_running_when_it_was_cut_off_still_sends_to_its_own_side() {
    let mut net = running(12);
    cut_off(&mut net, 0..3);
    net.run(8000);
    assert_eq!(put(&mut net, 1, 0).unwrap_err(), "Unconfirmed { copies: 2, needed: 7 }");
    assert_eq!([net.get(1, 1), net.get(2, 1)], ["200"; 2]);
}

#[test]
fn a_wiped_producer_learns_its_highest_header_from_one_witness_that_is_no_neighbour() {
    let mut net = running(40);
    chain(&mut net, 1..=3, 500, &[]);
    let far = (1..40).find(|node| !net.neighbours(0).contains(node)).unwrap();
    (0..40).filter(|&node| node != far).for_each(|node| net.wipe(node));
    net.nodes[far].filter = Some(Box::new(|frame| matches!(frame, Frame::Message(_))));
    (0..40).filter(|&node| node != far).for_each(|node| net.start(node));
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert_eq!(net.publish(0, 2, bytes(2, 1000, 1)).unwrap_err(), "TooOld");
    assert!(net.publish(0, 3, bytes(3, 1000, 1)).unwrap_err().starts_with("Taken"));
    assert_eq!(put(&mut net, 4, 0), Ok(()));
}

#[test]
fn a_hidden_producer_reaches_its_witnesses_through_either_sentry() {
    let mut members = members(20, 1);
    members[0].address = MemberAddress::default();
    let mut net = Net::new(20, roster(members, Schedule::Any));
    net.nodes[0].config.pins = vec![pin(1), pin(2)];
    for sentry in [1, 2] {
        net.nodes[sentry].config.pins = vec![Pin::of(&identity(0), MemberAddress::default())];
    }
    net.start_all();
    // This sentry passes on nothing that the witnesses say.
    net.nodes[1].filter = Some(Box::new(|_| false));
    assert_eq!(put(&mut net, 1, 0), Ok(()));

    // Both sentries and the producer lose their disks, and the sentries hear of no block.
    (0..3).for_each(|node| net.wipe(node));
    (3..20).for_each(|node| {
        net.nodes[node].filter = Some(Box::new(|frame| matches!(frame, Frame::Message(_))))
    });
    (0..3).for_each(|node| net.start(node));
    net.nodes[1].filter = None;
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert!(net.publish(0, 1, bytes(1, 1000, 1)).unwrap_err().starts_with("Taken"));
}

#[test]
fn listed_witnesses_take_the_place_of_the_lot() {
    let mut members = members(12, 1);
    members[0].witnesses = (1..=3).map(|node| identity(node).key()).collect();
    let mut net = Net::new(12, roster(members, Schedule::Any));
    net.start_all();
    cut_off(&mut net, 0..3);
    net.run(5000);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    cut_off(&mut net, 2..4);
    net.run(5000);
    assert_eq!(put(&mut net, 2, 0).unwrap_err(), "Unconfirmed { copies: 1, needed: 2 }");
}

#[test]
fn the_operators_word_lets_a_producer_sign_but_confirms_nothing() {
    let mut net = running(12);
    cut_off(&mut net, 0..5);
    net.start(0);
    net.run(8000);
    assert!(put(&mut net, 8, 0).unwrap_err().starts_with("NotReady(Witnesses"));
    net.vouch(0, 7);
    assert_eq!(put(&mut net, 7, 0).unwrap_err(), "TooOld");
    assert_eq!(put(&mut net, 8, 0).unwrap_err(), "Unconfirmed { copies: 4, needed: 7 }");
}

/// Block 1 reaches only node 1, which is then down. The producer loses its disk and puts another.
/// No rule can prevent this without a quorum's round trip before each signature. See `docs/witnesses.md`.
#[test]
#[should_panic(expected = "it signed height 1 twice")]
fn a_wiped_producer_signs_no_height_again_that_was_never_confirmed() {
    let mut net = running(6);
    cut_off(&mut net, 0..2);
    net.run(3000);
    assert!(put(&mut net, 1, 0).is_err());
    net.stop(1);
    net.wipe(0);
    cut_off(&mut net, []);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    let _ = put(&mut net, 1, 1);
    assert_eq!(net.signed.len(), 1, "it signed height 1 twice");
}

#[test]
fn a_block_from_an_old_disk_is_refused_once_the_witnesses_have_another() {
    let mut net = running(6);
    cut_off(&mut net, [0]);
    assert!(put(&mut net, 1, 0).is_err());
    let backup = net.nodes[0].disk.clone();
    net.wipe(0);
    cut_off(&mut net, []);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 1, 1), Ok(()));

    net.nodes[0].disk = backup;
    net.start(0);
    net.run(5000);
    let confirmed = net.signed[1].hash();
    let answer = net.confirm(0, 1).result();
    assert!(
        matches!(answer, Err(PublishError::Conflict { hash }) if hash == confirmed),
        "{answer:?}"
    );
}

/// With two witnesses one receipt confirms a new block. Each could so confirm a block of its own.
#[test]
fn a_block_from_an_old_disk_needs_the_larger_quorum() {
    let mut net = running(3);
    cut_off(&mut net, [2]);
    net.run(3000);
    assert_eq!(put(&mut net, 1, 0), Ok(()));
    net.start(0);
    net.run(3000);
    assert!(matches!(
        net.confirm(0, 1).result(),
        Err(PublishError::Unconfirmed { copies: 1, needed: 2 })
    ));
}

#[test]
fn a_wiped_producer_neither_signs_again_nor_denies_the_blocks_that_a_new_roster_disowns() {
    let mut net = running(6);
    chain(&mut net, 1..=3, 500, &[]);
    assert_eq!(net.publish(0, 4, bytes(4, 5000, 0)), Ok(()));
    net.run(1000);
    net.reload(&Roster::new("control", 1500, 2000, Schedule::Any, members(6, 1)).unwrap());
    net.wipe(0);
    net.start(0);
    assert!(net.run_until(10_000, |net| net.is_ready(0)));
    assert_eq!(put(&mut net, 4, 1).unwrap_err(), "TooOld");
    assert_eq!(put(&mut net, 9, 0), Ok(()));
    assert_eq!(net.signed.last().unwrap().fields().previous, Height(4));
}
