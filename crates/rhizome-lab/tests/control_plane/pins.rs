//! How many of its pins a follower needs in order to be ready, or to deny a block.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rhizome_mesh::wire::{Frame, PollAnswer};
use rhizome_mesh::{Outgoing, PublicKey, Time};

use crate::net::{Meddler, Net, TURNS, members, pin, roster};

const MEMBERS: usize = 8;
const FOLLOWER: usize = 13;

pub fn link(net: &mut Net, one: usize, other: usize) {
    net.nodes[one].config.pins.push(pin(other));
    net.nodes[other].config.pins.push(pin(one));
}

/// A node that always says that it is up to date.
struct NeverStale(usize);

impl Meddler for NeverStale {
    fn rewrite(&mut self, from: usize, _: &PublicKey, outgoing: &mut Outgoing) -> bool {
        let (frame, rest) = outgoing.frames.split_at(outgoing.frame_len);
        if from == self.0
            && let Ok(Frame::PollAnswer(answer)) = Frame::parse(frame)
        {
            let lie = PollAnswer { age: Duration::ZERO, is_firm: true, ..answer };
            let lie = Frame::PollAnswer(lie).to_vec();
            (outgoing.frame_len, outgoing.frames) = (lie.len(), [&lie[..], rest].concat());
        }
        true
    }

    fn carry(&mut self, at: Time, _: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        Some((at, bytes))
    }
}

/// [`FOLLOWER`] has these pins. Five other followers come after the members, and each of those pins a member.
fn behind(pins: &[usize]) -> Net {
    let mut net = Net::new(FOLLOWER + 1, roster(members(MEMBERS, 1), TURNS));
    (MEMBERS..FOLLOWER).for_each(|node| link(&mut net, node, node - MEMBERS));
    pins.iter().for_each(|&pin| link(&mut net, pin, FOLLOWER));
    net.start_all();
    assert_eq!(net.request(FOLLOWER, 1), "404");
    net
}

/// The follower is cut off with these pins, of which the first lies, and a block is confirmed.
fn assert_is_not_misled(mut net: Net, island: &[usize]) {
    net.meddler = Some(Rc::new(RefCell::new(NeverStale(island[0]))));
    island.iter().chain([&FOLLOWER]).for_each(|&node| net.nodes[node].side = 1);
    net.produce(1);
    net.run(10);
    assert!(net.confirm(0, 1).is_safe());
    net.run(15_000);
    let said = (net.is_ready(FOLLOWER), net.request(FOLLOWER, 1));
    assert_eq!(said, (false, "not_ready"), "it is misled");
}

#[test]
fn one_lying_pin_of_five_has_no_block_denied_while_the_others_are_cut_off() {
    for pins in [[7, 6, 5, 4, 3], [8, 7, 6, 5, 4], [8, 9, 10, 11, 12]] {
        assert_is_not_misled(behind(&pins), &pins[..1]);
    }
}

#[test]
fn a_follower_goes_on_while_half_of_its_pins_are_down() {
    for (up, down) in [(&[7][..], &[6][..]), (&[8], &[7]), (&[8], &[9]), (&[8, 9], &[6, 7])] {
        assert_goes_on(up, down);
    }
}

#[test]
fn a_follower_of_members_does_not_need_the_followers_that_it_pins() {
    assert_goes_on(&[7], &[6, 8, 9, 10, 11, 12]);
}

fn assert_goes_on(up: &[usize], down: &[usize]) {
    let mut net = behind(&[up, down].concat());
    down.iter().for_each(|&node| net.stop(node));
    net.run(15_000);
    assert_eq!(net.request(FOLLOWER, 1), "404", "with {up:?} and without {down:?}");
}

#[test]
fn one_lying_follower_of_five_has_no_block_denied_while_all_are_cut_off_together() {
    let pins = [8, 9, 10, 11, 12];
    assert_is_not_misled(behind(&pins), &pins);
}

#[test]
fn a_follower_needs_no_word_of_the_many_that_depend_on_it() {
    let mut net = Net::new(FOLLOWER + 1, roster(members(MEMBERS, 1), TURNS));
    link(&mut net, 0, MEMBERS);
    (MEMBERS..FOLLOWER).for_each(|node| link(&mut net, node, FOLLOWER));
    net.start_all();
    assert_eq!([FOLLOWER, FOLLOWER - 1].map(|node| net.request(node, 1)), ["404"; 2]);
}

/// Open: see `journal/bugs/co4-one-lying-pin-denies-a-block.md`.
#[test]
#[should_panic(expected = "it is misled")]
fn one_lying_follower_of_four_has_no_block_denied_although_none_of_them_pins_a_member() {
    let (mut net, pins) =
        (Net::new(FOLLOWER + 1, roster(members(MEMBERS, 1), TURNS)), [9, 10, 11, 12]);
    link(&mut net, 0, MEMBERS);
    for pin in pins {
        link(&mut net, MEMBERS, pin);
        link(&mut net, pin, FOLLOWER);
    }
    net.start_all();
    assert_eq!(net.request(FOLLOWER, 1), "404");
    assert_is_not_misled(net, &pins);
}

#[test]
fn a_follower_that_has_a_block_before_a_pins_feedback_does_not_take_that_pin_for_deaf() {
    let mut net = Net::new(5, roster(members(4, 1), rhizome_mesh::Schedule::Any));
    [1, 2].into_iter().for_each(|pin| link(&mut net, pin, 4));
    net.start_all();
    net.run(5000);
    net.nodes[2].filter = Some(Box::new(|frame| !matches!(frame, Frame::Feedback(_))));
    assert_eq!(net.publish(0, 1, crate::net::bytes(1, 100, 0)), Ok(()));
    assert!(net.run_until(1000, |net| net.undelivered(4, [1]) == 0));
    net.run(150);
    net.nodes[2].filter = None;
    net.run(2000);
    assert_eq!(Vec::from_iter(net.mesh(4).peers().iter().map(|pin| pin.trust)), [1.0; 2]);
}
