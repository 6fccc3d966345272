//! Neither a liar nor wrong leaps close the heights that the chain has yet to use.

use std::cell::RefCell;
use std::rc::Rc;

use rhizome_mesh::wire::Frame;
use rhizome_mesh::{Height, Outgoing, PublicKey, Schedule, Span, Time};

use crate::custody::confirm_all;
use crate::epochs::{put, running, staked};
use crate::net::{Meddler, members, roster};

/// Node 5 says that it has closed these heights.
struct Liar(Vec<Span>);

impl Meddler for Liar {
    fn rewrite(&mut self, from: usize, _: &PublicKey, outgoing: &mut Outgoing) -> bool {
        if let (5, Ok(Frame::Names(mut names))) = (from, Frame::parse(&outgoing.frames)) {
            names.closed = self.0.clone();
            outgoing.frames = Frame::Names(names).to_vec();
            outgoing.frame_len = outgoing.frames.len();
        }
        true
    }

    fn carry(&mut self, at: Time, _: (usize, usize), bytes: Vec<u8>) -> Option<(Time, Vec<u8>)> {
        Some((at, bytes))
    }
}

#[test]
fn a_liar_that_names_a_few_scattered_heights_closes_none_between_them() {
    let mut net = running(7, staked(7, 2..6));
    confirm_all(&mut net, 1..=2);
    // The first two are the nearest.
    let heights = (40..48).rev().map(|power| 1 << power).chain([3]).map(Height);
    net.meddler =
        Some(Rc::new(RefCell::new(Liar(heights.map(|height| height..=height).collect()))));
    net.stop(2);
    net.reload(&staked(7, 3..7));
    net.run(60_000);
    [0, 2].into_iter().for_each(|node| net.start(node));
    assert!(net.run_until(30_000, |net| net.is_ready(0)));
    confirm_all(&mut net, [300, 100_000]);
}

#[test]
fn a_new_key_goes_on_below_any_number_of_disowned_leaps() {
    let mut net = running(5, roster(members(5, 1), Schedule::Any));
    confirm_all(&mut net, (1..=10).chain((40..52).map(|power| 1 << power)));
    net.stop(0);
    net.stop(1);
    net.reload(&roster(members(5, 2).split_off(1), Schedule::Any));
    net.start(1);
    assert!(net.run_until(90_000, |net| net.is_ready(1)));
    assert_eq!(put(&mut net, 1, 11), Ok(()));
}

#[test]
fn an_early_block_of_the_next_term_lets_no_liar_close_the_present_one() {
    let terms = |stake| {
        let mut all = members(7, 3);
        for (member, term) in all.iter_mut().zip(0..3) {
            (member.first_height, member.last_height) =
                (Some(term * 10_000 + 1), Some((term + 1) * 10_000));
            member.stake = 0;
        }
        (3..7).for_each(|node| all[node].stake = stake);
        roster(all, Schedule::Any)
    };
    let mut net = running(7, terms(1));
    confirm_all(&mut net, 1..=2);
    net.produce(10_001);
    net.run(1000);
    net.meddler = Some(Rc::new(RefCell::new(Liar(vec![Height(3)..=Height(10_000)]))));
    net.stop(3);
    net.reload(&terms(2));
    net.run(5000);
    net.start(3);
    net.run(5000);
    confirm_all(&mut net, [3, 1000]);
}
