//! Confirmed bytes that are put again, above all at a producer whose disk has no record of a 201.

use std::collections::BTreeSet;

use rhizome_mesh::Schedule;
use rhizome_mesh::wire::Frame;
use rhizome_node::sans_io::Chain;

use crate::custody::{confirm_all, name};
use crate::epochs::{cut_off, put, refounded, running, staked};
use crate::net::{Net, Put, bytes, members, roster};

#[test]
fn they_get_no_409_after_a_lost_disk_and_a_refounding() {
    let mut net = running(6, staked(6, 2..6));
    confirm_all(&mut net, [1]);
    net.wipe(0);
    net.reload(&refounded(staked(6, 2..4), 1));
    net.start(0);
    assert!(net.run_until(30_000, |net| net.is_ready(0) && net.get(0, 1) == "200"));
    assert_eq!(format!("{:?}", net.confirm(0, 1).result()), "Err(TooOld)", "that is a 410");
}

#[test]
fn nor_if_a_liar_names_a_rival_beside_witnesses_that_have_closed_the_height() {
    let mut net = running(8, staked(8, 2..8));
    confirm_all(&mut net, [1]);
    net.wipe(0);
    net.reload(&refounded(staked(8, 2..6), 1));
    net.start(0);
    assert!(net.run_until(30_000, |net| net.is_ready(0) && net.get(0, 1) == "200"));
    let lie = Chain::receipt(net.mesh(2).post().epoch, name(&net, 1, 1));
    net.nodes[2].filter = Some(Box::new(|frame| !matches!(frame, Frame::Message(_))));
    net.nodes[0].confirmations.clear();
    net.begin_confirming(0, 1);
    net.inject(2, 0, &Frame::Message(&lie));
    assert!(net.run_until(11_000, |net| !net.nodes[0].confirmations.is_empty()));
    assert_eq!(format!("{:?}", net.nodes[0].confirmations[0].result()), "Err(TooOld)");
}

#[test]
fn they_get_no_409_if_the_producer_has_heard_of_the_loser_first() {
    let mut net = running(7, staked(7, 2..6));
    cut_off(&mut net, [1, 6]);
    confirm_all(&mut net, [1]);
    assert!(put(&mut net, 1, 1).is_err());
    net.wipe(0);
    cut_off(&mut net, [0, 1, 6]);
    net.start(0);
    assert!(net.run_until(30_000, |net| net.get(0, 1) == "200"));
    cut_off(&mut net, []);
    assert!(net.run_until(30_000, |net| net.is_ready(0)));
    net.nodes[0].confirmations.clear();
    let put = net.publish_again(0, name(&net, 0, 1), bytes(1, 1000, 0));
    assert!(matches!(put, Put::Appealed), "a 409 for confirmed bytes");
    // A call for the loser must not share the winner's answer.
    net.begin_confirming(0, 1);
    net.run(11_000);
    let answers = net.nodes[0].confirmations.iter().map(|it| (it.name(), it.result().is_ok()));
    assert_eq!(
        BTreeSet::from_iter(answers),
        [(name(&net, 0, 1), true), (name(&net, 1, 1), false)].into()
    );
}

#[test]
fn they_get_no_409_if_they_were_confirmed_in_the_background() {
    let mut net = running(6, staked(6, 2..6));
    cut_off(&mut net, [4, 5]);
    assert!(put(&mut net, 0, 1).is_err_and(|error| error.starts_with("Unconfirmed")));
    cut_off(&mut net, []);
    assert!(net.run_until(30_000, |net| net.unconfirmed(0) == 0));
    net.reload(&refounded(staked(6, 2..4), 1));
    net.run(10_000);
    let ended = net.confirm(0, 1);
    assert!(ended.result().is_ok() || !ended.is_ruled_out, "a 409 for confirmed bytes");
}

#[test]
fn they_get_no_409_while_an_emptied_producer_has_yet_to_hear_their_header() {
    put_again_at_an_emptied_producer(1);
    put_again_at_an_emptied_producer(2);
}

fn put_again_at_an_emptied_producer(step: usize) {
    let mut net = Net::new(4, roster(members(4, 1), Schedule::Any));
    net.nodes.iter_mut().for_each(|node| node.config.retain_blocks = 600);
    net.start_all();
    confirm_all(&mut net, (1..).step_by(step).take(500));
    let name = name(&net, 0, 101);
    net.wipe(0);
    net.start(0);
    for _ in 0..600 {
        match net.publish_again(0, name, bytes(101, 1000, 0)) {
            Put::Later => net.run(100),
            put => return assert!(matches!(put, Put::Taken), "a 409 for confirmed bytes"),
        }
    }
    panic!("the bytes are never taken");
}

#[test]
fn a_disk_that_has_the_record_answers_200_while_the_quorum_is_away() {
    let mut net = running(6, staked(6, 2..6));
    confirm_all(&mut net, [1]);
    net.run(3000);
    cut_off(&mut net, [4, 5]);
    assert_eq!(format!("{:?}", net.confirm(0, 1).result()), "Ok(())");
    assert!(put(&mut net, 0, 2).is_err_and(|error| error.starts_with("Unconfirmed")));
}

#[test]
fn a_block_that_needed_no_copies_gets_no_200_once_the_producer_needs_them_again() {
    let mut net = running(6, staked(6, 2..6));
    net.nodes[0].config.publish_copies = 0;
    net.start(0);
    assert!(net.run_until(30_000, |net| net.is_ready(0)));
    cut_off(&mut net, [0]);
    put(&mut net, 0, 1).unwrap();
    net.run(1000);
    assert!(net.nodes[0].disk.ledger.is_confirmed(name(&net, 0, 1)));
    net.nodes[0].config.publish_copies = net.nodes[1].config.publish_copies;
    net.start(0);
    net.run(3000);
    let answer = format!("{:?}", net.confirm(0, 1).result());
    assert!(answer.starts_with("Err(Unconfirmed"), "{answer}");
}

/// Open: see `journal/bugs/cr9-confirmed-block-is-unconfirmed-again.md`.
#[test]
#[should_panic(expected = "the confirmed block is unconfirmed again")]
fn a_confirmed_block_gets_200_while_the_quorum_is_away_also_after_a_restart() {
    let mut net = running(6, staked(6, 2..6));
    confirm_all(&mut net, [1]);
    net.run(3000);
    cut_off(&mut net, [4, 5]);
    net.start(0);
    net.run(3000);
    assert!(net.confirm(0, 1).result().is_ok(), "the confirmed block is unconfirmed again");
}
